# The adapters believed the original of a moved member

**Found by** a tester of the library (`openraft-back-on-the-old-host`, `raft-rs-back-on-the-old-host`).

**How it showed** B ran as `Moved` on another machine, and sold a slot with A. Its original was started again, and sold that slot with C.

**Cause** The first machine's runtime directory still vouched for the original, and no other member knew of the move.

**Fix** A runtime directory gives only [a lease](../decisions/390-the-adapters-sit-out-a-lease.md), which every other copy sits out. That ends all the cases below, and that of a cloned volume (`raft-rs-original-of-a-cloned-volume`).

**Tests** Those in `copies.rs` of each adapter.

**Cost** 31 s for each reboot or move.

## The first fix

[A move raised the term to a round number](../decisions/300-a-move-raises-the-term.md), and whoever had missed it counted as rebooted.

**What it missed** A sole voter's original hears nobody, just as if it had never moved. A member without a term does not know its generation, and an openraft member in doubt may save no vote, so neither announces its move.
An original that returns by `Restart` announces nothing, so the abandoned copy is then believed (`copy_elects_nobody_after_its_move_was_undone`). The original cannot tell whose move it has missed. If it announced one, so would all others, without end.

**An attempt at that,** under raft-rs. A restarted voter answered the first move that it learnt of with a move of its own, once for each start, which ends. `copy_elects_nobody_after_its_move_was_undone` then passed.
But every voter that was down during another's move did the same, which made all the others unconfirmed. Three of five were serving, such a voter returned for one heartbeat, and the three then elected nobody.
That outage needs no mistake, and the loss needs an operator to undo a move and then start the abandoned copy. So it was taken out. It was not tried under openraft.

**A move beside a voter in doubt** got past it too. A tester of the gate found it, and version 0.1 has it (`openraft-original-beside-a-healed-log`). The gate counts that voter's word although its term is below the move's, since it can save no vote.
The voter could remember the question's term durably, and take it before its doubt ends. That was found too late to try.
