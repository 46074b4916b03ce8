# A power cut as the standbys took their seats left a strict successor without a leader

**Found by** a tester of standbys and promotion.

## How it showed

All disks were whole and all nodes were back, but "an acknowledged write may exist on no disk any more".

## The cause

A standby's log is relaxed, and got a strict voter's identity while it was open. Found so, it might have lost anything in its term.

## The fix

The standby closes its log, and then writes the identity with the log open in the cluster's mode.

## The tests

`a_standbys_log_gets_its_identity_in_its_clusters_mode`, and the cases `regions-power-cut-at-the-seat-*`.

## The cost

The pause of a move has one more opening of the log.
