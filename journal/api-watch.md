# Watch: cursors in the log, not queues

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
