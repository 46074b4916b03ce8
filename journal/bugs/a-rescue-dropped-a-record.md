# A rescue dropped a record, and a mend did not replay it

**Found by** a review of the code.

**How it showed.** After a rescue, the state had no record `o`, which holds the hash of its last term's first entry. After a mend that took that record's page
from a member which was an election behind, it had the earlier term's. A node that then lost its log could not tell that term from one that was led twice.

**Cause.** The store, the mend, the rescue and the state in memory each had their own code to apply an entry, and the rescue also had its own list of the kinds of record to copy.
The record was added to two of those five places. Every lease and every user would have been lost in the same way.

**Fix.** [One function](../decisions/079-one-way-to-apply.md), `writes_of`, says what an entry writes. A rescue copies every record, but for the five that are written anew and the tombstones of values that are gone.

**Test.** `a_row_of_any_table_survives_a_snapshot_a_transfer_a_backup_a_restore_a_mend_and_a_rescue`, which also compares the membership and the opening after each step.

**Cost.** None. The rescue makes one pass to copy the records, and not three.
