# A standby without its log mixed two histories

**Found by** [the attack on standbys](../runs/attack-on-standbys.md).

A standby knew its history by the hash of its log's last entry, and its cluster by its state. It had no rule for the loss of either.

| How it showed | Cause | Fix |
|---|---|---|
| `standby-without-log-after-rollback`: its log was deleted, and the cluster was rolled back within one term. The standby served Alice's 50 forgotten sales beside Bob's 30 later ones, and did not halt. | With no hash of its own, it met its source by the term alone, and took the source's hash. | A standby that starts without that hash fetches before it follows. That compares the two states, and moves only what differs. Until a source answers it keeps its state in use, so that it can still be promoted. |
| `standby-without-state-after-restore`: its state was deleted, and another cluster answered at its source's address. It served that cluster, and emptied its log. | Only the state named the cluster. `STANDBY` had a field for it, which nothing wrote. | Each install and each start write it. |

The store refuses a state that ends where its own does. So in a quiet cluster the first fix alone would fetch for ever. Such a refusal now counts as an install: see `standby-without-log-in-quiet-cluster`.

**Test** `a_standby_that_has_lost_its_log_or_its_state_still_takes_no_other_history`.

**What remains** The fetch has the members' own [blind spot](../../docs/known-issues.md#lost-data). A standby without a state follows a rollback of its own cluster, as an empty one would.
