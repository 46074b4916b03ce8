# 370. A seed refuses what it cannot know

**Problem.** Three open bugs had one form: a recovered cluster gave a definite answer that its seed could not support.

- It called a lease expired whose rows a rescue could not read.
- It [applied an expiry that never committed](../bugs/a-recovery-keeps-an-expiry-that-never-committed.md), although a renewal had been acknowledged.
- It gave back a right that had been revoked after the backup.

[Decision 286](286-a-recovery-keeps-every-expiry.md) looked for the right answer, and found that there is none. Its wrong guess was that there must be an answer.

**Decision.** The row of missing spans became the *quarantine*, which also holds leases and the users. `release-spans` ends all of it. A seed with nothing in doubt has no such row.

## Attempts to know after all

Each bug has two runs that leave the same seed. We tried to tell them apart, by reasoning only.

| The two runs | Attempt | Why it fails |
|---|---|---|
| A lease was granted and its block was destroyed, or it was never granted | Take the grant from the log | It is done already, and the log is trimmed |
| | Grant it again when its holder renews it | A renewal has only the id. A holder whose lease had really expired sends the same |
| | Copy the leases into each table's properties | That lowers the odds, and a lost table takes both |
| The others committed an expiry, or they never got it and acknowledged a renewal | Make the next holder's win a write | That write is on the lost disks too |
| | Have the leader record that the expiry has committed | It does, and can be lost just before. Each further step has a last message |
| | Ask the holder | etcd's renewal does not say when the last one was acknowledged |
| A right was revoked after the backup, or it was not | Remember revocations on each machine, outside its volume | A restore must work on new machines |
| | Let tokens carry the number of the last change of users | The revoked user presents an old one, or logs in |

Three parts did give way.

- **A relaxed power cut need not undo a revocation.** A change of users is now a barrier, like a membership: no node acknowledges it, or anything after it, before its fsync. `AckUnsyncedRights` is the mutant. We first planned to hold the reply until the tidemark had passed it. That needs a queue, and a new outcome for a reply whose entry is lost meanwhile.
- **A sole voter knows.** Nobody else can have acknowledged a renewal, so its expiries stand.
- **A rescue knows whether it may have lost a lease,** if not which. That needs gaps in both the leases and their deadlines.

The doubt is also wider than an expiry. A revocation has the same effects, and a lease that is closed loses its keys in later entries. Both count, and a closing puts all keys in doubt.

## Choices

| Question | Choice | What lost |
|---|---|---|
| Which leases are refused | Those whose ends are in doubt, by id. After damage, all that the cluster lacks | Every unknown lease after any seed: each restore would need a release |
| When | Only while the lease is absent, so the operator can grant it again | Refusing the id outright leaves no way to put a hold back |
| Where it is checked | With the rights, which already see the policy and are judged again at the end of the log | Reading the row in each evaluation costs every put with a lease one more lookup |
| A stream with other leases | It goes on, as after a denial | Go's client renews all its leases on one stream, and would lose them all |
| Who is admitted | The user named root, and the operator | The role `root` may be the very right that was revoked, and could release itself |
| A cluster whose only user is root | No quarantine | It would refuse nobody |
| The leases of users who are locked out | They count as renewed, and the release restarts them. One that root has since granted or renewed is marked, and runs | At first they all ran, so a slow operator lost every hold. Stopping the clock would keep root's own leases from ending |
| Consent | No new flag | `recover --accept-loss` must keep working, and nothing more is lost |
| The row's size | Keys of ended leases take at most 1,024 spans and 128 KiB, by joining neighbours. Over 8,192 leases count as all | Every node holds the row in memory |

The ended leases are a record of the seed's state, written no later than the entries that end them. A second `recover` has applied those entries, and could not find them again.

## What remains

- A seed that *lacks* a committed expiry gives the old holder its lock back. That is a lost write, which `possible_loss` covers. It could be any lease of any seed.
- A lost `auth enable` leaves the cluster open, and a lost change of root's password admits the old one. Refusing those would make every seed need a release, and a credential from outside it. The runbook has the operator repeat them before clients come.

**Tests replaced.** `a_lease_without_keys_outlasts_any_bad_block` was expected to fail. `no_bad_block_makes_a_lease_without_keys_pass_for_expired` requires the lease's whole TTL or `DATA_LOSS`. The two cases `recovery-keeps-an-*` now also accept `DATA_LOSS` for all of a read, a claim and a renewal.
