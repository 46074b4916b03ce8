# A long check looked like a stuck transfer

**Found by** [a run at scale](../runs/return-to-a-sparse-state.md#at-2-tb).

**How it showed.** After the last byte of a state with 220 million rows had arrived, the status said for over two minutes that the state was being fetched, with 0 s left.

**Cause.** The fetch then [checks that every row has its value](a-verified-backup-lacked-its-values.md), and told nobody.

**Fix.** It says when that check begins. The status then names the check and about how long it takes, and has no `seconds_left`.

**Tests.** `a_copy_says_when_only_its_check_remains` and `a_try_that_checks_what_has_arrived_gives_no_time_left`. We did not repeat the run at 2 TB.

**Cost.** None. The check takes as long as before, and the disk needs [room for the log](../runs/scale-at-9d264df.md) of that time.
