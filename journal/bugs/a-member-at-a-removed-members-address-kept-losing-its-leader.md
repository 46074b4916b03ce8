# A new member at a removed member's address lost its leader five times a second

**Cases** `renamed-1-of-3`, `renamed-2-of-3`, `renamed-3-of-5`

**Found by** a tester of the core.

**How it showed** A member was removed, and its machine was added under another name. In a healthy cluster, 3 to 4% of the new member's readiness checks
failed, and so did as many calls that required a leader.

**Cause** The leader's command line still had the old name, so it dialled that address every 200 ms, found another name, and hung up. The new member took the end
of any connection from the leader for the loss of the leader.

**Fix** The end of a connection counts only if something has arrived on it. And a removed name is no longer dialled at an address that another member has taken.

**Tests** `only_the_end_of_a_connection_that_was_used_counts_as_a_loss` in `crates/server/src/peer/inbound.rs`, and
`a_removed_name_is_not_dialled_at_an_address_that_another_has_taken` in `crates/replica/src/cluster/status_exchange.rs`.

**Cost** If a connection breaks with its very first message on the way, the receiver is not told. A forwarded call then waits until it is overdue.
