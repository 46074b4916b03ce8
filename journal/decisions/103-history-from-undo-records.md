# History from undo records, above a floor of each node's own

## The problem

Only the present revision could be read. The second page of a list got "compacted", a client's default STM failed half the time beside other
writes, and Kubernetes ended every watch for lack of `prev_kv`.

## The options

Measured earlier in RocksDB alone, in µs of CPU, without the removal of old versions:

| | No history | Undo records | Versioned rows |
|---|---:|---:|---:|
| Apply one write | 5.5-6.4 | 6.8-7.5 | 6.3-7.4 |
| Read an absent key, as a claim does | 5.3-6.9 | 5.2-7.2 | 15-16 |
| Read a hot key | 4.6-7.2 | 4.8-8.7 | 21-34 |

Versioned rows slow every claim, and need every row rewritten. RocksDB's snapshots end at a restart. So undo records it is. Only those were built in the server.

## The choices within that

| Question | Chosen | Rejected, and why |
|---|---|---|
| What sets the floor? | Sixty marks of the applied index, one for each sixtieth of the window for which the node has run | The log's base: 4 GiB is one minute at peak. The time of day: an outage or a wrong clock would end all history |
| How does a transfer, mend, rescue or restore raise it? | The floor's record names the database that wrote it, and counts in no other | A line in each of those paths: the next such path would forget it |
| How are old values kept? | A view pins the collector's horizon at its floor | Copying them: that writes each replaced value twice |
| How do undo records go? | A compaction filter, and a compaction of their range once in each window | The filter alone: RocksDB never revisits keys that are no longer written, as in a queue. Deleting each: a second write for each overwrite |
| A past range in a write? | Its prefetch finds the answer, which no later entry can change | Undo records in the overlay: a cost on every write for a rare request |
| A row that its entry could not describe? | Only reads that need that row are refused | Raising the floor: one large delete would end every list in the cluster |
| A node lacks a revision? | It asks each member in turn | Asking only the leader: a node that has just fetched its state can be the leader |

Undo records are blind puts under a prefix of their own, so they can be part of an ingested table.

## Wrong guesses

- The expiry of undo records was first saved in the list of blob files. An old copy of that list would then have lowered the floor unnoticed. It is now a record in the tables that lack them.
- A floor that falls in a crash seemed harmless if nothing had been collected. The store's model found that a repair may have forgotten a lost value
  by then. A past read met its corrupt bytes, and was refused. Forgetting a value now counts as collecting it.
- A repair waits for the horizon to pass an overwritten lost value. That would now take ten minutes, so the repair raises the floor instead.

## The cost

Three nodes on tmpfs took the `harbor` load at 15,000 writes/s for 20 s, three times each in turn. The machine's load average was about 100 on 32 cores.

| `--history-retention` | µs of CPU a write on one node, in the threads that apply, flush, compact and collect |
|---|---|
| 0 | 5.5, 6.4, 7.0 |
| 10m | 7.1, 7.3, 7.0 |
| 5s, so that old versions are removed during the run | 6.8, 8.1, 7.4 |

That is about 1 µs a write. A whole node took between 34 and 74 µs, whatever the setting, so it is 3% or less. These runs were too noisy to say
anything of the capacity or the p99, and neither has been measured.

Beside that load, the Go client's default STM made 200 of 200 transfers between five accounts, and their sum was kept.
