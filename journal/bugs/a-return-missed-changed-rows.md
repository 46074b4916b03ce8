# A return missed changed rows

**Found by** A tester of the state on disk. A tester of a large ledger found that the same code reread its tables for each piece.

**How it showed** A follower was stopped until the others had trimmed their logs. It returned, said that it was ready, and lacked thousands of 5,000 sales. As leader it sold those slots again, and new disks copied its rows.
The cases are `return-misses-changed-rows*`, `missed-rows-spread-to-new-disks` and `return-rescans-a-table-for-each-piece`.

**Cause** By decision 154, a return compared only the keys that either end had written since a shared waypoint. Those were listed from RocksDB's tables, 8 KiB at a time. A compaction under an open view keeps two versions of a key.
Both counted towards the limit, so the listing stopped early. Without its duplicates the list was below the limit, and so passed for complete. The same list chose what was hashed, so no check could notice.

**Fix** The shortcut is deleted, with its waypoints and bookmarks. Counting each key once would have cured this case, but the next omission would have been as silent. Every range is now checked against a hash of all of the donor's rows.
A donor shows nobody the waypoints that version 0.1 has left in it, so a receiver of that version compares all rows too. Removing them at each start was the other option, but needs a write, and a snapshot before the first checkpoint.

**Test** `a_return_misses_no_put_among_keys_that_have_two_versions_in_one_table`, `a_return_misses_no_delete_among_keys_that_have_two_versions_in_one_table`, `a_return_replaces_old_rows_that_have_gone_wrong`, `a_receiver_of_version_0_1_is_shown_no_waypoint`. All four fail on e78b4e9b, so it missed deletes too.
The seeded test of returns now has short values, several levels, and compactions under open views. It [catches the bug on e78b4e9b in every run](../runs/seeded-returns-on-version-0.1.md). The test that a return reads few rows went with the shortcut, as did its three mutants. A return must now replace a bad block among the old rows, which it used to leave to the scrub.

**Cost** Decision 154 measured 29 s without the shortcut and 5 s with it, at 118 million rows. That was not measured again.

**Still open** The proof says that a state equals its donor's, and not that it is right. A donor that version 0.1 has damaged passes its rows on until [a comparison](../decisions/193-comparing-stored-rows.md) has found the difference. A tester of returns judged the changed tests as strict as the old ones, and saw returns between the two versions pass four times each way.
