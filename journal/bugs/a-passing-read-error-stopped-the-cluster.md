# One failed read on each node stopped the cluster for good

**Cases** `boot-blip`, `table-blip`, `manifest-bad-sector`, `current-bad-sector`, `format-bad-sector`.

**How it showed** Five nodes each met one `EIO` as they started, as when shared storage fails over. All five intact states moved to
`state/damaged`, and no restart brought them back. One failed read of a table on each running node stopped the cluster until somebody
restarted it. A bad sector in the MANIFEST, `CURRENT` or `FORMAT` instead made the node exit at every start.

**Cause** A read error was a final verdict: of damage for some files, and of a failed disk for others.

**Fix** Any file that the disk will not read, while it reads others, is *unreadable*. A donor may replace that state. Until one does, the node
reads the file again every 2 s, and restarts in place once it can. Each start tries `state/damaged` again while that is ahead. An
unreadable `FORMAT` is written again.

Three relatives were mended with it. `state/damaged` is deleted once its replacement has caught up, and no longer at its first snapshot.
It is moved there before the empty state is made, since a crash between the two steps deleted it. And it is set aside with the state when
a node leaves its history, even if that state is empty.

**Tests** `a_state_that_could_not_be_read_for_a_while_is_served_again_unaided` and
`a_bad_sector_in_the_manifest_or_another_small_file_keeps_no_node_down` in `cli/tests/e2e/repair.rs` were seen to fail without the fix.
So were `a_state_that_did_not_open_is_tried_again_and_kept_until_its_replacement_has_caught_up` and `a_damaged_state_is_set_aside_with_the_empty_one_that_has_taken_its_place`.
No test crashes between the move to `state/damaged` and the making of the empty state.

**Cost** None.
