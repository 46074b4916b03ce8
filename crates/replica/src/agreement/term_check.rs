//! Asks the voters whether they have seen a later term, which is what a linearizable read needs to
//! know.
//!
//! If a [quorum](crate::safety::quorum) has seen no term after `T` at some moment after a read arrived, then no later
//! leader had been elected when the read arrived. Every write that was acknowledged by then is
//! therefore committed on the leader of `T`, or was [counted](crate::agreement::counting) by one of its followers.
//! The answers show how far that can have gone. It does not matter who asks the voters. So a follower asks them
//! itself, while it asks the leader for its commit index, and a read takes one round trip there too.
//!
//! A voter answers from memory, so no fsync is involved, and no clock either. That is safe because
//! its term in memory is never below the one on its disk, and it votes only with the latter.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tidemark_log::{Index, Position, Term};
use tidemark_mutant::mutant;

use crate::agreement::counting::ANYTHING;
use crate::ids::DiskId;
use crate::node::context::Context;
use crate::protocol::message::Content;
use crate::safety::quorum;

/// About how many rounds a busy node begins in one round trip.
const ROUNDS_PER_ROUND_TRIP: usize = 4;

/// The number of a round of questions. A later round has a higher one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Round(pub(crate) u64);

/// Whether a new round should begin for `waiting` reads, while earlier rounds are under way for
/// `in_flight` reads.
///
/// A round for every read would cost too many messages. With one round at a time, a read would wait
/// for up to two round trips. Under this rule a lone read goes at once, and a stream of reads is cut
/// into a few rounds that are evenly spread over the round trip, however long that is.
pub fn is_worth_a_round(waiting: usize, in_flight: usize) -> bool {
    waiting > 0 && waiting * ROUNDS_PER_ROUND_TRIP >= in_flight
}

/// A voter confirms a term only if it has seen no later one.
///
/// C, D and E elect C, which sells a slot. If D still confirmed the term of the old leader A, then
/// A, its follower B and D would be a majority for a read that finds the slot free.
pub(crate) fn may_confirm(cx: &Context, term: Term) -> bool {
    mutant!(ConfirmOldTerm => return true);
    term >= cx.raft.term()
}

/// Which voters a round is sent to.
#[derive(Clone, Copy)]
pub(crate) enum Recipients {
    /// Those that answered last, and a *spare* one, so that a slow one delays nothing. While entries wait to
    /// commit there is a second spare, since each answer may lower the [index](Survey::most_counted) of the read.
    Enough,
    All,
}

/// A voter's answer to a round.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Answer {
    pub round: Round,
    /// Whether the voter was [confirmed](crate::safety::quorum) when it answered.
    pub is_confirmed: bool,
    /// How far it may have shared its acknowledgements by then.
    pub shared: Index,
}

impl Answer {
    /// An unconfirmed voter may have forgotten the very term that it is asked about.
    ///
    /// C, D and E elect D, which sells a slot. C then boots on a snapshot from the term of the old
    /// leader A. If its answer completed a majority, A would serve a read that finds the slot free.
    fn counts_in_full(self) -> bool {
        mutant!(CountUnconfirmedAnswer => return true);
        self.is_confirmed
    }
}

/// The questions and answers about one term. The leader and this node are never asked: the caller
/// knows their terms by other means.
#[derive(Default)]
pub(crate) struct Survey {
    /// The last round that was sent.
    asked: Round,
    /// Each voter's answer to the latest round. It serves all earlier rounds too.
    answered: BTreeMap<DiskId, Answer>,
}

impl Survey {
    pub fn asked(&self) -> Round {
        self.asked
    }

    pub fn ask(&mut self, cx: &mut Context, leader: DiskId, round: Round, whom: Recipients) {
        assert!(round >= self.asked, "rounds are sent in order");
        self.asked = round;
        let voters = cx.membership().voters().map(|voter| voter.disk);
        let (unasked, mut others): (Vec<_>, Vec<_>) =
            voters.partition(|disk| [leader, cx.disk()].contains(disk));
        let mut needed = others.len();
        if let Recipients::Enough = whom {
            needed = cx.membership().majority().saturating_sub(unasked.len());
            others.sort_by_key(|disk| Reverse(self.last_answered(*disk)));
            let spares = if cx.raft.commit_index() < cx.last().index { 2 } else { 1 };
            others.truncate(if needed == 0 { 0 } else { needed + spares });
        }
        for (rank, voter) in others.into_iter().enumerate() {
            let is_spare = rank >= needed;
            cx.send(voter, Content::Confirm { term: cx.raft.term(), round: round.0, is_spare });
        }
    }

    pub fn note_answer(&mut self, from: DiskId, answer: Answer) {
        assert!(answer.round <= self.asked, "no answer counts for a round that is yet to be sent");
        if self.last_answered(from) <= Some(answer.round) {
            self.answered.insert(from, answer);
        }
    }

    pub fn forget(&mut self, voter: DiskId) {
        self.answered.remove(&voter);
    }

    fn last_answered(&self, voter: DiskId) -> Option<Round> {
        self.answered.get(&voter).map(|answer| answer.round)
    }

    /// The last round that a quorum of the voters has confirmed. A learner is no part of that
    /// quorum, even for its own reads.
    ///
    /// A leads B and C, and is cut off together with a learner. If the learner counted itself, it
    /// would serve reads from A's commit index while B and C went on selling.
    pub fn confirmed(&self, cx: &Context, leader: DiskId) -> Round {
        let answer = |disk| match self.answered.get(&disk) {
            // A quorum has elected the leader since it started.
            _ if disk == leader => Some((self.asked, true)),
            _ if disk == cx.disk() => Some((self.asked, cx.identity.doubt.is_confirmed())),
            answer => answer.map(|it| (it.round, it.counts_in_full())),
        };
        mutant!(LearnerConfirms => if !cx.is_voter() && cx.membership().majority() <= 2 {
            return self.asked;
        });
        quorum::reached(cx.membership(), |voter| answer(voter.disk)).unwrap_or_default()
    }

    /// A read waits for the most that a follower can have counted when `round` began. This node had then
    /// shared up to `own`, and a voter that has not answered may have shared anything.
    ///
    /// B counts a sale and tells its client, while the acknowledgements are on their way to the leader.
    /// A read that went by the leader's commit index would find the slot free.
    pub fn most_counted(&self, cx: &Context, leader: DiskId, round: Round, own: Index) -> Index {
        mutant!(ReadAtLeadersCommit => return Index(0));
        let shared = |disk| match self.answered.get(&disk) {
            _ if disk == leader => None,
            _ if disk == cx.disk() => Some(own),
            Some(answer) if answer.round >= round => Some(answer.shared),
            _ => Some(ANYTHING),
        };
        cx.membership().majority_reached(|voter| shared(voter.disk)).unwrap_or_default()
    }
}

/// The term that a follower asks about, and the membership whose majority it counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Electorate {
    pub(crate) term: Term,
    pub(crate) membership: Position,
}

impl Electorate {
    fn of(cx: &Context) -> Self {
        Self { term: cx.raft.term(), membership: cx.membership().position }
    }

    /// A leader gives its commit index only to a follower that counts the same voters as it does.
    ///
    /// A, B and C grow to five, and B does not hear of it. C, D and E then elect C. If B still
    /// counted three voters, it would take itself and the old leader A for a majority.
    pub(crate) fn is_current(self, cx: &Context) -> bool {
        mutant!(ConfirmWithOldMembership => return self.term == cx.raft.term());
        self == Self::of(cx)
    }
}

/// One round that a follower has begun.
#[derive(Clone, Copy, Debug, Default)]
pub struct TermCheck {
    electorate: Electorate,
    round: Round,
    /// How far this node had shared its acknowledgements when it began.
    shared: Index,
}

impl TermCheck {
    /// What the leader must be told when it is asked for its commit index.
    pub fn electorate(self) -> Electorate {
        self.electorate
    }
}

/// What has become of a [`TermCheck`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TermCheckStatus {
    /// The voters that have answered are a majority, together with the leader. The check stands once
    /// the leader has answered a request that was sent no sooner than the check began. No follower had
    /// then counted beyond this index.
    Confirmed(Index),
    /// Too few voters have answered so far.
    Pending,
    /// The term or the membership has changed, so it will never be confirmed.
    Obsolete,
}

/// A follower's rounds.
pub(crate) struct FollowerChecks {
    /// The last round that has begun.
    last: Round,
    current: Option<Series>,
}

/// The rounds for one electorate.
struct Series {
    electorate: Electorate,
    leader: DiskId,
    first: Round,
    survey: Survey,
}

impl FollowerChecks {
    /// `process` is the random number that identifies this start of the node.
    pub fn new(process: u64) -> Self {
        Self { last: round_before_first(process), current: None }
    }

    /// Begins a round, unless no leader is known or too few voters are in reach.
    pub fn begin(&mut self, cx: &mut Context, shared: Index) -> Option<TermCheck> {
        let leader = cx.leader()?.disk;
        let in_reach = cx.membership().voters().filter(|it| it.disk == leader || cx.is_up(it));
        if in_reach.count() < cx.membership().majority() {
            return None;
        }
        let (electorate, round) = (Electorate::of(cx), Round(self.last.0 + 1));
        self.last = round;
        self.current.take_if(|series| (series.electorate, series.leader) != (electorate, leader));
        let series = self.current.get_or_insert_with(|| Series {
            electorate,
            leader,
            first: round,
            survey: Survey::default(),
        });
        series.survey.ask(cx, leader, round, Recipients::Enough);
        Some(TermCheck { electorate, round, shared })
    }

    pub fn handle_answer(&mut self, from: DiskId, term: Term, answer: Answer) {
        if let Some(series) = &mut self.current
            && series.electorate.term == term
            && (series.first..=self.last).contains(&answer.round)
        {
            series.survey.note_answer(from, answer);
        }
    }

    /// That voter's answers no longer count. If it is the leader, the open checks are obsolete.
    pub fn forget(&mut self, voter: DiskId) {
        self.current.take_if(|series| series.leader == voter);
        if let Some(series) = &mut self.current {
            series.survey.forget(voter);
        }
    }

    /// Repeats an open question to every voter, because it was lost or those asked are slow.
    pub fn tick(&mut self, cx: &mut Context) {
        self.current.take_if(|series| series.electorate != Electorate::of(cx));
        if let Some(Series { survey, leader, .. }) = &mut self.current
            && cx.raft.leader() == Some(*leader)
            && survey.confirmed(cx, *leader) < self.last
        {
            survey.ask(cx, *leader, self.last, Recipients::All);
        }
    }

    /// A follower does not take the leader's word alone.
    ///
    /// A and B are cut off from C, D and E, which elect C. A still believes that it leads, and its
    /// commit index lacks every sale that C has made.
    pub fn status(&self, cx: &Context, check: TermCheck) -> TermCheckStatus {
        mutant!(TrustLeaderAlone => return TermCheckStatus::Confirmed(Index(0)));
        let is_current =
            |it: &&Series| it.electorate == check.electorate && it.electorate == Electorate::of(cx);
        match self.current.as_ref().filter(is_current) {
            None => TermCheckStatus::Obsolete,
            Some(Series { survey, leader, .. }) if survey.confirmed(cx, *leader) >= check.round => {
                TermCheckStatus::Confirmed(survey.most_counted(
                    cx,
                    *leader,
                    check.round,
                    check.shared,
                ))
            }
            Some(_) => TermCheckStatus::Pending,
        }
    }
}

/// Each process numbers its rounds from a random start.
///
/// B asks about round 1, and restarts within the term. If it began with round 1 again, a delayed
/// answer to its former process would confirm a leader that has been replaced since.
fn round_before_first(process: u64) -> Round {
    mutant!(ReuseRoundsAfterRestart => return Round(0));
    Round(process / 2)
}

#[cfg(test)]
mod tests {
    use raft::eraftpb::MessageType;
    use tidemark_log::Mode;

    use super::TermCheckStatus::{Confirmed, Obsolete, Pending};
    use super::*;
    use crate::testing::{at, context, disk, hear, message_from, name};
    use crate::{Action, Name};

    const CONFIRMED: TermCheckStatus = Confirmed(Index(0));

    /// A follower of `n1`, which hears every voter.
    fn follower(voters: u64) -> (Context, FollowerChecks) {
        let mut cx = context(Mode::Strict, voters);
        cx.raft.step(message_from(1, MessageType::MsgHeartbeat, 1));
        (1..voters).for_each(|node| hear(&mut cx, node, |_| {}));
        (cx, FollowerChecks::new(1000))
    }

    fn answer(round: Round) -> Answer {
        Answer { round, is_confirmed: true, shared: Index(0) }
    }

    fn asked(cx: &mut Context) -> Vec<Name> {
        let recipient = |it| if let Action::Send(name, _) = it { Some(name) } else { None };
        cx.actions.drain(..).filter_map(recipient).collect()
    }

    #[test]
    fn of_three_voters_the_leader_and_the_follower_are_enough() {
        let (mut cx, mut checks) = follower(3);
        let check = checks.begin(&mut cx, Index(0)).unwrap();
        assert_eq!((checks.status(&cx, check), asked(&mut cx)), (CONFIRMED, vec![]));
    }

    #[test]
    fn of_five_voters_one_more_must_answer_this_very_round_or_a_later_one() {
        let (mut cx, mut checks) = follower(5);
        let [first, second, third] = [(); 3].map(|()| checks.begin(&mut cx, Index(0)).unwrap());
        checks.handle_answer(disk(2), Term(1), answer(Round(third.round.0 + 1)));
        checks.handle_answer(disk(2), Term(2), answer(third.round));
        assert_eq!(checks.status(&cx, first), Pending);
        checks.handle_answer(disk(2), Term(1), answer(second.round));
        let statuses = [first, second, third].map(|check| checks.status(&cx, check));
        assert_eq!(statuses, [CONFIRMED, CONFIRMED, Pending]);
    }

    #[test]
    fn the_answer_of_an_unconfirmed_voter_needs_another() {
        let (mut cx, mut checks) = follower(5);
        let check = checks.begin(&mut cx, Index(0)).unwrap();
        let statuses = [2, 3].map(|node| {
            let answer = Answer { round: check.round, is_confirmed: false, shared: Index(0) };
            checks.handle_answer(disk(node), Term(1), answer);
            checks.status(&cx, check)
        });
        assert_eq!(statuses, [Pending, CONFIRMED]);
    }

    #[test]
    fn each_further_answer_may_lower_what_can_have_been_counted() {
        let (mut cx, mut checks) = follower(5);
        let [early, check] = [(); 2].map(|()| checks.begin(&mut cx, Index(7)).unwrap());
        checks.handle_answer(disk(4), Term(1), answer(early.round));
        let statuses = [(2, 9), (3, 5), (4, 3)].map(|(node, shared)| {
            let answer = Answer { shared: Index(shared), ..answer(check.round) };
            checks.handle_answer(disk(node), Term(1), answer);
            checks.status(&cx, check)
        });
        assert_eq!(statuses, [9, 7, 5].map(|it| Confirmed(Index(it))));
    }

    #[test]
    fn voters_that_do_not_answer_are_replaced_after_a_tick() {
        let (mut cx, mut checks) = follower(5);
        cx.raft.commit_if_held(at(1, 10));
        let check = checks.begin(&mut cx, Index(0)).unwrap();
        assert_eq!(asked(&mut cx), [name(2), name(3)]);
        checks.tick(&mut cx);
        assert_eq!(asked(&mut cx), [name(2), name(3), name(4)]);
        checks.handle_answer(disk(4), Term(1), answer(check.round));
        checks.begin(&mut cx, Index(0));
        assert_eq!(asked(&mut cx), [name(4), name(2)]);
    }

    #[test]
    fn a_change_of_membership_ends_a_check() {
        let (mut cx, mut checks) = follower(3);
        let check = checks.begin(&mut cx, Index(0)).unwrap();
        cx.identity.membership.position = at(1, 9);
        assert_eq!(checks.status(&cx, check), Obsolete);
        assert!(!check.electorate().is_current(&cx));
    }

    #[test]
    fn a_follower_that_hears_only_the_leader_begins_no_round() {
        let mut cx = context(Mode::Strict, 5);
        cx.raft.step(message_from(1, MessageType::MsgHeartbeat, 1));
        assert!(FollowerChecks::new(0).begin(&mut cx, Index(0)).is_none());
    }

    #[test]
    fn a_lone_read_goes_at_once_and_a_stream_of_reads_is_batched() {
        assert!(is_worth_a_round(1, 0) && is_worth_a_round(1, 4) && is_worth_a_round(25, 100));
        assert!(!is_worth_a_round(0, 0) && !is_worth_a_round(24, 100));
    }
}
