# A node that stopped during many joins left their keys in a lock's queue

**Found by** the tester of the fixes of locks, as a lead: SIGTERM during 3,000 joins left 5 to 7 keys. Each held up the lock until its lease ended.

**Cause** A stopping node waited half a second for its calls. Joins of a long queue take longer, and their keys were put after that. A withdrawal that was refused as overload was not repeated either.

**Fix** The node waits up to 20 s for its contenders, which repeat such a withdrawal.

**Test** `a_node_that_stops_during_many_joins_leaves_none_of_their_keys`, which failed before the fix.

**Cost** A node with waiting contenders and no majority stops only once their withdrawals have timed out, after about 5 s.
