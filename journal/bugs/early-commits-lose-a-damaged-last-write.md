# Early commits lost a damaged last write, and kept a sound majority waiting

**Cases** `last-write-on-four`, `torn-four-of-five`, `torn-three-of-five`.

**How it showed** A sale was acknowledged, the power failed at once, and one bit of the sale flipped on each of the four nodes
that had it. The cluster came back without it, and said nothing. After an ordinary power cut that tore an unacknowledged write on
three disks, four sound nodes waited for a fifth that was dead.

**Cause** A write committed after one fsync on four voters. No ack mark covered it then, so damage to it looked like a torn write.
An election waited while an absent voter might hold the write, and otherwise took it for torn.

**Fix** An entry commits only once a majority's ack marks cover it. [Decision 68](../decisions/068-one-way-to-commit.md) lists
what was removed.

**Tests** `a_write_whose_every_copy_is_damaged_is_not_taken_for_a_torn_one`, `three_torn_writes_do_not_hold_up_four_nodes` and
`torn_writes_do_not_hold_up_a_bare_majority_that_is_adopted` in the simulator, each of which was seen to fail without the fix.
`no_write_is_lost_in_silence_even_if_every_copy_is_damaged` in the model, whose search an earlier test required to find that loss.
The mutant is `AckBeforeMark`.

**Cost** Speed: a strict write waits for two fsyncs, and takes four hops from a follower. Protocol: the peer protocol is version 7.
