# Two failures after a large merge, and whether either was a regression

Both were measured on one busy machine with 32 cores.

## Random seeds stopped catching `SkipVerification`

We wrong_last_copies that a check had been weakened. We ran seeds 0 to 29,999 with that mutant, before and after.

| Build | Seeds that catch it |
|---|---|
| dc40af5d, before | 5520, 6497, 13545, 16793 |
| d23c9dfa, after | 1242, 16793 |

In each build, the first of those seeds fails in `may_proceed`: "takes part, and every majority knows it is old". That function did not change while the mutant stopped being caught.
About one seed in 10,000 catches it, so about a third of all builds would miss it by chance. The counts are too small to show a change in that rate. Its scenario stays.

## `a_write_that_sorts_large_values_deposes_nobody` timed out once

That was at a load average of 140. Its one write reads 22.5 GB on one thread, and has 90 s.

| Server | Load average | CPU time of the test and its nodes | Wall time |
|---|---|---|---|
| 6aff338 | About 100 | 10.0 s | 12.7 s |
| Merged | About 100 | 9.2 s | 12.0 s |
| Merged | Over 130 | 11.0 s | 24.0 s |

So the write costs no more than it did. It times out if its thread gets less than about a ninth of a core. That would explain the failure, but we did not reproduce it. Nothing was changed.
