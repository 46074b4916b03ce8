# A forced promotion by a user with the role `root` succeeded, and reported a refusal

**Found by** a tester of standbys and promotion.

## How it showed

The successor had a leader, but the command failed, and named neither the loss nor the members.

## The cause

A forced successor serves only root until the quarantine is released, so it refused the next order.

## The fix

Once the standbys are told to begin, the command reads the public status of one that refuses it.

## The tests

`a_user_with_the_role_root_is_told_of_the_cluster_that_it_has_forced`, and the case `regions-forced-by-the-role-root`.

## The cost

None.
