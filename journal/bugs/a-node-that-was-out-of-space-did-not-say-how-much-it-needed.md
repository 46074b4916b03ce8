# A node that had run out of space did not say how much it needed

**Cases** `a_node_with_no_room_for_what_it_missed_keeps_its_state_until_it_gets_what_it_asks_for` failed now and then.

**How it showed** One of three nodes was down. Another returned with 16 MiB free, and the leader's log still had the 80 MiB that it had missed. It took
entries until its disk and its ballast were used up, and then said only "Make room". An operator who guessed too low had to guess again.

**Cause** A node asked the leader how much it had missed, and named a figure, only while it sat out or a transfer did not fit. A node that the majority needs
does not sit out. The test got there by accident: it took the last index of its puts from a status that could be a tick old, so the leader's log
sometimes still reached the node that was meant to have fallen behind it.

**Fix** Every follower whose disk is critically full, or whose log or state has failed for lack of space, asks the leader. It names its figure once the leader
has answered. While puts are refused, the figure leaves it twice its reserve: with just the reserve, the alarm came back and stayed in two runs of 30.
The test takes the index from the reply to its last put.

**Tests** `a_node_that_fills_its_disk_for_a_bare_majority_heals_with_the_room_that_it_asks_for` in `cli/tests/e2e/full_disk.rs` failed six times of six without the fix.

**Cost** Such a node puts one small request to the leader in each tick.
