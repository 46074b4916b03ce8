# An oversized watch silenced the proxy's other watches

**Found by** a tester of clients. Version 0.1 has it too.

**How it showed** One client of etcd's gRPC proxy watched a prefix of 40,000 bytes. Another's watch stayed open, and missed sales (`proxied-watch-is-silent-beside-a-long-key`).

**Cause** A request of over 64 KiB ended its stream. The proxy shares that among its clients, and neither resumes it nor passes the error on.

**Fix** A node serves a request about a watch up to etcd's own limit of 2 MiB, which is also the most that the Go client sends by default. To refuse only that watcher would have left it silent, because the proxy drops refusals too.
The low limit had bounded two things, which now have their own bounds. A request keeps one filter of each kind, and a stream lets go of the buffer of a large message.

**Tests** The case, `a_watch_with_bounds_as_long_as_etcd_takes_is_served_beside_the_others_of_its_stream` and `a_deframer_lets_go_of_the_buffer_of_a_large_message`.

**Cost** A watcher is charged for its keys, so about 60 of the largest reach a node's limit on watches at the default `--memory-limit`, where it took 1,800. The proxy would drop that error too, so [its new watcher waits for room](../decisions/381-the-proxy-omits-a-header.md).
