# 174. The applier's backlog is read one batch ahead

## The problem

After 3 s away at 40,000 writes/s, a follower [was level either after 0.7 s or after 1.2 to 2 s](173-upkeep-gives-way.md). We polled its status every 100 ms. It always had the log by 0.8 s, but in the slow returns it had up to
228,000 entries left to apply. It begins at its last snapshot, and the entries that arrive meanwhile overflow the applier's queue, so it reads all of them from its log.

In a profile of three returns, the applier ran for 76% of the time. About 30% of that went into reading the log and checking its records.

## The options

| Option | Verdict |
|---|---|
| **Another thread reads the next batch while one is applied** | Chosen. It takes 4 MiB more, and only on nodes of 1 GiB or more |
| More frequent snapshots | Not built. Every node would pay in flushes and compactions, all the time |
| A longer queue | Not built. It spares only the reading of what was missed, and only after a short absence |

On 20 Intel cores, three returns took 0.27, 0.47 and 0.24 s for each second away. With this and decision 173 they took 0.27, 0.38 and 0.24. The age of the snapshot differs by chance, so those runs alone show no gain.

[On a quiet VM](173-upkeep-gives-way.md#the-whole-scenario-afterwards), none of six returns took over 0.27 with it, and one of three took 0.78 without. **It has not been timed by itself.**
