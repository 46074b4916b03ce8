# A standby caught up slower than the writes

**Found by** a tester of the limits.

**How it showed.** After a stop of 10 s under 45 MB/s of writes, a standby got 14 to 41 MB/s, and fell further behind. A learner in its place was ready in 18 s.

**Cause.** Old log for a standby was paced as that for a watcher, which yields to slow commits down to 8 MiB/s.

**Fix.** Feeds have a class of their own, with the floor for catching up: 1.5 times the rate of the writes. All the standbys of a source share it. A floor for each would let 256 of them take a voter's disk.
Our first version kept that floor beside a member's catch-up, and `the_others_yield_to_a_member_but_keep_their_floors` failed. So it now lapses while transfers or a member's old log outrun the writes.

**Tests.** `a_standby_that_is_behind_is_fed_faster_than_the_writes_however_slow_the_commits_are`, and the case `standby-catches-up-slower-than-the-writes`.

**Cost.** While a standby catches up, its source's commits are slowed as by a member that does. Two that are behind at once on one busy source may still gain nothing.
