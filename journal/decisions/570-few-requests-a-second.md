# 570. The log writes ahead only early in a sync

## The problem

Three nodes on volumes of 100 writes a second took 100 values of 60 KB a second. Leaders gave way 8 times in 25 s, and 13 or 14 times in earlier runs. etcd has no election there.

The log [writes ahead](126-what-a-disk-adds.md#narrow-disks) when its syncs are slow and large, which it takes for a lack of bandwidth. A disk that lacks requests shows the same signs.
Each piece of 48 KiB then costs 10 ms, in which 60 KB arrive. So every sync is longer than the last, and the signs never go away.

## Options

Only the last was built. The other figures are estimates for that disk, where a sync alone takes about four requests.

| Option | Requests for a sync | Verdict |
|---|---|---|
| Never write ahead | 4 | It gives up a third of the median on volumes of 125 MB/s |
| Stop above some mean time of a sync | 4, and then more | The syncs get shorter, so it starts again |
| Pieces that grow by half | About 10 | It is stable, but more than doubles the latency |
| At most eight pieces | 12 | Likewise |
| Only in the first 8 ms of a sync | 5 at most | Chosen |

Writing ahead can gain only the few idle round trips of a sync. On the volumes that it is for, a whole cycle takes 3 to 7 ms, so the limit should not touch them. **That was not measured again.**

## Result

`leaders-go-round-on-small-volumes` has no election, and p50 / p99 is 0.16 / 0.28 s. An earlier run without any writing ahead had a p99 of 0.2 to 0.3 s, against 0.7 to 1.0 s with it.
