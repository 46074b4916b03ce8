# A return asked for too little room

**Found by** A developer, who tested "the amount that a node asks for is enough" over several kinds of missed writes.

**How it showed** A store had missed overwrites of 6,000 long keys. It asked for about 200 KB, got that and a reserve, and failed again. On real nodes (`asked-room-is-enough-for-short-rows`), the reserve that they add to the amount hid this.

**Cause** An update writes its rows and deletions uncompressed, but was priced by the donor's compressed tables or by a guess. Each try chose the update again. It also ignored its unflushed rows.

**Fix** Only the size of a copy is known beforehand. A node without room asks for that, and its later tries make a copy whenever it fits.

**Test** `the_room_that_a_node_asks_for_is_enough_whatever_it_has_missed`, with sound and damaged states, was seen to fail first.

**Cost** A node that has once lacked room asks for more, and copies tables where an update might have done.
