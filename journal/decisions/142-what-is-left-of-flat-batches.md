# 142. What was left of the design of flat batches, and the roofline

[Decision 109](109-a-batch-is-the-unit.md#not-built) left three parts unbuilt. Latencies here are p50 / p99 in ms for `small` at 250,000/s, in [two undisturbed rounds](../runs/the-highest-rates-and-overload.md#one-change-at-a-time).

| Part | Result |
|---|---|
| Appends that an acknowledgement causes share their entries too | **Kept.** Copying them took 3.4% of the saturated driver's samples. Without it 5.7 / 15.2 and 5.5 / 16.9, with it 5.6 / 11.0 and 6.1 / 15.7, which is within the noise. It also ends the rule that messages be drained before the log changes |
| One encoding for all followers, sent with `writev` | **Lost:** 12.9 / 24.6 and 7.0 / 17.6, against 7.0 / 18.5 and 5.1 / 11.5. The runs of `harbor` were saturated. There the copies that it could save are 0.6 µs a write. [The patch](142-one-encoding.patch) passed the load's checks, and no other test |
| The same bytes for the log | **Not built.** The log's copy and CRC are about 0.35 µs a write on each node, off the driver |
| Hashes from the receiving node | **Not built.** They are 6% of the prefetching threads, or 0.4 µs. The leader would still have to check them, or one faulty follower could put an entry in the log that every other refuses |
| A record that is evaluated in place | **Not built.** To see what it could gain, each batch was prefetched and prepared twice: 7.7 / 16.6 and 6.9 / 20.7, against 5.6 / 11.0 and 6.1 / 15.7. So that work matters, but the allocator is under a tenth of it |

## Where a write's CPU goes

This is `harbor` at 110,000/s on 20 cores of an Intel VM, at `91c1c157`, in µs for a write on all five nodes. The least is an estimate, from the copies, hashes and system calls in each profile.

| Threads | Measured | The least | What the rest is |
|---|---|---|---|
| Five drivers | 36 | 12 | Polling, and rounds that are shorter than they need be |
| Client threads, for 1.25 calls | 33 | 10 | `h2` and `http` ([123](123-untuned-shapes.md#h2-stays)) |
| Applying, and writing tables | 15 | 8 | Merging the memtable's runs, and a second hash of each value |
| The log's writers and allocators | 14 | 6 | Filling new segments with zeroes, which on tmpfs is CPU |
| Prefetches and reads | 9 | 5 | Decoding, allocating and waking |
| Reading sealed segments as blob files | 5 | 0 | |
| Sender | 4.5 | 3.5 | |
| In all | 117 | 45 | |

On the 32-core AMD VM at 160,000/s, the nodes take 20 cores and the load 5. Client threads are 6 of those, and spend the time of 3 more waiting for a core. Prefetching threads wait longer than they run.
**So the product uses about 2.6 times the least CPU, and that nearly fills the one machine on which it is measured.**

## The leader's driver

It is still the first thread to saturate: 5.4 µs for a write of `harbor` and 3.1 to 3.7 for a small one on the AMD VM, polling included, before it stopped writing to peers. On the Intel VM it took 2.4 to 3.6 µs under overload.
These are its samples with the receiver in use, for small writes at saturation.

| Share | Work |
|---|---|
| 20% | Admitting and answering the leader's own clients, which make a fifth of the writes |
| 13% | Taking prepared writes: cache misses, and one copy |
| 12% | Evaluating a write again, because an unapplied entry has changed its key |
| 14% | The rest of ordering and proposing |
| 14% | raft-rs, the replica and the log's notices |
| 5% | Recent rows |
| 22% | Queues, hand-offs and the runtime |

No item is large. The next steps, by their likely gain, are an HTTP/2 server of our own, admitting the leader's own writes in batches, and a cheaper second evaluation of a put to a hot key.
