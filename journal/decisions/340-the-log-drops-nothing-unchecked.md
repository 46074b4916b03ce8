# The log drops nothing that is unchecked

After a start, the log waits until the state's copies of its values have been read. That *recheck* had three exceptions, and [each could lose a last copy](../bugs/a-start-trimmed-the-last-copy-of-a-value.md):
a tight disk, everything beyond 1 GiB, and a follower's reset. They were there so that the log could not fill the disk.

The recheck ran as a part of the scrub, whose floor is 2 MiB/s. At 40,000 writes of 1 KiB a second, the log grows by about 45 MB/s, and must drop as much.
The figures below are arithmetic for a log of 50 GB, and not measurements.

| Option | Verdict |
|---|---|
| Only delete the exceptions | The log could grow by 43 MB/s, up to twice its size. A tight disk would get no room until all 50 GB had been read. |
| Read it all at full speed after each start | 200 s of a 250 MB/s disk, beside a catch-up, for entries that an idle node never drops |
| **Read on demand, ahead of the writes, and skip what the log cannot mend** | Built |

- **A file of values that is the log's own segment is not read.** Both names have the same bytes, so dropping one loses nothing. Its slots are read: 28 bytes for each value, or 1.3 GB of the 50.
- **The recheck has its own class.** Its floor is 1.5 times the log's rate. A blob file is at most about 1.2 times as large as its entries, so the log is trimmed faster than it grows even if every value was copied.
- **On a tight disk it has no limit,** and the log follows it file by file.
- **Tables are read only for a log that begins at the first entry.** `recover` takes no rows from any other log.

## Resets

A follower that is far behind resets its log at its start. Three designs were considered, and the last was built.

| Option | Verdict |
|---|---|
| Finish the recheck first | It holds up the node's votes for minutes. |
| Keep the whole log as one emptied log | The snapshot does not cover its end, so all of it would stay for a fetch of hours. |
| **Keep the older entries as an emptied log of their own** | The snapshot covers that one, so it goes as soon as it is checked. |

An installation used to delete the emptied logs at once. It links the node's own blob files without reading them, so it now asks for the recheck too.

## Cost

A file that cannot be repaired holds the log from its first entry on, and the disk can fill. The status then says why. Writing or deleting the missing keys ends that.
We missed that [two ordinary repairs could not end either](../bugs/a-held-log-filled-the-disk.md).

Files that the running process has written are not read again before a trim. They were hashed as they were written, and damage can come after any check.
