# A standby halted for its own cluster's successor

**Found by** a tester of standbys and promotion.

## How it showed

One had missed a move and the move back. Another had followed through a move, and then lost its state. Both said "belongs to another cluster". The simulator found a third, which had taken the successor's first entries and not yet applied them.

## The cause

A source named only its latest predecessor. And the file `STANDBY` got the cluster's id only at a start or a fetch.

## The fix

A source also names its earlier predecessors and its losses, to standbys whose program has version 13. The file is saved whenever the cluster changes, and a standby without a state passes over a source that has no leader. A standby that has joined a successor which has since been replaced is free again. None halts for another cluster before it has applied its own log.

## The tests

`a_standby_follows_although_it_loses_its_state_after_a_move_or_misses_two`, and the cases `regions-standby-*`.

## The cost

One new message.
