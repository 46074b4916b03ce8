# A promotion waited for ever for a standby whose sources could not help it

**Found by** the simulator of promotions.

## How it showed

The command said "0 has got to revision 21 of 22" until its timeout. In seed 2,383 it waited for a standby whose fetch had failed with the region.

## The cause

The furthest standby had chosen a fellow that was behind it, and kept that link when the leader was lost. The fellow saw its own name in that route, and would not take the entry. A standby that had a source without a leader also never fetched from another such source. And one that had begun a fetch took no order, although its own state was sound.

## The fix

A standby gives up a source that is behind it and has no leader. It fetches from a source without a leader if its own has none either. An order takes it back to its own state once a fetch has had no source for 10 s.

## The tests

`a_promotion_can_be_finished_wherever_the_command_and_its_standbys_are_killed`, and `a_standby_whose_fetch_is_lost_with_the_region_is_promoted`.

## The cost

None.
