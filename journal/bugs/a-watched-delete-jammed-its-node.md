# A large delete under many watchers jammed their node

**Found by** a tester of heavy but legal use.

**How it showed.** After one delete of 100,000 keys under 1,500 watchers, 85 to 93% of another client's puts were refused for two minutes, and no watcher got the events. A minute after 3,000 watchers had hung up, the node still counted 760 MiB for them.

**Cause.** Each stream overdrew the one budget by 256 KiB while it merely waited for the reading thread. All took turns there, and none looked whether its client had left.

**Fix.** A piece is reserved from the pool of batches, and only once it has one of four places at that thread ([decision 255](../decisions/255-a-pool-for-each-kind-of-clients-memory.md)). A stream keeps its place while its client keeps up. Every wait ends with the client.

**Tests.** `the_watchers_of_a_large_delete_refuse_no_put_and_leave_nothing_behind`. In `watched-large-delete-jams-the-node`, all 5,900 puts now succeed, and no connection is closed. `departed-watchers-jam-the-node` passes. Each test of the real program was written after the fix, and was seen to fail on version 0.1.

**Cost.** None was measured. Each watcher still reads the delete twice for itself: 889 of the 1,500 had their events after two minutes, on a busy machine.
