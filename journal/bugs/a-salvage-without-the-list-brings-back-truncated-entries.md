# A salvage without the list of segments brings back truncated entries

**Cases.** `entries_that_were_truncated_stay_out_although_both_lists_are_lost`.

**How it showed.** A log of 2,000 entries was truncated from entry 501, and then lost both copies of its list. A salvage found all 2,000.

**Cause.** Only the list records a suffix truncation. The records stay in their segments until those are reused.

**Fix.** None yet, and none was tried. The truncation would have to be recorded in a second place before it is reported durable. The
segments cannot be that place, since the log must not change one that it shares with its host. The meta record could be.

**Tests.** The case runs, and is expected to fail.

**Cost.** None.
