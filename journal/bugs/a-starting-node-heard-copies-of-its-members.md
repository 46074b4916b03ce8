# A starting node heard copies of its members

**Case.** `clone-heard-at-start-loses-sales`.

**Found by** a tester of other fixes.

**How it showed.** Copies of A, B and C ran as a staging cluster, had removed D and E, and still dialled them. The real D was restarted. In about one start in ten it took the copies' membership, and spread it.
B and C, two of five, then elected a leader and sold a slot again. No disk had any fault.

**Cause.** A caller is heard only if it answers at its name's address, unless that name is not being dialled. But a node listened before it had begun to dial. A name that a new membership brings had the same gap, until the next tick.

**Fix.** Each batch of messages says whether its caller was checked. The driver drops an unchecked one if the replica has an address for that name by then.

**Test.** `a_copy_is_heard_only_while_its_name_has_no_address` tests the rule. Only the case tests that the driver applies it, since the gap lasts a few milliseconds.

A tester of that fix found a second way in, `copy-of-new-member-sells-twice`. A copy of a member that D did not know yet was called back at its own address, and still counted as checked once D had learnt the member's.
So a batch now names the address at which its caller answered, and that must be the replica's. `a_copy_that_was_called_back_as_an_outsider_does_not_pass_for_the_member` tests it.

**Cost.** A starting node may drop a member's first status.
