# The journal

The journal is the project's history, and `docs/` describes its present. An entry is true of the commit
that it names. It is not rewritten later, so older entries use words and file names that have changed
since. [A list of words](words.md) translates them. Their links into `docs/` lead to the present page on that subject.

[bugs/](bugs/README.md) has a file for each bug: how it showed, its cause, its fix and its test. [One page](fixes-since-0.1.md) sums up the smaller fixes since version 0.1. [Thresholds and rare cases in operation](operating-details.md) has the detail that the manual leaves out.

## Decisions

Each decision says what the problem was and how we knew, every option that was tried with its numbers, why
one won, and what we guessed wrong. A decision that has been superseded says so at its top. To add one, take
the next number.

| | Decision | Outcome |
|---|---|---|
| 1 | [The write path: buffered or direct, and whether to linger](decisions/001-log-write-path.md) | Buffered writes, no waiting for a fuller batch. |
| 2 | [Where the mark lives](decisions/002-log-mark.md) | The ack mark shares the segment file and its fsync. Extended by 27. |
| 3 | [Crashing the log at every file operation](decisions/003-log-crash-tests.md) | Crash the log at every file operation of random histories. |
| 4 | [Keeping segment housekeeping away from appends](decisions/004-log-background.md) | Preparing, evicting and deleting segments stay off the append path. |
| 5 | [Doubt under a Raft library that we do not change](decisions/005-adapters-doubt.md) | How the adapters keep a damaged node from voting. |
| 6 | [Driving `raft::Raft` without `RawNode`](decisions/006-replica-driving-raft.md) | We call raft-rs's `Raft` directly. |
| 7 | [Who a disk is, and starting over](decisions/007-replica-identity.md) | A member's id belongs to its disk. Partly superseded by 24 and 26. |
| 8 | [Catching up from behind the log](decisions/008-replica-catch-up.md) | A lagging node follows the live log while it fetches the state. |
| 9 | [Resuming after a silent leader](decisions/009-replica-failover.md) | Failed campaigns are repeated early. |
| 10 | [Where values live, and what the overlay is made of](decisions/010-ledger-layout.md) | The first layout of the state, and the overlay's data structure. Partly superseded by 19. |
| 11 | [How a transfer and the scrub know that a file is good](decisions/011-ledger-checksums.md) | Each file is checked against the checksum taken when it was written. |
| 12 | [What a power cut does to RocksDB's MANIFEST](decisions/012-ledger-power-cuts.md) | A half-written MANIFEST is repaired before RocksDB opens. |
| 13 | [The gRPC server: tonic, or straight on h2](decisions/013-api-grpc-server.md) | gRPC is served directly on `h2`. |
| 14 | [Which gRPC code says "this write may have happened"](decisions/014-api-errors.md) | Which error says that a write may have happened. |
| 15 | [Watch: cursors in the log, not queues](decisions/015-api-watch.md) | A watcher is a cursor in the log. |
| 16 | [A load that is not its own bottleneck](decisions/016-bench-sender.md) | How the load generator keeps its schedule and checks every answer. |
| 17 | [One driver thread, or hand-offs](decisions/017-speed-threads.md) | One thread runs consensus and the peer sockets. Partly superseded by 58 and 61. |
| 18 | [The main job's tail is the disk](decisions/018-speed-disk.md) | The latency tail came from the bytes that the state wrote. Superseded by 19. |
| 19 | [Each value is written once](decisions/019-ledger-write-once.md) | The state shares the log's sealed segments. |
| 20 | [The tail was memory and an interrupt](decisions/020-speed-tail.md) | Fresh memory and the disk's interrupt core caused the remaining tail. |
| 21 | [A second flush in flight, reserved blocks, and a quiet node's hand-offs](decisions/021-speed-flush.md) | A second fsync in flight and reserved blocks gained nothing. Partly superseded by 32. |
| 22 | [The memory limit did not hold](decisions/022-memory-limit.md) | One allocator, purged when the limit is near. |
| 23 | [Short ranges, long ranges, and reads that miss the cache](decisions/023-ranges.md) | Short ranges have threads of their own. |
| 24 | [Creating a cluster is an explicit act](decisions/024-init.md) | Only `tidemark init` creates a cluster. |
| 25 | [Two changes of membership in a row](decisions/025-membership-two-changes.md) | A voter is never two memberships behind its log. |
| 26 | [A recovery gives no orders](decisions/026-stale-recovery.md) | Each node decides whether to join a recovery. Superseded by 51. |
| 27 | [A damaged last write](decisions/027-last-write.md) | A write commits on a majority of ack marks, or on one more fsync. |
| 28 | [An exhaustive model of the safety rules](decisions/028-model-checking.md) | The rules are checked exhaustively on a small model. |
| 29 | [Versions for the state, backups, entries and the peer protocol](decisions/029-formats.md) | Every format has a version, and an unknown one is refused. |
| 30 | [Joining after a compaction, and other state machines, under raft-rs](decisions/030-adapters-joining.md) | A member can join after the log was compacted. |
| 31 | [The log on a full disk, and without file descriptors](decisions/031-log-shortages.md) | The log waits for space and for file descriptors. |
| 32 | [A node that cannot do its work steps aside](decisions/032-stepping-aside.md) | A stalled node hands over, and a full disk refuses only puts. |
| 33 | [Whom a node believes, and what a flood can do](decisions/033-peer-trust.md) | Certificates are bound to members, and removed members are not believed. |
| 34 | [Bounding the cost of a request](decisions/034-costly-requests.md) | Every request is metered, and costly writes are evaluated off the consensus thread. |
| 35 | [Making the log easier to adopt](decisions/035-log-library.md) | An async API, adapters for real state machines, and a salvage tool. |
| 36 | [Emulating a network on one machine](decisions/036-emulated-links.md) | Benchmarks on one machine can add a round trip, loss and a bandwidth cap. |
| 37 | [One core for the server and the simulator](decisions/037-one-core.md) | The server and the simulator call the same `Core`. |
| 38 | [The replica as components, and mutants behind a feature](decisions/038-replica-components.md) | Each safety rule is a named function, and mutants are not in the production build. |
| 39 | [Splitting the ledger, and layering the store](decisions/039-store-layers.md) | Evaluating requests needs no RocksDB, and the store has layers. |
| 40 | [How quickly the NOSPACE alarm must act](decisions/040-alarm-latency.md) | The alarm acts at once, and is consulted for each put. |
| 41 | [Recovery in the simulator](decisions/041-recovery-in-the-simulator.md) | A simulated operator recovers a stuck cluster, which must then heal. |
| 42 | [The log: how many fsyncs, and why 64 KB entries are slow](decisions/042-log-fsyncs-and-large-entries.md) | What the ack mark costs the log alone, beside other logs. |
| 43 | [Finding out what became of a forwarded write](decisions/043-forwarded-writes.md) | A node reads the log to learn what became of a write that it forwarded. |
| 44 | [Reads in one round trip](decisions/044-one-round-trip-reads.md) | A follower asks the leader and the other voters at the same time. |
| 45 | [Paging without a count](decisions/045-paging-without-a-count.md) | A caller may skip the count of a range. |
| 46 | [Catch-up and state transfer at 2 TB](decisions/046-catch-up-at-scale.md) | Retention follows the free disk, and transfers and backups resume. |
| 47 | [A slow leader gives way](decisions/047-slow-leader.md) | A leader gives way to a follower that measures better. Superseded by 55. |
| 48 | [The CPU that a write costs, and the hand-offs between threads](decisions/048-cpu-and-hand-offs.md) | Connections share one thread until it is saturated. The aim of 125 µs is missed. Partly superseded by 57 and 58. |
| 49 | [Pacing appends, and relaying them when the leader's link is full](decisions/049-paced-appends-and-relays.md) | Appends are paced. Relaying was built, and then removed. |
| 50 | [Reserving segments, and seven designs for a cheaper fsync](decisions/050-segment-reservation.md) | Segments are reserved in full. No rival made the fsync cheaper. |
| 51 | [One id, one history](decisions/051-one-id-one-history.md) | A recovery makes a seed, `init` makes a new cluster from it, and old nodes halt. |
| 52 | [An unreadable mark block, and a node that is contradicted](decisions/052-unreadable-marks-and-halting.md) | What cannot be read counts as the worst, and a strict node halts instead of giving way. |
| 53 | [A CRC does not identify a file](decisions/053-a-crc-is-not-an-identity.md) | A file is kept from an earlier checkpoint by its origin, and a backup is opened before it counts. |
| 54 | [A full node keeps its state](decisions/054-a-full-node-keeps-its-state.md) | A node asks for room instead of deleting its state, and a leader does not fill its disk for a follower. |
| 55 | [A slow leader gives way only to a follower that has won trials](decisions/055-slow-leader-trials.md) | The policy only advises, and no back-off holds while writes time out. |
| 56 | [The simulator must reach what ships](decisions/056-the-simulator-reaches-what-ships.md) | The suite fails on any input, output or message that no random run exercises. |
| 57 | [Recent rows stay in memory](decisions/057-recent-rows.md) | Reads of single keys see a commit at once, and RocksDB gets sorted batches later. |
| 58 | [One loop, except on a leader or a busy node](decisions/058-one-loop.md) | A follower's driver serves its clients. Connections still move, and the aim for CPU is missed. |
| 59 | [One point of admission](decisions/059-one-point-of-admission.md) | Shares, retries and deadlines are in the core, and lasting overload is shed. |
| 60 | [A write takes three hops](decisions/060-three-hops.md) | Followers count early commits themselves, and a read waits for the most that any can have counted. Undone by 68, and built again in 117. |
| 61 | [Smaller changes to the hot path](decisions/061-smaller-changes-to-the-hot-path.md) | Small messages share a write, batches have about 200 entries, and the write path has short time slices. |
| 62 | [The collector is paced by its debt](decisions/062-collection-debt.md) | It keeps up with 40,000 overwrites/s, and slows the clients only if they outrun it. |
| 63 | [Small blob files are merged as garbage is collected](decisions/063-merging-blob-files.md) | A state has at most one blob file for each 16 MiB, and padding counts as garbage. |
| 64 | [A bad value is fetched from a peer](decisions/064-repair-by-value.md) | The store repairs single values by id, and a key without a good copy fails alone. |
| 65 | [A state is transferred by value](decisions/065-catch-up-by-value.md) | A node fetches only the values that it lacks, from several donors, and takes the tables last. Backups do the same. |
| 66 | [2 TB is tested on real rows over sparse values](decisions/066-testing-two-terabytes.md) | A generator builds such a state in 18 GB. It found a slow start and three kinds of stall. |
| 67 | [Background I/O has a fixed rate](decisions/067-a-fixed-background-rate.md) | No run showed a gain from the throttle's feedback loop, so it was removed. Superseded by 125. |
| 68 | [One way to commit](decisions/068-one-way-to-commit.md) | Early commits are removed. A strict write commits only on a majority of ack marks. |
| 69 | [Rescue what can be read](decisions/069-rescue-what-can-be-read.md) | `recover` reads damaged tables itself, keeps every readable row, and names the spans of keys that may be wrong. |
| 70 | [No quorum rests on one rebooted disk](decisions/070-unconfirmed-voters.md) | A majority that needs a voter which has rebooted needs one voter more. |
| 71 | [A disk keeps its id only at its own address](decisions/071-an-id-is-bound-to-its-address.md) | Elsewhere it takes a new id, which replaces the guesses about staging clusters. |
| 72 | [A runtime directory's word is a lease, and the operator's word names a process](decisions/072-a-runtime-directory-gives-a-lease.md) | A runtime directory confirms a voter for five minutes, and `tidemark vouch` confirms a running one. |
| 73 | [One outsider's word is not enough](decisions/073-one-outsider-is-not-enough.md) | A membership needs two outsiders that agree, or a name that the operator has listed. |
| 74 | [In the adapters, an accepted loss begins a new cluster](decisions/074-adapters-new-cluster.md) | The outlines and the host's required calls are gone. |
| 75 | [Test the last write with faults of whole flushes](decisions/075-log-faults-of-whole-flushes.md) | Designs with one flush pass flipped bits, and fail these. |
| 76 | [Settings and tools that are safe as people really use them](decisions/076-safe-settings-and-tools.md) | Plain text, variables, cgroups, locks and balancers. |
| 77 | [One migration knows the older formats](decisions/077-one-migration.md) | The rest of the store knows no value that has only a CRC. |
| 78 | [Tables say whose they are](decisions/078-tables-say-whose-they-are.md) | Each table's properties name its cluster. |
| 79 | [One function says what an entry writes, and a row belongs to a table](decisions/079-one-way-to-apply.md) | The store, a mend, a rescue and the simulator share `writes_of`. |
| 80 | [An entry has a head and a body](decisions/080-an-entry-has-a-head-and-a-body.md) | The link covers a small head, which names long values by offset and hash. |
| 81 | [The wire has its own types, and the cluster has a version](decisions/081-wire-types-and-the-cluster-version.md) | The cluster's version chooses the formats that a node writes. |
| 82 | [Commands and chores, proved by `Compact`](decisions/082-commands-and-chores.md) | Each kind of request has a file, and a chore only advises. |
| 83 | [How a member is dialled, and when a leader counts as dead](decisions/083-dialling-and-dead-leaders.md) | A leader is dead only if it has hung up and cannot be dialled again. |
| 84 | [Accept any `:authority` by overwriting it](decisions/084-any-authority.md) | Clients that send a malformed one can connect. |
| 85 | [Readiness, stopping, and the catch-up that writes wait for](decisions/085-readiness-and-stopping.md) | A node is ready once it is level, and drains before it stops. |
| 86 | [A new disk passes calls to the leader](decisions/086-a-new-disk-passes-calls-on.md) | It answers nothing from its own state. |
| 87 | [Leases, their deadlines and their clock are rows](decisions/087-leases-are-rows.md) | A new leader loads nothing, and no lease ends early. |
| 89 | [Measuring what users have](decisions/089-measuring-what-users-have.md) | A disk for each node, continuous arrivals in the floor, and PostgreSQL as a peer. |
| 90 | [The roofline of the main job](decisions/090-the-roofline.md) | What the hardware forces, in latency and in rate. |
| 91 | [Each fsync is one trip](decisions/091-one-trip-for-each-fsync.md) | Every segment is filled with zeroes, unless the disk cannot take them. Supersedes 50. |
| 92 | [A profile for installing](decisions/092-a-profile-for-installing.md) | `dist` optimises across crates, and developers do not wait for that. |
| 94 | [The leader's driver only orders](decisions/094-the-driver-only-orders.md) | Plain writes are evaluated and laid out before the driver sees them. The aim of 2.5 µs is not reached. |
| 95 | [A call costs nothing while it waits](decisions/095-a-waiting-call-costs-nothing.md) | A tick no longer polls every waiting call. |
| 97 | [Larger batches for the store, and one read of a sealed segment](decisions/097-larger-batches-and-one-read.md) | One read of a sealed segment stays. Larger batches raised the p99. |
| 98 | [Ranges see the recent rows](decisions/098-ranges-over-recent-rows.md) | Ordinary ranges no longer hurry the applier. |
| 100 | [Streaming old log](decisions/100-streaming-old-log.md) | Four pieces of 1 MiB are read ahead. |
| 101 | [Log or transfer, for an empty disk](decisions/101-log-or-transfer.md) | The cheaper one is chosen. |
| 103 | [History from undo records, above a floor of each node's own](decisions/103-history-from-undo-records.md) | Past reads undo the present state. |
| 104 | [Previous values are read for the watcher that wants them](decisions/104-previous-values-in-watches.md) | `prev_kv` is read from history. |
| 105 | [A busy driver polls](decisions/105-a-busy-driver-polls.md) | Of about 25 variants, polling for 300 µs gained most. |
| 106 | [The leader's hand-offs](decisions/106-the-leaders-hand-offs.md) | Prefetched batches are delivered at once. A receiver thread lost at p99, and 141 uses one at high rates. |
| 109 | [A batch is the unit](decisions/109-a-batch-is-the-unit.md) | Writes move between nodes and threads as batches of flat records. The evaluator still decodes them. |
| 113 | [Memtables of our own](decisions/113-memtables-of-our-own.md) | They are flushed. Ingestion lost, because RocksDB appends it to the live MANIFEST. |
| 114 | [Counts are kept with the tables](decisions/114-counts-with-the-tables.md) | Buckets, and a list of creations and deletions for each flush. |
| 115 | [Warm filters and larger tables](decisions/115-warm-filters-and-larger-tables.md) | Every node keeps its filters cached, and tables grow with the state. |
| 117 | [Followers count commits again](decisions/117-followers-count-commits.md) | Three hops, without early commits. The leader's copy must not count. |
| 118 | [An election says why it began](decisions/118-why-an-election-began.md) | The cause of one election without a fault is inferred, and not reproduced. |
| 121 | [The load has a client of its own](decisions/121-a-lean-load.md) | The generator was the limit above 130,000 writes/s. |
| 122 | [A node sheds when it goes on falling behind](decisions/122-overload-by-backlog.md) | Growth decides, and not latency. The target is missed where the cores are the limit. |
| 123 | [The front of a node under untuned loads](decisions/123-untuned-shapes.md) | Clients stay on a follower's driver, and `h2` stays. |
| 125 | [One scheduler for the disk](decisions/125-one-scheduler-for-the-disk.md) | Classes with floors, rates that follow the log's latency, and turns. Supersedes 67. |
| 126 | [What a disk adds to a write](decisions/126-what-a-disk-adds.md) | Fast disks add 2.5 fsyncs, and the rest is waiting for cores. A narrow disk is written ahead of the fsync. |
| 127 | [The bursts after a roll](decisions/127-bursts-after-a-roll.md) | Staggered rolls, a copy in turns and a deleter in turns were built, not shown to gain, and kept as patches. Two are taken up in 151. |
| 128 | [Verifying a backup](decisions/128-verifying-a-backup.md) | Tables are read once, and rows beside values. 415 MB/s still misses 560. |
| 129 | [A return fetches the rows that changed](decisions/129-a-return-fetches-changed-rows.md) | Rows by revision, hashes of ranges and sketches won against a journal of keys. |
| 130 | [The rate of a rebuild and of a backup](decisions/130-the-rate-of-a-copy.md) | Six files are copied at once. |
| 131 | [Old log still comes from the leader alone](decisions/131-old-log-comes-from-the-leader.md) | The receiver is the limit, so streaming from followers was not built. It was in 147. |
| 133 | [Passes over the log, each with an index of its watchers](decisions/133-passes-and-an-index-of-the-watchers.md) | Live and late watchers have one mechanism, and nothing queues. |
| 134 | [A range of over 32 MiB is read twice, in pieces](decisions/134-long-ranges-in-pieces.md) | Kubernetes can fill its caches with large objects. |
| 137 | [No thread of a write sleeps](decisions/137-no-thread-of-a-write-sleeps.md) | Five changes that gain little alone halve the median on tmpfs together. They lose on a crowded machine. |
| 138 | [What is left in a write](decisions/138-what-is-left-in-a-write.md) | The tail is in the log. Nine further variants gain nothing. |
| 139 | [A relay that does not sleep](decisions/139-a-relay-that-does-not-sleep.md) | A fifth of the latency between zones was our instrument. |
| 141 | [A driver near its limit touches no socket](decisions/141-a-receiver-by-load.md) | From 80,000 writes/s on, other threads read and write the leader's peer connections. |
| 142 | [What was left of flat batches, and the roofline](decisions/142-what-is-left-of-flat-batches.md) | One encoding for all followers lost, and three parts were not built. |
| 143 | [Overload when CPU is the limit, and floods of reads](decisions/143-overload-when-cpu-is-the-limit.md) | Four faults had kept nodes from shedding. Reads are shed too. |
| 144 | [Workers do not poll while their node sheds](decisions/144-no-polling-while-shedding.md) | The feared loss of capacity was not there, but polling slowed the admitted writes of an overload. |
| 145 | [Read checks ride with other messages](decisions/145-read-checks-ride.md) | They wait up to 0.25 ms for another write to their peer. No rule changes. |
| 146 | [A lifeline to the leader](decisions/146-a-lifeline-to-the-leader.md) | Most of the pause after a kill was the freeing of the leader's memory. |
| 147 | [Old log from a follower](decisions/147-old-log-from-a-follower.md) | It was built, lost, and is kept as a patch. |
| 150 | [What upkeep adds to a write](decisions/150-what-upkeep-adds.md) | A catch-up held up the sender, and a rebuild took cores. Background work yields to commits. |
| 151 | [Staggered rolls, and the deleter in turns](decisions/151-staggered-rolls.md) | Two patches of 127 are taken up. The first halved the p99 on narrow volumes, in one run. |
| 154 | [A return compares only the keys that were written](decisions/154-a-return-skips-unwritten-rows.md) | It takes 5 s and not 29 with 118 million rows, and finds no damage among the others. |
| 155 | [A backup is verified during its copy](decisions/155-verifying-during-the-copy.md) | The gain is not shown beyond the noise, and 560 MB/s is still missed. |
| 156 | [A killed leader with full caches](decisions/156-a-killed-leader-with-full-caches.md) | A second process that holds the memory was built too, and is kept as a patch. 146 has the chosen design. |
| 158 | [A large delete hides its keys, and a chore sweeps them](decisions/158-hide-and-sweep.md) | Deletes and compares of any size are atomic. Watchers read those events from history. |
| 159 | [Scans jump over what large deletes have emptied](decisions/159-holes.md) | The store remembers those spans. A page beside retention still misses 10 ms. |
| 160 | [Blocks grow with what their keys share](decisions/160-long-keys.md) | Keys of 16 KiB stay within the memory limit. |
| 161 | [Rights are checked where a request is evaluated](decisions/161-rights-are-checked-where-a-request-is-evaluated.md) | The policy is part of every view, and a token is an HMAC under the password's hash. |
| 164 | [JSON is translated to gRPC calls](decisions/164-json-is-translated-to-grpc.md) | They cross a connection in memory, so no limit or right has a second copy. |
| 165 | [Locks, elections and `HashKV` add nothing to the state](decisions/165-locks-and-hashes-need-no-state.md) | Locks are transactions on etcd's layout of keys, and a hash reads the node's own state. |
| 166 | [Metrics that a write does not pay for](decisions/166-metrics-that-a-write-does-not-pay-for.md) | A write makes no more atomic additions than before. |
| 169 | [A slow fsync waits for a core](decisions/169-what-a-slow-fsync-waits-for.md) | The log is unchanged. Overlapping flushes gain 0.3 ms at the median and nothing at p99. |
| 173 | [Background work offers its core](decisions/173-upkeep-gives-way.md) | The tail during upkeep is waits for a core. Yielding to commits does gain, and two changes to old log do not. |
| 174 | [The applier's backlog is read one batch ahead](decisions/174-reading-ahead-of-the-applier.md) | A slow return is one with an old snapshot. |
| 177 | [Logins take turns, and the least suspect goes first](decisions/177-a-queue-for-logins.md) | A flood of wrong passwords waits behind everybody else, and takes a twentieth of a core. |
| 178 | [After a rush of calls, two client threads stay and nap](decisions/178-a-rush-of-calls.md) | Bursts and heavy reads gain on one machine, and still miss the budget on the other. Reno gains nothing over BBR. |
| 181 | [A record is evaluated in place](decisions/181-a-record-is-evaluated-in-place.md) | A plain write is never decoded into owned messages, and its evaluation uses an arena. |
| 184 | [An old program refuses one membership](decisions/184-rolling-upgrades.md) | Upgrades roll, and can go back until the operator finishes them. |
| 185 | [Three rules that no model had seen](decisions/185-three-rules-and-the-models.md) | Skips have a model. Invitations were covered, and recalled batches are outside the models. |
| 191 | [No compile flags](decisions/191-no-compile-flags.md) | RocksDB takes its checksums with our code, so an install from git is as fast as one from a path. |
| 192 | [Moving from etcd](decisions/192-moving-from-etcd.md) | `tidemark import` is a client of both, and refuses to reuse revisions. |
| 190 | [A short manual](decisions/190-a-short-manual.md) | The manual says what users see, comments say how it works, and old figures are in the journal. |
| 193 | [Comparing stored rows](decisions/193-comparing-stored-rows.md) | Members compare the rows themselves, at any indexes, and an operator settles a difference. |
| 200 | [Evidence makes a node wait](decisions/200-evidence-makes-a-node-wait.md) | No time limit ends a wait that has evidence of a loss. |
| 210 | [Refuse missing spans](decisions/210-refuse-missing-spans.md) | A rescued cluster reads no key whose row may be lost, until the operator releases it. |
| 220 | [Who may delete a contender's key](decisions/220-who-may-delete-a-contenders-key.md) | Only a call that can prove that nobody has won with it. |
| 230 | [Rows store verifiers](decisions/230-rows-store-verifiers.md) | What is stored of a new password makes no token. |
| 240 | [Unconfirmed members under raft-rs](decisions/240-unconfirmed-members-under-raft-rs.md) | No quorum rests on one rebooted disk. |
| 250 | [A log grows without a leader](decisions/250-a-log-grows-without-a-leader.md) | Only a sound log does, from a longer one that cannot be elected. |
| 251 | [The commit in the ack mark](decisions/251-the-commit-in-the-ack-mark.md) | A crash no longer makes a node forget seconds of commits. |
| 255 | [A pool for each kind of clients memory](decisions/255-a-pool-for-each-kind-of-clients-memory.md) | Memory is reserved before it is used. |
| 260 | [A round counts its work](decisions/260-a-round-counts-its-work.md) | A round has a bound on its work. |
| 265 | [A recovery reprieves leases](decisions/265-a-recovery-reprieves-leases.md) | Undone: it gave a lock two holders. |
| 270 | [A large lease hides its keys](decisions/270-a-large-lease-hides-its-keys.md) | One small entry hides all its keys. |
| 275 | [A floor for catching up](decisions/275-a-floor-for-catching-up.md) | Undone: it stopped deletes in a full cluster. |
| 285 | [A node takes back its own tail](decisions/285-a-node-takes-back-its-own-tail.md) | Whole or not at all, with no new rule of voting. |
| 286 | [A recovery keeps every expiry](decisions/286-a-recovery-keeps-every-expiry.md) | One disk has two histories, which need opposite outcomes. |
| 287 | [A gate for openraft's network](decisions/287-a-gate-for-openrafts-network.md) | A rebooted member asks the others what it may have forgotten. |
| 300 | [Under the adapters, a move raises the term](decisions/300-a-move-raises-the-term.md) | The original sees that term, and counts as rebooted. |
| 350 | [A machine remembers its cluster](decisions/350-a-machine-remembers-its-cluster.md) | A record outside the volume exposes a founder's first snapshot, a test cluster's call and a missing volume. |
| 351 | [A vouch covers the members that it meets](decisions/351-a-vouch-covers-the-members-that-it-meets.md) | A later one needs a second opinion on the clock. The restored relaxed leader is in 412. |
| 325 | [A restarted openraft member takes part on probation](decisions/325-a-restarted-openraft-member-is-on-probation.md) | It needs no answer until it meets the term of a move. |
| 370 | [A seed refuses what it cannot know](decisions/370-a-seed-refuses-what-it-cannot-know.md) | Keys, leases and users are in quarantine until the operator releases them. |
| 371 | [A successor's revisions count from its lineage's creation](decisions/371-revisions-count-from-the-lineages-creation.md) | They keep to 14 digits for three years. |
| 340 | [The log drops nothing that is unchecked](decisions/340-the-log-drops-nothing-unchecked.md) | The recheck has no exception, and keeps ahead of the writes. |
| 341 | [A write carries its own hash](decisions/341-a-write-carries-its-own-hash.md) | Entry format 6 costs 8 bytes and about 10 ns a pass. |
| 342 | [No bytes are believed on one word](decisions/342-no-bytes-on-one-word.md) | A value without a hash needs two members. |
| 343 | [Bytes that nothing can prove](decisions/343-bytes-that-nothing-can-prove.md) | Bad memory, an old CRC and an unmounted volume each have a twin run. |
| 380 | [A node pings its client before it replaces a candidate's value](decisions/380-asking-the-client.md) | The answer follows any earlier cancellation. |
| 381 | [etcd's proxy is known by a header that it omits](decisions/381-the-proxy-omits-a-header.md) | It cannot watch while users are on. |
| 382 | [A password whose hash was ever stored needs a new salt](decisions/382-old-hashes-admit-nobody.md) | Old files and backups admit nobody. |
| 330 | [Version 0.1 no longer runs beside this one](decisions/330-version-0-1-no-longer-runs-beside-us.md) | One full stop and a comparison of all rows end six losses and wrong answers. |
| 331 | [What an unreconciled state costs](decisions/331-what-an-unreconciled-state-costs.md) | A list in pages scans once, and a return keeps no state that a majority has had. |
| 410 | [2 TB is tested on a state that is computed when it is read](decisions/410-a-computed-state.md) | Old tables and values are made up over FUSE, and the load keeps the size level. |
| 420 | [Batches are ordered where they lie](decisions/420-batches-are-ordered-where-they-lie.md) | The leader's driver copies no entry, and answers lost claims together. It takes 4.7 µs a write, against a target of 2.5. |
| 421 | [Forwarded writes are not paced](decisions/421-pacing-forwarded-writes.md) | It saves the nodes no CPU. |
| 422 | [The zeroes keep up with a surge](decisions/422-zeroes-that-keep-up.md) | A disk's latency had limited them to less than 100,000 writes/s need. |
| 520 | [The ack mark goes ahead of the next batch](decisions/520-the-ack-mark-goes-ahead.md) | It needs no new format. Direct writes and more flushes in flight gain too little, and even one fsync would miss the target. |
| 521 | [The zeroes outlast an overload](decisions/521-zeroes-outlast-an-overload.md) | They judge the disk by their quickest piece. The emulated disks had slowed to 25 MB/s on busy cores. |
| 450 | [Garbage is collected in rounds, past the page cache](decisions/450-collecting-in-rounds.md) | Three times the rate for half the CPU time, and a pace that settles. |
| 451 | [A cold value opens no file, but still takes three reads](decisions/451-a-cold-value.md) | Six designs for two reads, and what each would cost. `HashKV` has a limit. |
| 452 | [Upkeep has one piece on its way to the disk](decisions/452-one-piece-at-a-time.md) | Three writers sent a megabyte at once. A rebuild's tail is not the disk's. |
| 460 | [A read is first tried without waiting](decisions/460-reads-that-do-not-wait.md) | A mode of the thread, in which a miss starts the disk's read. io_uring gained nothing over advice. |
| 461 | [Filters by level, in a cache that grows to hold them](decisions/461-filters-and-their-memory.md) | RocksDB finds a key new in 13 µs, and 0.8% of such keys read the disk. |
| 462 | [What is still slow at 2 TB](decisions/462-what-is-slow-at-two-terabytes.md) | A cold start refuses nothing, but the p99 is 2.5 to 4 times a small state's, and worse than before at half the peak. |
| 500 | [A large state looks keys up without RocksDB](decisions/500-resident-tables.md) | RocksDB took 50 of the 80 µs that the leader spent on a write's rows. With filters and indexes in plain arrays, that part takes 17. |
| 501 | [The bed can store its rows](decisions/501-a-bed-that-stores-its-rows.md) | With 48 GB of memory it takes 37 µs for each write instead of 132. |
| 502 | [Misses wait in line](decisions/502-misses-wait-in-line.md) | Compaction had slowed the lone node, and not the second pool. A new key takes 14 µs and a miss 47. The budget at 2 TB is still missed. |
| 510 | [A return still proves every row](decisions/510-a-return-at-two-terabytes.md) | 120 million keys take 29 s. Three minutes for 2 TB are not met, and RocksDB's iterator is most of the rest. |
| 511 | [The tail of a catch-up is not its rate](decisions/511-the-tail-of-a-catch-up.md) | Six designs gained nothing, with a third of the cores idle. The cause is still unknown. |
| 512 | [A large base outruns the writes](decisions/512-a-base-that-ends.md) | It goes on after a failure, but not after a restart. |
| 620 | [A return merges its own tables, and reads its slots meanwhile](decisions/620-a-return-merges-its-tables.md) | The receiver's merge takes a quarter of the time of RocksDB's iterator. A return of 2 TB ends in 372 s, which is twice the target. |
| 640 | [Values that are read stay in the page cache](decisions/640-values-that-are-read-stay-cached.md) | The p99 beside 20,000 scans a second falls from over 100 ms to 12 to 15. |
| 411 | [The archive: runs of entries under a chain of manifests](decisions/411-the-archives-design.md) | A design, not yet built. |
| 411 | [The archive: runs of entries under a chain of manifests](decisions/411-the-archives-design.md) | The design. 480 corrects it. |
| 480 | [The archive as built](decisions/480-the-archive-as-built.md) | A writer learns only by looking, members take over by patience, and deleting needs no clock. |
| 481 | [The archive's speed](decisions/481-the-archives-speed.md) | Its lag and cost at 40,000 writes/s, and the rates of a base, a restore and a replay. |
| 290 | [A guest writes only to win](decisions/290-a-guest-writes-only-to-win.md) | Undone: elections published values that their candidates had replaced. |
| 295 | [A watcher searches the sweep](decisions/295-a-watcher-searches-the-sweep.md) | The log shows whether a large lease had any of a watcher's keys. |
| 470 | [A backup's objects lie behind the disk's interface](decisions/470-objects-lie-behind-the-disk.md) | A base leaves the machine as it is fetched, and every restore is a fetch. |
| 471 | [What the builders of a state share, and what they do not](decisions/471-what-the-builders-of-states-share.md) | Three builders remain. Uniting their parts fixed bugs, but saved no lines. |
| 400 | [The steps of `make test` run side by side](decisions/400-the-steps-of-make-test.md) | One queue of tests, a test for each mutant, and a share of the CPU for each cluster. |
| 430 | [Reads are served where their connections are](decisions/430-reads-leave-the-driver.md) | One barrier passes through the core for many reads. Writes beside heavy reads gain a sixth, and the target is missed. |
| 431 | [One layout of threads measured worse](decisions/431-the-layout-of-threads.md) | So did one rule of busy time. The thresholds and the polling stay. |
| 530 | [A barrier names its keys](decisions/530-a-barrier-names-its-keys.md) | Sorted runs cost each node for every entry, and had slowed the main job. Heavy reads still miss their target. |
| 531 | [A call stays dear, and the layout stays](decisions/531-what-a-call-costs.md) | LTO, huge pages, pinning and a dozen layouts. Saturated client threads grow to eight. |
| 532 | [A pool has many threads only for jobs that sleep](decisions/532-threads-for-jobs-that-sleep.md) | Scans and batches that only computed had woken 32. |
| 440 | [The load has surges, hot keys, lost claims and sales of any size](decisions/440-loads-of-any-shape.md) | Each unit of a capacity is checked. |
| 441 | [A stream carries many requests in a message](decisions/441-the-batched-stream.md) | It saves a fifth to a third of the CPU time, and misses 200,000 writes/s. The leader is not the best node at the peak. |
| 442 | [`Add` fails the whole request when it is out of bounds](decisions/442-add.md) | 40,000 sales a second from one key, where swaps made 80. |
| 540 | [A batch does not become one entry](decisions/540-a-batch-is-not-one-entry.md) | It would save a hundredth. A write's CPU time thread by thread, its floor, and a tail that is waiting for cores. |
| 541 | [The applier borrows an entry's bytes](decisions/541-the-applier-borrows.md) | With AVX2, it saves about 2 µs of 110. A faster merge wins only on hashed keys. |
| 542 | [The leader keeps one sender](decisions/542-one-sender.md) | Neither vectored writes nor a thread for each follower gained. |
| 543 | [Refusals travel together, with a commit](decisions/543-refusals-travel-together.md) | A sold-out capacity kept its followers from serving serializable reads. |
| 490 | [Many groups share one stream, and their votes have a second log](decisions/490-many-groups-on-one-log.md) | Summaries in turn replace checkpoints, and a loss gives each group a mark. |
| 491 | [A lease that has lapsed stops the log](decisions/491-a-lapsed-lease-stops-the-log.md) | A frozen original stops when it wakes. |
| 492 | [Catch-up reads run three pieces ahead](decisions/492-catch-up-reads.md) | 480 became 1,070 MB/s. Near the disk's limit, appends suffer. |
| 493 | [What a group's append costs](decisions/493-what-a-groups-append-costs.md) | Batches reach twice raft-engine's rate. Single calls only match it. |
| 580 | [The last three rows](decisions/580-the-last-three-rows.md) | Members tell each other how far they have met. A relaxed leader reports its unshared proposals. A seed counts from 1970 only when told. |
| 550 | [A standby believes nothing until its source's log has met its own](decisions/550-standbys.md) | No driver knows of standbys, and staleness is the age of a question. |
| 551 | [What standbys cost](decisions/551-what-standbys-cost.md) | One feed for 100, which idle at 0.003 cores each. A relaxed cluster's reads wait 90 ms there. |
| 560 | [A promotion: a last entry that names its successor, and pledges](decisions/560-promotion.md) | A planned successor goes on with the same log, and a forced one is a seed on every voter. |
| 600 | [A standby's key keeps its name](decisions/600-a-standbys-key-keeps-its-name.md) | Members accept an admitted key only under the names that it was admitted for, so a promotion needs no exception. |
| 390 | [Under the adapters, a member sits out a lease](decisions/390-the-adapters-sit-out-a-lease.md) | One rule replaces announced moves, probation and the questions to learners. |
| 391 | [An accepted loss waits for the old members](decisions/391-an-accepted-loss-waits-for-the-old-members.md) | Only the operator can say that one is dead. |
| 392 | [The adapters compare histories](decisions/392-the-adapters-compare-histories.md) | The last holder of an entry stops, and keeps it. |
| 360 | [A checkpoint must descend from the state](decisions/360-a-checkpoint-must-descend-from-the-state.md) | Landmarks and rows show a fork that every log has trimmed. |
| 361 | [A successor proves itself by a secret](decisions/361-a-successor-proves-itself-by-a-secret.md) | Old nodes halt although it has another authority. |
| 362 | [An empty disk wants a name](decisions/362-an-empty-disk-wants-a-name.md) | It takes a shared certificate only under the name in it. |
| 363 | [Round samples](decisions/363-round-samples.md) | A few hashes show a short fork after any absence. |
| 412 | [The last losses](decisions/412-the-last-losses.md) | A relaxed leader gives up what only it holds. Round samples are in. What the second recovery would need. |
| 570 | [The log writes ahead only early in a sync](decisions/570-few-requests-a-second.md) | Volumes of 100 IOPS keep their leader. |
| 630 | [No arrangement of the leader's readers gains at 2 TB](decisions/630-the-leaders-readers-are-not-the-limit.md) | 21 variants of pools, priorities, polling and placement. A cheaper search would save 7% of their CPU time. |
| 631 | [Leadership stops going round](decisions/631-leadership-stops-going-round.md) | From the third starved leader in a row on, each stays twice as long. |
| 610 | [The tail under collection is partly the bed's](decisions/610-the-tail-under-collection.md) | One thread did all the work of the emulated disk. Two changes to the product gained nothing. |
| 571 | [`Snapshot` streams a base, and `MemberUpdate` is a removal and an addition](decisions/571-snapshot-and-member-update.md) | Neither adds a way to build a state or to keep a vote. |
| 572 | [A preferred follower bids, and zones are only labels](decisions/572-zones-and-leader-priority.md) | Elections know nothing of priorities. A preferred node that gave way rests. |
| 650 | [The longest wait at the peak is a lookup](decisions/650-the-longest-wait-at-the-peak.md) | Each hand-off at 100,000 writes/s. Small states become resident, which saves 4 µs a write. No other layout of threads won. |
| 660 | [One account of the last room on a disk](decisions/660-one-account-of-the-last-room.md) | Entries wait outside the log, and a refused write measures a quota. Supersedes 275. |
| 661 | [A ballast for the shared log](decisions/661-a-ballast-for-the-shared-log.md) | A preallocated file becomes the next segment, so a full disk can be trimmed. |
| 680 | [`top` reads a sample that is always taken](decisions/680-top.md) | Kept only as a patch. A reservoir of 1,024 requests for each 10 s, which the command adds up. |
| 700 | [One copy of a disk counts, also while both run](decisions/700-one-copy-of-a-disk-counts.md) | Crash vectors, and a lease that ends after five minutes without a majority. |
| 701 | [The machine's record and the archive rule logs out](decisions/701-commits-that-are-known-outside.md) | No log is elected that lacks a commit which either knows. |
| 702 | [One byte of each entry's hash, while a member is away](decisions/702-a-byte-of-each-hash.md) | It narrows the short fork, and does not close it. |
| 720 | [A node reaches its files through the directories that it examined](decisions/720-anchored-directories.md) | A late mount restarts the node, and is never erased. |
| 740 | [A forced promotion does nothing final before its successor serves](decisions/740-a-promotion-is-one-state-machine.md) | One gate, and a reservation that halts nobody. |
| 760 | [The archive believes only what its store has shown](decisions/760-the-archive-believes-only-its-store.md) | Each create and deletion rereads its manifest, and bases reread what they share. |
| 780 | [A lock's call writes only over what it has read](decisions/780-a-lock-writes-only-what-it-has-read.md) | A read, a ping and a conditional write, decided in the core. |
| 781 | [Three weaknesses of rights that stay](decisions/781-what-a-node-cannot-know-of-rights.md) | What was weighed for each. |

## Run logs

These record measurements and test runs in the order in which they were made, the bad ones too.

| Log | What it holds |
|---|---|
| [The baseline](runs/baseline.md) | Each build against the first complete one. |
| [Tidemark and etcd on five machines](runs/five-machines.md) | Tidemark, etcd and the floor on five machines. |
| [The scenarios at size](runs/scale-runs.md) | Catch-up, transfer, restart and trimming at size. |
| [What the simulator found](runs/sim-bugs-found.md) | The bugs that the simulator found. |
| [What the fault runner found](runs/faults-bugs-found.md) | The bugs that the fault runner found. |
| [Tests that were wrong](runs/tests-that-were-wrong.md) | Each test that was replaced, why, and who checked it. |
| [Where the tests spare the system](runs/what-tests-spare.md) | What the tests leave out that an operator or a client could do. |
| [The fault checks](runs/fault-checks.md) | Every check of the promises on real processes, the failed ones too. |
| [Tests that were run without their fixes](runs/tests-without-their-fixes.md) | Whether tests that had only been seen to pass can fail. |
| [Soaks of the simulator](runs/sim-soaks.md) | Long runs, and how many seeds catch each mutant. |
| [The benchmarks at `15d1cc7`](runs/benchmark-runs.md) | The sweep against etcd, and each short scenario. |
| [The large scenarios at `15d1cc7`](runs/scale-summary.md) | Restart, trimming, catch-up and a large state, with their plots. |
| [Two failures of the harness](runs/flaky-harness.md) | Test failures that the harness caused, and their fixes. |
| [The main job before and after the restructure](runs/restructure-speed.md) | Eight runs in turn on a busy host. |
| [An outside check of the safety fixes](runs/check-of-the-safety-fixes.md) | Six holes that the developers' own tests had missed. |
| [An outside check of the work on speed and failover](runs/check-of-speed-and-failover.md) | No promise was broken. One bug in `recover` was left open, and has since been fixed. |
| [The main job at `94142aa`, against `47201f2`](runs/main-job-against-47201f2.md) | Reads and failover are faster, and writes are slower. |
| [An outside check of recovery by seeds](runs/check-of-recovery-by-seeds.md) | No promise of the data was broken. `init` once reported a refusal after it had created a cluster. |
| [An outside check of the hot path](runs/check-of-the-hot-path.md) | No answer was wrong. The repair of values lost one, and floods of clients stalled writes. Those are fixed. In the repeat, the fault runner failed in two ways on full machines, and both are open. |
| [The main job at `7bcb26fd`, against `84ff2b0`](runs/main-job-against-84ff2b0.md) | The rebuilt hot path takes less CPU, and misses most of its targets. |
| [Sparse states of up to 2 TB](runs/sparse-state.md) | Starts and memory meet their targets. The machines were too noisy to judge stalls of 10 ms. |
| [A return to a sparse state at 40,000 writes/s](runs/return-to-a-sparse-state.md) | It ends at 2 TB with small values. With `harbor`'s, states over 250 GB needed more disk than we had. |
| [The loss of a leader on a starved machine, a restart, and the peak load](runs/starved-leader-loss-and-restart.md) | No wrong answer. Three clusters on one or two cores still fail writes through a change of leader. `make faults-peak` did not fit in 37 GiB. |
| [What the fixes after `e089171` cost in latency](runs/cost-of-one-way-to-commit.md) | At 40,000 writes/s the p99 rose from 4.9 to 6.9 ms. |
| [The outside check at `6855de0`](runs/outside-check-6855de0.md) | No wrong answer and no lost write. On a starved machine, four runs of the fault runner did not serve in time. |
| [The outside check at `802d130`](runs/outside-check-802d130.md) | No wrong answer and no lost write. The fault runner met the open bug of shedding, and a bug of its own. |
| [The outside check at `318923d`](runs/outside-check-318923d.md) | No wrong answer and no lost write. It found a stuck election, a needless restart, and an overload that did not end on very slow disks. |
| [The outside check at `363cf64`](runs/outside-check-363cf64.md) | No random run lost a write or gave a wrong answer. Cases that were aimed at old and moved disks found four causes of lost writes. |
| [The outside check at `184aefb`](runs/outside-check-184aefb.md) | Every run passed, and so did `make faults`. A review found a read error that passed for a missing value. |
| [The outside check at `95b3372`](runs/outside-check-95b3372.md) | No random run lost a write or gave a wrong answer. One simulator seed and one case's set-up failed, both through the tests. |
| [The outside check at `aaf51c1`](runs/outside-check-aaf51c1.md) | No random run lost a write or gave a wrong answer. A staging cluster on adopted copies did both. |
| [The outside check at `1a1f2cf`](runs/outside-check-1a1f2cf.md) | No random run lost a write or gave a wrong answer. In a recovered cluster, one flipped bit kept a node from starting. Three simulator seeds failed, one on a known bug. |
| [The outside check at `8f9fc7a`](runs/outside-check-8f9fc7a.md) | No new bug. No random run lost a write or gave a wrong answer, and the 13 cases of open bugs still fail. |
| [The large runs at `8f9fc7a`](runs/large-runs-at-8f9fc7a.md) | The fleet and the peak load kept every promise. The restart behind 50 GB ran out of disk. |
| [Changed tests after the fixes of losses](runs/changed-tests-after-the-loss-fixes.md) | Whether each changed test is as strict as before. |
| [The store's first mutants](runs/store-mutants.md) | What the seeded test of the store catches. |
| [Changed tests for addresses and readiness](runs/changed-tests-for-addresses-and-readiness.md) | Whether each changed test is as strict as before. |
| [Each step on the write path, alone](runs/each-step-alone.md) | Undecoded forwards gain most. Larger batches lost. |
| [Batches, memtables, three hops and the scheduler, each alone](runs/batches-hops-and-the-scheduler-alone.md) | Capacity nearly doubles, the p99 hardly moves, and the scheduler gains on separate disks. |
| [Two failures after a large merge, and whether either was a regression](runs/two-failures-after-the-merge.md) | Neither was a regression. |
| [Changed tests for leases, history and entry version 5](runs/changed-tests-for-leases-and-history.md) | Whether each changed test is as strict as before. |
| [The main job at `03aa6f9`, against `6aff338` and PostgreSQL](runs/main-job-against-6aff338.md) | Each kind of disk, beside PostgreSQL and the floor. |
| [The main job at `d6a16e4`, against `6aff338` and PostgreSQL](runs/main-job-at-d6a16e4.md) | The same, with the highest rates and the loss of a leader. |
| [The main job at `9d264df`, against `6aff338` and PostgreSQL](runs/main-job-at-9d264df.md) | The same, with faults, deletes, and polling switched off. |
| [The main job of version 0.1](runs/main-job-at-e9cc2c4.md) | Beside `6aff338`, the baseline, PostgreSQL and etcd, on quiet and busy hosts, with each miss's distance from the roofline. |
| [Version 0.2 on a busy host](runs/version-0.2.md) | Beside `5eeee02e`, the baseline, PostgreSQL and etcd. It keeps up with 100,000/s and a surge where the last release does not. |
| [The outside check at `03aa6f9`](runs/outside-check-03aa6f9.md) | No random run broke a promise. Two cases failed, probably both through their set-ups, and one unit test has become weaker. |
| [What the builds with one fsync missed](runs/misses-with-one-fsync.md) | Failover, bursts, hostile clients, overload and five VMs, before decision 68. |
| [Kubernetes on five nodes](runs/kubernetes.md) | A real control plane through faults, beside etcd. |
| [Leases, watches and Kubernetes at `d7a400b7`](runs/leases-watches-and-kubernetes-at-d7a400b.md) | 3 million leases and 100,000 watches meet their targets. The writes beside them have a p99 of 7 ms. |
| [Changed tests for three hops, batches and memtables](runs/changed-tests-for-three-hops.md) | One timing had been relaxed to get a pass, and is restored. One test of overload is milder by design. |
| [An attempt to break the store at `62d89a7`](runs/check-of-the-store-at-62d89a7b.md) | No wrong row, count or past read. Deletes filled a nearly full disk with their history. |
| [An attempt to break three hops, batches, overload and watches](runs/attack-on-three-hops-and-batches.md) | No lost write or wrong answer. Two lesser bugs are fixed. Two fault runs on a starved machine refused writes. |
| [The outside check at `62d89a7`](runs/outside-check-62d89a7.md) | No random run lost a write or gave a wrong answer. A resumed backup dropped a last copy, and a node passed a small memory limit. Both are fixed. |
| [The outside check at `d6a16e4`](runs/outside-check-d6a16e4.md) | No random run lost a write or gave a wrong answer. One case failed, because its own clients read too slowly. Two fault runs that had failed on a starved machine passed on a quieter one. |
| [Filled segments and the scheduler on six machines](runs/six-machines.md) | Filling cuts an fsync to a third, but the hosts were too busy to show either gain in a write. No write was refused through a rebuild and two power cuts. |
| [The highest rates, and three times those](runs/the-highest-rates-and-overload.md) | Each change alone at 250,000 writes/s, and floods of writes and of reads. |
| [Changed tests for users, large deletes and distant members](runs/changed-tests-for-users-and-deletes.md) | Whether each changed test is as strict as before. Several were not, and are tightened. |
| [An attack on returns, backups and rescues](runs/attack-on-returns-and-rescues.md) | Long keys kept a node from returning, and a rescue had three bugs. Two are still partly open. |
| [The promises of version 0.1](runs/review-of-the-promises-of-version-0.1.md) | Where its documents contradicted each other, or had dropped a promise. |
| [Changed tests after version 0.1](runs/changed-tests-after-version-0.1.md) | A second reader's verdicts, and the repairs that are left. |
| [Accounts of version 0.1](accounts-of-version-0.1.md) | What became of each admitted fault, each lead, and each contradiction in the manual. |
| [A second set of testers](runs/a-second-set-of-testers.md) | Their finds, the fixes that were undone, and what is still unchecked. |
| [A third set of testers](runs/a-third-set-of-testers.md) | Their finds, the regressions that stay, and the tests that became weaker. |
| [A fourth set of testers](runs/a-fourth-set-of-testers.md) | Their finds, and the remedies that were tried |
| [A fifth set of testers](runs/a-fifth-set-of-testers.md) | Their finds, the last check, the cost, and what is left |
| [Sorting the expected failures](runs/sorting-the-expected-failures.md) | Which cases of open bugs CI runs, and why not the others. |
| [Outside cases that were made strict again](runs/outside-cases-made-strict-again.md) | Staging clusters, real waits, and the bound on a relaxed loss. |
| [Testers after version 0.1](runs/testers-after-version-0.1.md) | What they found and what held, their leads, and what has not been checked. |
| [An attempt to break invitations, lifelines and recalled batches](runs/attack-on-invitations-lifelines-and-recalls.md) | No lost write or wrong answer. Invitations panicked, and a thread swallowed signals. Both are fixed. |
| [Trying to break deletes, users, locks and JSON](runs/attacks-on-deletes-users-locks-and-json.md) | The bugs that were found, and what held. |
| [The outside check at `0cb1d87`](runs/outside-check-0cb1d87.md) | No wrong answer, and no loss beyond `possible_loss`. It met two bugs, since fixed, one wrong case and two errors under load. |
| [The outside check at `9d264df`](runs/outside-check-9d264df.md) | After those fixes: no wrong answer, no loss beyond `possible_loss`, and no new bug. One case's set-up did not work. |
| [New outside cases for version 0.1](runs/outside-cases-for-version-0.1.md) | Leases, history and rights held under faults at 40,000 writes/s. The import had two bugs, since fixed. |
| [The outside check at `e9cc2c4`](runs/outside-check-e9cc2c4.md) | The last check of version 0.1. No wrong answer, and no loss beyond `possible_loss`. `make faults-peak` did not pass: one run had no leader for 39 s on an overloaded machine, and the other outgrew its memory. |
| [The outside check at `291e7290`](runs/outside-check-291e7290.md) | The first pass for version 0.2. No loss and no wrong answer. It found a misleading refusal of `Add`, a scrub that falls behind at the peak, and four tests that were out of date. |
| [The outside check at `8fa9b2de`](runs/outside-check-8fa9b2de.md) | The last check of version 0.2. No wrong answer, and no loss beyond `possible_loss`. An interrupted recovery offered too few writes, which is fixed. A full follower can wait for room. |
| [The peak run reaches a verdict](runs/the-peak-run-reaches-a-verdict.md) | The mounted disks took the memory, and each scan or transfer lengthened the next. The run now changes clusters. |
| [The promises before version 0.1](runs/promises-before-version-0.1.md) | The list whose numbers the earlier outside checks cite. |
| [Tidemark, etcd and the floor at `84ff2b0`](runs/results-at-84ff2b0/README.md) | Latency against load, when a write waited for one fsync. |
| [What was known about scale at `9d264df`](runs/scale-at-9d264df.md) | Sparse states up to 2 TB, real ones up to 10 GB, and the arithmetic of sizing a node. |
| [What checks each promise](runs/what-checks-each-promise.md) | The test for each promise, and the gaps. |
| [The fixes after version 0.2](runs/fixes-after-version-0.2.md) | What the testers found, what was checked, and what is left to do. |
| [All features together](runs/attack-on-all-features-together.md) | No loss and no wrong answer within the promised faults. Three lesser finds. |
| [The clients and the libraries](runs/attack-on-streams-and-shared-logs.md) | The shared log lost a sale in two ways under openraft. |
| [The operator's tools between releases](runs/attack-on-the-operators-tools-between-releases.md) | Seven finds in upgrades, moves and recoveries. |
| [Late mounts, shared logs and standbys' seeds](runs/attack-on-late-mounts-and-shared-logs.md) | Four finds beside those fixes. |
| [Memory, fetches, standbys' keys and the archive's evidence](runs/attack-on-rations-keys-and-evidence.md) | Three fixes were incomplete, and two brought new faults. |
| [Late locks and recipes](runs/attack-on-late-locks-and-recipes.md) | Three finds, two of them new. |
| [The promotion's state machine](runs/attack-on-the-promotions-state-machine.md) | Three holes in the gate, and one hang. |
| [The reworked archive](runs/attack-on-the-reworked-archive.md) | Eight finds. No export by revision was wrong. |
| [The rule for two copies](runs/attack-on-the-rule-for-two-copies.md) | Two ways to sell a slot twice, and two minor hangs. |
| [The evidence outside the disks](runs/attack-on-the-evidence-outside-the-disks.md) | Three gaps in that protection, and three new waits or costs. |
| [Volumes, relayed replies and a store's certificates](runs/attack-on-volumes-replies-and-certificates.md) | Four finds, of which two are fixed. |
| [The last changes to promotions, the archive and leases](runs/attack-on-the-last-fixes-after-0.2.md) | Two regressions, and verdicts on the changed tests. |
| [What the fixes after `5ba7ec97` cost](runs/cost-of-the-fixes-after-5ba7ec97.md) | No cost showed, but only one round of four was quiet. |
| [The model's searches](runs/model-searches.md) | The states that each visited, and the rules that no model covers. |
| [The log's figures, run by run](runs/the-logs-figures.md) | Every run behind the medians in the manual. |
| [An attack on fetched states and the challenge](runs/attack-on-evidence.md) | No false alarm, and no leak of the secret. One fork that was called undetectable is an open bug again. |
| [An attack on late calls, etcd's proxy and old hashes](runs/attack-on-clients.md) | A false "compacted", a lock for a dead call and a second of forged tokens, all fixed. An old proxy can keep its watches until it is restarted. |
| [An attack on fetched states and the challenge](runs/attack-on-evidence.md) | No false alarm, and no leak of the secret. One missed fork is fixed, and one that was called undetectable is an open bug again. |
| [An attack on the changed write path](runs/attack-on-the-write-path.md) | Oddly encoded requests against an older build and etcd, old data, and clients that wait for each answer. |
| [An attack on the upgrade](runs/attack-on-the-upgrade.md) | Every part of cluster version 12 together, against three old programs. No answer was wrong, but lists were slow and states piled up. |
| [An attack on the machine's record](runs/attack-on-the-machines-record.md) | Ordinary procedures with damaged or unwritable records, and three claims of impossibility, of which two fell. |
| [An attack on the quarantine and the epoch](runs/attack-on-seeds.md) | Seeds in a row, contested leases, and users who are locked out. |
| [An attack on the shared log, the lease and the last losses](runs/attack-on-groups.md) | Four ways to lose an entry, all fixed. A restored relaxed leader can still reuse a revision, and one new wait. |
| [An attack on the adapters' lease](runs/attack-on-the-adapters.md) | The lease held. A sound member could stop as diverged, which is fixed, and a frozen process counts as a running copy. |
| [An attack on the hot path](runs/attack-on-the-hot-path.md) | Ordered batches and shared reads gave no wrong answer. A flood of scans was not shed, which is fixed. |
| [An attack on last copies, hashes, paths and the log's vote](runs/attack-on-last-copies-and-paths.md) | No lost write or wrong answer. A held log could fill a disk in two ways, which are fixed. |
| [An attack on the batched stream, `Add` and the client](runs/attack-on-the-stream.md) | No lost write, double sale or wrong answer. The client could stay with nodes that cannot serve, which is fixed. |
| [An attack on collection and restores](runs/attack-on-collection-and-restores.md) | No lost write or wrong answer. A restore outgrew `--memory-limit` and hid the cause of a fault, which is fixed. |
| [An attack on standbys](runs/attack-on-standbys.md) | No single fault gave a wrong answer. One without its log could mix two histories, and one on a narrow link never caught up. Both are fixed. |
| [An attack on resident tables, faster returns and the new hash](runs/attack-on-the-stores-speed-work.md) | An old view could miss a row, no checkpoint opened without direct I/O, and a base trusted its bucket too far. All are fixed. |
| [A second reading of the loss report and of five tests](runs/second-reading-of-the-loss-report.md) | The narrowed report holds, but the manual understated it. The recorder and two cases were weaker, and have been tightened. |
| [An attack on standbys' keys, starved leaders and `top`](runs/attack-on-standby-keys-and-top.md) | No loss, wrong answer or leak. A seed refused members that had been standbys, and odd keys cost `top` 685 MB. Both are fixed. |
| [An attack on promotion](runs/attack-on-promotion.md) | No lost write, double sale or stale answer. A winner could halt for a loser, a loser could replace the winner, and a move onto full disks stopped both regions. All are fixed. |
| [An attack on the archive](runs/attack-on-the-archive.md) | Restores were exact through every fault. One wrong clock could prune the past or move `--until`, and an emptied archive raised no alarm. All are fixed. |
| [An attack on the meetings and etcd's routines](runs/attack-on-meetings-and-routines.md) | No lost write or wrong answer. An odd certificate could name another user, a forked follower named the wrong cause, and three tests had become weaker. All are fixed. One old disk can halt a sound member. |
| [An attack on refusals, barriers and the mark sent ahead](runs/attack-on-refusals-barriers-and-marks.md) | No lost write or wrong answer. A client that had stalled had its reads refused, which is fixed. |
| [An attack on the merge of tables, and on cached values](runs/attack-on-the-merge-and-cached-values.md) | No lost write or wrong answer in 137 returns. One could keep a table that RocksDB cannot open, which is fixed. |
| [An attack on the last room of a disk](runs/attack-on-the-last-room.md) | No lost write or wrong answer. A delete could free nothing on a full disk, a Btrfs quota kept the ballast, and a killed trial kept its room. All are fixed. |
| [Where the time goes](runs/where-the-time-goes.md) | Each stage of a write and each node's threads, beside the limit, at 2 TB and at high rates. |
| [Five machines at 2 TB](runs/five-machines-at-two-terabytes.md) | The main job at full size, with a machine for each node. |
| [A whole cycle at 2 TB](runs/a-whole-cycle.md) | A lone node stays level and refuses nothing, and its p99 is 4 to 6 ms once it collects garbage. On an earlier bed it was 3 to 10. |
| [A leader that is lost at the peak](runs/a-leader-lost-at-the-peak.md) | The pauses stay at 10 and about 320 ms, as far as the cores can serve the load. |
| [Sixteen standbys](runs/sixteen-standbys.md) | They cost the members what one does, and served 8 to 9.5 times as much, on machines whose own limit was 11. |
