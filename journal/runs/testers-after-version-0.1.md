# Testers after version 0.1

All verdicts are model-labelled. The testers wrote none of the code, and shared one busy machine. Each find has its file in [bugs](../bugs/README.md), or its row in [the known issues](../../docs/known-issues.md).

| Tester of | Found | What held |
|---|---|---|
| The core, at 333ce877 | Removals during a fetch left one copy of the ledger. Two faults in past reads that are passed on | 22 recorded runs, with 640,000 writes, 737 faults and 202 transfers. None was at 40,000 writes/s |
| Clients, at 333ce877 | Expiries filled a disk, and overflowed a feed. A worn lease kept its lock | No lease of 14,000 ended early, through faults and steps of the time of day |
| The operator's tools, at 333ce877 | A fork was lost outside `possible_loss`. A recovery ended a renewed lease. Two stuck seeds | 51 restores and recoveries under TLS and users |
| The comparison of rows | [Five ways around its alarm](../bugs/rows-that-were-known-to-differ-still-spread.md) | No false alarm in 54 passes, also beside version 0.1 |
| The fixes of locks, leases and logins | Three regressions, and three fixes that were incomplete | Thousands of cancelled `Lock` calls left no key |
| The fixes of rescues, imports and certificates | Four holes in the guard on missing spans, one in `verify`, and two in authorities | 184 rescues gave no wrong key, and 23 rounds of mends were exact |
| The new safety rules | [One bad disk stops five nodes after a power cut](../bugs/the-longest-log-held-up-four-sound-nodes.md) | Shrinking under load, and reads after refusals. It ran no recorder, and only read the log and the adapters |

## The outside check

`make outside` ran at 0bb8a1d5, beside `make test`. It **failed**: 559 cases passed, 51 failed as expected, 5 that may fail did not, and these six remained.

| Case | What happened |
|---|---|
| `tools-damage-sole` | [Traced and fixed later](../bugs/a-start-trimmed-the-last-copy-of-a-value.md). With the seed 224860681, `recover` lacked no value before the damaged node was started, and 14 afterwards. That seed did not repeat it, on this build or on e78b4e9b, so it may or may not be new |
| `contended-large-deletes` | Its model had the wrong `prev_kv` of version 0.1. It passes with etcd's |
| `library-soak-xfs` | A package was missing. It passes with that |
| `record-minority` | Four deadlines were late, and one call did not require its leader, at a load average of over 100. The same seed passed on a quiet machine. The load is only the likely cause |
| `record-all-features-full-rate` | No verdict, since the machine was too busy for the full rate |
| `tools-walk-from-old` | Its set-up gives `--from-seed` to the build of e089171, which lacks that flag. It was mended later |

`record-rolling-upgrade` from the real e78b4e9b passed at c7aa3569. At 0bb8a1d5 it rolled both ways and finished, and then **failed**: `upgrade finish` ended every token, and the recorder's clients never log in again. So its record was not checked. That is a known issue.

## What the fixes cost the main job

`tidemark-perf scenario harbor --seconds 25` ran on tmpfs and 32 quiet cores, at 40,000 writes/s, for the two commits in turn. No run had a wrong answer or an election. Returns and real disks were not measured.

| Commit | p99 of writes, ms | CPU for each write, µs | A node's most memory, MiB |
|---|---|---|---|
| e78b4e9b | 3.15, 2.17, 2.06 | 480, 470, 469 | 492, 520, 446 |
| 0bb8a1d5 | 2.30, 2.17, 2.05 | 472, 471, 470 | 506, 553, 554 |

## Leads

- A removal may take away a value's last good copy. It deletes nothing, though: `a_removed_member_supplies_the_last_copy_of_a_value_once_it_is_added_again`.
- A node that missed `auth enable` may lack the record that users were on, after it returns.
- A hung donor adds about 20 s to a transfer, although another is there.
- `init --from-seed` accepts `--user root` with an application's certificate, which the manual rules out.
- A backup that gets SIGINT or SIGTERM leaves `partial-backup-*` behind.
- `upgrade finish` succeeds while the members' rows differ.
- SIGTERM during 3,000 joins of a lock left 5 to 7 keys in its queue.
- Leases with many keys that expire together now end about three times as late as in version 0.1.
- The record of a volume is rewritten at each start without an fsync, so a power cut may empty it. A bind mount from the same file system goes unnoticed.
- A voter that is stopped before its removal escapes the check that enough copies remain.
- Under raft-rs, an emptied member and a founder that never got an entry may elect each other.
- A follower that loses its leader just after a refusal may serve no serializable read.
- The simulator accepts a sole voter's new wait without checking that it was needed.

## What has not been checked

- The model lacks [the new safety rules](../decisions/200-evidence-makes-a-node-wait.md). Only the simulator has them.
- No tester has seen how a large lease ends (827ca62f), the larger disk reserve (57f12084), a mend from another member's log (51127a01), or the fixes that answered the testers.
- Most new Rust tests of backups, rescues and imports were not run without their fixes, and nor were the unit tests of leases, watches and rights. Outside cases had shown those bugs.
- Some fixes have only an outside case: the question to all members before a fetch, the spans that outlast dropped users, and the leader with a hung disk. Taking an authority with a long serial number has no test.
- The main job has not run through returns and a replaced disk with millions of keys.
