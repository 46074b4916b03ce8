# The main job at `94142aa`, against `47201f2`

Both builds ran in turn, three times each, on a fresh and quiet 32-core AMD VM with one virtual disk. The load was `harbor`
at 40,000 writes/s for 8 s, with clients at all nodes and every answer checked. No sender was late. The command was
`tidemark-perf scenario harbor` or `leader-kill`, with `--round-trip` and `--link-rate`. Each cell gives the three runs in order.

| | `47201f2` | `94142aa` |
|---|---|---|
| **On loopback** (the floor's p50 was 0.8 to 0.9 ms, and its p99 1.2 to 1.4 ms) | | |
| Write p50, ms | 3.20, 2.99, 3.02 | 3.47, 3.54, 3.47 |
| Write p99, ms | 4.74, 5.06, 4.54 | 5.44, 5.50, 5.41 |
| Read p99, ms | 4.64, 5.06, 4.42 | 2.26, 2.38, 2.45 |
| CPU for each write, µs | 264, 265, 272 | 271, 271, 270 |
| **Members 1 ms apart** (floor 1.9 to 2.0 ms, and 2.4 to 2.6 ms) | | |
| Write p50, ms | 5.63, 5.70, 5.57 | 6.46, 6.11, 6.11 |
| Write p99, ms | 7.52, 8.58, 7.55 | 10.3, 8.96, 9.98 |
| Read p99, ms | 7.39, 8.38, 7.33 | 5.38, 4.77, 5.09 |
| CPU for each write, µs | 269, 276, 274 | 293, 288, 289 |
| **The same, with each node's link capped at 1.5 Gbit/s** | | |
| Writes served each second | 25,493, 25,486, 25,312 | 39,967, 36,869, 39,927 |
| Writes refused | 101,017, 100,770, 102,718 | 0, 11,352, 0 |
| Write p99, ms | over 2,000 in all three | 12.5, over 2,000, 12.1 |
| **The leader is killed three times** | | |
| Longest pause in writes, ms | 99, 94, 109 | 55, 54, 50.5 |
| Writes with an unknown outcome | 4,505, 5,404, 5,299 | 928, 998, 946 |

## What this shows

- **Writes have become slower.** The median rose by about 0.45 ms and the p99 by about 0.7 ms on loopback, so the target of
  5 ms is now missed in all three runs, where it was met in two. With members 1 ms apart the p99 rose by about 2 ms.
- We have not separated the causes in one run. Measured alone, waiting for a fourth fsync added about 0.2 ms to the median
  ([decision 27](../decisions/027-last-write.md)), and asking for reads 0.1 to 0.2 ms
  ([decision 44](../decisions/044-one-round-trip-reads.md)). The pacing of appends and the shared API thread changed too, and
  were never timed alone on this machine with a round trip. They are the first things to test.
- Reads take less than half as long on loopback, and miss 5 ms narrowly at 1 ms.
- The capped link now carries the load in two runs of three. We did not find out why the second run fell behind.
- The pause after a kill has halved, and still misses 50 ms. The unknown outcomes include the killed node's own clients,
  and this benchmark does not count those apart from the others'.
