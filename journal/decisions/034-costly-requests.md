# 34. Bounding the cost of a request

**The problem.** A few legal requests could stop a cluster. The sequencer runs on the consensus thread, and evaluated
whatever it was given: a 2.3 KB transaction that sorted large values deposed the leader each time. A slow prefetch pinned
the overlay until every write waited. A reply that a follower could not decode broke the link. Replies to writes were
never reserved, and reads ran on after their clients had left.

The seven tests in `cli/tests/e2e/costly.rs` all fail at `1bbd8dd` and pass at `231f405`. The test of large replies fails
there on a link that overflowed, before it reaches its check of memory.

## Where to evaluate a costly write

Only the last option was built. The others were rejected on paper.

| Option | For | Against |
|---|---|---|
| Refuse whatever costs over a millisecond | Little code | A delete of 5,000 keys works in etcd and worked here |
| Decide the effects on the sequencer, and build the reply later | It never has to retry | A large delete still holds the thread, and a reply can turn out too large after the commit |
| Lock the write's ranges while a worker evaluates it | It always finishes | A client that names every key holds up every write |
| **Evaluate on a worker, and adopt the result if its keys have not changed** | Nobody waits for it | A write over thousands of keys that others keep changing fails |

We accept that failure, which says "not applied" and what to do. Two things make it rare. The sequencer records the
changes to a draft's keys, so a write whose cost was in tombstones or in large values is simply evaluated again in memory.
And the client's node tries six times.

## How to reserve a reply

Nobody knows a reply's size before the request is evaluated. Reserving the maximum of 32 MiB would allow only a few
transactions at once. So every call goes out with a small allowance, and one that needs more comes back unapplied with
the size that it needs. That costs such calls a second evaluation, and costs the others nothing.

The same return gives fairness. The client's own node lets two costly calls of a connection through at a time, so the
leader's plain queue serves connections in turn, and the leader needs no names for clients.

## The main job beside each attack

`tidemark-lab scenario hostile --seconds 6`: `harbor` at 40,000 writes/s on five nodes of one quiet 32-core machine, where
the floor's p99 was 1.3 to 1.5 ms. The attacker has one connection to a follower. Each cell is one run of about 240,000
writes. A failed write counts as 2 s.

| Attack | Before (`1bbd8dd`): p99 ms | Failed writes | Elections | After (`dc57eba`): p99 ms | Failed writes | Elections |
|---|---|---|---|---|---|---|
| None | 7.1 | 0 | 0 | 4.9 | 0 | 0 |
| 4 callers sort 15 MB a hundred times | 2,007 | 138,294 | 4 | 5.8 | 0 | 0 |
| 64 callers delete 100,000 keys, and are refused | 2,007 | 199,534 | 5 | 5.2 | 0 | 0 |
| 4 callers delete over 3 million tombstones | 2,007 | 85,267 | 0 | 5.1 | 0 | 0 |
| 4 callers nest 49 deep | 2,007 | 45,309 | 0 | 5.3 | 0 | 0 |
| 400 callers write and get 15 MB back | 2,007 | 180,562 | 0 | 15.2 | 0 | 0 |
| 400 callers count keys and hang up | 2,007 | 11,683 | 0 | 8.2 | 0 | 0 |
| 5,000 callers put 200 bytes | 52 | 1,569 | 0 | 31.6 | 0 | 0 |
| 64 callers put 1 MiB | 2,007 | 9,211 | 0 | 11.8 | 0 | 0 |

No attack makes the main job fail any more, but **each of them takes it past its 5 ms**, and four by a wide margin. A share
bounds how much a connection has under way, not its rate. The flood of small puts was served about as fast as the main
job, and the two floods and the large replies use the same threads, links and disk as it does. We did not profile which
of those adds the latency.

Plain `harbor`, three runs of 10 s each, in turn. The change is within the noise:

| | Write p50 ms | Write p99 ms | CPU a write, µs |
|---|---|---|---|
| Before | 3.49, 3.15, 3.33 | 6.56, 4.54, 5.02 | 274, 271, 267 |
| After | 3.25, 3.28, 3.44 | 4.86, 4.70, 4.89 | 272, 273, 273 |

## Wrong guesses

- **A request may be judged once its view shows a bulk entry.** An older put of the same key can still be in the overlay,
  which would hide the deletion. Now no request is judged on those keys until the overlay is pruned past the entry.
- **Costly work need not be watched.** The watchdog took a scan of over 9.6 s for a stalled state, so a client could make
  a leader step down, and we first exempted costly work. Once the simulator made costly calls, a leader whose disk hung
  under a draft never handed over. Now each charge to the meter counts as progress, and only a lack of progress is a
  stall. A single step over a million tombstones or more is still not watched.

## Fuzzing

`make request-fuzz` ran 9.6 million inputs in 300 s at `dc57eba` and found nothing. The fuzzer passes messages through
their encodings and the ledger, but not through the clerk or the sockets.

## What is not bounded yet

- The sequencer's limit is in rows and bytes. "About a millisecond" is an estimate, which was not measured by itself.
- The consensus thread still encodes and decodes a forwarded request, of up to 4,096 operations. That is not metered.
- RocksDB cannot resume inside a run of tombstones. A scan retries the run with four times the limit, and sees a
  cancellation only between attempts.
- A share belongs to a connection. A client that opens many connections gets many shares, up to the node's limits.
