# A small node without a leader refused even `Status`

**Found by** a tester of the latest fixes.

**How it showed.** A node with `--memory-limit 256MiB` got 3,000 writes/s over 100 connections, and its peers were paused. It then answered 90% of another client's `Status`, `MemberList`, `MoveLeader` and
serializable reads with "too many requests". With 512 MiB and 10,000 writes/s it was 70%.

**Cause.** The writes that waited for a leader used up the API server's budget of memory. Its second half was kept for connections that hold under a 64th of it, so 64 or more of them could take it all.
That refusal also did not ask whether there was a leader.

**Fix.** In the second half, a connection must leave free eight times what it holds. A call that finds no memory on a node without a leader gets `UNAVAILABLE`, as it does from the core.

**Tests.** `many_busy_connections_leave_room_for_a_quiet_one` and `a_call_that_finds_no_memory_is_sent_elsewhere_if_there_is_no_leader` fail without the fix. In the two runs above, that client is now never refused.

**Cost.** Busy connections are refused a little sooner: 100 of them can use 93% of the budget. A `Status` that shares a busy connection can still be refused with that connection's other calls.

## With more connections

**Found by** a tester of that fix. With 320 busy connections, 74% of the quiet client's calls were still refused.

**Cause.** What each connection leaves free shrinks as their number grows. Their HTTP/2 tables grow even for a refused call, and that charge cannot be refused, so it took the rest.

**Fix.** A connection may always hold 32 KiB, whatever the others hold.

**Tests.** `a_quiet_connection_is_served_however_far_the_others_have_overdrawn` fails without the fix. With 320, 480 and 900 connections that were busy with small writes, that client was never refused.

**Cost.** If as many connections as may be open all use that, they overdraw the budget by half, which is 1/16 of `--memory-limit`.

## Serializable reads

**Found by** a tester of that fix, with the workload `harbor` at 3,000 writes/s over 480 connections, 256 MiB and no leader. `Status` and `MemberList` were never refused, but 159 of 186 serializable reads were, with
"no room for more calls to wait". A second run refused 168 of 196.

**Cause.** The core has its own limit on open `KV` calls, which is 1/16 of `--memory-limit`. The calls that waited for a leader took all of it.

**Fix.** While there is no leader, a serializable read of under 4 KiB may exceed that limit by an eighth. It waits for no leader, so that room comes free again.

**Tests.** `a_quiet_connection_can_read_while_many_others_wait_for_a_leader` fails without the fix. In the same run, all 195 reads were now served.

**Cost.** Open calls may take 1/128 of `--memory-limit` more. A linearizable read can still be refused at once by a node without a leader, which could not have answered it.
During an election, a flood of serializable reads that fills the node makes it refuse writes that would otherwise have waited.
Two later tries at an outside case did not show that. They had 64 connections of one Python process, with 200 reads each, and 16 MiB of buffers.

**The first version gave that eighth with a leader too**, as a tester of the fixes found. A flood of serializable transactions of 3 KB then kept a healthy node over its limit, and it refused all of a quiet client's 211 puts.
`a_flood_of_serializable_reads_leaves_room_for_a_quiet_write` fails with that version.
