# 95. A call costs nothing while it waits

## The problem

`Admission::tick` looked at every open call in every tick. It asked `h2` about each one that had waited for more than a tick, which
takes the connection's lock and a lookup. That was 28% of an overloaded leader's driver ([94](094-the-driver-only-orders.md)). The
further a node fell behind, the more time it spent on that, and the less on writes.

## What was built

A tick looks only at the calls that are due (`admission/schedule.rs`). What it does with a call is unchanged, and so are the tick in
which it does that and the order of the calls.

| The scan found | Now |
|---|---|
| A client that has left | The client is asked in the call's second tick, and keeps a waker. A reset, a closed connection or a dropped task wakes it, and the next tick cancels the call |
| A deadline, or too long a wait | The call is entered for that tick |
| The age of the oldest write, for the overload controller | A heap of the writes that have seen a tick. It gives the same number |
| Calls that hang on the disk | One look at every call when a stall begins, and the schedule from then on |

A call that was given up also caused a scan of its connection's queues. It is now found by its age.

A call that is answered between two ticks pays one comparison, because all the calls that use a handle in that time share one entry.
It gets no waker and `h2` is not asked about it. In return, a tick no longer walks the whole table, which stays as large as it has ever
been. A slow call pays one small allocation and one question for each stage in which it waits. A tick still visits each connection
that has open calls.

## What it gained

Five nodes on tmpfs were offered `small` for 3 s. These are the samples of all five drivers in the tick, the schedule, `poll_reset`
and `h2`'s lookups of streams. They leave out the allocator, and whatever of the sorting and the heap was not inlined.

| Offered | Before | After |
|---|---|---|
| 100,000/s | 599 of 2,305 (26%) | 290 of 4,327 (7%) |
| 250,000/s | 1,083 of 5,115 (21%) | 221 of 3,480 (6%) |

Each is one run, on 32 cores with a load average of 80 to 100. The sender was up to seconds late, and neither build served even 1,000
writes/s in time. So **the gain in committed writes is not measured**, nor is the cost for a cluster that keeps up.

## Considered, and not built

- **Asking a fixed number of calls in each tick.** The longer the backlog, the later a cancellation would be noticed.
- **Asking only about costly calls.** An abandoned write would keep its place in the queue, and would then be committed for nobody.
- **A waker for every call from its arrival.** Every prompt call would pay for a lock and an allocation.
- **One waker for each connection.** Under overload every connection has a reset in every tick, so all calls would be asked again.
- **Wakers, and keeping the scan.** The scan by itself was 1.4 to 2.6% of the drivers, and grows with the backlog too.
