# A bad block among the users cost the whole state

**Found by** `a_row_of_any_table_survives_a_snapshot_a_transfer_a_backup_a_restore_a_mend_and_a_rescue`, before any release.

**Cause** A state reads its users when it opens. If that met a bad block, the state did not open, so it was discarded and could be
neither mended nor used to mend others. Also, a rescue dropped all users for a gap among them, even if the log had given back every row.

**Fix** Such a state opens with `Policy::unreadable`, which refuses clients as any unreadable state does. It shows no row, and its first poll
reports the damage. Operators' calls go by the file `USERS`, as on a node that has no state. A rescue keeps the users if the log has every entry.

**Test** That one, and `a_state_whose_users_are_in_a_bad_block_opens_judges_nobody_and_reports_the_damage`. No test starts a server on such a state.
