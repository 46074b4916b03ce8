# 127. The bursts after a roll

**Nothing changed.** Three designs were built, and our runs were too disturbed to support any of them. Each is kept as a patch.

## The problem

On volumes of 125 MB/s, the main job takes 12 ms at the median and about 30 at p99. [A trace](126-what-a-disk-adds.md#narrow-disks) showed that all five nodes seal each segment at the same entry.
Each then writes 1 MB of slots, and those that take a snapshot copy 4 MB of values. In our best run of the unchanged build, the p99 of windows of 100 ms was mostly 11 to 20 ms,
and rose to between 24 and 39 ms about once in 0.95 s. That is how long a segment lasts.

## The designs

| Design | What it does |
|---|---|
| [Staggered rolls](127-staggered-rolls.patch) | Each voter ends one segment early, by another fifth, so that slots and snapshots follow each other. A log that has lost twice at filling tries again only in its turn |
| [The copy in turns](127-copy-in-turns.patch) | A snapshot's small copy of values is in the class `State`, while the buffers are under half full |
| [The deleter in turns](127-deleter-in-turns.patch) | A class `Deletion` replaces the deleter's own rates. Its urgency follows the size of the trash |

With all three, the store's tests, the log's tests on threads and 64 end-to-end tests passed.

## Measurements

These are all of the runs: `harbor` at 40,000 writes/s for 9 to 12 s, in this order, on 20 cores beside 12 that test suites saturated. All have the deleter's patch.
The floor runs before the cluster starts, so a high one shows that the emulated disks were disturbed.

| Disks | Design | p50 / p99, ms | The floor | Stolen, s |
|---|---|---|---|---|
| 125 MB/s | Neither | 11.2 / 71 | 2.7 / 5.8 | 11.0 |
| 125 MB/s | Staggered, and the copy in turns | 9.5 / 154 | 7.3 / 39 | 4.3 |
| 125 MB/s | Staggered | 107 / 2,007, with writes refused | 4.3 / 24 | 4.6 |
| 125 MB/s | The copy in turns | 15.1 / 49 | 2.7 / 5.5 | 0.1 |
| Fast | Staggered | 1.3 / 4.1, with a late sender | 0.25 / 0.53 | 0.1 |
| Fast | Neither | 4.4 / 103 | 0.31 / 8.6 | 0.3 |
| 125 MB/s | Staggered | 266 / 2,007, with writes refused | 4.2 / 43 | 0.1 |
| 125 MB/s | Neither | 199 / 2,007, with writes refused and a late sender | 6.9 / 67 | 0.2 |

The second run's p99 is from its first 0.7 s. In its last 6 s, the windows' p99 was 9 to 16 ms, apart from one of 24, and the rise after each roll was gone.
So staggering is worth timing on a quiet machine. But no run with it on a narrow disk was free of a long stall, so we cannot rule out that it causes one.
The copy in turns showed no gain by itself. The deleter's patch needs the scenario `overwrites`, and was not timed.

## Not built

- **Evictions from the page cache keep their pauses.** Those give up a core, and no disk is involved. A class of the scheduler has no limit beside a quiet log, and follows the fsyncs beside a busy one.
- **A snapshot that waits for its segment's end** would copy nothing. It changes which values are durable before the rows, which is a safety rule.
