# Every watcher looked at every event

**Case** `watchers-of-other-keys`.

**How it showed** Thousands of watchers of other keys multiplied the CPU that a write took. With 10,000 of them at 40,000 writes/s, events came seconds late, and most not at all while the load lasted.

**Cause** Each watcher compared its range with each event, on one thread, and each stream was woken for each batch of the log.

**Fix** [An index of the watchers](../decisions/133-passes-and-an-index-of-the-watchers.md).

**Tests** `a_stream_is_woken_by_its_own_events_and_reports_and_by_no_others`, and `tidemark-perf watches`.
