//! Whose messages count.
//!
//! The host says which name a message came from, and under TLS it has checked that name against the
//! sender's certificate. The rules here decide what that name may say. An *outsider* is a name that
//! this node does not take for a member: one that was removed, or has yet to be added. It is sent
//! reports, from which it learns where it stands, and nothing that it says is believed.

use std::collections::{BTreeMap, BTreeSet};

use super::Replica;
use crate::config::ELECTION_TICKS;
use crate::report::Report;
use crate::{DiskId, Name};

/// An outsider reports ten times a second, and is mentioned in the log about twice a minute.
const WARNING_GAP_TICKS: u64 = 100 * ELECTION_TICKS;

impl Replica {
    /// Whether this name has a seat in the newest membership that this node knows to be committed.
    pub fn is_member(&self, name: &str) -> bool {
        !name.is_empty() && self.membership().members.iter().any(|member| *member.name == *name)
    }

    /// The peer address of each member, and of each name on the command line. Unlike
    /// [`Replica::addresses`], it includes this node, and none that rests on a peer's own word.
    pub fn listed_addresses(&self) -> BTreeMap<Name, String> {
        let members = self.membership().members.iter().filter(|member| !member.name.is_empty());
        let members = members.map(|member| (member.name.clone(), member.peer_address.clone()));
        members.chain(self.config.initial_cluster.clone()).collect()
    }

    /// Every name that this disk has known, including those of members that were removed.
    pub fn known_names(&self) -> BTreeSet<Name> {
        let listed = self.listed_addresses().into_keys();
        listed.chain(self.identity.known_names.iter().cloned()).collect()
    }

    /// Call it whenever the membership changes, so that [`Self::believes`] can tell a name that
    /// is left over on the command line from one that the operator has just put there.
    pub(super) fn remember_names(&mut self) {
        self.identity.known_names = self.known_names();
    }

    /// A disk that is a member speaks only under that member's name.
    ///
    /// Votes and acknowledgements are counted by disk. Without this rule, one node could cast a
    /// majority's votes, and a removed node could send entries as the leader's disk.
    pub(super) fn is_impersonation(&self, from: &Name, disk: DiskId) -> bool {
        self.membership().member(disk).is_some_and(|member| member.name != *from)
    }

    /// Once this node belongs to a cluster, only that cluster's members can tell it anything.
    ///
    /// A report carries the sender's membership, and a later one replaces ours. Without this rule,
    /// a removed node could put itself back, or announce a recovery and have every disk wiped.
    ///
    /// A node can be away for so long that none of the members that it knows is left. The operator
    /// then adds a present member to its command line, and we believe that name until the
    /// membership next changes. A name that was there before gets no such credit.
    pub(super) fn believes(&self, name: &Name) -> bool {
        let is_newly_listed = self.config.initial_cluster.contains_key(name)
            && !self.identity.known_names.contains(name);
        self.membership().cluster.is_none() || self.is_member(name) || is_newly_listed
    }

    /// Whether to believe an outsider whose later membership has a seat for it and for this node.
    ///
    /// A cluster is created on A and grows to five. A's volume is then rolled back to when it was
    /// alone. If A ignored the four that call it, it would lead a second cluster for ever.
    ///
    /// A removed member could make the same claim, and so could a staging cluster that was made from
    /// copies of our disks. So a member that has other members to ask never believes it. A sole
    /// member believes a name that is new to it. A disk that is no member has no vote to misuse, and
    /// believes any name once the members that it knows have fallen silent.
    pub(super) fn may_be_claimed_by(&self, caller: &Name, report: &Report) -> bool {
        let (ours, theirs) = (self.membership(), &report.membership);
        let calls_from_its_seat = (theirs.members.iter())
            .any(|it| it.name == *caller && it.peer_address == report.peer_address);
        let has_seats_for_both = ours.shares_history_with(theirs)
            && theirs.supersedes(ours)
            && calls_from_its_seat
            && self.has_seat_in(theirs);

        let hears_a_member =
            ours.members.iter().any(|it| self.peers.occupant(&it.name, self.now).is_some());
        let is_alone = self.now >= self.config.listen_ticks && !hears_a_member;
        let is_credible = match self.me() {
            Some(_) => ours.members.len() == 1 && !self.identity.known_names.contains(caller),
            None => is_alone,
        };
        has_seats_for_both && is_credible
    }

    /// Takes from an outsider's report only that it answers at the address of a vacant seat, if it
    /// does. The leader may then give it that seat.
    pub(super) fn handle_outsider(
        &mut self,
        from: &Name,
        report: Box<Report>,
        echoed: Option<u64>,
    ) {
        let seats = &self.membership().members;
        if seats.iter().any(|seat| seat.is_seat_of(from, &report.peer_address)) {
            if let Some(tick) = echoed {
                self.peers.note_answer(from, tick, report);
            }
        } else if self.gossip.warned_of_outsider.is_none_or(|at| self.now >= at + WARNING_GAP_TICKS)
        {
            self.gossip.warned_of_outsider = Some(self.now);
            tracing::warn!(
                "{from} is not a member as far as this node knows, so it is ignored. If it was \
                 removed, stop it. If it is a member and this node cannot catch up, add it to this \
                 node's --initial-cluster"
            );
        }
    }
}
