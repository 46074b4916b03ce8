# A full node used up the room for its vote, and a reboot then stopped the cluster

**Fixed by [one account of the last room](../decisions/660-one-account-of-the-last-room.md).** A node accepts no entry that its log could not write. `overwrites-take-the-room-for-a-vote` was seen to fail first. The rest of this page describes earlier attempts.

The fix of b4a358d9 was undone. A tester showed that a follower at its floor took no backlog although that fitted, so a full cluster with one member down served no delete.

**Cases** `full-disk-restart-reboot`, `full-disk-reboot-reboot`, `full-disk-stall-reboot`

**Found by** a tester of the fixes.

**How it showed** One disk of three was nearly full, and had missed 150 MB. Another member was down or stalled for 2 s, and returned. After the leader's next reboot, no leader
was elected until the operator made room, although two disks were sound and level.

**Cause** A full node took entries whenever the others could not commit without it, also if it was too far behind to help. Within a second it had used its free space and its ballast,
and its log could record no vote. An election after a reboot needs all three.

**Fix** A full node already asks the leader how much log it has missed. It now takes no entries while that exceeds its free space, half of its ballast and one segment.

**Tests** `a_full_node_that_cannot_catch_up_keeps_the_room_to_vote` in `crates/cli/tests/e2e/full_disk.rs`, and a unit test in `fitness.rs`. The simulator's disks have no size, so it cannot show this.

**Cost** Such a node waits for room even if the deletes among those entries might have freed enough in time.

## The last stretch

A tester of the fixes found a wider gap. `full-disk-last-stretch` showed it in about one run of five. A trace of the full node showed these steps:

1. The node stays out only with less than a quarter of its reserve free. Each time that it has collected some garbage, it takes entries again, so its backlog shrinks in steps.
2. The last entries arrive in a burst: up to 20 MB between two ticks, with 8 to 20 MB free. The disk is full before it has been measured again.
3. The state then fails for lack of space. The ballast is released so that the node can restart, and is used up too.

Two fixes were tried, and the case still failed with each. One kept the leader's answer for as long as the `NOSPACE` alarm lasts. The other also left the ballast out of the room.

A node that has raised the alarm now takes at most a sixteenth of its free space of a backlog in each tick. On a busy machine, the case failed in six runs of six before that, and passed in six of six after.

## The floor

The leader counts in whole segments, and a process may be needed before the leader has answered. So a backlog could still take all the ballast, as `backlog-takes-the-room-for-a-vote` showed before the fix.
A node now [takes no backlog at its floor](../decisions/275-a-floor-for-catching-up.md), which it measures by itself. Unit tests in `fitness.rs` and `space/mod.rs` cover the rule, and only the case covers the measurement.
Entries that have yet to commit, such as deletes, may still go below the floor.

## A floor only for a backlog that cannot fit

The leader's count leaves out its open segment, and the node allows a segment more, so 100 MB passed for a backlog that fits in 2 MiB.
The leader also says how many bytes of live values the node lacks, which is never more than the missed log. At its floor, a node now takes no entries if those exceed its free space, all its ballast and what its log has reserved.
Deletes count for nothing in that, so `floor-stops-deletes-2` and `floor-counts-the-memtable`, which undid the first floor, pass.

`backlog-takes-the-room-for-a-vote` failed in its one run before, and passed five runs of five after. A first form, which ignored the log's reserved space, passed 15 of 16.
In the other run the two sound nodes served, but the full one had run out of room during the set-up, and restarted twice. `a_node_at_its_floor_refuses_a_backlog_only_if_that_cannot_fit` covers the rule, and was not run without it.

**Open at that time** A backlog of overwrites, short values or deletes has few live bytes, and still passes. So do entries that arrive before the leader's answer. The case stays listed.

`full-disk-last-stretch` once failed on a busy machine, where a node ran out of room. It passed in four more runs, on three builds, so we could not trace that.

**Can it refuse deletes that would fit?** A reader suspected so, and we could not make it. By the code, the leader's figure is no strict lower bound: it spreads the bytes of a blob file evenly over that file's entries.
So it is too high if the node has most of one file's values, and has missed many short entries before that file's last value. The error is less than one file, and the log's spare segments usually cover it.
We gave a needed follower 2 to 3 MiB, no ballast and no spare segment, and let it miss 2,000 to 13,000 deletes behind 11 to 180 MB of values. In all eight variants it served a delete within 2.4 s, so the rule is unchanged.
We did not confirm that any of them had such a file, although two ended the backlog with a value for that purpose.
