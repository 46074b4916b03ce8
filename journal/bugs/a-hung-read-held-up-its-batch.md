# One hung read held up the other writes of its batch

**Found by** reading the code.

**Cause** One thread prefetches up to 32 writes in turn, and it owned them. It gave the rest back after a slow read, but only once that read had ended.

**Fix** The core keeps hold of each batch (`core/src/writes/loans.rs`). Once a batch that left 0.1 s later has come back, or the state has stalled, it prefetches those writes again one by one, and drops the first result.

**Test** `the_writes_beside_a_hung_read_are_prefetched_again_and_ordered_once`.

**Cost** One allocation for each batch. The hung write takes a second thread.
