# The acceptor thread swallowed a signal

**Symptom.** A node that had led could ignore SIGTERM, SIGINT or SIGHUP. Its supervisor would kill it later, with no
handover. No data was at risk. The bug was never released.

**Cause.** The [acceptor](../decisions/146-a-lifeline-to-the-leader.md) has a table of files of its own. A signal's handler runs on
any thread that does not block it, and Tokio's wakes the runtime by writing a byte to a socket. In the acceptor's table that number is
closed, or is some member's connection. So the comment that justified the unsafe code was wrong.

**How it was found.** By reading. SIGTERM to the acceptor's thread id then left a real leader running. Linux prefers the main
thread, so the bug is otherwise rare: twelve leaders that were paused, sent SIGTERM and resumed all stopped.

**Fix.** The thread blocks every signal before it takes its own table.

**Test.** `it_swallows_no_signal` in `peer/acceptor.rs` fails without that.
