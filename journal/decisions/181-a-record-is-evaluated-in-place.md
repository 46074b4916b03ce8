# 181. A record is evaluated in place

## The problem

[Decision 142](142-what-is-left-of-flat-batches.md) left a plain write decoded into owned messages twice, and a third time on the driver if its key was hot. Its reply was built as a tree and encoded twice.
Doing the prefetch twice had cost 1 to 2 ms of p50 at 250,000 writes/s, so that work mattered.

## What was built

No wire or entry format changed. A record still holds etcd's protobuf.

1. **The one evaluator borrows its request.** A record is parsed where it lies. A decoded request, such as a read, a wide transaction or a command, is lent in the same form.
   Lists, effects and the answer are in an arena that the next write reuses. The reply is encoded once, and the encoder says where its revisions are.
   The driver finds a record again by its offset, where it used to step through those before it.
2. **The client's message is the record.** The receiving thread checks it with the same parser, and copies it once.
   The parser knows only the fields of a plain write. A message with any other field, or with a fault, is decoded by `prost`, so the errors are unchanged.

## Each stage alone

One thread took batches of 32 through the three stages, with a state in memory and the system's allocator. A cell is ns for a write, before and after, with the allocations in brackets.
Three alternating runs agreed within 5%. Step 2 changes only the first column, and step 1 the others. The new build was incremental and the old was not, which favours the old.

| Write | Receiving thread | Prefetching thread | Driver |
|---|---|---|---|
| Put of 250 B to a new key | 195 (1) → 99 (2) | 592 (2) → 412 (0) | 133 (0) → 153 (0) |
| Claim that wins | 563 (4) → 161 (2) | 1,123 (6) → 661 (0) | 148 (0) → 166 (0) |
| Claim that loses | 573 (4) → 157 (2) | 1,561 (12) → 1,001 (5) | 40 (0) → 62 (0) |
| Put to a hot key, evaluated twice | 195 (1) → 92 (2) | 802 (4) → 592 (0) | 870 (2) → 680 (0) |
| Put of 8,000 B | 600 (1) → 495 (2) | 1,169 (3) → 997 (1) | 110 (1) → 133 (1) |

The driver's counts leave out its chunks and the growth of a new overlay. **Taking a prepared write became 20 ns slower,** and we did not find out whether the build or the arena is why.
The receiving thread's second allocation is the record's reference count, which the driver used to make.

These still allocate: a reply that holds rows, a key with a lease, an entry over 2 KiB, and the store's own lookup.

## In a cluster

Five nodes on tmpfs had 20 cores of an Intel VM, whose other 12 were compiling. Latencies are p50 / p99 in ms.

| Load | Build | Writes | Driver, µs | Stolen, ms | The driver's samples in a second evaluation | In admitting and answering its own clients |
|---|---|---|---|---|---|---|
| `small`, 170,000/s, one run each, minutes apart | Before | 2.83 / 9.9 | 5.3 | 60 | | |
| | Step 1 | 1.74 / 6.2 | 5.1 | 30 | | |
| `small`, 240,000/s | Step 1 | 3.10 / 12.5 | 3.7 | 50 | 4.8% | |
| The same, back to back | Steps 1 and 2 | 4.29 / 18.8 | 3.9 | 30 | 5.9% | 11.4% |
| | With runs of own writes | 3.90 / 15.3 | 3.8 | 40 | 6.5% | 9.1% |
| | With runs of own writes | 3.21 / 10.6 | 3.6 | 50 | 6.0% | 8.5% |
| | Steps 1 and 2 | 3.62 / 12.1 | 3.5 | 50 | 7.2% | 11.7% |
| `harbor`, 100,000/s | Steps 1 and 2 | 1.18 / 5.1 | 9.2 | 40 | | |

Decision 142 had found 12% and 20% for the last two columns, in another profile. The driver polls, so below saturation its µs are only the inverse of the rate.

## On the 32-core AMD VM

Each cell is a fresh cluster on tmpfs for 3 s, in a shuffled order, with the seconds that the host stole in brackets. All answers were right, and no request failed.
"Before" is `8dce173d`. Steps 1 and 2 were not timed apart here. Round 1 lost so much time that it says little.

| Load | Build | Round 1 | Round 2 | Round 3 |
|---|---|---|---|---|
| `small`, 250,000/s, no reads | Before | 18.7 / 165 (11.8) | 5.60 / 49.4 (0.7) | 3.47 / 8.1 (0.1) |
| | Steps 1 and 2 | 12.7 / 60.9 (11.4) | 4.64 / 26.2 (1.5) | 2.90 / 7.5 (0.1) |
| | With runs of own writes | 5.21 / 13.6 (5.0) | 3.92 / 52.0 (0.4) | 2.90 / 9.2 (0.1) |
| `harbor`, 160,000/s | Before | 8.45 / 26.6 (2.2) | 5.31 / 13.1 (0.6) | 5.47 / 12.1 (0.2) |
| | Steps 1 and 2 | 7.71 / 31.0 (4.4) | 4.64 / 15.0 (0.2) | 4.58 / 9.2 (0.1) |
| `harbor`, 40,000/s | Before | 1.15 / 2.81 (0.6) | 1.04 / 2.40 (0.1) | 1.02 / 2.72 (0) |
| | Steps 1 and 2 | 1.17 / 3.44 (1.9) | 0.94 / 2.56 (0) | 0.89 / 2.38 (0) |
| | The floor | 0.51 / 1.21 | 0.45 / 1.12 | 0.45 / 1.04 |

**In rounds 2 and 3 the median fell by 10 to 17% under every load. No gain in p99 or in CPU is shown.** The driver kept up, so these runs do not give its least time for a write.

## What was not kept

| Part | Why |
|---|---|
| The leader's own writes are queued together and answered as one run, like a follower's | Built, and [kept as a patch](181-own-runs.patch) that only the load's checks have tested. It takes 3% of the driver's samples out of those functions, but the driver's time and the latencies stay within the noise. Admission still counts each call against its own connection |
| The receiving node hashes the values | Not built. All hashing on the prefetching threads takes 0.09 µs for a small write, and 0.33 µs for one of `harbor`. Each node must check each value once, or a faulty follower could put an entry in the log that every other refuses. The leader's check is that same pass, so this would add a pass and remove none |
| The record's own memory is the entry's body | Not built. An entry is one buffer, and its head is known only with its index. A value goes from the record into its entry with one copy, or two if the entry is short. The second copy takes about 1% of the driver |

## Wrong guesses

- **That decoding and allocating were most of a prefetch.** Without polling, the samples of those threads at 170,000/s fell by only about an eighth. The largest item left is the memtable's lookup.
- **That this would bring the driver to 2.5 µs.** Ordering is now 18% of it. The replica and raft-rs take about a quarter, and no item of the rest is above 4%.
