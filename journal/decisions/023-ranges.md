# 23. Short ranges, long ranges, and reads that miss the cache

**The problem.** A request does not show how many keys its range has, so all ranges shared the few threads that may hold
40 MiB each: four by default, and one at 512 MiB. A scan of ten keys waited behind a count of all of them.

**How we came to look, which was a wrong guess.** In a fault run at 40,000 writes/s a read of every key, page by page, had not
ended after 510 s, and we blamed that one thread. The node's metrics from that run say otherwise. A fifth of the reads
sent were local and a sixth were answered within 2 ms, a round trip to the leader through the runner's proxies took 112 ms, and 263,000
calls were counted as malformed, as cancelled ones then were. So the runner's own threads were probably starved, on a slow host beside
another such run. On a faster host the same story took 20 s with the old server and 19 with the new, each on 12 cores.

## Options

| | For | Against |
|---|---|---|
| More threads for all ranges | No code | 40 MiB each |
| Try a range on the threads for single keys | No new pool | A few cold scans would hold up every read |
| **Try it with a ration of 512 KiB, on a pool of its own** (`8973bf6`) | Neither kind waits for a longer one | A long range does its first 512 KiB twice |

Only the last was built. `harbor` at 40,000/s with one short scan for twenty writes, `--memory-limit 512MiB --segment-size
16MiB`, while `etcdctl` counts all keys through one node over and over. Runs of 8 s, in turn, p99 in ms:

| | One pool (`e726434`) | Two |
|---|---|---|
| Reads | 18.7, 21.3, 24.2 | 5.02, 4.93, 5.09 |
| Writes | 3.97, 4.51, 3.60 | 4.32, 4.25, 4.61 |

Writes may pay a few tenths of a millisecond, since more cold reads now stand in the disk's queue at once. Writes that
name a range are still prefetched on the few threads, and the ration does not count deleted keys that a scan steps over.

## Read-heavy traffic still misses

`--reads 3 --scans 0.25` gained nothing from the second pool: p99 8.2, 8.9, 7.9 before and 9.9, 7.0, 7.0 after. Its scans
read old values, 14,000 to 18,000 a second from the disk that has the five logs, because a node
[drops those from the page cache](019-ledger-write-once.md#wrong-turns). So we tried leaving them there (`fc432e8`, removed by
`dc7c10a`). A first try changed only the state's share and did nothing: the log drops the same file under its other name.

| Runs of 8 s, in turn | Reads from disk a second | p99 in ms |
|---|---|---|
| Dropped | 17,700, 17,900, 18,100 | 8.26, 10.9, 8.70 |
| Left in the cache | 0, 1, 2 | 5.38, 5.86, 5.95 |

**It is not kept.** It misses the budget too, helps only while the whole state fits in memory, and a growing cache was what
[spoilt the main job's tail](020-speed-tail.md).
