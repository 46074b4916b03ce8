# More read errors passed for absent data

**Cases** None. They were found by reading each place where the store and the recovery drop an I/O error.

**Found by** a developer, as far as the record shows.

**How it showed** Each of these was seen in its test, which failed without the fix.

| What could not be read | What happened | Test |
|---|---|---|
| A member's log or emptied log, while its blob file had the value corrupt | The value was called lost | `a_value_that_a_members_log_cannot_give_for_now_is_not_lost` |
| The receiver's own copy of a value that its donor called lost | The installation deleted that last copy | `a_transfer_keeps_an_own_copy_that_it_cannot_read_for_now_although_the_donor_calls_it_lost` |
| A file that an earlier try of a transfer had fetched | The same | `a_transfer_keeps_a_fetched_last_copy_that_it_cannot_read_for_now` |
| One sector of a blob file, in a state that had lost `VALUES` | A rescue took the file for empty, and gave up all of its values | `a_list_that_is_made_from_the_files_omits_none_of_them_for_a_bad_sector` |
| `VALUES` in `damaged/` | That state was deleted, although it could be ahead of its replacement | `a_damaged_state_whose_list_cannot_be_read_for_now_is_not_deleted` |
| The inode of `damaged/` | It counted as absent, so a rescue would not have set it aside before deleting it | `a_damaged_state_that_cannot_be_examined_is_not_taken_for_none` |

**Cause** Each place turned an error into "none", most often through `Path::exists` or an `Option`.

**Fix** Each now fails, or answers that it cannot read the value. The same change, without tests of their own, was made where `recover` and `restore` look for a log, `cut-off/` or an unfinished restore,
and where a transfer looks for its earlier try or makes a new list of that try's files.

**Left as it is** A salvage still passes over a segment whose inode cannot be read, and goes without a list that cannot be read. It changes nothing, and `recover` asks for consent to the gap.
The copy of a log that `recover` sets aside has zeroes for an unreadable block.

**Cost** If no other member has a value, and a possible copy is on a sector that stays bad, a transfer waits until that key is overwritten or deleted. That now holds for these places too.
A damaged state with a bad sector in `VALUES` is set aside, and takes room until an operator deletes it.
