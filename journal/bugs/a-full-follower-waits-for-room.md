# A full follower does not get the deletes that would free it

**Test** `a_follower_that_missed_the_deletes_gets_its_space_back_unaided`.

**Found by** a review of the tests that had spared the system.

**How it shows** A follower's disk fills while the others have room. Keys are then deleted, but it stays full, says how much room it needs, and waits for that. It loses nothing, and the others serve.

**Cause** It takes no entries, and the deletes come behind puts that cannot fit. It fetches a state only once the leader's log no longer reaches back to its own.

**Fix** A full follower already asks its leader how large the state is. If that is smaller than its own by half a reserve, and what it lacks would fit with half of its ballast, its status says that it *wants the state*.
The leader then treats it as behind the log. So it gives up its log under the existing rule (`safe_to_skip`), and fetches like any such follower. The ballast makes the room.

The first version never asked, because deletes show in a state's size only after a snapshot, and the idle leader took none. A leader with ample room now takes one every 1.2 s while a member is full.

**Limit** A follower still waits if the live values that it has missed do not fit beside its old ones.
