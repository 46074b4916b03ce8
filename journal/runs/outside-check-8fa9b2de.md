# The outside check at `8fa9b2de`

This is the last check of version 0.2, by a second tester who wrote none of the server. It follows [the first pass](outside-check-291e7290.md).
**No run gave a wrong answer, or lost a write beyond `possible_loss`.** The machine's 32 cores were shared, at a load average of 30 to 280, so no time here says much. The verdicts on causes are model-labelled.

## What ran

| What | Build | Result |
|---|---|---|
| The scenarios of `make faults-peak` with etcd's API, but for `rot-everywhere`. Strict, seed 75200 | `0e9eb469` | All 45 kept every promise, with 4.6 million writes and 230 faults |
| The same, relaxed. Seed 75201, and 75203 for the last seven | `0e9eb469`, and `dc8cba1d` | 7.2 million writes and 216 faults. The first cluster failed on one thing alone: the runner took "database space exceeded" for a vague error, which `43fccfdb` has changed. The second passed |
| Seed 75111, whose `rot-everywhere` had failed on [the scrub](../bugs/the-scrub-falls-behind-its-rate.md) | `dc8cba1d` | Passed twice. The first run was so starved that it never needed the scrub. In the second, four nodes with up to 1.3 GB were repaired within 66 s of the 90, and 4.4 million writes were checked |
| 309 outside cases that the first pass had left, beginning with returns, full disks, standbys, promotion, caches, old formats and backups | `0e9eb469` | 304 passed, and two failed for their listed reasons. Three failed: see below |
| `record-staged-upgrade` from the real `5eeee02e`, at 3,000 writes/s with the usual values | `0e9eb469` | Passed |
| `make fleet`, seeds 75400 to 75599 | `dc8cba1d` | **199 of 200 clusters passed.** They had 79,000 writes and 8,214 faults, at a load average of 1,200. See below |
| The simulator's seeds 75,200,000,000 to 75,200,005,999, and 75,300,000,000 to 75,300,011,999 | `d323e120` | All passed |
| `make rolling-upgrade-test` from the real `5eeee02e` | `dc8cba1d`, and the final build | Both passed |
| Every scenario in both modes at 5,000 writes/s, seeds 75500 and 75501 | Final | Both kept every promise, with 2.0 million writes and 514 faults |
| 20 of the `record-*` cases, with both upgrades from `5eeee02e`. `tools-damage-sole`, and three older cases of interrupted recoveries | Final | All passed |

The final build is `8fa9b2de` with the fix of the first finding.

**Not run in either pass:** About 380 outside cases, 32 that sit out a delay, and the three that need the whole machine. Nor did `rot-everywhere` run at the peak with etcd's API alone. No run held 40,000 writes/s throughout.

## What it found

1. [An interrupted recovery forgot the log that was set aside](../bugs/an-interrupted-recovery-forgot-the-log-that-was-set-aside.md). This is fixed.
2. `full-leader-trims-10-stopped` failed in two of five runs, and passed all three at `291e7290`. The small segments of [decision 660](../decisions/660-one-account-of-the-last-room.md) let a full leader trim past a stopped follower,
   whose fetch may then not fit. Deletes go on. This is open, and listed.
3. In the fleet's seed 75586, SIGTERM ended a node by the signal, 1.2 s after its start. It had logged nothing, so it had yet to take over that signal, which it does after checking its data directory and before opening it. This is listed. The scenario is unchanged.
4. `leased-history-through-a-recovery` counted the refusals of a quarantine as wrong answers, because it was older than that step of the runbook. It now runs `release-spans`, and passes. Nobody else has read that change.
5. The first pass's seed 75000014541 does meet the rule of [decision 073](../decisions/073-one-outsider-is-not-enough.md), but not in the case that was listed. The remedy "start a second member" does not help, since nobody calls a vacant seat.
   A scripted test now shows that wait, and another that the node joins with the list that `etcdctl member add` prints.

## The changed tests, read by a second person

| Test | As strict? | Change |
|---|---|---|
| The four `*-corrupt-short-value*` | Yes. They end as errors unless they find the entry | None |
| The libraries' host | Yes, and stricter. It still relies on a renewal within 1.5 s, so on a starved machine a member may stop | None |
| `tools-walk*` | No. It accepted the newer version even if an older program had served the seed | The seed's program now decides what is required. Eight walks passed, and two of them met a newer seed |
| `openraft-salvaged-sole-voter` | No. It began again on the product's word, so a wrong `Damaged` in the last segment would have passed | It looks at the segments itself. Ten runs passed |
| `record-staged-upgrade` | At its default rate, yes. Above 5,000 writes/s it is milder, and the usual values do not fit in memory | The README says so |
| The fault runner's test of errors (`43fccfdb`) | Yes. Only etcd's exact words count as a refusal, and the replay then requires that the write never shows | None |
