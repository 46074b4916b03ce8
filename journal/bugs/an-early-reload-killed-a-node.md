# A SIGHUP in a node's first 20 ms killed it

**Cases** None.

**How it showed** A node that was told to reload its certificates as it started was ended by the signal. systemd counts that as a clean exit, and would not start it again.

**Cause** The handler was installed only after the settings had been read and the directory checked. Each restart in place opened that window again.

**Fix** `serve` installs a handler before it does anything else, and the signal is blocked across a restart's `exec`. The systemd unit restarts a node that SIGHUP has ended.

**Tests** `a_reload_does_not_kill_a_node_that_is_starting`.

**Cost** On a first start, the time before `main` remains, which no program can cover.
