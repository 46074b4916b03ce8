# Kubernetes 1.34.3 on five nodes

`make kubernetes` and `make kubernetes-etcd`, with etcd 3.4.23. All processes shared one machine and its disk. Each figure is from one run, and times are p50 / p99 in ms.
Eight Python threads made 2,000 objects of 1 KB, so the rates say more of that client and the API server than of the store.

| On 20 cores, beside other work | Tidemark | etcd |
|---|---|---|
| Creates a second | 976 | 1,078 |
| A create | 7.5 / 17.3 | 6.9 / 16.5 |
| The store's mean part in that | 3.7 | 3.8 |
| Its event | 9.1 / 19.5 | 7.3 / 17.0 |
| A consistent list of all 2,000, just after a write of another kind | 94 / 105 | 52 / 58 |

**The list is slower here.** With this etcd, Kubernetes reads the store. With Tidemark it answers from its cache, but first waits for a report of progress, which it
requests every 100 ms. We take that for the cause, and did not compare with an etcd that is new enough to be treated in the same way.

| On an overloaded machine | Tidemark | etcd |
|---|---|---|
| The slowest create through three killed leaders, in s | 0.36, 0.39 | 7.4 |
| Caches that were loaded again meanwhile, with a compaction every 5 s | 0, 0 | 25 |
| From a restart of everything with 64 objects of 1 MB to the first list, in s | 4.2, 12.4 | 3.0 |

More data than etcd's 8 GB was not tried.
