# A full follower could not fetch a nearly empty state

**Cases** `full-follower-refuses-an-empty-state`, `return-after-a-delete-fills-the-disk`.

**Found by** a tester of the state on disk.

**How it showed** A follower with 75 MiB of tables was short of space, and every key was deleted. With 11 MiB free it refused a state of 0.6 MB. With 43 MiB free, each try filled its disk.

**Cause** A fetch had to leave a quarter of the whole reserve, including the room for compacting the very tables that it replaced. It also updated the old rows, which writes a deletion for each.

**Fix** A fetch, and the decision to make room for one, count only the part of the reserve that does not depend on the tables. A node copies the donor's tables if they are under half the size of its own, and it lacks room for twice its own.

**Tests** `a_fetch_for_which_a_full_node_makes_room_is_not_refused_for_the_size_of_the_old_tables` and `a_return_after_a_large_delete_writes_no_deletions_that_would_not_fit`.

**Cost** A fetch may leave less room for following the log than it did.
