# The buffers of connections were not counted, and a long step of a scan was not watched

**Cases.** None. Both were [known](../decisions/022-memory-limit.md) by reading.

**How it showed.** It has not. A busy connection takes up to about 60 KB, so as many as a node admitted could take half of `--memory-limit` beside all that is counted.
With 2,000 connections of the benchmark, a node took 222 of its 256 MiB. A disk that hung while a scan stepped over a million tombstones was never reported as stalled.

**Cause.** The number of connections went by the size of an idle one. A step of over 250,000 rows was left out of the watch, so that its length could not depose a leader.

**Fix.** Connections have an eighth of the limit, at 64 KiB each. A long step is watched, and has the lane's limit once more for every 250,000 rows.

**Tests.** `a_step_over_very_many_rows_has_more_time_but_can_stall_too` fails without the fix.
`the_buffers_of_as_many_busy_connections_as_may_be_open_take_an_eighth_of_the_memory_limit` only checks the arithmetic.

**Cost.** A node admits a quarter as many connections: 4,096 at the default limit, and 512 at the smallest.
