# Pruning left a state that no tool could read

**Cases** `pruned-last-copy`, `pruned-seed-backup`.

**How it showed** A returning node with a tight disk dropped the values that its donors had replaced. The donors were then destroyed, and
neither `recover` nor `backup --local` would read that state. When a pruned state was recovered, 1,024 keys gave `DATA_LOSS`, yet the status
showed nothing, and a backup of it was called verified.

**Cause** Pruning gave up data before its replacement was durable, and every later step had to remember that.

**Fix** Pruning is removed. A node without room keeps its state, and also the tables in `state/damaged`, which it used to delete.
A state that an earlier build marked `PRUNED` opens only if every row has its value, and otherwise counts as damaged.

**Tests** In `store/src/tests/transfer/stories.rs`: `a_node_without_room_keeps_its_whole_state_and_asks_once_for_what_it_has_missed`,
`a_node_without_room_keeps_the_tables_of_its_damaged_state` and `a_state_that_was_pruned_opens_only_if_every_row_has_its_value`. Each was seen
to fail without the fix.

**Cost** Availability on tight disks. A node that has fallen behind the log needs room for every live value that it has missed, beside its
old state. With disks of 640 MiB that are 85% full, and half of the keys overwritten, it used to heal unaided. It now waits for an operator
to make room for the 272 MiB that it missed.
