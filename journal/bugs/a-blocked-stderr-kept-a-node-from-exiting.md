# A node that could not go on did not exit while nobody read its messages

**Cases** None. It was found by reading.

**How it showed** With its standard error on a full pipe, a node that had met a fatal error stayed alive, so its supervisor did not restart it.

**Cause** Log lines went through a thread that may block, but the last words and the report of a panic were written directly. The library behind that thread also
wrote to standard output at an exit if its queue was full.

**Fix** All that a node says goes through that thread, which is now our own (`task/src/messages.rs`). An exit, a restart in place and a panic wait for it for at most 5 s.

**Tests** `a_node_that_cannot_go_on_exits_although_nobody_reads_its_messages` in `cli/tests/e2e/stopping.rs` was seen to fail without the fix.
`a_node_serves_and_stops_although_nobody_reads_its_messages` passes either way. A panic with a blocked pipe has no test.

**Cost** Last words that standard error does not take within 5 s are lost, and a stop then takes 5 s where it took 1 s. A node that is refused that very thread still writes directly.
