# The core at 3465bfca: all features together, two volumes, and full disks

**Within the faults that a cluster promises to survive, no write was lost and no answer was wrong.** Three lesser promises broke, and 5ba7ec97 breaks them too.
All ran on four cores of a machine with about twice as many busy threads as cores.

## What broke

| Find | Kind | It takes | Cases |
|---|---|---|---|
| After a passing outage of storage, a relaxed cluster needs a disaster recovery. The same disks heal unaided if the machines reboot first | Hang (X12, W2) | Volumes that fail under load, and are mounted again. 7 of 9 runs | `relaxed-storage-outage-*` |
| Where values are copied, puts overrun the reserve. The node then restarts again and again, and deletes free nothing | Hang (F7) | No hard links, segments of 4 to 16 MiB, and a bulk load. 8 of 9 runs, and 0 of 14 with the default segments | `copied-values-overrun-the-reserve*` |
| Logs that are rolled back beside later states lose sales without a word, although each node could see it | Unreported loss (F12) | The log on its own volume, and a rollback of every log, which no cluster survives. 6 of 6 runs | `old-log-beside-a-later-state-*` |

## What held

Sixteen runs of the recorder passed. They used the rig's model and checkers, with new faults and combinations. They judged 45,568 writes, 88,308 reads, 23,299 past reads, 479,698 events, 3,045 leases, 1,371 changes of rights and 22 restores of an archive, through 232 faults.
711 answers could not be judged, 679 of them in one run on full disks.

| Runs | What |
|---|---|
| 5 | Three members and three standbys, with TLS on both ports, users, leases and an encrypted archive, under all of the rig's faults. One was relaxed, and one had its load on the batched stream |
| 3 | TLS, and the log on its own volume. One node's log alone, or its state alone, was copied back or rolled back |
| 1 | The same copies on a member and two standbys, with all features |
| 5 | Most or all disks were filled 23 times, beside kills, power cuts and partitions. Reads and deletes went on within 3 s of the faults' end, on disks that were still full. One run was relaxed, one had the default segments, and one had two volumes |
| 2 | The existing cases for standbys and for the archive |

**Promises checked:** B7 to B11, W1 to W6, W8 (by the bench's own check), R1, R2, R4, F1, F5 to F7, F13, L1, L2, V1 to V3, U1, A2, K1, S2 and S3.
**Not checked:** speed, locks, `HashKV`, promotion, upgrades, S3 stores, clients' certificates and the library.

Other runs, each against a record of sales or rows:

- **Returns.** 15 fetches on ext4, with power cuts during them, little room, and 13 bits flipped beneath the page cache. 54 listings, 6,480 lookups and 432 counts were the model's. No merge was given up for a copy.
- **Missing volumes.** 34 rounds in which nodes started without the log's volume, the state's, or both, in clusters of one and three. None of 6,978 sales was lost, and all healed.
- **One old log beside a later state.** 8 rounds, and three old founders, lost nothing.
- **Passing read errors on all nodes at once,** for 0.2 to 4 s, mostly just after a full restart. All of 142 rounds healed, once the nodes that had exited were started again.
- **Filling and deleting** on five layouts of volumes. 9 of 10 runs passed, and the tenth is the second find.

## Limits of these runs

- **The rate was not high.** 8,000 to 15,000 writes/s were offered to the combined runs, which served 1,300 to 5,100 on average, and 15,000 in the best second. One of the five had no such load, since a power cut came before its bench had connected. So the combination at 40,000 writes/s is still untried.

- In three of the combined runs, and in the one with copies on standbys, my harness made every backup to a directory fail. Only the archive's restores were judged there.
- A strict run with failing volumes had no wrong answer, but is not counted. The recorder objects to the line "the log is damaged", which a node logs after `EIO`.
- **Leadership's rotation was not really tested.** In one run, the first starved leader gave way in 5 s, and the second in about a minute. The other nodes were short of CPU too, so that says nothing.
- The page cache's new rule was read, and met only by the flips above. The states had under 100 MB in the runs of returns.

## Leads

- One `EIO` in a read of the log counts as damage. The node then drops that part of its retained log, or fetches a state. On all nodes at once, that could cost watchers their history, and the archive a gap. Neither was checked.
- With the log on its own volume, the ballast lies on the state's, and the account counts it for the log (read). One run showed no harm.
- A replay takes no snapshot while it is short of room. That keeps the second find going, and might also follow a kill on a disk that another program has filled.
- A leader that is starved *and* has a slow link counts as "only starved", so the rotation would hold it (read).
- With `TIDEMARK_ARCHIVE_KEY_FILE` set, `tidemark backup DIR` means an archive, and refuses `--base` and `--resume` without naming that variable.
- Not tried: the second client thread on two or three cores, and the scrub's new floor on a narrow volume.
