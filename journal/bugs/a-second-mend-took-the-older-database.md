# A second mend took the older database

**Found by** a tester of the mend of databases that do not open. The case is `second-mend-takes-the-older-database`.

**How it showed** Every node had mended a database that did not open, and had taken more writes. Within 5 s, the new databases did not open either. The nodes then mended the older ones again,
which their trimmed logs no longer reached. A recovery would also have used the older one, and lost the writes in between.

**Cause** `damaged/` is deleted only once a node has caught up. While it was taken, a second database that failed was always set aside, where neither a mend nor a recovery looks.

**Fix** Whichever of the two has applied more gets `damaged/`, and the other is set aside. That also covers a state that the log has rebuilt beyond the damaged one.
Deleting `damaged/` at the end of a mend would have left that case, and a crash just before the deletion.

**Tests** `of_two_states_that_do_not_open_the_further_one_is_mended` was seen to fail without the fix.

**Cost** If the lists of values do not show that the newer database is as far, that one start reads all tables of both.
