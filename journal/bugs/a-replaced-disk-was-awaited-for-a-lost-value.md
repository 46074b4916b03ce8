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
A receiver keeps its own copy of a value that the donor lists without a hash, and the donors then fetch it from there.
A node that takes such a list from a peer also keeps its old blob file in `state/aside`, as the first one to find the damage did.

**Tests** In the store, `a_slot_that_every_other_member_has_lost_holds_up_no_new_disk` was an expected failure.
`a_volume_that_returns_keeps_and_supplies_a_value_whose_slot_the_others_have_lost` was seen to
fail with only the donors' half of the fix. `a_slot_is_not_given_up_while_its_last_copy_is_on_a_volume_that_is_not_mounted` required that the new disk waits, and now requires that it joins.

**Cost** That key gives `DATA_LOSS` until the old volume returns, where it gave `UNAVAILABLE`.

## A copy that nothing can vouch for

**How it showed** The last copy of such a value was in a state that did not open, in a log, or in data that was set aside. Its node did not catch up until the key was overwritten or deleted.
If that node was up when the others found their damage, they waited for it too, and so gave no transfer or backup.

**Cause** Without a hash that copy was not believed, and the installation would have deleted it.

**Fix** A copy in `damaged/` is believed like one in the live state, since the node applied it, and sets both aside when it leaves its cluster. Any other copy no longer keeps the
value from being called lost. After 10 s the receiver saves its bytes in `state/aside`, and goes on without it.

**Tests** `a_last_copy_outside_a_state_is_used_although_the_others_have_lost_its_slot` was an expected failure.
`a_last_copy_that_nothing_can_vouch_for_is_saved_for_the_operator_and_holds_up_no_transfer` failed without the fix.

**Cost** That key gives `DATA_LOSS`, where it could give `UNAVAILABLE`. If a node has several such copies, from different histories, it saves only one.

## A hash in the row

**Found by** a developer.

**How it showed** That saved copy was not served.

**Cause** A log may hold an entry that never committed, and what was set aside may be of another cluster. Either can have another value with the same id and length, and only the lost slots had this one's hash.

**Fix** A row has its value's hash too, so a list that is made from the rows is as good as one from the slots. A value that has a hash but has lost its slot used to stop its file's rewrite if no member had it.
It is now given up like one without a hash, unless part of that file cannot be read. The old file is kept in `state/aside` whenever that happens.

Testing this showed that one read of such a value kept a new disk waiting for the one that it replaced. The read put the value on record as missing, and that kept its file from being rewritten. A file with unsound slots is now always tried.

**Tests** `a_last_copy_that_was_set_aside_is_served_although_the_others_have_lost_its_slot` was an expected failure. `a_donor_that_has_lost_the_slot_of_a_value_that_the_others_have_lost_gives_its_state` and
`a_read_of_a_value_whose_slot_is_lost_keeps_no_new_disk_waiting` were seen to fail without their fixes. `a_copy_from_another_history_is_not_served_for_a_value_whose_slot_is_lost` guards against a wrong answer.

**Cost** Version 4 of the state, which earlier builds refuse, and version 9 of the peer protocol, since a mend copies a member's rows as they are. A row with a blob takes 8 more bytes, which do not compress: about 36 where we measured 28. Applying hashes each blob once more. Neither has been measured under load.

**What is still open** Rows that earlier builds wrote get no hash until their keys are put again, so for those the copy is still only saved
(`a_last_copy_that_was_set_aside_is_served_although_neither_slot_nor_row_has_its_hash`, an expected failure).

We tried believing a file that was set aside if a later value in it has the listed hash, as a receiver believes its own files. That test then passed, but a node served a wrong value in
`a_copy_from_a_history_that_differs_in_that_value_alone_is_not_served`. So the attempt was dropped, and that test stays.

No rule can always serve the right copy and refuse the wrong one. In those two tests every row and every intact slot is the same, and so is all that was set aside, apart from that value and the running hash.
Three things could tell them apart, but each may be gone, and none was built:

| Evidence | When it is gone | What it would take |
|---|---|---|
| The running hash of the state that was set aside | No member's log reaches back to that state, or only a log was set aside | A new request between members |
| What is left of the damaged slots, or the others' bytes at that place | A sector of slots is unreadable, since only they say where a value lies | A rule for how near is near enough |
| A hash that an upgrade adds to each old row | The slots were damaged before that upgrade | A join of all rows with all slots |
