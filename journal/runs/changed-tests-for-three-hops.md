# Changed tests for three hops, batches and memtables

A model that wrote none of these changes went through every test that `git diff 5f80f5fb..62d89a7b` changes or deletes. The verdicts are model-labelled.
The tests of the core, the simulator and the log's write-ahead were run as described. Those of the store and the server, and the end-to-end tests, were only read unless a row says otherwise.
No seed was changed.

## Relaxed to get a pass, and restored

| Test | What had changed | Now |
|---|---|---|
| `at_twice_the_capacity_writes_stay_quick_and_the_throughput_holds` | It waited 1.2 s for the limit to be lifted, and not 1.0. With 1.0 it failed | It waits 1.0 s again, and the system was changed: a limit is lifted after three quarters of the interval between probes. `a_limit_does_not_outlast_its_load` waits 1.0 s too |

## Weaker without need, and restored

| Test | What was lost | Now |
|---|---|---|
| The log's `a_log_that_writes_ahead_...`, which is new | If nothing became durable between its last wait and the halt, it required no entry to survive the power cut. That was so in two of its eight seeds | It requires all that it had awaited. Its wait for the log to write ahead is a premise, and is right |
| The simulator's `checks/calls.rs` | A new disk could pass on the reply to any earlier forward of its call, or of an equal one | Only the last forward counts, of one call. To match by an equal request loses nothing, since each value names its call |
| The simulator's `checks/watchers.rs` | "Compacted" could name any first entry that the process had ever met. The responses after it in the same turn went unchecked | It must be one that was read for this stream, and every response is checked |
| `expect_refusal` in `senders.rs` | It did not notice an early answer to a removed member | It does |
| `a_read_that_hangs_ends_the_streams_...` in `log_reads.rs` | It passed if its read had never begun, and so had not hung | It waits for the read to begin. That file was compiled and run by itself |

## Milder than before

| Test | What was lost |
|---|---|
| `an_overload_outlasts_a_leader_that_gives_way_to_escape_it`, now `the_limit_outlasts_a_change_of_leader_...` | **Its requirement is gone, by design.** After a hand-over in an overload, writes stayed under 25 ms throughout. That needed refusals through a change of leader, which `an_overloaded_node_refuses_no_write_once_it_has_given_up_a_starved_leader` forbids. The replacement judged nothing for 5 s. Writes take up to 561 ms in the first 1.5 s, so it now requires under 600 ms there, and under 25 ms from then on |
| The store's `transfer/updates.rs`, which is new | It leaves the backfill's place out when it compares two nodes. The comparison was wrong, since each node moves that record in its own time. But no test now shows that an update carries that record. To stop both backfills would keep it |
| The store's tests of transfers to a node with sound rows | They are unedited, but now take the update of rows, and no longer the copy of tables. Empty and damaged receivers still take the copy |
| `a_range_too_large_to_return_says_to_set_a_limit` | It sorts its range, because one in the order of its keys is now served. No test shows the refusal at 2 GiB |
| `nothing_fires_early_and_a_stall_skips_nothing` | It tries groups of three, and no longer single requests. Both take the same code |

## Wrong, and replaced by one as strict

| Test | Why |
|---|---|
| `a_write_that_was_torn_on_every_node_needs_no_operator` | It spares one disk if the power cut has taken the new write from all five. We ran the old faults with all 24 seeds. That happens in seed 6 alone, where the flips then destroy every copy of an acknowledged entry. The cluster waits there, and the simulator's own check agrees that no safe way on is left. `a_write_whose_every_copy_is_damaged_is_not_taken_for_a_torn_one` requires that wait. The other 23 seeds have the same faults as before. The wait for all five to start had been dropped, and is back. Only seed 16 leaves the write on all five disks, as the name says |
| The two `lone_term` scenarios in `fetch.rs` | They wait until an entry is sealed before they corrupt it. One seed could not plant its fault, so it had tested nothing |

## As strict

| Test | Why |
|---|---|
| The simulator's filters of answers | They drop the two new kinds of answer too |
| The simulator's watchers | A turn comes at a quarter of the steps and not half, but there are four watchers, reads of random sizes, and requested reports. `WatchUnwritten` is still caught |
| `core/src/watch/tests.rs` | Each old property is kept. The deleted test of a report before an event needed a limit for each stream, which is gone. The random test rejects any revision that goes back |
| The other models of overload | Their loads and bounds are the same. `an_overload_of_one_node_...` begins at the lowest limit, as it did |
| `a_busy_connection_is_refused_before_a_quiet_one_...` | It is split into a test of waiting in turn and one of refusal. Writes beyond the fixed limit now wait |
| The store's random histories | A tenth accident gives each seed other draws. The number of seeds, the steps and the checks are the same |
| The collector's two tests of debt | Its limit ends at 3/8 of the debt and not 1/4, which is still before clients are slowed |
| The store's tests that read records | They read the memtables too, since the tables alone no longer have them all |
| The bytes of messages | Peer protocol 10 is unreleased, and gained fields |
| The tests of `kv`, `writes`, `term_check`, the scrub and the driver | Only signatures changed. The scrub's default settings are the numbers that its test used to name |

## Stricter

- Three expected failures now pass with their bodies unchanged: the sole voter's hung read, the starved node, and the starved leader. The case `watchers-of-other-keys` is no longer expected to fail, and we did not run it.
- A node without a leader routes its fixed limit of writes, and not twice that.
- `scenario return` allows nothing for tables and slots.
- The store's mutants also meet models of counts and of old views.

## Deleted with what they tested

The six tests of the throttle and the one of RocksDB's pace, for which `crates/scheduler` has its own; the doubled limit around elections; the age of the oldest write; and the shared wait of watches at their creation.

## Later changes

These were read, and not run again.

| Test | Verdict |
|---|---|
| `has_trimmed` and `upgrade-with-rotten-values`, in the outside check | [As strict](tests-that-were-wrong.md#two-premises-of-the-outside-check-at-62d89a7b) |
| Three tests in `testing/faults/tests/state.rs`, which had stopped reaching the copy of tables | Stricter. Each runs both ways, with the same entries, seeds, steps and limits. The old filter of `part` is caught again, which shows that the copy is reached |
| `an_interrupted_restore_serves_nothing_...` | As strict. It sends the same SIGKILL at the same moment, and now waits for the process to end. Its assertions are the same |
| The simulator's late acknowledgements | Only seeds from 1,000,000 to 1,999,999 have them. The others draw no further random number. [One old record](../bugs/serializable-reads-went-back.md) names 50 seeds in that range, which are other runs now. No test did |
| Two tests in `config/tests.rs` | They hold the new sizes at 256 MiB. The system was changed there, and the case that had failed was not |
| The store's check for leaked garbage | The same assertion, with a longer message. Its failure was fixed in the collector |
| `the_writes_that_waited_in_the_sockets_during_a_pause_are_no_surge` | Stricter: it is no longer expected to fail, and its body is the same |
