# A stalled client, or many watches, got all watchers disconnected

**Found by** the testers of heavy use and of clients.

**How it showed.** One paused client with 300 watch streams silenced another's 8,000 watches, and every quiet watcher and waiter for a lock lost its connection. At 80% of the limit on watches, the node closed all connections with no stalled client at all. 400 JSON watchers that never read got others' large puts refused for 20 s.

**Cause.** Once half of the one budget was used, by anybody, each connection with over 8 KiB counted as hoarding. Each waiting request was also taken for an HTTP/2 stream, and charged for good.

**Fix.** Watchers, batches and calls have a pool each. Only memory that awaits its client is ever taken back, from the largest holders ([decision 255](../decisions/255-a-pool-for-each-kind-of-clients-memory.md)). Calls are counted.

**Tests.** `a_stalled_watcher_is_closed_and_nobody_else_notices`, `watches_beyond_the_limit_are_refused_and_take_no_room_from_calls` and the budget's unit tests. The cases `stalled-*-cuts-off-others`, `stalled-client-evicts-lock-waiters` and `watches-*-their-limit-*` pass. Each test of the real program was written after the fix, and was seen to fail on version 0.1.

**Cost.** The first version [harmed steady readers](the-pool-of-batches-harmed-steady-readers.md). A client that reads nothing is closed for less memory than before: from 16 MiB of events in all, and not 128.
