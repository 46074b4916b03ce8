# Tidemark and etcd on five machines

Five nodes on one machine share its cores and its disk, and talk over loopback. That could flatter
either system, so we repeated the comparison with a machine for each node and a sixth for the load.

Tidemark was faster than etcd in every pair of runs, and served 40,000 writes a second of both
workloads with none failed. **It missed the p99 of 5 ms in every run**, even at 4,000 a second.
[A later repeat](#again-with-values-written-once), on a slower network, adds power cuts. In one of its runs
Tidemark served only 26,000 of the 40,000. [A third](#a-third-time) served all of it, and met the p99 in one run of nine.

## Set-up

Commit a782d35, strict, against etcd 3.4.23. Six virtual machines, each with 8 AMD EPYC cores and
32 GiB, on Linux 6.18 or 7.3. Data is on 8 GiB of ext4 on a loop device, which flushes in under a
millisecond. The network is a software tunnel with an MTU of 60,000 and a round trip of about 1 ms,
which took 0.3 to 0.9 of a core on each machine in the samples at 10,000 writes a second and over.
It is slower than a real network. Its speed varies between runs, and such machines' processors can
differ by a factor of two.

    # on each of a..e, with its own name
    tidemark serve --name a --data-dir DIR --log-retain 256MiB \
        --listen-client 0.0.0.0:2379 --listen-peer 0.0.0.0:2380 \
        --initial-cluster a=a:2380,b=b:2380,c=c:2380,d=d:2380,e=e:2380
    etcd --name a --data-dir DIR --quota-backend-bytes 8589934592 \
        --listen-client-urls http://0.0.0.0:2379 --advertise-client-urls http://a:2379 \
        --listen-peer-urls http://0.0.0.0:2380 --initial-advertise-peer-urls http://a:2380 \
        --initial-cluster a=http://a:2380,b=http://b:2380,c=http://c:2380,d=http://d:2380,e=http://e:2380
    tidemark floor --listen 0.0.0.0:7000 --data-dir DIR

    # on f
    tidemark bench --endpoints a:2379,b:2379,c:2379,d:2379,e:2379 \
        --workload small --rate 4000 --warm-up 1 --seconds 4 --read-back 2000

    # on a
    tidemark floor --peers a:7000,b:7000,c:7000,d:7000,e:7000 --workload small --rate 4000 --seconds 2

The two systems took turns, each run on a new cluster with empty directories. The floor was measured
once before all the runs and twice after them.

## Every run

Times are in ms. "Failed" means that the percentile falls among requests that were refused or timed
out. No run had a wrong answer or an election. The sender's p99 lateness was at most 1.2 ms for
Tidemark and 2.6 ms for etcd.

| Load, writes/s | System | Run | Served/s | p50 | p99 | p99.9 | Read p99 | Writes refused |
|---|---|---|---|---|---|---|---|---|
| `small` 4,000 | Tidemark | 1 | 3,999 | 4.25 | 5.66 | 7.68 | 5.95 | 0 |
| `small` 4,000 | Tidemark | 2 | 3,972 | 4.35 | 5.63 | 6.82 | 5.89 | 0 |
| `small` 4,000 | Tidemark | 3 | 3,981 | 4.70 | 6.27 | 7.71 | 6.46 | 0 |
| `small` 4,000 | etcd | 1 | 3,999 | 7.01 | 13.05 | 16.25 | 17.92 | 0 |
| `small` 4,000 | etcd | 2 | 4,012 | 6.24 | 9.73 | 11.58 | 13.05 | 0 |
| `small` 4,000 | etcd | 3 | 3,985 | 6.50 | 9.79 | 11.90 | 13.38 | 0 |
| `small` 40,000 | Tidemark | 1 | 39,927 | 7.26 | 11.26 | 14.65 | 11.33 | 0 |
| `small` 40,000 | Tidemark | 2 | 39,937 | 8.10 | 12.61 | 16.13 | 12.61 | 0 |
| `small` 40,000 | Tidemark | 3 | 39,886 | 7.55 | 11.71 | 15.74 | 11.71 | 0 |
| `small` 40,000 | etcd | 1 | 21,074 | 276.48 | failed | failed | failed | 45% |
| `small` 40,000 | etcd | 2 | 22,362 | 245.76 | failed | failed | failed | 42% |
| `small` 40,000 | etcd | 3 | 21,918 | 247.81 | failed | failed | failed | 44% |
| `harbor` 4,000 | Tidemark | 1 | 4,000 | 4.51 | 6.43 | 8.57 | 6.43 | 0 |
| `harbor` 4,000 | Tidemark | 2 | 4,005 | 4.77 | 7.36 | 11.84 | 7.33 | 0 |
| `harbor` 4,000 | Tidemark | 3 | 4,008 | 4.48 | 6.62 | 14.78 | 6.50 | 0 |
| `harbor` 4,000 | etcd | 1 | 3,973 | 7.97 | 12.99 | 17.02 | 19.33 | 0 |
| `harbor` 4,000 | etcd | 2 | 3,978 | 8.45 | 12.93 | 15.36 | 18.18 | 0 |
| `harbor` 4,000 | etcd | 3 | 4,020 | 7.74 | 12.22 | 14.78 | 17.28 | 0 |
| `harbor` 10,000 | Tidemark | 1 | 9,943 | 4.99 | 6.85 | 8.45 | 6.75 | 0 |
| `harbor` 10,000 | Tidemark | 2 | 9,977 | 4.89 | 6.88 | 9.66 | 6.78 | 0 |
| `harbor` 10,000 | Tidemark | 3 | 9,988 | 5.18 | 7.33 | 9.02 | 7.26 | 0 |
| `harbor` 10,000 | etcd | 1 | 9,996 | 10.49 | 46.34 | 77.31 | 53.76 | 0 |
| `harbor` 10,000 | etcd | 2 | 9,987 | 10.18 | 26.37 | 39.17 | 30.85 | 0 |
| `harbor` 10,000 | etcd | 3 | 9,969 | 10.05 | 21.50 | 48.38 | 26.37 | 0 |
| `harbor` 30,000 | Tidemark | 1 | 29,979 | 8.26 | 101.89 | 215.04 | 104.96 | 0 |
| `harbor` 40,000 | Tidemark | 1 | 39,918 | 8.77 | 34.30 | 69.63 | 39.94 | 0 |

The floor, three times:

| Load, writes/s | p50 | p99 |
|---|---|---|
| `small` 4,000 | 2.17, 2.38, 2.29 | 2.97, 6.87, 3.54 |
| `small` 40,000 | 2.50, 2.99, 3.03 | 8.99, 6.41, 8.45 |
| `harbor` 4,000 | 2.14, 2.42, 2.52 | 2.99, 3.36, 3.43 |
| `harbor` 10,000 | 2.18, 2.55, 2.59 | 3.08, 3.66, 4.81 |
| `harbor` 30,000 | 2.51, 2.78, 2.85 | 4.61, 4.54, 7.17 |

## What limits it

- **At low rates, probably round trips.** The floor's median is 2.1 to 2.6 ms for two: the client's and
  the quorum's. Tidemark's is 4.3 to 5.2 ms. Four requests in five arrive at a follower, and need a
  third trip, to the leader and back, which the floor leaves out. That would explain about half of the
  difference. We did not trace the rest, or try a load on the leader alone.
- **At 40,000 small writes, the floor itself misses 5 ms**, with a p99 of 6.4 to 9.0 ms, most of it in
  the empty gRPC call. Tidemark's p99 is 11.3 to 12.6 ms. Its median is 7.3 to 8.1 ms against the
  floor's 2.5 to 3.0, though the leader's machine used only about 3 of its 8 cores.
- **etcd** refuses 42 to 45% of that load as "too many requests", with about 5 cores busy on every machine.
- **Not the leader's bandwidth, which was our guess.** We expected its network to give out by 30,000
  `harbor` writes a second. It kept up, so we added a run at 40,000, and it kept up again. The leader
  sent 71 MB/s at 10,000, 209 MB/s at 30,000 and 279 MB/s (2.2 Gbit/s) at 40,000, on 3.7 cores. We did
  not find the ceiling. A leader needs more than a 1 Gbit/s link from about 17,000 such writes a second.
- **The tail of those two runs is unexplained.** The p99 of their four seconds was 193, 24, 17 and 12 ms
  at 30,000, and 23, 46, 15 and 15 ms at 40,000. Acknowledgements never paused for over 10 ms, so some
  requests waited while others went through. The nodes logged nothing about it. Each is a single run.

Runs of four seconds on an empty state say nothing about compaction or a large state, and a loop
device says little about a real disk's flush.

## Again, with values written once

Commit f052c97, after the state began to borrow the log's segments, and sending and elections changed. Six other
machines of the same kind, on Linux 7.3, with the commands above but `--warm-up 3 --seconds 8`. Tidemark, etcd and
the floor took turns. **This network's round trip was about 2 ms, twice the first one's**, so the two sets of figures
do not say whether the code got faster or slower.

Tidemark was again faster than etcd in every pair, and **again missed the p99 of 5 ms in every run**, as did the
floor. No run had a wrong answer or an election. The sender's p99 lateness was at most 2.1 ms for Tidemark, and
4.2 ms for etcd except in its first and third `harbor` runs at 40,000 (13 and 55 ms).

| Load, writes/s | System | Run | Served/s | p50 | p99 | p99.9 | Read p99 | Writes failed |
|---|---|---|---|---|---|---|---|---|
| `harbor` 4,000 | Tidemark | 1 | 4,013 | 6.24 | 11.97 | 18.69 | 11.78 | 0 |
| `harbor` 4,000 | Tidemark | 2 | 4,002 | 6.62 | 12.22 | 18.94 | 12.29 | 0 |
| `harbor` 4,000 | Tidemark | 3 | 3,984 | 5.60 | 11.46 | 14.97 | 12.35 | 0 |
| `harbor` 4,000 | etcd | 1 | 4,004 | 11.46 | 23.68 | 30.08 | 32.00 | 0 |
| `harbor` 4,000 | etcd | 2 | 3,996 | 9.34 | 17.15 | 21.38 | 23.55 | 0 |
| `harbor` 4,000 | etcd | 3 | 4,010 | 10.30 | 23.93 | 30.85 | 33.02 | 0 |
| `harbor` 40,000 | Tidemark | 1 | 39,974 | 14.14 | 25.09 | 32.13 | 26.37 | 0 |
| `harbor` 40,000 | Tidemark | 2 | 39,908 | 14.65 | 36.86 | 77.31 | 50.94 | 0 |
| `harbor` 40,000 | Tidemark | 3 | 26,307 | 557.05 | failed | failed | 172.03 | 29% |
| `harbor` 40,000 | etcd | 1 | 8,574 | failed | failed | failed | failed | 78% |
| `harbor` 40,000 | etcd | 2 | 16,226 | failed | failed | failed | failed | 59% |
| `harbor` 40,000 | etcd | 3 | 8,149 | failed | failed | failed | failed | 80% |
| `small` 40,000 | Tidemark | 1 | 39,907 | 10.18 | 17.66 | 20.99 | 17.41 | 0 |
| `small` 40,000 | Tidemark | 2 | 39,925 | 9.41 | 24.06 | 54.02 | 33.53 | 0 |
| `small` 40,000 | Tidemark | 3 | 39,959 | 9.60 | 16.89 | 91.65 | 17.28 | 0 |
| `small` 40,000 | etcd | 1 | 18,737 | failed | failed | failed | failed | 53% |
| `small` 40,000 | etcd | 2 | 18,450 | failed | failed | failed | failed | 52% |
| `small` 40,000 | etcd | 3 | 17,376 | failed | failed | failed | failed | 55% |

The floor, from machine a after each pair of runs, and at the end once from each machine:

| Load, writes/s | From | p50 | p99 |
|---|---|---|---|
| `harbor` 4,000 | a | 4.31, 4.01, 4.01 | 6.03, 5.21, 5.25 |
| `small` 40,000 | a | 4.15, 4.24, 4.01 | 6.77, 10.64, 6.45 |
| `harbor` 40,000 | a | 74, 62, 84, 111 | 145, 282, 139, 165 |
| `harbor` 40,000 | b, c, d, e | 3.61, 4.29, 5.44, 5.34 | 7.10, 8.64, 13.15, 9.73 |

**This time a leader's bandwidth did give out.** Machine a could not carry even the floor of `harbor` at 40,000,
and the other four could. It led the third run, sent 195 MB/s, and the excess was refused as "too many requests".
Machines b and c led the first two, and sent 261 and 273 MB/s. The cluster does not move its leadership away from
such a machine, so run `tidemark floor` from each.

### Power cuts under load

One more cluster on those machines took `--workload harbor --rate 20000 --seconds 95 --read-back 100000000`. A cut
drops what was not flushed, and we emptied the runtime directory before each restart. The machine's kernel
answers again at once, so peers see reset connections, not silence. At each cut a node's state shared 6 to 9
segments with its log.

| At | Lost power | Restarted after | Writes paused for |
|---|---|---|---|
| 15 s | A follower | 10 s | No pause; 1,778 failed |
| 39 s | The leader | 5 s | About 0.3 s; 2,498 failed |
| 58 s | All five | 3 s | About 3.5 s |
| 76 s | All five | 3 s | About 3.5 s |

Of 1,899,859 writes, 1,753,322 were answered, 102,338 refused and 44,199 left unknown. **No answer was wrong, and
all 1,221,386 keys were read back.** All five nodes ended ready at the same index, and none reported damage. This is
the benchmark's [own check](../../docs/benchmarks.md#method): it knows of every key that it exists and checks
its bytes, but remembers the revision of only the newest 262,144 of each kind.

## A third time

Commit e9964e4, on six other machines of the same kind, with the second set's commands and turns. The round trip was
about 1 ms, as in the first set. Tidemark was faster than etcd in every pair and failed no write, but **met the p99 of
5 ms in only one run of nine**. No run had a wrong answer or an election. The sender's p99 lateness was under 0.9 ms.

| Load, writes/s | System | Run | Served/s | p50 | p99 | p99.9 | Read p99 | Writes failed |
|---|---|---|---|---|---|---|---|---|
| `harbor` 4,000 | Tidemark | 1 | 4,002 | 3.44 | 5.63 | 9.34 | 5.82 | 0 |
| `harbor` 4,000 | Tidemark | 2 | 4,012 | 3.31 | 4.58 | 7.23 | 4.61 | 0 |
| `harbor` 4,000 | Tidemark | 3 | 4,000 | 3.36 | 6.01 | 197.63 | 6.08 | 0 |
| `harbor` 4,000 | etcd | 1 | 3,992 | 6.21 | 12.80 | 18.69 | 16.64 | 0 |
| `harbor` 4,000 | etcd | 2 | 4,007 | 5.98 | 10.24 | 16.89 | 14.27 | 0 |
| `harbor` 4,000 | etcd | 3 | 4,005 | 5.86 | 11.26 | 22.91 | 14.53 | 0 |
| `harbor` 40,000 | Tidemark | 1 | 39,980 | 10.88 | 34.56 | 42.75 | 34.05 | 0 |
| `harbor` 40,000 | Tidemark | 2 | 39,926 | 8.06 | 15.68 | 31.74 | 16.64 | 0 |
| `harbor` 40,000 | Tidemark | 3 | 39,994 | 8.06 | 13.31 | 24.45 | 14.65 | 0 |
| `harbor` 40,000 | etcd | 1 | 17,322 | failed | failed | failed | 1105.92 | 56% |
| `harbor` 40,000 | etcd | 2 | 18,508 | failed | failed | failed | failed | 53% |
| `harbor` 40,000 | etcd | 3 | 17,414 | failed | failed | failed | 1974.27 | 56% |
| `small` 40,000 | Tidemark | 1 | 40,040 | 5.34 | 8.16 | 10.69 | 8.13 | 0 |
| `small` 40,000 | Tidemark | 2 | 40,006 | 5.28 | 8.16 | 12.93 | 8.19 | 0 |
| `small` 40,000 | Tidemark | 3 | 39,942 | 5.73 | 9.09 | 23.68 | 9.21 | 0 |
| `small` 40,000 | etcd | 1 | 21,425 | 524.29 | failed | failed | failed | 46% |
| `small` 40,000 | etcd | 2 | 22,660 | 226.30 | failed | failed | 946.17 | 43% |
| `small` 40,000 | etcd | 3 | 22,905 | 236.54 | failed | failed | failed | 42% |

The floor, from machine a after each pair of runs:

| Load, writes/s | p50 | p99 |
|---|---|---|
| `harbor` 4,000 | 2.05, 1.91, 2.12 | 2.98, 2.76, 6.70 |
| `harbor` 40,000 | 2.59, 2.46, 2.89 | 15.60, 6.04, 14.81 |
| `small` 40,000 | 2.01, 2.11, 2.15 | 3.19, 3.22, 4.71 |

**At 40,000 small writes the floor met 5 ms this time, and Tidemark did not.** Its p99.9 of 198 ms in the third `harbor`
run at 4,000 is unexplained: some requests of one 0.3 s stretch waited, and the nodes logged no warning. The figures are mostly better than
the first set's, but so is the floor's median, so the code cannot claim all of that.

### Replacing a follower, paced and not

Here each node has a disk of its own. A new cluster took 600,000 `harbor` writes, and then `--workload small --rate 40000
--health-check --warm-up 2 --seconds 38`. Ten seconds into that, follower e was killed, wiped and started at once, and
fetched 1.27 GB from another follower. The runs are in their order, and "unpaced" is `--background-rate 0`.

| | Donor | MB/s | Ready after | p99 | p99.9 | A second's p99 until ready: median, worst | In the other seconds |
|---|---|---|---|---|---|---|---|
| Paced | a | 173 | 10.5 s | 11.52 | 25.47 | 10.9, 26.6 | 10.2, 30.7 |
| Unpaced | b | 105 | 15.9 s | 8.70 | 70.14 | 8.5, 17.8 | 8.3, 181.3 |
| Unpaced | a | 180 | 9.2 s | 9.34 | 13.38 | 9.4, 13.3 | 9.3, 10.0 |
| Paced | b | 97 | 16.3 s | 10.94 | 36.86 | 10.9, 101.4 | 9.8, 18.6 |

Each run failed 278 to 293 writes, all in the second of the kill, and had no wrong answer or election.
**Pacing did not help.** Even unpaced, a transfer stayed under the default 200 MiB/s, and raised a typical second's
p99 by only 0.1 to 0.2 ms. Its speed went with the donor, not the setting. The paced runs were the slower outside the transfer
too, and two runs of each cannot tell whether that is the setting or chance.
