# A return dropped a row that its donor had lost

**Found by** a tester of the comparison of stored rows.

**How it showed** A lacked a sale, as version 0.1 could leave it. C had the sale, fell behind the log, and fetched A's state before any comparison had reached that key. C then lacked it too, without an alarm.

**Cause** A return takes each row that its donor lacks for deleted.

**Fix** After a fetch, the node reads its old rows beside the new ones. A row that is gone, or has an earlier revision, was wrongly dropped if another member still has it at the same or a later index,
or if the donor's history covers the absence and has no undo record of it. Both questions use the request for pages, which version 0.1 answers too.
The node then sets its old state aside by hard links, installs the new one, and lists those keys as differing. So it serves again, and no member of this version sells them.

**Options that lost**

- *Refuse the state.* With an alarm, no member gives a state, so a sound node stays out. Without one, two donors that each lack another row keep it out too.
- *Keep the row in the new state.* That state would not match its donor's hash, and a long value would have no place in the donor's list.
- *Check only within the update of the rows.* A donor that has also missed an overwrite makes the fetch copy all tables, which would skip the check.
- *Take an earlier revision alone for proof.* A node of a forked history has later ones too.

**Tests** The case is `return-from-a-wrong-donor`, whose donor and witness run the real version 0.1.
`a_return_keeps_a_row_that_its_donor_has_lost`, `a_return_keeps_a_row_whose_put_its_donor_has_missed` and `many_dropped_rows_are_refused_as_a_range` were seen to fail without the fix. Two others in `tests/dropped.rs` look for false alarms.

**Cost** A return reads both sets of rows once more. It asks each member for a page of 256 KiB wherever a key was deleted, which at worst is all of their rows. We did not measure that on a large state.
It is skipped after `upgrade finish`, once the node has compared all its rows with that donor's.

**Still open** If no member that answers has the row, and the history does not reach back, the row looks exactly like a deleted one. The old test was such a case, and stays as
`a_return_from_beyond_the_history_keeps_a_row_that_all_others_have_lost`. An election during the fetch, or a large delete that the old state had not swept, also takes evidence away.

**Why that has no exact fix** Take two runs. In one, the others have lost the row. In the other, a client deleted it during the absence, and the log and the history of that are gone.
The returning node has the same rows in both, and so has every member that answers. Only the running hashes differ, and nobody can check those without the entries.
So a rule that keeps the row in the first run brings back, or refuses, a deleted key in the second, which is every ordinary return.
The donor's counts give no proof, since they are counted again from its rows. Its list of values could hint at a long value without a row, but says nothing of a short one. We did not build that.

**Closed since.** [Version 0.1 no longer runs beside this one](../decisions/330-version-0-1-no-longer-runs-beside-us.md), and a state that has not been compared with every member is set aside unless its donor's history accounts for all its rows. No witness is asked any more.
