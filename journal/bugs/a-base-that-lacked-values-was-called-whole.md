# A base that lacked values was called whole

**Found by** a tester of the operator's tools.

**How it showed** A value was damaged on every member. `backup` to an archive said nothing, and `archive verify` passed. A restore took that base, although the runs had the value, and pruning later deleted that last good copy.

**Cause** The archive took a base for whole if its objects were there. Directories, snapshots and archives each had their own test.

**Fix** All three ask the backup itself for its `Losses`. `backup` to an archive exits with 1 for lost values, and `archive verify` names such a base. A restore prefers a whole base, and pruning keeps one. The base's own file `DAMAGE` says so, so this holds for the last release's bases too.

**Cost** While a lost value is neither put again nor deleted, the archive is not pruned, and raises an alarm. `archive verify` does not read a base's rows, so only `backup` and `restore` tell of missing spans.

**Tests** `archived-backup-names-a-lost-value`, `archive-keeps-a-value-that-the-cluster-lost`, `a_base_that_is_broken_or_lacks_values_replaces_no_better_one`, and the mutant `PruneLastGoodCopy`
