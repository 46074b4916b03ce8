# A deposed leader skipped the check of rights

**Found by** a tester of the known issues.

**Cases.** `stale-leader-skips-rights-default`, `-1s` and `-5s`.

**How it showed.** After `auth enable`, a client without a login added a learner through the old leader, which was cut off.

**Cause.** A leader that heard from no majority within 1 s decided alone that users were off. The change then waited, and was forwarded to the new leader.

**Fix.** That shortcut is deleted. A change of the members or the leader always waits for a linearizable check of its caller, unless that has the operator's certificate. The leader that proposes the change does not check it again, so a revocation can still overtake a change whose request has already arrived.

**Test.** The cases, and `a_leader_without_a_majority_proposes_no_change_for_a_client_without_a_login`.

**Cost.** Without the operator's certificate, a leader that cannot serve a linearizable read takes no change of members.
