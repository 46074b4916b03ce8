# A large lease ended in parts, or without its history

**Found by** the testers of clients and of public reports, in `lease-ends-in-parts`, `lease-of-long-keys-ends-in-parts` and `lease-of-8000-keys-ends-at-once`.

**How it showed** A read or a watcher saw some of a lease's 8,000 keys gone, and others still there. A lease that only just fitted one entry cancelled the watchers of `prev_kv` as "compacted", after which etcd's proxy falls silent.

**Cause** One entry listed the keys, and left out their rows if it was short of room.

**Fix** From cluster version 11, a lease whose rows do not fit hides them all with one row. [Decision 270](../decisions/270-a-large-lease-hides-its-keys.md) has the options and the cost.

**Tests** `the_last_step_of_a_lease_describes_the_rows_that_it_deletes` and the cases were expected failures. The former now runs at version 11. These were written with the fix, and not run without it:
`a_lease_ends_at_one_revision_whatever_the_number_and_the_length_of_its_keys`, `the_end_of_a_large_lease_takes_only_its_keys_from_scans_and_counts`, `the_end_of_a_large_lease_has_the_events_of_its_own_keys` and
`a_watcher_gets_the_end_of_a_large_lease_as_one_revision_with_previous_values`. The random interleavings of clears now have such ends too.

**Closed since.** [Version 0.1 no longer runs beside this one](../decisions/330-version-0-1-no-longer-runs-beside-us.md), and nothing is written before cluster version 11, so no lease ends in steps.
