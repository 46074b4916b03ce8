# A node that was told to stop went on running, or said that it was ready

**Cases.** `sigterm-lost-in-restart`. A reviewer of [the fix for doubled writes](a-stopping-node-doubled-writes.md) found the other two.

**How it showed.** A SIGTERM during a restart in place was ignored, and that fix had made the window longer. A node whose log hung under a watch never
ended. And `/readyz` said 200 while a node sent its clients away, which that fix had prolonged until its files were closed.

**Cause.** Nothing looked for the signal once the driver had ended. The stop waited without a limit for the thread that reads the log for watches. The probe read
the last status of a driver that no longer ran.

**Fix.** `serve` remembers the signal, and does not start again if one has come. The readers' thread is ended within the time that the disk is given. `/readyz` says 503 from the moment
that clients are sent away.

**Tests.** The three in `crates/cli/tests/e2e/stopping.rs` fail without the fix.

**Cost.** None.

## A slow disk was taken for a hung one

**How it showed.** On a starved machine, three end-to-end tests failed in an ordinary stop, with "the disk does not answer; stopping without a last sync".

**Cause.** The server was wrong, and not the tests. It gave all the syncs of a stop 10 s together, although a node serves on a disk that needs a second for each.

**Fix.** A node that is told to stop waits for 45 s. One that restarts or has failed still waits for 10 s.

**Test.** `a_node_stops_cleanly_although_its_disk_is_very_slow` fails without the fix.

**Cost.** A node whose disk hangs takes 45 s to stop.
