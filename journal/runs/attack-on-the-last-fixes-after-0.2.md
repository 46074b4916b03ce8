# A last round on the fixes after 0.2

It covered the last changes to promotions, to the archive, and to a disk's lease, and read the tests that they changed.

## Finds

| Find | Case | State |
|---|---|---|
| The first member of a cluster that had grown from one voter held no lease in its log (29050029). Frozen for five minutes beside an adopted copy, woken with a hung disk and restarted, it **sold a slot twice.** A restored cluster's seed also begins as the only voter. | `first-member-of-a-grown-cluster-outlasts-its-lease` | It failed twice, and passes if that member is restarted after the growth. It is [fixed](../bugs/a-grown-clusters-first-member-held-no-lease.md). |
| A leader whose clock is an hour fast leads for a second. `export --until` then refuses later times under a right leader, by the code for that whole hour (b75cbdaf). A revision still works. The manual refuses only times that both clocks have shown. | `archive-time-after-a-brief-fast-leader` | Open. It failed twice, and passes disarmed and with 5ba7ec97. |

## What held

Each ran once, on real processes.

- Exports at 50 times, through killed, paused and moved leaders, two backups and a planned move, under sales. None was refused, and none had a later write. Two lacked up to 0.28 s, which the manual allows at an election; we did not check that they lay at one.
- A forced promotion beside a leaderless survivor, with one standby behind and one just suspended. Then a power cut of all its voters, a second forced promotion and a planned one, with a left-out standby following throughout.
- A standby that had fetched its state became the only voter, planned and forced, strict and relaxed, and served after a power cut.
- Nodes that were killed early in a start went back to 5ba7ec97.
- Ten backups into a live archive that keeps 6 s, beside a paused member. It verified afterwards.
- Clusters with an `election-timeout` of 30 s and 60 s did not lapse in about four and five minutes. That is too short to rule out a lapse from the new limit of 10 s on an answer's age.

## Verdicts on changed tests

These come from reading. No Rust test was run.

| Test | Verdict |
|---|---|
| The simulator's `regions`, for `rivals` | Stricter on the whole, with as many seeds, and 7a734cb3 takes its last excuse away. **Weaker in one point:** `rivals` ran the same command again even after a successor had won, and required its success. `finish_as_documented` runs none once a successor serves, and passes a last command that fails while one does. It still requires that every standby joins or follows. |
| Its check that no winner halts for a loser | Gone from the random runs, but for the archive's claim. The scenario of `AnnounceUnservedSuccessor` has the rest, for one order of events. |
| `a_slow_planned_run_lifts_no_hold_of_a_forced_one` | Rightly gone with its rule. |
| The mutants of `regions` | Random runs must catch them within fewer seeds, which is stricter. Three that had to end in "two successors serve" may now end in any error, which is **slightly weaker.** |
| The mutant `FollowUnservedSuccessor` | Deleted in d08b306a, and not listed. Its rule is now in the server, and the simulator has its own copy of that. Only `a_forced_successor_of_one_voter_is_left_behind_*` tests the real one. |
| `the_winner_refuses_the_late_order_of_a_loser` | **Weaker,** as the journal says. The simulator calls `check_addressee` itself, so its mutant does not show that the server does. |
| The model's `CannotFinish` | As strict without a leader, and new beside one. |
| The model's `SkipForcedReservation` | As strict. |
| The model's `FollowWhilePledged` | **Slightly weaker:** it now removes two guards, so neither is shown to be needed alone. |
| `the_archive_decides_between_two_regions_*` | Narrower, as the new rule is. |
| `promotion-restores` | As strict about restores. The successor now meets the archive only after a restart. |
| `move-between-releases-*` | Stricter, since a refusal no longer passes. It no longer has a finished upgrade beside an old standby or command. |
| The archive's simulator (94cecdb5): retention, gaps, marks | Stricter. Retention is checked beside recent losses and when only runs are pruned, and a narrow link excuses no gap. |
| Its healing | **Weaker in two points,** which the commit does not name. It restarts each member that has met another store with an archive, or has restarted on another mount, so nothing checks that those heal unaided. Runs with wrong clocks get 100 s more. |
| `a_stray_run_in_the_first_folder_does_not_end_the_sweep` | New. Its manifest has no spans, so it would also pass if the sweep never stopped early. |
| The check of survivors (0df93754) | **Slightly weaker, and rightly so:** it excuses only copies that were never acknowledged. It does so for any node in either mode, although the seed had a relaxed leader. |

## Leads without time

- With an `election-timeout` of 30 s, a node's client port stays closed for about a minute after a start. So a forced promotion outlasts its default `--timeout`. We did not try 5ba7ec97.
- If a member whose clock is an hour fast takes the first base, `--until` refuses the true times after it as not covered. The manual says how that base is dated. In one run 5ba7ec97 answered, perhaps since another member took the base.
- `explain_distrust` goes by the word "certificate". A standby whose own certificate has a defect takes any hang-up for a sign of life, so a proxy before a dead region might keep it from being forced.
- One failed read of a base's object, such as a passing error of S3, now marks it as damaged for good, and a later failed read then counts it as lost.
- `recover --adopt` on a disk that is still confirmed no longer gives it a fresh lease (8095e9a4), so it may lapse soon after its start.
- Not run: promotions with TLS, a standby's halt for another cluster, lost mounts, and the sweep.
