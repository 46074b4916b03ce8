# A lease's time ran while nothing committed

**Found by** the tester of the core: `lease-runs-while-disks-hang`, `lease-runs-while-the-only-disk-hangs` and `lease-ends-before-its-time-to-live`. Version 0.1 has the bug too.

**How it showed** The logs of a majority hung for 50 s, and the leader kept its seat. A lease of 100 s lost 11 s. A holder was told that it had 9 s left, and another client got its slot 0.1 s later.

**Cause** The leases' clock stopped 1 s after its row, but a command also sees rows that have not committed. Each `AdvanceClock` timed out after 5 s, and the next added another second. Reads saw only the committed row.
The simulator's scenario hung the disks for 8 s, which was too short for that to add up.

**Fix** The leader's stopwatch gives commands a time that stops 1 s after the last advance that has committed. The time for which it has stopped is never counted, so no lease can end earlier than before.

Two other fixes were considered, and not built. Holding back the next advance leaves the pending one and a further second, which is more than `LeaseTimeToLive` allows for. A ceiling on the row's value makes the clock
jump when the ceiling lifts, and so shortens a renewal that was evaluated just before.

**Test** `a_lease_loses_under_two_seconds_however_long_nothing_commits`, which fails with the mutant `CountTimeWithoutCommits`, and a unit test of the stopwatch.

**Cost** Leases end late once a commit takes over 0.5 s, because one advance must commit within a second of the evaluation of the one before. That used to begin at 1 s.
