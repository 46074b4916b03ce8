# An attack on fetched states and the challenge

Somebody who wrote none of decisions 360 to 362 tested them on real processes, at `d94c2b49`, on a machine with a load of 150 to 270.

## What held

| Question | Cases | Result |
|---|---|---|
| Does a sound node halt, or set its data aside? | `sound-returns-*` with 29 returns, half of them in an upgrade from 5eeee02e. Four of `rows-*`, `returns-leave-equal-hashes`, both `many-keys-*`, and three recorders | Never |
| Does it when it copies the tables of a restored cluster, and compares every row? | `copied-tables-raise-no-alarm-*`, which are new | No. One fetch of 200 MB took 5 s in all |
| Does a learner give up what a relaxed power cut has lost? | `lost-writes-*` | Yes |
| Does a strict node halt by a fetched state, and does the runbook then work? | `checkpoint-halts-*`, which are new | It halts, also after a restart. A copy, its set-aside data and a seed from it each show the first sales |
| Is the secret shown? | `secret-is-never-shown`, which is new | In none of 35 outputs: logs at the level trace, the HTTP pages, member lists, `status`, `backup`, `inspect`, `verify` and `recover` |
| Can a proof be relayed, reflected or replayed? | `stranger-cannot-borrow-a-proof`, which is new | No. The real successor then halts the same nodes |

No process can be restored with its memory here. For the strict halt, the others open one term twice, and the case edits the witness's identity so that it cannot tell.

## What we found

- **A fork within a term was missed if its sales were in no snapshot yet,** which is usual. The simulator compares whole states, and the store's tests took a snapshot first. We found it by reading, and it is fixed.
- One fork was called undetectable, and its test had been given an easier workload. A patch passes the original, so the argument was wrong: see [decision 363](../decisions/363-round-samples.md). The bug is open.
- `recover` asks for `--after` on such a halted disk, and warns of giving up writes that are the other side's. The runbook now says so.
- The cases `lost-writes-*` hung for good on their frozen disks, because they added a role, which is now synced.

The two other new rows of "What nothing can detect" stand, by reading alone. Data from before cluster version 12 has no number that is both unpredictable and certain to be on both sides. A node that has missed a removal has nothing else to go by.

## What we did not try

A return after an import from etcd or a rescue, a donor with bad memory, and a kill during the fetch of a forked node. Of shared certificates, we only ran `empty-disk-believes-a-removed-certificate` again.
