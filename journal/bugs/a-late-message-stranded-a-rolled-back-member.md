# A late message from before its rollback stranded a member

**Cases.** Simulator seed 557031982, as of the commit "Take no late message from before a peer's rollback for lost time".

**How it showed.** A learner's disk was rolled back from its seventh open to its second. It never caught up, although the network had healed and it heard the leader.

**Cause.** A node ignores every message from a lower open of a disk than the highest that it has seen. A late message from the seventh open arrived after the leader had
witnessed the second. So the leader ignored the live process, and remembered nothing that would make it take a new id.

**Fix.** A lower open replaces the higher one once it echoes a status that was sent after the higher one's last message. Without a rollback, no process can do that.
The leader then forgets what that member has acknowledged, as after any restart. A disk that the node can expose is still ignored, and any other is unconfirmed, as if the late message had been lost.

**Tests.** `a_late_message_from_before_a_rollback_strands_no_member` was seen to fail with the mutant `KeepOutlivedOpen`, which switches the fix off.
`a_lower_open_is_the_latest_only_once_it_has_outlived_the_higher` tests a new function, and so was not seen to fail. The model does not count opens.

**Cost.** None.
