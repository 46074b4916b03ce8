# The scenarios at size

Three sittings, each on a fresh 32-core machine with 78 GB of disk and about nine minutes to run in.
Each scenario had a time limit, and several hit it. Nothing was run three times. The figures that
stand are in [scale-at-9d264df.md](scale-at-9d264df.md).

## First, at `1f0c24d`

The floor's p99 began at 2.1 ms. Then other tenants took the host: in `transfer` and `catch-up` our
processors waited for 6 to 8 cores' worth of time. Checking the floor once, at the start, was not enough.

| Run | What happened |
|---|---|
| `restart --size 4GB` | State kept: 4.65 GB, rejoined in 0.76 s with 180 MB read, caught up in 4.05 s, 372 MiB. State gone: stopped at 100 s during the replay |
| `large-state --size 4GB --seconds 10` | Stopped at 150 s, after the 1 GB and 2 GB steps. Gaps 236 and 353 ms, read p99 20 and 582 ms, amplification 3.21 and 4.05. The second refused 62% of writes |
| `transfer --size 2GB`, health checks | Floor 1.5 ms. Stopped at 120 s with no result |
| `catch-up`, health checks | Floor 7.0 ms. Stopped at 170 s. The follower's state stayed 300,000 to 350,000 entries behind |
| `memory --seconds 20` | 963 MiB. Answered writes took up to 9 s. Caught up 2.9 s after the load |
| `restart-all --seconds 15` | Floor 3.4 ms. Serving after 3.35 s; the cluster was overloaded before the kill |

In 512 MiB, `large-state` leaves the store 128 MiB: memtables of 8 MiB and one compaction thread. That
is the likely cause of its miss, but it was not tested. `--memory 4GiB` with a larger state would tell.

## Second, at `97be591`

`restart` with 50 GB. To save time it now fills on three nodes, at four times the rate, with few keys.
The floor was 1.6 ms. After 328 s at 80,000 writes/s the disk was full, with 57 GB on the big node, and
no restart was measured. We had guessed that few keys meant a small state.

## Third, at `97be591`

The first floor was 21 ms, all of it in the gRPC call. The scenarios' own were 1.6 to 1.9 ms.

- `restart --size 25GB` met both rejoins. We stopped it during the last replay, whose rate is from two
  samples 2 s apart, and is about what `--background-rate` allows.
- While it filled, a state took 0.5, 1.6, 2.6, 4.1 and 5.5 GB at 30, 60, 90, 150 and 180 s, for about
  0.2 GB of live values. Its log stayed at 0.7 GB. **Open:** we suspect that blob files are
  collected too slowly under overload.
- `transfer --size 1GB` was stopped at 105 s, with the receiver applying at 1,382,170 of 2,589,428.
  The host was contended again, by about two cores.
- `catch-up` was stopped at 115 s, on a quiet host. The follower's state was 338,000 entries behind, and
  322,000 half a minute later. **Open:** we had blamed the host for this in the first sitting, wrongly.
  The follower applied about 50 MB/s, far below the 128 MiB/s that pacing always grants, and the
  cluster fell to 29,000 entries/s. The shared disk may be the limit, or the applier's reads of the log.
- `trimming --entries 600000` ran for 35 s, of which its key set takes most to fill. That probably
  explains the growth of 2.11 times.

## After writing each value once

**Large state**, `0ef25e8` and `0dee9b7` in turn on a 32-core AMD EPYC VM, three times: `large-state --size 2400MB
--seconds 4`, in 512 MiB a node. Each cell has the three runs. 40,000 writes a second were offered.

| Preloaded | Before: served | After: served | After: p99, ms | Write amplification, before and after |
|---|---|---|---|---|
| 300 MB | 28,230, 34,086, 30,613 | all | 18.1, 9.0, 8.3 | 3.3-3.5; 1.2-1.3 |
| 600 MB | 20,705, 22,821, 23,845 | all | 14.6, 15.2, 9.1 | 3.0-3.7; 1.2-1.3 |
| 1,200 MB | 5,097, 15,368, 15,798 | all | 16.6, 8.3, 15.5 | 3.7-5.5; 1.3-1.4 |
| 2,400 MB | 8,093, 9,167, 11,879 | 36,612, 35,268, all | over 1% refused, twice; 10.0 | 4.3-5.2; 1.2-1.4 |

That node had four threads for cold reads, and in the two bad runs reads queued for 0.8 s. It now has sixteen.
An earlier run with 64 MiB segments, which so little memory cannot hold until they are sealed, had an
amplification of 2.2.

**Catch-up**, at `c85128b`, with health checks. Paced: back by log in 7.9 s, both back by snapshot in 62 s, p99 33.5 ms.
Unpaced, straight afterwards: 5.6 s, 26 s and 7.1 ms. That is the opposite of what pacing is for. Both receivers had
chosen the same donor and shared its budget, the paced run lasted 110 s, and its latency rose steadily from 55 s on, as
it does whenever this disk has taken some 20 GB of new data. Receivers now choose different donors.

**Transfer**, at `8a4cb45`: `transfer --size 2GB`, with health checks, finished in 54.5 s through a crash of each end.

## A gentler transfer is worse

`catch-up --load=--health-check`, after receivers stopped sharing a donor and transfers became faster. Each line is one
run, paced and then unpaced. Times are in s, and the p99 of the whole run in ms.

| | Paced: by log, by snapshot, p99 | Unpaced |
|---|---|---|
| `45ab88a` | 37.6, 30.7, 76 | 5.2, 18.3, 16.6 |
| The same again | 7.0, 31.0, 6.6 | 6.2, 12.8, 7.2 |
| With a floor of 64 MiB/s that follows the log's growth (`a3dba22`, removed by `fd23caf`) | 8.1, 98.6, 315 | 6.2, 14.0, 7.5 |

The first run had stalls of up to 240 ms for half a minute, during the catch-up by log. We did not find their cause. For
the second we watched the disk's counters, and neither it nor the cluster stalled.

**What pacing does.** In the second run, the p99 of a tenth of a second during the transfers was mostly 5 or 6 ms paced,
and 8 to 12 unpaced. But the paced transfers lasted over twice as long, so the whole runs come out level.

**Why we tried a lower floor.** Pacing sat at its floor of 128 MiB/s. In runs of 22 s with a small state, a floor of 48 took
the p99 from 5.6 to 4.3, and pieces of 64 KiB instead of 256 did nothing (5.9). So we built a floor that is only as high as
the log's growth, and twice that for work that has to gain on the log.

**Why it lost.** The five logs write 360 MB/s to one virtual disk, and some 25 GB into the run that disk gave no more than
450 to 480. The slower transfers were still going then, writes queued, and 0.1% were refused. The short runs had ended before
that. Where the disk has no room to spare, finishing soon matters more than being gentle, so the floor stays at 128.

## At `a6aaa32`

**Trimming** ran at last at full length and 40,000/s. It has a spike of 17 to 34 ms exactly every 120.03 s, from 73 s on,
and its three worst tenths of a second are among those. The server has no timer of that length, and nothing in it began 47 s before the
load, so we take them for the machine's. One more bad second, at 1,095 s, came with pauses of the disk. The second cycle
was no worse than the first. The 17 KB a write that a short run had metered
was 5.4 KB here.

**Then the host slowed,** and `transfer`, `large-state` and `catch-up` had medians of 4.5 to 8.7 ms where they had had 2.3 to 3.4.
We first wrong_last_copies the scrub, whose rate was the only change to the server. But the median was high from the first second,
before the scrub starts; the sender, which runs none of the server's code, needed a third more CPU; and plain `harbor`, which had
given 2.3 ms with the same program, now gave 3.5. Those runs stand in [scale-at-9d264df.md](scale-at-9d264df.md) as the worse ones. They show
that five nodes on one disk have no margin for a transfer. `restart` was not run again.

## At `15d1cc7`

**`restart` filled the disk before it reached 50 GB.** It filled at 160,000 writes/s on 3,000 keys, of which 119,000 were served,
and the two nodes that retain little log held about 12 GB each. We took that for a collector that had fallen behind, and nearly
added garbage to the pressure on clients. A sample showed the collector mostly asleep, as it is when it has no need to hurry, and a
count showed why: 192,540 keys after 14 s of such overload. The load bounds its keys by having each claim delete an old slot, and a
refused claim deletes nothing. At 100,000/s, all served, the states stayed between 10 and 120 MB. The scenario now fills at that rate.
It remains true that uncollected garbage does not slow clients; no run has needed it to.

**Trimming** had ten moments in 28 minutes at which a tenth of a second's p99 passed 22 ms: four of 48 to 109 ms, and six of 23 to 32.
No node logged a warning, and memory was far below where it is [given back](../decisions/022-memory-limit.md). We have no trace of the disk from that
run, and so no cause. The run at `a6aaa32` had nothing over 34 ms; one run of each cannot say whether the code or the host differs.
