# After an outage, a node went on refusing a load that it had served before

**Cases.** `overload-sticks-beside-costly`, `overload-sticks-on-slow-disks`, `shedding-never-ends`, `no-leader-looks-like-load` and
`shedding-refuses-in-failover`. The fault runner's `leader-loss` with the seeds 7329001, 8451002, 850302 and 850304.

**How it showed.** After an outage of 6 s, a node refused 11 to 90% of its writes for as long as we watched. A node that was cut off said "too many requests".
A node that had lately been without a majority refused writes through the next change of leader.

**Cause.** Writes that waited for a leader counted as a backlog. The limit then came from the throughput, which the limit itself kept low, and was lifted only
when little was refused. Costly attempts took the room and never counted as served. The latency of an undisturbed write was a minimum, which `init` set to zero for good.

**Fix.** [The new limit](../../docs/api.md#overload) falls only while even the fastest write is slow, and otherwise rises until it is lifted. Neither the refusals nor the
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

**Fix.** A latency that remains at the lowest limit is the node's [*floor*](../../docs/api.md#overload), and the target allows for it. With a floor of over 1 s, the limit doubles in each round trip that meets no queue.

We tried four other rules. The first two were in the tree for a time.

| Rule | What went wrong |
|---|---|
| Believe four pauses of the commit index, measured at any time | A disk with little bandwidth syncs its whole queue at once, so a real overload of it was no longer shed. Up to a quarter of the writes timed out. |
| The same, measured only just after the limit has fallen | The disks take turns, so a pause can be a small part of a write. At fsyncs of 200 or 600 ms, one node of three refused nearly everything for as long as we watched. |
| Believe any latency that lasts at the lowest limit | It may be other nodes' queue. In the tests' model, nodes on a narrow link outbid each other until a write took 13 s. |
| Believe it only while the whole cluster is quiet | A node that was overloaded alone stayed so for good. |

**Tests.** `an_overload_ends_within_a_minute_although_every_fsync_takes_a_second` and `an_overload_ends_although_the_disks_become_very_slow_while_it_lasts` fail with the second rule.
`an_overload_of_a_disk_with_little_bandwidth_is_shed`, `an_overload_of_one_node_ends_although_every_write_takes_a_second` and `one_stall_in_an_overload_does_not_pass_for_a_slow_disk` guard against the others.

On three real nodes whose fsyncs all turned slow at once, with one run for each figure:

| Each fsync | Writes/s | Refusals ended after, with the second rule | Now |
|---|---|---|---|
| 200 ms | 600 | Over 40 s | There were none, or they ended after 17 s |
| 350 ms | 600 | 33 s | 21 s |
| 600 ms | 600 | Over 80 s | 25 s |
| 1 s | 60 to 300 | Over 80 s | 41, 45, 53 and 77 s |

With fsyncs of 1 s, a write takes 3 to 5 s, so up to half of the admitted ones time out. The leader's window then serves about 480 writes/s, and 600 are a real overload.
On a disk of 2 MB/s at twice its capacity, half of the writes were refused and none timed out, as before.

**Cost.** In a real overload on disks that are both very slow and narrow, admitted writes take twice the floor, and up to 4% of all writes timed out, as they did before.
A floor on trial lets the slowest write in the tests' model of a narrow disk take up to 2.8 s, where it took up to 2.4 s.

## The fault runner

On a shared machine with 32 cores, the four seeds kept every promise. We then played only `leader-loss`, with the seeds 850302 to 850304 together on one core that other work used too.

| Writes/s offered to each cluster | Median write | Result |
|---|---|---|
| 500 | 0.3 s | All 26 losses of the leader passed. |
| 5,000 | 1.3 to 2.1 s | **Seed 850302 failed,** with 476 writes. It served about 100 writes/s and reached term 82. Its nodes refused writes as overload, and also for lack of room while they had no leader. |

That broke the promise that a write through another node succeeds when the leader is lost (D24 of [the list](../runs/promises-before-version-0.1.md)). No answer was wrong.

**Cause.** A node had room for 6,144 writes, however much memory it had, and refused the rest while it awaited a leader. A starved driver also [stopped hearing its leader](a-starved-node-heard-nothing.md).

**Fix.** Without a leader, and for 3.6 s afterwards, a write waits for room, as it does for its connection's share. The new leader gets no more writes at once than before.

**Tests.** `a_node_refuses_nothing_however_long_a_change_of_leader_takes` fails without the fix, and `writes_stop_waiting_for_room_if_the_new_leader_is_overloaded_too` bounds the wait.
A real node that got 3,000 writes/s through 4.5 s without a leader refused 7,818 before the fix, and none after it.

**Cost.** At 15,000 writes/s, a node without a leader peaked at 141 MiB instead of 96, and failed its median write after 0.8 s instead of 3 ms. A write can wait 5.1 s for room, and 5.1 s more for a leader.
Memory and those waits stay bounded, so a write still fails with "not applied" if over 64 MiB of calls gather, or if no leader comes in that time.

The seeds 850103 to 850105, with `--rate 1000 --sizes churn`, once failed `leader-loss` because the runner gives their nodes buffers of only 64 MiB. All three now passed that scenario at a load average of 65
on 32 cores, and failed it at one of 300, with no wrong answer.

## One slow recovery on very slow disks

`overload-sticks-on-very-slow-disks` once refused 8, 84, 54 and 36% of the writes in its four periods of 10 s. Two runs that passed refused 78, 10, 0 and 0%, and 79, 46, 14 and 0%.
So the failed run was not stuck: it began to shed a period later, and then recovered at about the pace of the slower of those. The limit starts at 8 writes, and rises only as writes of about a second come back.
This is read from those figures alone. We tried no fix, since each earlier change of the rule broke another load.
