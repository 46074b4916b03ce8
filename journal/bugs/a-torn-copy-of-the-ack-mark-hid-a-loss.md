# A torn copy of the ack mark hid a loss

**Found by** [the crash search of the shared log](../runs/attack-on-groups.md), in 3 of 1,840 power cuts.

**How it showed** The disk had dropped the flushes of the segments, and the power cut tore the copy of the ack mark. The log opened as clean without an entry that it had reported durable. That was put down to the disk, and the search was made to spare the copy.

**Cause** The copy had one block, which each save overwrote.

**Fix** It has two, which are written in turn. Nothing is reported before its save is durable, so the older block always suffices. An earlier release reads only the first, which may be one save behind. A disk that drops the copy's flushes too still goes unnoticed.

**Tests** `a_torn_copy_of_the_ack_mark_still_covers_all_that_was_reported`. The crash search no longer spares the copy.

**Cost** 4 KiB for each log. A save still writes one block.
