# A runtime directory's word is a lease, and the operator's word names a process

## The problem

A disk was copied to another machine and adopted, and sold slots with one other voter. Its original was then started on the old machine, whose runtime directory still vouched for it,
and [made a majority with the voter that had been down](../bugs/an-original-returned-to-its-old-machine.md). We had listed that as something that no system could promise.
Also, to vouch for a disk needed a stopped node, which is hard in a pod.

## Options

| Option | Result |
|---|---|
| A new id for the adopted copy | Closes nothing. The original and the absent voter are a majority of the old membership |
| A lease of five minutes, and `recover --adopt` sleeps for that long | Safe, but a whole cluster on new machines would wait although all its voters are up. Not built |
| The same lease, and the *process* waits, as an unconfirmed voter | Chosen. It serves at once beside one more voter, and `--adopt` and `vouch` share one rule |
| No wait where the disk has last *started* | The model loses a write: the copy starts, and is then vouched for at once |
| No wait where it was last *confirmed* | Chosen |
| `vouch` looks up the process by itself | A script that repeats the command would confirm a later rollback. So the command line names it |

The ack mark does not expire, so a relaxed cluster still loses nothing to kills, however long it stays down.

## What is the same machine

The runtime directory's path must be the same, and so must either the boot id, or `/etc/machine-id` with the host name. A machine id on an overlay file system belongs to an image, and counts as unknown.
Whatever is unknown waits. Two machines that share both id and name are taken for one, unless the process can read their DMI ids.

## Cost

A node that was stopped for over five minutes counts as rebooted. A restart during the wait loses the operator's word, which we chose over saving a deadline that a snapshot could bring back.
