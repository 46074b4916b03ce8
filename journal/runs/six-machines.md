# Filled segments and the scheduler on six machines

## The question

Do [filled segments](../decisions/091-one-trip-for-each-fsync.md) and [the scheduler](../decisions/125-one-scheduler-for-the-disk.md) keep their gain
on real disks over ten minutes, through a replaced node and a power cut?

One machine cannot answer that. Its five logs share one real disk, and its emulated disks have no tail of their own and hold only seconds of writes.
The smallest cluster that can has five machines for the members and one for the load.

## The answer

**Filling keeps its gain at the disk, but these machines could show neither gain in a write's latency.** An fsync of filled blocks took a third of the time on all five disks.
A write took about 8 ms with either build, and the same build varied by a factor of two as the hosts took cores away. So the scheduler's gain on real disks is not shown.

What did differ was the faults. The replaced node was ready in 9.5 s instead of 33, and no write was refused, where 6aff338 refused 65,029. No answer was wrong in any run.

## Set-up

91c1c157 against 6aff338, strict. Five virtual machines of 8 AMD EPYC cores, and one of 4 for the load. Data is on 8 GiB of ext4 with a journal, on a loop device over the machine's own disk.
The network is a software tunnel with a round trip of up to 2 ms, which uses the members' cores. Its speed varies between runs, and such machines' processors can differ by a factor of two.
`tidemark floor` gave 10.0 / 30 ms at 15,000 writes/s, while three members had 20 to 35% of their time stolen. We replaced two of those machines before the runs.

    tidemark serve --log-retain 1GiB --history-retention 20s --insecure ...     # 6aff338 has only the first
    tidemark bench --rate 10000 --seconds 600 --keys 800000 --endpoints ...

## Ten minutes of each build

One run each, the newer build first. At 230 s a follower's machine was replaced, and its empty node started at 261 s. At 407 s another follower lost power for 20 s, and at 517 s the leader for 10 s.
A power cut dropped the unsynced writes, and we removed the runtime directory. Latencies are p50 / p99 in ms. Those of a period are the medians of its windows of 100 ms.

| | 6aff338 | 91c1c157 |
|---|---|---|
| All answered writes | 8.8 / 33.5 | 8.0 / 47.9 |
| 0 to 225 s | 8.4 / 17.2 | 8.4 / 43.3 |
| 300 to 400 s | 8.4 / 23.4 | 8.0 / 16.5 |
| 435 to 510 s | 7.7 / 15.4 | 6.4 / 15.5 |
| 535 to 600 s | 9.6 / 17.3 | 7.8 / 18.6 |
| Refused, of 6 million | 65,029 | 0 |
| Unknown, all on connections that were reset | 2,285 | 3,925 |
| The empty node was ready after | 32.7 s | 9.5 s |
| The follower, 20 s away | 3.1 s | 1.1 s |
| The former leader, 10 s away | 2.3 s | 0.5 s |
| Longest gap | 322 ms | 320 ms |
| Stolen, on the four machines that stayed | 2, 20, 4 and 0% | 2, 20, 6 and 1% |
| Space on a disk at the end | 2.7 to 2.9 GiB | 3.0 to 3.4 GiB |

The newer build's first 225 s had a member with 48% of its time stolen in the one sample that we have, and a fifth of the clients at it. The p99 fell when that machine was replaced. 6aff338 never ran on it.
The newer build wrote about a quarter more bytes to each disk.

## Each mechanism switched off

91c1c157 with two throwaway switches: one never fills a segment, and one never shows the scheduler the log's latency. Each run had 30 s at 10,000 writes/s, on a state of about 2 GB.
After 15 s one member was wiped and rebuilt, and the clients were at the other four. The order differed in each round.

| p50 / p99, ms | Round 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| As built | 14.4 / 33 | 13.9 / 31 | 10.6 / 23 | 21.0 / 105 |
| No filling | 9.6 / 20 | 21.4 / 69 | 12.8 / 27 | 24.6 / 87 |
| No scheduler | 11.1 / 88 | 11.8 / 72 | 11.4 / 27 | 15.6 / 35 |

Up to 30% of a member's time was stolen in a run, and up to 39% of the load's. The build had the better median than no filling in three rounds of four, and the better p99 than no scheduler in three. Chance could do that.
No write failed. In the first run without the scheduler, the leader handed over.

## The fsync alone

3,000 writes of 16 KiB to each of two files, each with an `fdatasync`, alternating after every hundred.

| p50 / p99, ms | a | b | c | d | e |
|---|---|---|---|---|---|
| Filled with zeroes | 0.41 / 1.16 | 0.32 / 1.19 | 0.27 / 1.29 | 0.27 / 0.41 | 0.23 / 0.46 |
| Only reserved | 1.19 / 3.38 | 0.96 / 3.45 | 0.79 / 3.24 | 0.79 / 1.05 | 0.70 / 1.31 |

We had expected the disk to be the largest part of a write here. It is under an eighth. We did not trace the rest: a member spent about a quarter of its cores in the kernel, with either build.
