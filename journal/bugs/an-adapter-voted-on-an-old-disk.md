# Under the adapters, a member voted on an old or emptied disk

**Found by** a tester of the library. Cases: `raft-rs-` and `openraft-`, each with `rolled-back`, `old-copy-moved` and `emptied-as-new`.

**How it showed** A and B committed a sale. A stopped, and B came back without it. B and C applied another sale at the same index.

**Cause** A member's vote counted in full unless its own disk showed a loss.

**Fix** Under raft-rs, [no quorum rests on one new or rebooted disk](../decisions/240-unconfirmed-members-under-raft-rs.md). That also covers two relatives.
A deposed leader could commit with a member that had forgotten its successor. And a heartbeat could commit replaced entries that a rollback had brought back.
Under openraft, the runtime directory remembers which id has run in which directory, and `open_as` refuses it as `New`.

**Later,** openraft got [a gate for the host's network](../decisions/287-a-gate-for-openrafts-network.md), whose tests are in `crates/adapters/openraft/tests/store/old_disks.rs`. Two of those fail without it.

A host without that gate missed a disk that had gone back, so [the store now requires it](../decisions/390-the-adapters-sit-out-a-lease.md).

**Tests** Those in `crates/adapters/raft-rs/tests/members/rolled_back.rs`, and `emptied_member_is_not_new_to_a_machine_that_remembers_it`.

**Cost** Availability: see the decision.
