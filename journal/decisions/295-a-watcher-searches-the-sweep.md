# 295. A watcher searches the sweep

## The problem

The [end of a large lease](270-a-large-lease-hides-its-keys.md) names a span, from its first key to its last, or to the end of all keys if it has 100,000. Only the history said which keys in that span it took.
Once that had expired, [every watcher in the span was cancelled](../bugs/others-lease-cancelled-a-watcher.md) when it resumed.

## The options

Only the last was built, and none was timed.

| Option | Verdict |
|---|---|
| Seek to the lease's true last key | It spares no watcher between two of the lease's keys |
| Let the entry name some hundreds of prefixes that cover the keys | It changes the format, and no bounded cover is exact. The watcher of one sold slot among the holds would still be cancelled |
| Send the lease's events from the sweep's entries | Puts replace hidden rows in any order, so the events would have to be sorted without bound. The manual does not promise them |
| **Search the sweep's entries for a watched key** | Chosen. It is exact, and changes no format |

Each effect that replaces a hidden row already says which entry hid it, so that it makes no second event. So the log up to the end of the sweep names every key of the lease. If the sweep has not ended, the state has the rest.

## The cost

Each such watcher reads the log once more, from the lease's end to the end of its sweep, in throttled steps of 1 MiB. The other watchers of its stream wait meanwhile.
Watchers do not share that read. If thousands resume across one large lease under heavy writes, they catch up slowly. The first two options would reduce that, and can be added.
