# Paused watchers of an event held up a prompt one

**Found by** the tester of the clients' memory. It came with [the pools](../decisions/255-a-pool-for-each-kind-of-clients-memory.md).

**How it showed** Behind hundreds of paused watchers of a large event, a prompt watcher of it waited for minutes.

**Cause** Each took a copy. A node cannot tell a paused client until it has sent it something, so each eviction only gave the pool to the next 48 MiB of them.

**Fix** Once a quarter of the pool is in use, batches that are equal after their first 64 bytes share one copy. Each connection still answers for the whole, so all the paused ones are evicted together.
Evicting sooner would have closed clients that pause for a second, and was not built.

**Tests** `a_prompt_watcher_does_not_wait_for_paused_ones_of_the_same_event`, which failed before the fix, and `paused_watchers_of_one_event_hold_nobody_up_and_are_evicted_together`.

**Still open** Paused watchers of different events of one size. The old expected failure asks only for sizes, so it now stands for that, under a new name.

**Cost** While memory is short, a checksum and a comparison for each batch of over 16 KiB.
