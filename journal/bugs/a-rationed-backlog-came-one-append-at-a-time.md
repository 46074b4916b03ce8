# A rationed backlog came at one append in two election timeouts

**Test** `a_node_that_rations_its_backlog_is_not_left_waiting_for_the_rest` in the simulator, with the mutant `DropAppendsSilently`.

**Found by** `a_follower_that_missed_the_deletes_gets_its_space_back_unaided`, which failed in 2 runs of 60. That test is unchanged.

**How it shows** A follower with the `NOSPACE` alarm and 10 MiB free took one entry of 1 MiB every 2 s, with an election timeout of 1 s. It loses nothing.

**Cause** Such a node takes a sixteenth of its free space in each tick, and dropped the other appends without a word. The leader's window was then full, and it sent nothing until its check for a stall.

In the failed runs, the ballast that the full follower released for its fetch gave it room for entries again. It withdrew its request for the state, and needed 10 s to fill up and ask once more.

**Fix** A node that has dropped an append for lack of room sends the leader a rejection at the first tick at which it takes entries again. The same detour now takes 0.3 s.

**A wrong guess** The failed run also logged that a segment was missing, which looked like a race of a trim against a read. The test had unmounted its disks before it killed its nodes, and now does so afterwards.
A trim takes a segment out of the catalog before it removes the file, and a reader that fails looks at the catalog again.
