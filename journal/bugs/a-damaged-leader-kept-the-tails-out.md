# A leader with a bad entry kept the others' tails out

**Found by** a tester of [the fix for bad last segments](a-bad-entry-in-each-last-segment.md) (`a-damaged-leader-keeps-the-tails-out`, `a-damaged-leader-spoils-the-tails`).

**How it showed** One node's bad entry lay in an older segment, so it was not in doubt, and was elected. It could not send that entry, and the others had their good copies in `cut-off/`. The cluster served nothing.

**Cause** A node that had a leader never took its tail back. And if that leader sent the entries before its bad one, the first append gave the tail up.

**Fix** A node restarts once its staged tail has waited 3 s for the leader. The log remembers its cut segments across appends, until a truncation or the end of the process. The proof already requires that the tail leads through the log's last position.

**Still open** A node that restarts between such an append and its heal has given its tail up, also for `recover`. A relaxed node does not heal after an election.

**Test** `a_tail_continues_a_log_that_was_sent_a_part_of_it_unless_that_is_truncated`. Only the two cases cover the wait for the leader.

**Cost** A node in doubt whose leader is merely slow may restart once.
