//! Decides whose messages count.
//!
//! The host says which name a message came from, and under TLS it has checked that name against the
//! sender's certificate. The rules here decide what that name may say. An *outsider* is a name that
//! this node does not take for a member: one that was removed, or has yet to be added. It is sent
//! our status, from which it learns where it stands, and is believed only while this node
//! [may be behind](may_be_claimed_by), and only if [another says the same](Outsiders::is_seconded).

use std::collections::{BTreeMap, BTreeSet};

use tidemark_mutant::mutant;

use crate::address::{is_same_address, is_same_host};
use crate::config::ELECTION_TICKS;
use crate::ids::{DiskId, Name};
use crate::node::context::Context;
use crate::protocol::status::PeerStatus;
use crate::safety::quorum::{expected_voice, is_quorum};
use crate::safety::{rollback, sole_voter};
use crate::saved::membership::Membership;

/// How long an outsider's claim counts. It repeats that ten times a second.
const CLAIM_TICKS: u64 = 5 * ELECTION_TICKS;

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

/// An empty disk joins on the word of a caller that its settings name. Any other must be in its machine's record, or be a
/// member to a node that either of those names. The disk first listens, and refuses a caller without which those nodes
/// have a leader or a majority of the same cluster. `dialled` has the address at which each name answers.
///
/// Clones of A, B and C run in a lab, and add S, which can reach D. D gets a new disk while the real members are
/// down. If it joined S, it would serve the lab's ledger.
///
/// A new machine has no record. If its settings name nobody else, or only seats that the caller's cluster has
/// removed, there may be nobody left whom it could ask. It then believes the caller.
pub(crate) fn may_admit_us(
    cx: &Context,
    dialled: &BTreeMap<Name, String>,
    (caller, status): (&Name, &PeerStatus),
) -> bool {
    mutant!(JoinAnyCaller => return true);
    let (named, record) = (&cx.config.initial_cluster, cx.config.record.as_ref());
    mutant!(EmptyDiskIgnoresRecord => if named.len() == 1 && record.is_some() { return false });
    let is_recorded = |name: &Name| {
        record.zip(dialled.get(name)).is_some_and(|(record, at)| record.has_member(name, at))
    };
    let (sponsors, objectors): (Vec<&PeerStatus>, Vec<_>) = (cx.peers.occupants(cx.now))
        .filter(|(name, _)| named.contains_key(*name) || is_recorded(name))
        .map(|(_, theirs)| theirs)
        .filter(|it| it.membership.cluster_id() == status.membership.cluster_id())
        .partition(|it| dialled.get(caller).is_some_and(|at| it.membership.has_member(caller, at)));
    let voters = objectors.iter().filter(|it| it.membership.is_voter(it.stamp.disk)).count();
    let may_serve = |it: &&PeerStatus| it.has_leader || voters >= it.membership.majority();
    let is_unopposed = cx.now >= cx.config.listen_ticks && !objectors.iter().any(may_serve);
    mutant!(JoinUnopposedCaller => if is_unopposed { return true });
    let mut others = named.iter().filter(|(name, _)| **name != cx.config.name);
    let knows_nobody =
        record.is_none() && others.all(|(name, at)| status.membership.has_removed(name, at));
    let is_known = is_recorded(caller) || !sponsors.is_empty() || knows_nobody;
    named.contains_key(caller) || (is_known && is_unopposed)
}

/// A node takes no membership from a disk that it can expose. Nor does a member take one from a disk
/// that is neither in that membership nor one of its own voters. While it has a leader, it takes from
/// others only one that is in its log.
///
/// Clones of A, B and C run in a lab, at the same addresses, and remove members. A later boots on its clone's
/// volume by mistake. If the others believed it, they would all give up their seats.
pub(crate) fn is_hearsay(cx: &Context, status: &PeerStatus) -> bool {
    let sender = status.stamp.disk;
    let has_no_seat =
        !cx.membership().is_voter(sender) && status.membership.member(sender).is_none();
    mutant!(LearnFromOldCopy => return cx.me().is_some() && has_no_seat);
    let is_leaders_to_tell =
        has_other_leader(cx, status) && !cx.identity.pending.contains(&status.membership);
    (cx.me().is_some() && (has_no_seat || is_leaders_to_tell)) || rollback::exposes(cx, status)
}

/// After a reboot, a node listens before it takes part, unless a confirmed voter has a leader.
///
/// A is rolled back to when it was the only member. It has nobody to ask, and would sell its slots
/// again before the members that it has forgotten had called.
pub(crate) fn has_listened(cx: &Context) -> bool {
    mutant!(ServeWithoutListening => return true);
    let mut statuses = cx.membership().voters().filter_map(|voter| cx.status_of(voter));
    cx.identity.doubt.is_confirmed()
        || (cx.now >= cx.config.listen_ticks && sole_voter::has_asked_everybody(cx))
        || statuses.any(|status| status.is_confirmed && status.has_leader)
}

/// Whether to listen to an outsider whose later membership has a seat for it and for this node.
///
/// C is away while D and E are added, and A and B then fail. If C ignored D and E, that sound
/// majority would never serve. Or A is rolled back to when it was alone, and leads a second cluster.
///
/// A removed member could make the same claim, and cannot be told from one that was added again. So
/// it is heard only while this node may be behind: it has had time to hear of a leader and has
/// not, and either has no quorum or [is still listening](has_listened). A sole member is always its
/// own leader, and so also hears a name that is new to it.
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

/// What the outsiders that this node [listens to](may_be_claimed_by) have claimed lately.
#[derive(Default)]
pub(crate) struct Outsiders {
    claims: BTreeMap<Name, Claim>,
}

struct Claim {
    address: String,
    membership: Membership,
    heard_at: u64,
}

impl Outsiders {
    /// Notes an outsider's claim, and returns whether it has a second: another outsider that shows the same
    /// membership, or an operator who has put this new name on the command line. One outsider's word is not enough.
    ///
    /// E has been removed, and tells C, which is cut off, that they are now the only two voters. If C believed it,
    /// the two would sell the slots that the others are selling.
    ///
    /// A certificate may be good for any name at its host. So two names at one host count as one, unless
    /// this node is at that host too.
    pub fn is_seconded(&mut self, cx: &Context, caller: &Name, status: &PeerStatus) -> bool {
        mutant!(BelieveOneOutsider => return true);
        self.claims.retain(|name, it| name != caller && cx.now < it.heard_at + CLAIM_TICKS);
        let (address, membership) = (status.peer_address.clone(), status.membership.clone());
        let is_local = is_same_host(&address, cx.peer_address());
        let has_second = self.claims.values().any(|other| {
            other.membership == membership && (is_local || !is_same_host(&other.address, &address))
        });
        self.claims.insert(caller.clone(), Claim { address, membership, heard_at: cx.now });
        has_second || (is_new_name(cx, caller) && given_address(cx, caller).is_some())
    }

    /// What to add to the reason for waiting, while an outsider's claim has no second.
    pub fn advice(&self, cx: &Context) -> Option<String> {
        let is_open = |it: &Claim| {
            cx.now < it.heard_at + CLAIM_TICKS && it.membership.supersedes(cx.membership())
        };
        let (name, _) = self.claims.iter().find(|(_, claim)| is_open(claim))?;
        let remedy = if is_new_name(cx, name) {
            ", or add it to this node's --initial-cluster"
        } else if cx.me().is_none() {
            ", or, if it serves, stop this node and run `tidemark recover --rejoin` here"
        } else {
            ""
        };
        Some(format!(
            ". But first see the status of {name}, which says that the members have changed since. A \
             removed member could say the same. If it is right, start another member{remedy}"
        ))
    }
}

fn is_new_name(cx: &Context, name: &Name) -> bool {
    !cx.identity.known_names.contains(name) && !cx.membership().former_names.contains(name)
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

    use tidemark_log::Mode;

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
    fn an_outsider_is_seconded_by_another_host_that_says_the_same_or_by_the_operator() {
        let (mut cx, later) = (context(Mode::Strict, 3), context(Mode::Strict, 6));
        let mut outsiders = Outsiders::default();
        let mut claim = |cx: &Context, node, alter: fn(&mut PeerStatus)| {
            let mut theirs = status(&later, node);
            alter(&mut theirs);
            outsiders.is_seconded(cx, &name(node), &theirs)
        };
        assert!(!claim(&cx, 4, |_| {}) && !claim(&cx, 4, |_| {}));
        assert!(!claim(&cx, 5, |it| it.peer_address = "N4:2".into()), "one host has two names");
        assert!(!claim(&cx, 5, |it| it.membership.position = at(9, 9)));
        assert!(claim(&cx, 5, |_| {}) && claim(&cx, 4, |_| {}));
        cx.now += CLAIM_TICKS;
        assert!(!claim(&cx, 4, |_| {}));
        cx.config.initial_cluster.insert(name(4), "n4:1".into());
        assert!(claim(&cx, 4, |_| {}));
        cx.identity.known_names.insert(name(4));
        assert!(!claim(&cx, 4, |_| {}), "a removed member stays on the command line");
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
    fn only_a_new_machine_believes_a_caller_that_has_removed_everybody_in_its_settings() {
        let mut cx = crate::testing::blank_context(3);
        cx.now = cx.config.listen_ticks;
        let mut theirs = status(&context(Mode::Strict, 5), 4);
        let mut is_admitted = |cx: &Context, removed: &[u64]| {
            let seat = |node: &u64| (name(*node), format!("n{node}:1"));
            theirs.membership.former_seats = removed.iter().map(seat).collect();
            may_admit_us(cx, &theirs.membership.addresses().collect(), (&name(4), &theirs))
        };
        assert!(!is_admitted(&cx, &[1]) && is_admitted(&cx, &[1, 2]));
        let recorded = context(Mode::Strict, 3);
        cx.config.record = crate::MachineRecord::of(recorded.membership(), &name(0));
        assert!(!is_admitted(&cx, &[1, 2]));
    }

    #[test]
    fn a_members_disk_speaks_only_under_its_own_name() {
        let cx = context(Mode::Strict, 3);
        assert!(!is_impersonation(&cx, &name(1), disk(1)));
        assert!(is_impersonation(&cx, &name(2), disk(1)));
    }
}
