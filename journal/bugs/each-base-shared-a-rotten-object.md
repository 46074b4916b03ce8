# Each new base shared a rotten object

**Found by** a tester of the journal's open leads.

**How it showed** One bit flipped in a base. `archive verify` advised a backup, which succeeded, shared that object, and could not be restored. Nor could a restore use an earlier base.

**Cause** A base checked only that the names which it took over existed.

**Fix** It reads a 31st of them, in turn, and at least 256 MiB. It fetches again only the files that have a lost object, and marks that object for whoever prunes. A restore falls back to an earlier base, or names the last revision that is left.

**Cost** A base of 2 TB reads 65 GB. Rot in a large base can stay unseen for 31 bases, unless `archive verify` runs.

**Tests** `backup-shares-a-rotten-object`, `the_bases_come_round_to_a_rotten_object_and_send_only_its_file_again`, `a_restore_falls_back_to_an_earlier_base_or_names_the_last_revision_that_is_left`
