# Each step on the write path, alone

`tidemark-perf compare --seconds 4`, three rounds, on 32 cores that ran nothing else. Each build has the changes above it. All answers were right.

## Small writes, with 200,000 a second offered, on tmpfs

This is an overload for every build, and for the sender, which was 0.2 s late or more. So it ranks the builds, and is not their capacity.
Refused calls count in the driver's time. In the first round the host stole 11 to 18 s of CPU time from each run but the last, and in the third up to 3 s.

| Build | Thousands served a second | The leader's driver, µs a write |
|---|---|---|
| `6aff338` | 41, 65, 60 | 22.1, 14.7, 16.2 |
| The new formats, leases and history | 48, 73, 61 | 19.1, 13.2, 15.7 |
| Batches of 1,024 for the store | 41, 71, 59 | 21.9, 13.5, 16.2 |
| Steps 1 to 4 of [decision 94](../decisions/094-the-driver-only-orders.md) | 47, 81, 76 | 18.5, 11.9, 12.6 |
| Step 5: entries are laid out by the prefetching threads | 51, 79, 80 | 17.7, 12.0, 12.0 |
| Step 6: forwarded writes stay undecoded | 58, 104, 112 | 14.8, 9.1, 8.4 |
| Step 7, and ranges over recent rows | 68, 109, 93 | 12.7, 8.7, 10.0 |
| That with LTO | 85, 124, 113 | 10.7, 7.7, 8.2 |
| That without LTO and without history | 129, 101, 109 | 7.4, 9.4, 8.5 |

Step 6 is most of the gain, and needs step 5. Step 7 and history cannot be told from the noise.

## `harbor` at 40,000 writes/s, on fast disks

| Build | p50 / p99, ms | CPU a write, µs |
|---|---|---|
| `6aff338` | 5.41 / 9.92, 5.89 / 11.2, 6.08 / 12.0 | 198, 206, 206 |
| Filled segments, and batches of 200 | 3.38 / 6.69, 3.52 / 6.66, 3.39 / 6.33 | 220, 225, 224 |
| Batches of 1,024 | 3.39 / 7.93, 3.57 / 7.87, 3.17 / 7.10 | 213, 218, 210 |
| All of decision 94 | 3.25 / 7.81, 3.33 / 7.93, 3.17 / 7.46 | 215, 218, 216 |
| That with LTO | 2.96 / 7.93, 3.17 / 7.97, 3.02 / 7.04 | 210, 218, 212 |
| That without LTO and without history | 3.29 / 7.26, 4.16 / 10.4 (2 s stolen), 3.54 / 7.62 | 215, 223, 218 |

**Batches of 1,024 cost about 1 ms of p99 in every round, so we took them out again.** The length of the applier's bursts reaches the tail, as decision 61 had found.

## `harbor` with a scan for every four writes, on tmpfs

Both builds had batches of 1,024.

| Ranges | Write p50 / p99, ms | Read p99, ms | CPU a write, µs |
|---|---|---|---|
| Hurry the applier | 2.90 / 4.99, 2.91 / 5.05, 2.98 / 4.96 | 4.96, 4.96, 4.83 | 269, 271, 271 |
| Are laid over the recent rows | 2.99 / 5.86, 3.07 / 6.21, 2.91 / 5.86 | 4.16, 4.45, 4.19 | 257, 259, 275 |

Hurrying keeps the batches small, which would explain its better writes.
