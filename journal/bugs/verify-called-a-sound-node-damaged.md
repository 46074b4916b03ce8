# `verify` called a sound node damaged

**Found by** a tester of the operator's tools, and again by a tester of the first fix.

**How it showed** A follower was stopped just as it began to fetch a state. `verify` said that it was damaged.

**Cause** Such a node's log begins beyond its state, as it would if the state were lost. `verify` told the two apart by an emptied log or by fetched files. A node that had stopped cleanly before
has no entries to keep, and its fetch makes its first file only later.

**Fix** The node creates `state/incoming` before it resets its log. This costs one sync of a directory.

**Tests** `verify-calls-a-sound-node-damaged` showed it by chance. `verify_calls_no_node_damaged_whose_fetch_has_yet_to_begin` holds the fetch back, and fails with the program from before the fix.
