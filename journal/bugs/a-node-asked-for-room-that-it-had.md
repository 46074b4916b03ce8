# A node asked for room that it already had

**Found by** [a run at scale](../runs/return-to-a-sparse-state.md#a-transfer-that-cannot-gain).

**How it showed.** A transfer failed for lack of room, which the node then made by itself. All through the next try, for 3.5 minutes, its status said "Make room". At 2 TB that would be hours.

**Cause.** What a try had lacked was forgotten only when the next try ended.

**Fix.** A try forgets it as soon as the disk has that much room, by the fetch's own measure, or once all has arrived. The start of a try is too early: one can fail only after it has compared all
lists, and the status must go on naming the room that it needs meanwhile.

**Test.** `a_try_asks_for_room_only_until_there_is_what_the_last_one_lacked`.

**Cost.** If a disk refuses writes although it reports free space, the status asks for room only between the tries.
