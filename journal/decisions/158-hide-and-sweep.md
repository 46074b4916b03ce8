# 158. A large delete hides its keys, and a chore sweeps them

## The problem

A delete listed each key in one entry. So 9,000 keys of 276 bytes were refused, which [broke `etcdctl check perf`](../bugs/check-perf-cannot-clean-up.md). From about 10,000 short keys on it lost their
history, and from 2,000 on other writes to its range could keep it from ever being adopted. A compare over 140,000 keys was refused too.

## The options

Only the chosen ones were built, so there are no figures against the others.

| Question | Chosen | The other way |
|---|---|---|
| How the keys go | One row hides them, and ordinary entries remove them | RocksDB's `DeleteRange` would not say which values are garbage, and writes no undo records. Deleting in parts is not atomic |
| How `deleted` stays exact | The draft has counts for its ranges. The sequencer adds other writes' steps to them, and evaluates the request again | Patching the one number in the reply does nothing for a compare whose verdict changes, or for overlapping deletes |
| When a stored count falls | When the row is swept. A count scans the parts that were hidden at its revision, and one row lists the clears that have ended | Dating the step back to the delete would break the rule that only one list straddles a revision |
| How a sweep names its rows | By key, from an earlier read | By range, it would meet every new key and tombstone in that range, and could be contended for ever |
| Where watchers get the keys | From the state at the revision before | The sweep's entries have them too, but later, out of order, and spread over any amount of log |
| How millions of events are sent | As one message, which is measured in a first pass, or as fragments | A client that resumed after the first of several responses would miss the others |
| Which deletes hide | Those of over about 3,700 short keys, and contended ones of over 450 | Listing all that fits makes entries of 2 MB without history, which reads wait for |

The price is that a watcher which resumes across a large delete needs the node's history and not only its log.

## What the tests found

- A put over a hidden row left its attachment behind. A model that lists every key, run beside random interleavings, showed it.
- A revocation at first deleted its lease's hidden rows too. With 150,000 of them, every batch of the sweep spoiled its draft. It now leaves them to the sweep.
- Each entry with a clear was at first a read of its own for watchers, and each one below the floor cancelled them anew. In one seed of 2,000 a watcher then took too long to catch up.
- A transaction that puts a key and then deletes an open-ended range showed that key's event out of order.

The simulator hides from three keys on. Each of its seven mutants failed ten seeds within the first 160.
