# A lock had two holders, or was taken by a call that had failed

**Found by** the testers of clients, of rights and of long random runs.

**Cases** `abandoned-call-frees-a-mutex`, `expired-lease-wins-a-lock`, `cancelled-lock-wins`, `cancelled-campaign-wins`, `cancelled-lock-call-wins`, `refused-lock-is-held`.

| How it showed | Cause | Fix |
|---|---|---|
| A paused node woke, and deleted the key with which Go's mutex held the lock. A second client won. | That mutex adopts a key without writing it. | An adoption rewrites the key. |
| A waiter won 2 s after a renewal had called its lease ended. | It checked only that its key existed. | It also reads its lease, or wins by a put. |
| A call that was cancelled during an election took the lock. | Only the wait for an event looked for a cancellation. | Every failure and every late reply takes one way out, which is repeated until the cluster answers. |
| A waiter whose password was changed got `UNAUTHENTICATED`, and held the lock. | It withdrew with the client's rights. | The node withdraws in its own name. |
| A retried `Campaign` won, and published the earlier call's value. | The earlier put landed late, and the winner kept what it found. | Puts are conditional, and a winner writes its own value. |
| Of 3,000 calls at once, 179 got "other writes kept changing". | A join reads the whole queue, and so conflicts with the other joins. | A join that is contended is made again without that read. |

[Decision 220](../decisions/220-who-may-delete-a-contenders-key.md) has the options.

**Tests** `a_call_that_was_given_up_does_not_delete_the_key_that_a_mutex_has_adopted`, `a_waiter_does_not_win_while_its_lease_is_losing_its_keys`,
`a_call_that_outlasts_its_deadline_neither_takes_a_free_lock_nor_releases_a_held_one`, `a_waiter_whose_password_is_changed_leaves_the_queue`,
`a_campaign_publishes_its_own_value_although_its_key_was_overwritten_while_it_waited`, `a_long_queue_that_keeps_changing_can_be_joined`.

**Cost** One more read for each handover. A session that takes its own mutex again raises the key's version, which in etcd it does not. A winner whose lease has under 2 s left is shown to observers twice.
A join whose own outcome stays unknown for 5.1 s cannot be withdrawn, since the call cannot tell its key from a retry's. It fails with `UNKNOWN`.
