# Renewals stopped a cluster that had less than a segment free

**Fixed by [one account of the last room](../decisions/660-one-account-of-the-last-room.md).** Entries wait outside the log and leave room for a snapshot, and segments shrink with the room. The rest of this page describes earlier attempts.

The fix of b4a358d9 was undone. It came with [a floor](../decisions/275-a-floor-for-catching-up.md) that stopped deletes. The log's limit on a segment's growth (6783ed67) went with it. Only the price of a snapshot stays corrected.

**Found by** A tester, as a lead. A developer made it repeat.

**How it showed** Another program took all free space for 3 s, and with it seven eighths of each ballast (`heavy-renewals-on-taken-disks`). The nodes restarted until the ballast was gone, and then renewed nothing. Nearly all of their logs was garbage.

| Cause | Fix | Test |
|---|---|---|
| A snapshot was priced at its memtable, which has every version of a lease's row. It never seemed to fit | Only the last versions count | `a_snapshot_of_overwritten_rows_needs_room_only_for_their_last_versions` |
| The log frees only whole segments, and had no room to finish one | A segment without reserved space ends at a quarter of the free space | `a_log_that_is_truncated_goes_on_for_ever_in_less_room_than_a_segment` |
| The leader kept more log for a stuck follower than it had room for | A full leader keeps a quarter of its free space | `a_node_without_a_ration_takes_no_backlog_asks_for_none_and_keeps_none_for_others` |
| A follower with 5 MB free refused a state of 0.3 MB, to keep a quarter of its reserve | While puts are refused, a node that has lost that quarter leaves only 2 MiB | `a_node_of_a_full_cluster_fetches_a_small_state_and_takes_no_backlog_at_its_floor` |

The case was seen to fail first. The Rust tests were not run without their fixes.

**Cost** Small segments and more transfers on a full disk. A node may still stall for 10 s and restart, because the last eighth of the ballast is released only for that.

**Open at that time** The case still fails, since it allows one restart. Renewals went on in three runs of three, but in each some node restarted twice, and in two runs one then waited for room.
After a restart with 1 MiB free, the log can take that room before the first snapshot is due. A node that awaits a fetch can also fill its disk with the log that it follows.

We tried a snapshot every 100 ms in the last 2 MiB. One run of three passed, and one still left a node waiting. More snapshots now seemed to fail while the other program took the space, which also costs a restart, so we left that out.
A fix needs a flush that waits for room instead of failing the state, and appends that leave the room for a snapshot.

**Its two endings** In a later run, renewals went on, but two nodes restarted more than once. One had filled its disk with log three times without applying anything, and then waited for room to fetch a state.
No disk was at zero by then, which the pattern in `lists/timing` required. It now matches any failure of that one check. We tried no further fix.

`small-segments-through-power-cuts` may have the same cause. It passed in both of our later runs, so we have no trace of it.
