# Copying a base to a slow file system let the checkpoint expire

**Cases** `slow-base-copy`, `one-slow-base-file`.

**How it showed** `backup --base` failed if the files that one list of values covers took more than 60 s to copy.

**Cause** The node drops a checkpoint that has not been used for 60 s, and the backup asked nothing while it copied.

**Fix** While a backup takes values from its base, a thread sends an empty request every 10 s. A first fix sent one after each file, and so
still failed if a single file took 60 s.

**Tests** `a_backup_uses_its_checkpoint_while_one_step_is_held_up` and `one-slow-base-file` failed with the first fix alone. `slow-base-copy` was meant to hold up
five files for 16 s each, but its shim held the first for all 80 s. The shim is mended, and the case still fails without either fix.

**What that broke** If the backup's disk hung during the copy, the node kept the checkpoint, and collected no garbage. The thread now stops once the backup's files have not grown for five minutes, so the node is free
after eleven at most. `a_copy_goes_on_until_it_has_added_nothing_for_minutes` tests that rule. No test hangs a real backup's disk for so long.
