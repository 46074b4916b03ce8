# 251: The ack mark carries the commit

**Problem.** The commit index was saved only with the identity, every 2.1 s. So [the last holder of a write](../bugs/a-holder-dropped-a-commit-that-it-had-not-saved.md) took it for uncommitted after a crash, and let a rolled-back majority overwrite it.

**Decision.** The block that each fsync writes anyway also names the last commit. An idle log writes one more. The same change lets the server suspend the copy of the mark only while it has [other voters to ask](../bugs/a-sole-voter-missed-an-old-last-segment.md).
Saving the identity at each commit would have cost a rename and two more fsyncs. That was not built.

A tester went back to the real version 0.1 and forward again 146 times, with no halt or loss.

**What went wrong.** The change was held back at first, because it failed five of the simulator's tests. One more sync shifts all random numbers, so the old seeds met new cases. None was a fault of the change.

| Test | What happened |
|---|---|
| `a_witness_halts_although_it_crashed_before_it_had_saved_its_identity`, and so `every_mutant_is_caught` | Two disks were rolled back within a microsecond. A status that was still on its way then rightly exposed one of them, which spoiled the set-up |
| `nodes_stay_ready_while_they_are_idle_or_far_away_or_sync_slowly` | An append overtook another, which no real connection allows |
| `nodes_that_are_too_far_apart_for_their_election_timeout_say_so` | A real bug: a far node that was catching up did not name `--election-timeout`. It now does |
| `random_runs_with_large_deletes_keep_every_promise` | In seed 4049765, a sole voter found its state damaged only in the last stage of the healing, which had no excuse for that |

**Limits.** The simulator never makes the copy of the mark. The model has no witness that halts, so it has neither change. A quarter of the seeds, and four scenarios, also run without commits in the marks, as version 0.1 writes them.
