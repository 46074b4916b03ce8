# 57. Recent rows stay in memory

This entry describes `af7f6bc8`, with the corrections in `accf4d18` and `921df0fe`. It was written afterwards, from the commits and the code.
**The detailed logs of the intermediate runs were lost,** so there is no figure for this change alone. [Decision 58](058-one-loop.md#the-result)
has the figures of the whole rebuild.

## The problem

Every commit woke the applier, which wrote a few rows to RocksDB and woke the driver again. Applying cost 30 of the 270 µs of CPU that a
write took over five nodes ([decision 48](048-cpu-and-hand-offs.md)). It could not simply wait for a larger batch, because reads waited for it.

A write was also acknowledged before it was applied. So a serializable read often missed a write that its own node had just acknowledged.

## What we chose

The core keeps the rows of recent commits in memory, and lays them over the store for a read of single keys. The store gets a batch at
each tick, or at once if a range or a costly write waits. It sorts the batch, and writes only the last change to each key.
[The ledger's page](../../docs/design.md#one-write) has the rules.

| The question | The answer |
|---|---|
| How does a range see recent rows? | It does not. It waits for the store, and makes the next batch go at once. An ordered index of the recent rows was not built. |
| How are rows dropped? | In two generations, since dropping many together costs less than finding each again. |
| What if an entry is too large, or the memory is full? | The entry is left out, and reads wait for the store until it has that entry. |
| What does a serializable read wait for? | The node's commit index, or the highest revision that the leader's answers have shown to this node's clients. After two ticks it is served from whatever there is. |

A node under a steady stream of ranges therefore applies about as often as it did before. The leader still prefetches the rows of every
write on another thread, and does not look among the recent rows for them.

## How it is checked

`kv/src/tests/recent.rs` compares reads over a lagging store with a serial state. The simulator's clients now also read single keys, both
linearizably and not, and its mutants `ShowRowsPastGap` and `PatchOverLaterView` break the two rules. The scenario
`a_serializable_read_shows_what_its_node_has_just_acknowledged` reads after a write through each node.

## What we got wrong

- A quiet node at first applied its one entry only at the next tick, which held up a range. It now applies the first commit after a tick at once.
- A node that stopped left its last entries unapplied. It now stops batching when it is asked to step down.
- A batch for each tick was too large at 40,000 writes/s, and raised the p99. [Decision 61](061-smaller-changes-to-the-hot-path.md#batches-of-200-entries) limits it.
