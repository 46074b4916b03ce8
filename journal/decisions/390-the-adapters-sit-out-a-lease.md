# 390. Under the adapters, a member sits out a lease

**Problem.** [A move raised the term](300-a-move-raises-the-term.md) so that its original would notice. Testers then found five originals that did not: a sole voter's, the copy of a move that was undone, one that was moved before its first term or in doubt, and one beside a voter that healed.
A sixth needed no `Start::Moved` at all, since a cloned volume keeps its inodes (`raft-rs-original-of-a-cloned-volume`). And [a founder's first disk](287-a-gate-for-openrafts-network.md#a-raft-rs-disk-from-before-any-learner) sold a slot again by itself.

| Option | Why it won or lost |
|---|---|
| Guard each of the six | The clone cannot be told from a reboot, so every reboot would have to raise the term |
| Delete `Start::Moved` | The clone starts by `Restart` |
| The other voters record which copy counts | Not built. It needs no clock, but every vote and acknowledgement must carry the records, which openraft's do not allow. A sole voter has nobody to ask |
| [The server's lease](072-a-runtime-directory-gives-a-lease.md): five minutes, and only a disk from another machine waits | Not built. After a move is undone, the original is on its own machine and does not wait, so the copy still has its lease. A container also cannot tell its machine, and would be away for five minutes after each reboot |
| **A lease of 30 s, and every start without one sits out for 31 s** | Chosen. It needs no identity of the machine, and has one invariant: sitting out takes longer than any stop that keeps a lease |

Leaving the copy merely unconfirmed would not do. Under raft-rs its acknowledgements count once the leader has checked its term.

The 30 s are a judgement, and were not measured. A shorter lease turns more restarts into reboots, and a longer one delays each reboot. It is a constant, because a copy must outwait the lease of a machine whose settings it cannot see.

An unconfirmed sole voter now waits for the operator in both adapters. Asking its learners protected only a disk that already knew them, so `heirs.rs` went, with `moves.rs` and `probation.rs`. The rule is `Confirmation`, in the common crate.
How an unconfirmed member catches up still differs: raft-rs lets the leader count, and under openraft only the member itself can.

**The gate is required.** A store without one fails in `Raft::new`, and not first after a reboot in production. It also refuses votes and entries that a closed gate would have refused.
The bound now includes the floor of a voter in doubt, which [had been taken out](../bugs/the-openraft-gate-waited-for-a-log-in-doubt.md) to let three rebooted members serve. They cannot tell that from a commit which one has forgotten and another lost, so they wait for a vouch, as under raft-rs.
A floor of unknown extent would have held every later reboot up until the next election. So floors do not count while a leader testifies that nobody has deposed.

**Cost.** Each reboot, move and stop of over 30 s keeps a member away for 31 s more, and a power cut does that to the cluster. A cluster of one then needs a vouch. A runtime directory on a disk would make every restart cost that, so the open refuses it.

**Checks.** The random histories of both adapters now stop members for long, move them and roll disks back. 600 of openraft, with 706 rollbacks, and 400 of raft-rs passed.
Three members of each adapter were also rolled from the build before to this one, back and on again, with reboots and snapshots. That check was not kept. No model covers the adapters.
