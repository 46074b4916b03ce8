# A record of terms that started late passed every witness

**Cases.** `witness-meets-leader-killed-in-catch-up` and `witness-meets-leader-that-lost-its-log`.

**Found by** a tester of [the earlier fix](a-witness-took-a-checkpoint-without-a-comparison.md).

**How it showed.** Two disks were rolled back, and a slot was sold again. One node then lost its log, or was killed while it caught up, and later led. The only node with the first sales returned, took that leader's checkpoint, and raised no alarm.

**Cause.** Such a node's record of terms starts again where its log does, and stayed that short. Only a record that had overflowed counted as having forgotten anything.

**Fix.** A leader whose record does not reach back to a follower's last commit cannot pass that follower, for whatever reason. Each status says where the sender's record starts, and a member whose own leads up to that sends it.
The follower waits while a member that is up can complete the leader's record, and otherwise halts.

**Tests.** The simulator's `a_witness_halts_although_the_leader_once_lost_its_record` fails without the fix. `a_leader_that_once_lost_its_record_takes_in_a_follower_from_before_then` fails with the mutant `KeepShortRecord`.

**Cost.** A sound node halts, and needs `recover --rejoin`, if it is behind the log and from a term that no member remembers. Builds up to e089171 kept no record, so upgrade while no member is that far behind.
A status is up to 20 bytes longer.
