//! Plans the leader's changes to the membership: those that an operator asks for, and those that
//! replace a seat's disk.
//!
//! A new disk that answers at a seat's address is admitted as a learner. Once it has caught up, the
//! seat's old voter is removed, and then the learner is promoted. The old voter is dead, so neither
//! step makes a majority harder to find.

use fastrand::Rng;
use tidemark_log::{Index, Mode};
use tidemark_mutant::mutant;

use super::promotion::{why_not_predecessor, why_unfit};
use crate::address::is_same_address;
use crate::ids::{DiskId, Name};
use crate::node::context::Context;
use crate::protocol::status::PeerStatus;
use crate::safety::quorum::{Voice, expected_voice, is_quorum};
use crate::safety::version;
use crate::saved::membership::{MEMBERS_MAX, Member, Membership, Role, Successor, Vacancy};
use crate::serving::catch_up::StateTracker;

/// An operator's change to the membership. Ids are those of [`Member::public_id`].
#[derive(Clone, Debug, PartialEq, Eq)]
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
    /// Raise the cluster's version to the latest that its members have.
    FinishUpgrade,
    /// Remove a seat, and add it again at another address under the same id. Since cluster version 12.
    Move {
        /// The seat's id.
        id: DiskId,
        /// Where its node will answer.
        peer_address: String,
    },
    /// End the cluster with a [last entry](super::promotion) that names its successor.
    HandOver {
        /// The id of the cluster that is to end. Standbys pass it on, and the first member that gets it checks it.
        predecessor: Option<u64>,
        /// What replaces it.
        successor: Successor,
    },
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
    #[error(
        "no majority of the voters that would be left has the state yet; wait until they are ready"
    )]
    WouldLoseCopies,
    #[error("no majority of the voters would have room for puts; free some disk space first")]
    WouldLoseRoom,
    #[error(
        "a member that moves does not vote until it has caught up, so move one at a time: another has yet to join"
    )]
    AnotherIsJoining,
    #[error("the only voter cannot move: add another member first")]
    SoleVoter,
    #[error("{0}")]
    NotAllUpgraded(String),
    #[error("{0}")]
    UnfitSuccessor(String),
}

/// Proof that the leader may propose one change now.
pub(crate) struct ChangePlanner<'a> {
    cx: &'a Context,
    /// The last of the entries that open the leader's term.
    opening: Index,
}

impl<'a> ChangePlanner<'a> {
    /// There is no planner while an earlier change may be uncommitted, because only memberships
    /// that are one change apart have majorities that overlap.
    pub fn new(cx: &'a Context, opening: Index) -> Option<Self> {
        let may_change = has_committed_in_own_term(cx, opening)
            && !cx.raft.is_transferring_leadership()
            && cx.pending_memberships().next().is_none()
            && cx.membership().successor().is_none();
        may_change.then_some(Self { cx, opening })
    }

    /// The membership that an operator's change would make.
    pub fn apply(
        &self,
        change: Change,
        state: &StateTracker,
        rng: &mut Rng,
    ) -> Result<Membership, ChangeError> {
        let mut next = self.cx.membership().clone();
        match change {
            Change::Add { peer_address, learner } => {
                if next.seats().any(|(_, address)| is_same_address(address, &peer_address)) {
                    return Err(ChangeError::AddressExists);
                }
                if next.seats().count() >= MEMBERS_MAX {
                    return Err(ChangeError::TooMany);
                }
                let id = DiskId::random(rng);
                next.vacancies.push(Vacancy { id, peer_address, promote: !learner });
            }
            Change::Promote(id) if self.is_vacant(id) => return Err(ChangeError::NotCaughtUp),
            Change::Remove(id) if self.is_vacant(id) => {
                next.vacancies.retain(|vacancy| vacancy.id != id);
                self.check_majority_answers(&next)?;
            }
            Change::Promote(id) => {
                let at = self.find(id)?;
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
                let removed = next.members.remove(self.find(id)?);
                if removed.role == Role::Voter {
                    next.members.retain(|member| member.name != removed.name);
                }
                self.check_majority_answers(&next)?;
                if removed.role == Role::Voter {
                    self.check_state_remains(&next, state)?;
                    self.check_copies_remain(&removed, &next, state)?;
                }
            }
            Change::Move { id, peer_address } => return self.moved(id, peer_address, state, rng),
            Change::HandOver { .. } if !next.is_established() => return Err(ChangeError::Busy),
            Change::HandOver { predecessor, successor } => {
                let why = why_not_predecessor(&next, predecessor, &successor);
                if let Some(why) = why.or_else(|| why_unfit(&successor, next.version)) {
                    return Err(ChangeError::UnfitSuccessor(why));
                }
                next.succession.successor = Some(successor);
            }
            Change::FinishUpgrade => {
                next.version =
                    version::to_finish_with(self.cx).map_err(ChangeError::NotAllUpgraded)?;
            }
        }
        settle_voters_min(&mut next);
        Ok(next)
    }

    /// A disk keeps its vote only at its own address, so a move is a removal and an addition, with the checks of both.
    ///
    /// A script for etcd updates every member before it restarts any. That would leave a single voter.
    fn moved(
        &self,
        id: DiskId,
        peer_address: String,
        state: &StateTracker,
        rng: &mut Rng,
    ) -> Result<Membership, ChangeError> {
        let current = self.cx.membership();
        let promote = match current.vacancies.iter().find(|it| it.id == id) {
            Some(vacancy) => vacancy.promote,
            None => self
                .find(id)
                .map(|at| &current.members[at])
                .map(|it| it.promote || it.role == Role::Voter)?,
        };
        match current.seats().find(|(_, address)| is_same_address(address, &peer_address)) {
            Some((seat, _)) if seat == id => return Ok(current.clone()),
            Some(_) => return Err(ChangeError::AddressExists),
            None => {}
        }
        let is_voter = current.voters().any(|it| it.public_id() == id);
        let is_another_joining = current.vacancies.iter().any(|it| it.promote)
            || current.members.iter().any(|it| it.promote);
        if is_voter && is_another_joining {
            return Err(ChangeError::AnotherIsJoining);
        }
        if is_voter && current.voters().count() == 1 {
            return Err(ChangeError::SoleVoter);
        }
        let mut next = self.apply(Change::Remove(id), state, rng)?;
        next.vacancies.push(Vacancy { id, peer_address, promote });
        next.voters_min = current.voters_min;
        Ok(next)
    }

    /// The membership after the next change that the disks at the seats call for, if any.
    pub fn next_automatic_change(&self) -> Option<Membership> {
        let current = self.cx.membership();
        let next = (0..current.members.len())
            .find_map(|at| self.updated_seat(at).filter(|next| next != current))
            .or_else(|| current.vacancies.iter().find_map(|vacancy| self.filled(vacancy)));
        // The first membership goes into the log too, and so does each loss. So a state, or a backup
        // of it, names its cluster and says what that has lost. A relaxed leader also writes one if
        // there is no new loss, which shows a seed that it has missed none.
        next.or_else(|| {
            let has_new_loss = current.losses.clone().merge(&self.cx.identity.losses);
            let opens_term =
                self.cx.mode() == Mode::Relaxed && current.position.term < self.cx.raft.term();
            (has_new_loss || opens_term || !current.is_in_own_log()).then(|| current.clone())
        })
    }

    fn check_majority_answers(&self, next: &Membership) -> Result<(), ChangeError> {
        let cx = self.cx;
        let voice = |it: &Member| if cx.is_up(it) { expected_voice(cx, it) } else { Voice::Absent };
        if is_quorum(next.voters().map(voice)) {
            Ok(())
        } else {
            Err(ChangeError::WouldLoseMajority)
        }
    }

    /// Some voter that remains must have the state, since only voters give it to others.
    ///
    /// A leads B, and has just told it to restart its log and fetch the state. B's last status, from
    /// before that, still says that its state is complete. If A then removed itself, B could never
    /// get a state. So a status counts only if it shows a state that this leader's log can still
    /// bring up to date, and from this term, so that no earlier leader's directive can be on its way.
    fn check_state_remains(
        &self,
        next: &Membership,
        state: &StateTracker,
    ) -> Result<(), ChangeError> {
        let cx = self.cx;
        if next.is_voter(cx.disk()) && state.is_complete(cx) {
            return Ok(());
        }
        let statuses = next.voters().filter_map(|voter| cx.status_of(voter));
        match statuses.filter(|it| it.has_complete_state).map(|it| it.applied).max() {
            Some(applied) if applied >= self.opening.max(state.readable_floor(cx).index) => Ok(()),
            Some(_) => Err(ChangeError::Busy),
            None => Err(ChangeError::WouldLoseState),
        }
    }

    /// A voter that may have the state is removed only if a majority of the rest has it too. A follower that fetches the
    /// state has [skipped](crate::serving::catch_up::safe_to_skip) entries on the ground that a majority has them.
    ///
    /// D and E are fetching. If B and C were removed, A's disk would have the only copy of every earlier write.
    fn check_copies_remain(
        &self,
        removed: &Member,
        next: &Membership,
        state: &StateTracker,
    ) -> Result<(), ChangeError> {
        mutant!(RemoveLastCopies => return Ok(()));
        let cx = self.cx;
        let has_state = |voter: &Member| match cx.status_of(voter) {
            _ if voter.disk == cx.disk() => state.is_complete(cx),
            status => status.is_some_and(|it| it.has_complete_state),
        };
        // A voter that is stopped or has halted may have it too.
        let is_unknown = !cx.is_up(removed) && !cx.peers.is_gone(removed, cx.now);
        let copies_left = next.voters().filter(|it| has_state(it)).count();
        if (is_unknown || has_state(removed)) && copies_left < next.majority() {
            return Err(ChangeError::WouldLoseCopies);
        }
        Ok(())
    }

    /// The membership with any change that one member calls for.
    fn updated_seat(&self, at: usize) -> Option<Membership> {
        let cx = self.cx;
        let mut next = cx.membership().clone();
        let member = &cx.membership().members[at];
        if member.disk == cx.disk() {
            next.members[at].client_address.clone_from(&cx.config.client_address);
            return Some(next);
        }
        if member.name == cx.config.name {
            // It stood in for this very disk, which is back and leads.
            next.members.remove(at);
            return Some(next);
        }
        let status = cx.occupant(&member.name)?;
        if status.stamp.disk == member.disk {
            if member.promote && self.has_caught_up(member) && self.may_begin_to_promote() {
                match self.voter_in_seat_of(member) {
                    Some(old) => drop(next.members.remove(old)),
                    None => promote(&mut next, at),
                }
            } else {
                next.members[at].client_address.clone_from(&status.client_address);
            }
        } else if cx.membership().member(status.stamp.disk).is_some() {
            // The seat's own disk is back, so its stand-in is not needed.
            next.members.retain(|it| it.disk != member.disk || it.role == Role::Voter);
        } else if status.wants_to_join {
            // It takes the place of any other disk in that seat that is no voter.
            next.members.retain(|it| it.role == Role::Voter || it.name != member.name);
            let promote = member.promote || member.role == Role::Voter;
            next.members
                .push(Member { promote, ..learner(&member.name, &member.peer_address, status) });
        }
        Some(next)
    }

    /// The membership without that vacancy, if a disk that can take it answers at its address.
    fn filled(&self, vacancy: &Vacancy) -> Option<Membership> {
        let mut next = self.cx.membership().clone();
        let (name, status) = (self.cx.peers.occupants(self.cx.now))
            .find(|(_, status)| is_same_address(&status.peer_address, &vacancy.peer_address))?;
        next.vacancies.retain(|it| it != vacancy);
        if next.member(status.stamp.disk).is_some() {
            // That disk has a seat already.
            return Some(next);
        }
        // An older status may be from before that disk joined and was removed. An id joins only once.
        let is_current = self.cx.peers.has_echoed(name, self.cx.membership_since);
        if !is_current || !status.wants_to_join || next.has_name(name) {
            return None;
        }
        let (alias, promote) = (Some(vacancy.id), vacancy.promote);
        next.members.push(Member {
            alias,
            promote,
            ..learner(name, &vacancy.peer_address, status)
        });
        Some(next)
    }

    fn is_vacant(&self, id: DiskId) -> bool {
        self.cx.membership().vacancies.iter().any(|vacancy| vacancy.id == id)
    }

    /// To a repeated removal, "not found" says that the first has succeeded. So that too waits until it is saved.
    fn find(&self, id: DiskId) -> Result<usize, ChangeError> {
        let Membership { members, position, .. } = self.cx.membership();
        let is_saved = super::adoption::is_adopted_by_majority(self.cx, *position);
        let absent = if is_saved { ChangeError::NotFound } else { ChangeError::Busy };
        members.iter().position(|member| member.public_id() == id).ok_or(absent)
    }

    fn voter_in_seat_of(&self, learner: &Member) -> Option<usize> {
        let members = &self.cx.membership().members;
        members.iter().position(|it| it.role == Role::Voter && it.name == learner.name)
    }

    /// A seed promotes nobody until enough learners for its cluster to serve have copied its state.
    ///
    /// B has copied it, and the others need hours more. If B became a voter and then lost its disk, the seed would have
    /// no majority.
    fn may_begin_to_promote(&self) -> bool {
        mutant!(PromoteBeforeMajorityHasSeed => return true);
        let current = self.cx.membership();
        let ready = current.members.iter().filter(|it| it.promote && self.has_caught_up(it));
        current.voters().count() > 1 || 1 + ready.count() >= current.voters_min
    }

    fn has_caught_up(&self, learner: &Member) -> bool {
        let cx = self.cx;
        let near_commit = Index(cx.raft.commit_index().0.saturating_sub(cx.config.lag_entries_max));
        let needed = near_commit.max(cx.membership().position.index);
        let matched = cx.raft.matched(learner.disk).unwrap_or_default();
        cx.status_of(learner).is_some_and(|status| {
            status.is_verified
                && status.is_confirmed
                && status.is_intact()
                && matched.min(status.applied) >= needed
        })
    }
}

/// A leader changes the membership only after it has committed an entry of its own term.
///
/// Until then its commit index may be behind its own membership, so the append that carries the
/// next change would not tell a follower that the last one is committed. That follower could fall
/// two changes behind, as [`crate::cluster::adoption::commit_superseded_memberships`] describes.
fn has_committed_in_own_term(cx: &Context, opening: Index) -> bool {
    mutant!(ChangeBeforeCommit => return true);
    cx.raft.commit_index() >= opening
}

/// The disk that sent this status, as a learner in the seat with that name and address.
fn learner(name: &Name, peer_address: &str, status: &PeerStatus) -> Member {
    Member {
        client_address: status.client_address.clone(),
        role: Role::Learner,
        ..Member::voter(status.stamp.disk, name.clone(), peer_address.to_owned())
    }
}

fn promote(membership: &mut Membership, at: usize) {
    membership.members[at].role = Role::Voter;
    membership.members[at].promote = false;
    settle_voters_min(membership);
}

/// A cluster that was made from a seed serves once a majority of the seats that it still has are voters.
fn settle_voters_min(membership: &mut Membership) {
    membership.voters_min = membership.voters_min.min(membership.seats().count() / 2 + 1);
    if membership.voters().count() >= membership.voters_min {
        membership.voters_min = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{at, context, disk, hear};

    fn committed_context() -> Context {
        let mut cx = context(Mode::Strict, 3);
        cx.raft.commit_if_held(at(1, 8));
        cx
    }

    #[test]
    fn nothing_changes_before_the_term_and_the_last_change_have_committed() {
        let mut cx = committed_context();
        assert!(ChangePlanner::new(&cx, Index(9)).is_none());
        assert!(ChangePlanner::new(&cx, Index(8)).is_some());
        cx.identity.pending.push(Membership { position: at(1, 10), ..Membership::default() });
        assert!(ChangePlanner::new(&cx, Index(8)).is_none());
    }

    #[test]
    fn a_voter_is_removed_only_if_a_majority_of_the_rest_answers() {
        let mut cx = committed_context();
        hear(&mut cx, 1, |_| {});
        let planner = ChangePlanner::new(&cx, Index(8)).unwrap();
        let state = StateTracker::new(Index(8));
        let remove = |node| planner.apply(Change::Remove(disk(node)), &state, &mut Rng::new());
        assert_eq!(remove(1), Err(ChangeError::WouldLoseMajority));
        assert_eq!(remove(2).map(|next| next.members.len()), Ok(2));
    }

    #[test]
    fn a_seat_moves_under_its_id_if_it_could_be_removed_and_no_other_is_joining() {
        let mut cx = committed_context();
        hear(&mut cx, 1, |_| {});
        let moved = |cx: &Context, node, address: &str| {
            let change = Change::Move { id: disk(node), peer_address: address.into() };
            let planner = ChangePlanner::new(cx, Index(8)).unwrap();
            planner.apply(change, &StateTracker::new(Index(8)), &mut Rng::new())
        };
        assert_eq!(moved(&cx, 1, "new:1"), Err(ChangeError::WouldLoseMajority));
        assert_eq!(moved(&cx, 2, "n1:1"), Err(ChangeError::AddressExists));
        assert_eq!(moved(&cx, 2, "N2:1").as_ref(), Ok(cx.membership()));
        cx.identity.membership = moved(&cx, 2, "typo:1").unwrap();
        assert_eq!(moved(&cx, 1, "other:1"), Err(ChangeError::AnotherIsJoining));
        let next = moved(&cx, 2, "new:1").unwrap();
        let vacancy = Vacancy { id: disk(2), peer_address: "new:1".into(), promote: true };
        assert_eq!((next.voters().count(), next.vacancies), (2, vec![vacancy]));
    }

    #[test]
    fn a_seeded_cluster_that_shrinks_waits_only_for_a_majority_of_the_rest() {
        let mut cx = committed_context();
        cx.identity.membership.voters_min = 2;
        cx.identity.membership.members.truncate(2);
        cx.identity.membership.members[1].role = Role::Learner;
        let planner = ChangePlanner::new(&cx, Index(8)).unwrap();
        let next =
            planner.apply(Change::Remove(disk(1)), &StateTracker::new(Index(8)), &mut Rng::new());
        assert!(next.unwrap().is_established());
    }

    #[test]
    fn a_member_is_not_found_only_once_a_majority_has_saved_that() {
        let mut cx = committed_context();
        cx.identity.membership.position = at(1, 8);
        let find = |cx: &Context| ChangePlanner::new(cx, Index(8)).unwrap().find(disk(9));
        assert_eq!(find(&cx), Err(ChangeError::Busy));
        hear(&mut cx, 1, |_| {});
        assert_eq!(find(&cx), Err(ChangeError::NotFound));
    }

    #[test]
    fn a_vacancy_is_not_filled_on_a_status_from_before_it_was_made() {
        let mut cx = committed_context();
        let offer = |cx: &mut Context| hear(cx, 3, |status| status.wants_to_join = true);
        let admits = |cx: &Context| {
            let next = ChangePlanner::new(cx, Index(8)).unwrap().next_automatic_change();
            next.is_some_and(|next| next.member(disk(3)).is_some())
        };
        offer(&mut cx);
        let mut next = Membership { position: at(1, 8), ..cx.membership().clone() };
        next.vacancies.push(Vacancy { id: disk(9), peer_address: "n3:1".into(), promote: false });
        crate::cluster::adoption::adopt(&mut cx, next);
        cx.now += 1;
        assert!(!admits(&cx));
        offer(&mut cx);
        assert!(admits(&cx));
    }

    #[test]
    fn a_replacement_disk_joins_as_a_learner_beside_the_old_voter() {
        let mut cx = committed_context();
        hear(&mut cx, 1, |status| {
            status.stamp.disk = disk(9);
            status.wants_to_join = true;
        });
        let next = ChangePlanner::new(&cx, Index(8)).unwrap().next_automatic_change().unwrap();
        let learner = next.member(disk(9)).unwrap();
        assert_eq!((learner.role, learner.promote), (Role::Learner, true));
        assert!(next.is_voter(disk(1)));
    }
}
