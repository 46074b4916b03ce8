# A seed that lost its log reported too small a loss

**Cases** `seed-loses-log`. The documents listed it as a limit.

**How it showed** A deposed leader was made a seed, which applied its uncommitted entries. It lost its log, and was recovered again. The loss then began after those entries,
although another leader may have acknowledged other writes there. A local backup of a seed did the same.

**Cause** Only the log's identity recorded where the loss began.

**Fix** `recover` writes that revision into the state before it applies those entries. `recover` and `restore` honour it, and the new cluster's first entry deletes it. A node refuses to start on such a state once its log has forgotten the seed.

**Tests** `a_seed_that_loses_its_log_still_reports_the_entries_that_may_never_have_committed`, which failed on the binary from before the fix, and
`a_seed_remembers_its_first_lost_revision_until_its_cluster_begins`.

**Cost** A seed's state has one more record, which earlier builds ignore.
