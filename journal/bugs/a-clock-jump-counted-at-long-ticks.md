# With long ticks, a jump of the clock ended leases early

**Found by** a developer, who read the stopwatch against the promise that a jump of over 0.25 s is ignored.

**How it showed** With a tick of 0.5 s, a step of 0.9 s was counted, although a lease has only 0.25 s to spare.

**Cause** An idle driver read its clock once in a tick, so the stopwatch had to believe steps of two ticks.

**Fix** The driver reads its clock every 62 ms, whatever the tick. The stopwatch no longer knows the tick.

**Tests** `a_jump_beyond_the_grace_is_ignored_at_any_election_timeout`, which was an expected failure, and now uses the smallest such jump. `an_idle_driver_reads_its_clock_between_long_ticks` was written with the fix.

**Cost** With an election timeout of over 0.75 s, an idle node wakes 16 times a second. At any timeout, a leader that stands still for over 0.25 s ends its leases that much later.
