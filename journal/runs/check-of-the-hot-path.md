# An outside check of the hot path

This is a check of what changed after `5937a4fa`: [recent rows](../decisions/057-recent-rows.md), [one loop](../decisions/058-one-loop.md),
[admission](../decisions/059-one-point-of-admission.md), [three hops](../decisions/060-three-hops.md), [the collector's debt](../decisions/062-collection-debt.md)
and [the repair of values](../decisions/064-repair-by-value.md). It ran at `7bcb26fd` unless a row says otherwise, mostly on virtual machines.

No read was stale, no answer was wrong, and no write took effect twice or after "not applied". There are [five findings](#findings), one of which lost a value.
That one and three others have been fixed. The fifth concerns watches, and is now documented.

## The promises, and how each was checked

The attacks use a client of their own, on the stock gRPC library for Python. It shares only the message definitions with the repository, and records every
request and answer. Each write also puts a *marker* key of its own, so the last read tells whether it happened, at which revision, and how often. The checker
replays the writes in that order, in its own model of etcd. Most writes are followed at once by reads of their key at nodes drawn at random.

| Promise | Check |
|---|---|
| An acknowledged write survives, or in relaxed mode lies within `possible_loss` | Its marker is on every node, with its revision |
| A write takes effect once. One that was "not applied", or got any code but `UNKNOWN`, never does | Its marker has version 1, or is absent |
| Transactions are atomic, and a read shows the state at its revision | Every answer equals the model's. That covers single keys, ranges, limits, compares, `prev_kv`, refused claims, serializable reads, and writes of 720 keys |
| There is one order of writes, and reads are linearizable | A call shows everything that any answer or event had shown before it began |
| Nothing is answered without a majority | No linearizable call both begins and succeeds while its node is cut off |
| A watch shows every write once and in order, also from "now" or with a filter | Its events equal the model's |
| A progress report and a backup cover every write that was acknowledged before | Their revisions are compared with the record |
| A key with one good copy is served | The same live values are flipped on up to four nodes, and no call may fail with `DATA_LOSS` |
| Every node has the same entry at an index, stays up, and heals within 2 minutes | `inspect --entries`, exits, panics and `/status` |
| A greedy client slows only itself, and a call ends at its deadline | A raw HTTP/2 client floods some nodes, while another client's puts are timed |
| No vote is forgotten, and a damaged, old or empty disk costs only time | The fault runner, which also checks [its other promises](what-checks-each-promise.md) |

## Can the checker fail?

Eleven violations were planted in a real record, one at a time, and it named each. We also built servers with [a mutant](../../docs/testing.md#mutants), and attacked each for 45 s.

| The mutant | What the checker found |
|---|---|
| `ReadAtLeadersCommit`, `TrustLeaderAlone`, `SkipLeadershipCheck`, `AnswerFromUncommitted` | 382, 278, 2,155 and 1,067 stale reads |
| `ShowRowsPastGap`, `PatchOverLaterView` | 41 wrong answers, and 1 |
| `IgnoreEntryTerm` | 12 lost writes |
| `RepeatUnknownOutcome`, `ResendDespiteReceipt` | Nothing at first. We added the attack on lost answers, which found 75 and 48 writes that were applied twice |
| `ForgetAnnouncements` | **Nothing.** It needs a node to lose a synced entry at just the right moment, so only the simulator covers that rule |

## The attacks

A run lasts 60 s on five processes, and half of the runs are strict. A proxy delays, holds or cuts each direction of each peer connection. Meanwhile nodes are killed,
paused and stopped, and the leader is moved. The commonest fault delays all that reaches the leader by up to 120 ms, so that followers count commits long before it does.

| What the attack adds | Runs | Writes | Faults | Result |
|---|---|---|---|---|
| Nothing, with 64 callers | 20 | 516,545 | 1,488 | Finding 1 in 3 |
| Nothing, with 4 callers | 12 | 49,902 | 915 | Finding 1 in 2 |
| The cluster shrinks to four, three or two voters, and grows again | 32 | 949,710 | 2,222 | Finding 1 in 1 |
| Answers are lost, replies are too large for a receipt, and silences outlast a call | 18 | 360,199 | 874 | Finding 1 in 7 |
| Overload, with little memory and another 25,000 writes/s offered | 12 | 405,155 | 680 | Finding 1 in 1 |
| Large overwrites, corrupt values, slots and tables, deleted blob files and empty disks | 32 | 881,355 | 1,744 | Finding 1 in 4, and **finding 4** in 1 |
| All six, at `f44257b3` | 38 | 619,685 | | Finding 1 in 2 |
| The sixth, at `4b843845` | 20 | 450,805 | | Finding 1 in 3 |
| The first, fifth and sixth, strict and for 45 s, at `a03d90e1` | 3 | 57,164 | | Passed |

The first six rows also checked 8.4 million reads, 1.8 million events and 148 backups. They had 269,000 writes that were "not applied", and 3,391 that a node answered with `UNKNOWN`.

A strict and a relaxed cluster then shared five machines, twice, for 3 and 4 minutes. They had 22 power cuts of all five machines and 16 of one, beside partitions, delays and slow disks.
The strict cluster kept all of its 143,993 writes. The relaxed one lost 35 of 133,032, all within `possible_loss`, and showed finding 1.

## The fault runner

| Commit | Scenarios and load | Seeds | Runs | Writes | Faults | Result |
|---|---|---|---|---|---|---|
| `7bcb26fd` | All, at 5,000 writes/s | From 810100 | 4 | 2,702,007 | 923 | Passed |
| `7bcb26fd` | All, with churn | From 810200 | 4 | 719,867 | 981 | Passed |
| `7bcb26fd` | Twelve, at 40,000 writes/s | From 810300 | 2 | 3,383,444 | 176 | Passed |
| `7bcb26fd` | All, at 2,000 writes/s | From 810400 | 8 | 1,709,293 | 1,820 | **810406 failed** (finding 5) |
| `f44257b3` | All, at 2,000 writes/s and with churn | From 720000, 720010 | 8 | 1,331,436 | 1,915 | Passed |
| `4b843845` | All, at 2,000 writes/s, after the fix of finding 5 | From 810400 | 8 | 1,770,764 | 1,831 | Passed |

## Findings

1. **A watch from "now" can show old writes.** If its node cannot make a linearizable read within 1 s, the watch starts at the node's applied index. Just after a restart that was
   revision 0. No event was missing or out of order. This is older than the hot path, and is **open**. The checker counts it apart, and only if the watch took 1 s to create.
2. **Clients of followers could stall every write.** Connections left the driver's thread only at a high rate of answered calls. The table gives the slowest put through an unflooded node,
   and the new terms, while 300 connections flooded each of three followers for 8 s. The machines were busy, so the figures are rough. `f44257b3` fixed two of the floods, and `c717da62` the third.
   Until then that one also caused 2 or 3 new terms when it was aimed at the leader. It now causes none there, in two runs.

   | The flood | `5937a4fa` | `7bcb26fd` | `f44257b3` | `a03d90e1` |
   |---|---|---|---|---|
   | HTTP/2 pings | 72 ms, 0 | 987 ms, 1 | 29 ms, 0 | 76 ms, 0 |
   | Ranges that are padded to 1.4 MB | 30 ms, 0 | 1,901 ms, 4 | 15 ms, 0 | Not run |
   | Transactions of 3,600 reads | 91 to 496 ms, 0 | Over 3 s, 1 | 2.5 s to over 3 s, 0 to 3 | 308 and 454 ms, 0 |

3. **A call no longer ends at its `grpc-timeout`.** With 100 ms and no majority, a put is answered after 5.1 s and a range after 0.6 s. At `5937a4fa` both took 0.14 s. Stock clients time out by
   themselves, and do not notice. It has been fixed since.
4. **The only good copies of a value were thrown away.** A value was flipped on two nodes while the other three waited for a checkpoint. Those answered that they lacked it, because they had not applied it,
   and did not look in their logs. The value was recorded as lost, and they installed a state without it. A staged case on three nodes failed 4 times of 4. `e891fb22` fixed it, and that case passes.
5. **A damaged `.slots` file was never repaired under load.** Reading its 40,000 or more slots took seconds, by when every peer had collected beyond the node's last snapshot, and refused to list them.
   With a pause of 3.5 s in place of that reading, 2 runs of 3 failed. `42ade60b` fixed it, and all three pass.

The review of [the replaced tests](tests-that-were-wrong.md#tests-that-expected-one-bad-value-to-fail-the-whole-state) found three that were weaker than they needed to be, and strengthened them.

## What was not covered

- The attacks' own load was at most about 3,000 calls a second, on states of about 100 MB. The collector had no debt at the end of the runs that we looked at, so its back-pressure was not exercised.
- No power cut was aimed at the moment between an announcement and an ack mark. On the machines, none came with a change of members.
- The attacks used no TLS and no wrong clocks, and no unreadable sectors, which only the fault runner has.
- The transfer by value (`c34d5fac`) came during the check. The later rows ran on it, but this check did not read it for attacks.
- In relaxed mode, an answer whose revision lies within `possible_loss` is not compared with the model.

## The repeat after the last fixes

The check was repeated at `34989172`, on virtual machines and with new seeds. No answer was wrong, and no write was lost beyond what relaxed mode allows.
**The fault runner failed in two ways on machines with little or no idle CPU, and both are open.**

We compared the list of promises with the README, [the promises](what-checks-each-promise.md) and [the ledger](../../docs/design.md#the-state). It lacked that a transfer or an incremental backup
gives every value although either end crashes, so that has a new attack. Finding 1 is now what the documents promise.

| What ran | Seeds | Runs | Writes | Result |
|---|---|---|---|---|
| The six attacks. The sixth had 54 of the runs | From 8400, 12000 and 12100 | 80 | 1,052,984 | Passed, with finding 1 in 8 |
| The fault runner: all scenarios, at 2,000 writes/s | From 840000 and 850000 | 12 | 2,121,167 | **850006 failed** (finding 6) |
| Eight scenarios of transfers, corruption and collection, with churn | From 850200 | 20 | 994,743 | Passed |
| All, with churn and four runs on eight cores, as in `make faults-churn` | From 840010 and 850100 | 12 | | One passed. **Five failed** (findings 6 and 7). We ended six before they had finished |
| Four of the failed seeds on another machine, two at a time, to find the cause | From 850100 | 4 | 411,510 | Passed, which does not cancel the failures |

The staged case of finding 4 passed. The three floods caused no error and no new term, and the slowest put took 399 ms. A call with a deadline of 100 ms was answered after 200 to 220 ms,
which is a little later than the three ticks that [were promised](../../docs/api.md#overload).

**Power cuts during transfers.** A strict and a relaxed cluster shared five machines, twice. Each held about 250 MB, which clients kept overwriting and deleting, and the background rate was 10 MiB/s.
We cut the power of one machine at a time, 35 times, while one node was rebuilt from an empty disk or an old state. That node restarted 23 times with a part of a transfer on its disk, and installed 10 states.
Meanwhile we took 26 backups with `--resume`, 22 of them with `--base`, and killed the command 20 times. We then compared the record of 191,806 writes with 2,001 pages that the rebuilt node had served, with every value
on every node, and with every backup after restoring it. Nothing differed, no node had to repair a value, and `tidemark verify` passed on every node. The same comparison at a wrong revision failed, as it must.
A backup whose node loses power can wait for its whole limit of 2 minutes before it fails.

6. **A node that is shedding load refuses writes through a change of leader.** The scenario `leader-loss` allows no such error, and counted 40 in seed 850006 and 653 in 850103. In the first, the refusals began before the
   leader was killed. A change of leader doubles the fixed limit on writes, but does not lift the limit of an overloaded node. Side by side on one full machine, the server failed 1 of 9 short runs (seed 850302), and a build
   that never sheds failed none of 9. That is too few runs to prove the cause.
7. **The scan of `rot-everywhere` is too slow under churn on a full machine.** In seeds 850100, 850101, 850102 and 850104, one page of 256 keys missed its 2 s on every try for 30 s. No node reported damage by then in the two runs that we read.
   On another machine, three runs had been in that scan for 10 minutes when we ended them. A new connection to those nodes got a page of 3 MB in 0.02 to 0.24 s, so the delay seems to lie in the runner or in its loaded connections.
   We did not find it. A build from before the transfer by value fails seed 850400 of that scenario in the same way.

The repeat did not cover a transfer that prunes, a corrupt donor during a power cut, a power cut on the machine that takes a backup, or a base on another file system. It did not repeat the runs at 40,000 writes/s, the
power cuts of all five machines, or the mutants. The list above still applies, except for the transfer by value.

## Two disks with one id

After that repeat, `make test` failed once in `three_volumes_that_mount_after_a_recovery_halt_and_sell_nothing_again`. Two nodes that were started together had
drawn the same disk id, because the random generator was seeded from the clock alone. One of them then took a new id, and its replacement removed both from the
membership. The other waited for an operator. The process now seeds the generator from the system's random source. No test can make two processes read the
same nanosecond, so none covers that line, and **the outside check was not repeated after it.**
