# A backup ended when its node was short of memory for clients

**Found by** one failure of `backups_beyond_the_nodes_limit_wait_for_their_turn_and_end_no_other` on a busy machine. With
`--buffer-memory 64MiB` and no cap on the rate, 13 of 20 backups failed, four at a time: 6 were refused, and 7 lost their connection.

**Cause** A node served twelve calls of backups at a time, whatever its memory. Their replies, of 1 to 3 MiB each, count against the
clients' budget until they are sent. Past half of that budget new calls are refused, and past one and a half connections are closed. A backup
ended at its first refusal, so on a node of any size another client that filled half of the budget could end it too.

**Fix** A node serves only as many of those calls as its budget can hold, which is still twelve from 288 MiB of buffer memory.
`tidemark backup` repeats a refused request for up to two minutes.

**Test** `backups_of_a_small_node_outlast_a_client_that_fills_its_memory`.

**Cost** A backup of a node with under 144 MiB of buffer memory has fewer than six requests served at a time. That was not timed.
