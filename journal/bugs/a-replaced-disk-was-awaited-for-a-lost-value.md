# A rebuild waited for the very disk that it was replacing

**Cases** `rebuild-past-lost-value`. `last-copy-on-unmounted-volume` guards against the fix that was undone.

**How it showed** One of three disks was replaced while one value was corrupt on both others. The new disk did not catch up until that key was overwritten.

**Cause** A transfer went on only without values that were lost, and a value is lost only once every member has answered. The old disk stays a member until its
successor has caught up, and can never answer.

**The fix that was undone** A member that answered at its address with another disk counted as having no copy. But a volume that is not mounted looks the same.
If the others' slots were damaged, they recorded the value as lost without its hash, and the volume's node later replaced its good copy with theirs.

**Fix** After 10 s a node goes on without such a value. It keeps the value's hash, records it as missing and not as lost, and asks the members for it as the donors do.
It first looks on its own disk, and does not go on while a copy there cannot be read.

The new disk then takes the old one's seat, and the value becomes lost. A lost value is still sought, so a node now also offers the values of the states that it
has set aside. If the old volume returns, its node joins again and supplies the value, which the others check against their hash.

A rebuild also waited if each of the two others had lost a *different* slot, since neither believed the other's list until the old disk had answered. They now do not
await a replaced disk for that. It still keeps a value from being called lost.

**Tests** `a_disk_is_replaced_although_each_other_member_has_lost_a_different_slot` was seen to fail without that. `a_transfer_goes_on_without_a_value_that_a_silent_member_may_have_and_finds_it_later` and `a_transfer_keeps_the_receivers_own_copy_of_a_value_that_the_donor_lacks`
in the store, and `a_new_disk_joins_without_a_value_that_only_the_old_one_has_and_that_still_supplies_it` in `cli/tests/e2e/repair.rs`, were seen to fail without the fix.
`a_slot_is_not_given_up_while_its_last_copy_is_on_a_volume_that_is_not_mounted` passes either way. It is there for the fix that was undone.

**Cost** From the change of seats until the old volume returns, a read of that key gives `DATA_LOSS` although the volume has it.

## A slot that is damaged on both others

**How it showed** The new disk logged `it cannot list its values` until the old disk was back, or its member was removed.

**Cause** The donors list such a value from their rows, without its hash, but did so only once the old disk had answered.

**Fix** For a value without a hash they do not await a replaced disk. That alone is the fix that was undone, so its harm is now removed where it arose.
A receiver keeps its own copy of a value that the donor lists without a hash, and the donors then fetch it from there. If its copy is outside its state, so that nothing
vouches for it, it installs nothing. A node that takes such a list from a peer also keeps its old blob file in `state/aside`, as the first one to find the damage did.

**Tests** In the store, `a_slot_that_every_other_member_has_lost_holds_up_no_new_disk` was an expected failure.
`a_volume_that_returns_keeps_and_supplies_a_value_whose_slot_the_others_have_lost` and `no_state_is_installed_over_a_last_copy_that_no_slot_can_vouch_for` were seen to
fail with only the donors' half of the fix. `a_slot_is_not_given_up_while_its_last_copy_is_on_a_volume_that_is_not_mounted` required that the new disk waits, and now requires that it joins.

**Cost** That key gives `DATA_LOSS` until the old volume returns, where it gave `UNAVAILABLE`. If that volume has the value only in a log, in a state that does not open or in one that was
set aside, its node can wait until the key is overwritten or deleted.
A copy in a state that does not open [is used](a-fetch-replaced-a-good-value-by-a-hole.md) if a later slot of its file agrees with the donors.
