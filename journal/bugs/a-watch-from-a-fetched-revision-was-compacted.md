# A watch from the revision of a fetched state was "compacted"

**Found by** the tester of public reports, in one of eight rebuilds.

**How it showed** A range named revision 703, and a watch from 703 was cancelled with a `compact_revision` of 704, which did not exist yet. Patroni watches from just that revision, and ignores the cancellation.

**Cause** The log begins after the fetched state's last entry.

**Fix** From cluster version 11, a node asks the other members for that one entry when a watcher wants it. Its log still has the entry's term, which identifies it. Bringing it with the transfer would have needed a place for it across restarts.

**Test** `a_watch_may_start_at_the_revision_of_a_fetched_state`, which failed before the fix.

**Cost** Watchers that are behind wait for that call, for at most 2 s.
