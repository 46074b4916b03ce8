# A local backup forgot that its node had met another history

**Found by** two testers of the operator's tools, and a tester of the stored rows.

**How it showed** Two of three disks were rolled back, and sold slots again. The third returned, and a node halted. After `backup --local` of that node and a restore, 21 lost sales lay outside `possible_loss`, and 20 of their revisions named other writes.

Likewise, the preview of `recover` gave no sign that a disk was a test cluster's, or that its rows were known to differ. `verify` passed such rows. After `--rejoin`, their list kept a restore out, which then blamed the backup.

**Cause** What a node knows against its own data is kept beside its state, and the tools looked only at the state.

**Fix** A status says whether its node has met another history. A local backup of such a node is made as a rescue, and records that all its revisions are contested. The preview names both conditions, and `verify` fails on differing rows. `--rejoin` sets their list aside.

**Cost** Such a backup copies the node's files whole, with its log, even if it has a `--base`.

**Tests** `a_local_backup_of_a_node_that_has_met_another_history_reports_every_revision`, `rows_that_are_known_to_differ_are_mentioned_and_keep_no_restore_out_after_a_rejoin`
