# A review of the promises of version 0.1

The author of [the list of promises](../../testing/outside/PROMISES.md) found these by reading the documents of e78b4e9b. They are model-labelled, and use that list's abbreviations.

## (a) Contradictions, and headlines that are stronger than the fine print

1. **"No single disk can lose a write"** (R) excepts only clusters of under three. G "What nothing can detect" loses writes with one disk that is rolled back to when its node was alone, or one clone's volume.
2. **G "Faults" says that none of its faults gives a wrong answer,** and lists a VM restored with its memory. Three rows of "What nothing can detect" let one such VM lose writes silently.
3. **G "Faults" says to do "Nothing"** for corrupt tables on every node, bad log ends on several, and two failed nodes. K's first five rows are those faults. Four can need a recovery, and one remedy loses all later writes.
4. **"Work with it unchanged"** (R): `etcdctl snapshot save` and `member update` fail, compression and `hashedPassword` are refused, keys end at 16 KiB, and history expires unasked. Kubernetes ran without kubelets.
5. **B5 and B6 are in neither R nor G.** RB has a section "Two nodes have other entries at the same positions".
6. **The brief's figures.** R's "2 ms" is from 5 s runs on emulated disks; the real disk has a p99 of 5.2 ms. Real values reached 10 GB of 2 TB, and fault runs 20 machines of 1,000. B12 is measured as "voting"; applying takes 124 s if the state is gone (Be Results).
7. **Ch lists as fixed** a removed member's false membership, `recover` taking a foreign state, and adopted copies that run as a second cluster. Narrower forms of all three remain (Op A removed member's certificate; G What nothing can detect).
8. **G "Rights" says "These are the exceptions".** K has another: above an election timeout of 1 s, a change of members can skip the check. Op "Zones" and RB advise raising that timeout, without a warning.
9. **"Corrupt data is never served" and "reuses no revision"** (G) are unconditional. RB admits wrong reads in missing spans, and requires right clocks for a recovery. "A lease never expires early" (R) needs a bounded clock (G Leases).
10. **A cut-off node "serves only `Status` and serializable reads"** (API). With users on it serves no such reads, and G "Rights" has it serve four more calls.
11. **Overload.** Ch says "within 0.2 s", API up to 3.6 or 5.1 s, and K admits timeouts. API never refuses renewals; G promises that only on an open stream.
12. **Smaller ones.** F refuses a write whose entry exceeds 1.94 MiB, which API "Limits" omits. "An append never waits for the disk" (LR), but waits 10 s on a full one (Log). Op sends readers for "exact thresholds" to journal/operating-details.md, which says that it is not kept up to date.

## (b) Weakened, dropped or limited since 6aff338

The commit is where the documents changed. Much was also strengthened, which is not listed.

| Then | Now | Commit |
|---|---|---|
| Open bug: a relaxed sole voter serves from the wrong volume | Filed under "nothing can detect". Its test, `a_relaxed_sole_voter_that_boots_on_a_copy_believes_a_former_member`, is still expected to fail. The same commit first says that no known issue loses data. | 824673d7 |
| Open bugs: a lying removed member ("no limit in principle"); `recover` takes a foreign state; values with only a CRC | Partly fixed. The rest are the three "undetectable" rows without a test. | e66db74f, 8f168247 |
| "No single disk can lose a write" | "Needs three nodes or more". The old fine print excepted only a cluster of one. | 8dce173d |
| Only a reboot or suspension costs one more voter | So does a stop of over five minutes. An adoption on another machine takes five minutes. | e66db74f |
| A moved disk can be adopted | Only at its own peer address. A node no longer believes a single member whose addition it missed. | e66db74f, 824673d7 |
| `backup --local` names the nodes that may have later writes | Dropped, which closed a known issue. | a1517e44 |
| Adapters: several members may accept a loss | Exactly one. All others are emptied, and lost indexes are reused. | bcfcfb2b |
| Any runtime directory that a reboot empties; `--range-count skip` | Only tmpfs or ramfs; refused. | 38aae891; 824673d7 |
| A call without room is refused at once; reads are not shed | Writes wait up to 5.1 s. Floods of reads are refused. | 0a0e431a, abfe003f |
| Listed promises: the same entry at each index; no vote or term forgotten | Gone from the list of guarantees. | 8f168247 |
| "What is not served gets an error, never a wrong answer"; an answer within five ticks of the deadline; a watch from "now" shows no earlier write; "compacted" names the first revision left; a slow watcher holds under 1 MB; `MemberList` shows acknowledged changes; a slow leader yields in 4 s | No longer stated. | 8f168247 |
| Modes 0700 and 0600; idle connections lock nobody out; `status` exits 1 without a leader; `INSECURE` warnings; no password, token or value in logs (promised in a55c0cd3) | Gone from the manual. The first two remain in the unmaintained journal page. | 5f299064, 8f168247 |
| No stated limit | At most 16 members. A clock step of over 1.5 s can cost an election. | 658b18d1; e8923366 |
| Not listed | New known issues: sound followers halt; a paused node passes `/readyz`; small deletes fill a disk; a damaged node cannot drop its history; the skipped check of rights. The last `make faults-peak` failed, with no leader for 39 s. | 5cb416fd; by 8f168247; e16eb3ef |

## (c) Admitted ways to lose data, answer wrongly or leak

**Default settings and plain use**

1. Users are off. With TLS but no `client-ca-file`, anybody may change the ledger; with it, every certificate may use every key (Op TLS).
2. Whoever reads a node's files or a backup can log in as any user with a password. A certificate named `root` is root (Op Users and roles).
3. Slow-request lines, on by default, and audit lines show the beginning of keys (Ch Upgrading). deploy/tidemark.toml opens the HTTP port, which has no TLS or rights, on 0.0.0.0. Every Kubernetes pod can read all five members' keys (Op Containers).
4. Removing a member does not revoke its certificate. Revocation lists are not read, and open client connections are not checked again (Op TLS).
5. Node's `etcd3` resends writes by default, as may a proxy on status 500, so a write can happen twice (App Retries). A misspelt JSON field is ignored, as in etcd (API JSON).
6. `import` does not notice changed users or rights, so a revoked right can return. It loses the order of lock queues (Op Moving from etcd).
7. A node on a new disk answers before it holds the data. Whoever takes that for ready may replace the next disk too soon (Ch Upgrading).

**One ordinary fault or slip**

8. A node that missed `auth enable` serves backups, serializable reads and old watches to anybody. A cut-off one serves backups by revoked rights (G Rights).
9. `init` with missing volumes creates an empty ledger. The guard for recoveries, `--from-seed`, is off by default (Op Starting; help).
10. One VM restored with its memory, one disk rolled back to a cluster of one, or one node's bad memory can lose writes or answer wrongly (G What nothing can detect).
11. A restore or recovery does not stop an old majority that cannot reach it, so both sell. It also relies on right clocks. A rehearsal at a member's address halts production (RB After a disaster; Op Rehearsing a recovery).
12. Vouching for a rolled-back disk can lose writes. After a rescue, reads in a missing span are wrong without an error (RB).
13. One bad sector can harm a `--base` backup and its base. A quota raises no alarm (Op). A paused node passes `/readyz` while behind (K).
14. The adapters miss one rolled-back or lying disk after a reboot, believe strangers, and never scrub. Under raft-rs's default codec, a crafted message crashes the host. Under openraft, untagged enum variants can read back as another, and reads need `wait_for_recovery` (Log What the adapters leave to you; the adapters' lib.rs).
15. A salvaged log opens as clean whatever it lacks (Log Salvage).
