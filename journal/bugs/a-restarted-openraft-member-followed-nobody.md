# A restarted openraft member followed nobody beside version 0.1

**Found by** a tester of the library, in a rolling upgrade.

**How it showed** Of three members of version 0.1, C was restarted with a gate, and B stopped. A and C took no write. C did not follow beside hosts with the first gate either.

**Cause** Since [the fix for moves](the-adapters-believed-the-original-of-a-move.md), each restart waited for the testimonies of a majority. Version 0.1 gives none, and those of the first gate lacked fields that had no default.

**Fix** [The member takes part on probation](../decisions/325-a-restarted-openraft-member-is-on-probation.md), and those fields have defaults.

**Tests** `restarted_member_follows_and_votes_until_it_meets_the_term_of_a_move`, `restarted_member_is_elected_although_nobody_answers_its_gate` and `testimony_of_the_first_gates_is_understood`. The other two in `unanswered.rs` check that the loss stays closed.
The tester's script passes on processes of version 0.1 and of this one, and fails without the fix.

**Cost** See the decision. A member that has rebooted or moved still needs `Gate::vouch_for_disk` beside version 0.1.
