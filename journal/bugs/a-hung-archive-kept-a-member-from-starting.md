# A hung archive kept a member from starting

**Found by** a tester of the operator's tools.

**How it showed** With the archive's mount hung, a restarted member logged nothing, and two of them stopped the cluster.

**Cause** The start resolved the directory's path, and looked for a plain backup in it.

**Fix** Only requests touch the directory, on their own threads. A new standby waits 20 s for the manifest, and then fetches from a source. A panic of the archive's thread, or of a job, is an alarm.

**Cost** `--archive` with a plain backup's directory is an alarm, and no longer a refusal to start. A mount that hangs in the middle of a new standby's restore still holds that up.

**Tests** `members-restart-beside-a-hung-archive`, `opening_an_archive_does_not_touch_its_directory`
