# 260. A round counts its work

The verdicts here are model-labelled.

## The problem

The driver's thread orders writes and sends heartbeats. Each write was limited to about a millisecond there, but a round took all that were ready, up to 2,048.
In `contended-txns-depose-leaders`, three leaders in a row were deposed with their ticks 506 to 779 ms apart. The window also counted only the bytes of requests, so a burst of puts with `ignore_value` took a node of 256 MiB to 874 MiB.

## The options

Only the last of each table was built. The others were rejected by argument.

| For time | Verdict |
|---|---|
| Heartbeats on another thread | A leader whose driver hangs would keep its seat |
| The driver stops taking results after some milliseconds | It cannot stop within a batch of 32, and the simulator would never run it |
| One allowance for all kinds of work | A steady flow of writes would leave none for reads or drafts |
| **The core counts rows and bytes, with one allowance each for ordering, beginning drafts and reading** | Chosen. Each has 8,192 rows or 4 MiB, and its first piece always runs |

| For memory | Verdict |
|---|---|
| Reserve the most that a write may read | That is 512 KiB, so a small node would have a window of eight |
| Charge a shared pool at each write | One batch that hangs on the disk could hold the pool, and stop all writes |
| **Charge it when a batch ends, and end a batch at 512 KiB** | Chosen. Each thread can exceed the pool by one batch. A write of under 2 KiB touches no counter |

## What else it took

- A batch that finds the pool full comes back unread. Each such write lowers the number that may be prefetched at once, and each that is read raises it. Otherwise the whole window would travel for every few writes that fit.
- A prefetch may find a short value while a long one is in the overlay. So the overlay is looked at again before each write is ordered. The rest then goes back to the queue. It cannot wait where it is, because its ticket keeps the overlay from shrinking.
- The term and the fences are checked whenever ordering resumes. The simulator interrupts batches of which each round orders one write.
- New calls keep their own limit of a millisecond in the driver. Their cost is in encoded lengths and hash tables, which no meter sees.

## Cost

A burst waits longer, since rounds end sooner. [The run](../runs/bounded-rounds.md) has the numbers.
