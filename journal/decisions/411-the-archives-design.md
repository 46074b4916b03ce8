# 411. The archive: runs of entries under a chain of manifests

**This is the design as it was before the work, and every figure is arithmetic.** [480](480-the-archive-as-built.md) says what was built, and corrects it:

| Here | As built |
|---|---|
| Manifests form a chain, and a writer looks for its own among the ancestors | There is no chain. A writer ignores the outcome of its create, and looks at the newest |
| The leader names the uploader | Each member watches the manifest, and names itself if that stands still |
| A run has the state's running hash | It has the hash of its last entry, and the manifest has one such anchor |
| A mark is a time, and never goes back | It has an index too, and may go back |
| Objects are named by their hashes, and deleted a day after their last use | Names also have the manifest of their birth, so deleting needs no clock |
| An owner has a lineage, and a node halts at its successor's archive | An owner is a cluster id. A node that is refused raises an alarm, and serves |
| A restore keeps a run as a blob file | It copies the values |

## The problem

Twelve minutes after a prefix was deleted, nothing could bring it back. A backup is a local folder, an increment of 8 MB uploaded 400 MB, and nothing maps a time to a revision.
The archive must lack at most 1 s at 40,000 writes/s, which is about 75 MB/s of entries. It must never hold up a write or fill a node's disk. A restore must reach any revision or time, at 560 MB/s for the base and 400,000 entries a second.

## What is stored

```text
manifests/<2^64 - 1 - n>     the n-th manifest. A listing shows the newest first
pages/<hash>                 256 older runs of a manifest, or 256 older pages
runs/<first>-<last>-<hash>   committed entries, as the log has them
files/<hash>                 a table or a blob file of a base
bases/<index>-<hash>         a base's listing, which is today's `LISTING`
```

Every object is immutable, and all but the manifests are named by the SHA-256 of their plain bytes, keyed if there is a key. So two uploaders can repeat each other's work, and never contradict each other.

| Part | What it holds |
|---|---|
| Manifest | Its format, `n` and the hash of the one before. The *owner*: a cluster id and its lineage. The bases, the gaps, the newest runs, and the pages that list the older ones. About 30 KB for 30 days |
| A run's line | First and last index, last term, the link of its first entry, the state's running hash at its last, its last time, its size and its hash |
| Run | `(term, kind, length, payload)*`, cut after 200 ms or 8 MiB. Payloads are not decoded, so a later entry format needs no new format here |

A reader believes nothing that it has not proved. A manifest proves its pages, runs and listings by their hashes. Links prove the order of the entries, and the running hash proves that a run continues this base.
So a damaged, missing, reordered or foreign object is an error that names it.

## Decisions

### The commit is a conditional create of the next manifest

| Option | Verdict |
|---|---|
| One manifest, replaced if unchanged | `object_store` has no such update for directories, and a bad write destroys the only copy |
| Each run is the next link of the chain | One request less, but uploads are then serial. One stream to S3 carries about 80 MB/s, which is the peak with no slack |
| **Runs go up side by side, and a small manifest commits them** | 200 ms to gather, about 200 to upload, up to 100 to wait for the last manifest and 100 for its own: 0.6 s. About ten requests a second |

Pruning deletes old manifests, so a paused writer could create a number that has been used and deleted. **A writer therefore lists after each create, and has committed only if its manifest is the newest or an ancestor of it.**
The pruner never deletes the newest. At its start a writer creates one object twice, and refuses a store that lets it, since that store ignores the condition.

### Who uploads is advice

The leader names the follower that is furthest along, and keeps it until it lags or fails. A sole voter uploads itself. Safety rests on the manifest alone: a writer that loses a create reads the winner, and checks that its own log has that running hash.
It then goes on from there, or raises the alarm for another history. A manifest with another owner is refused as "two clusters with one URL". If that owner is a successor of ours, the node halts.

The decisions are one state machine in `core`. Its inputs are the committed index (the tidemark, if relaxed), the log's base, ticks, and the outcomes of requests. Its outputs are reads of the log, puts, creates, deletes and alarms.
The simulator gives it a store that is slow, loses replies and is shared with a clone. Its mutants: archive beyond the tidemark, skip the listing, prune a needed run, write as another owner.

### Time is in the log

| Option | Verdict |
|---|---|
| The uploader stamps each run | After an outage of the store, or a change of uploader, hours of entries get one time |
| A time in every entry | 8 bytes a write, and work for the driver |
| **The leader writes a *time mark* each 100 ms in which it has ordered a write** | One small row, never lower than the last. Every uploader and every standby sees the same times, and a standby's lag in seconds follows |

`--until TIME` stops at the last mark that is not later. So it holds nothing that was ordered after that time by the leader's clock, and may lack the 100 ms before. The mark is a new command, and so belongs to cluster version 12.

### The archive has no opinion on trimming

It reads what the log retains anyway, which by default follows the disk and covers up to two hours of the peak. Once the next entry is gone from every member, it records a gap, raises the alarm and begins a base.
Runs go on from the present meanwhile, and count once that base is whole. Holding the log back was the alternative. It adds a way to fill a disk, and only delays the same gap.

### A base is a fetch whose files leave at once

Uploading a checkpoint's hard links would pin all that the collector frees in an hour, which is over 200 GB at the peak. A backup already avoids that: it copies values by their ids while collection goes on, and takes the checkpoint of the tables last.
So the one builder of states gets a *sink* beside its sources. The archive's sink uploads each finished blob file, and keeps at most four on the disk. A later base keeps each earlier file that is still half live, and so sends only what is new.

A base is due once the runs since the last one are as large as it is, or after a day with writes. At a sustained peak and 2 TB that is every eight hours, and a restore then replays for at most 50 minutes.

### Pruning

The oldest retained time needs the last base before it, and every run since. The pruner first commits a manifest without the rest, and deletes what no manifest of the last day names. That day protects a running restore, and an upload that has yet to commit.

### Encryption

Each object is an `age` file for the X25519 identity in `--archive-key-file`. Anybody can encrypt to a public key, so a manifest also has a MAC under a key that is derived from the identity. A wrong key fails at the first manifest, before anything is written.
Names show only indexes and sizes.

### Reading

The archive is a *source* of the builder, like a peer or a directory: tables and values from a base, and entries from runs. `restore`, `export` and `archive verify` get a store that cannot write.
Runs are fetched and decrypted on all cores, and applied in order. A run has the layout of its entries, so the builder can keep it as a blob file, as a node keeps a segment, and copy no value.

## The order of the work

1. `Source` and the builder, with a stopped directory and a backup as sources.
2. The sink, and `backup` to a URL.
3. Time marks, the state machine and the runs, with a base that is only ever taken once.
4. `restore --until`, `archive status` and `verify`.
5. Gaps, later bases and pruning.

Nothing is stored before the layout of version 12's entries is settled. An entry that spans several revisions would change only `--until`, which must then cut inside one.

## Open questions

- The check that every row has its value reads all slots, which are 34 GB at 2 TB. The sink must keep a sum for each file instead.
- A recovery renumbers the writes that it kept without knowing their fate. Its cluster should begin a new archive, since its history is not the old one's.
- Whether a base should refer to the values in runs, and not store them again. That would halve the uploads, but ties pruning to garbage.
