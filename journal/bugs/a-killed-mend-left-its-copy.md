# A node that was killed while it mended its tables kept the unfinished copy

**How it showed.** A reviewer of [mending](a-bad-table-on-every-node-stopped-the-cluster.md) found that `state/new` outlived a restart. It can hold a second set of tables, and a link to every blob file.

**Cause.** Only the next mend deleted it.

**Fix.** Opening a state deletes it.

**Tests.** `what_a_killed_mend_leaves_is_deleted_by_the_next_start` fails without the fix.

**Cost.** None.
