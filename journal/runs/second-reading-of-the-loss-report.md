# A second reading of the loss report, and of five tests

By someone who wrote none of them.

## The restored relaxed leader

[Decision 580](../decisions/580-the-last-three-rows.md) lets a leader that wins in doubt begin `possible_loss` at its own unshared proposals, unless it has an ack mark. This is mostly a reading of the code.

| Attempt | Outcome |
|---|---|
| A lost write is left out of the range | No. The rule only adds to the range of the void entries |
| A revision in the range goes to a new write | No. The added revisions are in the winner's log already |
| Some answer takes the range for void | No. Leases use only its end |
| The wider range hides a fork or a rollback | Three checks excuse a position inside a loss: `find_in_checkpoint`, `without_losses` and a fetch's `may_have_lost`. They now excuse the surviving writes too, but only for a node whose evidence ends among those. After the election, evidence moves beyond the range |
| "If the leader **alone** kept its power" | **Wrong.** With five voters, a follower may keep its power too, and lack the leader's last entries. An orderly reboot also counts as keeping it |
| "**A few** writes" | **Wrong.** The range begins at the commit that the leader knows, which a restart sets back. So it can have acknowledged writes, and all that the leader has taken while it was cut off. Seed 20,000,005,879 of the simulator has 30 surviving entries in a range, with an ack window of 2 |
| Otherwise no revision in a range is in use | **Wrong, and older than this rule.** Beyond eight ranges the oldest are joined, with all the writes between them |

The rule stands. The guarantees and the runbook now say that a write in the range may exist, and when.

## The tests

| Test | What changed | Verdict |
|---|---|---|
| The recorder's `first_void` | It accepted survivors in a range unless every node had lost power | **Weaker than the rule.** It now does so only if a node that led between the last healing and the last cut has kept its power. An earlier leader counts, since a later one's entries may all be lost |
| `a_pass_that_comes_late_*` | The read whose own barrier passed at entry 1 is now served there. Before, both reads went to the core | As strict about answers. The two reads overlap, so either order is linearizable. The read that passed at entry 2 must still not see entry 1, and the test now says which read is which |
| `only_jobs_that_sleep_get_many_threads` | It is new | **Loose.** One round of 20 must stay under twice the limit, so it shows only that the limit is not ignored every time. It guards speed and no promise, and a tighter bound would depend on the machine's load. It has [an exact form](attack-on-standby-keys-and-top.md#the-changed-tests) now |
| `a_fed_job_behind_one_that_hangs_*` | It is new | Sound. It requires that all eight jobs begin, and rightly not that they do within 400 µs |
| `promotion-restores` | It exported the archive's last revision, in place of one that can lie in the gap | **Weaker:** a wrong export from within the gap would pass. That export must now be refused or right |
| `standby-stalled` | It counted the log's segments, in place of the whole disk | **Weaker:** it missed files that are deleted and held open, which it now counts. It still does not see blob files that a stalled standby would keep from the collector |

The first forms of the two cases were never committed, so they are judged by their attackers' notes.
