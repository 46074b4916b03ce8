# A refused thread made a node panic

**Cases** `refused-thread-panics`, `refused-thread-aborts-recover`.

**How it showed** A thousand nodes on one machine reached its limit on thread ids. Nodes panicked as they began a transfer, and never caught up.

**Cause** Tokio's pool of blocking threads panics when it is refused its first thread, and so do a scoped thread and the writer of messages. RocksDB aborts the process.
A pool of readers that was refused its first thread left the read waiting in silence, until another came.

**Fix** A running node starts each blocking piece of work on a thread of its own, and a refusal fails only that piece, which is tried again. That includes looking up a
member's name. The check of the blob files runs on the caller's thread if it must. A pool of readers that is refused its first thread has its jobs done by one standby thread, which starts with the node.
Before the two libraries start their threads, the node or the tool checks that it can have them, and otherwise exits with advice.

**Tests** The tests in `cli/tests/e2e/threads.rs`, of which one is of `backup`, were seen to fail without the fix.

**Cost** A thread is started for each request of a transfer and each 128 KiB of a follower's catch-up, which was not measured. RocksDB opens a state's tables on one thread.

## RocksDB could still abort

**Cause** The check for threads came only before the first open, and another process could take them after it. A later open can also start RocksDB's timer again. RocksDB throws a C++ exception, which Rust cannot catch.

**Fix** An abort during an open becomes an exit with status 1 and advice. With our options RocksDB starts threads nowhere else: our listener declines the one with which it would wait out a full disk.
In the 17 tests of full disks, none of RocksDB's background threads started another.

**Test** `a_node_exits_with_advice_if_rocksdb_is_refused_a_thread_after_the_check` fails without the fix.

**Cost** An abort for any other cause during an open leaves no core dump, and gets the same advice.

## A long scan held up writes

**Cause** While threads were refused, the standby did one job of each pool in turn, and a client chooses how long a scan is.

**Fix** After each step of a costly read or write, the standby does the ordinary jobs that wait.

**Test** `a_long_scan_on_the_standby_lets_writes_pass_and_other_scans_wait` fails without the fix. The bug was found by reading, and not on a running node.

**Cost** While threads are refused, such a scan is slower, and costly calls still wait for each other.

## A thousand nodes did not fit

**How it showed** `make fleet` needed about 40,000 thread ids. A small node had 34 threads or more, and its emulated disk has five.

**Cause** Each of seven pools of readers kept every thread that it had ever needed, and at least one. Three client threads and the compactor slept for good on most nodes.

**Fix** Those start when they are needed, and a reader ends after 5 s without a job. The main thread took over from the one that returned memory. An idle node has 23 threads.
In a fleet of ten clusters, all processes together peaked at 2,037 threads before and at 1,538 after, which is 30,800 for 200 clusters.

**Tests** `a_small_idle_node_has_at_most_22_threads_beside_those_for_clients` and `ranges_and_costly_writes_are_served_although_their_pools_are_refused_a_first_thread`
in `cli/tests/e2e/threads.rs`. The second was seen to fail without the standby.
The first version of this fix made the driver panic if it was refused a client thread, since it then dropped that thread's runtime inside a task. `a_task_that_is_refused_a_thread_gets_an_error` failed with it.

**Cost** The first read or write after a pause of 5 s waits for a thread to start, which was not measured. No memory is returned while a node opens its files.
