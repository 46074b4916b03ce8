# 512. A large base outruns the writes, and goes on after a failure

## The problem

A backup yielded to slow commits down to 16 MiB/s, which is 33 hours for 2 TB. It was worse than that: the peak writes 60 MB/s of new values, so such a copy never gains on them, and its checkpoint then holds the node's garbage until that is given up.
Any failure threw a base away. And a backup with a base listed all values twice.

## Its rate

| Option | Verdict |
|---|---|
| A higher floor | A narrow volume would be saturated, and the member that writes the archive would fall behind |
| No yielding to commits | Only commits show a saturated link |
| A deadline, from the state's size | A state of 200 GB would still be slower than the writes |
| **Slow commits cut it no lower than three times the writes' rate, and slow syncs still cut it to its floor** | Chosen. A leader sends four times that rate, so a member's link has the room |

The scheduler's model gives 160 to 240 MB/s beside commits that are always slow. At 190, less the 60 that are written meanwhile, 2 TB take 4.3 hours. **That is arithmetic:** no disk here holds such a base.
One run each of `scenario backup`, on 32 quiet cores at 40,000 writes/s, had a p50 / p99 of 2.45 / 4.16 ms at 101 MB/s with the rule, and 2.45 / 4.96 at 84 MB/s without it, with 0.5 and 1.7 s stolen. So small a backup is mostly fixed steps.

A member logs its base's progress, and says what it lacks if the base does not gain. A backup's check of its rows is now paced too, since a base makes it beside a node that serves.

## Going on

A base's objects are safe from the sweep only while its basing stands, and a failure ended that. To inherit the objects of a dead basing would be a new rule of safety.
So the upload is repeated *within* its basing, with the same work directory, as `backup --resume` does. It earns one more try for each GiB that it has sent, up to 16, so a small base still fails at once and lets another member step in.
**A restart of the process still begins the base again.** Tables are sent again by each try.

## The lists

The first listing only looked for files of the base that are mostly garbage. The donor already estimates its live bytes after any index, so a file that is three quarters live by that estimate is no longer listed. A wrong estimate costs only space.
In a test with one changed key, each old value is now listed once.

The second listing is the proof that each value in the base is the cluster's, and stays: about 20 GB at 2 TB, beside 76 GB of rows and slots for the last check. Sums for each file could replace it only where nothing has died, since the backup must learn which values are garbage.
Neither was timed at a large size.
