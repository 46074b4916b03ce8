# Durable entries vanished under the verdict `Torn`

**Cases.** `first-mark-of-a-segment`.

**How it showed.** The power failed just after a segment's first fsync. The last entry of the segment before was damaged, and so was
the new segment's one used mark block. That entry had been reported durable, and the open dropped it as a torn write.

**Cause.** For an unreadable mark block, the open took the intent of the segment's other block as the ack mark. But a segment's first
block marks the last fsync of the segment before, and its other block has not been used yet.

**Fix.** An unreadable block raises the ack mark to the intents of the earlier segments too. That intent can itself be lost with a second
block, so two unreadable blocks among the open segments now count as an unreadable ack mark, as two in one segment always did.

**Tests.** `damage_to_the_first_mark_of_a_segment_does_not_hide_damage_to_the_segment_before` and
`no_damage_to_mark_blocks_hides_damage_to_the_last_durable_entry`. Both failed without the fix.

**Cost.** Availability: after a power loss, a node with unreadable mark blocks in two open segments is in doubt even if it lacks no entry.
