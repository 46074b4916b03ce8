# A backup pruned what the members were set to keep

**Found by** a tester who tried troubles that people report of other systems.

**How it showed** `backup --archive-keep 2s` pruned the archive of members that kept 100 years, without a word.

**Cause** Whoever had just added a base pruned by its own setting.

**Fix** A backup prunes only an archive without runs, or one whose runs have ended while its node has no `--archive`. Otherwise it says that the flag is ignored.

**Cost** None. Members with different settings still prune by the writer's.

**Tests** `backup-prunes-the-members-archive`, and the mutant `BackupPrunesForMembers`
