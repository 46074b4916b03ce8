# A line of a JSON watch was split on an idle node

**Found by** the tester of clients, in `json-line-of-a-large-lease-is-split`.

**How it showed** The end of a lease with 8,000 values of 1 KB came in several chunks. Python's `etcd3gw` parses each chunk by itself, and its thread died in silence.

**Cause** A line was split from 8 MiB on, however much memory was free.

**Fix** It is split only once it also exceeds its connection's share, which is 32 MiB by default. **Longer lines are still split,** since a chunk begins with its length.

**Test** The case, which failed before the fix.

**Cost** None beyond the pool's limit.

**Still open** `json-line-outgrows-its-memory`. A chunk begins with its length, which is known only once the whole line has been translated, and a line can exceed the node's memory. We weighed these, and built none:

- Several lines for one revision would make a client that resumes after the first lose the rest.
- Announcing an upper bound and padding with spaces would multiply what the client must hold, and needs our own writer of HTTP/1.1.
- Spooling the line to a file would work, but would let readers take the disk's room from writes.
- A larger share of memory only moves the limit.
