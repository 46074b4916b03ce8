# The scrub skipped the lists of values and of damage

**Cases** `scrub-skips-the-list-of-values`.

**How it showed** A bit flipped in an idle node's `VALUES`. Nothing noticed it until the next start, which then could not open the state.

**Cause** A pass read only the MANIFEST, the tables and the blob files. A busy node rewrites `VALUES` at each snapshot, and an idle one takes none.

**Fix** Each pass begins by reading `VALUES` and `DAMAGE` from the disk. The node has both in memory, and writes a damaged one again.

**Tests** `the_scrub_writes_a_damaged_list_of_values_again` and `the_scrub_has_a_damaged_record_of_damage_written_again`.

**Cost** One read of each file in a pass.
