# `backup --local` refused the node that it exists for

**Cases** `local-backup-after-restart`, `lagging-last-copy`, `survivor-with-rot`, `many-lost-values`.

**How it showed** The only node left was restarted, and `backup --local` said that no node was ready. With one bad value, it failed after 10 s.

**Cause** The command skipped a node whose role was `Joining`, which any node is until it has heard a majority. And a backup gave a value up only once
every member had said that it lacks it, which dead members never do.

**Fix** `--local` takes any node that has applied an entry. It records a value that the node cannot give as lost, and says so. A state may now have about
a million lost values on record, where it could have 4,096. A node whose tables or slots are damaged still gives no backup. The command then points to `recover`.

**Tests** `a_node_that_was_restarted_without_a_majority_gives_a_local_backup`, which failed without the fix, and
`a_backup_that_takes_what_there_is_lacks_only_the_bad_value`, which needs the fix to compile. `a_transfer_goes_on_without_more_than_4096_lost_values` fails with the old limit.

**Cost** The record of a million lost values takes some tens of MB of memory.
