# An entry that was larger than a follower's segments stopped it

**Found by** a check of the accounts of version 0.1 (`raft-rs-follower-with-smaller-segments`).

**How it showed** The follower stopped with `TooLarge` at each start.

**Cause** A local setting limited the size of an entry, but a follower cannot refuse what its leader has committed.

**Fix** Such an entry gets a longer segment of its own. Both adapters always set `Config::stretches_segments`. The format is the same, since segments could always differ in size.

**A wrong attempt** At first the writer began a new segment for the entry even if the last one was still empty. The list then named a sealed segment without entries, and the next open took it for lost. The new test showed that before it landed. An empty segment is now stretched in place.

**Tests** `members_take_an_entry_that_is_larger_than_their_segments`, and `every_promise_survives_those_crashes_with_entries_that_stretch_their_segments`.

**Cost** The additional space is not reserved in advance.
