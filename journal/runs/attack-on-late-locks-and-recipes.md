# A check of the fixes of locks, recipes and clients, at 3818e808

**No acknowledged write was lost, and no buyer who was told no was booked.** There are three finds. Two are new with these commits.
The machine was very busy, so nothing was timed. All disks were in memory.

## Finds

| Find | Kind | In 5ba7ec97 | Cases |
|---|---|---|---|
| A JSON call outlives its closed connection, if a line end or a pipelined request follows it. A late `Unlock` then ends the next hold, and a `Lock` wins for nobody | Wrong answer, hang | Yes | `closed-json-*`, `closed-pipelined-*` |
| A busy lock keeps a free one from being granted, if their keys share a slot of the leader's table. Likewise, frequent proclamations keep a distant `Resign` from ending | Hang | No | `busy-lock-starves-a-free-one`, `proclamations-starve-a-resign` |
| A revocation of a large lease whose client times out deletes its keys without a line in the audit log | Security | No | `timed-out-revoke-is-not-audited` |

Each case passes when it is disarmed.

## What held

| What was run | Result |
|---|---|
| 23 existing cases of these fixes and their neighbours: late and cancelled calls, Go's mutex and election, the stream's status, stopping nodes, the audit log, the import, the Rust client | All passed |
| The recorder of locks, four runs of 60 s: 93,182 calls, 57 faults | No promise of locks broke. One run failed for a standby's `lag_seconds` (see the leads), and because its load could not log in during the first power cut |
| Two of those runs had one of three, or three of five, members and a standby of the last release | Both passed. Their clients of locks called only new nodes |
| `Unlock` and `Lock` over JSON at a paused follower, standby or leader, then a close, with nothing behind the request, in four forms of HTTP/1 | None of 1,440 took effect |
| 192 `Lock`s just after 48 changes or restarts of the leader, at idle members and a standby: strict, relaxed and mixed | All were granted |
| 33 rolling restarts under 28,019 pairs of `Lock` and `Unlock` from Python | No `Unlock` failed. 40 `Lock`s were told "shutting down; not applied" |
| 18 of those restarts under the batched client of both releases | No wrong answer |
| The functions of both examples, unchanged, in eight runs with 115 pauses, partitions, kills and stops: 19,995 bookings and 44,776 sales, with cancellations and refunds | What each buyer was told was what the ledger showed |
| The guide's own commands for claims, closing, capacities, holds and confirmations, with other order numbers: 1,973 orders, 26 pauses and partitions, 304 retries | Likewise. No slot or tonne was left taken |
| Three imports in a row, with two leases of 12,000 keys and a negative one. One lease ended in etcd before the last | Keys and leases were equal each time |
| 6 removals and 13 moves of the leader, and 6 moves of a follower, under writes, sent to that node or to another | Each change was answered with success. The writes that were seen at a removed leader succeeded or were refused |
| `Unlock` on a full disk | It works |

A ninth run of the examples failed: my check's watch had not shown the first booking within 3 s. That check did not wait for the watch, and the data was not kept, so the cause is not proved. Six runs with a check that waits all passed.

## The tests that these commits changed

| Test or checker | Verdict |
|---|---|
| `batches.rs`, the garbled stream | As strict. It requires the new words, and still requires `refused_from` and the reply |
| `batches.rs`, the stopped node | As strict. "Certainly not applied" is reversed, as the fix means it to be, and the code and every reply are still required |
| `batched_streams.py` | As strict. Without the added words it would have skipped its check of the replies |
| `locks_check.py` | Stricter: late values over JSON now count |
| `locks_clients.py` | Stricter: leases are kept after doubtful releases and JSON calls, and failed releases are ignored. Visitors now make some calls over JSON, so fewer over gRPC. It now demands more of JSON than the manual promises for a request that arrives late, so lost packets could fail it falsely. That did not happen |
| `lists/open` | Stricter: the case that left it passes |
| `import.rs`, `buyers.rs`, `surroundings.rs`, `member_updates.rs`, `slow_leader.rs`, the tests of shared reads, the lists of mutants | Only additions |
| `elections.rs`, `rights_table.rs`, the test network | As strict: helpers became public, and a link can be cut |
| `node-stream-says-not-applied-of-sales`, which did not change | It now passes by the status's words alone, yet still reports "every sale had its reply". The fix does not make that true |

## Leads

- **The writes that are open at a moved member** can wait for the whole 5.1 s and end as `UNKNOWN`: all 8 in 1 of 4 moves of a leader. With an election timeout of 1 s, calls had no answer within 10 or 14 s in 9 of 15 moves of leaders and followers. The manual allows it. The fix cured this only for a removal.
- Two standbys whose disks had just failed answered `/status` with `ready: true` and a `lag_seconds` of 0.03, while they lacked writes that were over 0.3 s old (`record-locks-5-users`, seed 90662). It was seen once, and resembles the earlier lead about a paused standby.
- Over JSON, an `Unlock` at a standby 300 ms away failed 4 times of 4 as "held up", just after a `Lock` at a member. The key had been written before that call arrived, and the manual names only a write since. It is refused as not applied.
- The manual says that only the late join needs a leader of a later release. Read: the late `Unlock` and `Resign` also need the called node to be new.
- Read: a single call of the Rust tools that meets "this node has no state" at its login goes on without a token, and so as its certificate's user. Only the stream shows the placeholder.
- Read: `examples/sales.py` exits with one request's error for any code that it does not expect, without saying that other orders may have been sold.
- Read: by the guide, the order of a hold that has lapsed says `held` for ever.
- Not tried: JSON over HTTP/2 or TLS at a paused node, a client whose answer to a ping overtakes its cancellation, Go's recipes beyond the existing cases, the Rust client's pauses between logins, and root's `restore`.
