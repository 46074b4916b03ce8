# 46. Catch-up and state transfer at 2 TB

Apart from the retention of the log, this was replaced by [transfers by value](065-catch-up-by-value.md).

**The problem.** Scale models of a 2 TB node showed four failures. A reboot of 63 s outran the retained log, and cost a
transfer of the whole state. Three connection resets discarded a transfer. A donor kept every file of its checkpoint, and
filled its disk. And the receiver needed room for two states. No state near 2 TB has been run, so every figure for that size
below is arithmetic.

## How much log to keep

Unless `--log-retain` is set, a node keeps the least of three amounts, and never less than 4 GiB.

| Bound | Why |
|---|---|
| Half of the free space beyond the point where the disk is tight | The log's own growth lowers this bound, so it settles at a third of the spare space. Nodes on one disk need not know of each other. |
| The size of the state | A longer log would take more time to send than the state. |
| 8,192 segments, and fewer if they are small | The list of segments is saved whenever one is sealed. It is then 229 KB for each 64 MiB. |

A 2.66 TB state on a 4 TB disk keeps 450 to 550 GB, which is about two hours at 40,000 writes/s. Opening the log reads no
sealed segment but the last, so it does not get slower.

We first meant to use a fixed share of the disk. Five nodes on one disk would then have taken five shares. We also first
left out the size of the state, and saw on paper that a small state with many overwrites would catch up more slowly than before.

## When to give a donor up

Starting over costs everything that has arrived, so a fetch that got somewhere does not count as a failure. "Got somewhere"
has two meanings. After a broken connection, any piece counts. After the donor has declined, only a new low in the bytes still
to come counts: each new checkpoint has some new files, so a donor with one unreadable file would otherwise be kept for ever.

A resumed file is checked by the receiver alone, which reads it back. The donor could have read the skipped part again to check
it too, but then a connection that is often reset might never outlast that read.

## What a checkpoint may cost its donor

The donor drops its link to a file once 32 MiB more have been sent. Acknowledgements would be exact, but need a second
direction of traffic during the copy. If the guess is wrong, the receiver gets a new checkpoint and keeps the common files.

That alone bounds nothing, since the collector can replace files faster than they are sent. So a disk that is short of space
gives up its checkpoints if the files that only they hold exceed a quarter of what is free. Giving up whenever space is short
would be simpler, but a cluster of nearly full disks could then never replace a node.

**The limit.** A checkpoint that is given up costs the receiver every file that has been rewritten since. If that happens
faster than files arrive, the transfer does not end. The disk is safe, but the operator must add room or lower the load.

## A receiver without room

This was [removed later](054-a-full-node-keeps-its-state.md), because it could destroy the last sound state.

A follower with a nearly full disk takes no entries, so it never got the deletes that would have freed that disk. It stayed
full until the leader's log passed it, and then had no room for a checkpoint. Letting it take entries again does not work,
because the puts that it missed come before the deletes. So it now asks for a checkpoint at growing intervals, which makes
this the same case as a node that is behind: if the checkpoint fits only without the old state, and a majority of the other
voters has that state, it drops its own.

It does so by restarting, and not under the running node. A lost state directory is a fault that the simulator and the fault
runs already cover, whereas an applied index that falls while a process runs would be new to every reader. The rule itself
(`may_give_up_state`) has a unit test for each condition and an end-to-end test. The simulator does not model the size of a
state, so it never reaches that rule, and the rule has no mutant.

## Measurements

These are single runs of real processes on tmpfs, on a busy machine, under `tidemark bench` with 64 KB values. No run had a wrong
answer. "Before" is `47201f2`. Each run of three nodes was watched for 72 s.

| Model | Before | After |
|---|---|---|
| A proxy resets every connection after 1.5 MB. The state has about 100 MB. | The transfer started over 144 times, and never ended. | It was installed after 76 resets and 39 s, and never started over. |
| A state of about 240 MB is sent at 6 MiB/s under 3.8 MB/s of writes that mostly replace values. The donor's disk has 560 MiB. | It was installed in 55 s. At least 93 MiB stayed free. | It was installed in 49 s. At least 118 MiB stayed free. |
| The same, on 440 MiB. | It was installed in 51 s, but the donor's disk filled up, and every write was failing at the end. | No write failed, and at least 73 MiB stayed free. **The transfer did not end:** after six checkpoints were given up, it had 147 of 332 MB. |
| One node with a state of 6.2 GiB, on a disk of 20 GiB. | It was not run, and would keep 4 GiB of log. | It kept 6.0 GiB, 5.8 GiB after a kill, and 4.8 GiB once another file took 7 GiB. |

The third row shows the limit described above. A disk that is short of space also collects garbage eagerly, so the first new
checkpoint had almost no file in common with the one that was given up. Our first version gave checkpoints up once a second,
and the donor raised the `NOSPACE` alarm for 0.8 s in that model. It now acts as soon as the disk becomes tight.

## Backups

The client sends a fingerprint of each file that it has, and the node leaves those out. That one mechanism serves `--base` and
`--resume`. The fingerprint includes the database's random id, since two nodes use the same names for different files. A
request holds 180,000 fingerprints, and files beyond that are copied again. Keeping an unfinished backup is not the default,
because a nightly job that keeps failing would fill its disk with them.

## Not built: fetching only the missing values

A node that is away for longer than the retained log still fetches everything, and so does one whose donor is gone. Blob
files cannot be compared between nodes, because each node frames its segments and collects its garbage differently. Values
can, since a value's id is the place in the log of the effect that put it. This is the design that we would build.

1. The receiver's blob files hold every value up to some index F that was live at its snapshot S. A value that was put by
   min(F, S) and is live in the donor's later checkpoint was live at S too. So the receiver has it, with no comparing of lists.
2. The receiver asks for the tables, and for the values after that index. The donor sends the blob files that begin after it,
   and writes one new file for the later part of the file that straddles it.
3. The receiver links its own blob files into `incoming/`, under new numbers, and writes a blob list of its own. It cuts its own
   straddling file in the same way.
4. The donor has dropped the tombstones of values that it has collected, and the receiver still has those values. So the
   receiver must find its garbage by a scan of the rows, or it would keep them for ever. The same scan checks that every row has its value.
5. It must be the same history. The receiver's snapshot must be at or below the tidemark, in the same recovery epoch, and its
   state must not have been outvoted by the hash audit. Otherwise the same id could name another value.

A change of donor is then the same step: blob files arrive in the order of their indexes, so those that have arrived are the
receiver's own. The new checkpoint must be no older than the last. Several donors could each send one range of indexes.

A day away would cost the tables, about 64 GB, and the values written that day that are still live. We did not build it
because steps 4 and 5 can lose or confuse values if they are wrong, and need a model of blobs in the simulator first.

## A node with room refused to make way

After the outside check, `an_old_state_makes_way_for_a_new_one_but_only_while_a_majority_has_that` failed once more. The node
kept its old state for good, although the new one would have fitted in its place. The rule asked for one and a half reserves to
be left afterwards, and by our arithmetic that disk was within a few segments of the limit. We did not log the exact figures. The
rule now asks for one reserve, which still leaves the node far from the level at which it stops taking entries. The test is
unchanged. It passed seven times of seven afterwards, which is too few to prove the cause.
