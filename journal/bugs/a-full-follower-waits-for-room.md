# A full follower does not get the deletes that would free it

**This is open.** `a_follower_that_missed_the_deletes_gets_its_space_back_unaided` is an expected failure.

**Found by** a review of the tests that had spared the system.

**How it shows** A follower's disk fills while the others have room. Keys are then deleted, but it stays full, says how much room it needs, and waits for that. It loses nothing, and the others serve.

**Cause** It takes no entries, and the deletes come behind puts that cannot fit. It fetches a state only once the leader's log no longer reaches back to its own.

**Why it is not fixed** Asking for a state sooner would not be enough. A node stops taking entries with a quarter of its reserve left, and a fetch must leave that same quarter free, so
none would fit. The fetch would have to use the room that is kept for a restart, and a node whose log is sound would have to give it up for a checkpoint. That was not built.
