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
A rebuild still waits if the value's *slot* is damaged on both others, since nothing could vouch for a later copy.
