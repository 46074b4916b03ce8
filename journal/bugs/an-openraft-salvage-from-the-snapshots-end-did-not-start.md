# An openraft log that was salvaged from its snapshot's end did not start

**Found by** a tester of the library (`openraft-salvage-from-the-snapshots-end`).

**How it showed** The last entry of a sole voter's snapshot was damaged in its log. The salvage began behind it, so nothing was missing, and yet openraft refused to start.

**Cause** openraft needs the id of the entry before the log. The store lacked that entry, and reported its first one as purged, which the state had not applied.

**Fix** A write follows an entry of the same leader, so the store derives the id from it. A blank entry or a membership does not show it, and a guess could hide a gap.

We first thought that the store could do no better: two logs that differ only before a leader's first entry have the same salvage. But a salvage keeps the meta record. The store now saves [its history](../decisions/392-the-adapters-compare-histories.md) there behind each new leader's first append, and at an open that finds it out of date.
A log that only an earlier version has opened lacks that history. Its host must still call the store's `purge` with the snapshot's last id.

**Test** `member_starts_on_a_log_that_was_salvaged_from_within_its_snapshot` now has that base too. Another test had required the refusal. `member_starts_on_a_salvaged_log_that_begins_with_a_new_leader` was the expected failure, and `member_restarts_on_a_log_that_was_salvaged_from_a_membership_after_a_kill` covers later starts.

**Cost** One more save of the record for each leader, which its first entries do not wait for. It was not measured. An open seldom has to bisect the log any more.
