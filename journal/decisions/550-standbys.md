# 550. A standby believes nothing until its source's log has met its own

## The problem

Reads scaled only by learners: at most eleven, all fed by the leader, each exchanging statuses with every other member and holding up `upgrade finish`. A second region had to be improvised.
We wanted copies that cost the members nothing to keep, that can feed each other, and that add no rule to `replica`.

## Decisions

### A source is whatever has a `Backend`

| Option | Verdict |
|---|---|
| A third role in `replica` | Every safety rule would need a case for it, and the leader's driver would do work for each standby |
| etcd's watch as the feed | It lacks the rows of leases and users, and the hashes |
| A new kind of peer in the driver, with its own forwarding and fences | It could resolve unknown outcomes, but lies in the path of every write |
| **A thread that reads what a watcher reads, and makes calls as a task of the API server does** | No driver knows of standbys. A standby has the same `Backend`, so chains needed no code of their own |

The price is that a write whose link breaks has an unknown outcome, where a follower would find out. A source that is told to stop says so first, so only a kill or a silence costs that.

A source makes exactly one attempt at a call. If it repeated a costly one by itself, the standby would get a reply of 16 MB for which it had reserved nothing.

### One rule for trust

Before it sends anything else, a source names its own entry at the index where the standby's history ends, once it could offer that entry. Until the two match, the standby asks it nothing.

Checking only the links of new entries was the first plan. But a cluster that is rolled back and then rests at the standby's own index sends no new entry, and its read index would have released reads of the lost history.

The same rule covers a fetched state. A relaxed member's checkpoint is durable on its own disk, but may be beyond the tidemark. Holding the checkpoint back on the donor would have tied the rule to one request of the transfer, outside the core.
So the standby fetches, and then asks to follow from the checkpoint's last entry. The answer comes only once the tidemark has passed that entry, has another term if it was lost, and brings the hash that the next entry must link to.

### Staleness is the age of a question

| Option | Verdict |
|---|---|
| The archive's time marks, as 411 expected | They compare two machines' clocks, exist only with an archive, and stop in an idle cluster |
| The source's heartbeats | They say nothing of the time in transit, nor of a source that is itself cut off |
| **Ask for a read index, and note when** | A state that has reached the answer is no older than the question, by one clock |

An idle standby asks four times a second. A source may answer those questions from its last index and say how old that is, so a hundred idle standbys behind one cost the members a few reads a second.
The lag is therefore a bound, and about 0.25 to 0.5 s too high. The first question after a start is always answered afresh, or a restart could go back in time.

### Reads wait, and are not passed on

A follower that lags passes its reads to the leader. Standbys exist to take more reads than the members could, so one that lagged would flood them. It fails its readiness instead.

### Every standby may have the same list

A standby moves to an earlier source that works, and each source names the nodes that its entries pass through, which shows loops. So a region whose standbys list each other first ends with one feed from a follower, whichever of them fail.
Keeping a connection to every source would fail over sooner, but a hundred standbys would then keep five hundred at the members.

### One connection, with credit

Entries and calls share a connection, and the standby grants room as its log writes. Relying on TCP alone would have been shorter, but answers would then wait behind a hung disk.

### Admission is a row of the policy

A change of that table is never shown before the store has it. So a source that reads its policy after its limit never sends a removed standby the entry that removed it. The row has the hash of the public key, which a renewal can keep.

## What the tests cover

A simulator of its own runs four real standbys and their feeds against a model of a cluster, with partitions, crashes, power cuts, trims, a rollback and a rehearsal in the members' place. It catches 14 mutants.
The members there are a model, so only the tests on real processes show that a real member's tidemark and read index keep their side of the contract.

## What stands in the way

- A standby that fetches does not gather the log meanwhile. So its source must retain the log for as long as the check of the fetched rows takes, or it fetches again.
- It fetches from one source at a time, and uses the archive only for its first state.
- Its rows are not compared with the members' after a fetch.
- Writes are passed on one by one, and not in batches of records.
- A standby's certificate is a peer's. Members refuse it only if it is not valid for their hosts, or carries a name that they know.
