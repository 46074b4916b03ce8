# 155. A backup is verified during its copy

A backup [read everything again](128-verifying-a-backup.md) after the copy. Three threads now read each blob file back once it is synced, and the last verification reads only the slots of those.
The last steps of a backup or a rebuild also ask for six lists at once, and add up the rows of a small state on several threads.

Each row is one run of `scenario copy --size 1GB --disks fast`, with default settings. The host stole time from all of them, and unevenly, so **the gain is not shown beyond the noise**.

| Build | Rebuild, MB/s | Verified backup, MB/s | Stolen while filling, s |
|---|---|---|---|
| Before | 465 | 320 | Not recorded |
| Reading back during the copy | 502 | 371 | Not recorded |
| Also the parallel last steps | 583 | 485 | 1.9 |
| Before | 429 | 303 | 15.5 |

On a quiet host the earlier build had made 513 and 415 MB/s. **A backup still misses 560 MB/s.** It adds up its rows twice, and reads its last files back after the copy.
