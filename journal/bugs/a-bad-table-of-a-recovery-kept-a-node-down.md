# A bad table from a recovery kept a node down

**Cases.** `recovered-flipped-table-*`, and the fault runner's seed 61424001 of `old-majority-wakes,tables-rot-everywhere`.

**Found by** [the outside check at `1a1f2cf`](../runs/outside-check-1a1f2cf.md).

**How it showed.** In a recovered cluster, one bit flipped in a small table of a follower. The node exited at every start, and rebuilt nothing.

**Cause.** Every start asks whether the state is a seed's. That read came after the point at which a damaged state is set aside.

**Fix.** The store makes that read as it opens, like the one of the membership.

**Test.** `a_state_whose_record_of_a_seed_is_corrupt_is_discarded_when_it_is_opened` was seen to fail without the fix.

**Cost.** A seed with such a table no longer starts as one, and must be recovered again.
