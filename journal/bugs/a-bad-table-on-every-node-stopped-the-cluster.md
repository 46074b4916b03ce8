# One flipped bit in a table on each node stopped the cluster for good

**Cases** `table-rot-everywhere`.

**How it showed** Five bits flipped in different rows, so every row had four good copies. Each node found its damage, and then looked for ever for a voter with a whole state.

**Cause** A node with a bad table gave no rows, and took only a whole state.

**Fix** A damaged node now gives the records that it can read. One that finds no donor copies its own, takes the rest from members that have applied no more than it has, and
writes the entries in between once more. That gives exactly the state that it had applied, so the replica needs no new rule. The node restarts in place, and is a donor for the others.

Merging spans at the highest of the members' indexes would let any node mend. But that node would have a state that is wrong until it has replayed, which the replica
would have to know. One node is enough, and the furthest always can.

**Tests** `a_flipped_bit_in_a_table_on_every_node_heals_unaided`, which failed without the fix. `crates/store/src/tests/mend.rs` compares the result with a model, for members
at different indexes. Its `no_rows_are_taken_from_a_member_that_is_ahead_or_has_another_history` failed without the check of the running hash. A review
found that one bad slot kept the furthest node from mending. `a_bad_slot_keeps_no_member_from_mending_its_tables` failed until such a file was passed over.

**Cost** One more request in the peer protocol. A node that mends writes all of its tables again, and restarts once. That has not been measured on a large state. A cluster in which
no member's state opens, or every member has a bad block around the same key, still needs `recover`.

## What is still open

In one case each row has a good copy, and the cluster still needs `recover`, which loses the rows that its one disk cannot read. Its test is an expected failure.

- **No state opens** (`a_member_mends_although_no_state_opens`). A running node reads rows only through RocksDB. Serving pages from the reader that `recover` uses would seldom be enough.
  What keeps a state from opening is the loss of a whole table, which spans most keys, so each member would have a gap around the same ones. It would take a merge by each row's revision, and deleted rows have none.
