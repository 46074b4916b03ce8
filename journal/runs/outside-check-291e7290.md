# The outside check at `291e7290` and `ef90127f`

This is the first pass for version 0.2, by someone who wrote none of the server. **No run lost a write beyond `possible_loss`, or gave a wrong answer.** One fault run failed on [an open bug](../bugs/the-scrub-falls-behind-its-rate.md).
The machine's 32 cores were shared, at a load average of 50 to 200, so no time here says much, and no run held 40,000 writes/s throughout. The verdicts on causes are model-labelled.

## What ran

| What | Build | Result |
|---|---|---|
| 401 of the 1,150 outside cases, from 196 of their 202 files. They include 55 runs of the recorder, and the libraries' cases that have no long wait | 255 on the first, and the rest on the second | 390 passed, three failed for their listed reasons, and one listed case passed. Seven failed through [faults of the tests](#tests-that-were-out-of-date), and pass now |
| The 46 scenarios of `make faults-peak` in each mode, eight to a cluster, with `--api extended`. The seeds are 75100 to 75115 | The first up to 75107, and then the second | All kept every promise, but for `rot-everywhere` in the relaxed mode. They had 18.2 million writes and 572 faults. A cluster averaged 5,600 to 31,600 writes/s, outages included |
| `record-staged-upgrade` from the real `5eeee02e`, with 40,000 writes/s offered. The seed is 560477 | First | Passed. Its load had 9.3 million writes acknowledged, at 170 to 34,600 a second in each 20 s. The record had 72,562 writes and 698,777 events, and all five ended with the same rows |
| The drill with `--api extended` at 5,000 writes/s | `22b07cfd` | Both modes passed, with 367,000 writes. An earlier relaxed run ended without a verdict, when one of its own first 200 puts failed. Calls were then taking up to 3.8 s. We did not keep that error's text |
| The simulator's seeds 75,000,000,000 to 75,000,019,999 | First | One did not heal: see below |
| The seeds 75,100,000,000 to 75,100,007,999 | Second | All passed |

**Not run:** About 690 more cases, 32 that sit out a delay, the three that need the whole machine, `make fleet`, and `make faults-peak` with etcd's API alone. The 19 listed cases run in `make test`.

## What it found

1. [The scrub falls behind its rate](../bugs/the-scrub-falls-behind-its-rate.md) at the peak, so nothing enforces its pass of 12 hours. This is open.
2. [A node without a cluster told an `Add` to finish the upgrade](../bugs/a-node-without-a-cluster-asked-for-an-upgrade.md). This is fixed.
3. In seed 75000014541, a member is added again on a disk from term 1. It hears of the later members from only one of them, and waits. Its status says what to do. That looks like [the wait for a second outsider](../decisions/073-one-outsider-is-not-enough.md), although a second member is up and never calls it.

## Gaps in the checks

[The list of promises](../../testing/outside/PROMISES.md) now has the stream, `Add`, the archive, standbys, promotion and zones.

| Gap | What closes it |
|---|---|
| The stream and `Add` had met no power cut that loses unsynced data, no bad disk, no high rate and no promotion under a checked history | `--api extended` of the fault runner and the drill. Every sum must equal the slots that were sold until then |
| The outside check judged only exports of plain puts from an archive | `record-archive-*` restores it at four revisions, after faults with every kind of request |

These have no check of a recorded history yet: an `Add` with a bound through a power cut, leases and users in a restored archive, leader priorities under faults, and groups on real processes.
The sums that a relaxed blackout takes back are not judged.

## Tests that were out of date

Nobody but their author has read these changes yet.

| Test | What was wrong | What it does now |
|---|---|---|
| The four `*-corrupt-short-value*` | They looked for a list without a hash in the leader's memory, and ended as errors | They look for today's bytes |
| `tools-walk*` | In an unfinished roll, it expected older programs to serve in a cluster whose seed a newer one serves. Such a seed takes the newer version on purpose | It requires that they stop and say so, and then upgrades them |
| The libraries' host | It skipped 31 s at once, which the log now takes for a freeze. Four cases failed, and others may have passed with a stopped member | It skips in two steps. Every case of the libraries without a long wait ran after that, but for `library-soak-ext4` |
| `openraft-salvaged-sole-voter` | Once in five runs, its damage stopped the member with `Damaged` instead of putting it in doubt | It is then set up again |
| `record-staged-upgrade`, above 5,000 writes/s | At seed 800661 it passed `upgrade finish` and its last faults. Then it failed to heal, because 3.1 GiB of live data had filled its disks of 4 GB. At the full rate it would need 19 GB a node | **It is milder:** small values, one claim in ten writes, and 10 s of history. Its time limit is 30 minutes instead of 15. The default rate is unchanged |
