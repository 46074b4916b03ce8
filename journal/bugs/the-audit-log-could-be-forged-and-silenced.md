# The audit log could be forged and silenced

**Found by** a tester of rights and certificates.

**How it showed.** A client without a login repeated `Init`, which wrote 10,000 lines and kept ten real grants out of the log (`anonymous-init-silences-audit`). A certificate without a user was refused without a line (`denied-stranger-is-not-audited`). Backups left no line, and `--log-level warn` left none at all.

**Cause.** A repeated `Init` succeeds, and counted as a change. A stranger is told "user name not found", which did not count as a denial.

**Fix.** `Init` is logged once, by a node that it found without a cluster. Unknown outcomes, which anybody can cause, have their own bound. That refusal is logged for a caller who has only a certificate. Refusals have 64 bounds, chosen by the address, so a flood hides only those of the addresses that share its bound. The lines have a target that no level filters.

**Test.** `the_audit_log_has_one_init_and_each_backup_at_any_log_level` and `the_audit_log_has_the_denials_of_a_certificate_without_a_user`.

**Cost.** An administrator with a certificate who names a missing user gets a line too.

## The wrong client was credited with the cluster

**Found by** the outside check, in which `anonymous-init-silences-audit` once saw one such line.

**Cause.** The line was written for the first `Init` that succeeded at a node which an earlier one had found without a cluster. But the call that creates a cluster is told to wait, and `init` ends as soon as the statuses show
that it serves. If it made no further call there, the line went to whoever next repeated the request, at any later time.

**Fix.** A node logs the request itself, with `outcome=requested`, when it finds the node without a cluster. It does so once for each run of `init`. No later call can cause a line. The token in it is the upper half of the cluster's id.

**Test.** `the_audit_log_names_who_asked_for_the_cluster_and_nobody_who_repeats_that`.

**Cost.** A run of `init` that creates nothing has a line too, and no line says `done`.
