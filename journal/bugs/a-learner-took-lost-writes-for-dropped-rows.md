# A learner took lost writes for rows that its donor had dropped

**Found by** a tester of the core: `learner-of-lost-writes-stopped` and `learner-of-lost-writes-new-keys`. Version 0.1 did not have it.

**How it showed.** A learner applied some writes, and stopped. The relaxed voters lost those writes in a power cut, reported that, and trimmed their logs. When the learner returned, every node reported differing rows, and refused sound keys with `DATA_LOSS`.

**Cause.** A return looks for old rows that the fetched state lacks. One proof is that the donor's history has no undo record of the key. That assumes that the donor's history leads on from the old state, and here it did not.

**Fix.** The donor's history proves nothing if a reported loss covers the old state's last entry. A witness still does, since it must have the fetched state's leader.

The other option was to wipe a relaxed node whose last entry such a loss covers. But the entries that fill the lost range have those indexes too, so a sound voter could have lost its data.

**Test.** `a_write_whose_loss_the_cluster_has_reported_is_no_dropped_row`. Both cases pass.

**Cost.** None.
