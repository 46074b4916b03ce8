# Leases, watches and Kubernetes at `d7a400b7`

Five nodes and their load shared a quiet 32-core AMD VM and its one disk, with default settings. Each row is one run. Times are p50 / p99 / the most, in ms.

## Leases

`tidemark-perf leases --leases 3000000 --rate 20000 --kill-leader`

| Granted a second | Expired a second | Late by | Puts meanwhile | A node's peak memory |
|---|---|---|---|---|
| 19,986 | 19,998 | 465 / 506 / 534 | 2.4 / 7.1 / 14.7 | 445 to 729 MB |

The targets for leases are met. The puts beside them miss the budget's p99.

## 100,000 watches on one node, at 40,000 writes/s

`tidemark-perf watches`

| Streams, and connections | Events | Writes | The node's peak memory |
|---|---|---|---|
| 100, and 10 | 5.2 / 9.4 / 30.5 | 3.0 / 6.7 / 28.1 | 368 MB |
| 5,000, and 500 | 6.2 / 13.6 / 52.2 | 3.4 / 7.7 / 38.9 | 403 MB |
| 100,000, and 1,000 | The run failed while it opened the streams | | |

Events meet their p99 of 20 ms, and the writes miss theirs. We did not keep the last run's message. The default memory has room for about 8,000 streams, and
[decision 133](../decisions/133-passes-and-an-index-of-the-watchers.md) served 100,000 with `--memory-limit 8GiB`.

## Kubernetes 1.34

`make kubernetes`, and the same on etcd 3.4.16. Both passed every step. [An earlier run](kubernetes.md) explains the slower list.

| | Tidemark | etcd |
|---|---|---|
| Creates a second | 869 | 868 |
| A create | 8.5 / 19.3 | 8.5 / 19.0 |
| The store's mean part in that | 2.7 | 3.3 |
| Its event | 10.3 / 22.7 | 8.8 / 22.2 |
| A consistent list of 2,000 | 94.5 / 111 | 60.1 / 77.6 |
| The slowest create through three killed leaders | 130 | 7,240 |
| Caches that were loaded again meanwhile | 0 | 28 |
| From a restart of everything to the first list, in s | 2.5 | 2.8 |
