# The fault checks, commit by commit

These are the runs of the fault runner up to `15d1cc7`, the failed ones too. `tidemark-lab faults` is now `tidemark-faults run`.
[The promises](what-checks-each-promise.md) says what is checked today.

## What is promised

The counts are of the 239 runs at `e8ba608`: 121 strict and 118 relaxed, at 50 to 40,000 writes/s
offered, 194 of them on mounted disks. They checked 21.9 million writes, 13.6 million reads and 23.2
million watch events under 39,000 faults. One failed, through [a mistake in a
story](faults-bugs-found.md). Every check applies to every story; the table names the
stories that press hardest on each promise.

| Promise | Fault | Story (times played) | Check |
|---|---|---|---|
| Strict: an acknowledged write survives any crash, and any three nodes then serve, unless `inspect` shows that two of them were torn beyond their longest log | Power cut on a majority or all, with slow flushes, or with two nodes behind | `all-lose-power` (316), `majority-loses-power` (316), `bare-majority-loses-power` (316) | Every answer, and a last read of every key from every node, shows exactly the writes up to its revision |
| Relaxed: it survives any number of kills, a minority's power cut, and an orderly reboot | Those | `kill-all` (189), `minority-loses-power` (190), `orderly-reboot` (186) | The same |
| Relaxed, after a majority's power cut: only a suffix above the tidemark is lost, it is reported, and no revision is used again | As in the first row | The relaxed half of the first row; 569 writes were lost | No hole, nothing at or below a reported tidemark, all within `possible_loss`, revisions still rise |
| One order of writes, each applied once; transactions are atomic | Overlapping faults, changes of leader | `chaos` (317), `hand-over` (314), `kill` (191), `rolling-restart` (190) | Revisions are unique and agree with real time; claims, swaps and versions agree with a replay |
| Reads are linearizable | A paused leader that wakes cut off; one-way and partial partitions | `pause` (189), `one-way` (191), `partial-partition` (189) | The same, and porcupine on 3.5 million operations, without revisions |
| No answers without a majority | Partitions, or three nodes dead or paused | `no-majority` (189), `minority-cut-off` (190) | Nothing linearizable is both sent and answered while its node is isolated |
| The same entry at the same index | All | After `kill`, and at the end of every run | `inspect --entries` agrees across nodes and over time |
| No term or vote is forgotten | A voter is struck as it saves its vote | `strike-election` (314, of which 269 landed in a save) | Terms never fall; one leader a term; a disk keeps its ballot; a majority's disks hold the last leader's votes |
| A damaged tail costs only time | Torn, truncated, zeroed, flipped or deleted, with and without the runtime directory; noise after it | `damaged-tail` (302), `three-damaged-tails` (190), `torn-write-everywhere` (186), `damage-at-rest` (191) | No write is lost, and the node heals |
| A node that forgot never helps a majority forget | It meets two nodes that are behind | `short-log-meets-two-behind` (190), `changed-disk-meets-two-behind` (308), `damaged-last-writes` (8) | No write is lost |
| An old or empty disk catches up before it answers | Empty disk, old copy (as new files or in place), lost log, lost vote | `changed-disk` (307), `every-disk-replaced` (187), `replaced-disk-returns` (304) | Even its serializable reads are no older than the moment that the disk was changed |
| Rot is never served; lost state is rebuilt | A flipped bit in a segment, the state or one copy of the metadata; a deleted segment; up to four states deleted | `rot` (309), `most-states-lost` (305) | Every byte of every value is compared |
| A full, failing or hung disk costs that node only. A restart recovers from a failing one, and the others need none | Those, and a single failed flush | `bad-disk` (267), `all-disks-bad` (267) | The rest serve within 30 s |
| A crash is safe at any moment | The disk stops at a chosen file operation | Landed in: recovery (1,036), founding (194), a transfer (189), an installation (186), sealing or trimming (71), a state flush (65) | All of them |
| The cluster heals unaided | All | After each of 8,663 stories | Within 2 minutes every node is a voter, out of doubt, caught up, and acknowledges a write. Median 0.3 s, longest 9.5 s. **With 5.9 GB of state it [once took 128 s](#earlier-checks)** |
| Members can be changed, and `recover` does what it says | Remove and add; three disks emptied; all five directories moved | `remove-and-add` (191), `accept-loss` (190), `adopt` (189) | The cluster waits for the operator, then loses nothing that the survivor held |
| A watch shows every write, once and in order | All | One watch, resumed on the next node every 1.5 s | Its events agree with the writes, and there are some |
| An error says whether a write may have happened | All | All | Each has one of the two phrases, and a write that was "not applied" never shows |
| A node stays up, shuts down cleanly, and says why it waits; `inspect` works on any damage and changes nothing | All | All | Exits, panics, `/status`, and the disk's count of changes |

These are promised too, and are checked by other means than a story's record:

| Promise | Check |
|---|---|
| A value is written once; a lent segment never changes, and either name may be deleted | `ledger/src/tests/values.rs`, `log/tests/promises/loans.rs`, and [the churning runs](#files-that-the-log-and-the-state-share) |
| The collector drops no value that a view or the flushed rows name, and space levels off | `ledger/src/tests/values.rs`, `lab/tests/state.rs`. The churning runs compare every byte, but not the space |
| With the log and the state on different file systems, values are copied | One test in `values.rs`, and [once by hand](#earlier-checks) under kills |
| A backup holds every write acknowledged before it began; a restored cluster has a new id and only new revisions | `cli/tests/e2e/backup.rs`, and its contents [once by hand](#earlier-checks) under load |
| Writes resume within 0.7 s of a leader's silence | `lab/src/sim/tests/failover.rs`, on a virtual clock. The `leader-silent` and `leader-kill` [scenarios](../../docs/benchmarks.md) time real processes |
| Writes passed to a silent leader end as "outcome unknown" once it has a successor, but wait for one that hands over | The same `failover.rs`, which has no door. `pause` checks that such answers are honest, not when they come |
| `recover` shows what rot would cost, changes nothing without `--after`, and rebuilds or refuses a rotten state | `cli/tests/e2e/recover.rs`, on one quiet node |
| After `recover --accept-loss`, every node reports the skipped revisions as `possible_loss` | The same file, on five. `accept-loss` does not require the report, and forgives no write for it |
| An interrupted `recover` leaves the node as before, as after, or refusing to start, and can be run again | `lab/tests/recover.rs`, with a kill and power cuts at every file operation |
| An interrupted `restore` leaves the directory empty, restored, or refusing to start, and can be run again | `lab/tests/recover.rs`, in the same way, and `cli/tests/e2e/backup.rs` on real processes |
| A recovered copy, a stale recovery or a removed member's disk costs a working cluster no sale, and what a node sets aside is kept | `cli/tests/e2e/stale_recovery.rs`, while clients claim slots, and the story `stale-recovery` |
| A certificate speaks only for its own member, a removed member is not believed, and certificates are replaced without a restart | `cli/tests/e2e/trust.rs`, where a test program speaks the peer protocol to quiet nodes, and `lab/src/sim/tests/senders.rs` |
| Idle connections keep no probe, member or client out | `cli/tests/e2e/floods.rs` |
| A recovered cluster is paced only once it takes writes | `cli/tests/e2e/recover.rs` |
| A range tried with a ration gives the whole answer or none | `ledger/src/tests/limits.rs` |
| A range reads neighbouring values together, and checks each | `ledger/src/tests/values.rs` counts the reads. Every run's last read compares the bytes |
| A leader whose state hangs says so and hands over, and its clients are served | The story `hung-state`, and `lab/src/sim/tests/health.rs` |
| On a full disk, puts are refused, reads and deletes are served, and all resumes when there is room | `cli/tests/e2e/full_disk.rs` |
| The scrub comes to every file although restarts cut its passes short | `ledger/src/tests/damage.rs` |
| The scrub reads the state at `--scrub-rate`, so that 2 TB takes three days, and the log beside it at half that | `node/src/scrub/tests.rs`, for the schedule on a virtual clock. The state's rate [once by hand](tests-that-were-wrong.md#the-wait-for-the-scrub) under load |
| A leader whose disk hangs gives way, even if its first choice has hung too | The simulator's healing, and a story in its `bugs.rs`. `bad-disk` hangs real nodes' disks |
| A follower outside the quickest majority still gets every entry | Every healing. The simulator's must succeed without a write to help it |
| A transfer resumes, never mixes donors' files, and installs nothing rotten | `node/src/transfer/tests/mod.rs` |
| A checkpoint that is too old on arrival is topped up | `cli/tests/e2e/catch_up.rs`, and the simulator. No `faults` run of the latest check reached it |
| A transfer overlaps its reads, sends and writes. It outlasts a stall of either disk by `Wait` frames, but not a hung one | `node/src/transfer/tests/slow_disk.rs` |
| Nodes that fetch at once take different followers | A story in the simulator's `bugs.rs` |
| Letters stay whole and in order when their connection changes threads | `node/src/net/outbound/tests.rs` |
| A node keeps freed memory unless it is idle or near `--memory-limit` | The test in `cli/src/machine.rs`, which is told how busy the process was |
| `--memory-limit` holds, and the default segment fits it | `tidemark-lab scenario memory` measures the peak under overload. `node/src/config/tests.rs` has the default |
| A costly request deposes no leader, holds up no other write, and ends with its caller or its deadline | `cli/tests/e2e/costly.rs` |
| A write's large reply is reserved before the write is made, and one connection cannot fill a node | `cli/tests/e2e/costly.rs` |
| A write that is evaluated away from the sequencer gets the serial answer | `ledger/src/tests/drafts.rs` |
| A cancelled call is not counted as malformed | `cli/tests/e2e/bad_input.rs` |

Before the 239 runs, 176 at `0532c14` found one bug in the server and one in the checker.
Rot that nobody reads was added later, at `8e39d18`: it was found and repaired 13 times in 13.
After the work on speed, 9 more runs at `7a40899` passed, one of them a short one at 40,000 writes/s.

The check was repeated at `2e41832`, once, by someone who wrote none of the
server. Every run played all 36 stories on mounted disks, half of the runs in each tier.

| `tidemark-lab faults …` | Writes | Reads | Watch events | Faults | Longest healing | Violations |
|---|---|---|---|---|---|---|
| `--seed 0 --runs 2 --jobs 2 --rate 40000` | 7,168,134 | 4,914,092 | 7,006,741 | 325 | 21.6 s | None |
| `--seed 5000 --runs 32 --jobs 16 --rate 1000` | 1,498,842 | 896,079 | 1,608,997 | 5,241 | 2.2 s | None |

The first pair overloaded the machine: each had about 15,000 writes/s acknowledged, with a median of 0.4
to 0.5 s. In the second batch, relaxed blackouts took 22 writes, all above the tidemark and reported. The
control, `--runs 1 --rate 1000 --disks lying --story all-lose-power`, failed as it must, with lost writes.

## The latest check

Someone who wrote none of the server or the runner repeated the check at `15d1cc7`. **Every run passed,** and none was run
twice. They had the machine to themselves, one after another, on mounted disks. Half of each batch was in each tier.

| `tidemark-lab …` | Writes | Reads | Faults | Notes |
|---|---|---|---|---|
| `faults --seed 7200 --runs 1 --rate 40000` (strict) | 5,247,043 | 3,271,477 | 166 | 19,900 writes/s acknowledged, faults and rests included. Longest healing 22.2 s, of an empty disk with 2.5 GB to fetch |
| `faults --seed 7201 --runs 1 --rate 40000` (relaxed) | 2,819,292 | 1,790,590 | 165 | 20,400 writes/s. Longest healing 7.3 s |
| `faults --seed 7000 --runs 24 --jobs 12 --rate 1000` | 1,141,555 | 674,802 | 3,916 | Relaxed blackouts took 8 writes, above the tidemark and reported |
| `faults --seed 7100 --runs 8 --jobs 4 --rate 1000 --sizes churn` | 394,143 | 182,462 | 1,458 | Here they took 110 |
| `faults --seed 86400 --runs 4 --jobs 4 --rate 5000 --sizes harbor --seconds 90` | 834,708 | 499,060 | 527 | Only `strike-transfer`, `most-states-lost`, `changed-disk`, `pause`, `accept-loss` and `adopt` |
| `sim --seeds 100000` | 8,982,759 | 6,197,709 | | 441 checkpoints were too old when they arrived |
| `make test REQUIRE_FUSE=1` | | | | 371 tests |
| `make fleet` | 102,889 | 68,809 | 11,295 | Relaxed blackouts took 3 writes |

The control, `faults --runs 1 --rate 1000 --disks lying --story all-lose-power`, failed as it must, with lost writes.

Seeds 7200 and 7201 [did not pass at `a6aaa32`](#earlier-checks). **The host is faster now than it was then, so a pass alone
does not prove a cure.** The stories also end sooner, and so leave smaller states.

**Seed 7200** met `accept-loss` with 2.8 GB, where it had 5.9. The cluster served 14.6 s after its restart, and all five after
20.7 s. The four copies came at about 620 MB/s between them, so [the budget is lifted](faults-bugs-found.md#in-the-server):
it would have needed 54 s. But that too would have passed, and no run has repeated the story with 5.9 GB.

**Seed 7201** played `rot` in 17 s, with 1.1 GB. Why it stalled there before is **still not proven**. The node's metrics from
then show a sixth of its reads, presumably the local ones, answered within 2 ms, but 112 ms for a round trip to the leader
through the runner's proxies. They count 262,808 calls as invalid, as was then done with those already cancelled on arrival.
That points at the runner's own starved threads, and not at the node's single thread for ranges, which had been wrong_last_copies.

## Earlier checks

The check after values came to be written once found **two ways to stop serving**, and no wrong answer or forbidden
loss. Whoever made it had written none of the server, and fixed both. The runs shared one machine, several at a time
except for `make fleet`, and half of each batch was in each tier.

| Commit | `tidemark-lab …` | Writes | Faults | Result |
|---|---|---|---|---|
| `7972968` | `faults --seed 7000 --runs 24 --jobs 12 --rate 1000` | 1,280,258 | 3,911 | Passed |
| | `faults --seed 7100 --runs 8 --jobs 4 --rate 1000 --sizes churn` | 450,379 | 1,460 | Passed |
| | `sim --seeds 100000` | | | **One failed:** [a hung leader gave way for ever](sim-bugs-found.md#never-recovering) |
| `4bf274c`, which fixes that | `sim --seeds 100000` | 8,987,494 | | Passed |
| | The same 24 seeds | 1,220,269 | 3,908 | Passed |
| | The same 8 churning seeds, with `--jobs 8` | 426,417 | 1,457 | Passed: 10,198 segments borrowed, 30,346 files collected |
| | `faults --seed 7200 --runs 2 --jobs 2 --rate 40000` | 5,914,364 | | **Both failed to heal in 120 s,** and played no later story: [a donor deleted checkpoints that it was sending](faults-bugs-found.md#in-the-server). Seed 7200 was stopped before its record was checked |
| That, and the fix of `8bad39d` | Seeds 7000 to 7007 | | | Seven passed. One was stopped in its last read |
| | Churning seeds 7100 to 7103 | 209,717 | 726 | Passed |
| | `faults --seed 7201 --runs 1 --rate 40000 --story accept-loss --seconds 30` | 206,376 | | Healed, but was stopped in its last read: no verdict |
| `ad63a25`, with every fix | `faults --seed 7000 --runs 8 --jobs 4 --rate 1000` | 361,577 | 1,304 | Passed |
| | `faults --seed 7100 --runs 4 --jobs 2 --rate 1000 --sizes churn` | 201,006 | 734 | Passed |
| | `faults --seed 7200 --runs 2 --jobs 2 --rate 40000` | 11,935,238 | | **Seed 7200 failed:** rot in a state was not found within 120 s. Both were stopped in their last read after 14 minutes, so **neither record was checked** |
| After `f6a2c6a` | Seed 7200 at 40,000/s, on a crowded machine | | | **Failed:** rot was found after 101 s, and repaired after 125 |
| `e9964e4`, by another checker | Seeds 7200 and 7201 at 40,000/s | 10,271,584 | 331 | Passed, with 17,300 and 20,300 writes/s acknowledged. Neither had to wait for the scrub |
| | The 24 seeds, the 8 churning ones, and 6 from 91300 with `--sizes harbor` | 1,939,753 | 6,341 | Passed, as did `sim --seeds 100000` and `make test REQUIRE_FUSE=1` |
| | The wait for the scrub, in its worst case | | | **Failed:** under load the state got 45% of `--scrub-rate`. Fixed in `a6aaa32` |
| `a6aaa32`, by another, on a slow host | Seed 7200 at 40,000/s | 10,091,194 | 165 | **Failed:** `accept-loss` healed after 128 s, of 120. Four nodes fetched 5.9 GB each out of one budget of 200 MiB/s, which `d1fec32` lifts. No answer was wrong |
| | Seed 7201 at 40,000/s | | | **No verdict:** `rot` had not read every key after 510 s. The runner held 49 GB and was stopped, with its record unchecked |
| | 12 of the seeds, 4 churning ones, and 8 of `rot` alone | 1,219,594 | 3,202 | Passed, as did the simulator and `make test`. The scrub kept its rate under load |
| `d1fec32` | The same 12 and 4, and 2 of `accept-loss` alone | 1,239,229 | 2,764 | Passed, as did the simulator |

Those two failures of seed 7200 led to [a new wait for the scrub](tests-that-were-wrong.md#the-wait-for-the-scrub),
and to [fixes](faults-bugs-found.md#in-the-server) of the scrub's order, its rate, and the slow last read. The
control on lying disks failed as it must, at `7972968`, `4bf274c`, `ad63a25`, `e9964e4`, `a6aaa32` and `d1fec32`.

Two things were tried by hand at `7972968`, for 60 s in each tier, with puts of 2 to 32 KB over 700 keys. No test repeats them.

- **Backups beside the collector.** 38 were taken while about 10,000 files of values came and went. Each was restored
  into three nodes, and held exactly the writes up to one revision, with all that were acknowledged before it began.
- **The state on another file system** (tmpfs), under 111 kills of one to five nodes at a time. Every key was
  right after each restart, nothing was borrowed, and `verify` passed.

## Files that the log and the state share

The state borrows the log's segments, collects them, and gives them back. The usual load replaces too little
to press on that, so `--sizes churn` writes 2 to 32 KB over a few hundred keys. It adds three stories:
`strike-borrowing`, `strike-collection`, and `shared-tails-damaged`, which cuts three logs back to a segment
that the state shares and damages that. Every run on mounted disks reports what it *reached*.

| `tidemark-lab faults …` | Faults | Borrowed | Collected | Taken back | Violations |
|---|---|---|---|---|---|
| `--seed 1 --runs 1 --rate 1000 --seconds 40` | 67 | 51 | 2 | 1 | None |
| `--seed 0 --runs 1 --seconds 40` | 93 | 23 | 194 | 1 | None |
| `--runs 6 --jobs 6 --rate 1000 --sizes churn --seconds 90` | 1,114 | 7,395 | 21,690 | 3,292 | None |

Six more runs, of the stories that damage states, found [a deadlock](faults-bugs-found.md#in-the-server).
With the fix the same six seeds passed: 820 faults, 39 of them damage to a shared segment.

`crates/lab/tests/state.rs` also cuts the power three times at each of about 1,000 file operations, while a
log and a state borrow, collect, merge and reuse. Each time the state must be sound, the log must take up where
it ends, and the state must stay sound while that log uses its files again.

## Can it fail?

- The checker's unit tests plant each kind of violation beside its innocent twin.
- `--disks lying` answers flushes without doing them, which turns any server into one that
  acknowledges before it flushes. Lost writes were found in 12 runs of 12, and `make test` requires it.
- Servers that were built with a rule taken out [were caught](faults-bugs-found.md#servers-that-were-broken-on-purpose).
- `--system etcd --disks plain` passes, so the checker does not blame a sound server for being different.

## A thousand nodes on one machine

`make fleet` runs 200 clusters on mounted disks, half in each tier, each at 5 writes/s under its own
stories for 120 s. Clusters share nothing, so this buys many crashes and says nothing about scale.

| Commit | Stories begun for | Took | Writes | Faults | Violations |
|---|---|---|---|---|---|
| `0ef25e8` | 120 s | 151 s | 99,230 | 10,561 | **1:** [a node aborted as it shut down](faults-bugs-found.md#in-the-server) |
| With the fix of `d9ea458` | 60 s | 91 s | 49,616 | 5,778 | None |
| `7972968` | 120 s | 157 s | 102,723 | 11,308 | None |
| `ad63a25` | 120 s | 157 s | 103,266 | 11,367 | None |
| `e9964e4` | 120 s | 157 s | 102,946 | 11,365 | None |
| `a6aaa32` | 120 s | 158 s | 103,215 | 11,330 | None |
| `15d1cc7` | 120 s | 157 s | 102,889 | 11,295 | None |

The first took about 22 GB of memory and 22,000 threads. Compilers shared the 32 cores, which were all busy, so its
latencies mean nothing. At this rate a node writes too little to trim or flush: no fault landed in either.

An idle node with `--memory-limit 64MiB --segment-size 2MiB --log-retain 2MiB` has 24 MB resident, 4 MB
of it its own. A follower takes 0.6% of a core and a leader 0.8%, by `/proc` over 30 s in one cluster of
each tier. In another such run they took 0.8% and up to 1.1%, which is over the aim of 1%. At `15d1cc7`, by the
scheduler's own count in two runs, followers took 0.9 to 1.0% and **the leader 1.2 and 1.4%**, in 23 MB. Nine tenths of it is the
driver, waking for ticks and heartbeats.

## On separate machines

`tidemark-lab fleet --hosts …` is started on each machine, kills and pauses nodes on a seeded
schedule, and leaves a folder for `fleet --merge`. Power cuts and partitions came from outside, on
virtual machines whose disks drop unflushed writes. The runs in this table had no violation, but all came
before the state borrowed the log's segments.

| Machines | Clusters | Commit | Faults from outside | Writes |
|---|---|---|---|---|
| 5 and a driver | One of each tier, 150 s | `0532c14` | 6 power cuts, 11 partitions, 3 pauses | 758,263 |
| 5 and a driver | One of each tier, 130 s | `0532c14` | All five lost power at once, 7 times | 591,499 |
| 5 and a driver | One strict, 150 s | `e8ba608` | All five lost power 3 times, once partitioned and once on throttled disks; a lossy link; a machine replaced | 1,477,966 |
| 20 | 14, 150 s | `41d53a0` | 9 power cuts, 5 partitions, 7 pauses; a machine replaced | 162,197 |
| 100 | 56, 125 s | `41d53a0` | 117 power cuts, up to 72 at once; 2 partitions; 22 machines paused; one replaced | 265,046 |
| 1,000 | | | **Not run:** that many one-core machines were asked for twice, hours apart, and could not be had. The most was 100 | |

These runs too add kinds of fault, and say nothing about scale.

At `f052c97`, with borrowing, five machines under the benchmark's lighter check [lost power and no
write](five-machines.md#power-cuts-under-load). **The one fleet run at that commit failed;** its
repeat is below. It was `--clusters 6 --seed 700 --rate 12000 --seconds 200 --drivers 3 --blackouts` on 20 machines, of which
17 ran nodes, on four busy cores each. They had 6 single power cuts, 2 of all at once, 3 partitions and 3 pauses, and one
was replaced. `fleet` has no `--sizes`, but at this rate at least 9,887 segments were borrowed and 1,382 files collected.

No wrong answer, lost write or differing entry was found in 10,606,468 writes and 6,805,226 reads. But three clusters
broke "the cluster heals unaided", and **their last read of every key is incomplete**:

| Seed | What was reported | Why |
|---|---|---|
| 700, strict | A node was still receiving state 30 s after the faults should have ended | 931 MB took 37 s, beside a second transfer to that machine and through a partition. It was ready 30.3 s after the partition healed |
| 702, strict, and 703, relaxed | Three scans of every key could not connect | They were still reading when the runner stopped the nodes, at the end of `--settle-seconds` (60). The three clusters that passed needed 46 to 60 s |

Two causes lie in how it was run. Replacing a machine delayed the later faults by 32 s, so a partition, a pause and a
power cut fell in the time for healing and reading. And that time was too short for so many keys. The third lies in the
server: **43 transfers ran at 23 to 71 MB/s**, far under the [budget's floor](../../docs/design.md#background-work) of 128 MiB/s.
Probably that is because a receiver flushes each 256 KiB before it takes the next: these disks manage 138 to 195 MB/s
that way when idle, and over 1 GB/s with one flush at the end.

**At `efe4b0b` the run was repeated once, and had no violation.** By then `e74b24b` had
[made transfers faster](faults-bugs-found.md), and `--settle-seconds` had been
[split in two](tests-that-were-wrong.md#a-fleets-time-to-heal-and-time-to-be-read). Seeds, rate, length and the
30 s to heal were the same, with `--read-seconds 90`. So were the faults, now at their planned times: the last ended at
189 s. Nodes had four cores again. The drivers had eight; their size in the first run was not noted.

| | `f052c97` | `efe4b0b` |
|---|---|---|
| Clusters that broke a promise | 3 of 6 | 0 of 6 |
| Writes, and reads | 10,606,468 and 6,805,226 | 10,166,638 and 6,317,011 |
| Kills and pauses by the runner | 255 | 253 |
| Slowest healing | Over 30 s | 2.4 s |
| Last read of every key | Incomplete in three | Complete in all, 28 to 38 s after the faults' end |
| Transfers that finished | 43 | 57 |
| Their MB/s: least, median, most | 23, 40, 71 | 51, 95, 157 |
| The longest of them | 36.7 s | 8.4 s |
| A cluster's median write | 10.9 to 18.1 ms | 4.5 to 6.6 ms |

A transfer is timed by the receiver's messages, from its last start until the state is installed. **All but four were
still under the floor of 128 MiB/s,** on machines whose cores were about four fifths busy. Nor need all of the gain be
the fix's: these were other machines, whose speed can differ by a factor of two, and writes were faster too.

**At `e9964e4` it ran once more, with seeds 800 to 805, and had no violation** in 10,416,160 writes and 6,679,916
reads. Machines, flags and kinds and numbers of outside faults were the same, and the runner added 280 kills and pauses.
By our mistake, replacing a machine again delayed the later faults: a partition, a pause and a power cut fell up to 20 s
into the 30 s for healing. Five clusters healed within 7.3 s. The sixth took 23.1 s, because **one node fetched the
state twice**. It lost power halfway through 944 MB, fell behind the leader's log while it was down, finished the
transfer that was by then too old, and fetched 1,037 MB afresh. The 46 transfers ran at 34 to 141 MB/s, with a median of 76.
**A run on 100 machines was not possible at this commit:** they were asked for once, could not be had, and have not been asked for since.

**At `15d1cc7` those seeds had no violation** in 9,866,111 writes and 6,428,082 reads. The outside faults were of the same kinds and
numbers, and all ended in time; the runner added 271. Every cluster had healed within 0.3 s of their planned end. One of 32 transfers was
overtaken by the log, and [kept two thirds of its bytes](../decisions/008-replica-catch-up.md).
