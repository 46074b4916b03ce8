# A crash brought back a deleted administrator

**Found by** a tester of rights and certificates.

**How it showed.** A node refused a deleted user, was killed, started alone, and gave that user a whole backup (`crash-brings-back-deleted-user`).

**Cause.** Without a majority it judged by its last snapshot, although its log had the deletion.

**Fix.** Until it has replayed its log, such a node judges logins and operators' calls by the policy at the end of that log. Requiring both the old and the new policy to agree was rejected: after a change of root's password, neither password would work.

**Test.** `a_node_without_a_majority_goes_by_the_rights_in_its_log`.

**Cost.** The first such call reads the log beyond the snapshot. A change of users that root asked for, and that never committed, counts there too. Changes beyond a damaged entry do not.
