# A member that was removed, and added again at another address under its name, never joined

**Cases** `readd-at-new-address`, `member-moves-to-new-machine`

**Found by** a tester of the core, and a tester of the operator's tools. A developer found the two relatives.

**How it showed** The operator changed a member's address in the documented way. Its seat stayed vacant, and the new node advised restoring a backup.

**Cause** An address in `--initial-cluster` overrode every other. The members went on dialling the removed seat, and a caller is heard only if it also answers at
its name's address. Two relatives had the same effect. A removed node that was left running kept its name by calling. And a member whose disk
was replaced later had only its old command line to go by.

**Fix** The membership records the name and address of each removed seat. Such an entry on the command line is ignored while the name has another seat, or any seat is
vacant. Meanwhile a removed node is called back only until it knows of its removal. An empty disk takes that record from the nodes on its command
line. Any other address on the command line still overrides the seat's, because proxies and copies of a cluster rely on that.

**Tests** `a_member_is_added_again_under_its_name_at_another_address` in `crates/cli/tests/e2e/members.rs`, and three unit tests in `status_exchange.rs`. The
simulator gives each name one address, so it cannot show this.

**Cost** Each status grows by up to 2 KiB of former seats. They are stored among the former names, so no format changes its version. A seat that an earlier
release removed is not on record. While a seat is vacant, a removed node that has lost its disk is not told that it was removed.

## The fix kept out a member that returned to its old address

A reviewer found this with the simulator's seed 17965. Any vacancy made the members stop dialling a removed name, also one at that name's old address. If the new node's command line
named no present member, nobody called anybody. The entry now stands while a seat is vacant at its address.
`a_removed_name_is_still_dialled_while_a_seat_is_vacant_at_its_old_address` fails without that.

## The old machine was never told

A tester of the fixes found this (`removed-returns-after-move`). A member that was down while it was moved came back, was refused as a copy, and pointed to the recovery from a disaster. A node without
a majority now gives that refusal as its reason. `a_member_that_was_moved_while_it_was_down_is_told_when_it_returns` in `crates/cli/tests/e2e/members.rs` shows it.

## Every other name had moved

A node whose disk was then replaced did not rejoin (`wipe-after-all-others-moved`), since the members called it under names that did not answer at the addresses that it knew.
It now takes their [invitation](a-new-node-calls-only-removed-members.md).
