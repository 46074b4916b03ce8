# A salvaged sole voter never led again

**Found by** a tester of the library. Cases: `raft-rs-salvaged-sole-voter`, `openraft-salvaged-sole-voter` and `raft-rs-wholly-salvaged-sole-voter`.

**How it showed** The member was started on its damaged log, and then salvaged. It waited for ever for entries that no peer could bring, even if the salvage had found them all.

**Cause** An adapter saves its doubt in the host's record, and the salvage copies that record.

**Fix** The salvage marks the new meta record, and the first open reports `Found::is_salvaged`. Both adapters then drop their doubt. The save that records this also removes the mark, under any version, so it cannot excuse a later loss.

**Tests** `sole_voter_that_was_in_doubt_leads_once_it_is_salvaged` and `salvage_ends_the_doubt_about_the_old_log_and_no_later_one`.

**Cost** A member with peers that is salvaged against the manual no longer keeps its doubt by accident. A log that version 0.1 has salvaged must be salvaged once more.
