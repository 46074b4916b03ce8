# A leader that was removed or moved failed calls that took effect

**Cases** `removed-leader-leaves-its-writes-unknown`, `reports4-leader-updates-its-own-address`

**Found by** a tester of the path of writes, and a tester who tried the troubles of other systems.

**How it showed** At its removal, the leader's own clients' last writes ended as `UNKNOWN` after 5.1 s. `member update` of the leader failed 18 times of 18, although the seat had moved.

**Cause** It proposed writes behind its own removal, and heard of no later commit. After its own move, the others stopped calling it before it had heard that they had adopted the change.

**Fix** It proposes nothing behind its own removal. It hands over before its seat moves, and its successor makes the change.

**Tests** `a_leader_that_removes_itself_knows_the_outcome_of_each_write_of_its_clients`, `a_leader_that_is_told_to_move_its_own_seat_has_a_successor_do_that`

**Cost** Writes wait for the removal's commit. A move of the leader that is then refused has cost an election.
