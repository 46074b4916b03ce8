# 442. `Add` fails the whole request when it is out of bounds

## The problem

Freight is sold by the tonne. 64 buyers who compared and swapped one key made 321 sales in 14,600 transactions, or 80 a second: each commit spoils all swaps that are under way.

## Where it is evaluated

The leader evaluates every write and logs only its effects. So `Add` is one more operation of the evaluator, which ends by calling `put`. The log, the followers, watches, history and backups see an ordinary put, and no stored format changes.
A command would have been less code, but cannot be part of a transaction, and does not take the path of plain writes. A logged delta would make every follower read the key.

## What it answers when nothing is left

| Option | Verdict |
|---|---|
| `succeeded: false` in its own response, and the transaction goes on | The booking beside it is then stored without its capacity. It oversells by default |
| It counts as a compare, and the failure branch runs | It can return what is left. But compares are decided before any operation runs, at every depth, so it needs rules for an `Add` in a failure branch and in a nested transaction. And "sold out" then looks like "this order was sold before" |
| **An error, `OUT_OF_RANGE`, and nothing is written** | One rule, alone and at any depth, and a caller that ignores a flag cannot oversell. It waits for what it saw to commit, as any refusal does |

The price is that the error names neither the key nor what is left. A caller that wants to offer a smaller amount reads the key.

## Smaller choices

| Choice | The mistake that it prevents |
|---|---|
| The number is decimal text, with any white space around it | `etcdctl put` and `get` work on it, also through `echo`. Eight bytes would take any value of that length for a number |
| `min` is 0 unless it is set, and a `delta` of 0 is refused | A field that was forgotten oversells, or looks like a sale |
| JSON refuses an unknown field of an `Add`, and ignores those of etcd's messages | `"maximum"` would mean no bound |
| Only the bound that the number moves towards counts | A refund is refused while a capacity that was cut is still negative |
| Overflow is "out of bounds" | The limits of 64 bits are the bounds that nobody has set |
| A missing key is an error without `initial`, and a key in the quarantine always is | A capacity whose lease has ended, or whose row was lost, begins again |
| It needs the right to read too | Its answer, and its bounds, show the value |

## Older members

The node that receives the request refuses it below cluster version 12. The leader could not: one of version 11 calls the record malformed. The version only rises, so a stale node can only refuse too much.
We ran three nodes of `5eeee02e`, rolled them one by one, and finished the upgrade. An old node answered `UNIMPLEMENTED`, or "key not found" for a transaction. A new one asked for the upgrade until that was finished.

## What checks it

The evaluator's random tests of prepared writes, of the overlay and of drafts have further seeds with `Add`. The simulator sells a capacity out while leaders fail, and catches both `AddIgnoresBounds` and `IgnoreOverlay` there.
On real processes, 72 buyers record every answer through six lost leaders. The record must explain each event of a watch of the key, and each stored order.

## What it gains

On 32 quiet cores with emulated fast disks, 100 connections made 40,000 sales a second from one key, each with its booking, at a p50 / p99 of 2.22 / 3.77 ms. Through the stream that was 2.69 / 4.32 ms. Each is one run of 4 s at `cdb79592`, and a tenth of the orders were claims that lost.

Nearly every sale finds its key changed since it was prepared, so the leader's driver evaluates it again. That meets the target, and will be the limit on the rate of one key.
With `small` values through streams at the followers, on 15 busy cores and tmpfs, 80,000 orders a second had 2.6 / 6.1 ms. All of 120,000 a second were served too, at 6.5 / 14.1 ms, and the driver took 6.1 µs for each. Each is one run of 3 s.
