# The claim of a forced run that was killed halted the old cluster, or its planned successor

**Found by** a tester of the journal's open leads, and by a reader of its report.

## How it showed

A forced run was killed after its claim. The old region returned, and a planned run moved the ledger. That successor then halted for a cluster that never existed. A claim that had timed out could land later and do the same, and two runs could each claim an empty mount point with no warning. A planned run claimed nothing, so a forced one of other standbys served beside it.

## The cause

The claim did two jobs: it decided between rivals, and it halted earlier clusters. Only the first is due before a successor serves.

## The fix

Every run stores a reservation, which halts nobody, and only in a store that has shown a manifest of this ledger. The successor claims the archive once it serves. See [decision 740](../decisions/740-a-promotion-is-one-state-machine.md).

## The tests

The mutants `MoveWithoutReservation` and `ClaimFromRival`, the tests in `crates/cli/tests/e2e/promotion/archive.rs`, and the case `promotion-planned-after-a-forced-claim`.

## The cost

A planned promotion now needs the standbys' archive to answer. A killed run's reservation keeps out runs of other standbys until its folder is deleted.
