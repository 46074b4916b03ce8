# 98. Ranges see the recent rows

## The problem

A wide read waited for the store, and made the next batch go at once ([decision 57](057-recent-rows.md)). Under steady scans a node applied a
few rows at a time, and every scan waited for the applier.

## The options

| Option | What the driver does | Outcome |
|---|---|---|
| A list of the unstored keys | Passes over all of them for each scan | An experiment. Applying took 6 to 17 µs less a write |
| A B-tree of the recent rows | Inserts each write, and copies every match for each scan, even for a page of ten | Not built |
| **Shared runs that readers sort** | Lists each entry, and takes a reference to each run for a scan | Chosen. Listing was 0.07% of the nodes' samples |

Runs need no knowledge of the request, so transactions and the keys of a lease use them too. Eight runs of one level are joined into one, which keeps
their number logarithmic.

The experiment gave stale ranges when a read had waited for the recent rows and then got none. Now one function, `needs_store`, chooses the
queue once, and the queue decides what the read sees.

**The wait for the store could not be deleted.** A read at a revision needs undo records, which only the store has. A costly scan may queue for seconds,
and would keep a batch of entries in memory meanwhile. Both still wait, and still hurry the applier.

## The figures

As in [decision 97](097-larger-batches-and-one-read.md#the-figures), with one scan for every four writes. The machine's load was 35 to 45.

| | Before | After |
|---|---|---|
| `apply` | 31.3, 24.8, 22.3 | 18.5, 19.2, 18.2 |
| `read-short` | 29.5, 28.7, 24.7 | 35.9, 33.6, 29.0 |
| `driver` | 132.0, 70.6, 64.3 | 129.5, 71.7, 65.1 |
| `driver`, without scans, at a load of 80 | 49.7 | 49.2 |
| The median of reads and scans in the first pair, which was the quietest, ms | 1.96 | 1.69 |

**The readers spend much of what the applier saves.** We had expected a clear gain, and saw one only in the quietest pair. In two pairs at a load of 110,
the applier saved 0.6 and 3.5 µs, and the readers spent 3.9 and 1.3 more. An applier that waits for a core cannot be hurried much. The p99 was 70 ms or more in
both builds, and higher with the change in two pairs of three. [On a quiet machine](../runs/each-step-alone.md) the reads' p99 fell by 0.6 ms.

The first version looked for each long value in every run. A range now first checks whether any change lies among its keys. Still to try: a joined run
sorts its entries afresh, and could merge the rows that are already sorted.

## How it is checked

`kv/src/tests/recent.rs` compares random reads, with limits, sorting and counts, over a lagging store with a serial state. The simulator's mutant
`RangeMissesNewestRows` gives a range only the runs of earlier reads, and seed 0 catches it.
