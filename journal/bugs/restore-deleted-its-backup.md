# `restore` deleted a backup that lay in `DIR/state`

**Cases** `restore-eats-backup`.

**How it showed** `DIR/state` was the large volume, so the operator copied the backup there. `restore` deleted it before reading it.

**Cause** `restore` emptied `DIR/state` of everything but what had been set aside. It also took a directory for empty that still kept a state in `damaged/`.

**Fix** It deletes only the names that a state uses. It refuses a backup that lies under one of those or in `DIR/log`, and a directory that has `damaged/`.

**Tests** `a_restore_deletes_neither_its_backup_nor_any_other_file_in_the_states_directory`, which failed without the fix.

**Cost** None.
