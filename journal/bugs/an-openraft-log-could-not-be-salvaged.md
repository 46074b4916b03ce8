# An openraft log could not be salvaged from its snapshot on

**Found by** a tester of the clients and connectors.

**How it showed.** A sole openraft voter lost entries that its snapshot covered, and had not purged them. No option of `tidemark-log-salvage` gave a log that started and had the later entries.

**Cause.** The store reported its last purge as the start of the log, so openraft looked for entries that `--base` had left out. And nothing said that this adapter stores entry N at index N + 1, with term 0.

**Fix.** If the log begins behind its last purge, the store reports its first entry as purged, and removes nothing. openraft refuses to start if the state is behind that. [The guide](../../docs/log.md#salvage) and the program's help give the `--base`.

**Tests.** `member_starts_on_a_log_that_was_salvaged_from_within_its_snapshot` fails without the fix.

**Cost.** None. If the snapshot's own last entry is missing, the host must call `purge` once.
