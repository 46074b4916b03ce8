# A backup was called verified, and had none of its values

**Cases** `backup-flipped-bit`.

**How it showed** One bit flipped in a request for a list of values, on a client link without TLS. `backup`, `verify` and `restore` all
succeeded, and 0 of 48 values could be read afterwards.

**Cause** A receiver believed the donor's list of values. Every file matched its checksum, but nothing compared the rows with the values.

**Fix** `blobs/census.rs` checks that the blob files have a slot for the value of every row. A transfer, a backup, a restore and `verify` all end
with that check. It covers any cause of a short list, so the requests have not been given a checksum of their own.

**Tests** `a_list_that_leaves_values_out_gives_neither_a_backup_nor_a_state`, which failed without the fix, and
`exactly_the_blobs_on_which_rows_files_and_tombstones_disagree_are_noted`.

**Cost** Each of those operations reads all rows and all slots once more, without a throttle. That has not been measured at 2 TB, where it is about
4% of the state's bytes and may take minutes.
