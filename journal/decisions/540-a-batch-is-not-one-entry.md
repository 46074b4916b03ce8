# 540. A write's CPU time is in its bytes and its rows, so a batch does not become one entry

## The problem

At 100,000 writes/s the five nodes take 170 µs for a write, against a target of 110, and the p99 is 13 ms, against 5. Bursts, surges and the stream miss too.
[The last attempt](420-batches-are-ordered-where-they-lie.md) only moved work between threads. We guessed that what is left is the handling of single entries, which every follower repeats. **That guess was wrong, and the targets are still missed.**

Two machines are used here and in decisions 541 to 543. The *quiet* one is an AMD VM of 32 cores with emulated fast disks. The *busy* one is 15 cores of an Intel VM with tmpfs, whose other cores were compiling.
Trust its CPU times to a tenth, and its latencies less. Its builds are incremental, and so inline less.

## One write on five nodes

This is `harbor` at 100,000 single calls a second, at `a0420f22`, in µs. Each column is one run. The quiet one had huge pages.

| Threads | Quiet | Busy | What takes the time |
|---|---|---|---|
| Clients' connections | 54 | 33 | `h2`, sockets, and a quarter of a read |
| Four followers' drivers | 36 | 22 | Busy: 6 receiving and checking, 2 sending, 9 in the core. The rest is polling |
| The leader's driver | 8 | 4.7 | Nothing above 0.3 |
| The leader's workers | 12 | 10 | A third is RocksDB's lookup, and more as the state grows |
| Senders and the receiver | 12 | 7 | The kernel's copies |
| The logs' writers, and their zeroes | 18 | 13 | `pwrite`, a copy and a CRC |
| Appliers | 10 | 11 | Two hashes of each value, and the memtable |
| Snapshots | 7 | 8 | RocksDB's builder of tables |
| Blob files | 5 | 5 | Reading each sealed segment back |
| All | 170 | 117 | |

On the quiet machine the load takes 4.3 cores more, and the emulated disks 3.3. Six cores are idle, while eight threads wait for one.

**The floor is about 35 µs through the stream, and 50 with `h2`.** This is an estimate from the profile. The kernel copies a value 16 times, in 10 µs. Checks take 3, rows 9, evaluating 4, ordering 2.5, and the stream 6.

## The options

| Option | What it could save, or did | Verdict |
|---|---|---|
| Raft and the acknowledgements handle a batch as one thing | All their work for single entries is 1.2 µs on the followers together, and 0.4 on the leader | Not built. It would save a hundredth, and needs another format |
| Recent rows take a batch as one thing | 1.4 µs on five nodes, much of it for finding and hashing each key | Not built |
| The applier borrows, and hashes with AVX2 | 1.8 µs | [Built](541-the-applier-borrows.md) |
| A sealed segment is not read back | Up to 4 µs | Not built. That read is the only proof that the state's file has what was applied |
| Other ways to send | Nothing | [Not kept](542-one-sender.md) |
| Applying 1,000 entries at a time, and not 200 | Busy, three runs: 111 to 112 µs, against 110 to 112 | Not kept |
| Huge pages, by `MIMALLOC_ALLOW_THP=1` | No CPU time, but see below | Off, as before |

**What a pass over a value costs is its first touch.** Another core has written it, and one core fetches about 10 GB/s. So each thread that touches values takes 1 µs on five nodes, whatever it does with them.
When we removed a copy, the checksum after it became as much slower.

## The slowest writes

At 100,000/s on the quiet machine, for 1,814 traced writes through a follower, in ms:

| Stage | Median | Mean of the slowest 1% |
|---|---|---|
| To the leader and back | 1.2 | 4.8 |
| The leader's queue and workers | 0.7 | 3.0 |
| Until written, and two fsyncs | 1.9 | 2.7 |
| The others' acknowledgements | 0.4 | 1.1 |
| All | 5.2 | 11.9 |

We did not trace a burst or a surge. Both run at 120,000/s, and took 2.8 / 12 and 8.8 / 24 at p50 / p99, with huge pages. On tmpfs the same machine takes 3.0 / 5.9 at 100,000/s, 2.0 / 6.5 in bursts, and 4.8 / 10.4 in a surge.

**We found no periodic stall.** Through five bursts on the busy machine we recorded every round of the five drivers. Rounds with over 1 ms of CPU time were 1.6% of their time, and were full of ordinary entries.
None purged memory. Page faults blocked them for 9 ms in all, and anything else for 18. But they were kept off their cores for about 5.5 s of 22.5. So the tail is waiting for a core.

| Tried on the quiet machine, one run each | p50 / p99 at 100,000/s |
|---|---|
| On tmpfs: unchanged | 3.0 / 5.9 |
| An idle loop on every core, so that none halts | 3.3 / 10.3 |
| Background threads in `SCHED_IDLE` | 3.1 / 17.9 |
| On fast disks: unchanged | 6.7 / 12.8 |
| Huge pages, two runs | 5.6 / 10.2 and 5.8 / 10.4 |

Huge pages end a young node's 10,000 page faults a second. On the busy machine they took the bursts' p99 from 33, 30 and 33 ms to 26, 23 and 23.
They stay off, since they have [stalled nodes in a VM](156-a-killed-leader-with-full-caches.md) for as long as an election timeout, and we did not try them near `--memory-limit`.

## The stream at 200,000/s

The quiet machine served all of it on tmpfs, at 21 / 85 ms and 113 µs, and 150,000/s at 6.0 / 11.5. On fast disks it served at most 149,000/s, but the emulation then had a fault that slowed it when the cores were busy.

The leader's workers took 25 µs a write there, and 35 for sales at 100,000/s. A batch of 32 takes over 100 µs, which their pool took for a wait for the disk. So it woke all 32 threads, and those fought for the locks of RocksDB's cache.

## Values from the receiving node

This was not built. Each follower would send its forwarded writes to three more peers, in small messages, and all would copy each value once more to join it to its head.
By the costs above, that adds about 6 µs where cores are the limit. So it can only be a mode for narrow links, and needs a way to fetch a value that is missing.

## What stands in the way

No function has over 7% of the time, and each removal that we found is worth one or two hundredths. The large parts are `h2` and polling, and then the five copies of the store, which take 24 µs before any compaction.
The leader's driver takes 3.8 µs at 198,000/s, with a fifth of the clients. On the busy machine, ordering is a quarter of its time.
