# Three gaps in the evidence that is kept outside the disks

**Found by** the tester of [that evidence](../decisions/701-commits-that-are-known-outside.md). `5ba7ec97` keeps none, so it sells again in the first two cases too.

| How it showed | Cause | Fix | Tests |
|---|---|---|---|
| A rolled-back sole voter that awaited a removed member advised a vouch, and did not name the commit that its machine had recorded. The vouch sold a slot again. | That reason for waiting came first. | The missing commit comes first. | `a_sole_voter_that_awaits_a_removed_member_names_the_commit_before_it_advises_a_vouch`, `advice-to-vouch-hides-the-known-commit` |
| A machine's folder turned read-only or full, and nothing warned that the protection was gone. | The write's error was dropped, since the other record in that folder was thought to warn. That is rarely written. | The write warns, and is repeated each second. | `a_write_that_has_failed_is_repeated_although_the_commit_stays`, `machine-folder-*` |
| The trail filled the data directory's file system, if the log and the state each had a volume. | Only those two volumes were watched for room. | The trail is emptied once it is larger than what its volume has left. | `the_file_takes_no_more_than_it_leaves_free`, `trail-fills-a-third-file-system` |

**Cost.** One `fstatvfs` for each write of the trail.
