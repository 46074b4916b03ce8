# No checkpoint opened on a file system without direct I/O

**Found by** a tester, who read how the faster returns choose direct reads. No release had it.

**How it showed.** `tidemark backup` failed with "Invalid argument; check the disk and restart". Every transfer and every base of an archive opens a checkpoint in the same way, so a member that fell behind the log could not have returned.

**Cause.** The test for direct reads opened a file through `RealDisk`, which quietly uses the page cache where `O_DIRECT` is refused. So the test always passed, and RocksDB, which has no such fallback, was told to read directly.
Every test had run on file systems that take the flag, as tmpfs does since Linux 6.6.

**Fix.** The test passes the flag itself. Nothing else tells RocksDB to use direct I/O.

**Test.** The case `volumes-without-direct-io` failed at its first backup without the fix.

**Cost.** None. On such a file system a return reads its tables through the page cache, as before.
