# Rows that were known to differ still spread

**Found by** A tester of [the comparison of rows](../decisions/193-comparing-stored-rows.md), before it was released. The real version 0.1 did the damage.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After the alarm, a second sound node fetched a wrong state, and lost 2,435 sales | Only the alarmed node declined, so the wrong one was the only donor left | A node first asks every member whether it objects. A silent member delays each try by 1 s | `alarm-leaves-only-the-wrong-donor` |
| A backup was called verified, and its restore sold slots again | Backups ignored the alarm | The tool and the node allow only `--local` | `only_a_local_backup_is_taken_while_the_members_rows_differ`, `old-tool-backs-up-rows-known-to-differ` |
| `restore` blamed a sound backup | `--rejoin` left the list, which refused the install | The list goes when its state has gone | `the_differences_of_a_state_that_was_given_up_do_not_bind_the_next`, `restore-after-an-alarm` |
| An alarmed follower passed a second sale on to a leader of version 0.1 | Only the leader's list counts for a write | A node checks the keys of each request before it passes that on. Reads were first left out, until a second tester saw a lagging follower forward them (`alarmed-node-passes-a-read-on`). A client that writes to a leader of version 0.1 directly meets no new code, so nothing can stop it | `a_follower_passes_on_no_write_of_a_row_that_it_knows_to_differ`, `alarmed-node-passes-a-sale-on` |
| A new leader sold such slots until its own pass got there | Members did not share what they knew | An alarmed node sends its list to the others. At first it only asked them to compare those rows with its own, which told an equally wrong leader nothing | `a_member_refuses_the_rows_of_which_it_is_told_and_later_describes_them`, `leader-is-told-of-a-difference`, `leader-is-told-by-an-equally-wrong-member` |
| The runbook's first step never ended | A member behind the log gets no state, and so is never compared | The runbook and that node's status say to stop it and keep its disk | `a_node_takes_no_state_while_any_member_knows_of_a_difference_and_says_so`, `runbook-awaits-a-comparison-for-ever` |

**Closed since.** [Version 0.1 no longer runs beside this one](../decisions/330-version-0-1-no-longer-runs-beside-us.md), so no node of that version can sell a row that the others list (`released-node-cannot-join`).
