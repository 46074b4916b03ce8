# The outside check at `e9cc2c4b`

This is the last check of version 0.1. Somebody who wrote none of the code ran it with new seeds, against [the list of promises](../../testing/outside/PROMISES.md), and changed no test. The verdicts on causes are model-labelled.

**No judged run lost an acknowledged write beyond what a relaxed cluster may lose, or gave a wrong answer. No node panicked.**
**But `make faults-peak` did not pass.** Its strict run had no leader for 39 s on an overloaded machine, and its relaxed run outgrew the memory that it had been given, and was stopped unjudged.

The 32 cores also ran the other tests, except during the fleet. No time or rate here says anything about speed. The commands were those of the `make` targets, on copies of the programs.

| Run | Result |
|---|---|
| `make outside`, with 10 jobs and `e089171` as the old build | Of 405 cases, 403 passed, `sole-voter-restored` failed [as expected](../../docs/known-issues.md), and `etcd-differential` ended in an error. It took 19 minutes, and exited with 2 |
| The 14 cases about upgrades and old disks, with `6aff338` | All passed |
| `record-all-features-full-rate`, three more seeds | All passed |
| `make faults-peak SEED=81710`, strict | **Failed** in the 35th of 46 scenarios, on the promise to serve. Its 9.3 million writes and 6.3 million reads, under 190 faults, broke no other promise |
| The same, relaxed | **No verdict.** It was stopped in its 34th scenario |
| Those scenarios in shorter runs, with the same seeds and rate | [All passed](#the-same-scenarios-in-shorter-runs) |
| `make fleet SEED=81730` | No violation in 200 clusters, with 96,933 writes and 10,663 faults. Relaxed clusters lost 8 writes above the tidemark in blackouts. The machine had up to 31,299 threads |

## The outside cases

The 41 `record-*` cases judged 705,140 writes, 470,312 reads, 4.1 million events and 78 backups, under 870 faults. The slowest healing took 16 s.
Relaxed runs lost 608 writes, all within `possible_loss`. 1,496 answers could not be judged. `relaxed-moved-holder` was set up twice.

These are the four runs of `record-all-features-full-rate`. Each offered 40,000 writes/s with users on, beside the clients whose record was judged.

| Seed | Writes/s acknowledged | Faults | Among them | Recorded writes | Past reads | Leases | Changes of rights |
|---|---|---|---|---|---|---|---|
| 231356 | 31,861 | 13 | Two disks emptied at once | 9,317 | 2,913 | 540 | 145 |
| 81720 | 33,616 | 17 | A state lost | 13,353 | 4,929 | 550 | 154 |
| 81721 | 37,080 | 15 | Two disks emptied at once | 20,659 | 6,767 | 700 | 161 |
| 81722 | 37,831 | 11 | A member removed and added | 21,886 | 6,583 | 663 | 146 |

**The error was etcd's.** In `etcd-differential`, etcd 3.4.23 panicked with "unexpected error during txn: etcdserver: key not found", as it had [at `62d89a7`](outside-check-62d89a7.md). So that run judged nothing.
The case draws its own seed. One more run found no difference in 9,331 calls and 71,978 events. The error stands, and can happen again.

## The strict run that failed

`rot-everywhere` damages values on every node, and then reads every key through each, while the load goes on. At 513 s, n1 had not answered one page for 30 s.

| Time | What happened | Load average |
|---|---|---|
| 315 to 436 s | The reads go on, under one leader | About 45 |
| 436 to 489 s | Ten new terms, though no fault is added | Rising to 100 |
| 491 s | The leader steps down, since no majority answers. Then every node says that of the others | 109 |
| 499 s | n1 has met two damaged values. Its requests for them time out at all four peers | 110 to 130 |
| 513 s | The violation. Every node answers `/status` within 25 ms, and none has a leader | 156 |
| 516 s | n1 has repaired the file | 156 |
| 530 s | n1 is elected, unaided, and all five are ready within a second | 165, but the runnable threads fall from 301 to 31 |

**The probable cause is a starved runner.** The peers' traffic passes through proxies that share eight threads with the runner's clients, and `/status` does not.
We had also started the runner in one session with the ten outside jobs, so the kernel gave them all one share of the processors. That mistake was [made before](outside-check-6855de0.md).

To test that cause, the scenario ran at the same rate on three cores beside six busy loops, once with this build and once with one from before [background work began to yield](../decisions/173-upkeep-gives-way.md).
Both runs were stopped unjudged after four minutes.

| In the first 50 s | This build | The earlier build |
|---|---|---|
| Terms | 10 | 35 |
| Unread peer bytes at the proxies, summed over nine samples | 663 KB | 1,838 KB |
| The same at the nodes | 91 KB | 21 KB |
| The time that each of the runner's threads ran, and waited for a core | 10 s, 33 s | 8 s, 32 s |

So starving the runner gives the same symptom with either build, and the bytes wait mostly in the runner. Nobody sampled the sockets in the failed run, so its cause is inferred. The failure stands.

## The relaxed run that was stopped

Its `rot-everywhere` came late, at 4 million writes, and took 583 s. The load added 13.6 million writes meanwhile, which made [each scan longer than the last](starved-leader-loss-and-restart.md#a-trial-of-make-faults-peak).
The runner holds the disks and the record in memory. It had reached 83 GiB, where 60 GB had been set aside, when we stopped it.
The cluster had served and healed in time through 33 scenarios and 19 million writes, but that record was never checked.

## The same scenarios in shorter runs

Each ran once, at 40,000 writes/s, with the seed 81710 for strict and 81711 for relaxed, in a session of its own. Their states are smaller, so they do not replace the runs above.
**The whole of `make faults-peak` has yet to pass on this code.** It last passed [at `8f9fc7a`](large-runs-at-8f9fc7a.md).

| Scenarios | Mode | Writes | Faults | Result |
|---|---|---|---|---|
| `rot-everywhere` | Strict | 3,754,008 | 34 | Every promise kept |
| `rot-everywhere` | Relaxed | 2,545,216 | 29 | Every promise kept |
| The 11 that the strict run had not reached | Strict | 921,224 | 69 | Every promise kept |
| The same 11 | Relaxed | 766,036 | 43 | Every promise kept |
| The other 34, which the strict run had passed before it failed | Relaxed | 5,694,031 | 161 | Every promise kept. Blackouts took 227 writes above the tidemark |

## Changed tests

These verdicts rest on reading [the changes](tests-that-were-wrong.md#version-01-from-d7a400b7-on), and on the outside run above.

| Change | Verdict |
|---|---|
| Only `restore_rescued` accepts missing spans | Stricter. Every other case that restores a backup passed without that consent |
| In the simulator, only the old program may quit for the new one | Stricter. The new program's quitting now counts as any other |
| `interrupted-*` need a kill that came midway | Stricter. 27 kills of `restore` and 14 of `recover` did. The premise comes after the checks, unlike others, but a failed check ends the case first, so none is repeated. Any file of another size counts as midway, so this does not show that every step was hit |
| `relaxed-moved-holder` and `relaxed-last-holder-*` are set up again if the power cut took nothing | As strict about the promise. The condition is the same, and precedes the harmful step and every check of the sales. The runner looks for panics only in the set-up that passed, so we searched all logs, and found none |
| `puts_fill_the_disks_and_deletes_empty_them` fills again if the alarm has ended | Sound, since the old test could fail a right answer. It is milder in one thing: a `disarm` that ended the refusal only at times could pass |

## Not checked

This check did not include new simulator seeds, the restart behind 50 GB of log, `make faults`, `make faults-churn` or the Rust suites. The list of promises marks those that no outside case checks.
