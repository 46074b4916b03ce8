# An outside check of the work on speed and failover

An outside checker examined `94142aa`. Part of the check was repeated on `cda103e`, which differs only in
documents and in one warning of `recover`. No client's record broke any of the five promises. One bug in `recover` and two
kinds of simulator failure are open. No failed run was repeated on the same build in order to make it pass.

## How it was checked

The checker wrote a separate harness. It runs five real processes, each on its own ext4 volume. A power cut kills the
process and shuts the file system down without flushing its journal. Fifty client threads send puts, contended claims, swaps
and reads through all the nodes, mostly with `tidemark bench` beside them. Every write also creates a key of its own, so the final
state shows whether it happened, at which revision, and how often. With serializable reads in place of linearizable ones,
the harness reports stale reads and answers without a majority, so those checks can fail.

The faults were kills, pauses, CPU starvation, full, one-way and partial partitions, reset connections, moves of the leader,
changes of membership, power cuts, frozen and full disks, damaged tails, lost states, empty disks and old copies. Transfers were
interrupted, and their partial files damaged. Full followers gave up their states. One run had `--relay always`.

| Run at `94142aa` | Acknowledged writes | Faults | Result |
|---|---|---|---|
| The separate harness, 5 strict and 2 relaxed runs | 343,045 | 247 | No violation |
| `tidemark bench` beside it, at 500 to 40,000 writes/s | 3,285,111 | The same | No wrong answer |
| `tidemark-faults run`, seeds 81000 to 81003, 1,000 writes/s, 43 scenarios in both modes | 287,667 | 735 | No violation |
| `tidemark-faults run`, seed 81010, strict, 40,000 writes/s offered, 30 scenarios | 4,714,619 | 134 | No violation |
| 23 scripted attacks on `init`, `recover`, forks, rollbacks, backups and upgrades | | | 68 checks pass, and 1 fails |
| `tidemark-sim`, seeds 8,100,000 to 8,149,999 | | | 1 fails |

| Run at `cda103e` | Acknowledged writes | Faults | Result |
|---|---|---|---|
| The separate harness, once in each mode | 117,453 | 97 | No violation |
| `tidemark-faults run`, seeds 82000 and 82001, 1,000 writes/s | 117,421 | 368 | No violation |
| The other three scenarios, with `--sizes churn`, seeds 83000 and 83001 | 10,266 | 46 | No violation |
| The scripted attacks | | | 68 checks pass, and the same 1 fails |

## The promises

These counts are from the separate harness at `94142aa`.

| Promise | What the record must show | Result |
|---|---|---|
| An acknowledged write survives. | Every node has it in the end, at its revision. | All 343,045 did. |
| There is one order, and reads are linearizable. | Each answer agrees with a replay, and revisions agree with real time. | 268,260 reads and 154,153 failed swaps did. |
| A write takes effect once, and a winner is never told that it lost. | Its own key has version 1, and a failed swap has no such key. | It held for all. |
| No index gets another entry, and no term is forgotten. | `inspect --entries` agrees across nodes, and no member's term falls. | 918,424 entries agreed. Only the fault runner checks votes. |
| Nothing is answered without a majority. | No call is both sent and answered while its node is cut off. | None of 442 was. |
| A damaged, old or empty disk costs only time. | The node heals unaided, and never answers from an empty state. | It held for all. |
| An error says whether the write may have happened. | A write that was "not applied" never shows. | It held for 6,139 refused calls. Nodes answered 45 writes with "outcome unknown". |
| A watch shows every write, once and in order. | Its events agree with the writes. | 134,512 events did. |
| A backup holds every earlier write, also with `--base` and `--resume`. | The restored ledger has them. | All 5 did, although kills interrupted them. |

## What was found

1. **`recover --accept-loss` can understate the loss. This is open.** A leader is cut off with claims that never commit. The
   others sell the same slots at revisions 10 to 14, and then lose their disks. The old leader is recovered. It reports a loss
   from revision 28 on, but those sales are gone too, and their revisions now name other writes. `cda103e` adds a warning to the
   command and the documents. The reported range is still wrong, and this is the scripted check that fails.
2. **The simulator reports "written twice" after such a recovery. This is open.** Seed 8136916 fails at `94142aa`, and 7123452
   failed at `c85aaf2`. The recovery keeps the uncommitted first copy of a forwarded write, and gives up the copy that was sent again.
   No one history holds both, so the check counts wrongly, but it is what led to the first finding.
3. **A sound node of a relaxed cluster sets its data aside, or takes a new id, for no reason. This is open.** Seed 7317082
   still fails at `94142aa`. Seed 7102461 failed at `c85aaf2`. Neither gave a wrong answer.
4. **A staging copy could stop a cluster by way of an empty or copied disk.** That disk took up the copy's membership, and the
   voters believed it. `c0ed62f` fixed this, and the attacks now pass.
5. **A removed node that still ran blocked a recovery for ever,** because it reported that the cluster had a leader.
   `17b31d0` fixed this, and seeds 7308098 and 7313839 now pass.
6. **Emptied initial members did not join the recovery of a later member** in seed 7121373 at `c85aaf2`. That was not diagnosed.

Before `94142aa`, 7 of 105,000 new seeds failed on four builds. They are the seeds named above, and 7136243, which is like the fifth finding.

These statements were false or out of date at `cda103e`:

- `docs/operating.md` says that everything on a connection counts as that member's alone. A relayed append counts as the
  leader's, and is accepted even if relaying is turned off. This is from reading the code.
- `docs/runbook.md` says that no revision is used twice after a recovery. The first finding contradicts that.
- The README and `docs/promises.md` say that a full follower may never free its space. It now did so in all 10 tries.

## Tests that were replaced

| Change | Verdict |
|---|---|
| `1b7e513`: a write passed to a silent leader must now succeed | It is stricter. |
| `1b7e513`: `etcdctl` does not resend | The old situation no longer gives an unknown outcome. The new one is as strict. |
| `b2ad177`: every mutant must be caught | It is stricter. |
| `e32c0d0`, `2eeef16`, `627d0cf`, `fd6adab`, `b689636`, `ed72b43`, `83551c6` | The set-up was wrong or had moved. The assertions are the same. |
| `49c5db6`: one fsync of the ack mark instead of two | That is the intended change, and a new test damages each block. |
| `f6af021`: the simulated host closes the log before the last snapshot | The server does so, and the simulator was wrong. |
| The crash test of blob files leaves out the sync of the trash | That is sound, because recovery repeats the move. |
| The new test of relaying ignores appends that are sent again after a refusal | That is sound. It still requires exactly two direct and two relayed appends. |
| `41ced1b`: any wipe is excused once a recovery has begun | It is broad, but those runs were not checked at all before. |
| `2db551e`: the simulated `recover` refuses a corrupt log | The real command does so. But such runs now end unchecked, and `--after` and `--rejoin` are not simulated. |

## What was not covered

- No latency or failover time was judged, because the machine was shared.
- The network had no delay and no cap. So `--relay auto` was not provoked, and neither was a distant or congested leader.
- The FUSE disks cannot preallocate, so only the runs on ext4 cut the power under reserved segments. Those volumes were in
  memory, and tore no sectors.
- Relaxed mode was not run at 40,000 writes/s. Only the fault runner cut the power of a relaxed majority.
- TLS, paging without a count, and hostile clients were not tried. No run had more than a few GB of state, or more than one machine.

## One failure of `make test`, and a fix after the check

At `94142aa`, the fleet's test of a reboot failed on a busy machine. A node was started again while its killed predecessor
still held the peer port, so it exited. An operator can do the same, so the server was changed and the test was not:
`bd18534` tries a busy port again for two seconds. That is the only change of behaviour since the check.
