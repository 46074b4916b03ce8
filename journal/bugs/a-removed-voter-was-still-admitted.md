# After a move, a removed member's certificate still read and wrote

**Found by** a tester of standbys and promotion.

## How it showed

A voter of a successor was removed, started with `--standby-of`, and was served as root.

## The cause

Every voter of a successor has been admitted as a standby, and nothing ended that.

## The fix

`MemberRemove` first ends the admission of that name, and restores it if the removal is refused. The key may still take a seat that is added for it again.

## The tests

`a_voter_that_is_removed_is_no_longer_admitted_as_a_standby`, and the case `regions-removed-voter-is-still-admitted`.

## The cost

Such a removal takes one more write. A member that is removed and added again must be admitted again before the next move.
