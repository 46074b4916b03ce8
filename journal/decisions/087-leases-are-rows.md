# 87. Leases, their deadlines and their clock are rows

**Problem.** A booking service could not hold a slot, and no client's lock worked. It needs 3 million leases at once, and 20,000 expiries a second at most 1 s late.
etcd keeps deadlines in its leader's memory, so an election restarts every TTL, and it ends about 1,000 a second.

## Finding what is due

| Option | For | Against |
|---|---|---|
| A heap on the leader, loaded in the background | No further rows | 48 MB for 3 million, and a scan of every lease after each election, during which none expires |
| A heap on every node | Ready at an election | That memory everywhere, a scan at each start and transfer, and work on the path that applies |
| A table of deadlines that each renewal moves | Exact | Three changed rows for a renewal |
| **That table, moved only when a row falls due** | One row for a renewal. No memory, and nothing to load | Tombstones. A lease that is kept alive is looked at about once in each TTL |

Only the last was built, so the others' figures are estimates. A table that is used as a queue leaves tombstones at its head. The clock's row therefore says how far the table has been swept, and a new leader
begins there. The scan goes only up to the *stored* clock. No entry that its view lacks can add a deadline before that, so the mark never passes a live row.

A count of leases would say when the clock may stop. But every grant would change that row, and spoil the draft of every large revocation. So the leader looks for one deadline instead.

## The clock

The row holds the time, with the term and the leader's own measure at which it was stored. The sequencer is given the present term and measure, and works out the rest. So the leader need not
read the row before it can grant, and neither a grant nor a renewal writes it.

- The first design ran at 0.999 of real time. A hold of ten minutes would have been 0.6 s late from that alone. It runs at 0.9995, which still covers the 500 ppm that NTP tolerates.
- The clock stops 1 s ahead of its stored value. That was also meant to bound a jump of the monotonic clock, but it lets a lease end up to 1 s early for each jump, as the mutant `CountClockJumps` shows.
  So a step of over 250 ms is not counted, and each lease has 250 ms of grace for a smaller one.
- Both rules lose time for good. After a stall of 5 s, every lease that existed is 4 to 5 s late. That is the price of never ending a lease that could not be renewed.
- The row records the end of the latest reported loss of writes. A leader that knows of a later one restarts every TTL by setting one field. Restores and recoveries needed no code.

## Large leases

A revocation needs rows that it does not name. The prefetch follows its attachments, and every put of a leased key rewrites its attachment, even if that is unchanged.
So the one range of attachments reveals every conflict, to the overlay, to bulk entries and to drafts alike.

A client that keeps attaching keys could spoil each draft of a lease's end, and so could each step of the clock. Such a lease is first closed by a cheap entry, which alone reads the clock.

## Renewals

etcd renews in its leader's memory. Ours must commit, or the next leader would not know. Each node gathers up to 256 in an entry, and bounds their rate, so the core can exempt them from shedding.
Expiry is not exempt: a late expiry costs less than a late booking.

## A wrong guess in the simulator

The first check required that no lease was left 6 s after the cluster had healed, and 11 of 6,000 seeds failed. In the four that were traced, a grant had been answered only 3 to 4 s after the faults had ended.
The same 6 s now run from the last grant or renewal, if that is later.

## Measured

`tidemark-perf leases` ran five nodes with default settings on one machine of 32 cores. Other work kept its load average between 40 and 130, so none of these is a clean figure.
Each lease had one key. No lease ended early, and no node took more than 692 MB of its 2 GiB.

| Data on | Leases at once | Leader killed at the peak | Expiries/s | Late at p50 | At most | Puts meanwhile, p99 |
|---|---:|---|---:|---:|---:|---:|
| A shared disk | 600,000 | No | 18,496 | 0.34 s | 0.50 s | 38 ms |
| A shared disk | 2,205,232 | Yes | 12,165 | 0.54 s | **5.0 s** | 58 ms |
| tmpfs | 3,000,000 | Yes | 18,106 | 0.58 s | **17.5 s** | 61 ms |
| tmpfs | 3,000,000 | Yes | 19,998 | 0.46 s | 0.75 s | 43 ms |
| tmpfs | 700,000, all due within 4 s | No | 42,421 | 7.2 s | 12.4 s | 39 ms |

In the first two runs, leases fell due only as fast as the cluster had granted them. The two misses were not profiled. Compilations ran beside both, and the first may also have met a stall of the disk.
In the second no put stalled, so expiry itself fell behind. They need repeating on a quiet machine.

An expiry costs the leader 28 to 60 µs of prefetching, for two lookups and a seek, and about 12 µs on its driver. Applying costs each node 4 µs. A batch of 100 therefore takes about 1 ms of the
driver's time, and its effect on the bookings' p99 has not been measured. A lease's row could hold its only key, which would save the seek.

With links that carried less than half of the load, so that writes were shed, the slowest of about 12,000 renewals took 0.65 s.
