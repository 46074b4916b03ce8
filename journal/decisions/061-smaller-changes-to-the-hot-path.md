# 61. Smaller changes to the hot path

This entry was written afterwards, from the commits and the code. **The detailed logs of the intermediate runs were lost.** The figures here are those of
the commit messages and the comments, and [decision 58](058-one-loop.md#the-result) has those of the whole rebuild.

## Small messages rode along, and no longer do

A round wrote to both of a peer's connections. Acknowledgements, announcements, answers and the messages of a read now share the write to the bulk connection, if
one is about to be made (`aa833da1`). They stay off it for a second after it has been full. Nothing that tells a node that another is alive, or measures it, rides
along. The simulator lets such messages take either connection (`463721f5`).

We did not time this alone at first. It turned out to gain nothing that we could measure, and it made reads on full links four times slower. A socket's
buffer holds a quarter of a second of such a link before it counts as full, and a read's messages waited in it. `21a06c48` has the switch that these runs used.

| What rides along | CPU for each `harbor` write, µs, in four runs | Read p99 on full links of 500 Mbit/s, ms | p99 of admitted writes under lasting overload, ms |
|---|---|---|---|
| All of these messages | 183, 191, 190; 219 | 242 | 43.5 |
| Acknowledgements and announcements | 192, 187, 190; 221 | 58 | 22.8 |
| **Nothing** | 195, 192, 190; 221 | 57 | 23.6 |

The fourth run was on another machine, and the last two columns are single runs on a busy one. The mechanism has been removed.

## Who writes to a peer

A busy bulk connection used to move to the sender thread at 24 MB/s, and back at 12 MB/s. Each peer's task now stays on that thread (`aa833da1`). The driver writes
the messages of a round itself while at most 16 KiB are waiting, which saves a hand-off. It leaves more to the sender, because copying every entry to four followers would
take a quarter of the time of a leader's driver.

## One thread for the log, and the ack mark's timer

The aim was that one thread writes and syncs the log. In strict mode the writer already called fsync itself. But the syncer's thread kept the ack mark's timer, and woke
every 2 ms only to find that the last fsync had carried the mark. The writer now keeps that timer (`b0b9356a`). No figure survives for the gain.

The syncer's thread remains for relaxed mode, in which the writer must not wait for an fsync, and for a backlog of 256 KiB or more. Otherwise it sleeps.

## Batches of 200 entries

We first gave the store [one batch for each tick](057-recent-rows.md). The applier then ran for over 3 ms at once, and any thread that the kernel had queued on the same
core waited as long. That raised the p99 of writes from 6.2 to 8.2 ms, and that of reads from 2.8 to 4.4 ms. A batch is now due at 200 entries, which take
the store about a millisecond (`921df0fe`).

## Short time slices

On a virtual machine, Linux often queued a waking thread behind a background one for that one's slice of 3 ms, although other cores were idle. From version 6.12 on, the
thread with the shorter slice goes first. So the driver, the threads that it starts, the client threads, the sender and the log's writer ask for slices of 0.3 ms
(`25158b46`). That needs no privilege, and does not change their share of the CPU. It took about 0.4 ms off the p99 at 40,000 writes/s. In the runs of
[decision 58](058-one-loop.md#the-result), the slices were still set from outside the process.

## The switches

`f62b2dd0` has these switches, and `b3f62d15` removes them. The figures of those that changed nothing in the code are lost.

| Switch | What it set | Outcome |
|---|---|---|
| `TM_BATCH` | The most entries in a batch for the store | 200 |
| `TM_MARK` | Which thread keeps the ack mark's timer | The writer, in strict mode |
| `TM_GEN` | The size of a generation of recent rows | Unchanged |
| `TM_UNPACED`, `TM_APPENDS` | The [pacing of appends](049-paced-appends-and-relays.md) | Unchanged |
| `TM_ROUNDS` | The [rounds of reads](044-one-round-trip-reads.md) in a round trip | Unchanged |
| `TM_INLINE` | The largest round that the driver writes itself | Unchanged |
| `TM_TICK` | The least time between a follower's rounds | Not kept |
| `TM_WRITTEN` | Whether the log's `Written` notice reaches the driver | Unchanged |
