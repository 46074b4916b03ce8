# Deletes and expiries took the room of the compaction that would have freed the disk

**Cases** `expiry-fills-the-disks`, `small-deletes-fill-the-disk-200`, `-400` and `-800`.

**Found by** a tester of the API. The small deletes were a known issue.

**How it showed** Holds with keys of 1,000 bytes filled three disks of 160 MB until puts were refused, with 79 MB free. They then expired. A minute later no hold was left, yet 6 to 11 MB were free,
puts were refused, and every node reopened its state every two seconds, so that renewals failed.

**Cause** A deletion repeats its key in the log and in a table, and a leased key has two rows. The reserve had room for one copy of the tables. So the snapshot of the deletions did not fit, and
without it neither the log nor the old rows could go.

**Fix** The reserve covers three copies of the keys, if that is more than the largest compaction needs. The tables' properties give the size of their keys, which counts up to the size of the tables and of that compaction.

Pacing the deletions would make leases end late, and the leader cannot see its followers' compactions, so we did not build that. A first try added twice the size of the tables, whatever was in them.
`small_values_fill_the_disks_and_deletes_give_the_space_back` then failed, because too few short values fitted.

**Tests** `the_room_that_a_state_asks_for_takes_the_deletion_of_all_its_keys` shows that the deletions need more than the old room, and less than the new. The case was seen to fail without the fix.

**Cost** Less fits on a small disk if the rows are mostly keys: 16,320 of those holds in one run, where 35,520 did. The reserve grows by at most twice the size of the tables, and at most 50 full tables.

**What it does not cover** Another program can still take the reserve. Long keys that compress well take more room in the log than three times their tables, and a burst can be larger than the largest compaction. We have tried neither.
