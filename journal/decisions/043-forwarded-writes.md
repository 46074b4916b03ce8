# 43. Finding out what became of a forwarded write

At 40,000 writes/s, killing the leader failed 1,500 writes of the other nodes' clients, and freezing it failed 14,000. Many
ended as "outcome unknown" although they had committed. The Node.js client resends on that code, so the only buyer of a slot
was told that it was taken, and puts were applied twice.

## What we built

A forwarded write names a term, and its entry begins with a receipt that holds its id and its reply. The follower searches
committed entries for its receipts. For writes that have none, it fences their ids at the present leader, searches as far as
the cutoff that the leader names, and then sends them again. [design.md](../../docs/design.md) has the steps.

Only this design was built. The alternatives below were rejected by argument, and not by measurement.

| Instead | Why not |
|---|---|
| A table of sessions in the state | It would cost a row for each write, and would have to be expired and copied in checkpoints. |
| The leader tells the follower each write's position and reply before it commits | It needs no new entry format. But that message dies with the leader, while the entry survives on other nodes. |
| The follower rebuilds the reply from the effects | Effects hold neither previous values nor the ranges that a transaction read, and they do not say which branch ran. |
| Every reply goes into the receipt, whatever its size | A put with `prev_kv` would take twice its size in every log, to help only in a failover. We keep up to 4 KiB. |
| The first committed entry of a later term is the cutoff | A connection can break while the leader stays. In relaxed mode that entry also precedes the void entries, which show that a write may have been lost. One rule covers all three cases. |
| The leader drops repeated ids | A second copy could be refused as a lost claim, and the delayed first copy could then succeed. |

The id alone identifies a write. Each process numbers its requests from a random 63-bit start, as it already did.

## How it is checked

Each of seven mutants makes a scenario in `testing/sim/src/tests/outcomes.rs` apply a write twice. Another scenario requires
that no write through a follower fails when the leader is killed, frozen or moved. Random seeds check that no write is applied
twice and that every answer is right, but they do not limit unknown outcomes.

## The pause

After a kill, voters campaigned a tick apart in the order of their ids. Under load some logs are too short to win, and each
such voter cost 25 ms. After silence, the first of four random timeouts of 13 to 18 ticks decided. Now every voter begins its
pre-vote when its connection breaks, or after 13 ticks, and gives way to a better candidate. A pre-vote that arrives just before
a voter has noticed the loss is held for a tick, and not dropped.

These are the pauses in the simulator until a write through a follower succeeds, over 500 seeds. Each message and each step of
a disk takes up to 2.5 ms there.

| Median / p90 / p99, in ms | Before | After |
|---|---|---|
| Kill | 66 / 92 / 115 | 41 / 48 / 116 |
| Silence | 373 / 431 / 477 | 345 / 356 / 365 |

The p99 after a kill is unchanged. We take it for a split vote, which is retried after 3 ticks, but have not traced it.

The price is a leader that is replaced a little more readily. One that stalls for 325 ms is now always replaced, where it used
to have about an even chance. So is one whose connections to a majority all break at once, even if they come back within a tick.

## Room for the writes of a pause

A node admitted 3,072 writes, which 8,000 writes/s fill in 384 ms. It now admits twice as many from the moment that it has
missed two heartbeats until 1.2 s after it has a leader again. Raising the limit for good would have doubled the latency under
overload.
