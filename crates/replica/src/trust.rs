//! Decides whose messages count.
//!
//! The host says which name a message came from, and under TLS it has checked that name against the
//! sender's certificate. The rules here decide what that name may say. An *outsider* is a name that
//! this node does not take for a member: one that was removed, or has yet to be added. It is sent
//! our status, from which it learns where it stands, and nothing that it says is believed.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_mutant::mutant;

use crate::context::Context;
use crate::ids::{DiskId, Name};
use crate::status::PeerStatus;

/// The peer address of each member, and of each name on the command line.
pub(crate) fn listed_addresses(cx: &Context) -> BTreeMap<Name, String> {
    cx.membership().addresses().chain(cx.config.initial_cluster.clone()).collect()
}

/// Every name that this disk has known, including those of members that were removed.
pub(crate) fn known_names(cx: &Context) -> BTreeSet<Name> {
    listed_addresses(cx).into_keys().chain(cx.identity.known_names.iter().cloned()).collect()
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
///
/// A node can be away while the members that it knows are replaced. So one that hears no majority of
/// its voters also believes the names on its command line. It cannot tell a name that was added again
/// from one that was removed for good, and leaves that to the operator who wrote the list.
pub(crate) fn believes(cx: &Context, name: &Name, answers_at_its_address: bool) -> bool {
    let ours = cx.membership();
    let is_stranded = || {
        mutant!(IgnoreListedNames => return false);
        let hears_majority = ours.voters().filter(|it| cx.is_up(it)).count() >= ours.majority();
        cx.now >= cx.config.listen_ticks && !hears_majority
    };
    !cx.has_cluster()
        || ours.has_name(name)
        || (cx.config.initial_cluster.contains_key(name) && answers_at_its_address && is_stranded())
}

/// A member takes no membership from a disk that is a member neither of that one nor of its own.
///
/// A's disk is replaced by a copy while the cluster is down. A staging cluster calls A first, and the
/// copy takes up its membership. If the others believed A when they return, they would all
/// give up their seats.
pub(crate) fn is_hearsay(cx: &Context, status: &PeerStatus) -> bool {
    let sender = status.stamp.disk;
    cx.me().is_some()
        && cx.membership().member(sender).is_none()
        && status.membership.member(sender).is_none()
}

/// Whether to believe an outsider whose later membership has a seat for it and for this node.
///
/// A cluster is created on A and grows to five. A's volume is then rolled back to when it was
/// alone. If A ignored the four that call it, it would lead a second cluster for ever.
///
/// A removed member could make the same claim, and so could a staging cluster that was made from
/// copies of our disks. So a member that has other members to ask never believes it. A sole member
/// believes a name that is new to it. A disk that is no member has no vote to misuse, and believes
/// any name once the members that it knows have fallen silent.
pub(crate) fn may_be_claimed_by(cx: &Context, caller: &Name, status: &PeerStatus) -> bool {
    let (ours, theirs) = (cx.membership(), &status.membership);
    let calls_from_its_seat = (theirs.members.iter())
        .any(|member| member.name == *caller && member.peer_address == status.peer_address);
    let has_seats_for_both =
        theirs.supersedes(ours) && calls_from_its_seat && cx.has_seat_in(theirs);

    // Another old copy at a member's address knows no more than this one, and counts as silence.
    let is_member = |status: &PeerStatus| status.membership.member(status.stamp.disk).is_some();
    let hears_a_member = ours.members.iter().filter_map(|it| cx.occupant(&it.name)).any(is_member);
    let is_alone = cx.now >= cx.config.listen_ticks && !hears_a_member;
    let is_credible = match cx.me() {
        Some(_) => ours.seats().count() == 1 && !cx.identity.known_names.contains(caller),
        None => is_alone,
    };
    has_seats_for_both && is_credible
}

#[cfg(test)]
mod tests {
    use tidemark_log::Mode;

    use super::*;
    use crate::testing::{at, context, disk, hear, name, status};

    /// Whether `n4`, of a later membership of five, is believed.
    fn is_claimed(cx: &Context) -> bool {
        let mut theirs = status(&context(Mode::Strict, 5), 4);
        theirs.membership.position = at(2, 20);
        may_be_claimed_by(cx, &name(4), &theirs)
    }

    #[test]
    fn a_member_that_has_others_to_ask_never_believes_an_outsider() {
        let mut cx = context(Mode::Strict, 3);
        cx.now = cx.config.listen_ticks;
        assert!(!is_claimed(&cx));
        hear(&mut cx, 1, |_| {});
        assert!(!is_claimed(&cx));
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
        hear(&mut cx, 1, |_| {});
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
    fn a_members_disk_speaks_only_under_its_own_name() {
        let cx = context(Mode::Strict, 3);
        assert!(!is_impersonation(&cx, &name(1), disk(1)));
        assert!(is_impersonation(&cx, &name(2), disk(1)));
    }

    #[test]
    fn a_name_on_the_command_line_is_believed_only_while_no_majority_answers() {
        let mut cx = context(Mode::Strict, 4);
        cx.identity.membership.members.pop();
        let believed = |cx: &Context| [1, 3, 7].map(|node| believes(cx, &name(node), true));
        assert_eq!(believed(&cx), [true, false, false]);
        cx.now = cx.config.listen_ticks;
        assert_eq!(believed(&cx), [true, true, false]);
        hear(&mut cx, 1, |_| {});
        assert_eq!(believed(&cx), [true, false, false]);
    }
}
