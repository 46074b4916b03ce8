# A staging cluster captures production's new disk

**This bug is open.** The labels are model-labelled.

**Cases** `staging-captures-an-empty-disk`, `staging-takes-empty-disk-disguised`, `staging-newcomer-wipe-disguised`

**Found by** a developer who [made the staging cases run to their ends again](../runs/outside-cases-made-strict-again.md).

**How it showed** Adopted copies of a majority gave their originals' addresses as their own, and listened elsewhere. They added a member, which led them. Production's D then started on an empty disk.
It joined the staging cluster, became ready, and answered linearizable reads with staging's rows.

**Cause** [Binding an id to its address](../decisions/071-an-id-is-bound-to-its-address.md) replaced [the earlier fix](a-staging-cluster-gave-production-its-members.md), but compares only the node's own setting.
By D's log, an empty disk joins the first leader that admits it. It did so while it was connected to all four nodes of its settings, none of which knew that leader.

**Fix** None has been tried. An empty disk could refuse a caller that its settings do not name, while a node that they do name answers without knowing that caller.
