//! Joins a cluster, and puts the memberships that this node learns of into effect.

use tidemark_mutant::mutant;

use super::Replica;
use crate::cluster::adoption;
use crate::node::consensus::RaftRole;
use crate::safety::version;
use crate::{Action, Membership, Rejoin};

impl Replica {
    /// Takes a committed membership from a peer or from the state. That commits nothing in the log,
    /// which may hold another entry at its position.
    pub(super) fn learn_membership(&mut self, membership: &Membership) {
        if membership.supersedes(self.cx.membership()) && !self.cx.has_withdrawn() {
            if !self.cx.log().holds(membership.position) && self.is_leader() {
                self.step_down();
            }
            self.adopt(membership.clone());
        }
    }

    /// Joins a cluster, as a disk that belongs to none. It may have a state all the same: it is a
    /// seed, or it lost its log before it had applied any membership.
    pub(super) fn join(&mut self, membership: Membership) {
        self.adopt(membership);
        if self.applied().0 > 0 || self.cx.identity.seed.is_some() {
            self.rejoin(Rejoin::WithState, "this disk has joined a cluster with its state");
        }
    }

    /// An id joins only once, so a former member needs a new one to take a seat again. That can come
    /// about without any change of membership, by a start at another address or under an adopted id.
    pub(super) fn rejoin_if_unseated(&mut self) {
        let cx = &self.cx;
        if cx.me().is_none() && cx.identity.has_joined && cx.has_seat_in(cx.membership()) {
            self.rejoin(Rejoin::NewId, "this disk's seat has been given to another");
        }
    }

    /// Returns whether this program has that membership's version. If not, the node withdraws and quits.
    pub(super) fn accepts_version_of(&mut self, membership: &Membership) -> bool {
        let Some(why) = version::why_refused(&self.cx, membership) else { return true };
        self.cx.lacks_version = true;
        self.step_down();
        self.cx.actions.push(Action::Quit(why));
        false
    }

    pub(super) fn may_adopt(&mut self, membership: &Membership) -> bool {
        mutant!(AdoptLaterVersion => return true);
        self.accepts_version_of(membership)
    }

    pub(super) fn adopt(&mut self, membership: Membership) {
        if !self.may_adopt(&membership) {
            return;
        }
        let goes_on_leading = self.is_leader() && membership.is_voter(self.cx.disk());
        if self.cx.raft.role() != RaftRole::Follower && !goes_on_leading {
            self.step_down();
        }
        let had_leader = self.leader().is_some();
        adoption::adopt(&mut self.cx, membership);
        self.commit_as_leader();
        if had_leader && self.leader().is_none() {
            let cause = "the leader has been removed".to_owned();
            self.election.handle_leader_lost(&mut self.cx, &mut self.rng, cause);
        }
        self.rejoin_if_unseated();
        self.halt_if_replaced();
        self.exchange.request_broadcast();
    }
}
