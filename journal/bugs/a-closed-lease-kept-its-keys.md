# A closed lease kept its keys

**Found by** the tester of clients, in `expired-lease-keeps-its-keys`. The next three rows were leads from reading the code. The testers of the API and of the fixes found the last two.

| How it showed | Cause | Fix |
|---|---|---|
| 20 s after its TTL, a lease had all its 10,000 keys, while clients updated four with `ignore_lease`. | A put checked only the lease that it named. Each update spoiled the draft of the lease's end. | A put that keeps a closed lease is refused as "lease not found". The prefetch, prepared writes and drafts all take that lease's row into account. |
| A second `LeaseRevoke` succeeded with most keys left. | Its first step ignored `has_more`. | It goes on until none is left. |
| A lease whose steps each take over a second ended up to 22 s late, and might never have. | The leader moved its deadline every second, which rewrites a row that the step has read. | The deadline is moved between steps. |
| The steps dropped the history of their keys, and cancelled watchers of `prev_kv`. | They filled their entries without room for the previous rows. | A step that leaves keys anyway takes only as many as it can describe. A lease that ends in one step still may not. |
| The steps of a lease of millions of keys fell from 27,000 to under 4,000 keys/s. | Each scanned the tombstones of all earlier ones. | A step begins where the last ended, and only a last scan from the start removes the lease. 1.5 million keys took 29 to 33 s instead of 47 to 48, in two runs each on a busy machine. |
| After the first fix, a lease still ended 22 s late while clients confirmed or deleted 170 of its holds a second. | Those writes spoiled the draft too. We had wrongly thought them harmless, since each takes a key away. | The sequencer drops those keys from the draft, and adopts the rest. |

**Tests** `a_key_of_a_closed_lease_cannot_be_updated_even_by_a_put_that_was_read_before_the_closing`, `a_second_revocation_is_answered_only_once_the_keys_are_gone`,
`a_closed_leases_row_is_left_alone_while_its_keys_are_being_deleted`, `a_step_that_leaves_keys_describes_the_rows_that_it_deletes`,
`steps_go_on_where_the_last_ended_and_the_lease_outlasts_any_keys_before_that`, `a_closed_lease_ends_although_other_writes_take_its_keys_during_the_draft`.

**Cost** A put with `ignore_lease` reads one more row. A lease that ends in steps takes up to three times as many.
After a conflict, the sequencer encodes a step of up to 2 MiB again. `Revoke` and its answer each have a new field, which version 0.1 ignores.
