# A client that had stalled had its reads refused

**Found by** [an attack](../runs/attack-on-refusals-barriers-and-marks.md), before any release had it.

**How it showed.** `bench` sent a follower 15,000 reads a second on eight connections, and was stopped three times for 1.5 s. It then sent the 22,000 reads that were due.
The node refused 11 to 18% of the run's reads. The build before [the shedding of such floods](a-flood-of-scans-waited-in-the-sockets.md) answered them all, and as soon.

**Cause.** A connection counted as behind after 20 ms of backlog. Its thread then received four reads for each that it served, so the limit saw a surge that the node would soon have worked off.

**Fix.** A connection is behind only after a second of backlog. Refusals then empty the socket, although the flood goes on, so 20 ms suffice for a second after that.

Three nodes of each build ran side by side on a crowded machine. Each number is one run.

| | No shedding | After 20 ms | After 1 s |
|---|---|---|---|
| Stalls of 1.5 s: reads refused, of 270,000 | 0, 0 | 29,876, 49,297 | 0, 0 |
| 55,000 reads a second, about the node's capacity: thousands of 660 that were refused; that timed out | 0; 0 | 117; 66 | 30; 39 |
| There, the answered writes' p50 / p99, ms | 137 / 1,270 | 63 / 502 | 77 / 565 |
| 80,000 a second: writes of 6,000 that timed out | 2,465 | 462 | 662 |

On a lone node that was short of cores, two more runs of stalls had no refusals with any build.

**Test.** `a_backlog_that_is_soon_worked_off_is_no_flood_and_one_that_returns_is`.

**Cost.** A flood is shed a second later.

**Still open.** Near its capacity a node lets reads time out that it could have served, since those from a backlog wait in the node until the limit is set.
