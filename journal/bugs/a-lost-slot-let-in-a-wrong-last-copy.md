# A node that had lost a slot believed one peer's wrong copy

**Found by** a reviewer who read the repair's rules.

**How it showed** A's slot of a value was damaged, C's copy had rotted, and B's memory had corrupted its copy. A served B's bytes. If B had stored
those bytes with a hash of their own, A's rewrite also kept them for good. A's row had the right hash all the time.

**Cause** Without a slot, a repair believes a peer whom no member contradicts. The row's hash was used only if no member could list the value at all.

**Fix** A read whose slot is not known to be sound looks up its row, and takes only bytes with that hash. So does a read of a past revision, if the key still has that value.
A rewrite takes the hashes of its own rows in place of a list's, unless two peers agree on that list and it has every hash.

**Tests** `a_node_that_has_lost_a_slot_believes_no_wrong_last_copy`, `slots_are_not_rebuilt_from_the_only_list_if_our_rows_have_other_hashes` and, on real stores,
`a_row_refutes_the_only_copy_of_a_value_whose_slot_is_lost`. Each was seen to fail without the fix.

**Cost** One lookup of a row for each value that is read from a file with damaged slots. The rewrite of such a file reads all rows once if only one peer can list it.

## Values without a hash in their row

A replaced value has no row, and a row from before version 0.1 has no hash until the backfill reaches it. A node still believed their only copy. It now needs a second witness, and otherwise refuses the read:
see [decision 342](../decisions/342-no-bytes-on-one-word.md).

**Tests** `a_node_that_has_lost_its_only_hash_believes_no_wrong_last_copy`, which was an expected failure, and `neither_a_read_nor_a_rewrite_takes_bytes_and_their_hash_on_one_word`.
