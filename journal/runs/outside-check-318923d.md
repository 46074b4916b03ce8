# The outside check at `318923d`

This repeats [the check at `802d130`](outside-check-802d130.md). No run lost an acknowledged write beyond a relaxed cluster's `possible_loss`, gave a wrong answer,
or applied a refused write. **It found three bugs,** all of availability, and **`make faults` failed** on a starved machine. The 32 cores also ran builds and other tests,
so no time or rate here says anything about speed.

| Command | Load average | Result | What was checked |
|---|---|---|---|
| `tidemark-sim --seed 615558000 --seeds 20000 --threads 6` | 6 to 50 | **Two seeds failed.** | 181 million steps. 65 runs were cut short because a majority's states had diverged, and 10 were left out for unwitnessed rollbacks. |
| `make outside` | 33 to 209 | 144 passed, and **one was an `ERROR`.** `etcdctl-by-url` failed as expected, and the open case `resume-drops-last-copy` passed by luck. | The recorder's 27 runs judged 290,936 writes, 147,414 reads, 1.6 million watch events and 49 backups, under 571 faults. |
| `make faults SEED=9163000` | 110 to 340 | **Two runs failed.** We stopped it after six minutes, with two more under way and four not begun. | No history was judged. |
| `tidemark-faults run`, one process for each of the seeds 9163000 to 9163003, 7329001 and 8451002 | 50 to 420 | All six kept every promise. The last two had failed in the earlier check. | Every scenario: 16.2 million writes and 10.6 million reads, under 1,464 faults. |
| 43 attacks on the overload rule | 30 to 120 | **It did not end on very slow disks.** | See below. |

## The failures

| Run | What broke | To blame |
|---|---|---|
| Simulator, 615572281 | With all five nodes up, two voters that were promoting a third never elected a leader (D17). | The server. [It is open](../bugs/a-promotion-holds-up-an-election.md). |
| Simulator, 615562368 | A late status from a rolled-back member made a node restart for lost time, although it had lost none. | The server. [It has since been fixed](../bugs/a-clone-made-the-members-restart.md). |
| Fault runner, 9163000 and 9163001 | One was not healed in 120 s, and one acknowledged no write in 30 s (D17). | Probably starvation, as described below. |
| `record-full-rate` | It could not offer its 40,000 writes/s. Its history broke no promise. | Starvation: it needs 16 free cores. At a load average of 65, the new seed 323865 offered 39,990 and passed. |

**Starvation.** The four clusters of `make faults` were in different scenarios, and all slowed to almost nothing within the same seconds. Each then changed its leader about ten times a minute.
The host was taking 30% of the processors' time, and the kernel shared the rest between groups of processes, with the runner and its 20 nodes in one.
To test that cause, the same seeds ran again, each in a group of its own. Their passes do not replace the failures, and **`make faults` has yet to pass as one command.**

The two `record-delayed` runs passed, but took 43 and 48 s to heal, and met only ten faults. With the new seeds 726724 and 746430, they healed within 3 s under 46 faults.
We suspect starvation of their emulated links, and did not prove it.

## The overload rule

Three or five strict nodes took 10 to 600 puts/s, each of a new key, and every key was then compared with its answer.

| Attack | Writes refused as overload |
|---|---|
| The leader is frozen or moved 14 times. One disk's fsyncs take 0.1 to 2 s. The majority is away for 6 s. | None |
| A burst on links of 20 Mbit/s, alone or with the leader killed, frozen or moved | They ended within about 2 s of the burst. |
| A burst, or a stall of all fsyncs for 2.5 s, where fsyncs take up to 100 ms | They ended within 4 s. During a stall, even 60 writes/s are refused, as documented. |
| The same where fsyncs take 200 ms, at 600 writes/s | **30 to 60% to the end of the run.** Without the stall or burst, none. |
| Fsyncs take 350 ms, and nothing else happens | **About 70% of 60 writes/s, and 97% of 600, to the end of the run** |

`697a877` [fixes that](../bugs/an-overload-did-not-end.md), and the new case `overload-sticks-on-very-slow-disks` fails before it and passes after it. We then made 18 more attacks on `6cc4518`.
With fsyncs of 200 to 350 ms, the refusals ended within 13 s. At 350 ms, 4% of 60 writes/s were still refused when the disks first became slow.
At 450 and 600 ms they ended after 27 and 37 s, and came back once for 5 s. **With fsyncs of 1 s, a third of 600 writes/s were refused for most of 105 s.** Large values on narrow links were served as before.

## The promises

The numbers are those of [the saved list](promises-before-version-0.1.md). The cases of all the bugs that the earlier checks list now pass, except `etcdctl-by-url`.

| Verdict | Promises |
|---|---|
| Judged, and held | B1, B2, B4, B5, B7 to B9, B13, D1, D2, D5 to D8, D10, D13, D15, D20 to D23, D25, D27, D31 to D34, D38, D41, D42, D47, D48, D52, D55 to D58, D66 |
| Judged in part, and held | B16, D9, D14, D18, D26, D30, D35, D39, D40, D44, D46, D50, D51, D53, D60, D61, D63 to D65, D67, D68, D70, D74, D76 |
| **Broken here** | D17 and D29, as above. D19, by `etcdctl-by-url`. |
| Held here, but **broken by a known issue** of this commit | B6, B14, B15 and D4 (machines restored with their memory), D11, D12 and D49 (last copies of a value), D16 (a hung donor), D24 (a starved cluster). |
| Given up for B14 and B15 | D3 |
| Not judged | B3, B10 to B12, B17, B18, D28, D36, D37, D43, D45, D54, D59, D62, D69, D71 to D73, D75, D77 to D95 |

The Rust suites and their expected failures were not run. What [the first check](outside-check-6855de0.md#still-not-covered) left out is still not covered. Later commits met only the attacks on the overload rule.

## A case that was changed

`etcd-serial-order` passed here, but has failed now and then. Its watch was read in the clients' process from a log of 4 MiB, and ended up to 677 revisions behind in twelve runs.
With that reader stalled, it was rightly cancelled as compacted, and the case failed. The events now come from a node that keeps its whole log, and the live watch must match them
until it ends or is cancelled in that way. The new case passed ten runs and one with the stalled reader. It fails if one event is dropped, or if the watch falls silent.

## The recorder's seeds

`record-moves` 142481, `record-peak` 962100, `record-1-strict` 706389, `record-3-strict` 832652, `record-5-strict` 78268, `record-busy-strict` 259673,
`record-costly-strict` 761301, `record-overload-strict` 111616, `record-tight-strict` 286400, `record-1-relaxed` 132858, `record-3-relaxed` 533881,
`record-5-relaxed` 871086, `record-busy-relaxed` 241144, `record-costly-relaxed` 577870, `record-overload-relaxed` 711744,
`record-tight-relaxed` 903598, `record-go-3` 648717, `record-go-5` 126180, `record-delayed-5-strict` 621068, `record-delayed-3-relaxed` 341228,
`record-minority` 486052, `record-full-rate` 356381, `record-rollback-3-strict` 43543, `record-rollback-5-strict` 850614,
`record-rollback-5-relaxed` 24207, `record-votes-5-strict` 604707, `record-votes-3-relaxed` 757883.
