# A node that was short of CPU stopped shedding

**How it showed** At three times the capacity of 20 cores, admitted small writes had a p99 of 676 and 918 ms. A log of the controller showed that the leader was not shedding at all.

**Cause** Its limit rose beyond its 3,072 places for writes, was never reached, and was lifted. Its queue then grew until the API's budget refused calls, which admission could not see.
[Decision 143](../decisions/143-overload-when-cpu-is-the-limit.md#the-fixes) has these two faults, and two more.

**Fix** Filling three quarters of the places counts as reaching the limit. The host tells admission when it refuses calls, and the wait for a place counts as a queue.

**Tests** `a_node_goes_on_shedding_while_a_flood_fills_its_places`, `a_node_sheds_although_its_host_keeps_the_backlog_from_growing` and `a_node_sheds_a_surge_that_waits_only_for_its_places`.

**What is left** The target of 50 ms [is still missed](../runs/the-highest-rates-and-overload.md#with-all-the-fixes-on-20-cores).
