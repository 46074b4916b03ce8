# 471. What the builders of a state share, and what they do not

## The problem

A transfer, a mend, a rescue, a restore, a backup and a local backup each built a state, and a quarter of the recorded bugs are theirs. A review estimated that one interface for sources and one builder would save 2,500 to 3,500 lines.

## What there is now

| Builder | Its callers | Its sources | A gap |
|---|---|---|---|
| The fetch, and then perhaps a replay | A transfer, a backup to a directory or to objects, and a restore from either | `Donors`: members, or a backup | Fails, unless the source records that loss |
| The mend | A node whose cluster has no sound donor | Its own pages, and other members' | Fails |
| The rescue | `recover`, and a local backup of raw files | Stopped directories and logs | Is named, and needs consent |

All three, and a running node's repair, look for a lost value through one type, `Copies`. That [closed two gaps](../bugs/a-rescue-and-a-running-node-searched-different-places.md) between them.

## The estimate was wrong

These are lines of shipped code, without tests, comments and blank lines.

| Step | Lines |
|---|---|
| [Objects, the sink and the replay](470-objects-lie-behind-the-disk.md), which are new | +511 in their own files |
| Their wiring and the merging of sparse files, less the restore by whole files | +112 |
| One search for values, with `recover`'s search of the data that was set aside | +35 |
| One request for entries, and raw files through the fetch's session | -6 |

What repeated was the plumbing, which is short. The long parts are rules that differ for a reason: whose word counts without a hash, and whether an unreadable file means "wait" or "lost".

| Step | Why it was not taken |
|---|---|
| One assembly of blob files for the fetch and the rescue | It was built, and added 18 lines, since the two share only eight. [The patch](471-one-assembly.patch) is kept |
| A mend as a rescue with peers | They share about 45 lines that copy records and write entries. A mend's source may be a live memtable, and it proves its result by the running hash. A rescue reads stopped tables, guesses its index, and derives leases and gaps. An adapter would be as long as what it saved |
| One loop that fetches entries | The requests are now one. The mend asks members in turn on a thread, the lost tail accepts gaps, and a watcher asks all at once and takes the first |
| One folder for all that is given up | It changes the stored layout, which the last release must still read after a step back |

## Steps that remain

- **The wait before a reset of the log** (`held_ops`) is still the driver's. To the replica it looks like a slow log, which the simulator already has.
- **The limit on a trim** is still the store's veto, as the operation is submitted. As an input of the core it would be a tick old. It also depends on the bytes that are retained, which only the log can turn into an index. The archive has no opinion on trimming, so no third party needs that move.
- **The timers of a mend, of a second read and of cleaning** are still in `server/src/peer/transfer.rs`. The simulator has no mend, so it would have to learn one before the move proved anything.
- Postcard for the calls would save about 400 lines, but only once the present encoding can go, a release later.
- `unreconciled/` has 420 lines, and can go with cluster version 11.
