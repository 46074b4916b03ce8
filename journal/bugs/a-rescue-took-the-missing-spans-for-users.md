# A rescue took the list of missing spans for a user's row

**Found by** a tester of the fixes to rescues.

**How it showed** A second rescue that dropped the users also dropped the unreleased spans, and a sold ticket was sold again. And a release in the log's tail made a rescue lock a cluster that never had users.

**Cause** The list is a row of the users' table, which a rescue treated as a whole.

**Fix** A rescue keeps that row, and takes no change of it for a sign of users. This costs nothing.

**Tests** `second-rescue-drops-readable-spans`, `release-in-the-tail-locks-everybody-out`

**Still open,** with no attempt yet:

- `second-rescue-forgets-spans`: the list itself is unreadable. It needs a second copy.
- `spans-of-an-old-seed`: version 0.1 made the seed, so its cluster has version 10. `init` should refuse it until the new `recover` has run.
- `span-answers-a-delete-and-a-watch`: a delete's count and a watch's previous value come from the rescued rows.
