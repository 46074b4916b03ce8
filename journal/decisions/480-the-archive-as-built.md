# 480. The archive as built: learn only by looking, and choose the writer by patience

[411](411-the-archives-design.md) is the design. This is what building it changed, and why. [481](481-the-archives-speed.md) has the measurements.

## The problem

A cluster must keep its own archive through changes of leader, in a store that is slow, loses replies, and may be shared by mistake with a clone or a rehearsal.
Nothing may hold up a write, and a manifest must never promise what cannot be restored.

## Decisions

### The outcome of a create is ignored

411 had a writer list after each create, and follow a chain of hashes to learn whether its manifest was an ancestor of the newest. That needs the old manifests, and three cases: won, lost and unknown.

Instead the state machine has one way to learn anything, which is to *look* at the newest manifest. A run or a base is done once a manifest that was looked at has it, and is dropped once one has made it useless.
A lost reply, a request that is repeated 20 s later, a lost race and a paused writer that creates a deleted number are then all the same case. Manifests need no chain, and only the last 32 to 64 are kept, so a listing is one request.

The sources that we read disagree on whether S3's listings can be late, and StorageGRID documents weaker modes. So nothing depends on a listing being exact. A late one gives an older manifest, whose successor exists, so the create fails.
The simulator's store lists up to three manifests late. Amazon's page on conditional writes says that `If-None-Match` is checked during the write. `object_store` 0.14 reports its failure as `AlreadyExists`, promises no order for a listing, and syncs a directory's files only if asked.

### Who uploads

| Option | Verdict |
|---|---|
| The leader | No protocol at all. But its link is the first to fill, and it would hash and encrypt 75 MB/s beside the driver |
| The leader names a follower (411) | A new peer message or row, and a second one to say that the follower cannot reach the store, which is the likely fault |
| **Each member watches the manifest, and names itself after a wait that grows with its rank** | No message, and it sees exactly what matters: that the archive stands still. It costs about 12 requests a second, and 2 to 3 s of lag when the writer dies |

The danger of patience is a store so slow that members replace each other for ever. So a former writer still commits the runs that it has uploaded. The leader ranks last, and any follower relieves it at once.

### One anchor proves one history

The manifest names its highest entry by the hash that the next entry links to. Whoever adds a run or a base must have that hash in its own log. By induction, everything between two gaps is of one history.
411 wanted the state's running hash at the end of each run. An uploader that catches up from old segments does not have that, and computing it would hash every value again.

A backup whose node has already dropped the anchor cannot be proved. It is added as a base that *takes no runs*: it restores its own revision, and pruning never lets it stand in for the base before it.

### A gap takes two steps

A member whose log lacks the next entry cannot know that the others lack it too. After an outage, all of them have waited for long, and the first to reach the store would declare the gap.
So it first marks the archive as *stranded*. That write shows that the store works. Any member that has the entry takes over at once, and only after six more seconds does a gap begin.

### Deleting needs no clock

411 deleted what no manifest of the last day had named. A member that pauses for longer, between its upload and its commit, would then add a base whose objects are gone. With names that are only hashes, a slow sweep can also delete an object that has just been uploaded again.

Now each name has the number of the manifest under which the object was *born*. The manifest says which one base is under way, and a base can be added only while that note stands. So the objects of any other birth can never be named again, whatever the clocks do.
Runs need less: one that ends below `pruned_through` is dead for good, whether or not it was ever committed. So a sweep reads no page, and stops at the first folder that is wholly alive.
Time decides only comfort: each sweep comes before a pruning, so a running restore has a whole interval.

### A time mark names its index, and may go backwards

411's mark was only a time, and never lower than the last. Both were wrong.

- Writes can be ordered between reading the clock and the mark's own entry. So the mark says which index had committed when the clock was read.
- One leader that lived in 2100 would have frozen all later marks. So marks are stored as they are, and `--until` takes the mark whose time is *nearest* below. That also ignores a leader that lived in 1970, which "the last mark below" would not. Each page has the least and the greatest time under it, so the search reads a few objects.

Age is counted from the earlier of the pruner's clock and the last mark, so one wrong clock cannot prune everything.

### A new cluster's first base is the empty state

A base takes a moment, and the writes before its checkpoint could not have been restored. A cluster that was created at version 12, and still has its first entry, begins its archive there instead.

### `put-back` is a command

The runbook first had a loop of `jq` and `curl`. But the hard part is not the loop. While the keys were gone their slots looked free, and some may have been sold. So the command creates only absent keys, and names the others.

### The right to back up is a role

It is `tidemark-backup`, and not `backup`, since an older cluster may have a role of that name, which an upgrade must not empower. A new kind of permission would have been invisible to `etcdctl`.
The backup call passed on every request of a state transfer, including the one by which a member reports differing rows, which makes a node refuse keys. That was harmless while only root could call. It is now refused.

## What the tests found

| Fault | Found by | Rule now |
|---|---|---|
| A rolled-back cluster was still named as the writer, and uploaded runs before it had compared the anchor. No manifest took them | A real cluster | No upload before the anchor is known to be ours |
| A backup without the right to read entries went round for ever, since each good look cleared the failure of the comparison | A real cluster | Each kind of job has its own failure |
| Just after the first base, the nearest mark below a time could be one from 1970 | A unit test | A mark far before the first base does not count |
| A member that had seen another history kept its alarm after its own cluster had taken the archive over | Seed 220 of the simulator | It compares each new anchor. Only one that its log has dropped leaves the verdict standing |
| A lost reply to the night's last create left an alarm until the next write | Reading. The simulator's clusters never rested, and now half of them do | A failure that does not recur is forgotten after a minute |

## What it costs

- 121 more packages in `Cargo.lock`. S3 uses `ring` for TLS and for signing, so there is no second provider and no `cmake`.
- `idna_adapter` is held at 1.1. Later versions bring ICU, whose macros change the features of `syn`, which builds RocksDB again.

## What is left

- An interrupted base starts again, and a new writer does not take over its objects.
- `export` builds the whole state, although it needs only the tables and the values of one prefix.
- A new base checks that the objects which it shares exist, but does not read them. Only `archive verify` finds one that has rotted.
- Once a log has dropped the anchor, its member cannot tell a clone's archive from its own. So a clone can take over after a gap, while the original is silent, or add a backup. Each stretch still restores one history.
- The archive does not record a relaxed cluster's `possible_loss`. It holds the history that survived.
