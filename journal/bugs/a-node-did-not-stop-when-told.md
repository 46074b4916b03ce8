# A node that was told to stop went on running, or said that it was ready

**Cases.** `sigterm-lost-in-restart`. A reviewer of [the fix for doubled writes](a-stopping-node-doubled-writes.md) found the other two.

**How it showed.** A SIGTERM during a restart in place was ignored, and that fix had made the window longer. A node whose log hung under a watch never
ended. And `/readyz` said 200 while a node sent its clients away, which that fix had prolonged until its files were closed.

**Cause.** Nothing looked for the signal once the driver had ended. The stop waited without a limit for the thread that reads the log for watches. The probe read
the last status of a driver that no longer ran.

**Fix.** `serve` remembers the signal, and does not start again if one has come. The readers' thread is ended within the 10 s that the disk is given. `/readyz` says 503 from the moment
that clients are sent away.

**Tests.** The three in `crates/cli/tests/e2e/stopping.rs` fail without the fix.

**Cost.** None.
