# An openraft log that was salvaged from its snapshot's end did not start

**Found by** a tester of the library (`openraft-salvage-from-the-snapshots-end`).

**How it showed** The last entry of a sole voter's snapshot was damaged in its log. The salvage began behind it, so nothing was missing, and yet openraft refused to start.

**Cause** openraft needs the id of the entry before the log. The store lacked that entry, and reported its first one as purged, which the state had not applied.

**Fix** A write follows an entry of the same leader, so the store derives the id from it. If the log begins with a blank entry or a membership, only the host knows that id. That part stays open, since a guessed leader could hide a gap.

The store cannot do better alone. Take two logs whose first entry is the blank entry of term 3, behind an entry of term 1 in one and of term 2 in the other. Their salvages are the same, and openraft asks for that id before it shows the store any other.
A guess that is too high refuses the start. One that is too low would go to followers as `prev_log_id`, and contradict an entry that they have committed.

**Test** `member_starts_on_a_log_that_was_salvaged_from_within_its_snapshot` now has that base too. Another test had required the refusal.

**Cost** None.
