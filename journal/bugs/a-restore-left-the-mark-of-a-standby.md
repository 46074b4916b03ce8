# A restore left the mark of a standby

**Found by** a tester of the operator's tools.

**How it showed.** A backup was restored into the directory of a standby that had never reached a source. The seed started neither as a member nor as a standby.

**Cause.** `restore` left the file `STANDBY`, which `recover` deletes.

**Fix.** It deletes that before it ends.

**Tests.** `a_backup_that_is_restored_on_an_empty_standby_serves_and_holds_its_admissions_back`, and the case `restore-into-an-empty-standby`.
