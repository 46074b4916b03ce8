# A leader with a hung disk held up writes for 5 s

**Found by** a tester of the known bugs: `leaders-disk-hangs-beside-laggard`, which is its only test.

**Cause.** A lagging follower was needed for each commit, so no follower got ahead of the leader. It then stepped down only after the 4.8 s that a read of its log may take.

**Fix.** It steps down after 1.2 s without a commit or an fsync, if the others can elect a leader without it.
