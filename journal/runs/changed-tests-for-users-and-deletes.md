# Changed tests for users, large deletes and distant members

This covers every existing test, check and outside case that changed between `91c1c157` and `e71b8d48`, as found in the diff. The verdicts are model-labelled, by a model that wrote none of those changes.
They rest on reading. The tightened tests were run, and [a second model has read them](tests-that-were-wrong.md#seven-earlier-tightenings).

## Milder, and tightened

| Test | What the change let through | Now |
|---|---|---|
| The simulator's `check_refusal` | With users on, any refusal of a serializable read could rest on that node's older state. So a wrong "future revision" passed. The new `UsersJustEnabled` was excused in every seed | Only the right to ask may be that old, and the refusal must be current. `UsersJustEnabled` needs a state with users on |
| The simulator's watchers | "Compacted" at the history floor was excused by a large delete of any keys | That delete must overlap the watched range, as the manual says |
| `nodes_that_are_too_far_apart_for_their_election_timeout_say_so` | Its delays of 7 and 12 ticks were doubled. That was right, since it required the outage that `far-elections-160` forbids. But 12 was no longer run, and 7 only for 15 writes | At 7, a leader must last for the old 500 ticks, with writes before and after. For 12, see below |
| `large_deletes_depose_nobody_and_only_one_of_them_finds_the_keys` | The 64 deletes rightly succeed. But the five deletes of 20,000 keys after them found none | The keys are put again, and those five must delete them all |
| `the_others_yield_to_a_member_but_keep_their_floors` | Only old log had to get 350 MB/s, and no longer a transfer | So must a transfer, while no old log is sent |
| `a_lease_whose_keys_exceed_an_entry_is_closed_and_then_ends_in_parts` | It ignored the reply's new field | It compares the whole reply |

A delay of 12 ticks makes the round trip exactly the doubled timeout. Our first two tests of it failed. Requiring the advice at every tick failed with seed 0, where the nodes served.
Requiring service failed with seed 1, where a write was refused for lack of a leader. Neither is promised at that limit. `nodes_at_the_greatest_distance_commit_or_say_that_they_are_too_far_apart`
requires one or the other of each node, but looks only three times in a run.

## Still milder

| Test | Change | Verdict |
|---|---|---|
| The transfer model's check for leaks | After seed 4 or 9 had failed, it excuses a file in `aside` that holds a value which the model has destroyed on every node | The old check was wrong: a repair keeps such a file on purpose if it has lost the value's slot. The excuse did not look at the slot, so [it let a real leak pass](tests-that-were-wrong.md#files-that-the-transfer-model-took-for-leaks). It now applies only to nodes whose slots or blob files the model has damaged. That leak was not planted again |
| `a_base_with_a_bad_block_that_nobody_has_met_…` | None, but [a return now skips rows](../decisions/154-a-return-skips-unwritten-rows.md), and it passes only because its block is not among them | **The system promises less.** The test is renamed. `a_bad_block_among_the_skipped_rows_is_left_to_the_scrub_and_then_replaced` shows what happens otherwise |
| `it_pauses_when_other_threads_want_its_core` | Its assertions moved from eight cores to six | By design: with eight, the workers pause first. No test shows that the driver then follows |

No end-to-end test gets the refusal "Split it into smaller writes" any more. Two unit tests do.

## As strict, or stricter

| Test | Why |
|---|---|
| The simulator compares an entry that begins a clear by its events, and checks leases on the visible keys | A new check requires that the visible keys change by exactly those events. Entries without a clear are compared by their bytes |
| The simulator's calls decode each reply, and drop its reservation | The same response is checked. The server drops it too, and the checker had held a node's memory for ever |
| A wrongful denial breaks `Rights`, and not `Linearizability` | The run fails either way |
| `leader-cuts-only-copies-passing-eio` | The old case took a healed node's trimmed log for a loss. If the cluster has healed and trimmed, two nodes must now each show every sale alone. Otherwise the old check applies |
| `every_lease_and_every_held_key_ends_whichever_block_is_lost` | Its body moved into two functions |
| The transfer model deletes a rebuilt donor's leftovers | It does so only once that donor has caught up, as a server does, and as it did for the receiver. A damaged state that is kept still counts as a leak |
| Five Rust tests and four outside cases are no longer expected to fail | Their steps are the same. The one that needs a small tmpfs is skipped without it, like its neighbours |
| `a_delete_too_large_for_one_entry_hides_its_keys`, and the limit on a key | They follow the new limits, on both sides of each |
| `refusals-end-a-connection`, `what_is_not_served_is_a_clear_error` and the test of the metrics | `UserList` is served now, so they make other calls that are refused. The counts are the same |
| Two tests of the client threads offer higher rates. Those of read checks expect a second spare, or commit their log first | They follow changed policies, and still require exact numbers |
| The bytes of `Confirm` and `Confirmed`, the peer listener's fixture, the scheduler's model of a disk, and changed signatures | The same assertions |
