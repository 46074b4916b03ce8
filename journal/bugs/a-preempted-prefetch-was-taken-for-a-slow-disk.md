# A preempted prefetch was taken for a slow disk

**How it showed** On 20 full cores, the longest batch that the leader allowed fell from 32 writes to between 1 and 9. That woke more threads, and gave the driver more work for each write.

**Cause** A prefetch split its batch whenever it had taken long, so that reads of a cold disk would overlap.

**Fix** It splits the batch [only if its thread has slept](../decisions/141-a-receiver-by-load.md#what-was-built).

**Test** `waiting_counts_and_yielding_does_not` checks how sleeping is told. Nothing checks the batches of a preempted thread.

**Cost** One system call for each batch. It was not timed on a cold state.
