# A log that waited for a repair filled the disk

**How it showed.** Since [the log drops nothing that is unchecked](../decisions/340-the-log-drops-nothing-unchecked.md), two faults needed an operator that 5eeee02e had outlasted.

- One of three members was down, and a bit flipped in a slot of another. Its log grew until the disk was full, and the cluster refused every put (`bad-slot-beside-a-dead-member`).
- A node started on a full disk with one damaged file. It never freed its 150 MB of old log, and took no entries (`zeroed-slots-on-a-full-disk`).

**Cause.** A tight disk used to drop the entries of a damaged file. That had hidden two repairs which could not end. New slots needed two peers, or an answer from every member.
And a rewrite needs room, which only a trim would have given.

**Fix.** On a short disk, a node takes the slots from its own rows, if those have every hash. It then fetches each value by its hash, so it believes nobody.
On a full disk, the ballast is released until the file that holds the log can be rewritten.

| Rejected | Why |
|---|---|
| Use the rows as soon as a member is silent | They lack the replaced values, so a rolling restart could cost the history. A short disk gives that up anyway. |
| Believe the only peer's list | It could omit a value. |
| Drop the entries once a peer has shown that it has every value | It is a second kind of repair, with a record of its own. |

**Test.** `slots_are_rebuilt_beside_a_silent_member_once_the_disk_is_short_unless_that_gives_up_a_hash` and `a_full_disk_finds_room_to_repair_the_file_that_holds_its_log`.

**Cost.** Such a repair reads all rows. The log still grows until the disk is short. The ballast helps only once under a quarter of the reserve is free, and only if the log and the state share a disk.
By the arithmetic, a disk of under 2.5 GB with the default segments can therefore still ask for room.
