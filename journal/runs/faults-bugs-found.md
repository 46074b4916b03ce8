# What the fault runner found

## In the server

No run has lost an acknowledged write that it was not allowed to. The runner
came after the log's crash tests, and beside [the simulator](sim-bugs-found.md), which found more.

**1. A restarted node answered from its old disk** (seeds 0 and 2 at 2,000 writes/s, the first full
runs; fixed in `3897e30`). A node was given an old copy, caught up, and was swapped in. After each later
restart it answered serializable reads at revision 14,229 again, the old copy's, while the cluster was
past 17,000. Its state had not been flushed since, and it served local reads before it had replayed
anything. A wiped node would have answered from an empty store. Now a node serves no local read until
it has replayed, and the same seeds pass.

**2. `recover --adopt` refused a node whose state had rot** (seed 1347 at 50 writes/s; fixed in
`d6bc1f1`). One story flipped a bit in a running node's MANIFEST,
and a later one moved its directory. Adopting concerns only the log, but it opened the state too, so
the operator was stuck on damage that `serve` would have healed. Confirmed by hand on both commits, and
with the seed. No story was written for this: it came from playing stories on one cluster, in turn.

**3. A node aborted as it shut down** (seed 31 of the first fleet of 200 clusters, one in 690 shutdowns; fixed
in `d9ea458`). Its last words were `pthread lock: Invalid argument`, which is RocksDB's. Seed 186 said the same
after its disk had failed, where any exit is allowed. The last flush is waited for, but other threads hold the
state too, and are not. Returning from `main` destroyed RocksDB's statics under them. Waiting for them all would
not do when a disk hangs, so the program now ends with `_exit`. 4,127 shutdowns of a lone node did not show
it; with a client before each, fewer cores and a pause after the destructors, 3 of 926 did. The regression test
therefore asks whether any destructor runs at all.

The next three came from reading the store of values, and not from a run.

**4. Applying could block before the pressure had reached 1** (fixed in `5a723c9`). Since `a3a73fd` each
database drew its memtable's size, up to a third below the budget, while the pressure was measured against
the budget. The pressure test hung in 8 runs of 24. It then held RocksDB's one flush thread, which all
databases of a process share, so the other tests that flush hung with it. It needs no load on the machine.

**5. Garbage could stay for as long as a cluster was idle.** The collector ran only just after a flush. If an
old view was still open then, or the node restarted, a deleted terabyte stayed on disk until the next flush.
It now runs whenever more has become free to take
(`garbage_that_a_view_or_a_restart_put_off_goes_without_another_flush`).

**6. A connection could fall silent.** The pump of a closed connection, still running on the sender's thread,
could take the call that was meant for its successor. Only the first letter in a queue calls, so nothing was
sent until the queue overflowed. That thread would have to stall across a redial. The old pump now passes
the call on (`the_pump_of_an_old_connection_passes_on_a_call_for_the_new_one`).

**7. A checkpoint and a flush waited for each other, for ever** (seed 104 of `--sizes churn`, in
`most-states-lost`: one run of the first 16 under that load). Four nodes asked the fifth for its state. One
checkpoint held the list of values still while it asked RocksDB for its files. RocksDB answers only once it
has purged old ones, on the thread that flushes, and another checkpoint's flush was waiting there for the
list. Applying then stopped too. The scrub or a backup could have done the same. The files are now listed
first, with collection held back, and the list is taken afterwards
(`listing_the_files_never_keeps_a_flush_from_its_values`, which hung before).

**8. A donor deleted checkpoints that it was still sending** (seeds 7200 and 7201 at 40,000 writes/s, in
`most-states-lost` and `accept-loss`; fixed in `8bad39d`). Before making a checkpoint it expired the idle ones, going
only by a file's time. The mounted disks keep no such time, so each receiver's request ended the others' transfers,
and they asked again. Small states slipped through between requests; those of 0.8 and 2.2 GB did not in two minutes.
On a real disk it would take a clock that jumps, or one file that is five minutes on its way. A checkpoint in use is
now spared (`a_checkpoint_that_is_being_sent_does_not_expire_whatever_its_files_times`). The warning, which had been
in the nodes' output of many runs that passed, was in none of the 13 short runs after the fix.

**9. A transfer was too slow for a cluster to heal in time** (seed 700 of a fleet on 20 machines, at 12,000 writes/s;
fixed in `e74b24b`). A node was still receiving state 30 s after the faults: 931 MB took 37 s, and the run's 43 transfers
went at 23 to 71 MB/s. The receiver flushed each 256 KiB before it took the next, and the donor read a piece only once it
had sent the last. Now reads, sends and writes overlap, and a flush comes every 8 MiB. In
[the one repeat](fault-checks.md#on-separate-machines), on other machines, 57 transfers went at 51 to 157 MB/s, and
every cluster healed within 2.4 s. The median, 95 MB/s, is still under the budget's floor.
The tests came later: `transfer/tests/slow_disk.rs` holds each end's disk still, and
`a_file_that_is_received_is_first_flushed_after_8_mib` watches for the first flush.

**A slow disk was taken for a dead peer** (found while writing those tests, not in a run). `Wait` was sent only before
the first file, and a donor that was blocked in a send would not have heard it. So a flush or a read of 10 s, or many
short flushes while the sockets were full, ended the transfer, and the file began again. Now both ends send `Wait` during
all their disk work, timed from their last frame, and listen for it while they send
(`a_receiver_whose_disk_stalls_is_not_taken_for_dead`, and the three tests after it).

**10. The scrub could miss a file for ever, and fell short of its rate** (seed 7200 at 40,000 writes/s, twice). Every
pass had the same order, and a restart begins a new one, so a node that restarted often never reached its oldest values.
Each pass is now shuffled (`9bc0d08`, `passes_that_are_always_cut_short_still_come_to_every_file`). In the next run, on a
crowded machine, the scrub took 71 s to find rot in a state that its rate should have covered in under 60. It paused for
a whole piece's time after every step, however little that had read and however long the read had taken. It now counts
bytes, from the start of a step (`2f44c59`, `a_pass_over_the_state_counts_the_bytes_that_it_reads`). That was not all:
whoever checked [the story's new form](tests-that-were-wrong.md#the-wait-for-the-scrub) found that the log's pass, which under
load never ends, took half of the rate. Each now has its own (`the_state_gets_its_whole_rate_beside_an_endless_log_on_a_slow_disk`).

**11. A range read each value on its own** (the same runs, whose last read of every key had not ended after six minutes).
That was two reads a value, and on mounted disks none is cached. A range now sorts its values by where they were written,
keeps the page of slots that it last read, and reads neighbours together (`9bc0d08`,
`a_range_reads_values_that_were_written_together_together`). Keys that were written far apart gain nothing.

**12. A recovery was paced for clients that it was refusing** (seed 7200 at 40,000 writes/s, at `a6aaa32`; `d1fec32`). After
`recover --accept-loss`, four nodes copied 5.9 GB each from the fifth, out of its one budget of 200 MiB/s, and the cluster was
down for 124 s. The budget is now suspended until the cluster takes writes. Serving two nodes first would have halved the
outage, and not the time until all are whole. In `--seed 7200 --runs 1 --rate 40000 --story accept-loss --respite 40 --seconds 50`,
run by the fix's author, four copies of 848 MB then took 2.7 to 4.0 s each, where the budget would have needed 16. The
whole seed [passed at `15d1cc7`](fault-checks.md#the-latest-check), on a faster host. `what_is_sent_while_it_is_suspended_neither_waits_nor_is_owed_later` tests the budget, and
`a_recovered_cluster_is_paced_only_once_it_takes_writes` that the driver suspends and resumes it.

**13. A recovery that was run again after a crash was not the same recovery** (found by reading, and then by
`crates/lab/tests/recover.rs`, which kills it and cuts its power at every file operation). No crash lost a write or used a
revision again. But the second run went wrong in three ways:

- Once the state had moved on, it began era 2, not era 1. Had the operator meanwhile recovered another node, this one would
  have outranked that cluster, writes and all. It now begins the same era, from the same origin. (After the last save
  the recovery is complete, and running it again is a second one, of era 2.)
- After a crash between the last save and "Done", it reported only the revisions after the first run's as lost, and so none
  of those that were. A node that has not been started since its recovery now keeps the beginning of its loss.
- The first run repaired the log, so the second preview no longer said how far the node had been.

An interrupted `restore` was only read. It must be run again on an emptied directory, and says so. Until its state is
installed, nothing marks the directory: started regardless, the node is an empty one, and may help to found an empty cluster.

**Seen and left alone.** The records of replaced values are deleted without a log. If a node stops before the
next flush, those of a file that is wholly gone stay in RocksDB, about 20 bytes each, unless a merge covers
their range.

When no good copy of the state is left anywhere, the nodes that wait for one
last said that it was being fetched and that no action was needed.

## In the runner

Each of these failed a run because the test was wrong. Seeds, limits and workload stayed as they were.

| Commit | What was wrong | What replaced it |
|---|---|---|
| `5ffed5d` | etcd "had two leaders in a term": it reads leader and term at different moments | The check applies to Tidemark only, which reports them together |
| `7450453` | A vote was compared with a member id, but names a disk, and the two differ after `member add`. And the sole voter after `--accept-loss` needs no other votes | The leader's own vote gives the name; that one election is excused |
| `46b5dbb` | After a relaxed blackout, a write counted as lost although an unanswered swap on it had survived, and the swap was blamed (seeds 1001, 1100013, 1100023) | The swap vouches for the write, which forgives less than before |
| `bf44e97` | Four states were deleted while unread rot lay in the fifth, so no good copy existed (seed 2516) | The scrub must first find and repair that rot, which is a new check |

Reading found three checks that could pass without looking, and `6d4f6ec` tightened them: a watch that never
showed an event, an `inspect` without `tail`, which would have spared every tail its damage, and a merge that
counted one machine's two endings as two machines.

Since the state borrows segments, rot in one file can be rot in both the log and the state. The runner now
looks for the file's other names and notes both, so that `most-states-lost` and `accept-loss` still wait for
a sound survivor. A flip beyond the listed end of a borrowed file is in bytes that nothing reads, and is not
waited for.

One more run failed when the shell that had started it exited, and its paused nodes got SIGHUP.

## Servers that were broken on purpose

Built once from a patched `0532c14`, and never committed. Three runs of 20 s each, on the stories
that aim at the rule.

| Taken out | Runs that failed |
|---|---|
| Strict acknowledges only what is flushed | 3 |
| A relaxed vote in doubt needs every voter | 3 |
| No vote for a log below the mark | 2; with the aimed cut, 1 |
| A possibly lost log means doubt | 1; with the aimed cut, 3 |
| Without the runtime copy, the mark is the end of the term | 1; with the aimed cut, 0 |
| A leader elected in doubt appends void entries | 1 |
| A peer's memory reveals an old copy | 1 |

One in three for doubt itself was poor, and the reason was a surprise. A small cut took only entries
that nobody had acknowledged, and a large one was caught by another rule: the two nodes that were behind
remembered the forgetful one further along. The *aimed cut* takes acknowledged writes, and none from before
the partition. It is worse for the rules that need a short log, so the story now does each half of the time.

## How the checker came to be as it is

- **Search does not scale; revisions do.** Porcupine gave up, after 30 s, on one key with 74 operations:
  a stall makes them all overlap. It now gets some keys, with at most two calls under way on each through
  each node. Everything else is checked by sorting, against the order that the revisions claim, which
  handled 3.2 million writes in one run.
- **Chance seldom loses a replicated write.** `FaultDisk` keeps a seeded part of what was not flushed, so
  three disks rarely lose the same entry. A third of all power cuts now drop everything, on every disk at once.
- **Lying about the segments alone did not lose writes** in 4 runs of 6. The log noticed that it had
  been further, and the cluster waited. That fails a run too, but is not what we meant to show, so
  lying disks lie about every file.
- **etcd 3.4.23 does not outlast the mounted disks.** After a power cut it found its `member` directory
  gone, so the runner flushes its directories for it. It then exited on a torn log with "crc mismatch" in
  3 runs of 3. On plain directories it passes.
- **FUSE threads cost 16 MiB each** once glibc takes their buffers from the heap: 300 MB a cluster. A fixed
  `mmap` threshold made that 20 MB.
