# The check before a move missed the members' rule on the names in certificates

**Found by** a tester of standbys and promotion.

## How it showed

The standbys' certificates had the names of old members. The old cluster ended, and the new voters refused each other.

## The cause

The standbys shook hands as standbys, for which a name in a certificate does not matter.

## The fix

Each applies the members' own check to every fellow's certificate, with the names that the successor will know.

## The tests

`standbys_whose_certificates_have_an_old_members_name_stop_nothing`, and the case `regions-move-with-names-that-members-refuse`.

## The cost

None.
