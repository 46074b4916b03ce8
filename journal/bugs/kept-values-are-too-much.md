# Kept values are too much for one entry

**Found by** a tester of clients. **It is open, and no fix was built.**

**How it shows** A small transaction whose puts keep over 1.9 MiB of values with `ignore_value` is refused (`kept-values-are-too-much`). Nothing is written, and the manual lists the limit.

**Cause** An entry carries every value that it puts.

| Option | Why not |
|---|---|
| Split the transaction | It would not be atomic, and its puts would have several revisions |
| Allow larger entries | The smallest segment has 2 MiB, and 128 kept values can have 190 MiB |
| Let a put name its old value | It would work. But it changes the formats of entries and rows, and how watchers, the collector and returning nodes find a value. A mistake there loses data, where this bug only refuses a write |
