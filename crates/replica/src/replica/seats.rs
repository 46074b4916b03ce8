//! Membership: adopting a committed one, and the leader's changes to it.
//!
//! A disk that answers at a seat's address is admitted as a learner. Once it has caught up, the
//! seat's old voter is removed and then it is promoted (rule 7). The old voter is dead, so neither
//! step makes a majority harder to find.

use raft::StateRole;
use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfChangeV2};
use tidemark_log::{Mode, Position};

use super::Replica;
use super::persist::Unsaved;
use crate::{DiskId, Kind, Member, Membership, Mutant, Rejoin, Role};

/// The identity, which holds the membership more than once, must fit beside the vote.
const MEMBERS_MAX: usize = 16;

/// An operator's change to the membership. Ids are those of [`Member::public_id`].
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Change {
    /// A new seat. It never counts towards a majority before its node has caught up.
    Add {
        /// Where its node will answer.
        peer_address: String,
        /// Whether it stays a learner until it is promoted.
        learner: bool,
    },
    /// Make a learner a voter.
    Promote(DiskId),
    /// Remove a seat.
    Remove(DiskId),
}

/// Why a change was refused. It did not happen.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum ChangeError {
    #[error("another membership change or an election is under way; try again")]
    Busy,
    #[error("member not found")]
    NotFound,
    #[error("a member with that peer address exists already")]
    AddressExists,
    #[error("a cluster has at most {MEMBERS_MAX} members")]
    TooMany,
    #[error("can only promote a learner member")]
    NotLearner,
    #[error("can only promote a learner member which is in sync with leader")]
    NotCaughtUp,
    #[error("the members that would be left and that answer are not a majority")]
    WouldLoseMajority,
    #[error("none of the voters that would be left has the state yet")]
    WouldLoseState,
}

impl Replica {
    /// Proposes a change, and returns the membership that it makes, with its position in the log.
    pub fn change_membership(&mut self, change: Change) -> Result<Membership, ChangeError> {
        if !self.may_change_membership() {
            return Err(ChangeError::Busy);
        }
        let mut next = self.membership().clone();
        let find = |id: DiskId| {
            let found = self.membership().members.iter().position(|it| it.public_id() == id);
            found.ok_or(ChangeError::NotFound)
        };
        match change {
            Change::Add { peer_address, learner } => {
                if next.members.iter().any(|member| member.peer_address == peer_address) {
                    return Err(ChangeError::AddressExists);
                }
                if next.members.len() >= MEMBERS_MAX {
                    return Err(ChangeError::TooMany);
                }
                let disk = DiskId::random(&mut self.rng);
                next.members.push(Member::vacant(disk, "".into(), peer_address, !learner));
            }
            Change::Promote(id) => {
                let at = find(id)?;
                let learner = &next.members[at];
                if learner.role == Role::Voter {
                    return Err(ChangeError::NotLearner);
                }
                if !self.has_caught_up(learner) || self.voter_in_seat_of(learner).is_some() {
                    return Err(ChangeError::NotCaughtUp);
                }
                promote(&mut next, at);
            }
            Change::Remove(id) => {
                let removed = next.members.remove(find(id)?);
                if removed.role == Role::Voter {
                    next.members.retain(|member| member.name != removed.name);
                }
                let answers = |it: &&Member| {
                    it.disk == self.identity.disk || self.peers.present(it, self.now).is_some()
                };
                if next.voters().filter(answers).count() < next.majority() {
                    return Err(ChangeError::WouldLoseMajority);
                }
                if removed.role == Role::Voter {
                    self.check_state_remains(&next)?;
                }
            }
        }
        Ok(self.propose_membership(next))
    }

    /// Some voter that remains must have the state, since only voters give it to others.
    ///
    /// A leads B, and has just told it to restart its log and fetch the state. B's last report, from
    /// before that, still says that it is whole. If A then removed itself, B could never get a state.
    /// So a report counts only if it shows a state that this leader's log can still bring up to date,
    /// and from this term, so that no earlier leader's order can be on its way.
    fn check_state_remains(&self, next: &Membership) -> Result<(), ChangeError> {
        if next.is_voter(self.identity.disk) && self.has_complete_state() {
            return Ok(());
        }
        let opening = self.leading.as_ref().expect("only a leader changes the membership").opening;
        let reports = next.voters().filter_map(|voter| self.peers.present(voter, self.now));
        match reports.filter(|report| report.whole).map(|report| report.applied).max() {
            Some(applied) if applied >= opening.max(self.sendable_floor().index) => Ok(()),
            Some(_) => Err(ChangeError::Busy),
            None => Err(ChangeError::WouldLoseState),
        }
    }

    fn may_change_membership(&self) -> bool {
        self.has_committed_in_own_term()
            && self.raft.lead_transferee.is_none()
            && self.pending_in_log().next().is_none()
    }

    /// A leader changes the membership only after it has committed an entry of its own term.
    ///
    /// Until then its commit index may be behind its own membership, so the append that carries the
    /// next change would not tell a follower that the last one is committed. That follower could
    /// fall two changes behind, as [`Self::commit_superseded_memberships`] describes.
    fn has_committed_in_own_term(&self) -> bool {
        self.leading.as_ref().is_some_and(|leading| {
            self.committed().index >= leading.opening || !crate::lacks(Mutant::ChangeBeforeCommit)
        })
    }

    /// Where the log holds memberships that are not known to be committed. A leader proposes no
    /// other while there is one: only memberships one change apart have majorities that overlap.
    fn pending_in_log(&self) -> impl Iterator<Item = Position> {
        let positions = self.identity.pending.iter().map(|pending| pending.position);
        positions.filter(|position| self.storage().holds(*position))
    }

    /// A membership that another one follows in the log is committed, whatever the leader's commit
    /// index says, because no leader proposes a change before it knows that the last is committed.
    ///
    /// The voters A to E shrink to A to D, and A then proposes A to C. A restarts, which resets its
    /// commit index, and is elected again. C stores both changes, and so helps to commit the second.
    /// If C still counted five voters, D and E could elect it while A and B commit as two of three.
    fn commit_superseded_memberships(&mut self) {
        let Some(latest) = self.pending_in_log().max() else { return };
        let superseded = self.pending_in_log().filter(|position| *position < latest).max();
        if let Some(position) =
            superseded.filter(|_| crate::lacks(Mutant::IgnoreSupersededMembership))
        {
            self.raft.raft_log.commit_to(position.index.0);
        }
    }

    fn propose_membership(&mut self, mut next: Membership) -> Membership {
        next.position = Position { term: self.term(), index: self.next_index() };
        self.append_as_leader(Kind::Membership, next.encode());
        self.settle();
        next
    }

    /// Makes the next change that the disks at the seats call for, if any.
    pub(super) fn tend_seats(&mut self) {
        if !self.may_change_membership() {
            return;
        }
        let next = (0..self.membership().members.len()).find_map(|at| self.tended(at));
        // The founding membership goes into the log too, so that a state names its cluster.
        let founding = self.membership().position == Position::default();
        if let Some(next) = next.or_else(|| founding.then(|| self.membership().clone())) {
            self.propose_membership(next);
        }
    }

    /// The membership with the change that one member calls for.
    fn tended(&self, at: usize) -> Option<Membership> {
        let mut next = self.membership().clone();
        let member = &self.membership().members[at];
        if member.disk == self.identity.disk {
            next.members[at].client_address.clone_from(&self.config.client_address);
            return (next != *self.membership()).then_some(next);
        }
        if member.name == self.config.name {
            // It stood in for this very disk, which is back and leads.
            next.members.remove(at);
            return Some(next);
        }
        let (name, report) = (self.peers.occupants(self.now))
            .find(|(name, report)| member.is_seat_of(name, &report.peer_address))?;
        let disk = report.stamp.disk;

        if disk == member.disk {
            if member.promote && self.has_caught_up(member) {
                match self.voter_in_seat_of(member) {
                    Some(old) => drop(next.members.remove(old)),
                    None => promote(&mut next, at),
                }
            } else {
                next.members[at].client_address.clone_from(&report.client_address);
            }
        } else if self.membership().member(disk).is_some() {
            // The seat's own disk is back, so its stand-in is not needed.
            next.members.retain(|it| it.disk != member.disk || it.role == Role::Voter);
        } else if report.seeking && report.membership.epoch == next.epoch {
            let named = |it: &Member| it.name == *name;
            if member.name.is_empty() && next.members.iter().any(named) {
                return None;
            }
            next.members
                .retain(|it| it.role == Role::Voter || !(named(it) || it.disk == member.disk));
            next.members.push(Member {
                disk,
                alias: (member.role == Role::Vacant).then_some(member.disk),
                name: name.clone(),
                peer_address: member.peer_address.clone(),
                client_address: report.client_address.clone(),
                role: Role::Learner,
                promote: member.promote || member.role == Role::Voter,
            });
        }
        (next != *self.membership()).then_some(next)
    }

    /// Whether this node's name or address has a seat there, whichever disk is in it.
    pub(super) fn has_seat_in(&self, membership: &Membership) -> bool {
        membership.members.iter().any(|it| it.is_seat_of(&self.config.name, self.peer_address()))
    }

    fn voter_in_seat_of(&self, learner: &Member) -> Option<usize> {
        let members = &self.membership().members;
        members.iter().position(|it| it.role == Role::Voter && it.name == learner.name)
    }

    fn has_caught_up(&self, learner: &Member) -> bool {
        let needed = (self.raft.raft_log.committed.saturating_sub(self.config.lag_entries_max))
            .max(self.membership().position.index.0);
        let matched = self.raft.prs().get(learner.disk.0).map_or(0, |progress| progress.matched);
        self.peers.present(learner, self.now).is_some_and(|report| {
            report.vetted
                && report.whole
                && report.doubt.is_none()
                && matched.min(report.applied.0) >= needed
        })
    }

    /// Takes a committed membership of this cluster from a peer or from the state. Whether to join
    /// a recovery is not decided here, but by [`Self::tick_rivals`].
    pub(super) fn learn_membership(&mut self, membership: &Membership) {
        let known = self.membership();
        if membership.cluster.is_none() || self.identity.rejoin.is_some() {
            return;
        }
        if known.cluster.is_none() {
            if membership.is_established() {
                self.join_first_history(membership);
            }
            return;
        }
        if membership.epoch != known.epoch || !membership.supersedes(known) {
            return;
        }
        if self.storage().holds(membership.position) {
            self.raft.raft_log.commit_to(membership.position.index.0);
        } else if self.is_leader() {
            self.step_down();
        }
        self.adopt(membership.clone());
    }

    /// Joins a cluster, as a disk that belongs to none.
    pub(super) fn join_first_history(&mut self, membership: &Membership) {
        if self.state.applied.0 > 0 {
            return self.renew(Rejoin::Wipe, "the state has lost the log that it belongs to");
        }
        self.adopt(membership.clone());
    }

    pub(super) fn adopt_committed_membership(&mut self) {
        self.commit_superseded_memberships();
        while let Some(at) = self.identity.pending.iter().position(|pending| {
            pending.position.index.0 <= self.raft.raft_log.committed
                && self.storage().holds(pending.position)
        }) {
            let membership = self.identity.pending.remove(at);
            if membership.supersedes(self.membership()) {
                self.adopt(membership);
            }
        }
    }

    pub(super) fn adopt(&mut self, membership: Membership) {
        let disk = self.identity.disk;
        if self.raft.state != StateRole::Follower
            && !(self.is_leader() && membership.is_voter(disk))
        {
            self.step_down();
        }
        let led = self.leader().is_some();
        let previous = std::mem::replace(&mut self.identity.membership, membership);
        self.remember_names();
        let membership = &self.identity.membership;
        let members: Vec<String> = membership
            .members
            .iter()
            .map(|it| format!("{}={}/{:?}", it.name, it.disk, it.role))
            .collect();
        tracing::info!(index = membership.position.index.0, "members: {}", members.join(" "));

        self.identity.witnessed.retain(|disk, _| membership.member(*disk).is_some());
        self.identity.ever_used = true;
        self.note_unsaved(Unsaved::Binding);
        self.reconfigure_raft(&previous);
        if led && self.leader().is_none() {
            self.lose_leader();
        }

        if self.me().is_some() {
            self.identity.has_joined = true;
            self.identity.former = None;
        } else if self.identity.has_joined && self.has_seat_in(self.membership()) {
            self.renew(Rejoin::NewId, "this disk's seat has been given to another");
        }
        self.gossip.news = true;
    }

    /// Tells raft-rs how the membership differs from `previous`. For a leader that is one step.
    pub(super) fn reconfigure_raft(&mut self, previous: &Membership) {
        let membership = &self.identity.membership;
        if self.config.tier == Mode::Relaxed {
            let window = if crate::lacks(Mutant::NoAckWindow) { self.window() } else { u64::MAX };
            self.durability.set_window(window);
        }
        let changed = |role: Role| {
            let is_news = move |it: &&Member| {
                it.role == role && previous.member(it.disk).is_none_or(|old| old.role != role)
            };
            membership.members.iter().filter(is_news)
        };
        let removed = previous.members.iter().filter(|it| membership.member(it.disk).is_none());
        // Voters first: raft-rs refuses any step that leaves none.
        let steps = (changed(Role::Voter).map(|it| (ConfChangeType::AddNode, it)))
            .chain(changed(Role::Learner).map(|it| (ConfChangeType::AddLearnerNode, it)))
            .chain(removed.map(|it| (ConfChangeType::RemoveNode, it)));
        for (change_type, member) in steps {
            let step =
                ConfChangeSingle { change_type, node_id: member.disk.0, ..Default::default() };
            let change = ConfChangeV2 { changes: vec![step].into(), ..Default::default() };
            self.raft.apply_conf_change(&change).expect("one step, and a voter remains");
        }
    }
}

fn promote(membership: &mut Membership, at: usize) {
    membership.members[at].role = Role::Voter;
    membership.members[at].promote = false;
    if membership.voters().count() >= membership.voters_min {
        membership.voters_min = 0;
    }
}
