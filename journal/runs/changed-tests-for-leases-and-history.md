# Changed tests for leases, history and entry version 5

A reviewer who wrote none of these changes compared each with its diff, as of d23c9dfa. The verdicts are model-labelled. The tests were read, and not run.

## Weaker than before

| Test | What was lost |
|---|---|
| The unit test in `chores/schedule.rs` | It no longer shows that only a leader polls its chores. That is now one condition in `Core::poll_chores` |
| `trash-removed`, the `trimming` scenario, the fault runner's `churn`, `many_files` | The limits are the same, but history is short or off. So they no longer bound the disk under the default settings, where `trash-removed` used 534 MB against its limit of 200. That follows from keeping history. `leases-on-full-disks` shows that full disks still get their space back by default |
| The helper `store_crcs` | It takes any unreadable value for one that was corrupt already, and does not check that it is garbage. A live one is still caught when the model reads it |

## As strict

| Test | Why |
|---|---|
| `refusals-end-a-connection`, `observability.rs`, the two tests of a watch that is not served | Another request that is still refused stands in for one that is now served |
| `etcdctl.rs` | Leases are served. Its put with an unknown lease need not have gone, but `differential.rs` compares that refusal with etcd's |
| `limits.rs` and `etcdctl.rs`, on "compacted" | They compact first, and require the same error |
| `entry/tests.rs`, `formats.rs` | Only the numbers of tables and versions changed. The first unknown table is still refused |
| `overlay.rs` | It accepts `Contended` only for a past revision that the view lacked. No such request was served before |
| `prefetch.rs` | Only a long value can be lost without its row |
| The simulator's wrongly applied entry | It still changes no key, so that only the running hash can tell |
| The simulator's `check_commit`; `blobs/tests/mod.rs` | They find the same effects through the new interfaces |
| The simulator's `await_expiries` | A lease cannot be due before its last grant or renewal. The leader's own entries cannot prolong the wait: the clock changes no lease, and a moved deadline removes a row |
| The store model's `expire_checkpoints` and `advance_floor` | They do what a server's polls do, and the assertions stand. The hang did show that an abandoned checkpoint can hold up a repair for its minute |

## Stricter

| Test | Why |
|---|---|
| `differential.rs` | It adds lease calls. More puts are refused, but it requires as many writes as before |
| `Requests`, `rocksdb_and_memory_…`, the recorder | They judge past reads too. Each seed of `Requests` now gives other requests |
| The store model and its rig | It runs with and without history, checks the floor after a mend and a rescue, and passes repairs through their encoding |

The dropped mutant of a short MANIFEST was not judged.

## Where the features meet

These ran on real processes. The rows without a case's name were single trials.

| Promise | Trial | Result |
|---|---|---|
| A write that version 4 accepted is accepted | `large-delete-of-long-keys` | [Broken, and fixed](../bugs/a-delete-of-long-keys-outgrew-its-entry.md) |
| A past read and a `prev_kv` are exact or refused; every lease ends, with its keys | `leased-history-through-a-recovery`, `-restore` | Held in 7,888 past reads and 95,800 previous rows |
| Full disks refuse grants, serve renewals and expiry, and give up their history | `leases-on-full-disks` | 354 MB fell to 31 |
| History begins at the upgrade, and outlasts a kill | 75 revisions at three nodes, across the upgrade from 6aff338 | Exact from the last old revision on, and "compacted" before |
| A restore or recovery gives a lease its whole TTL | A restore, a recovery and a restore in a row | Held each time |
| Leases of any size expire | Up to 30,000 keys; keys of 1 KiB; extreme ids | Each within a second of its TTL |
| The memory limit holds | 40 `prev_kv` watchers of a delete of 30 MB, then 100 writes with large past ranges | 136 MB of 256 |

Not tried: a mend or a rescue of real processes that have leases or history.
