# 94. The leader's driver only orders

## The problem

The leader's driver took 7 to 16 µs for a write, and so capped the rate. The target is 2.5 µs for a small write at saturation.
These are samples of that thread under `small`, on tmpfs. Both runs were overloaded on a crowded machine, at different offered
rates, so read each column by itself.

| Samples | Before, of 2,029 | After, of 2,320 |
|---|---|---|
| `h2`'s `poll_reset` and its lookups, and `Admission::tick` | 601 | 648 |
| `memmove` | 200 | 158 |
| Counting references to shared `Bytes` | 114 | 171 |
| `mi_wmalloc_small` | 51 | 45 |
| First touches of a request: `is_urgent`, `is_wide`, `encoded_len` | 75 | 69 |

The rest is flat.

## What was built

Each step is a commit of its own.

1. The overlay is pruned from a queue of keys, without decoding.
2. A forwarded write's reply is encoded once. The answer shares the receipt's bytes.
3. An entry's head is hashed once on the leader, and not three times.
4. The large variants of a message (312 bytes) and of a reply (216) are boxed.
5. The thread that prefetches a plain write also evaluates it, and hashes and copies its values into the payload. The driver looks
   its keys up in the overlay, and writes the link and the receipt in place. On a hit it runs the same evaluator itself.
6. A forwarded plain write stays a flat record on the driver. The prefetching thread builds its tree and frees it.
7. The appends of a round share one list of entries. raft-rs sees only the first and the last.

## All seven together

Five nodes on tmpfs, for 4 s, in pairs run back to back. The machine had 32 cores and a load average of 65 to 120, so neither
build served what was offered, and refused calls count in the driver's time. The first two pairs are the least disturbed.

| Offered | Driver, µs a write: before | After | Served a second: before | After |
|---|---|---|---|---|
| `small`, 100,000/s | 11.8 | 7.0 | 48,101 | 53,831 |
| The same | 12.2 | 7.1 | 27,575 | 46,365 |
| The same, profiled | 24.7 | 16.8 | 14,442 | 21,620 |
| The same | 37.4 | 17.8 | 9,600 | 10,988 |
| `harbor`, 50,000/s | 37.3 | 6.0 | 7,395 | 37,259 |

That shows a direction, and not that the target is met. The last pair is mostly noise. The steps were later [timed apart](../runs/each-step-alone.md)
on a quiet machine.

Two costs were not measured. A write whose key is in the overlay is evaluated twice, and decoded twice if it was forwarded, so contended
claims cost more CPU in all. The leader's own clients pay one more allocation for the boxed reply.

## Considered, and not built

- **Taking a prepared write whose key is in the overlay, if its view already shows that change.** It would spare a few evaluations.
  The stricter rule makes a prepared write use exactly the rows that the sequencer would use.
- **Answering a follower only for the last write of a round.** A lagging follower would wait for its own log, so it needs a second
  rule. Answers are still one small message each, in one write to the socket for each follower and round.
- **Encoding an append once.** The entries are shared, but the `sender` thread still copies and checksums them for each follower.
  Sharing the bytes needs vectored writes, and a checksum for the body apart from the header.
- **Hashing and laying out on the receiving node.** A record is still etcd's protobuf, and the leader's prefetching threads do that work.
  Moving it would relieve those threads, and not the driver.

## What remains, largest first

[Decision 109](109-a-batch-is-the-unit.md) has since dealt with items 2 to 4.

1. Once calls wait for more than a tick, `Admission::tick` asks `h2` about every one of them in every tick (`Client::has_left`). That is
   28% of an overloaded leader's driver, and grows as it falls behind. The connection should report a reset instead.
2. `memmove`, which the profile did not trace to its callers. An `Output` holds a `Read` of 192 bytes, a prefetched write takes about
   400, and `Call`s move through three queues one by one.
3. Reference counts. The overlay and the recent rows each decode an entry and slice its key and value. One table for both, with
   offsets into the payload, would save a decoding, an insert and a removal.
4. The calls of the leader's own clients still reach the driver as trees, and pay for their first touches there.
5. An append that raft-rs sends in answer to an acknowledgement shares nothing.
