# Bounded rounds

These runs shared 32 cores with builds and other tests, at a load average of 30 to 60. Each case ran once before and once after. The verdicts are model-labelled.

## The cases

| Case | Before | After |
|---|---|---|
| `contended-txns-depose-leaders` | 3 elections in 21.7 s | None in 11.9 s |
| `burst-of-guarded-writes` | 676 MiB of 256 | 59 MiB |
| `burst-of-kept-values` | 874 MiB of 256 | 74 MiB |
| `burst-of-puts-that-keep-their-values` | 403 MiB of 256 | 68 MiB, and no put failed |
| `grants-depose-leaders` | 7 elections in 9.2 s | None in 3.3 s, by the bound on rounds alone |
| `one-txn-of-a-user-with-many-roles` | 6 elections in 6.1 s, and 10 with the bound on rounds alone | None, in under 0.1 s |
| `holds-of-a-user-with-many-roles` | 7 elections in 7.2 s, and 6 with that bound alone | None in 1.4 s |
| `roles-pass-memory-limit` | 321 MiB of 256 | 55 MiB, with the excess refused |
| The three `long-compare-*` and the three `stopping-*` | All failed | All passed |

## The main job

**Its cost could not be measured on this machine.** Five nodes in memory took 20,000 writes/s for 4 s, three times each. A write took 118 to 274 µs of CPU before, and 137 to 205 µs after, by the machine's load.
A round has room for about 2,700 plain puts, which is more than the window, so the bound should not be reached.

On one shared core, the earlier build served more in each of three successive pairs of runs. We then ran both builds at once on the same core. The earlier served 764 to 1,422 writes/s, and the later 1,101 to 1,610.
At once on all cores, at a load average of over 100, the earlier served 9,437, 13,028 and 4,824, and the later 5,724, 7,637 and 5,926. The later build had other changes too. This needs a quiet machine.

## The unexplained elections and failures of version 0.1

| What was seen | What we found |
|---|---|
| [A starved node lets writes time out](../bugs/a-starved-node-lets-writes-time-out.md) | **The cause is shown, and is open.** With five nodes on one core, each had 2.3 to 5.1 MB unread in its clients' sockets, in all four samples. The writes that it had read took 0.19 to 0.26 s on average, and 63% of all timed out at 2 s. Admission never sees the wait in a socket |
| [A lost leader fails writes at small nodes](starved-leader-loss-and-restart.md) | Repeated, and [fixed](../bugs/a-small-follower-lost-track-of-its-writes.md) |
| [A driver stood still during a fill](../decisions/118-why-an-election-began.md) | Not found. A round could order 20 MB of those entries, and now orders 4 MiB, but that hardly explains half a second. We read the store's locks that the driver takes for its status, and found none that is held across I/O |
| [No leader for 39 s](outside-check-e9cc2c4.md#the-strict-run-that-failed), and [leaders that stepped down on a busy machine](outside-check-03aa6f9.md) | Not found. Five nodes on one busy core, with no proxy between them, had no election in three runs of 15 s. That fits the earlier guess of a starved runner, and does not prove it |
| [A leader gave way because applying had stalled](check-of-the-store-at-62d89a7b.md) | Not repeated. The watchdog counts ticks, and cannot tell a thread that gets no core from one that hangs. At a load of 360, that would suffice |
| [Failures at 160,000 writes/s](main-job-at-e9cc2c4.md), and [once at 40,000](../decisions/091-one-trip-for-each-fsync.md) | Not tried, for lack of a quiet machine |
