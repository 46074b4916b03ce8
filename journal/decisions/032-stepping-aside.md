# 32. A node that cannot do its work steps aside

## A state that hangs

**The problem.** With the state on a disk of its own, we hung that disk under the leader (the story `hung-state`). The
leader went on sending heartbeats, and after 120 s it still led and had not said that anything was wrong. Only the log's
flushes were watched.

**How to notice.** Three ways were considered, and only the last was built.

- A probe that writes and syncs a file under the state. It costs a sync on every idle node, and says nothing about a
  read that hangs on one bad file.
- The distance between the commit index and the applied index. It misses reads, and is also large during a healthy replay.
- A watchdog on the operations themselves. It costs two relaxed stores for each. It counts the driver's ticks and not
  the clock, or every node that had been paused would wake up stalled.

A hung disk that nothing touches is not noticed, and does no harm until something does.

**Flapping.** Only the leader reads the state for writes, so with slow disks everywhere each node looks well as soon as it
has handed over. A node is therefore on probation for five minutes after a stall. In the simulator, 20 stalls of whoever
leads then cause at most four changes of leader.

**The driver's read from memory had to go.** A `Get` that is limited to the block cache still takes RocksDB's mutex after
each flush or compaction, and so does dropping the last reference to a snapshot. RocksDB writes its own message log and
lists its directory under that mutex. This is from reading the code; we did not catch the driver there. The price is the
gain that was [measured for it](021-speed-flush.md#a-quiet-node-reads-on-the-driver): about 0.12 ms of the p50 at 100 writes/s
on one kind of VM, and nothing that could be seen on the other. It has not been measured again.

**A relative.** The log looked for spent files in the state's directory, so a hung state could hang the log. It now looks
only if both are on one file system.

## A full disk

**The problem.** A node exited on `ENOSPC` and could not start again, so no key could be deleted to make room.

**Who decides.** etcd commits an alarm through Raft, and one full member then stops all puts until an operator disarms it.
We put each node's level in its reports, and refuse puts only while no majority has room. That needs no disk space and no
operator, and one full follower costs only that follower.

**Three lines of defence, because each has a hole.** The reserve does nothing against another program. The ballast can be
taken by that program too, so it is released by halves. What is left is a write that really fails. RocksDB can resume after
a failed flush, but we run it without a write-ahead log and with a listener that must not be skipped, and recovery from a
crash is the path that all our tests exercise. So the node restarts in place, once a trial write has succeeded. It costs
the node's open connections.

**Deletes free nothing by themselves.** A value's space returns only after a snapshot, a trim of the log that shares its
file, and a collection. A short value's space returns only after a compaction, which RocksDB starts only in answer to
writes. So a node that is near its reserve does all four, and the reserve includes room for a compaction's output.

**Under load.** Five nodes took 8,000 writes/s on one shared 900 MB tmpfs, with 4 MiB segments. Puts were refused at
148 MB of state a node. Four seconds after every key was deleted, 775 MB were free. Then `dd` filled the disk under load: one
node restarted in place, reads and deletes were served, and the load generator found no wrong answer.

Our first version stopped reclaiming as soon as the reserve was out of sight, and ended the alarm at an eighth of the reserve
above it. On 640 MB ext4 disks with 64 MiB segments, up to 305 MB of garbage then stayed after every key was deleted, and the
alarm came and went every two seconds. Reclaiming now goes on for 30 s, and the margin is a half.

**Not built.** A node that is too far behind, and has no room for a second copy of the state, could discard its own. We
leave that to the operator: the stale copy may be the last one.
