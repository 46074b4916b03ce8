# Four ways to lose an entry with the adapters or a shared log

**Found by** reading the code, and then by a test for each, which failed before its fix. None was released.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A member was vouched for, and frozen while it sat out. Its copy acknowledged a sale. The original woke, counted in full, and helped to overwrite it | It held no lease until it had sat out | It holds one of 31 s meanwhile. A copy cannot sit out within that, and a host's test can still skip it in one jump | `original_that_was_frozen_while_it_sat_out_elects_no_leader_without_what_its_copy_acknowledged` |
| A group that had been closed for minutes, or was opened minutes after its log, counted as stopped for 0 s. A clone of the volume could have run it meanwhile, as when a host is split in two | The lease was the log's, and not the group's | Closing a group records the uptime, and a group's stop counts until it is examined | `group_that_is_not_open_is_stopped_although_its_log_runs` |
| A group that was closed and opened again in one process showed a vote and entries that were not durable. A host takes all that an open finds for durable, and may acknowledge it | A plain log syncs when it is examined, and a group did not | Examining such a group waits for the disk | `group_that_is_opened_again_shows_only_what_is_durable` |
| A loss took entries 6 to 55, the open was interrupted, and a second loss took what it had written. The mark was then 6, so the member would have voted too soon | The open called the loss made good before the vote log had the marks | It waits for them | `second_loss_after_an_interrupted_open_lowers_no_mark` |

**Cost.** Closing a group writes a record to both logs. A pause of over 31 s while sitting out needs a restart.

**What is left.** A pause of up to 31 s while sitting out can hide a copy that still holds its own lease and is restarted in it.
Catching that means counting only the time that the member ran, which every test that skips the wait would have to imitate.

**Two tests changed.** `copy_acknowledges_nothing_while_its_original_may_have_a_lease` let 30 s and then 31 s pass in each adapter, which is such a freeze. It now lets 30 s and then 1 s pass.
