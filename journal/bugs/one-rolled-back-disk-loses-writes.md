# One rolled-back disk lost acknowledged writes

**Cases** `rollback-witness-crashed`, `rollback-unwitnessed`.

**How it showed** Two nodes of three sold slots while the third was down. The power failed, and all three booted together, one
on a snapshot of its volume that was a second old. It elected a leader with the node that had been down, and the sales were
overwritten without any report. A disk that lied about its fsyncs did the same.

**Cause** Only a witness could expose such a disk. The node counted itself towards the majority that it had to hear, and witnesses
save what they have seen only every two seconds.

**Fix** A voter is unconfirmed after a reboot, and a majority that needs it needs one voter more, for votes, acknowledgements and
reads. See [decision 70](../decisions/070-unconfirmed-voters.md). `recover --adopt` is the way out. It now also refuses a disk
that a witness or its runtime directory has exposed, to which it used to give its old id back.

**Tests** `testing/sim/src/tests/reboots.rs`. Its first three scenarios were seen to fail with the mutants that undo the fix:
`TrustRebootedDisk`, `RestartConfirms`, `ConfirmByAnyLeader`, `CountUnconfirmedAck`, `CountUnconfirmedAnswer` and
`CommitWithOldVotersAlone`. The model has
`one_disk_that_is_rolled_back_unnoticed_loses_nothing`, with five mutants. Random runs no longer spare one unwitnessed rollback.
The fault scenario `one-disk-lies` and the tests of `adopt` in `crates/replica/tests/boot.rs` were not run without the fix.

**Cost** Availability: after a power cut, four of five nodes must return, or three of three. Protocol: statuses and Raft messages
say whether their sender is unconfirmed. Format: the identity has three more fields, which an earlier build ignores.
