# An attempt to break the store's new parts, at 62d89a7b

It was made by someone who wrote none of them: [memtables](../decisions/113-memtables-of-our-own.md), [counts](../decisions/114-counts-with-the-tables.md),
[returns](../decisions/129-a-return-fetches-changed-rows.md), [copies](../decisions/130-the-rate-of-a-copy.md), [the scheduler](../decisions/125-one-scheduler-for-the-disk.md)
and [writing ahead](../decisions/126-what-a-disk-adds.md). The machine's load was 120 to 360 on 32 cores, so the rates were low, and no time here is a measurement.

**No wrong row, count or past read was found.** One bug was: [deletes filled a nearly full disk with their history](../bugs/deletes-filled-the-disk-with-their-history.md).

## Real processes against a model

`testing/outside/cases/stored_rows.py` has three nodes on tmpfs, and one writer of transactions, range deletes and leases among 60,000 keys. A reader compares whole listings
of each node's own copy with the model, at random revisions, and compares counts of random spans with those listings. Leased keys are compared only among the nodes.
Each run ends with a restore and a recovery, and the same comparison.

| Runs that passed | Writes | Listings | Counts | Faults |
|---|---|---|---|---|
| 9 of 62d89a7b, and 4 with the fix | 77,700 | 2,063 | 16,525 | 42 kills of one node or all, 34 returns from behind the log (7 with crashes of receiver and donors, 11 on a squeezed disk), 16 full disks, 11 flipped bits in tables, 7 empty disks, 12 pairs of backups at once, 16 compactions |

One run began with data of 6aff338, and one with that of 5f80f5fb. A further one failed by its own fault. It emptied a disk at once after the upgrade, while the other two
counted as rebooted, and they rightly waited. The case now lets the upgraded nodes serve first. No wrong build was run to see the case fail.

## Other tries

| Try | Result |
|---|---|
| Flushes, manual compactions, sweeps, collection, a rising floor, returns and past reads on seven threads beside applying (`store/src/tests/races.rs`) | 76 runs passed |
| `--memory-limit 256MiB` for 90 s, with 12 scans and sorts at a time on each follower, a kill, a return and a backup | Peaks of 86 MiB with 1.4 million short keys, and 166 MiB with keys of 1,000 bytes. 5f80f5fb had 165 |
| A return at `--background-rate 256KiB`, with 200,000 rows | It ended after 112 s. The cap counts the rows before compression, and on both ends |
| SIGTERM to receiver and donors during a return at 64KiB | Each stopped within 0.2 s |
| Small disks filled with rows, and then emptied | The bug above |

In one of two runs with the long keys, at a load of 360, the leader gave way because applying had stalled. The other run, and one of 5f80f5fb, were at a third of that load and did not. The cause is unknown.

## By reading only

- A manual compaction may flush the marker before its owner does, which is harmless. RocksDB never retries a failed flush, whose records would be gone.
- A rescued state would get wrong counts if its keys were counted before the log has been applied over its gaps. That does not happen, but only because `into_store` does not poll.
- Every class of the scheduler has a floor, and a piece waits for no other class except under the cap. No way was found to starve one.
- Writing ahead changes nothing about which batch an fsync acknowledges, and its wake-ups lose none. It was not run on a real narrow disk, or under a power cut.

Not tried: a mend in which every member is damaged, a rescue with gaps followed by counts, and any state of over 1.5 million keys.
