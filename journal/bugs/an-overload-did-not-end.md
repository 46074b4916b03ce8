# After an outage, a node went on refusing a load that it had served before

**Cases.** `overload-sticks-beside-costly`, `overload-sticks-on-slow-disks`, `shedding-never-ends`, `no-leader-looks-like-load` and
`shedding-refuses-in-failover`. The fault runner's `leader-loss` with the seeds 7329001, 8451002, 850302 and 850304.

**How it showed.** After an outage of 6 s, a node refused 11 to 90% of its writes for as long as we watched. A node that was cut off said "too many requests".
A node that had lately been without a majority refused writes through the next change of leader.

**Cause.** Writes that waited for a leader counted as a backlog. The limit then came from the throughput, which the limit itself kept low, and was lifted only
when little was refused. Costly attempts took the room and never counted as served. The latency of an undisturbed write was a minimum, which `init` set to zero for good.

**Fix.** [The new limit](../../docs/etcd-api.md#overload) falls only while even the fastest write is slow, and otherwise rises until it is lifted. Neither the refusals nor the
throughput set it. It ends with the leader, unless that leader is giving way because it is slow. Only first attempts at ordinary writes count. The target allows for the
latency at which the node last served its whole load, so a load that needs large batches is served again too.

We tried a target that grew as fewer writes were refused. Among several nodes, the one that was served best then took ever more from the others.
We also lifted the limit at every change of leader. On narrow links each successor then jammed and gave way in its turn, and the tests in `slow_links` failed.

**Tests.** In `admission::overload::tests`, these fail with the old rule: `an_overload_ends_although_the_leader_often_stands_still`,
`an_overload_ends_on_slow_disks_although_some_writes_take_no_time`, `an_overload_ends_although_the_load_needs_batches_that_take_long`,
`an_overloaded_node_refuses_nothing_through_a_change_of_leader` and `nodes_that_share_a_narrow_link_keep_it_busy_and_their_writes_within_three_seconds`. So do the simulator's
`a_node_that_is_cut_off_is_not_overloaded_then_or_afterwards` and `a_node_that_was_overloaded_refuses_no_write_through_a_change_of_leader`, and
`a_costly_write_takes_none_of_the_room_that_an_overloaded_node_has_for_others` and `a_node_without_a_leader_that_is_full_sends_its_clients_elsewhere` in `admission::tests`.

**Cost.** In a real overload, the loss of a leader lifts the limit for 3.6 s, in which writes queue again. A node that is overloaded when its leader freezes refuses writes until it has
given that leader up, and for up to 2.4 s if the leader was slow. An overload begins with the lowest limit, so for about half a second a
node serves less than it could. In the tests' model of five nodes at twice their capacity of 24,000 writes/s, the slowest write crept from 24 to 259 ms in 40 s, and stayed at 27 ms
under the old rule. At a capacity of 6,700 writes/s it crept to 184 ms, and to 412 ms under the old rule. Neither was measured on real nodes, whose [throughput in an overload](../runs/cost-of-one-way-to-commit.md#later-fixes-318923d) is unchanged.

## Very slow disks

**How it showed.** With every fsync at 200 ms, 600 writes/s were served whole until one stall or burst, and a third or more were refused from then on. At 350 ms, most of 60 writes/s were refused for good.

**Cause.** No latency above 400 ms was believed to be free of queues, so the target could not exceed 610 ms. On such disks no limit makes a write that fast.

**Fix.** Behind slow disks the commit index moves in steps, even without a queue. Just after its limit has fallen to the lowest, a node measures eight pauses between those steps. It then believes a
latency of up to four such pauses, if that is over 600 ms. Later pauses can only lower that.

Our first version believed the pauses at any time. But a disk with little bandwidth syncs its whole queue at once, so a real overload of it was no longer shed, and up to a quarter of the writes timed out.

**Tests.** `an_overload_ends_although_every_write_takes_a_second` was seen to fail without the fix, and `an_overload_of_a_disk_with_little_bandwidth_is_shed` with its first version.
`one_stall_in_an_overload_does_not_pass_for_a_slow_disk` guards against a false alarm. On three real nodes with fsyncs of 200 ms, the refusals ended 9 s after a stall and 12 s after a burst.
When fsyncs slowed to 350 ms, they ended after 13 s at 60 writes/s and after 23 s at 600.

**Still open.** The limit rises by a part of itself in each round trip, so slower disks take longer. At 600 writes/s, the refusals ended after 48 s with fsyncs of 450 ms. With 600 ms they ended after 56 s, and
began again once. With 1 s, over half of the writes were still refused after 100 s. `an_overload_ends_within_a_minute_although_every_fsync_takes_a_second` is expected to fail.

**Cost.** In a real overload on such disks, or with writes that each take a link over 150 ms, admitted writes can take six pauses where they took 610 ms.

## The fault runner

On a shared machine with 32 cores, the four seeds kept every promise. We then played only `leader-loss`, with the seeds 850302 to 850304 together on one core that other work used too.

| Writes/s offered to each cluster | Median write | Result |
|---|---|---|
| 500 | 0.3 s | All 26 losses of the leader passed. |
| 5,000 | 1.3 to 2.1 s | **Seed 850302 failed,** with 476 writes. It served about 100 writes/s and reached term 82. Its nodes refused writes as overload, and also for lack of room while they had no leader. |

**This is open.** It breaks the promise that a write through another node succeeds when the leader is lost (D24 of [the list](../../testing/outside/PROMISES.md)), since a refusal is none of its five exceptions.
No answer was wrong. A node that is not run for an election timeout looks like a paused one, so the others must replace it. Meanwhile a node's memory is bounded, so it must refuse writes or stop reading them, and
clients that do not wait for answers then miss their deadlines. `a_node_refuses_nothing_however_long_a_change_of_leader_takes` is expected to fail. It shows the refusals, and not the elections.

Five nodes on one shared core that were offered 20,000 writes/s for 30 s served next to none of them after 2 s, and most calls timed out instead of being refused. They served reads again once the load had ended.

The seeds 850103 to 850105, with `--rate 1000 --sizes churn`, once failed `leader-loss` because the runner gives their nodes buffers of only 64 MiB. All three now passed that scenario at a load average of 65
on 32 cores, and failed it at one of 300, with no wrong answer.
