# Two voters did not heal a different bad entry in each last segment

**Found by** our own tests, as an open bug.

**How it showed** Both nodes waited for a recovery, although each entry had a good copy.

**Cause** [No node took its tail back](../decisions/285-a-node-takes-back-its-own-tail.md) if it knew a membership of two voters. The danger is only in a change from three voters to two.

**Fix** Two voters that have never had a third member take their tails back. The other causes in that row of the known issues remain.

**Test** `two_voters_heal_a_different_bad_entry_in_each_last_segment`.

**Cost** None.
