# An oversized watch silences the proxy's other watches

**Found by** a tester of clients. **It is open, and no fix was tried.** Version 0.1 has it too.

**How it shows** One client of etcd's gRPC proxy watches a prefix of 40,000 bytes. Another's watch stays open, and misses sales (`proxied-watch-is-silent-beside-a-long-key`).

**Cause** A request of over 64 KiB ends its stream. The proxy shares that among its clients, and neither resumes it nor passes the error on. A fix would refuse only that watcher, for Go clients.
