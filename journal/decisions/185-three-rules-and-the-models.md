# Three rules that no model had seen

Invitations, the full follower and recalled batches [had only been through the simulator](../runs/attack-on-invitations-lifelines-and-recalls.md).

## The full follower

It gives up its log at the position that `safe_to_skip` allows. No model had states or trimmed logs, so that rule had never been searched for any follower.
We did not add them to the model of disks, whose long searches have 35 million states already. The new model `skips` lets any follower skip at any time, on statuses
of any age and a directive that arrives however late. That covers a full follower, and a ration only delays appends. Every majority must be able to build the latest state.

| Voters | Entries | States | Violations |
|---|---|---|---|
| 3 | 3 | 16,643 | None |
| 3 | 6 | 2.4 million | None |
| 5 | 3 | 5.1 million | None |

It catches a skip to the commit index, and a leader that counts a voter which has no state yet. It has one history and fixed members, and no disk is lost while statuses are on their way.

## Invitations

An invitation changes only whom an empty disk dials. The model of recovery has no command lines: an empty disk may be admitted by any leader that has a seat for it,
and may join on any such member's word. So it already searched every history that an invitation makes possible, and there was nothing to add.

The condition on invitations protects something else: the disk joins the cluster that its operator meant, of two that both have a seat for it.
The model has no such intent, and to add one would only state the rule twice. The scenario for `TakeAnyInvitation` stays its test.

## Recalled batches

A recall happens inside one leader, before anything is proposed. The models begin with a proposal, and their writes have no identity, so "ordered twice" has no meaning in them.
The rule needs no agreement: one thread removes a batch from one list, either when it returns or when it is recalled. The simulator checks that each call takes effect once, and catches `OrderRecalledBatch`.
