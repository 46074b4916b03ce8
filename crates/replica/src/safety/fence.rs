//! Stops the nodes of a cluster that has been replaced.
//!
//! Three volumes of five fail to mount. The operator makes a new cluster from a survivor, and it
//! sells slots. The three then reboot with their real disks. They are a majority of the old cluster,
//! and a new id alone would not keep them from electing a leader and selling those slots again.
//!
//! Only a node's own dialling counts, and only at the address of a member. So a copy that is served
//! on other ports, for a rehearsal, stops nobody. If the old nodes cannot reach any node of the new
//! cluster, nothing stops them but the operator.
//!
//! A successor says so in its hello, under TLS. If it has another authority, it proves instead that it has
//! the cluster's [secret](give_secret).
//!
//! A rehearsal is a successor too, and may come to answer at a member's address by mistake. A node
//! cannot tell it from a real successor with other names and addresses, so no restart ends the halt. It ends
//! with [`recover --resume`](crate::resume), or once a member says that the member at that address
//! [has been removed](is_lifted_by).
//!
//! Each of these leads to a start, at which the node dials every member again.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_formats::ClusterVersion;
use tidemark_mutant::mutant;

use crate::address::is_same_address;
use crate::ids::Name;
use crate::node::context::Context;
use crate::safety::trust;
use crate::saved::identity::Halt;
use crate::saved::membership::{Lineage, Member, Membership};

/// A node of a cluster that was made from a seed, as it introduces itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SeededNode {
    /// Its cluster's lineage.
    pub lineage: Lineage,
}

/// The last attempt to connect to a name.
struct Dialled {
    address: String,
    found: Option<SeededNode>,
}

#[derive(Default)]
pub(crate) struct Fence {
    dialled: BTreeMap<Name, Dialled>,
    /// The tick at which this process last woke from standing still.
    woke_at: Option<u64>,
    /// The addresses at which nothing has listened since then.
    closed: BTreeSet<String>,
}

impl Fence {
    pub fn note_dialled(&mut self, name: &Name, address: &str, found: Option<SeededNode>) {
        self.dialled.insert(name.clone(), Dialled { address: address.to_owned(), found });
    }

    /// What was found under a member's name counts only if it was found at that member's address.
    ///
    /// A removed machine calls as "F", and says that it is a successor when it is called back. The real
    /// F is then added on another host. If the name were enough, every member would halt.
    fn dialled_at(&self, cx: &Context, member: &Member) -> Option<&Dialled> {
        let dialled = self.dialled.get(&member.name)?;
        mutant!(FenceByNameAlone => return Some(dialled));
        let address = trust::given_address(cx, &member.name).unwrap_or(&member.peer_address);
        is_same_address(&dialled.address, address).then_some(dialled)
    }

    /// A starting node dials every member once before it takes part.
    ///
    /// In the example above, the three could otherwise find each other, and sell a slot, before any
    /// of them had reached the new cluster.
    pub fn has_dialled_all(&self, cx: &Context) -> bool {
        mutant!(ServeBeforeDialling => return true);
        let needs_dialling = |it: &&Member| it.name != cx.config.name;
        let mut members = cx.membership().members.iter().filter(needs_dialling);
        members.all(|member| self.dialled_at(cx, member).is_some())
    }

    pub fn note_standstill(&mut self, now: u64) {
        self.woke_at = Some(now);
        mutant!(KeepClosedAddresses => return);
        self.closed.clear();
    }

    /// The dial must have begun after the last standstill. A successor may have started there since an earlier one.
    pub fn note_closed(&mut self, cx: &Context, address: &str) {
        if self.is_waking(cx) {
            self.closed.insert(address.to_owned());
        }
    }

    /// A node that has stood still waits until every member has answered again. For one that does not,
    /// it waits until that address has refused a new connection, or for as long as it takes to dial it again.
    ///
    /// Three machines of five are frozen, and the operator makes a new cluster from the other two.
    /// The three wake, still connected to each other, and would sell a slot before they had redialled.
    pub fn is_waking(&self, cx: &Context) -> bool {
        mutant!(ServeOnWaking => return false);
        mutant!(WakeAtAnyClosedAddress => if !self.closed.is_empty() { return false });
        self.woke_at.filter(|at| cx.now < at + cx.config.listen_ticks).is_some_and(|at| {
            let mut others = cx.membership().members.iter().filter(|it| it.name != cx.config.name);
            let is_closed = |member| {
                self.dialled_at(cx, member).is_some_and(|it| self.closed.contains(&it.address))
            };
            others.any(|member| !cx.peers.has_echoed(&member.name, at + 1) && !is_closed(member))
        })
    }

    /// A node stops if a successor of its cluster answers at the address of a member.
    ///
    /// This is asked again whenever the membership changes, because a connection outlasts that.
    pub fn successor(&self, cx: &Context) -> Option<(Halt, Lineage)> {
        mutant!(NoFence => return None);
        let ours = cx.membership().lineage()?;
        cx.membership().members.iter().find_map(|member| {
            let theirs = self.dialled_at(cx, member)?.found.as_ref()?.lineage;
            theirs.succeeds(ours).then(|| (Halt::Replaced(member.name.clone()), theirs))
        })
    }
}

/// A node stops for any later cluster of its root that a promotion has made, wherever it hears of it. A promotion is no
/// rehearsal, and its nodes are at other addresses.
///
/// A region is lost, its standbys are promoted by force, and the region's power returns. Its nodes would dial only each other.
///
/// A cluster that has handed over serves nothing anyway, and still feeds the standbys that lag.
pub(crate) fn is_succeeded_by(ours: &Membership, cluster_id: u64, lineage: Lineage) -> bool {
    mutant!(IgnorePromotedSuccessor => return false);
    let is_later = ours.lineage().is_some_and(|it| lineage.succeeds(it));
    is_later && ours.cluster_id() != Some(cluster_id) && ours.successor().is_none()
}

/// Every membership from cluster version 12 on has a secret, and keeps the one that it has inherited.
///
/// The new cluster has a new members' authority, so the three cannot shake hands with it. If they halted for
/// that alone, any stranger at a member's address could stop a sound cluster.
pub(crate) fn give_secret(cx: &Context, membership: &mut Membership) {
    if membership.version >= ClusterVersion::THIRD {
        membership.secret.get_or_insert(cx.config.spare_secret);
    }
}

/// A halt was a mistake if the cluster has removed the member at whose address the successor answered.
///
/// C is away while E is removed, and E's machine is then used for a rehearsal. C returns, and dials E
/// before it has heard of that. Any other change shows nothing: an old majority that has not reached
/// its successor changes its membership too.
pub(crate) fn is_lifted_by(cx: &Context, later: &Membership) -> bool {
    let Some(Halt::Replaced(name)) = &cx.identity.halt else {
        return false;
    };
    mutant!(LiftHaltOnAnyChange => return later.supersedes(cx.membership()));
    let dialled = trust::listed_addresses(cx).remove(name);
    let has_left = dialled.is_some_and(|address| later.may_have_moved(name, &address));
    later.supersedes(cx.membership()) && (!later.has_name(name) || has_left)
}

#[cfg(test)]
mod tests {
    use tidemark_log::{Index, Mode};

    use super::*;
    use crate::testing::{at, context, name};

    #[test]
    fn only_a_later_cluster_of_the_same_root_at_a_members_address_stops_a_node() {
        let cx = context(Mode::Strict, 3);
        let ours = cx.membership().lineage().unwrap();
        let is_replaced_by = |name: &Name, lineage| {
            let mut fence = Fence::default();
            fence.note_dialled(name, &format!("{name}:1"), Some(SeededNode { lineage }));
            fence.successor(&cx).is_some()
        };
        let successor = Lineage { first_index: Index(100), ..ours };
        assert!(is_replaced_by(&name(1), successor));
        assert!(!is_replaced_by(&name(7), successor));
        assert!(!is_replaced_by(&name(1), ours));
        assert!(!is_replaced_by(&name(1), Lineage { root: 9, ..successor }));
        assert!(is_replaced_by(&name(1), Lineage { root: Lineage::UNKNOWN_ROOT, ..successor }));
    }

    #[test]
    fn a_successor_stops_a_node_only_from_the_members_address() {
        let cx = context(Mode::Strict, 3);
        let lineage = Lineage { first_index: Index(100), ..cx.membership().lineage().unwrap() };
        let halt = |dialled| {
            let mut fence = Fence::default();
            fence.note_dialled(&name(1), dialled, Some(SeededNode { lineage }));
            fence.successor(&cx).map(|(halt, _)| halt)
        };
        assert_eq!(halt("n1:1"), Some(Halt::Replaced(name(1))));
        assert_eq!(halt("squatter:1"), None);
    }

    #[test]
    fn the_halt_that_a_restart_ended_in_the_first_release_is_read_as_a_lasting_one() {
        let halt: Halt = serde_json::from_str(r#"{"MaybeReplaced":"n1"}"#).unwrap();
        assert_eq!(halt, Halt::Replaced(name(1)));
    }

    #[test]
    fn a_halt_ends_if_that_member_was_added_again_at_another_address() {
        let mut cx = context(Mode::Strict, 3);
        cx.identity.halt = Some(Halt::Replaced(name(1)));
        let mut later = Membership { position: at(1, 9), ..cx.membership().clone() };
        assert!(!is_lifted_by(&cx, &later));
        later.members[1].peer_address = "elsewhere:1".into();
        later.note_former_seats(cx.membership());
        assert!(is_lifted_by(&cx, &later));
    }

    #[test]
    fn a_membership_gets_a_secret_only_once_and_not_before_its_version_allows() {
        let (cx, inherited) = (context(Mode::Strict, 3), Some(crate::Secret([9; 16])));
        let secret_at = |version, secret| {
            let mut membership = Membership { version, secret, ..Membership::default() };
            give_secret(&cx, &mut membership);
            membership.secret
        };
        assert_eq!(secret_at(ClusterVersion::SECOND, None), None);
        assert_eq!(secret_at(ClusterVersion::THIRD, None), Some(cx.config.spare_secret));
        assert_eq!(secret_at(ClusterVersion::THIRD, inherited), inherited);
    }

    #[test]
    fn a_wait_after_a_standstill_ends_only_once_each_silent_members_own_address_has_refused() {
        let (cx, mut fence) = (context(Mode::Strict, 3), Fence::default());
        let refuse = |fence: &mut Fence, member, address| {
            fence.note_dialled(&name(member), address, None);
            fence.note_closed(&cx, address);
            fence.is_waking(&cx)
        };
        for _ in 0..2 {
            fence.note_standstill(cx.now);
            assert!(refuse(&mut fence, 1, "n1:1") && refuse(&mut fence, 2, "squatter:1"));
            assert!(!refuse(&mut fence, 2, "n2:1"));
        }
        fence.note_standstill(cx.now);
        assert!(fence.is_waking(&cx));
    }

    #[test]
    fn every_other_member_has_to_be_dialled() {
        let (cx, mut fence) = (context(Mode::Strict, 3), Fence::default());
        fence.note_dialled(&name(1), "n1:1", None);
        assert!(!fence.has_dialled_all(&cx));
        fence.note_dialled(&name(2), "n2:1", None);
        assert!(fence.has_dialled_all(&cx));
    }
}
