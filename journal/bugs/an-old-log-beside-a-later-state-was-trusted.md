# An old log beside a later state was trusted

**Found by** a tester of the safety rules.

**How it showed** The logs had volumes of their own, which came back from snapshots. Each node made its log follow its state, and served. The sales after the states' last snapshots were sold again, with no alarm.

**Cause** A start took any state that was ahead of its log for a fetched one.

**Fix** A node saves the index of a checkpoint before it installs that. After a reboot, a state that is ahead of the log at any other index puts the node in doubt up to the end of its term.

**Tests** `old-log-beside-a-later-state-of-one` and `-of-three`, and `logs_that_end_before_their_states_elect_no_leader`.

**Cost** One more save for each checkpoint. A node that loses power just as it installs one may be in doubt without need, until a leader has brought it up to date.
