# A shared log kept more on its disk and in memory than its bounds allow

**Found by** a tester of the libraries.

**How it showed** 228 KB of live entries kept 961 MiB of segments. A trimmed entry of 700 MB stayed for as long as the log was idle. And 503 MiB of a burst stayed in memory.

**Cause** A part of a run or a page counted as an equal share of its bytes, so a small entry inherited half of a trimmed large one. Only appends wrote the rounds that let old segments go, and only appends evicted from the cache. And the budget kept whole any segment that it reached into, however large.

**Fix** A run ends before a share could be wrong by more than 4 KiB. The upkeep reads a page that was cut into, if its estimate could matter. It also writes rounds when only they hold old segments, and evicts. A stretched segment counts with its size.
Runs that an earlier build wrote keep their estimates until they are trimmed or carried.

**Tests** Three tests in `crates/groups/tests/groups/bounds.rs`, and the cases `shared-log-counts-trimmed-entries-as-live`, `shared-log-keeps-a-trimmed-large-entry` and `shared-log-keeps-a-burst-in-memory`.

**Cost** An append of entries of very different sizes makes several runs, of 32 bytes each in memory.
