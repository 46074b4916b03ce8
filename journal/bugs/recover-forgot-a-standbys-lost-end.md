# `recover` forgot that a standby had lost its very end

**Found by** a tester of the offline tools.

**How it showed** A standby's last segment was truncated, and the standby had started once since. A bare `--accept-loss` then gave up 11 of 20 sales without asking for `--after`.

**Cause** A member keeps its ack mark in its doubt, and a standby has none. An earlier fix went by the entries that a salvage finds behind the damage, and here there were none.

**Fix** The log's list remembers how far a repaired log had reached, until the log goes on. The preview reads that for a standby.

**Tests** `a_standby_that_has_started_since_it_lost_its_end_still_needs_consent`, and the cases `recover-of-a-standby-with-a-*-needs-no-consent`.

**Cost** None.
