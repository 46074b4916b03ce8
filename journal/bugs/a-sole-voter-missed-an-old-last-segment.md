# A sole voter missed an old copy of its last segment

**Found by** a tester of the library. Its fix was switched off in the server.

**How it showed.** The last segment went back to an earlier state, with the ack marks in it. After a reboot the log opened as clean, and the node sold the later slots again.

**Cause.** The server skipped the copy of the ack mark, since no quorum rests on one rebooted disk. A sole voter's does.

**Fix.** The copy is skipped only with three voters or more. Two keep it, so that it is current when one of them is removed.

**Test.** `sole-voter-gets-an-old-last-segment`, which was written after the fix and fails on version 0.1.

**Cost.** A third fsync for each write in a cluster of one or two.
