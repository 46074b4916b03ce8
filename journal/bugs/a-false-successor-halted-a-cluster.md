# A rehearsal, or a removed member, could halt a cluster for good

**Cases.** `squatter-halts-members`, `rehearsal-volume-halts-all`, `reused-address-halts-all` and `rehearsal-halts-absentee`.

**How it showed.** Sound nodes said that their cluster had been replaced, also after a restart, and no command could undo that. In the first case a removed machine had called
under the name of a future member. In the others, a rehearsal answered at an address that a node still took for a member's.

**Cause.** The fence remembered what it had found by name, and not by address. And it took every successor at a member's address for the real one, for ever.

**Fix.** A finding counts only at the member's address. Any successor there still stops a node, because a real one may spell its address differently. But the halt ends at a restart of the process without a reboot
if the successor has another address on record for that node, and by itself if the member turns out to have been removed. `recover --resume` lifts any other. In each case the node starts again, and dials
every member before it takes part.

**Tests.** The simulator's `rehearsals.rs`, `a_successor_stops_a_node_for_good_only_from_its_own_seat_at_the_members_address`, and `resuming_lifts_only_a_halt_for_a_successor_and_vouches_for_nothing`.
`a_halt_is_lifted_by_the_operator_and_returns_while_the_successor_answers` runs `recover --resume` on real nodes.
The four cases failed before the fix, and two of the scenarios were seen to fail with their mutants. The model's disks never change their address, and its seats are never removed, so it cannot express these.

**Cost.** The hello has two new fields, and the identity a new kind of halt.

## The fix let a real old majority serve

A real successor can have another address on record than the old nodes dial, because it has moved, or has a host name for an IP address. An old majority that had halted for it, whose processes were restarted, and that could then reach
none of its nodes, served again.

The halt now also lasts if the node that answered has the member's name, and its own command line gives the address on its record. A rehearsal's volume on a member's machine fails the second test, and a staging node the first.
`an_old_majority_stays_halted_for_a_successor_that_spells_its_addresses_differently` fails with the mutant `FenceByAddressAlone`. A rehearsal that has a member's name, and is made to listen at that member's address, now needs `recover --resume`.

**What no rule can fix.** A real successor with other names *and* other addresses, which yet answers at an old address, says just what the staging node of `reused-address-halts-all` does. In both, the old nodes
halt, that node then answers no more, and their processes are restarted. That case requires them to serve, and `an_old_majority_stays_halted_for_a_successor_with_other_names_and_addresses`, which is
expected to fail, requires them not to. A halt that always needs `recover --resume` would only swap which of the two fails. We keep the first: the runbook has the operator fence the old machines, and those
that had never met the successor would serve as well.
