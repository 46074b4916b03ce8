# A witness that had lost its state gave up its log

**Cases.** `witness-lost-state-*`.

**Found by** a tester of other fixes, from an earlier tester's lead.

**How it showed.** Two disks were rolled back, and the cluster sold E's slots again. E returned without its state, at a moment when it heard no leader. It installed a peer's checkpoint, emptied the log that had the only copies, and never halted.

**Cause.** A node compares its history with the leader's when it follows the leader's directive. A fetch did not wait for that.

**Fix.** A strict node that holds committed entries starts a fetch only once it leads, or has passed that comparison in the present term.

**Test.** The simulator's `a_witness_that_has_lost_its_state_fetches_none_before_it_has_heard_the_leader`, which fails with the mutant `FetchWithoutComparing`. The model has no states.

That was not enough, as a tester of the fix showed with `stateless-witness-*`. A directive has a record to compare only if the follower is behind the leader's log, so any other passed.
The second fix took an entry of the leader's term for a comparison, and the next tester had that term led twice (`stateless-witness-in-repeated-term`).
A node now records the comparison itself: the leader's record has passed, or an append has matched its log by hash at or after its last commit. `a_witness_that_has_lost_its_state_fetches_none_before_an_append_has_matched` fails with the mutants `FetchAfterAnyDirective` and `FetchInSameTerm`.

That in turn kept a nearly full node from fetching, because it dropped each append unread (`nearly-full-node-fetches`). It now compares first: `a_full_node_that_has_missed_a_write_and_lost_its_state_fetches_one`.

**Cost.** Such a node starts no transfer while it has no leader, or gets no append from it.
