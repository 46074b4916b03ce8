# A starved node lets writes time out, and does not refuse them

**This bug is fixed** by [decision 122](../decisions/122-overload-by-backlog.md), whose times go by the clock, and which sheds a surge even just after an election. It lost no data and gave no wrong answer.

**Found by** a developer, who starved a cluster to look into the failures of `leader-loss`.

**How it shows.** Five nodes of a new cluster shared one core, which other work used too. Their disks were in memory, and this load ran on other cores:

    tidemark bench --endpoints … --rate 20000 --seconds 15 --timeout-ms 2000

In six runs, 29 to 36% of the writes timed out, and 59 to 65% were refused. In four runs that left out the first 15 s, 4 to 8% timed out.

**Cause.** Around a change of leader, a node [sheds nothing for 3.6 s](../../docs/api.md#overload), and it counts that time in ticks. The leader ticked every 150 ms instead of every 25, so it
would have waited for 22 s. Its own clients' writes meanwhile kept the queues full. We did not find why some writes still time out later, when the admitted ones that we traced took under half a second.
Our guess is that the leader lacks the CPU even to read and refuse them.

**What we tried.** We let a late tick count for as many as had passed, up to four. In four pairs of runs, 20 to 30% of the writes then timed out, against 29 to 36%. After the first 15 s it was no better, at 7 to 9%.
The writes of the first 3.6 s still wait on purpose, since [a change of leader must refuse none](an-overload-did-not-end.md#the-fault-runner). We did not keep that rule. It is no fix, and a hand-over and a new leader's
first work still take their time in ticks, so it could make a starved cluster refuse writes during them again. We did not measure that.

**Test.** `a_starved_node_refuses_the_writes_that_it_cannot_serve_in_time` gives one node's admission those ticks and that load on a virtual clock. It failed, and now passes. It does not show the later timeouts.
