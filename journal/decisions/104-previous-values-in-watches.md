# Previous values are read for the watcher that wants them

## The problem

Kubernetes sets `prev_kv` on every watch, and ends one whose update or delete lacks it. An entry has the row that it replaces, but a value of over
128 bytes only by its id. Watchers share each read of the log, and may be ahead of the store.

## The options

None was measured.

| Option | Verdict |
|---|---|
| Put the old value into the entry | It doubles the log's bytes for overwrites, and makes the leader read every old value |
| Encode a second form of each shared read | One watch of one key would read every replaced value in the cluster. An entry of 2 MB can replace gigabytes |
| A watcher uses the shared read, and makes its own only if one of its events replaces a row | Chosen. Watchers of the same range share that too |

The price is one more read of a batch of the log for each distinct range that has such an event in it. [The index of the watchers](133-passes-and-an-index-of-the-watchers.md) has since replaced that.

## When the value is gone

etcd sends the event without `prev_kv`. Here history also ends unasked, so a client could not know when to expect that, and would take a change for a creation.
The watcher is cancelled as "compacted" instead, which every client handles by listing again. `Compact` and a full disk raise the floor a second or
two late, so that a watcher which is up to date is not cancelled. After `Compact` the floor stays one lower, so the events of that revision are whole.
