# `backup --local` kept quiet about entries that it left out

**Cases** None.

**Found by** a developer.

**How it showed** The last node had logged entries that it did not know to be committed. Its backup lacked them, and said only "verified". They may have been acknowledged, and an operator could then wipe their last copy.

**Cause** Only the documents said that a local backup leaves such entries out.

**Fix** The command says to keep that disk, and names `recover`.

**Tests** `a_local_backup_says_that_it_lacks_an_entry_that_its_node_has_logged` was seen to fail without the fix.

**Cost** A node that is taking writes may cause that advice without need.
