//! Doubt: what a node does when its log may have lost entries that it acknowledged.
//!
//! Raft assumes that a node keeps whatever it has acknowledged. A node whose log is damaged cannot
//! promise that, so it records how far it may have acknowledged, its *ack mark*, and is *in doubt*.
//! It goes on following the leader, but its vote is limited until it has caught up again.
//!
//! A node that has rebooted cannot even be sure that it would know of a loss. It is
//! [*unconfirmed*](crate::safety::quorum) until it has caught up.
//!
//! This module holds the rules that concern one node. [`crate::agreement::election`] counts the votes.

use serde::{Deserialize, Serialize};
use tidemark_log::{Found, Index, Mode, Position, Term, Terms, Verdict};
use tidemark_mutant::mutant;

/// The ack mark of a node that may have acknowledged anything in `term`.
pub(crate) fn end_of(term: Term) -> Position {
    Position { term, index: Index(u64::MAX) }
}

/// What a node may have lost. It is saved with the term and vote, and only its methods change it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubt {
    #[serde(rename = "doubt")]
    ack_mark: Option<Position>,
    #[serde(default, rename = "unconfirmed")]
    is_unconfirmed: bool,
}

impl Doubt {
    /// The doubt that a peer reports of itself.
    pub(crate) fn of_peer(ack_mark: Option<Position>, is_unconfirmed: bool) -> Self {
        Self { ack_mark, is_unconfirmed }
    }

    /// The highest position that the node may have acknowledged, while it is in doubt.
    pub fn ack_mark(&self) -> Option<Position> {
        self.ack_mark
    }

    /// Whether the node may have acknowledged more than a log that ends at `last`.
    pub(crate) fn reaches_beyond(&self, last: Position) -> bool {
        self.ack_mark > Some(last)
    }

    /// Whether the disk is known not to have gone back in time unnoticed.
    pub fn is_confirmed(&self) -> bool {
        !self.is_unconfirmed
    }

    /// The ack mark that a log calls for, if it may have lost entries.
    ///
    /// In strict mode the ack mark must cover all that was acknowledged, and in relaxed mode all
    /// that was synced. The mark on disk may lag behind that, so once the log is known to be
    /// damaged and no exact mark is left, only the end of the term is safe. Otherwise a node that
    /// acknowledged entry 12, and finds a mark of 10, would vote for a log that ends at 10.
    ///
    /// An exact mark also covers what a relaxed log had only written. If that counted as synced, an outage of
    /// the storage would leave the cluster with no way on but a recovery. So it counts only if it lies beyond the
    /// ack `window`, since a reported loss would not cover that.
    pub fn ack_mark_for(found: &Found, mode: Mode, window: u64) -> Option<Position> {
        let Verdict::PossiblyLost { exact_mark, synced_mark, ended_below_synced_mark, .. } =
            found.verdict
        else {
            return None;
        };
        mutant!(TrustStaleMark => return Some(synced_mark));
        let is_in_window = exact_mark.is_none_or(|it| it.index <= synced_mark.index + window);
        if mode == Mode::Relaxed && !ended_below_synced_mark && is_in_window {
            return Some(synced_mark);
        }
        Some(exact_mark.unwrap_or(end_of(found.meta.term)))
    }

    /// Replaces the ack mark. This is only for `recover --adopt`, which gives a disk back the ack
    /// mark of its former id.
    pub fn restore_ack_mark(&mut self, ack_mark: Option<Position>) {
        self.ack_mark = ack_mark;
    }

    /// A doubt outlives a restart, and so does being unconfirmed.
    ///
    /// C loses entry 10, repairs its log, and crashes before it has caught up. Its log now looks
    /// clean. If C took that at face value, it would vote for a log that lacks entry 10.
    pub(crate) fn after_restart(self) -> Self {
        mutant!(ForgetDoubt => return Self { ack_mark: None, ..self });
        mutant!(RestartConfirms => return Self { is_unconfirmed: false, ..self });
        self
    }

    /// A node whose log may have lost entries is in doubt, and a second loss never lowers its mark.
    ///
    /// A, B and C commit entry 10. If C cut off its damaged tail and carried on as if nothing had
    /// happened, then C, D and E would be a majority that has never heard of entry 10.
    pub(crate) fn enter(&mut self, ack_mark: Option<Position>) {
        mutant!(NeverDoubt => return);
        self.ack_mark = self.ack_mark.max(ack_mark);
    }

    /// A node that cuts unreadable entries off its own log is in doubt up to where the log ended.
    ///
    /// A leader finds entry 10 corrupt, and cuts it off. A follower that is down may hold the entry,
    /// and with the old leader's acknowledgement that can be a majority.
    pub(crate) fn enter_for_corruption(&mut self, last: Position) {
        self.ack_mark = self.ack_mark.max(Some(last));
    }

    /// A node whose log nothing vouches for is unconfirmed.
    ///
    /// A, B and C commit entry 10, and C then boots on an older snapshot of its volume. Its log is
    /// clean, so C, D and E would otherwise be a majority that has never heard of entry 10.
    pub(crate) fn note_reboot(&mut self) {
        mutant!(TrustRebootedDisk => return);
        self.is_unconfirmed = true;
    }

    /// The node has caught up with the present leader, or the operator vouches for its disk.
    pub(crate) fn confirm(&mut self) {
        self.is_unconfirmed = false;
    }

    /// In strict mode, never vote for a log that ends before our ack mark.
    ///
    /// A, B and C commit entry 10. C loses its tail while A and B are down. If C voted for D, whose
    /// log ends at 9, then C, D and E would elect a leader without entry 10.
    pub(crate) fn allows_vote_for(&self, candidate_last: Position, mode: Mode) -> bool {
        mutant!(VoteBelowMark => return true);
        mode == Mode::Relaxed || self.ack_mark.is_none_or(|mark| candidate_last >= mark)
    }

    /// A candidate's vote for itself carries its ack mark, like any other vote.
    ///
    /// In the example above, C could otherwise stand itself, and win with D and E.
    pub(crate) fn ack_mark_of_own_vote(&self) -> Option<Position> {
        mutant!(OwnVoteBelowMark => return None);
        self.ack_mark
    }

    /// In relaxed mode, the ack mark falls to `kept` when a leader replaces the entries after that.
    /// Returns whether it fell.
    ///
    /// Whatever this node had synced beyond that point was never committed. A mark that stayed
    /// there could make the cluster wait for an operator although nothing has been lost.
    pub(crate) fn lower_to_truncation(&mut self, kept: Position, mode: Mode) -> bool {
        let falls = mode == Mode::Relaxed && self.ack_mark > Some(kept);
        if falls {
            self.ack_mark = Some(kept);
        }
        falls
    }

    /// A doubt ends only when the log durably holds the leader's [target](CatchUpTarget). Returns
    /// whether it has ended.
    ///
    /// C lost entry 10 and hears from a leader, which dies before it has sent that entry again. If
    /// hearing from it had been enough, C would now vote for a log that lacks entry 10.
    pub(crate) fn end_if_caught_up(
        &mut self,
        target: Position,
        log: &Terms,
        durable: Index,
    ) -> bool {
        let ends = self.ack_mark.is_some() && has_reached(target, log, durable);
        if ends {
            self.ack_mark = None;
        }
        ends
    }

    /// A disk that takes a new id has acknowledged nothing under it, so it gives up its ack mark.
    pub(crate) fn give_up_ack_mark(&mut self) -> Option<Position> {
        self.ack_mark.take()
    }
}

/// Whether the log durably holds the target.
pub(crate) fn has_reached(target: Position, log: &Terms, durable: Index) -> bool {
    mutant!(EndDoubtEarly => return true);
    let is_held = log.term(target.index) == Some(target.term) || log.base().index > target.index;
    mutant!(EndDoubtBeforeDurable => return is_held);
    is_held && durable >= target.index
}

/// The end of the leader's log at the moment when the leader heard that this node had started.
///
/// Everything that this node acknowledged before, and that can still commit, is in that log. So a
/// node that holds this much again has lost nothing.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CatchUpTarget {
    term: Term,
    position: Position,
}

impl CatchUpTarget {
    /// The target that the leader of `term` has named.
    pub fn new(term: Term, position: Position) -> Self {
        Self { term, position }
    }

    /// A target counts only while its leader's term lasts. The next leader's log may differ.
    pub fn position_in(self, term: Term) -> Option<Position> {
        (term == self.term).then_some(self.position)
    }

    /// The term of the leader that named it.
    pub fn term(self) -> Term {
        self.term
    }

    /// The target's index, whatever the term is now.
    pub fn index(self) -> Index {
        self.position.index
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{at, log_ending_at};

    fn in_doubt(ack_mark: Position) -> Doubt {
        let mut doubt = Doubt::default();
        doubt.enter(Some(ack_mark));
        doubt
    }

    #[test]
    fn a_strict_node_votes_only_for_a_log_that_reaches_its_ack_mark() {
        let doubt = in_doubt(at(2, 10));
        assert!(!doubt.allows_vote_for(at(2, 9), Mode::Strict));
        assert!(!doubt.allows_vote_for(at(1, 50), Mode::Strict));
        assert!(doubt.allows_vote_for(at(2, 10), Mode::Strict));
        assert!(doubt.allows_vote_for(at(3, 5), Mode::Strict));
        assert!(doubt.allows_vote_for(at(2, 9), Mode::Relaxed));
    }

    #[test]
    fn a_second_loss_never_lowers_the_ack_mark() {
        let mut doubt = in_doubt(at(2, 10)).after_restart();
        doubt.enter(None);
        doubt.enter(Some(at(2, 7)));
        doubt.enter_for_corruption(at(2, 8));
        assert_eq!(doubt.ack_mark(), Some(at(2, 10)));
    }

    #[test]
    fn only_a_relaxed_ack_mark_falls_with_a_truncation() {
        let mut doubt = in_doubt(at(2, 10));
        assert!(!doubt.lower_to_truncation(at(2, 7), Mode::Strict));
        assert!(!doubt.lower_to_truncation(at(2, 10), Mode::Relaxed));
        assert!(doubt.lower_to_truncation(at(2, 7), Mode::Relaxed));
        assert_eq!(doubt.ack_mark(), Some(at(2, 7)));
    }

    #[test]
    fn a_doubt_ends_only_when_the_target_is_held_and_durable() {
        let mut doubt = in_doubt(end_of(Term(2)));
        let target = at(3, 12);
        assert!(!doubt.end_if_caught_up(target, &log_ending_at(at(3, 11)), Index(11)));
        assert!(!doubt.end_if_caught_up(target, &log_ending_at(at(2, 12)), Index(12)));
        assert!(!doubt.end_if_caught_up(target, &log_ending_at(target), Index(11)));
        assert!(doubt.end_if_caught_up(target, &log_ending_at(target), Index(12)));
        assert_eq!(doubt, Doubt::default());
    }

    #[test]
    fn a_target_ends_with_its_term() {
        let target = CatchUpTarget::new(Term(3), at(3, 12));
        assert_eq!(target.position_in(Term(3)), Some(at(3, 12)));
        assert_eq!(target.position_in(Term(4)), None);
    }
}
