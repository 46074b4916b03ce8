# 123. The front of a node, under shapes of load that it was not tuned to

The *front* is all between a client's socket and the core. `scenario untuned` gained two shapes for this: 5% of values at 64 KB, and transactions that put four keys.

## Clients stay on a follower's driver

A follower's driver spends two fifths of its time on its clients, which delays its acknowledgements. Since the driver now polls before it sleeps, a hand-off to it is
cheap, so a client thread on each follower was tried again. These are alternating runs of `harbor` at 40,000 writes/s on tmpfs, for 2 s each.

| Followers' clients | Writes p50 / p99 in ms, and the stolen time in ms | CPU for a write, µs |
|---|---|---|
| On the driver | 0.95 / 5.7 (1,940), 0.82 / 2.3 (10), 1.37 / 4.8 (3,900) | 228 to 232 |
| On one client thread | 0.87 / 3.5 (710), 0.96 / 6.0 (970), 1.20 / 7.5 (3,030) | 274 to 277 |

The latency follows the stolen time and not the variant, and the thread costs a fifth more CPU. So nothing was changed.

With three reads and a quarter of a scan for each write, a node gets 34,000 calls a second, and the present rule gives it three client threads. One cannot keep up. Two are no worse than three
and take 5% less CPU, which is too little to change the rule for.

| Client threads on each node | Writes p50 / p99 in ms, two runs | CPU for a write, µs |
|---|---|---|
| Three | 2.8 / 9.5, 2.6 / 9.2 | 352, 366 |
| Two | 2.9 / 15.9, 2.4 / 9.1 | 341, 339 |
| One | 9.0 / 195, 7.8 / 185 | 306, 310 |

## `h2` stays

These are the samples of all client threads in one second, in which they took about 600,000 calls and refused over half of them. Large batches made the system calls cheap.

| Where | Share |
|---|---|
| `h2`, `http`, `bytes`, and moves of memory, most of which are `h2`'s | 67% |
| Our own code, with decoding | 11% |
| The kernel | 8% |
| The allocator | 7% |
| Tokio, the clock and the rest | 7% |

That is 12 to 14 µs for a call on a full machine, and about 28 when each has system calls of its own. The profile inside `h2` is flat. The prototype saved 3 µs with libnghttp2, at the price of `unsafe` code
on the path of untrusted bytes, and 10 µs with framing of its own that trusted its clients. Neither was built here. **A server of our own is the only large gain left in the front.**
It would matter to an overload on a shared machine and to heavy reads, and little to the main job, in which the client and HTTP/2 are about 0.1 ms of 0.85.

These small changes were made from the profile. **None was measured by itself,** since each is far below the noise of a run.

- A plain write is decoded where `h2` read it, and copied once, into its record.
- A turn does not ask a drained socket again for each call.
- A reply takes one allocation less, and its two maps of headers are smaller.
- A refusal's headers are static. As shared `Bytes`, their counts of references took about 5% of the client threads.

Posting a turn's calls to the driver as one batch was not built: the posts are about 1% of a client thread. Nor was refusing a call before `h2` sees it, which would work only for clients
whose headers never change, as those of our own generator.

## The shapes

`harbor` at 40,000 writes/s on tmpfs, in one run of 2 or 3 s each, with under 100 ms stolen unless a row says otherwise. The builds had batches and our own memtables, but for the 2,000 connections.

| Shape | Writes p50 / p99, ms | Reads | Within 5 ms |
|---|---|---|---|
| 4 connections | 0.70 / 1.3 | 0.40 / 0.8 | Yes |
| 2,000 connections (990 ms stolen) | 0.82 / 2.3 | 0.46 / 1.5 | Yes |
| 90% of claims contended | 0.80 / 1.6 | 0.42 / 0.9 | Yes |
| Transactions of four keys | 1.14 / 3.1 | 0.53 / 2.2 | Yes |
| 5% of values at 64 KB | 1.08 / 3.6 | 0.56 / 2.5 | Yes |
| Bursts of three times the rate | 0.83 / 8.8, from 0.99 / 15.0 at `5f80f5fb` | 0.47 / 6.2 | **No** |
| Three reads and a quarter of a scan for each write | 1.9 / 9.3 | 1.3 / 6.1 | **No** |

A burst is 120,000 writes/s, which is about this machine's capacity for `harbor`. Under heavy reads the nodes and the generator take 17 of the 20 cores. In both the generator was itself 2 ms late at its p99.
TLS was not timed.
