# What checks each promise, at `9d264df`

This survey names the test that would fail if a promise were broken, and what no test covers. [Testing](../../docs/testing.md) describes the tools.

## Promises that the fault runner checks

Every check applies to every scenario. The table names the scenarios that press hardest on each promise.

| Promise | Scenarios | Check |
|---|---|---|
| In strict mode, an acknowledged write survives any crash. Any four nodes then serve. Three wait, say why, and serve once they are adopted. | `all-lose-power`, `majority-loses-power`, `bare-majority-loses-power` | Every answer, and a last read of every key from every node, shows exactly the writes up to its revision. |
| In relaxed mode, it survives any number of kills, a minority's power cut, and an orderly reboot. | `kill-all`, `minority-loses-power`, `orderly-reboot` | The same check applies. |
| After a relaxed majority loses power, only a suffix above the tidemark is lost. The loss is reported, and no revision is used again. | Those of the first row | The history has no hole, every lost write is within `possible_loss`, and revisions still rise. |
| There is one order of writes. Each is applied once, and transactions are atomic. | `chaos`, `hand-over`, `kill`, `rolling-restart` | Revisions are unique and agree with real time. Claims, swaps and versions agree with a replay. |
| Reads are linearizable. | `pause`, `one-way`, `partial-partition` | The same check applies, and the Porcupine checker also judges the history without revisions. |
| Nothing is answered without a majority. | `no-majority`, `minority-cut-off` | No linearizable request is both sent and answered while its node is isolated. |
| Every node has the same entry at the same index. | `kill`, and the end of every run | `inspect --entries` agrees across nodes and over time. |
| No term or vote is forgotten. | `strike-election` | Terms never fall, a term has one leader, and a majority's disks hold the last leader's votes. |
| A torn, truncated, zeroed, flipped or deleted tail costs only time. | `damaged-tail`, `three-damaged-tails`, `torn-write-everywhere`, `damage-at-rest` | No write is lost, and the node heals. |
| A node that forgot never helps a majority forget. | `short-log-meets-two-behind`, `changed-disk-meets-two-behind`, `damaged-last-writes`, `one-disk-lies` | No write is lost. |
| An old or empty disk catches up before it answers from its own state. | `changed-disk`, `every-disk-replaced`, `replaced-disk-returns` | Even its serializable reads are no older than the moment when the disk was changed. |
| Empty disks create no second cluster. | `no-disk-mounted`, `sole-founder-replaced` | No write is lost, and no slot is sold twice. |
| Corrupt data is never served, and a lost state is rebuilt. | `rot`, `most-states-lost` | Every byte of every value is compared. |
| Bad values on every node at once cost no key. An unreadable sector stops no node. | `rot-everywhere` | Every node gives every key, stays up, and ends with sound files. |
| A flipped bit in a table of every node costs only time, within [the limits of mending](../../docs/design.md#repair). | `tables-rot-everywhere` | Every node ends with sound tables, and every check applies. |
| A full, failing or hung disk costs only its own node. A failing disk needs a restart, and the others need none. | `bad-disk`, `all-disks-bad` | The other nodes serve within 30 s. |
| A leader whose state hangs says so, and hands over. | `hung-state` | Its clients are served. |
| A crash is safe at any moment. | The `strike-` scenarios, which stop a disk at a chosen file operation | Every check applies. |
| The cluster heals unaided, apart from [the waits that are listed](../../docs/guarantees.md#what-safety-costs). | All | Within 2 minutes every node is a voter, is out of doubt, has caught up, and acknowledges a write. With 5.9 GB of state this [once took 128 s](fault-checks.md#earlier-checks), and the fix has not been run at that size. |
| Members can be changed, and `recover` does what it says. | `remove-and-add`, `remove-and-add-back`, `accept-loss`, `adopt`, `stale-recovery` | The cluster waits for the operator. `init` refuses while a member holds other data, and the new cluster loses nothing that the seed held. |
| An old majority that returns or wakes after a recovery serves nothing. | `old-majority-returns`, `old-majority-wakes` | Its nodes halt, and no slot is sold twice. |
| A watch shows every write, once and in order. | All | One watch moves to the next node every 1.5 s, and its events must agree with the writes. |
| An error says whether a write may have happened. | All | Each error has one of the two phrases, and a write that was "not applied" never shows. |
| A node stays up, shuts down cleanly, and says why it waits. `inspect` works on any damage, and changes nothing. | All | The runner watches exits, panics, `/status`, and the disk's count of changes. |

## Promises that other tests check

| Promise | Test |
|---|---|
| A value is written once. A shared segment never changes, and either of its names may be deleted. | `crates/store/src/tests/blobs.rs`, `crates/log/tests/promises/shared_segments.rs`, `make faults-churn` |
| The collector drops no value that a reader or the last snapshot needs, and disk use levels off. | `crates/store/src/tests/blobs.rs`, `testing/faults/tests/state.rs` |
| Every key of which one good copy exists is served. A key with none fails alone, and holds up no backup or rebuild. Known damage outlives a restart. | `crates/cli/tests/e2e/repair.rs`, `crates/store/src/blobs/tests/repair.rs` |
| A cluster heals if each member has a bad block in its tables, and some other member can read the keys around it. | `crates/cli/tests/e2e/repair.rs`, `crates/store/src/tests/mend.rs` |
| With the log and the state on different file systems, values are copied, and a power cut loses nothing. | `crates/store/src/tests/blobs.rs`, `crates/cli/tests/e2e/last_write.rs` |
| A backup holds every write that was acknowledged before it began. A restored cluster has a new id and only new revisions. | `crates/cli/tests/e2e/backup.rs` |
| Writes resume within 0.7 s of a leader's silence. | `testing/sim/src/tests/failover.rs`, on a virtual clock. The [benchmark](../../docs/benchmarks.md#measuring-it-yourself) `leader-silent` times real processes. |
| When the leader is lost, a write through another node succeeds and takes effect once, [with a few exceptions](../../docs/api.md#errors). | `testing/sim/src/tests/outcomes.rs`, and on real processes `crates/cli/tests/e2e/leader_loss.rs` and the fault scenario `leader-loss` |
| `recover` keeps all that a damaged disk can give, names the rest, and sets aside what it gives up. It gives up entries only with `--after`, and rows only with `--missing-spans`. Every node of the new cluster reports the loss. | `crates/cli/tests/e2e/recover.rs` and `last_copy.rs`, `crates/store/src/tests/readable.rs` |
| After a recovery, no revision names two writes. A kept write that was not known to have committed gets a new revision within `possible_loss`, even if it was acknowledged. | `crates/cli/tests/e2e/recover.rs`, `crates/store/src/tests/store.rs` |
| `backup --local` keeps all that a damaged node can give of what it knows to be committed. It names the rest, and so do `verify` and `restore`. | `crates/cli/tests/e2e/last_copy.rs` |
| An interrupted `recover` or `restore` leaves the node as before, as after, or refusing to serve. It can be run again. | `testing/faults/tests/recover.rs`, with a power cut at every file operation |
| A rehearsal, a forgotten seed or a removed member's disk costs a working cluster no write. What a node sets aside is kept. | `crates/cli/tests/e2e/stale_recovery.rs` |
| An old node that starts and finds its successor halts before it sells a slot. No disk gives up its data to a seed unasked. Every accepted loss stays reported, from the last write that was known to be committed. | `crates/cli/tests/e2e/disaster.rs` |
| The runbook's "After a disaster" works as it is written. | `crates/cli/tests/e2e/runbook.rs`, which runs the document's own commands |
| The nodes that hold a sale which a rolled-back majority has made again stop serving, and keep their data. | `crates/cli/tests/e2e/rollback.rs`, `testing/sim/src/tests/witnesses.rs` |
| Only `init` creates a cluster. | `crates/cli/tests/e2e/init.rs` |
| Data that earlier builds wrote is read, and an unknown format is refused without any change. | `crates/cli/tests/e2e/formats.rs` |
| A certificate speaks only for its own member, a removed member is not believed, and certificates are replaced without a restart. | `crates/cli/tests/e2e/trust.rs`, `testing/sim/src/tests/senders.rs` |
| Idle connections keep no probe, member or client out. | `crates/cli/tests/e2e/floods.rs` |
| On a full disk, puts are refused while reads and deletes are served. All resumes when there is room. | `crates/cli/tests/e2e/full_disk.rs`. |
| A range with a scan limit gives the whole answer or none. | `crates/kv/src/tests/limits.rs` |
| A linearizable read at any node waits for no fsync, and the follower of a deposed leader serves none. | `testing/sim/src/tests/reads.rs`, in the simulator |
| One disk that is rolled back loses no write, even if nobody witnessed it. | `testing/sim/src/tests/reboots.rs`, and the simulator's random runs |
| A disk that is known to have lost entries completes no quorum for a rolled-back one. After a power cut, five nodes heal unaided with one such disk. Three [may wait](../../docs/guarantees.md#what-safety-costs), say why, and serve once the two sound ones are adopted. | `testing/sim/src/tests/reboots.rs` |
| An acknowledged write that is damaged is never taken for a torn one, even if every copy is damaged. | `testing/sim/src/tests/last_write.rs`, in the simulator |
| A page that skips its count has the same keys and the same `more`, and its `count` is exact or -1. | `crates/kv/src/tests/pages.rs`, `crates/cli/tests/e2e/paging.rs` |
| A range reads neighbouring values together, and checks each. | `crates/store/src/tests/blobs.rs` |
| The scrub reaches every file, although restarts cut its passes short. | `crates/store/src/tests/corruption.rs` |
| The scrub reads the state at `--scrub-rate`, and the log at half that. By default it reads 2 TB in 12 hours. | `crates/server/src/workers/scrub/tests.rs`, on a virtual clock |
| A leader whose disk hangs gives way, even if its first choice has hung too, or a follower needs entries that it cannot read. | `testing/sim/src/tests/regressions.rs`, `health.rs` |
| A leader with a slow link or too little CPU gives way. The target is 4 s, which real processes met in [13 runs of 16](../decisions/055-slow-leader-trials.md). A network that is slow for everyone causes no election, and a change of leader that did not help is not repeated for five minutes, unless writes time out. | `testing/sim/src/tests/slow_leader.rs`, on a virtual clock; `crates/cli/tests/e2e/slow_leader.rs`; the benchmark `slow-leader` |
| A follower outside the quickest majority still gets every entry. | The end of every simulator run |
| A transfer resumes, never mixes two donors' tables, and installs nothing corrupt. | `crates/store/src/tests/` |
| A transfer outlasts a stall of either disk, but gives up on a hung one. If the first donor stalls for 20 s, another member takes over. Then, or if the receiver stalls for over a minute, it needs a new checkpoint, and keeps the values that it has. | `crates/server/src/peer/state_call.rs`, `crates/cli/tests/e2e/hung_state.rs`, `crates/store/src/tests/transfer/faults.rs` |
| A checkpoint that is too old on arrival is topped up. | `crates/cli/tests/e2e/catch_up.rs`, and the simulator |
| Nodes that fetch the state at once choose different followers. | `testing/sim/src/tests/regressions.rs` |
| A recovered cluster's transfers are throttled only once it takes writes. | `crates/cli/tests/e2e/recover.rs` |
| Peer messages stay whole and in order, whichever thread writes them. | `crates/server/src/peer/outbound/tests.rs` |
| A node keeps freed memory unless it is idle or near `--memory-limit`, or that limit is under 512 MiB. | `crates/cli/src/machine.rs`. For the small limit, only the outside case `bulk-deletes-pass-memory-limit-busy` shows the effect |
| `--memory-limit` holds under overload. | The [benchmark](../../docs/benchmarks.md#measuring-it-yourself) `memory`, in which a miss fails nothing |
| A costly request deposes no leader, holds up no other write, and ends with its caller or its deadline. One connection cannot fill a node's memory. | `crates/cli/tests/e2e/costly.rs` |
| A write that is evaluated away from the sequencer gets the serial answer. | `crates/kv/src/tests/drafts.rs` |
| A cancelled call is not counted as malformed. | `crates/cli/tests/e2e/bad_input.rs` |
| Once a revocation is acknowledged, no later request that needs the right succeeds, at any node. A watch ends with its right. | `testing/sim/src/tests/rights.rs`, `crates/cli/tests/e2e/users.rs`, the outside case `rights-under-faults` |
| A delete or a compare of any number of keys is atomic, and a watcher gets each of its events. A sweep removes no later put. | `testing/sim/src/tests/deletes.rs`, `crates/kv/src/tests/clears.rs`, `crates/cli/tests/e2e/large_deletes.rs`, the outside case `large-deletes-through-faults` |
| A lock or an election has one holder at a time, and a call that gives up leaves its queue. | `crates/cli/tests/e2e/elections.rs` |
| JSON clients are served as gRPC ones are, with the same rights. | `crates/cli/tests/e2e/gateway.rs`, `users.rs` and `patroni.rs` |
| After a rescue, every lease and every key under one still ends. | `crates/store/src/tests/leases.rs` |
| A transfer that crashes keeps the values in its unfinished files, and none twice. | `crates/store/src/tests/transfer/crashes.rs` |
| The rows that a return skips are the donor's. | `crates/store/src/tests/transfer/shortcuts.rs` |
| Members whose round trip is somewhat over the election timeout serve. Those that are further apart say what to set. | `testing/sim/src/tests/readiness.rs`, the outside case `far-elections-160` |

## The outside check

[`testing/outside`](../../testing/outside/README.md) shares no code with the server. Its recorder sends every kind of request while nodes fail, and checks the record against
[a saved list of promises](promises-before-version-0.1.md). It also has a case for each bug that was found from outside. `make outside` runs it.

## Can the checks fail?

- The checker's unit tests plant each kind of violation beside a similar history that is correct.
- `--disks lying` answers fsyncs without doing them, so any server acknowledges too early. `make test` requires the runner
  to find the lost writes.
- Servers that were built with a rule taken out [were caught](faults-bugs-found.md#servers-that-were-broken-on-purpose).
- `--system etcd --disks plain` passes, so the checker does not blame a sound server for being different.

## Many clusters, and separate machines

`make fleet` runs 200 clusters on one machine, each at 5 writes/s under its own faults. Clusters share nothing, so this
gives many crashes, and says nothing about scale.

`tidemark-faults fleet --hosts …` is started on each of several machines. It kills and pauses nodes on a seeded schedule, and
leaves a folder for `fleet --merge` to check. Power cuts and partitions must come from outside.
[It has run](fault-checks.md#on-separate-machines) on 20 machines, and on 100 only with an earlier storage
format. A run on 1,000 was planned, but the machines could not be had.

## What is not covered

Where this names the load or the checker, it means the fault runner's. [The outside check](#the-outside-check) closes some of those gaps. The journal also has a survey of [where the tests spare the system](what-tests-spare.md).

**Faults**

- The scenarios avoid [what stays undetectable](../../docs/guarantees.md#what-nothing-can-detect). Each such case has an expected failure, nearly always in the simulator.
- Nothing runs on real hardware, so a drive's own cache, bugs in a file system, and memory errors are untested.
- The runner does not cover TLS, faults during a backup or a restore, or two replicas whose hashes differ. It has no runs
  with a steady membership of one or three nodes.
- No recovery under load really loses writes, because `accept-loss` goes on from a survivor that had them all. Only tests on
  a quiet cluster lose some.
- No test on real processes reverts a machine together with its memory. `rollback.rs` rolls back only the disks, and lets them get
  further than their witnesses remember.
- No simulated machine can be in two clusters, so `staging.rs` alters single statuses. Only tests with real processes start copies of the disks beside their originals.
- The test of the runbook stands in for `systemctl`.
- A relaxed cluster loses at most its ack window of 32,768 entries in a power cut. The log's limits of 100 ms, 4,096 entries and 8 MiB only start an fsync, so a slow disk
  can exceed them. The runner requires only that the loss lies above the tidemark and is reported. On the virtual machines' disks, all power cuts together lost only one write.
- On separate machines, the checker is not told when a partition begins. It would notice an answer without a majority only
  if that answer were also stale.

**The API**

- Under faults, the load sends only puts, one-key deletes, one-compare swaps, two-key transactions and plain ranges. It never
  checks `create_revision`. The outside check sends the rest of the API under faults.
- The checker goes by an error's words, so it does not check that every code but `UNKNOWN` means "not applied".
- No watch under faults starts "now", filters, or reads slowly. A "compacted" answer is believed.
- The load has no users, large deletes, locks or JSON. The first two have a case each in the outside check, and seeds in the simulator, but never together.
- The simulator does not check the rights of watches. `tidemark vouch --user` has no test.
- `/readyz`, metrics, `verify`, learners, a refused change of members, and a disk of another cluster or mode have
  end-to-end tests, but no fault scenario.
- Entries that were trimmed before a node was inspected are compared only through the answers.
- The adapters for raft-rs and openraft have only their own crash tests, because the server does not use them.

**Size and speed**

- Nodes run with segments of 2 or 4 MiB, so that they trim and transfer within seconds. No state has grown beyond 7 GB.
  Values average 450 B, and not 1.7 KB, unless `--sizes harbor` is given.
- Latency and the time to open a large log are [benchmarks](../../docs/benchmarks.md), in which a miss fails nothing. Only a benchmark
  times how soon writes resume after a silent leader while admission control is full.
- The time limits tell "slow" from "never" only while a state is a few GB. The summary of healing times leaves out those
  within a scenario, although they have the same limit.
- A run that offers 40,000 writes/s acknowledges half of that or less, because much of it is spent without a majority. So
  it does not prove catching up at full rate, which [misses the latency budget](scale-at-9d264df.md).
- The scenarios require a transfer to finish, but not to resume. They do not check `--memory-limit`.
- No test measures the scrub's rate in a running node. A log that grows faster than half of `--scrub-rate` is trimmed before
  all of it has been scrubbed.
- The `sender` thread writes to the peers when more than 16 KiB are waiting, and a follower's clients leave the driver's thread at 16,000
  calls a second. Workers poll from 20,000 writes/s on, and `receiver` takes over at 80,000. No fault scenario is made to cross those thresholds, though unit tests do.
- Only unit tests and benchmarks shed a flood of reads.
- The collector's bounds are checked only on scale models. Nothing checks that background I/O reaches its rate, which
  [transfers have missed](fault-checks.md#on-separate-machines).
- Nothing checks that long ranges never hold up short ones, or what returning memory near the limit costs in latency.
- The throttling of a restored cluster is untested. In a recovered one it resumes with the third voter, so the last two may
  copy a large state slowly.
