# Damage that was found at a start was not counted

**Cases** `rot-at-start-uncounted`.

**How it showed** A stopped node had a flipped bit in its `MANIFEST`, its list of blob files or its last entry. It healed each time, but `tidemark_corruptions_total` stayed 0,
so the alert for a rotting disk never fired.

**Cause** The metrics are made after the log and the state have been opened, and nothing carried that count over.

**Fix** The start counts a state that does not open, and a log that has a bad sector or has lost synced entries, its list or its vote. A torn write is no damage.

**Tests** `damage_that_is_found_at_a_start_is_counted` in `cli/tests/e2e/observability.rs` was seen to fail without the fix.

**Cost** None.
