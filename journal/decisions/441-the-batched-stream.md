# 441. A stream carries many requests in a message, and each takes the path of its single call

## The problem

At 100,000 writes/s we were only level with PostgreSQL, whose client sends many writes in one statement. A single call needs an HTTP/2 stream, three frames for its answer, and often a system call and a wake-up of its own.
The target for the stream is 200,000 writes/s at a p99 of 10 ms, and 70 µs of CPU for a write. **It is missed.**

## The design

| Question | Chosen | Not chosen |
|---|---|---|
| What serves a request? | The code of its single call. Only the last step differs, which encodes the reply into the stream's next message | A message as one call of the core would spare the driver its admission of each request. But shares, deadlines, costly calls and overload would then exist twice |
| How is it named? | By its place in the stream | An id of the client's may be repeated, and may come after the bytes that we want to skip |
| When is it taken? | As soon as its own bytes have arrived | Whole messages need a limit on their size. One request that is too large, or finds no memory, would then end the stream for all |
| When are replies sent? | In the connection's next turn, as they come | A response for each message would wait for its slowest request |
| How does a stream end? | It names the first request that it will not take, and answers the earlier ones | A status alone leaves every write on its way unknown, at each restart of a node |
| JSON | Not served | The gateway says "not applied" when a later message is malformed, which would be false of the earlier ones |

A request has no task, future or channel. It is copied twice, out of h2's buffer and into its record.

The client sends a message once the waiting calls are an eighth of the open ones. By Little's law that costs an eighth of a call's latency at most, and needs no timer, of which Tokio's tick only once a millisecond.
We did not build a fixed wait, or a limit on the messages in flight.

## What it gains alone

Five nodes and the load share 32 cores that ran nothing else, with emulated fast disks. Each cell is one run of 4 s at `cdb79592`, before the leader ordered batches. Latencies are p50 / p99 in ms.

| `harbor` | Single calls at all nodes | The stream, at the leader | The stream, at the followers |
|---|---|---|---|
| 40,000/s | 2.14 / 3.25, and 376 µs a write | 2.54 / 4.09, and 247 µs | |
| 40,000 sales/s from one key | 2.22 / 3.77, and 379 µs | 2.69 / 4.32, and 243 µs | |
| 100,000/s | 8.6 / 95, and 162 µs | 6.4 / 9.9, and 126 µs | 6.0 / 9.1, and 144 µs |
| 200,000/s | | 117,000/s served, and 111 µs | |

So at 40,000/s it saves a third of the CPU time, but is 0.4 ms slower. We have not found out how much of that is the client's gathering.

## A wrong guess: that the leader is the best node

It saves a hop and the forwarding. But its driver then admits and answers every call, where a follower would send it whole batches.
These runs offer 200,000 writes/s at `98e83dd3`, whose leader orders batches, on 15 cores of a busy machine and tmpfs. The sender was late in all, so only their rates and CPU times count. Each cell has two runs.

| | At the leader | At the followers |
|---|---|---|
| `small`: served a second | 145,000 and 161,000 | 195,000 and 199,000 |
| The leader's driver, for a write | 5.8 and 5.5 µs | 2.7 and 2.6 µs |
| CPU on all nodes, for a write | 54 and 54 µs | 56 and 54 µs |
| `harbor`: served a second | 98,000 and 102,000 | 95,000 and 101,000 |
| The leader's driver, for a write | 7.8 and 7.0 µs | 3.5 and 3.4 µs |
| CPU on all nodes, for a write | 90 and 95 µs | 101 and 96 µs |

The client still follows the leader by default, since few ledgers pass 100,000 writes/s. `bench --stream` spreads its streams, as it does its single calls.

## Where the time goes now

At 100,000 writes/s of `harbor` through the leader, a write took 96 µs on all nodes:

| Threads | µs |
|---|---|
| The five drivers | 26 |
| Writing and preparing the logs | 16 |
| Applying | 12 |
| The leader's connections, which is all of the stream's own work, with a quarter of a read | 9 |
| Evaluating | 8 |
| Snapshots and blob files | 14 |
| All others | 11 |

A quarter of the connections' time is in the allocator, probably because other threads free the records. One buffer for a turn's records might save 2 µs, but one slow write would then keep all of it, uncharged.

So a stream that cost nothing would still miss 70 µs. What stands in the way is the work of five nodes on each of `harbor`'s 1.7 KB, since small values take 54 µs. At the leader alone, it is also the driver's work for each call.
