# Deleted keys came back if the leader of their sweep lacked them

**Found by** a tester, as a lead. A developer made it repeat.

**How it showed** A node that had missed rows under version 0.1 led during a large delete. Afterwards, 4,829 deleted keys were back on a sound node (`wrong-leader-ends-a-sweep`).

**Cause** The leader sweeps the hidden rows of its own state, and then ends the clear for everybody.

**Fix** When an entry narrows or ends a clear, each store searches the span that is given up, and deletes the rows that are still hidden there, in the same atomic write. The client has deleted them, so it does not matter which member was wrong.
If they exceed 4 MiB for one entry, the span is listed as differing. Where the rows agree nothing is written, so no cluster version guards this.

**Options that lost**

- *Sweep only after a comparison.* With the scrub off or a member down, a full disk would never be freed.
- *Always list such rows as differing.* That calls an operator for rows that nobody wants.

**Tests** `rows_that_the_leader_of_a_sweep_lacks_do_not_come_back`, which also covers the end of a large lease, and `rows_that_are_too_many_to_delete_with_one_entry_are_refused`. Both were seen to fail without the fix.

**Cost** Every node now reads the span of a large delete once, a round at a time, on the thread that applies. We did not measure that on cold tables.
The long values of such rows stay on all disks, since no entry has called them garbage.

**Limits** The search gives up at a bad block, and after a million steps in one round. A mend or a rescue replays the log without it. Rows that are left then are found by the comparison, as before. We did not check whether watchers get events for such rows.
