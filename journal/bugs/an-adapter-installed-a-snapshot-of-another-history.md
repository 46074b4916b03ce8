# An adapter installed a snapshot of another history

**Found by** a tester of the clients and connectors.

**How it showed.** Three members committed a write, and one went down. The entry rotted on the other two, whose operator accepted the loss. They wrote on and compacted.
The first member came back, installed the leader's snapshot and reset its log. It did not stop with `Diverged`, and the last copy of the write was gone. raft-rs and openraft both did that.

**Cause.** [The comparison](an-accepted-loss-left-a-voter-with-another-history.md) looked only at entries up to the member's commit index. A later snapshot names none of those.

**Fix.** Each member keeps an *outline* of the history under its snapshot: the first and last entry of each of the latest 256 terms. It travels with the snapshot, and the recipient compares it with what it has committed.
An outline only names entries that its history has, so an incomplete one cannot stop a sound member. Under raft-rs it travels in the `entries` of the message, and under openraft the host's transport carries it.

Two relatives are fixed too. Under raft-rs, a snapshot that had waited for a busy state machine was not compared again. Under openraft, a snapshot at a later index but of an earlier leader passed the check.

**Tests.** These fail without the fix: `member_installs_a_later_snapshot_only_if_that_has_what_it_has_committed` and its openraft twin, `snapshot_that_has_waited_is_compared_again`,
`openraft_member_stops_at_a_later_snapshot_of_an_earlier_leader` and `openraft_member_passes_on_the_outline_of_a_snapshot_that_it_installed`.
We also ran the tester's random histories with accepted losses, 11,373 of raft-rs and 1,938 of openraft. No snapshot replaced a state of another history, and they found no sound member that was stopped.
Without the fix, such a snapshot was installed 15 times in 2,429 histories of raft-rs, and 6 times in 383 of openraft.

**Cost.** Format: the raft-rs record begins with `raft-rs3`, so an earlier build refuses a log once this one has opened it. The openraft record has one more field, which an earlier build drops.
Each save of a vote also writes the outline, which is up to 512 positions. Under openraft, a purge and the sending of a snapshot read two entries, and search for each change of leader between them. We have not measured either.

## The new record did not fit beside the largest snapshot

**Found by** a tester of the fixes.

A raft-rs log of the build before no longer opened if its snapshot was within 8 bytes of the limit, because `raft-rs3` has a count even without an outline. The adapter now writes `raft-rs2` if there is no room for that count.
`log_whose_snapshot_fills_the_record_opens` was seen to fail without the fix, which costs nothing.

## What is still open

Nothing is. The outlines and their tests are gone, because [an accepted loss now begins a new cluster](../decisions/074-adapters-new-cluster.md). `accepted_loss.rs` in each adapter's tests covers that.
A majority that had gone back was then missed, so [the adapters compare histories again](../decisions/392-the-adapters-compare-histories.md), with tests in `divergence.rs`.
With outlines, a member gave up the last copy of entries in these cases:

- **The member does not know that they committed** (`member_stops_although_a_restart_made_it_forget_what_it_had_committed`). They then look like any entries that Raft must overwrite.
  Saving every commit index would cost syncs, and would only narrow this, since a follower learns of a commit after the client may have.
- **The outline does not reach back to them** (`member_stops_although_it_has_missed_300_leaders`). It is bounded, because it is saved with every vote. It also starts afresh where the member cannot vouch for it, as the guide lists.
  Refusing such a snapshot would stop sound members that have been away for long.
- **An openraft host sends no outline** (`openraft_member_stops_although_its_transport_carries_no_outline`). openraft's requests have no field in which the adapter could put one.
