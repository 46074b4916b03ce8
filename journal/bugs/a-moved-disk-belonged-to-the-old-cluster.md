# After a move, a voter's disk was taken for the old cluster's

**Found by** a tester of standbys and promotion.

## How it showed

After a move and a crash, `recover` refused every sound disk. A voter that started without its log turned itself into a standby, and a region whose log volumes were mounted late never started again.

## The cause

A planned successor's state names the old cluster until its next snapshot. Five places judged whose a disk is, and only one knew that.

## The fix

`Membership::in_force` says it for the start, `recover`, `backup --local` and standbys: a last entry means the successor, if the state has gone beyond it or the disk has joined that.

## The tests

The mutant `StayInPredecessor`, `a_voter_that_is_killed_after_a_move_can_be_recovered`, `a_voter_that_loses_its_log_after_a_move_votes_again`, and the cases `regions-recover-*`, `regions-voter-loses-its-log-after-a-move` and `regions-log-volumes-mount-late-after-a-move`.

## The cost

None.
