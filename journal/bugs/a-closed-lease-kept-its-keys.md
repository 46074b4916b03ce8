# A closed lease kept its keys

**Found by** the tester of clients, in `expired-lease-keeps-its-keys`. The other rows were leads from reading the code.

| How it showed | Cause | Fix |
|---|---|---|
| 20 s after its TTL, a lease had all its 10,000 keys, while clients updated four with `ignore_lease`. | A put checked only the lease that it named. Each update spoiled the draft of the lease's end. | A put that keeps a closed lease is refused as "lease not found". The prefetch, prepared writes and drafts all take that lease's row into account. |
| A second `LeaseRevoke` succeeded with most keys left. | Its first step ignored `has_more`. | It goes on until none is left. |
| A lease whose steps each take over a second would never end. This was not shown on real processes. | The leader moved its deadline every second, which rewrites a row that the step has read. | The deadline is moved between steps. |
| The steps dropped the history of their keys, and cancelled watchers of `prev_kv`. | They filled their entries without room for the previous rows. | A step that leaves keys anyway takes only as many as it can describe. The last step still may not. |

**Tests** `a_key_of_a_closed_lease_cannot_be_updated_even_by_a_put_that_was_read_before_the_closing`, `a_second_revocation_is_answered_only_once_the_keys_are_gone`,
`a_closed_leases_row_is_left_alone_while_its_keys_are_being_deleted`, `a_step_that_leaves_keys_describes_the_rows_that_it_deletes`.

**Cost** A put with `ignore_lease` reads one more row. A lease that ends in steps takes up to three times as many.
