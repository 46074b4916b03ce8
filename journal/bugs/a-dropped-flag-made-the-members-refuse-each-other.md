# A dropped flag made the members refuse each other

**Found by** a tester of the operator's tools, in the fix of [a standby's certificate](a-standbys-certificate-took-a-members-seat.md).

**How it showed.** During an upgrade, `standby add` of the members' own certificate went through a follower of 5ba7ec97. Within 8 s no node took a write, with or without `--shared-key`, and the remedy could not be run.

**Cause.** That follower checks nothing, and drops the fields that it does not know. The leader reserved a key unless it was told not to.

**Fix.** The leader reserves a key only if a node says that it has checked it. Otherwise the key stays [unsettled](an-upgrade-left-standbys-keys-unbound.md), and the leader checks it within a second.

**Tests.** `an_admission_that_an_earlier_program_has_passed_on_reserves_nothing`, and the cases `shared-key-is-*`.
