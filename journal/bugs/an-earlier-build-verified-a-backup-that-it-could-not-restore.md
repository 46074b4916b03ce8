# An earlier build verified a backup that it could not restore

**Found by** a tester of the operator's tools.

**How it showed** After an upgrade from 5c975a8 and a change of members, that build called a new backup whole. Its `restore` then failed, and left files behind.

**Cause** The state stores a membership entry's whole payload, which had come to begin with a link. The state's version was still 3.

**Fix** Version 4 of the state, which was raised for the hashes in rows, covers this too. The steps were run again: `verify` and `restore` of 5c975a8
both name the version and exit with 1, and the data directory stays empty.

**Tests** None of its own, since it needs the earlier build. `cli/tests/e2e/formats.rs` tests that a newer version is refused.

**Cost** No earlier build restores a new backup.
