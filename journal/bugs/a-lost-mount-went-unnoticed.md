# A lost mount went unnoticed by a backup, or behind a leftover

**Found by** a tester of the archive's fixes.

**How it showed** A backup that had seen its archive vanish began another under the mount point, and succeeded. A member took what it had once written there for the true archive, and raised no alarm. The alarm also ended once such an archive was pruned.

**Cause** Only a member's report showed that the archive had vanished. Any archive that was older, or had been pruned, passed for the same.

**Fix** A backup writes only to the archive that it has found first, and fails if that stays away. Without a shared base, an archive passes only if it has had at least half as many manifests. The one under the mount point never ends the alarm by growing.

**Cost** A member that started under a mount point or on a copy, and has written more there than the true archive has, keeps an alarm until it restarts. It cannot tell that from a leftover.

**Tests** `backup-outlasts-its-mount`, `archive-mount*-uncover*`, `archive-alarm-ends-while-its-mount-is-away`, `a_backup_whose_archive_has_vanished_begins_no_other`, `what_was_once_written_under_the_mount_point_does_not_pass_for_the_archive`

The tester also read that a run which was meant for the folder beneath could stop the sweep at the true archive's first folder. The sweep now goes on until it has met the oldest live run: `a_stray_run_in_the_first_folder_does_not_end_the_sweep`.
