//! Decides whose messages count.
//!
//! The host says which name a message came from, and under TLS it has checked that name against the
//! sender's certificate. The rules here decide what that name may say. An *outsider* is a name that
//! this node does not take for a member: one that was removed, or has yet to be added. It is sent
//! our status, from which it learns where it stands, and is believed only while this node
//! [may be behind](may_be_claimed_by).

use std::collections::{BTreeMap, BTreeSet};

use tidemark_log::Mode;
use tidemark_mutant::mutant;

use crate::address::is_same_address;
use crate::ids::{DiskId, Name};
use crate::node::context::Context;
use crate::protocol::status::PeerStatus;
use crate::safety::quorum::{expected_voice, is_quorum};
use crate::safety::rollback::{self, RollbackDetector};

/// The peer address of each member, and of each name on the command line.
pub(crate) fn listed_addresses(cx: &Context) -> BTreeMap<Name, String> {
    let names = cx.config.initial_cluster.keys();
    let given = names.filter_map(|name| Some((name.clone(), given_address(cx, name)?.clone())));
    cx.membership().addresses().chain(given).collect()
}

/// The address that the command line gives for a name. It overrides the seat's, so that a member can
/// move, unless it is that of a seat which was removed and whose name or address may be in use again.
///
/// C is removed, and added again at another address. A and B keep their command lines. If they went on
/// dialling the old address, they would refuse the new C as a copy.
pub(crate) fn given_address<'a>(cx: &'a Context, name: &Name) -> Option<&'a String> {
    let given = cx.config.initial_cluster.get(name);
    given.filter(|it| *name == cx.config.name || !cx.membership().may_have_moved(name, it))
}

/// Every name that this disk has known, including those of members that were removed.
pub(crate) fn known_names(cx: &Context) -> BTreeSet<Name> {
    let former = cx.identity.known_names.iter().chain(&cx.membership().former_names);
    listed_addresses(cx).into_keys().chain(former.cloned()).collect()
}

/// A disk that is a member speaks only under that member's name.
///
/// Votes and acknowledgements are counted by disk. Without this rule, one node could cast a
/// majority's votes, and a removed node could send entries as the leader's disk.
pub(crate) fn is_impersonation(cx: &Context, from: &Name, disk: DiskId) -> bool {
    cx.membership().member(disk).is_some_and(|member| member.name != *from)
}

/// Once this node belongs to a cluster, only that cluster's members can tell it anything.
///
/// A status carries the sender's membership, and a later one replaces ours. Without this rule, a
/// removed node could put itself back.
pub(crate) fn believes(cx: &Context, name: &Name) -> bool {
    !cx.has_cluster() || cx.membership().has_name(name)
}

/// A member takes no membership from a disk that it can expose, or that is neither a member of that one
/// nor one of its own voters. While it has a leader, it takes from others only one that is in its log.
///
/// A's disk is replaced by a copy while the cluster is down. A staging cluster calls A first, and the
/// copy takes up its membership. If the others believed A when they return, they would all
/// give up their seats.
pub(crate) fn is_hearsay(cx: &Context, status: &PeerStatus) -> bool {
    let sender = status.stamp.disk;
    let has_no_seat =
        !cx.membership().is_voter(sender) && status.membership.member(sender).is_none();
    mutant!(LearnFromOldCopy => return cx.me().is_some() && has_no_seat);
    let is_leaders_to_tell =
        has_other_leader(cx, status) && !cx.identity.pending.contains(&status.membership);
    (cx.me().is_some() && (has_no_seat || is_leaders_to_tell)) || rollback::exposes(cx, status)
}

/// Whether a status may come from a *staging cluster*, which runs on adopted copies of this cluster's disks
/// at other addresses. It has the same ids, but its membership records moves that this node does not know of.
/// A node hears such a status only from a member's name, which may be a witness's, unless it is an old copy.
/// An empty disk hears it only from a name on its command line.
///
/// Copies of A, B and C add S and remove C and E. S calls D, which has no leader just then. If D believed
/// it, D and B would count as a majority, and sell again what A, C and E have sold.
pub(crate) fn may_be_from_staging(cx: &Context, from: &Name, status: &PeerStatus) -> bool {
    mutant!(BelieveUnknownMove => return false);
    let ours = cx.membership();
    let is_unknown = |(name, address): (&Name, &String)| {
        let given = given_address(cx, name);
        let is_listed = *name != cx.config.name && (given.is_some() || ours.has_name(name));
        is_listed && given != Some(address) && ours.moves.get(name) != Some(address)
    };
    let is_reliable = || {
        if cx.has_cluster() {
            let sender = status.stamp.disk;
            // An old copy that has been exposed goes on under a new id, which has no seat.
            let is_seated = ours.member(sender).or(status.membership.member(sender)).is_some();
            let is_old_copy =
                rollback::exposes(cx, status) || (!is_seated && status.adoptable_as.is_none());
            ours.has_name(from) && !is_old_copy
        } else {
            given_address(cx, from).is_some()
        }
    };
    status.membership.moves.iter().any(is_unknown) && !is_reliable()
}

/// After a reboot, a node listens before it takes part, unless a confirmed voter has a leader.
///
/// A is rolled back to when it was the only member. It has nobody to ask, and would sell its slots
/// again before the members that it has forgotten had called.
pub(crate) fn has_listened(cx: &Context) -> bool {
    mutant!(ServeWithoutListening => return true);
    let mut statuses = cx.membership().voters().filter_map(|voter| cx.status_of(voter));
    cx.identity.doubt.is_confirmed()
        || cx.now >= cx.config.listen_ticks
        || statuses.any(|status| status.is_confirmed && status.has_leader)
}

/// Whether to believe an outsider whose later membership has a seat for it and for this node.
///
/// C is away while D and E are added, and A and B then fail. If C ignored D and E, that sound
/// majority would never serve. Or A is rolled back to when it was alone, and leads a second cluster.
///
/// A removed member could make the same claim, and cannot be told from one that was added again. So
/// it is believed only while this node may be behind: it has had time to hear of a leader and has
/// not, and either has no quorum or [is still listening](has_listened). A sole member is always its
/// own leader, and so also believes a name that is new to it.
pub(crate) fn may_be_claimed_by(cx: &Context, caller: &Name, status: &PeerStatus) -> bool {
    mutant!(IgnoreLaterMembers => return false);
    let (ours, theirs) = (cx.membership(), &status.membership);
    let is_listed = given_address(cx, caller).is_some();
    let calls_from_its_seat = theirs.members.iter().any(|member| {
        member.name == *caller
            && (is_listed || is_same_address(&member.peer_address, &status.peer_address))
    });
    let has_seats_for_both =
        theirs.supersedes(ours) && calls_from_its_seat && cx.has_seat_in(theirs);

    let hears_of_leader = cx.leader().is_some()
        || ours.voters().filter_map(|it| cx.status_of(it)).any(|status| status.has_leader);
    let has_quorum = is_quorum(ours.voters().map(|voter| expected_voice(cx, voter)));
    let may_be_behind = cx.now >= cx.config.listen_ticks / 2
        && !hears_of_leader
        && !(has_quorum && has_listened(cx));
    let is_new_to_sole_member =
        cx.me().is_some() && ours.seats().count() == 1 && !cx.identity.known_names.contains(caller);
    has_seats_for_both && (may_be_behind || is_new_to_sole_member)
}

/// While a strict sole voter listens after a reboot, it believes even an outsider that shows its disk to be an
/// old copy. A member that was really removed remembers no more than this disk has, and has not committed
/// past its own removal without learning of it.
///
/// A copy of A removes all the others, and its volume is later mounted in place of A's. It needs nobody's
/// vote, and would sell A's slots again although the other members call it.
pub(crate) fn is_exposed_by_outsider(
    cx: &Context,
    rollback: &RollbackDetector,
    status: &PeerStatus,
) -> bool {
    mutant!(IgnoreOutsidersTestimony => return false);
    let ours = cx.membership();
    let has_gone_on_without_it = ours.supersedes(&status.membership)
        && status.membership.is_voter(status.stamp.disk)
        && status.progress.durable_commit >= ours.position.index;
    cx.mode() == Mode::Strict
        && ours.voters().all(|voter| voter.disk == cx.disk())
        && !has_listened(cx)
        && (has_gone_on_without_it
            || status.witnessed.is_some_and(|it| rollback.is_old_copy(cx, it)))
}

/// Whether this node has a leader other than the sender, and so need not take that sender's word.
fn has_other_leader(cx: &Context, status: &PeerStatus) -> bool {
    mutant!(BelieveBesideLeader => return false);
    // A sole voter always leads, even if it is an old copy.
    cx.membership().voters().count() > 1
        && cx.leader().is_some_and(|leader| leader.disk != status.stamp.disk)
}

#[cfg(test)]
mod tests {
    use raft::eraftpb::MessageType;

    use super::*;
    use crate::testing::{at, context, disk, hear, message_from, name, status};

    /// Whether `n4`, of a later membership of five, is believed.
    fn is_claimed(cx: &Context) -> bool {
        let mut theirs = status(&context(Mode::Strict, 5), 4);
        theirs.membership.position = at(2, 20);
        may_be_claimed_by(cx, &name(4), &theirs)
    }

    #[test]
    fn a_member_believes_an_outsider_only_while_it_has_neither_a_quorum_nor_word_of_a_leader() {
        let mut cx = context(Mode::Strict, 4);
        assert!(!is_claimed(&cx), "the leader may be about to call");
        cx.now = cx.config.listen_ticks;
        assert!(is_claimed(&cx));
        hear(&mut cx, 1, |status| status.has_leader = true);
        assert!(!is_claimed(&cx));
        hear(&mut cx, 1, |_| {});
        assert!(is_claimed(&cx));
        hear(&mut cx, 2, |_| {});
        assert!(!is_claimed(&cx));
    }

    #[test]
    fn a_follower_of_a_live_leader_never_believes_an_outsider() {
        let mut cx = context(Mode::Strict, 4);
        cx.now = cx.config.listen_ticks;
        cx.identity.doubt.note_reboot();
        cx.raft.step(message_from(1, MessageType::MsgHeartbeat, 1));
        assert!(!is_claimed(&cx));
    }

    #[test]
    fn a_sole_member_believes_even_a_removed_name_while_it_listens_after_a_reboot() {
        let mut cx = context(Mode::Strict, 1);
        cx.identity.known_names.insert(name(4));
        cx.identity.doubt.note_reboot();
        cx.now = cx.config.listen_ticks - 1;
        assert!(is_claimed(&cx) && !has_listened(&cx));
        cx.now += 1;
        assert!(!is_claimed(&cx) && has_listened(&cx));
    }

    #[test]
    fn a_sole_member_believes_a_new_name_but_not_one_that_it_has_removed() {
        let mut cx = context(Mode::Strict, 1);
        assert!(is_claimed(&cx));
        cx.identity.known_names.insert(name(4));
        assert!(!is_claimed(&cx));
    }

    #[test]
    fn a_disk_that_is_no_member_believes_an_outsider_once_its_members_are_silent() {
        let mut cx = context(Mode::Strict, 3);
        cx.identity.disk = disk(9);
        assert!(!is_claimed(&cx));
        cx.now = cx.config.listen_ticks;
        assert!(is_claimed(&cx));
        hear(&mut cx, 1, |status| status.has_leader = true);
        assert!(!is_claimed(&cx));
    }

    #[test]
    fn a_member_takes_no_membership_from_a_disk_that_belongs_to_neither() {
        let mut cx = context(Mode::Strict, 3);
        hear(&mut cx, 1, |_| {});
        let mut status = cx.occupant(&name(1)).unwrap().clone();
        assert!(!is_hearsay(&cx, &status));
        status.stamp.disk = disk(9);
        assert!(is_hearsay(&cx, &status));
        status.membership.members[1].disk = disk(9);
        assert!(!is_hearsay(&cx, &status));
    }

    #[test]
    fn news_of_a_move_is_heard_from_any_disk_under_a_members_name_but_an_old_copy() {
        let mut cx = context(Mode::Strict, 4);
        cx.identity.membership.members[1].role = crate::Role::Learner;
        cx.raft.step(message_from(3, MessageType::MsgHeartbeat, 1));
        let is_ignored = |node, alter: fn(&mut PeerStatus)| {
            let mut theirs = status(&cx, node);
            theirs.membership.moves.insert(name(3), "elsewhere:1".into());
            alter(&mut theirs);
            may_be_from_staging(&cx, &name(node), &theirs)
        };
        assert!(is_ignored(4, |_| {}), "an outsider");
        assert!(is_ignored(2, |it| it.stamp.disk = disk(9)), "an old copy under a new id");
        assert!(!is_ignored(2, |_| {}), "a witness must be heard beside a leader");
        assert!(!is_ignored(1, |_| {}), "it may have been promoted");
        let replace = |it: &mut PeerStatus| {
            it.stamp.disk = disk(9);
            it.membership.members[2].disk = disk(9);
        };
        assert!(!is_ignored(2, replace), "its disk may have been replaced");
    }

    #[test]
    fn beside_a_leader_another_voter_is_believed_only_about_the_very_membership_in_the_log() {
        let mut cx = context(Mode::Strict, 3);
        cx.raft.step(message_from(1, MessageType::MsgHeartbeat, 1));
        let mut theirs = status(&cx, 2);
        theirs.membership.position = at(1, 9);
        assert!(cx.log().holds(at(1, 9)) && is_hearsay(&cx, &theirs));
        cx.identity.pending.push(theirs.membership.clone());
        assert!(!is_hearsay(&cx, &theirs));
    }

    #[test]
    fn a_members_disk_speaks_only_under_its_own_name() {
        let cx = context(Mode::Strict, 3);
        assert!(!is_impersonation(&cx, &name(1), disk(1)));
        assert!(is_impersonation(&cx, &name(2), disk(1)));
    }
}
