# A slot that was damaged on every member stopped all transfers and backups

**Cases** None. It was found by reading, and decision 64 admits it.

**How it showed** With one flipped bit in the same slot on every member, or on the only one, no node could list its values again.

**Cause** Slots were rebuilt only from a peer's list.

**Fix** If every member answers that it cannot list them, and no disk has given an I/O error, the node finds the ids in its rows. It fetches
each such value if any member has it, and otherwise records it as lost. It keeps links to the old blob file in `state/aside`.
A member that is behind is waited for, unless it is itself waiting for a state.

**Tests** `a_slot_that_is_damaged_on_every_member_costs_only_its_own_value` and `a_slot_that_every_node_has_lost_holds_up_no_transfer` were seen
to fail without the fix. So was `the_only_donor_repairs_a_slot_although_the_others_have_failed_and_are_behind`.

**Cost** That repair reads all rows once. The status names the directory `aside` only after the next start, and until then only the log does.
