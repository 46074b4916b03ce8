# `backup --local` refused a node with a damaged table or slot

**Cases** `local-backup-of-bad-table`, `local-backup-of-bad-slot`.

**How it showed** One node of three was left, and one bit had flipped in a table or in a file of slots. `backup --local` failed, although nearly every row could be read. It also
refused a node that had moved its state to `damaged/`.

**Cause** A backup is fetched as a member fetches the state, which needs sound tables and a whole list of the values. Only `recover` could read around damage.

**Fix** If a node answers but gives no sound state, a local backup asks for its files as they are: its last snapshot, `damaged/` and its log. It rescues that copy with the code of `recover`, and applies
the entries that the node knows to be committed. The backup records its missing spans. `backup`, `verify` and `restore` name them, and a cluster that is restored from it reports every revision as possibly lost.

A first fix deleted what an earlier try with `--resume` had fetched, which may be the last good copy of a value. That directory is now kept if the backup lacks anything.
[Other ways to lose such a value](a-fetch-replaced-a-good-value-by-a-hole.md) were found later.

**Tests** `a_local_backup_of_a_damaged_node_has_all_that_can_be_read_and_names_the_rest` failed without the fix.

**Cost** The call that fetches a state has one more request. A backup of a damaged node may copy the values twice, since it tries the ordinary way first.
