# A follower's catch-up held up the other followers' entries

**How it showed** While one follower caught up by log, [traces](../decisions/150-what-upkeep-adds.md#where-the-time-went) showed the leader's sender running for up to 6 ms at a stretch.

**Cause** The task that streams old log yielded after each append. But Tokio looks at the tasks that other threads have woken only after 31 turns of a busy one, which is 8 MiB.

**Fix** Our runtimes look at those tasks at every second turn (`server/src/runtime_thread.rs`).

**Test** `a_task_that_another_thread_wakes_waits_for_at_most_one_more_turn_of_a_busy_one`.
