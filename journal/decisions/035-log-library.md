# 35. Making the log easier to adopt

**Waiting.** Every host kept its own queue of tickets and waiters. The log now has one, behind a cloneable `Handle`. One
type, `Wait`, is both a future and a blocking wait, and it needs only `std::task`. A channel from an async runtime would
have been less code, but it would have tied the log to that runtime. Notices remain for hosts with an event loop.

**Dropping the log in its own callback** made a thread join itself. Skipping only that join would deadlock, because the
other threads may be waiting for the callback's lock. So it joins none, and the last thread to end releases the directory.

**Stalls** are watched by a fourth thread, since each of the other three can hang in I/O. Timing only the fsync would
have missed a hung write and a wait for space, so the rule is that nothing became durable while something was waiting.

**Salvage** writes a new directory and does not repair in place, so a wrong choice by the operator costs nothing. It
corrects single flipped bits from the CRC, because a Raft log cannot have a gap: without that, one bit would still cost
the entry, or everything behind it.

**macOS.** No toolchain for it was at hand. Its module uses only the standard library, so we compiled it on Linux in place
of Linux's, and ran the log's tests. The `kill -9` test failed in 5 runs of 5: the `sysctl` process that reads the boot id
inherited the directory's lock, and held it after its parent was killed. It now runs once, before the first lock is taken.

**The minimum Rust version** is 1.89, which `crc-fast` and `File::try_lock` need. Getting there took five calls of
`pop_front_if` and two of `Duration`'s constructors. Only Clippy's `incompatible_msrv` has checked it, and that lint sees
library calls but not language features.
