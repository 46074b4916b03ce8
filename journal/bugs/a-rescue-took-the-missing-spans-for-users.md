# A rescue took the list of missing spans for a user's row

**Found by** a tester of the fixes to rescues.

**How it showed** A second rescue that dropped the users also dropped the unreleased spans, and a sold ticket was sold again. And a release in the log's tail made a rescue lock a cluster that never had users.

**Cause** The list is a row of the users' table, which a rescue treated as a whole.

**Fix** A rescue keeps that row, and takes no change of it for a sign of users. This costs nothing.

**Tests** `second-rescue-drops-readable-spans`, `release-in-the-tail-locks-everybody-out`

The same tester found [three more holes](missing-spans-were-forgotten-or-answered-from.md).
