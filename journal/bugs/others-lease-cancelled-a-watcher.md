# Another client's large lease cancelled a watcher

**Found by** the tester of clients: `others-lease-cancels-a-mirror`. It was a regression from [decision 270](../decisions/270-a-large-lease-hides-its-keys.md), and version 0.1 does not have it.

**How it showed** A lease with 30,000 keys under `a/` and one under `z/` ended. After the history had expired, a planned restart stopped `etcdctl make-mirror --prefix m/` with "compacted", although the log was whole.

**Cause** The lease's entry names only a span. A watcher within that span asked the history which keys had gone, and was cancelled if it got no answer.

**Fix** Without the history, the watcher [searches the sweep's entries](../decisions/295-a-watcher-searches-the-sweep.md) and the rows that are still hidden. It goes on if the lease had none of its keys.

**Test** `without_the_history_the_end_of_a_lease_cancels_only_the_watchers_of_its_keys`, which also requires that every watcher that is owed an event is still cancelled.

**Cost** Such a watcher reads a part of the log twice.
