# By the guide, a buyer was refused and then booked

**Cases** `refused-buyer-is-booked-later`

**Found by** a tester of the clients.

**How it showed** Ada's claim timed out at a paused node, and its retry said "taken". The holder cancelled, the node resumed, and the first attempt booked the slot.

**Cause** A claim that fails writes nothing, so only a retry that succeeds disarmed the first attempt. "Out of bounds" had the same gap. The guide also opened a capacity with a plain put, and sold with a bare `Add`.

**Fix** In the guide and both examples, an order is decided by the write that creates its key: the claim, or the write that closes it before the buyer is told no. `examples/sales.py` now also takes several endpoints, and outlasts a broken stream.

**Tests** `by_the_guide_a_buyer_who_was_told_no_is_never_booked` pastes the guide's own commands. `the_booking_example_never_books_a_buyer_whom_it_has_refused` and `the_sales_example_never_sells_to_a_buyer_whom_it_has_refused` hold a request back, and lose its cancellation.

**Cost** A key for each order, and a write for each refusal.
