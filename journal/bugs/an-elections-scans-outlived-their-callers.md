# The scans of locks and elections outlived their callers

**Found by** a tester of heavy but legal use.

**How it showed.** 20 s after a client had given up 1,000 `Leader` calls for a name with 500,000 keys, the node still used 1.9 cores.

**Cause.** A session awaited every request, so that it could undo a write.

**Fix.** A read ends when its call does, which cancels it in the core. The write that joins a queue cannot be cancelled, since its outcome would then be unknown. So it reads the queue only if that is cheap, and otherwise leaves that to a read.

**Tests.** `the_scans_of_an_election_end_when_their_callers_hang_up`, and the case `abandoned-leader-calls-go-on`, in which the node now uses 0.01 cores. Each test of the real program was written after the fix, and was seen to fail on version 0.1. `the_scans_of_a_lock_end_when_their_callers_hang_up` was written before its fix, and failed.

**Cost.** The winner of a name with over about 700 keys makes two more reads.
