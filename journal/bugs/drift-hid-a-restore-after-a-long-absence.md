# After a long absence, drift hid a restore

**Found by** a review of "What nothing can detect", which listed it.

**How it showed.** C was cut off for hours. A and B sold a slot, A failed, and B was restored with its memory. When C returned, the two elected a leader without the sale.

**Cause.** Clocks may drift by a thousandth, so after a week B took ten minutes against C's clock for drift.

**Fix.** More than 1.3 s counts as drift only once another member has shown, by its own clock, that this machine has lost no time. Meanwhile the node ignores the returning member. After 3 s without such a word, it counts as rebooted.
Counting every long absence as a reboot would also have stopped clusters whose clocks agree.

**Test.** `a_restored_machine_loses_no_write_beside_a_member_that_was_away_for_hours`, which fails with the mutant `TrustLongDrift`. `a_member_whose_clock_has_drifted_ahead_for_hours_returns_without_an_election` is its harmless twin. The model has no clocks.

**Cost.** If clocks really drift that far apart during a partition, and only a bare majority meets afterwards, it may need `tidemark vouch`. That takes seven hours at 50 parts in a million. NTP does not prevent it, since it leaves this clock alone.

**The fix caused a bug,** which its tester found: `restart-after-an-idle-night`. An idle node never saved its comparisons, so after a restart every member seemed long absent. It now saves them every five minutes (`an_idle_node_saves_its_comparisons_before_drift_adds_up`).
