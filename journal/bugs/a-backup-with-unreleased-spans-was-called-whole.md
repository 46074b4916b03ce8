# A backup with unreleased spans was called whole

**Found by** the tester of the operator's tools. The case is `backup-with-unreleased-spans-is-called-whole`.

**How it showed** A backup was taken after a rescue and before `release-spans`. `verify` called it whole, and neither `restore` nor `recover` named a span or asked for consent, although the new cluster refused those keys.
A job that rotates backups would have dropped the older one, which had them.

**Cause** The tools read a seed's record of its gaps. When the cluster begins, that becomes a row, at which they did not look.

**Fix** `backup`, `verify` of a backup, `restore` and `recover` also name the spans in that row, and count them in `--missing-spans`.

**Tests** The case failed without the fix. `a_backup_and_a_stopped_state_name_the_spans_that_were_never_released` checks the store's part.

**Cost** `verify` fails for each backup that is taken before the spans are released.
