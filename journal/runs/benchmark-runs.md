# The benchmarks at `15d1cc7`

These figures were taken before a write had to wait for the ack mark ([decision 27](../decisions/027-last-write.md)), and
before [decision 34](../decisions/034-costly-requests.md). [A later page](results-at-84ff2b0/README.md) has newer ones.

## How fast it is

![Latency against load for Tidemark, etcd and the floor](plots/sweep.svg)

Five nodes and the load on one 32-core Intel VM with one virtual disk, at `15d1cc7`; writes of 200 B to 64 KB,
1.7 KB on average; etcd 3.4.23. The floor is a bare quorum of flushes plus an empty gRPC call. Each
point is one run of 3 s:

    tidemark sweep --rates 100,4000,10000,20000,40000,80000 --seconds 3

| Writes/s | Tidemark strict, p50 / p99 in ms | etcd | Floor |
|---|---|---|---|
| 100 | 1.4 / 2.0 | 2.1 / 3.8 | 1.2 / 1.8 |
| 4,000 | 1.4 / 2.4 | 2.7 / 6.8 | 0.6 / 1.0 |
| 10,000 | 1.8 / 3.0 | 5.5 / 20.7 | 0.7 / 2.3 |
| 20,000 | 2.0 / 3.7 | serves 12,600/s | 0.6 / 1.0 |
| 40,000 | 2.9 / 4.6 | | 0.8 / 1.1 |
| 80,000 | 3.6 / 7.7 | | 0.9 / 1.5 |

With trimming going on, and a follower that is killed and catches up, the p99 at 40,000/s
was 4.2, [4.8](plots/main.svg), 6.3 and 7.0 ms in four runs of `tidemark-lab scenario main --seconds 20`. With small writes and
60 million entries trimmed it [was 4.3 ms over 28 minutes](plots/trimming.svg), and 100 ms in the worst second:
`tidemark-lab scenario trimming`.

## Results

Five strict nodes and the load on one 32-core VM (Intel Xeon) with one virtual disk. Each is one short run of
`tidemark-lab scenario NAME --seconds N`, with the server of `15d1cc7` unless it says otherwise. The floor's p99 was
1.0 to 1.7 ms. No answer was wrong. Times are in ms.

| Scenario, N | Result | |
|---|---|---|
| `main`, 20, four runs ([plot](plots/main.svg) of the third) | Over 50 s: p50 2.9, 2.2, 2.5, 2.6; p99 7.0, 4.2, 4.8, 6.3; p99.9 at most 12; catch-up in 10 to 12 s | Met twice. **Missed** twice, [when the sender itself was late](baseline.md#against-15d1cc7) |
| `harbor`, 20 ([plot](plots/harbor.svg)) | p50 2.6, p99 4.6, p99.9 7.4, with a late sender too. 253 µs of CPU and 10.0 KB of disk a write, for all five. At `a6aaa32`: p99 3.4 | Met |
| | That is 4.3 times the floor. In the sweep it was 4.0, and in earlier runs 2.9 to 3.4 | **Missed**: five logs share one disk's queue, and [a second flush does not help](../decisions/021-speed-flush.md) |
| `small`, 20 | Serves 148,000/s at p50 6.7, and refuses 1.2%; those answered have a p99 of 145. 106 µs of CPU and 3.3 KB of disk a write. In runs of 6 s all were served, at a p99 of 9.0, 12.5 and 10.1. The best ever was 5.5 | **Missed**: the leader's driver is full, and [relieving it is not enough](../decisions/021-speed-flush.md#small-at-150000s) |
| `quiet`, 15 | p50 1.30, which is 1.43 times the floor. In the sweep 1.13, and on AMD VMs 1.22 to 1.71 | Met here |
| `untuned`, 4 | p99: contended 4.3, big values 3.8, 4 connections 3.5, 2,000 connections 3.2 | Met |
| | p99: bursts 71 (7.6 and 11.5 in earlier runs), read-heavy 9.9 (6.6) | **Missed**: a burst is 120,000/s, which was the capacity that hour; and [14,000 cold reads a second](../decisions/023-ranges.md#read-heavy-traffic-still-misses) share the disk with the flushes |
| `overload`, 4 | Capacity 125,000/s (145,000 at `a6aaa32`). At twice the capacity 10.8% less is served; admitted writes have a p99 of 194 and refusals of 59, of which 57 is the sender's own lateness; nothing unknown, and no election. At `8bad39d`: 0.4% less | **Missed** by a point, with the sender past its limit |
| `follower-loss` | p99 5.5, p99.9 9.9. At `a6aaa32`: 4.5 and 6.9 | **Missed** in this run |
| `slow-disk`, 8 | p99 3.7, p99.9 7.3 | Met |
| `leader-kill`, 4 ([plot](plots/leader-kill.svg)) | Longest pause of three: 64 | Met |
| `leader-silent`, 4 | Longest pause of three: 430 | Met |
| `rolling-restart`, 4 | Longest pause 8; 73 writes refused, none left unknown | Met |
| `tls`, 4 (`a782d35`) | Three runs each. µs of CPU a write: 247, 230, 220 in plain text and 258, 246, 250 with TLS | About 8% more CPU |

**The machine matters, and so do its neighbours.** The same `harbor` on the same VM has had a p99 of 3.4 and, ten minutes later,
of 5.0. Several figures above are worse than those of `a6aaa32`, but run in turn with its successor `e726434`, this commit
[came out level](baseline.md#against-15d1cc7). On 32-core AMD VMs the p99 was 4.3 to 5.1 on a calm host, and 6.6 to 17 on a busy
one, where the baseline had 19 to 47. On five separate VMs it was [13 to 35](five-machines.md#a-third-time) at `e9964e4`.
A load generator other than ours should be kept off the core that takes the disk's interrupts ([why](../decisions/020-speed-tail.md)).
