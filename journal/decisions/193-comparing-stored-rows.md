# Comparing stored rows

**Problem** The running hash proves what a node has applied, and not what it stores. So [a return that missed rows](../bugs/a-return-missed-changed-rows.md) was silent, and nobody could find the states that it had damaged.

**Options** Only the last was built.

| Option | Against it |
|---|---|
| `HashKV` at a common revision | It leaves out leases, users and clears, and a large state outlasts the history. |
| The leader logs an entry that names a range, and each member hashes that range at that entry | It needs a new format, so it finds nothing until `upgrade finish`, when there is no way back. Each entry takes a revision. A hash names no key, so a second protocol would have to. |
| Two members agree on an index ahead, and each keeps a view there | The apply thread must cut its batch there, and an idle cluster never gets there. |
| Compare the rows themselves, at whatever indexes the members have | All rows cross the network, once for each pair and direction. |

**Choice** A row names the entry that wrote it. If a state has a row of entry 5 at index 9, every state must have it at 5 to 9. A node takes a view, asks a member for a page of records, and takes another view once it has reached the page's index.
It looks for the page's rows in the first view, and for the second view's rows in the page. The page counts only if its running hash is the one that this node had at that index, so a lost or forked history raises no alarm.

The request is the one that a mend uses, so a member of version 0.1 answers it, and a difference is found as soon as one node has the new program. Each node compares for itself, and nothing is decided by a vote.
The operator decides by deleting a file. That needs no new call, rights or majority, and only somebody with access to the disk can do it.

**Cost** A state's first pass is limited only by the scheduler. Later ones fetch 128 kB/s from each member, or the tables' size in three hours if that is more. Applying notes one hash for each entry, in 1 MiB.
`harbor` ran for 40 s at 40,000 writes/s on tmpfs and 32 cores, in turn with e78b4e9b. Its p99 was 2.16, 2.29 and 2.91 ms at e833e542, against 3.62, 2.30 and 2.37. Those runs began empty, so they do not show a first pass over a large state.

**What it leaves** A node learns of a difference when its own pass gets there, or some seconds after another member has found it. A difference among users or clears raises the alarm, but each node goes on judging by its own copy in memory.
A sound node that returns from behind the log cannot tell a row that its donor has lost from one that was deleted meanwhile, if it was away for longer than the history. Within that, the donor's undo records could tell, as a tester pointed out. That is not built.

**Tests** `crates/store/src/tests/compare.rs`. `upgrade-finds-a-wrong-minority` and `upgrade-finds-a-wrong-majority` have the real version 0.1 do the damage, and follow the runbook. Each run of the fault runner and of the recorder ends with a whole comparison.
