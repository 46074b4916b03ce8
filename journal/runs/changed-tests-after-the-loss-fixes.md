# Changed tests after the fixes of losses

The fixes after 9ad2380d changed or deleted some tests. A reviewer who wrote none of them compared each change with its diff, as of c0f9bfe3.
The verdicts are model-labelled. A test was only read, unless its row says that it was run.

## Weaker than before

| Test | What was lost | What was done |
|---|---|---|
| `a_recovery_takes_no_state_with_a_row_that_its_log_contradicts` | It came to pass through the tables' labels. It did not notice that the comparison in its name was deleted, [so old tables of another cluster were served](../bugs/recover-took-a-state-for-another-clusters.md) | The comparison is back. `foreign-state-of-an-old-build` was run, and fails without it |
| `testing/faults/tests/recover.rs` | Each interrupted command saw a runtime directory that does not vouch. The program refuses such a directory, so the usual path after a kill was no longer interrupted | All seven tests passed once with a file that vouches. One new test keeps that for a recovery. A rejoin and an adoption have no such test |
| `local-backup-names-no-later-node` | Its first rewrite accepted a backup that named nobody, which was the bug | c0f9bfe3 made it as strict as before. Of two runs, one passed. In the other, the node with the short tick never became ready, which is a fault of the new readiness |

## Set-ups that are now refused

| Test | Verdict |
|---|---|
| `rolled-back-runtime-dir` | Run. It ends in the refusal, which names `--runtime-dir` |
| `rolled-back-container`, `-5` | Run. The default moves to a tmpfs, the whole rollback is carried out, and every sale stands |
| `plain-peer-port-by-default` | Run. It unsets the variable that `run` exports, and ends in the refusal. It would accept an exit for any reason, but the test in the next row requires the words |
| `plain_text_beyond_loopback_is_refused_*` | Stricter. It requires the refusal for each port, and then the old warnings |
| `a_caller_that_asks_for_the_count_gets_it` | As strict. It has the same three counts. The settings' tests require that `--range-count` is refused |

## Deleted with their mechanism

| Tests | Verdict |
|---|---|
| Both adapters' `diverged.rs`, and the two `accepting_the_loss_*` | Replaced soundly. An old member must stop at entries and at a snapshot, and keep its last copy. The three expected failures have counterparts that pass. Nothing now tests or notices a contradiction within one generation, as after a loss that an earlier build accepted |
| The store's tests of values with only a CRC | The new test refuses both a right and a wrong copy, for a backup and for a rescue. That is stricter about wrong values. A right value without a hash is no longer taken, as intended |
| `a_damaged_value_is_taken_by_its_hash_from_a_base_of_either_version` | Its set-up is easier. The old one is in that new test, and ends in a named loss |
| `a_last_copy_that_was_set_aside_is_served_although_its_row_was_written_without_a_hash` | It passes because the hashes are now added before the damage. The expected failure that it replaces is not fixed: in the old order, the copy is only saved for the operator |
| `url_authority.rs` | Both tests have counterparts, with more forms |

## As strict, or stricter

| Tests | Change |
|---|---|
| `outsider-invents-seed`, `unread-watch-requests` | Run. Their forged bytes follow the protocol, and their requirements are the same |
| `bad_input.rs`, `costly.rs` | Raw calls have a content type, so they reach the code that they test |
| `members.rs`, `etcdctl.rs` | The refusals have etcd's words. `defrag` must now succeed, in `stock_tools.rs` |
| `only_a_members_certificate_can_act_as_a_peer` | It has two more certificates and two more assertions |
| `a_local_backup_has_the_write_that_was_just_acknowledged` | It lost its alternative |
| `a_local_backup_says_to_keep_every_disk_and_singles_out_none` | It requires the advice that replaced the list. The two `a_local_backup_says_that_it_lacks_*` now show only that such a backup succeeds and warns |
| `a_recovery_takes_no_foreign_state_whose_rows_are_all_beyond_its_log` | It has the same set-up, and is no longer an expected failure |
| openraft's `histories.rs`, `salvaged.rs` and `member_refuses_the_directory_of_another` | The first loses the deleted calls as one source of violations, and keeps its own checks. The others require the same |
| The end-to-end rig, `kill.rs`, `cut_off.rs` | Only the runtime directories moved |
| The simulator's `break_connection` and `staging.rs` | The first still forces its election, and the second renames fields. Neither changes a seed or a limit |

## Neighbouring cases, on real processes

| What was tried | Result |
|---|---|
| The cases in `upgrades.py`, from e089171 and from 6aff338 | Rows, revisions, events and backups were whole. The first version of `recovery-of-an-old-disk` wrongly compared revisions, which a recovery may change |
| A backup through a balancer of connections | [It failed](../bugs/a-backup-failed-through-a-balancer.md) if the connection led to a node that was cut off. That is fixed |
| 4,248 calls in plain text and as many with TLS, in nine forms of `:authority`, with split frames, `CONTINUATION`, padding and a changing HPACK table | No answer was wrong. A malformed authority is reset if the connection's first was well formed. The manual now says so |
| About 40 spellings of settings, in flags, variables and files | None opened a port in plain text unasked. `[::ffff:127.0.0.1]` gets a false warning. A `--runtime-dir` that leads to a disk through a missing folder and `..` is not refused |
