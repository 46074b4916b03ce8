# 251: The commit in the ack mark is held back

[The patch](251-the-commit-in-the-ack-mark.patch) is for two losses: [a holder's unsaved commit](../bugs/a-holder-dropped-a-commit-that-it-had-not-saved.md), and [a sole voter's old last segment](../bugs/a-sole-voter-missed-an-old-last-segment.md).
Together with [decision 250](250-a-log-grows-without-a-leader.md), their cases passed. A tester then went back to the real version 0.1 and forward again 146 times, with no halt or loss.

By itself, it fails five of the simulator's 388 tests. They were not all understood, so it was left out.

| Test | What happens |
|---|---|
| `a_witness_halts_although_it_crashed_before_it_had_saved_its_identity`, and so `every_mutant_is_caught` | The patch widens it from four seeds to eight. In one of them, two damaged nodes never commit in a later term. Not traced |
| `nodes_stay_ready_while_they_are_idle_or_far_away_or_sync_slowly` | One more sync shifts the random numbers, and an append overtakes another, which no real connection allows |
| `nodes_that_are_too_far_apart_for_their_election_timeout_say_so` | It needs a corrected status, which is in the patch of 250 |
| `random_runs_with_large_deletes_keep_every_promise` | In seed 4049765, a sole voter with a damaged state ends no lease. Not traced |

The patch also runs `a_leader_keeps_the_only_copies_behind_an_entry_that_it_cannot_read` only without the new marks, which a reader judged weaker. The simulator never makes the copy of the mark, and the model has neither change.
