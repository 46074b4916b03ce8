# A slow node served a watch from before an acknowledged `Compact`

**Found by** the developer of `Compact`, who [chose](../decisions/082-commands-and-chores.md) a serializable read for speed. The events were right.

**Cause** A new watcher learnt the compacted revision from its own node's state, and after it had been told `created`.

**Fix** It learns that by a linearizable read, before it is created. All watchers that arrive meanwhile share the next read. The hub no longer holds watchers back, so the code has shrunk.
A node that cannot ask a majority still goes by its store, since it has promised to resume watches.

**Test** `a_distant_node_serves_no_watch_from_before_an_acknowledged_compaction`, which failed before the fix.

**Cost** A client that resumes its watches one by one waits a round trip between the members for each, as it does for watches from "now".
