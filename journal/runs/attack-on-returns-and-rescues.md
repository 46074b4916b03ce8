# An attack on returns, backups and rescues

Somebody who had written none of them tried to break decisions 150 to 155, 158 and 160 in the store, the log and backups. The machine was busy, so nothing was timed.

## What broke

- [Long keys kept a node from returning](../bugs/long-keys-kept-a-node-from-returning.md).
- A rescue [ended a long lease early](../bugs/a-rescue-ended-a-long-lease-early.md), [locked a cluster that never had users](../bugs/a-rescue-locked-a-cluster-that-never-had-users.md), and [undid a large delete without saying so](../bugs/a-rescue-undid-a-large-delete-without-saying-so.md).

## What held

The returns ran with the first fix.

| What was tried | Result |
|---|---|
| 800 returns of stores from each other, with deletes, rows of leases' tables, keys of 16 KiB, partial and whole compactions, and crashes of both ends | The same records each time, no table copied, and no leak |
| A base in whose old rows the scrub has found a bad block | The tables are copied |
| Four returns on three processes, with large deletes, leases and kills (`returns-leave-equal-hashes`) | Equal hashes and leases |
| Three each on data of 6aff338 and of 91c1c157, with staggered rolls, and killed three times just after the fetch began | The same. A trace of their opens suggests that most of them skipped rows |
| A backup that is killed eight times while keys change (`killed-backups-resume-to-an-equal-hash`) | It verifies, and restores to the same hash |
| 2 GB of overwrites on disks of 400 MB, with staggered rolls, five kills, and then one full disk | At most 305 MB used before that, and equal hashes |

By reading alone:

- RocksDB drops a tombstone or zeroes a sequence number only where no lower table spans the key, and no such key is skipped. A transfer, a mend, a rescue and a restore each give the database a new name, which voids its waypoints. Only the generator of sparse states ingests tables.
- A file that is adopted in the middle of an entry fails the comparison with the donor's list, and is written again.
- A backup reads each file back after evicting it, and reads its slots again at the end.
- The deleter has a floor outside its turn, has no limit once 1 GiB waits, and ignores the scheduler while space is short.

## Not tested

Users' rows in a return that skips, power cuts, a disk that changes a backup's bytes during its copy, and the collector on a slow disk.
A node that restarts after it has found a bad block seems to have forgotten it, so its return may keep that block until a read or the scrub meets it again.
