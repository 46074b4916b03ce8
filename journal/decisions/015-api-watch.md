# 15. Watch: cursors in the log, not queues

**Problem.** A slow watcher must not slow a commit, hold unbounded memory, or miss an event.

etcd pushes events to watchers as it applies, and moves those that fall behind to a slower path: two
mechanisms, and a hand-over between them. Our log holds effects, so it is the change feed already. A watcher
is an index, and its stream reads on when the client has room. There is one path, and the apply thread does
not know that watchers exist. I did not build the pushing design, so there are no figures against it.

What the simple version would have got wrong:

- **A read for each watcher.** Recent reads are kept and shared, within 1/128 of the memory limit.
- **A wake-up for each stream, on the consensus thread.** The first version subscribed every stream to the
  applied index, so a thousand streams would have cost the driver a thousand wake-ups a batch. I saw that in
  review, not in a profile. One task now relays it, at most once a millisecond, and only while someone watches.
- **"Now".** A write is acknowledged before it is applied, so a watch from the applied index could show a
  put that its own client had made earlier. It starts from a linearizable read instead.
- **Progress reports.** Clients resume from the revision that a report names. One that is too high hides
  events and one that is too low repeats them, so a report waits until every watcher is level.

`prev_kv` is refused. The log has no previous values, and the state has moved on by the time that a watcher
reads. Logging them would double the bytes of every overwrite, for all clusters.

All streams share one thread. That caps what watchers can take from a node, and also what they can get; how
many can follow 40,000 writes/s has not been measured.

## How far a watcher may read

**Problem.** A watcher was shown a claim that never committed. Watchers read the log up to the applied index, on the
assumption that whatever is applied is in the log. Installing a checkpoint breaks that: the applied index jumps, and
the log drops its stale tail a moment later, on another thread. The end-to-end test showed the stale claim in two of
six runs of the old server. The simulator had no watchers, so it could not see this.

| Option | Verdict |
|---|---|
| Publish the applied index later in the driver's round | Not enough. The reset would be submitted by then, but not carried out |
| Have the feed compare terms with the state's position | Works, but puts a consensus rule in the front |
| Let the replica give a position that the log has written and that is committed | Chosen |

The replica already knew how far the log was written, and pulls that back when it submits a truncation. The limit is
the least of the written, committed and applied indexes. The feed's "not written yet" retry went away with it.

My first simulator story passed without the rule. It reconnected the old leader at the moment that it cut off two
others, so they still counted as present, and the old leader was allowed to drop its log before fetching. The
end-to-end test had the same flaw. Both now wait until the two are missed.

The other readers of the log were checked for the same mistake, and needed no change:

| Reader | Why an index is enough, or what else it checks |
|---|---|
| The applier | The replica names an index only once every truncation at or below it is carried out |
| Reads for a lagging follower | The replica checks the last entry's term, and one read never spans a truncation |
| Segments shared with the state | Every value is compared, byte for byte, with what was applied |
| The scrub | It returns no entries. Corruption found in a tail that is then dropped can at worst cause an early trim or a fetch |
| Backups | They read the state, not the log |

## Progress reports need a majority

A removed or partitioned node kept sending progress reports, which tell a client that it is up to date. Sending them
only while a leader is known would still be wrong for an election timeout. So each report now waits for a linearizable
read that began after it fell due. That costs one read every five seconds for a stream that asks for reports.

A removed member ends its watches with `FAILED_PRECONDITION`, not `UNAVAILABLE`: etcd's Go client resumes a watch
after `UNAVAILABLE` without telling the application, so with one endpoint the silence would have stayed.
