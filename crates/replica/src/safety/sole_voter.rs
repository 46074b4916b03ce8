//! Decides when the only voter may trust its disk after a reboot.
//!
//! Any other rebooted voter is checked by [a quorum](crate::safety::quorum). A sole voter is its own
//! quorum, but its disk may be from before the cluster grew, or from a clone that has removed the others.
//! So it asks every node of which it has any sign, and believes even those that it takes for outsiders.

use std::collections::BTreeSet;

use tidemark_log::Position;
use tidemark_mutant::mutant;

use crate::Name;
use crate::node::context::{Context, Urgency};
use crate::protocol::status::PeerStatus;
use crate::safety::rollback::{self, RollbackDetector};

fn is_sole_voter(cx: &Context) -> bool {
    cx.is_voter() && cx.membership().voters().count() == 1
}

/// The nodes that an unconfirmed sole voter must still hear before it takes part: every other that its settings
/// or its membership name. An answer counts only if it shows no membership that this disk lacks.
///
/// A cluster grows from A to five, and sells a slot. The power fails, and A boots first, on a snapshot from when
/// it was alone. If it only listened for a moment, it would sell that slot again.
pub(crate) fn awaited(cx: &Context) -> BTreeSet<&Name> {
    mutant!(SoleVoterAsksNobody => return BTreeSet::new());
    if cx.identity.doubt.is_confirmed() || !is_sole_voter(cx) {
        return BTreeSet::new();
    }
    let ours = cx.membership();
    let is_known = |shown: Position| shown.index <= ours.position.index || cx.log().holds(shown);
    let has_agreed = |name: &Name| cx.peers.shown_membership(name).is_some_and(is_known);
    // Nobody dials a removed seat whose name or address may be in use again.
    let listed =
        cx.config.initial_cluster.iter().filter(|(name, at)| !ours.may_have_moved(name, at));
    let named = listed.map(|(name, _)| name).chain(ours.members.iter().map(|it| &it.name));
    named.filter(|name| **name != cx.config.name && !has_agreed(name)).collect()
}

/// Whether an outsider shows that a sole voter's disk is an old copy. A member that was really removed remembers
/// no more than this disk has, and has not committed past its own removal without learning of it. Once this node
/// `has_listened`, it believes only an outsider that still takes itself for a voter.
///
/// A copy of A removes all the others, and its volume is later mounted in place of A's. It needs nobody's
/// vote, and would sell A's slots again although the other members call it.
pub(crate) fn is_exposed_by_outsider(
    cx: &Context,
    rollback: &RollbackDetector,
    (from, status): (&Name, &PeerStatus),
    has_listened: bool,
) -> bool {
    mutant!(IgnoreOutsidersTestimony => return false);
    let ours = cx.membership();
    let claims_to_vote = status.membership.is_voter(status.stamp.disk);
    let has_gone_on_without_it = ours.supersedes(&status.membership)
        && claims_to_vote
        && status.progress.durable_commit >= ours.position.index;
    let is_overruled = |it: &_| !claims_to_vote && cx.identity.overruled.get(from) == Some(it);
    let witnessed = status.witnessed.filter(|it| !is_overruled(it));
    let witnessed = witnessed.map(|it| rollback::without_losses(cx, it));
    is_sole_voter(cx)
        && (claims_to_vote || !has_listened)
        && (has_gone_on_without_it || witnessed.is_some_and(|it| rollback.is_old_copy(cx, it)))
}

/// Remembers what a removed member says against a disk for which the operator has vouched.
///
/// The operator restores A from an older copy, and adopts it. The removed B still remembers A further along. If A
/// believed that after its next reboot, it would give up its id, and no voter would be left.
pub(crate) fn overrule(
    cx: &mut Context,
    rollback: &RollbackDetector,
    (from, status): (&Name, &PeerStatus),
) {
    mutant!(ForgetOverruledTestimony => return);
    let exposing = status.witnessed.filter(|it| rollback.is_old_copy(cx, *it));
    if let Some(witnessed) = exposing.filter(|_| cx.identity.known_names.contains(from))
        && cx.identity.overruled.insert(from.clone(), witnessed) != Some(witnessed)
    {
        cx.request_save(Urgency::Lazy);
    }
}
