# 760. The archive believes only what its store has shown

## The problem

A create proved only that its name was free, and a base was whole if its names existed. Testers lost data through a mount that came back, a rotten object and a lost value, each with no alarm.
The last release must still read the archive, so no manifest can get a new field.

## One store for each action

| Option | Verdict |
|---|---|
| Drop the shortcut by which a writer trusts its own create | Not enough. The look finds that manifest under the mount point too |
| An object that names the store | A copy of the archive has the same one |
| Read the predecessor before each create, sweep and deletion | Needed, but a mount can come between the check and the act. A sweep takes minutes |
| **That, with the directory held open from the check to the end** | Chosen. `object_store` gets `/proc/self/fd/N` as its prefix |

A bucket cannot be held open. A failover between the check and the create can still leave a manifest with holes, which the next part finds.

## Holes are found, and never stored

The first plan was to rewrite a manifest without what the store lacks. But the objects may only be late, as while a copy is under way, and the next sweep would then delete the rest of that base.
So a *survey* lists the store, and its `Holes` lie beside the manifest in memory. Gaps, the choice of a base, pruning and the need for a new base all go through the same functions as before.
The writer pauses 100 times as long as its last survey took. That replaced a check of the first run alone.

Marking a base that lacks values as one that takes no runs was suggested, since the last release would honour that. It lost: a cluster with one lost value could then never end a gap, or begin an archive.
The base's own file `DAMAGE` has the fact already. Rot is the one thing that a listing cannot show, so a base that finds it leaves an empty marker beside the object.

## A restore does not shorten itself

If no base reaches the last revision, the restore could go on with less, and warn. It fails instead, and names the `--until` that works. A script would miss the warning, and the missing revisions are sales.

## Copies

| Option | Verdict |
|---|---|
| Keep the manifest that added each base | Nothing says which that was, without reading each manifest before it is deleted |
| Keep every 32nd for a day | 13,500 names in each of five listings a second |
| **Keep a few, further apart the older they are, and read on through the runs' names** | Chosen. A name has the run's entries and its hash, and the links prove the history |

## Clones

A member could remember the last anchor that it has verified, and begin a gap only after that one. But after an outage only the last writer would have it, and its loss would need an operator.
Hashes of all entries since then take 27 GB a day. A clone parts from its original at a start, so about 40 samples at doubling distances from each start do nearly as well.

## What the simulator found

It now judges by what the objects truly restore, and by the true time.

- A leader that also wrote pruned by its own clock twice over. So did a writer whose own base was the archive's last time.
- A clone's member took itself for the writer in the moment in which a gap had left no anchor. That was found by reading, while writing the clone's scenario.
- Two of the new alarms stayed on after their cause had gone.
