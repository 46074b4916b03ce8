# `recover` ignored the log that a node had emptied

**Cases** `recover-ignores-kept-values`.

**How it showed** C returned from an outage, and emptied its log to follow the leader's. The other two disks were lost before C had their state. The cluster that was
recovered from C lacked every write since C's last snapshot, although whole segments of them were still on its disk.

**Cause** The node kept only the large values of that log, for its peers. Keys, small values and deletes were dropped, and so was the list that makes segments readable.

**Fix** Before the reset, the node links the segments that its snapshot does not cover into `log/emptied`, with a list. It deletes them once a snapshot covers them.
`recover` continues a state with such a log if the node's own does not, also after the log has lost its identity. It salvages one that has lost its lists. What the node knew to be committed in its new log says nothing of
the emptied one, so the reported loss then begins at the snapshot.

**Tests** `a_log_that_was_emptied_to_follow_the_leader_still_continues_the_state` failed without the fix.
`an_emptied_log_outlasts_a_reset_and_a_power_loss_until_a_snapshot_covers_it` calls the new functions, so it cannot be run without them.

**Cost** A log's directory may have the new subdirectory `emptied`. While a node fetches a state, it holds on to every segment since its last snapshot, including the unused part of the last.
