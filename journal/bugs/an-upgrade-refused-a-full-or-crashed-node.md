# The conversion to version 3 refused a node that the earlier build had served

**Cases** None in the repository. A review of [the new hash](a-crc-took-one-value-for-another.md) and of
[the new MANIFEST](a-torn-manifest-destroyed-snapshots.md) found these.

**How it showed** A node with 3 MB free stayed down after the upgrade. A state whose MANIFEST ended in half a record, as after a crash of the
earlier build, counted as damaged. In both cases that build refused the directory by then.

**Cause** The conversion kept the old slots of 64 files beside the new ones, and left its half-written file behind. The new check of the MANIFEST
did not allow for a build that appended to it.

**Fix** The conversion deletes the old slots as soon as they are as large as the list of blob files. A MANIFEST of version 2 may end within its last record.

**Tests** `the_conversion_needs_no_room_for_a_second_set_of_slots` and `a_stored_state_whose_manifest_ends_in_half_a_record_is_still_read`
were seen to fail without the fix.

**Cost** None.
