# The journal's words

[The design](../docs/design.md) defines the words that a user needs. The journal also uses these.

## Our own words

| Word | Meaning |
|---|---|
| abdicate | A slow leader *abdicates* when it asks a follower to campaign at once, without first sending it the end of the log. |
| ack mark | The highest log position that a node may have acknowledged. The log keeps it on disk. |
| admission | The part of the core that lets a client's call in, makes it wait, refuses it, or tries it again. |
| adopt | A node *adopts* a committed membership when it puts that into effect. An operator adopts a disk with `recover --adopt`, which vouches that it is the latest copy. `tidemark vouch` does that for a running node. |
| backlog (of a node) | The writes that it has received and not yet served. A node whose backlog goes on growing is *overloaded*, and sheds writes. |
| baseline | The usual time of an fsync or a commit while background work is at its floors. |
| batch (of writes) | Up to 32 writes that the leader queues, prefetches, orders and answers together. |
| bucket | A run of consecutive keys whose number is stored, so that a range can be counted without a scan. |
| chore (now a background task) | Background work that the leader does by sending requests to itself. They are evaluated like a client's. |
| clear (now a range tombstone) | The row with which a large delete *hides* the older rows of its span, until they are swept. |
| command (of the state) | Any request but a range, a put, a delete or a transaction. `Compact` is one. |
| contradicted | A node is *contradicted* if it holds an entry as committed that the cluster does not have, or if its state differs from a majority's. |
| debt | How far garbage collection has fallen behind the writes, in bytes. It sets the collector's speed, and beyond that slows the clients. |
| digest | Fingerprints of the keys in a stretch of the log, by which watchers skip it. |
| directive | The part of a leader's status that tells one follower how far it must catch up, and what it must compare first. |
| doubt | A node is *in doubt* when its log may have lost entries that it acknowledged. Its vote is limited until it has caught up. |
| draft | The result of evaluating a costly write on a worker thread. The leader adopts it if its keys have not changed meanwhile. |
| driver | The one thread that runs a node's core. In each *round* it handles the events that are waiting, and carries out what follows from them. |
| early answer | The answer to a forwarded write that changed nothing, which the follower holds until the leader's next entry has committed. |
| effects | The rows that a write sets or deletes, with their new contents. The log holds effects, not requests. |
| fence | To stop something from acting. A follower fences its open writes by asking the leader to propose none of them, and gets a *cutoff*: a committed position after which they have no entries. A successor fences the nodes of the cluster that it replaces. |
| floor | The latency of a bare quorum of fsyncs plus an empty gRPC call. It shows what the hardware can do at best. In background work, the rate that a class always gets. |
| fork | A second entry with the term and index of another. A leader that was restored with its memory makes one, and so do rolled-back disks that lead a term a second time. |
| halt | A node *halts* when it stops serving for good and keeps its data, because its cluster was replaced or its committed entries are contradicted. |
| head, body | The two parts of an entry. The head is what the leader decided. The body has the long keys and values, which the head names by offset and hash. |
| history floor | The oldest revision that a node can read. |
| hole (in the keys) | A span that a large delete has emptied, and in which no key has been put since. |
| intent | The position that the last fsync meant to reach. A log that ends before its intent was either torn by a power cut or damaged. |
| level | A node is *level* if it keeps up with the leader's commits. Only then is it ready. |
| lifeline | An idle connection from a follower to its leader, which closes as soon as the leader is killed. |
| link | The hash of the entry before, with which an entry's payload begins. An entry's position and its own hash are a *sample*. |
| lost time | A machine has *lost time* if its monotonic clock has run less than another member's. It was suspended, or restored with its memory. |
| lull | The moment in which all members hold their background work to its floors, to time the commits without it. |
| mend | To make a state whose tables are damaged whole again, with rows from members that may be damaged too. |
| mirror | The blob files into which a state transfer copies the values that a node lacks. |
| missing span | The keys among which a rescue could not read some rows. |
| missing value | A damaged value that no member has supplied yet. It is *lost* once every member has answered that it has no intact copy. |
| mode | A cluster's durability mode, `strict` or `relaxed`. |
| mutant | A deliberate bug that a test switches on, to show that the tests would notice it. |
| opening | The hash of a term's first entry, which holds a random number. It tells a term from one that rolled-back disks have led a second time. |
| outline | In the adapters: the first and last entry of each of the latest terms under a snapshot. It shows a member whether the snapshot is of another history. |
| overlay | The leader's in-memory record of the entries that it has proposed but not yet applied. |
| pace (of a leader) | Its round trip to a majority, its traffic and its share of a core over the last 0.6 s. A slow leader sends it to the followers as a *challenge*. |
| pass | The watchers that are at one place in the log, and share its reads. The scrub also makes passes, over the files. |
| plain write | A put, a delete or a transaction that may write, and names only a few single keys. The node that receives it lays it out as a flat *record*, and its entry is prepared away from the driver. |
| policy | All users and roles at one revision. Every view of the state has them in memory. |
| principal | Who made a request, as far as its node can tell without the state: a certificate's name, a token, the operator or nobody. |
| receipt | The start of a forwarded write's entry. It holds the reply, so that the follower can answer from its log. |
| recent rows | The rows that the latest committed entries changed. Every node keeps them in memory, so that the store can be written in batches. |
| record of terms | The last committed position of each of the latest 1,024 terms. A strict follower that is behind the leader's log compares its last commit with the leader's record. |
| recount | A candidate's question to its voters, once it has enough votes, whether each vote still stands. |
| revision | etcd's number for a write. Here it is the write's log index. |
| seat | A member's place in the cluster, known by its name. A replacement disk takes over the seat under a new member id. |
| seed | A data directory from which `init` makes a new cluster, the old one's *successor*. In the simulator, the word has its usual meaning of a random seed. |
| share | How many calls one connection may have under way, in *units*. A small call is one unit. |
| shared acknowledgement | One that a follower sends to the other followers too, so that they can count commits. |
| sketch | A few bytes for each row that a donor has deleted, from which the receiver of a state transfer works out which those are. |
| state | The key-value data that results from applying the log. A *snapshot* makes it durable, and a *checkpoint* is a copy of its tables for a peer or a backup. |
| survey (of a draft) | The numbers that stand in for the rows of its large deletes and compares. |
| sweep | To remove the rows that a clear hides. |
| table | One ordered map of rows within the state, such as `Keys`. Where the subject is RocksDB, the word has its usual meaning of a sorted file. |
| tick | The core's unit of time. It is a twelfth of the election timeout, or 25 ms by default. |
| tidemark | The highest committed index that is durable on a majority. Even relaxed mode loses nothing at or below it in a power cut. |
| trial | A follower's attempt to show that it would do a slow leader's work far better. |
| turn | The 100 µs for which a client's connection may keep its thread before the other sockets go first. In background work, the 0.4 s in which one voter may flush and compact at full speed. |
| unconfirmed | A voter is *unconfirmed* from a reboot, or from a loss of time, until it has caught up with a leader. A majority that needs it needs one voter more. |
| undo record | The row that a key had until some entry replaced or deleted it. Past revisions are read from these. |
| usual latency | That of a write which meets no other. A node that sheds writes lets them queue for an *allowance* beyond it. |
| verdict | What the log concludes about its tail when it is opened, such as that it is torn or has possibly lost entries. |
| void entry | An entry with no effects, which fills an index whose write may have been lost, so that the revision is never used again. |
| waypoint | A record of the running hash at one entry, by which a returning node knows which rows it need not read. |
| wide | A request is *wide* if it names a range or more than eight keys, or nests a transaction. |
| witness | A peer that remembers how far a node had got, and so can tell that the node's disk has been rolled back. |

## Numbered rules

Entries before decision 190 refer to the safety rules by these numbers.

1. A node that may have lost entries is in doubt.
2. A doubt ends when the node has caught up.
3. In strict mode, a node votes for no log that ends before its ack mark.
4. In relaxed mode, a vote in doubt counts only if every disk agrees.
5. In relaxed mode, a lost index is never given to another write.
6. The state must agree with the cluster's history.
7. A member's identity belongs to its disk.
8. An old copy of a disk is replaced like an empty one.
9. One cluster id names one history.
10. In strict mode, an entry commits only once a majority's ack marks cover it.
11. No quorum rests on one rebooted disk.
12. A machine that has lost time counts as rebooted.
13. Two logs that differ at one position ignore each other.
14. A follower counts commits too.

## Older words

The [journal](README.md) and older commits use these words. A few also remain in flags, metrics and file formats,
which were not changed: `tidemark_flush_seconds`, for example, times fsyncs.

| Then | Now |
|---|---|
| API threads (`api-0` to `api-3`); `Session` | the driver or the client threads; a connection's share |
| Bell | `Notify` |
| Charter; Era; to found | `ClusterConfig`; a recovery under the old id, which no longer exists; to bootstrap |
| clerk | core |
| Crew; Book; Tally | `SenderPool`; `OnlineChecker`; `Stats` |
| cut; trim | truncate a suffix; truncate a prefix |
| door; room | admission; a call's room on the node |
| early commit; announcement; read ceiling | [removed](decisions/068-one-way-to-commit.md): a strict entry commits only once it is durable on a majority |
| Errand; Janitor | `BackgroundTask`; `FileDeleter` |
| Event; Task | the core's `Input`; its `Output` |
| flush the log; flush the state | fsync or sync; take a snapshot |
| front | API server |
| gate | snapshot barrier |
| gossip; report; orders | status exchange; `PeerStatus`; `LeaderDirective` |
| Greeter; Reception | handshake; peer listener |
| keeper; twin | `SegmentAllocator`; `MirroredFile` |
| letter | peer message |
| loan, lend, borrow | shared segment, link |
| mark | ack mark |
| owe, creditor | pending acknowledgements |
| pace, throttle; ration | scheduler; scan limit |
| patience; deference | election timeout; extra delay |
| pruning (of a state); relaying | removed: a full node keeps every value, and only the leader sends entries |
| renewal | rejoin |
| rot; death; mend | corruption; tombstone; repair |
| sabotage, rule (switched off) | mutant |
| settled | durable and committed, in most places |
| shelf; shelve; held | blob file; flush blobs; blob buffer |
| Sight; Weather; Harm | `CoverageMark`; `LatencyProfile`; `DiskFault` |
| Stage; story; plot; Trial | harness; scenario; fault plan; run |
| standing | durable progress |
| Stopwatch; Publisher | `StageTimer`; `StatusReporter` |
| survey (of followers); symptom | trials; a slow pace |
| tier | durability mode |
| vetted | verified |
| W | the ack window of relaxed mode |
| whole (of a node) | has a complete state |
| `crates/ledger` | `crates/kv` and `crates/store` |
| `crates/node` | `crates/core` and `crates/server` |
| `tidemark-lab sim`, `faults`, `scenario`, `logbench` | `tidemark-sim`, `tidemark-faults run`, `tidemark-perf scenario`, `tidemark-perf logbench` |

A mutant used to be named for the rule that it switched off. It is now named for the bug.

| Then | Now | The bug |
|---|---|---|
| `EnterDoubt` | `NeverDoubt` | A node whose log may have lost entries is not put in doubt. |
| `KeepDoubt` | `ForgetDoubt` | A restart ends a doubt. |
| `Rewind` | `NoRewind` | The leader still believes what a follower acknowledged before it restarted. |
| `DoubtTarget` | `EndDoubtEarly` | A doubt ends before the log has reached the leader's target. |
| `DoubtTargetDurable` | `EndDoubtBeforeDurable` | A doubt ends when the target is in the log, but not yet durable. |
| `VoteAboveMark` | `VoteBelowMark` | In strict mode, a node votes for a log that ends before its ack mark. |
| `OwnVoteAboveMark` | `OwnVoteBelowMark` | A candidate counts its own vote as if it were not in doubt. |
| `UnknownMark` | `TrustStaleMark` | The ack mark on disk is trusted although it may be too low. |
| `Unanimity` | `NoUnanimity` | In relaxed mode, votes in doubt count although some voter has not granted. |
| `SilenceIsNotGone` | `SilenceIsGone` | A silent voter counts as a disk that is gone. |
| `MajorityOfMarks` | `IgnoreMarksAbove` | In relaxed mode, a candidate wins although half of the ack marks exceed its log. |
| `Window` | `NoAckWindow` | In relaxed mode, a node acknowledges any number of entries past its last fsync. |
| `FlushFirstEntry` | `NoSyncBarrier` | In relaxed mode, a term's first entry or a membership is acknowledged before its fsync. |
| `Voids` | `NoVoidEntries` | A leader that was elected with votes in doubt appends no void entries. |
| `StateIsSnapshot` | `IgnoreStateAhead` | A state that is ahead of the log is not treated as a snapshot. |
| `DiscardDiverged` | `KeepDiverged` | A node keeps committed entries that contradict the leader's log. |
| `AllNew` | `InitWithMajority` | A cluster is created although some initial members are missing. |
| `ExplicitInit` | `InitUnasked` | Empty disks create a cluster without the operator's request. |
| `ListenBeforeInit` | `InitWithoutListening` | An empty disk gives an existing cluster no time to call it. |
| `CopySign` | `IgnoreCopiedFiles` | A disk is trusted although its files show that it is a copy. |
| `Witness` | `IgnoreWitness` | A disk is trusted although a peer remembers it further along. |
| `Vetting` | `SkipVerification` | A starting node takes part before it has heard from a majority. |
| `FlushVote` | `SendBeforeVoteSynced` | Messages are sent before the term and vote in them are durable. |
| `WatchWrittenOnly` | `WatchUnwritten` | Watchers read committed indexes that the log has not written yet. |
| `CommitBeforeChange` | `ChangeBeforeCommit` | A leader changes the membership before it has committed an entry of its own term. |
| `AdoptPredecessor` | `IgnoreSupersededMembership` | A node that holds two new memberships does not take the earlier one as committed. |
| `StalledStepsAside` | `IgnoreStall` | A node whose state has stalled goes on leading and reading. |
| `NewId` | `ReuseDiskId` | An empty disk comes back under the id of the one that it replaces. |
| `ApplyFirstEntry` | `EvaluateBeforeFirstEntry` | A leader evaluates requests before it has applied its own first entry. |
| `OverlayDiesWithTerm` | `KeepOverlayAcrossTerms` | A leader's overlay outlives its term. |
| `MatchTerm` | `IgnoreEntryTerm` | A write is answered when its index commits, whatever the term of the entry there. |
| `SawCommitted` | `AnswerFromUncommitted` | A request that writes nothing is answered before what it saw has committed. |
| `ConfirmLeadership` | `SkipLeadershipCheck` | A read is answered before a majority has confirmed the leader. |
| `OverlayIsConsulted` | `IgnoreOverlay` | A request does not see the entries that are sequenced but not yet applied. |
| `OutstandingReadsPinOverlay` | `PruneUnderRead` | An applied entry leaves the overlay while an older read is outstanding. |
| `PruningSparesLaterWrites` | `PruneLaterWrites` | Pruning an entry from the overlay also drops later changes to the same key. |
| `TicketDiesWithTerm` | `AcceptForeignTicket` | What was read for one term's sequencer is judged by another's. |
