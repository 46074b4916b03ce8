# A node went on sending to a member whose authority it had dropped

**Found by** a tester of rights and certificates.

**How it showed.** A member that had kept its old certificate still heard its leader.

**Cause.** Only accepted connections were checked again when the authorities changed.

**Fix.** The connections that a node has dialled are checked in the same way.

**Test.** `a_node_stops_sending_to_a_member_whose_authority_it_has_dropped`.

**Cost.** None: the other direction already closed.
