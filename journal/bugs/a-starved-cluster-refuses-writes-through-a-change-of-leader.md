# An overloaded, starved cluster refuses writes through a change of leader

**This bug is fixed,** by the last idea below: see [decision 122](../decisions/122-overload-by-backlog.md). It lost no data and gave no wrong answer. It broke the promise that a write through another node succeeds when the leader is lost (D24 of [the list](../runs/promises-before-version-0.1.md)).

**Found by** [a run at scale](../runs/starved-leader-loss-and-restart.md#the-loss-of-a-leader).

**How it shows.** Three clusters of five shared one core, and each was offered 5,000 writes/s, of which it served under a fifth. The seed 850303 of `leader-loss` failed with 3,170 writes refused as
"not applied". With 2 GiB of buffers, the seed 850304 failed with 1,924.

**Cause.** An overloaded node [keeps its limit on writes](an-overload-did-not-end.md) through a change of leader if that leader has lately found itself slow, and is still connected. The rule is meant for a leader
that gives way on a narrow link. But a starved leader always finds itself slow, so the refusals go on through its loss. The simulator shows this. We did not trace the real runs, which may have other causes too.

**What we tried.** We lifted the limit at every change of leader, for the second time. The test below then passed, but narrow links suffered again. The two tests of overloaded links in `slow_links` wait until
a cluster stops letting writes time out. They failed at the first attempt. This time they passed, but took 49 to 50 s instead of 27 s, in three runs each. Lifting the limit only while a node knows of no leader took 48 s, in one run beside the other two tests there.

We kept neither rule. A refused write is known not to have been applied, and one that times out is not. We did not try to let writes wait under the lower limit until there is a leader.

**Test.** `an_overloaded_node_refuses_no_write_once_it_has_given_up_a_starved_leader` runs in the simulator. All of its 32 writes were refused, and now none is. We did not repeat the run with 15 nodes on one core.
