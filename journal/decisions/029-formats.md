# 29. Versions for the state, backups, entries and the peer protocol

**Problem.** Only the log's files had a version. When the state's format changed at `b705c9b`, the new build could not
open an old state, took it for a corrupt one and set it aside. After that the old build could not serve either. An
entry of an unknown kind was skipped without a word, and the hello between members could not gain a field.

**Where the state's version goes.** A key inside RocksDB can only be read by opening the database, which is the step
that must not happen. A file in each database's directory would tie all later versions to today's directory layout.
So it is one file at the top, `state/FORMAT`, with a checksum.

**A missing marker** has three causes: version 1, an early build of version 2, and corruption. Refusing would break the
second and would stop a node that can heal from the third. My first idea was to tell the versions apart by the `VALUES`
file, which only version 2 has. That is right for a backup, whose listing is checksummed, and wrong for a directory: a
version 2 state that lost that file would be refused, where it must be rebuilt. Decoding rows both ways is ambiguous for
some rows, and says nothing about an empty state. The options file that RocksDB saves is positive evidence, since only
version 1 enabled blob files. That was checked against a build of the commit before `b705c9b`.

**Entries.** Three options were considered, and none was measured against the others.

| Option | Verdict |
|---|---|
| A version in each entry | The kind byte and the effect's tag already are one. It would not say what lies ahead in the log |
| Decode the whole log at every start | A restart would take as long as reading the log, where now it reads only the tail |
| Record the highest version in the identity, and decode the last entries too | Chosen. The second check is for logs from before the record |

**One check, before the first write.** The log is opened, and perhaps set aside, before the state is looked at, and the
state is opened before the identity is decoded. Checks inside each part would each have come after another part's
repair. So one read-only function checks all of them first. It surveys the log's tail again, which added
about 5 ms to `inspect` of a directory with 4 MiB segments, in one run on a busy machine.
