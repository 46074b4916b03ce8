# An interrupted recovery forgot the log that was set aside

**Found by** [the outside check](../runs/outside-check-8fa9b2de.md), once, in `tools-damage-sole` with the seed 829816391.

**How it showed** A sole node had lost both copies of its identity and a segment, and had set its log aside. `recover` offered to keep 384 revisions, and was killed. The next run refused that consent, and offered only 368.
It said that it knew of no later write. An operator who agreed would have lost 16 writes that the disk still held, although within `possible_loss`.

**Cause** A recovery goes on with the last log that was set aside, if that has no identity. One that gives up entries first sets the node's own log aside, which was here new and empty. That copy was then the last, and hid the other.

**Fix** The search passes over logs that are empty, as it already did with the node's own.

**Test** `interrupted-recover-forgets-the-log-that-was-set-aside`, which failed before.
