# 178. After a rush of calls, two client threads stay and nap, and no worker polls

## The problem

Bursts had a p99 of 13 ms, and three reads and a quarter of a scan for each write had 20. The kernel's counters and a profile showed three causes on 20 Intel cores.

- Under heavy reads the client threads ran for 3.9 cores' time, and waited for 2.5 more. Yet the sender, the prefetcher and the logs' writers went on polling: each had a core to itself, and saw no crowding.
- A burst's rate was forgotten in about 0.6 s, by the rule's arithmetic. So each burst met one client thread and polling workers.
- Binary searches of the memtable's runs took a quarter of a short scan.

## The options, each by itself

The method is that of [decision 137](137-no-thread-of-a-write-sleeps.md), with slices of 330 ms, or of 1 s for bursts. The switches are [a patch](178-switches.patch) on `0c1dec87`. A variant had 2 to 7 slices.
A cell is the writes' p50 / the median slice's p99 / the p99 of all, in ms. The Intel runs were on tmpfs, and each column is one run. On 32 AMD cores, bursts were on fast disks and the rest on tmpfs.

| Variant | Intel: bursts | Bursts | Heavy reads | AMD: bursts | `harbor` at 160,000/s | `small` at 250,000/s |
|---|---|---|---|---|---|---|
| Unchanged (ho) | 0.60 / 4.4 / 6.9 | 0.62 / 9.0 / 8.3 | 2.3 / 8.3 / 8.4 | 2.7 / 18 / 20 | 6.9 / 15 / 14 | 4.8 / 9.6 / 19 |
| Two threads stay, and no worker polls (o) | 0.62 / 4.6 / 4.6 | 0.55 / 4.8 / 4.4 | 1.9 / 5.7 / 5.9 | 2.8 / 18 / 22 | 7.6 / 16 / 21 | 5.5 / 14 / 20 |
| **That, with naps of 80 µs** | 0.69 / 2.8 / 2.7 | 0.55 / 4.3 / 5.6 | 2.0 / 5.3 / 5.7 | 2.9 / 11 / 27 | 6.2 / 12 / 16 | 7.2 / 15 / 45 |
| With naps of 240 µs (W) | | 0.55 / 3.7 / 3.8 | 2.0 / 5.2 / 5.6 | 2.9 / 12 / 18 | 6.4 / 11 / 13 | 6.3 / 16 / 26 |
| Two threads stay, and workers poll | 0.83 / 11 / 9.7 | | | 2.6 / 20 / 20 | | |
| Only the client threads poll (oA) | | | | 3.0 / 28 / 48 | | |
| One thread on a follower, and two on the leader (ot) | | | | | 5.8 / 16 / 31 | 4.4 / 8.4 / 15 |
| A slow read wakes more threads only if it slept (P, with naps) | | | 1.9 / 5.2 / 5.6 | | | |
| A quarter as many read checks (r, with naps) | | | 1.8 / 5.5 / 6.1 | | | |
| Stolen, s | 0.15 | 0.17 | 0.14 | 2.4 | 0.19 | 0.41 |

The first column had Reno on the nodes' sockets. **The AMD columns are the only calm round of three.** In the others, and in all three with slices of heavy reads, the host stole 5 to 270 s.
Every variant then had a p99 of over 70 ms, and several runs shed calls.

## The decision

22,000 calls a second at a node are a *rush*. It keeps two client threads for 1.5 s after one, and its workers do not poll for 3.5 s. That gained on Intel, and nothing on AMD.

Threads nap while there are exactly two, and their calls take 0.6 ms or more. Naps lost at 250,000/s, where each node had started three. That last condition was added after these runs, and has not been timed.
Longer naps could by themselves keep a client that waits for each answer above 0.6 ms. Such clients were not timed.

The searches of a memtable's runs now take their steps together. Their samples fell from 644 to 107, and those of whole scans from 2,418 to 1,368, in one profile each.
The median write beside heavy reads went from 1.66 and 1.66 ms to 1.42 and 1.43.

The finished build was run in turn with one from before these and other changes, on a disturbed Intel machine. Its p99s were 41 and 18 ms against 43 and 23 under bursts, and 34 and 5.1 against 73 and 8.5 beside heavy reads.
The sender was late in all eight runs, so they show little.

**On AMD, bursts, heavy reads and both high rates still miss their targets.** Under heavy reads the client threads take about 6 cores, the load 5, the drivers 4.5, the readers 2.3 and the emulated disks 2.
Threads wait for about 9 cores' time while 7 cores are idle. A call takes a client thread 26 µs on Intel, against a least of about 10: a third is in `h2` and `http`, a fifth in the kernel, and the profile is flat.
An HTTP/2 server of our own was [again](123-untuned-shapes.md) not built.

## Wrong guesses

- **That BBR, these machines' congestion control, held bursts back.** With Reno on the nodes' sockets, heavy reads first took 1.29 / 5.2 and 1.33 / 5.0 against 1.97 / 7.4 and 1.67 / 6.3.
  Once workers no longer polled, Reno's medians were 1.25, 1.42, 1.07 and 1.50, and BBR's 0.91, 1.24, 1.18, 1.09 and 1.30. The main job on AMD showed no gain either. The patch has the code.
- **That heavy reads had become slower since `91c1c157`.** In the one calm pair on AMD that build took 6.9 / 31, and this one, without the rule for a rush, 5.9 / 22. With the rule it took 7.4 / 52, with 3.4 s stolen against 1.5 and 1.2.
- **That a receiver thread would help the leader beside heavy reads.** The median rose from 1.66 to 1.95 and 1.86 ms.

## Other shapes

| p50 / p99, ms | | |
|---|---|---|
| 100 writes/s, AMD, fast disks | 2.17 / 5.8, 2.51 / 4.5, 1.84 / 3.3 | `91c1c157`: 2.23 / 5.9, 2.39 / 3.8, 1.69 / 2.6 |
| 100 writes/s, Intel, tmpfs | 1.01 / 1.4, 1.01 / 1.5 | `6aff338`: 1.17 / 1.6, 1.28 / 1.8 |
| 2,000 connections, AMD, fast disks, the one calm run | 2.35 / 6.3 | |
| TLS, Intel, tmpfs, one run | 0.78 / 3.8 | Plain text: 0.65 / 3.6 |
