# A refused thread made a node panic

**Cases** `refused-thread-panics`, `refused-thread-aborts-recover`.

**How it showed** A thousand nodes on one machine reached its limit on thread ids. Nodes panicked as they began a transfer, and never caught up.

**Cause** Tokio's pool of blocking threads panics when it is refused its first thread, and so do a scoped thread and the writer of messages. RocksDB aborts the process.
A pool of readers that was refused its first thread left the read waiting in silence, until another came.

**Fix** A running node starts each blocking piece of work on a thread of its own, and a refusal fails only that piece, which is tried again. That includes looking up a
member's name. The check of the blob files runs on the caller's thread if it must. Each pool of readers gets its first thread as the node starts.
Before the two libraries start their threads, the node or the tool checks that it can have them, and otherwise exits with advice.

**Tests** The tests in `cli/tests/e2e/threads.rs`, of which one is of `backup`, were seen to fail without the fix.

**Cost** An idle node has seven more threads. A thread is started for each request of a transfer and each 128 KiB of a follower's catch-up, which was not measured. RocksDB opens a state's tables on one thread.
It can still abort if another process takes the last threads just after the check, or if it is refused the one with which it waits out a full disk.
