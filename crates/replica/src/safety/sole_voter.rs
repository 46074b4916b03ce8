//! Decides when the only voter may trust its disk after a reboot.
//!
//! Any other rebooted voter is checked by [a quorum](crate::safety::quorum). A sole voter is its own
//! quorum, but its disk may be from before the cluster grew, or from a clone that has removed the others.
//! So it asks every node of which it has any sign, and believes even those that it takes for outsiders.

use std::collections::BTreeSet;

use tidemark_log::Position;
use tidemark_mutant::mutant;

use crate::node::context::{Context, Urgency};
use crate::protocol::status::PeerStatus;
use crate::safety::rollback::{self, RollbackDetector};
use crate::{MachineRecord, Name};

fn is_sole_voter(cx: &Context) -> bool {
    cx.is_voter() && cx.membership().voters().count() == 1
}

fn is_unconfirmed_sole_voter(cx: &Context) -> bool {
    is_sole_voter(cx) && !cx.identity.doubt.is_confirmed()
}

/// Whether this node may take part, as far as the rules for a sole voter go.
pub(crate) fn has_asked_everybody(cx: &Context) -> bool {
    awaited(cx).is_empty() && later_record(cx).is_none()
}

/// A later membership that the machine of an unconfirmed sole voter has recorded. Its disk is then an old copy,
/// and it takes no part until the other members have corrected it or the operator has vouched for it.
///
/// A founds a cluster alone, which grows to five, and A keeps its settings. The power fails, and A boots first,
/// on a snapshot from when it was alone. Neither that disk nor those settings name anybody whom it could ask.
/// The disk is just as old if the cluster has since shrunk to A again.
pub(crate) fn later_record(cx: &Context) -> Option<&MachineRecord> {
    mutant!(SoleVoterIgnoresRecord => return None);
    let record = cx.config.record.as_ref().filter(|_| is_unconfirmed_sole_voter(cx))?;
    mutant!(RecordOfOneIsIgnored => if record.others().next().is_none() { return None });
    record.is_ahead_of(cx.membership()).then_some(record)
}

/// What the machine must record now. Only a confirmed member's saved membership replaces the record.
///
/// In the example above, A would otherwise record that it is alone, and serve after its next restart.
pub(crate) fn to_record(cx: &Context) -> Option<MachineRecord> {
    let record = || MachineRecord::of(cx.membership(), &cx.config.name);
    mutant!(RecordUnconfirmed => return record());
    let is_member = cx.me().is_some() && !cx.has_withdrawn();
    mutant!(RecordUnsaved => return (is_member && cx.identity.doubt.is_confirmed()).then(record)?);
    (is_member && cx.identity.doubt.is_confirmed() && cx.is_membership_saved).then(record)?
}

/// The nodes that an unconfirmed sole voter must still hear before it takes part: every other that its settings
/// or its membership name. An answer counts only if it shows no membership that this disk lacks.
///
/// A cluster grows from A to five, and sells a slot. The power fails, and A boots first, on a snapshot from when
/// it was alone. If it only listened for a moment, it would sell that slot again.
pub(crate) fn awaited(cx: &Context) -> BTreeSet<&Name> {
    mutant!(SoleVoterAsksNobody => return BTreeSet::new());
    if !is_unconfirmed_sole_voter(cx) {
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

#[cfg(test)]
mod tests {
    use tidemark_log::Mode;

    use super::*;
    use crate::saved::membership::Membership;
    use crate::testing::{at, context, name};

    /// A rebooted sole voter, whose machine has recorded so many voters at that index.
    fn rebooted(voters: u64, index: u64) -> Context {
        let recorded = context(Mode::Strict, voters).membership().clone();
        let recorded = Membership { position: at(1, index), ..recorded };
        let mut cx = context(Mode::Strict, 1);
        cx.config.record = MachineRecord::of(&recorded, &name(0));
        cx.identity.doubt.note_reboot();
        cx
    }

    #[test]
    fn only_a_later_record_holds_up_a_sole_voter() {
        assert!(later_record(&rebooted(3, 9)).unwrap().others().eq([&name(1), &name(2)]));
        assert!(!has_asked_everybody(&rebooted(1, 9)), "it is alone again");
        assert!(has_asked_everybody(&rebooted(1, 0)), "it has always been alone");
        assert!(has_asked_everybody(&rebooted(3, 0)), "the record lags behind a removal");
    }

    #[test]
    fn the_operators_word_replaces_the_record() {
        let mut cx = rebooted(3, 9);
        assert!(!has_asked_everybody(&cx) && to_record(&cx).is_none());
        cx.identity.doubt.confirm();
        assert!(has_asked_everybody(&cx));
        cx.config.record = to_record(&cx);
        cx.identity.doubt.note_reboot();
        assert!(cx.config.record.is_some() && has_asked_everybody(&cx));
    }
}
