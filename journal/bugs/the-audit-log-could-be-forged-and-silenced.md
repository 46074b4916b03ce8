# The audit log could be forged and silenced

**Found by** a tester of rights and certificates.

**How it showed.** A client without a login repeated `Init`, which wrote 10,000 lines and kept ten real grants out of the log (`anonymous-init-silences-audit`). A certificate without a user was refused without a line (`denied-stranger-is-not-audited`). Backups left no line, and `--log-level warn` left none at all.

**Cause.** A repeated `Init` succeeds, and counted as a change. A stranger is told "user name not found", which did not count as a denial.

**Fix.** `Init` is logged once, by a node that it found without a cluster. Unknown outcomes, which anybody can cause, have their own bound. That refusal is logged for a caller who has only a certificate. Refusals have 64 bounds, chosen by the address, so a flood hides only those of the addresses that share its bound. The lines have a target that no level filters.

**Test.** `the_audit_log_has_one_init_and_each_backup_at_any_log_level` and `the_audit_log_has_the_denials_of_a_certificate_without_a_user`.

**Cost.** An administrator with a certificate who names a missing user gets a line too.
