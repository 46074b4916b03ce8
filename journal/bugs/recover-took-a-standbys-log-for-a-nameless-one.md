# `recover` took a standby's log for one that had lost its identity

**Found by** a tester of the operator's tools.

**How it showed.** A standby's disk was the last one. One flipped bit in a table cost 70 sales, and one in a value cost that value, although its log had them all.
And once a standby with a bad record had restarted, a bare `--accept-loss` gave up 11 of 20 sales, where the first preview had asked for `--after`.

**Cause.** A standby has no identity. The log made up for damage only if it had one, since a log that has lost its own is moved. And a member remembers a tail that was cut off in the doubt of its identity.

**Fix.** A standby's log that opens makes up for damage too. The last entry that a salvage finds counts as one that the standby had reached, since it takes only committed entries.

**Tests.** The two of `recovery/standby_tests.rs`, and the cases `recover-of-a-standby-ignores-its-log-*` and `recover-of-a-restarted-standby-needs-no-consent`.
