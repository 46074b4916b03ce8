# Under the adapters, a restart hid an accepted loss

**Found by** a developer, who checked what a restart does to `Succession`.

**How it showed** A and B both accepted a loss, and both took writes although they could reach each other. Under raft-rs, both had restarted since.
Under openraft, B had restarted before its gate asked, as it always does if a separate command accepts the loss.

**Cause** A member kept only in memory [whom to tell or ask](a-replaced-majority-served-again.md). A restarted raft-rs member also always claimed to have writes, so an unused cluster stopped the one in use.

**Fix** Both adapters keep it beside the vote, in a form that version 0.1 skips. Under openraft it stays until the first campaign. Under raft-rs it stays until the new cluster has as many voters as the old one had members.

A second bug turned up. A host may deliver an announcement to a new member that has taken an old one's address. That member took its own cluster for a rival, and stopped. It now ignores an announcement for another id.

**Tests** `of_two_members_that_accept_a_loss_and_meet_after_restarts_at_most_one_goes_on`, `restarted_seed_announces_its_cluster_until_that_has_the_old_size`, `member_that_restarts_right_after_it_accepts_a_loss_still_asks_the_old_members` and `new_member_at_an_old_members_address_is_not_stopped_by_its_own_cluster`.

**Cost** A raft-rs cluster that stays smaller than the old one sends each old member a message in every election timeout, for good.

**Still open** Two members that cannot reach each other both serve, since each sees just what a lone survivor does.
An openraft gate could go on asking, but that was not built. A testimony does not say whether a cluster has writes, so a mistaken second acceptance could stop the cluster in use.
