# A node that had lost a slot believed a single peer

**Cases** None. It was found by reading, and decision 64 admits it.

**How it showed** In a test, a node whose slot was damaged served the value that one peer with bad memory had sent. It also rebuilt its slots
from the list of one peer that had applied another entry.

**Cause** Without a checksum of its own, the node took the first answer of the right length.

**Fix** It believes a value or a list of slots once two peers agree on it, or if every member has answered and only one has it.

**Tests** `a_node_that_has_lost_a_slot_believes_no_peer_alone_while_another_could_answer` and
`slots_are_not_rebuilt_from_the_list_of_one_peer_that_has_applied_another_value` were seen to fail without the fix.

**Cost** With one of three members down, a node cannot read or repair a value whose slot it has lost, until that member returns.
