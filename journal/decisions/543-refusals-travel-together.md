# 543. The refusals of a batch travel together, with the leader's commit

## The problem

Once a capacity is sold out, every order is refused, and that was treated as a rare error. The leader's driver parsed and evaluated each such order a second time, which took 1.3 µs, and answered it in a message of its own.

The follower did worse. A refusal names no revision, and a node never shows an older state than it has shown. So it asked the leader for its commit index, and the voters for their terms, in every round that had a refusal.
Until the answer came it served no serializable read by itself, and each further refusal made that answer too old. We found this by reading, since the load's reads are linearizable.

## The options

| Option | Verdict |
|---|---|
| **A worker prepares `OutOfBounds` like a lost claim** | Built. It stands unless a later entry has changed a row that the order names |
| The follower has one question under way at a time | It needs no new message. But serializable reads would still go to the leader |
| **One message has a batch's refusals, and the leader's commit index** | Built, from cluster version 12 on. That index is what the follower would have asked for. The mutant `ForgetRefusedBatch` ignores it |
| Refusals are sent early too, as lost claims are | Not built. They keep their fourth hop |

A write that is forwarded alone, such as one with a range, goes the old way. The test of `ForgetRefusals` now uses such a write, and runs its earlier scenario for the new mutant.

## What it gains

These are three runs of each in turn on [the busy machine](540-a-batch-is-not-one-entry.md). Both builds have the prepared refusal, and the later one has other changes too. The segments include the clients'.

| All orders are refused | Singly | Together |
|---|---|---|
| 60,000/s without reads: TCP segments for an order | 7.7, 8.7, 7.6 | 5.5, 5.4, 5.3 |
| The median, ms | 0.45, 0.40, 0.47 | 0.37, 0.39, 0.41 |
| 100,000/s with reads: segments | 4.7, 4.6, 4.8 | 3.9, 3.6, 3.8 |
| The median, ms | 1.4, 1.2, 1.2 | 1.1, 1.4, 1.4 |

So it saves up to a third of the packets, and hardly any time. The prepared refusal alone took the median at 100,000/s from 1.06 to 0.88 ms, in one run each.

## The other busy keys

This is the leader's driver near 100,000 writes/s on the same machine, in µs for a write, from one profile each.

| Load | Ordering | The whole driver, with its polling |
|---|---|---|
| `harbor` | 1.4 | 5.4 |
| Only puts, of which 61% go to one key | 1.7 | 5.1 |
| Only claims, of which 95% lose | 4.0 | 8.9 |
| Only sales from one capacity | 5.3 | 8.1 |

A claim that loses to a recent entry, and nearly every sale, is still evaluated twice. That limits one capacity to about 120,000 sales a second.
A shortcut like that for blind puts might save 3 µs, but would be a second evaluator of `Add`, in front of invariant 1. We did not build it.
