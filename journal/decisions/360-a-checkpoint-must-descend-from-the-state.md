# A checkpoint must descend from the state that it replaces

A majority is rolled back, sells slots again, and trims its logs. The last holder of the first sales returns, and has no entry left to compare.
Its transfer logged "rows that should not have changed differ from the donor's", copied the donor's tables, and erased the only copy.

| Option | Verdict |
|---|---|
| Take that failed update for a fork | It also fails for a row that this node has lost, a flipped bit, or a backfill that is further on. It misses a fork whose rows are overwritten, and never runs when the tables are copied |
| Relaxed nodes keep the record of terms, as strict ones do | It must be cut back at each loss, and a mistake sets sound voters aside. It shows nothing within a term |
| The donor's trail of running hashes | It has 65,536 entries and lives in memory. A node that needs a transfer is usually further behind |
| A hash, or one bit of it, for every entry | Complete. One bit is 430 MB a day at 40,000 writes/s, and needs a record in every batch |
| **Landmarks in the state, and rows that contradict each other** | Chosen |

Only the last was built.

**Landmarks.** A state keeps its progress on both sides of each change of term, and at each 4,096th entry. The applier writes them, so they are as right as the state, need no cutting back, and travel with every transfer.
Each is true by itself. Two conflict only if they have one index and differ, or if the term falls between them, so losing any is safe. Milestones are thinned to 512 for each doubling of age, which is about 10,000 records after a year at 40,000 writes/s.

**Rows.** The node keeps its latest 8 MiB of rows, and reads the checkpoint's. A fork is another row from the same effect of the same entry, or an earlier row under one of those keys. The second waits for cluster version 12, since version 0.1 could lose rows.
This costs a scan of both states, and only when a node with sound rows has copied the tables. An update has already shown that the rows in the snapshot agree. So a fetch begins with a snapshot, and scans after all if there was no room for one.

**The log.** After a crash a relaxed node applies only its snapshot, and it empties its log before it fetches. So it saves what it had held as committed, and compares that with the landmarks too, unless the cluster has reported that loss.

**Wrong guesses.**

- Any two rows with one id and different bytes were to be a fork. A test of the store flips a bit under a right checksum, and expects a transfer to heal it. Values that differ in one bit now count as the same. Keys that do so were to count too, until a test sold slots 0 and 1.
- A damaged state's progress was to count. The simulator's `a_checkpoint_does_not_answer_for_the_hashes_of_the_state_that_it_replaced` then halted a node that used to heal.
- An update was to vouch for all rows, but it begins with the last snapshot. Sales that were only in the memtable were erased in silence, although the donor's rows contradicted them: `a_sale_that_is_in_no_snapshot_yet_shows_a_fork_too`.
- The new check hid three mutants of the record of terms. Their scenarios now run without landmarks, as a cluster of version 11 does, or also require that the log is untouched.

## What remains

The leader and a majority are restored with their memory, and go on in the same term. No milestone that is still kept lies among the lost entries, and the rows of both sides' entries there are overwritten or deleted.

We first took that for undetectable, since the node may have stopped at any entry. [It is not](363-round-samples.md), and `a_witness_notices_a_fork_within_its_term_that_the_others_have_trimmed` is expected to fail.

By choice, a fork is also missed if its only trace is values that differ in one bit, or if the node's state is damaged as well and the terms agree. Until `upgrade finish`, only the rows are compared.
A node that is killed before its fetch has taken a snapshot, or has no room for one, compares only its last snapshot and the term of its last commit.
Bad memory can still stop a node, if it changes a key or a running hash before a checksum covers that.

A strict node has followed the live log by the time that it halts. Its state, and the log that it had emptied, keep the first sales.
