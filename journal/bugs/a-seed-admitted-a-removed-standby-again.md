# A seed admitted a removed standby again

**Found by** a tester of the operator's tools.

**How it showed.** With TLS and without users, a standby was removed after the last backup. After the restore, its machine got the new cluster's writes, and nothing had warned of that. A recovery did the same.

**Cause.** The admissions are a row of the seed. They were held back only along with the users, and only if there were users besides root.

**Fix.** A seed that has admitted any standby puts the admissions in quarantine. `restore`, `recover`, `status` and `release-spans` name that.

**Tests.** `no_admission_counts_while_a_seed_may_have_lost_its_removal`, `a_backup_that_is_restored_on_an_empty_standby_serves_and_holds_its_admissions_back`, and the cases `*-readmits-a-removed-standby`.

**Cost.** After a restore, a recovery or a forced promotion, admitted standbys wait for `release-spans`.
