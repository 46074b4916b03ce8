# Idle connections took a node past its memory limit

**Found by** a tester of the clients.

**How it showed.** Without a login, 143 idle connections took a node of 256 MiB past its limit, while it counted 10 MiB for its clients. Each had opened 4,500 streams that the node ended at once. So did 68 connections that had each let 12,000 small replies wait, and then cancelled.

**Cause.** A connection was charged only for the most calls that it had had open. Two more tables of `h2` never shrink. One remembers the streams that the server has ended first, by default twice as many as may be open. The other has a slot for each queued frame. The gateway's own connection in memory had no charge at all.

**Fix.** `h2` remembers ten such streams. An account counts the most frames that it has had queued, and the tables' charge covers those. The gateway's connection has the same charge. `h2` can tell its number of streams only through an unstable interface, so we did not use that.

**Tests.** `streams_that_the_node_has_ended_first_are_soon_forgotten`, `idle_connections_answer_for_the_frames_that_they_once_had_queued`, and the cases `ended-streams-outgrow-the-memory-limit` and `unread-replies-outgrow-the-memory-limit`. In those the node now takes 57 and 76 MiB.

**Cost.** Two atomic operations for each frame, which were not timed. The late message of a refused call may get a reset of its own.

**A third way.** The tester of this fix sent thousands of late frames in one write. `h2` queues a reset for each, with a stream of its own, and 354 such connections passed the limit again. The socket now counts the frames of each turn, and the most are charged too (`a_burst_of_frames_that_belong_to_no_call_is_charged`, `late-frames-*`).
