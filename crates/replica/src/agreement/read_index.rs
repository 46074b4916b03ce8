//! Raft's `ReadIndex`: rounds in which a majority confirms that this node still leads.
//!
//! A round is numbered by the leader and never reused in its term, so a late or repeated answer
//! can confirm only the round that it was given for. No clock is involved.
//!
//! There are two ways to confirm a round. For a read, the leader [asks the voters](crate::agreement::term_check)
//! at once, which takes one round trip, and then waits until it has committed what a follower may have. A write that changed nothing has to wait for the commit of
//! the entries before it anyway, so it uses a way that costs no message: an entry that is first sent
//! after the round began can commit only if a majority was still in this term afterwards.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidemark_log::Index;

use crate::agreement::term_check::{Answer, Recipients, Round, Survey, is_worth_a_round};
use crate::ids::DiskId;
use crate::node::context::Context;
use crate::saved::hashes::Sample;
use crate::saved::membership::Role;

/// The rounds of one leader's term.
#[derive(Default)]
pub(crate) struct ReadIndex {
    /// The last round that a call waits for.
    wanted: Round,
    /// The last round that has begun. A new call cannot use it, since it began before that call.
    begun: Round,
    confirmed: Round,
    /// Rounds that the commit of an index will confirm.
    awaiting_commit: BTreeMap<Index, Round>,
    survey: Survey,
    /// Whether a question has been asked or answered since the answers were last counted.
    has_news: bool,
    /// How many reads have arrived since the voters were last asked.
    unasked_reads: usize,
    /// The unconfirmed rounds that the voters were asked about, and how many reads each is for.
    in_flight: VecDeque<(Round, usize)>,
    /// The learners whose reads may wait for an entry that was not committed when they asked. A voter
    /// counts that commit for itself, or else hears of it with the next append or heartbeat.
    awaiting_notice: BTreeSet<DiskId>,
}

/// What a leader tells a follower for its reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadBounds {
    /// The leader's last commit, which they must see.
    pub committed: Sample,
    /// The end of its log, beyond which no follower can have counted.
    pub last: Index,
}

impl ReadIndex {
    /// The round that must be confirmed before a read that arrives now may be answered.
    pub fn request(&mut self) -> Round {
        self.unasked_reads += 1;
        self.request_with_next_commit()
    }

    /// Like [`Self::request`], for a call that can wait for the next entry to commit.
    pub fn request_with_next_commit(&mut self) -> Round {
        self.wanted = Round(self.begun.0 + 1);
        self.wanted
    }

    pub fn confirmed(&self) -> Round {
        self.confirmed
    }

    pub fn handle_answer(&mut self, from: DiskId, answer: Answer) {
        let round = answer.round.min(self.survey.asked());
        self.survey.note_answer(from, Answer { round, ..answer });
        self.has_news = true;
    }

    /// That voter's answers confirm no further round.
    pub fn forget(&mut self, voter: DiskId) {
        self.survey.forget(voter);
    }

    /// Hurries the reads of a follower that has just been given the commit index for them.
    ///
    /// It is sent any committed entries that were being saved up for a larger batch, which would
    /// otherwise wait for its fsync.
    pub fn hurry(&mut self, cx: &mut Context, name: &str) {
        let (own, committed, last) = (cx.disk(), cx.raft.commit_index(), cx.last().index);
        let members = cx.identity.membership.members.iter();
        for member in members.filter(|it| *it.name == *name && it.disk != own) {
            if cx.raft.progress(member.disk).is_some_and(|it| it.next <= committed) {
                cx.raft.send_append(member.disk);
            }
            if committed < last && member.role == Role::Learner {
                self.awaiting_notice.insert(member.disk);
            }
        }
    }

    /// `has_new_entries` says that the end of the log is about to be sent for the first time.
    pub fn poll(&mut self, cx: &mut Context, has_new_entries: bool) {
        let (committed, last) = (cx.raft.commit_index(), cx.last().index);
        // While writes flow, a commit travels with the next entries.
        while committed == last
            && let Some(member) = self.awaiting_notice.pop_first()
        {
            if cx.raft.progress(member).is_some() {
                cx.raft.send_append(member);
            }
        }
        self.count_answers(cx);
        assert!(self.confirmed <= self.begun, "a round is confirmed before it has begun");
        while self.in_flight.pop_front_if(|(round, _)| *round <= self.confirmed).is_some() {}
        if self.confirmed == self.wanted {
            self.unasked_reads = 0;
            return;
        }
        let has_unbegun_round = self.begun < self.wanted;
        if has_unbegun_round && has_new_entries {
            self.begun = self.wanted;
            self.await_commit(last, self.begun);
        }
        let reads_in_flight = self.in_flight.iter().map(|(_, reads)| reads).sum();
        let is_idle = committed == last && self.in_flight.is_empty();
        if is_worth_a_round(self.unasked_reads, reads_in_flight) || (has_unbegun_round && is_idle) {
            self.ask_voters(cx, Recipients::Enough);
            self.count_answers(cx);
        }
    }

    /// Asks every voter about whatever is still open, because a question was lost or a disk is slow.
    pub fn tick(&mut self, cx: &mut Context) {
        if self.confirmed < self.wanted {
            // Without a majority, this would otherwise grow with every tick.
            self.in_flight.clear();
            self.ask_voters(cx, Recipients::All);
        }
    }

    fn ask_voters(&mut self, cx: &mut Context, whom: Recipients) {
        self.begun = self.wanted;
        self.in_flight.push_back((self.begun, std::mem::take(&mut self.unasked_reads)));
        self.survey.ask(cx, cx.disk(), self.begun, whom);
        self.has_news = true;
    }

    fn count_answers(&mut self, cx: &Context) {
        if std::mem::take(&mut self.has_news) {
            let round = self.survey.confirmed(cx, cx.disk());
            if round > self.confirmed {
                let counted = self.survey.most_counted(cx, cx.disk(), round, Index(0));
                self.await_commit(counted.min(cx.last().index), round);
            }
        }
        for (_, round) in self.awaiting_commit.extract_if(..=cx.raft.commit_index(), |_, _| true) {
            self.confirmed = self.confirmed.max(round);
        }
    }

    fn await_commit(&mut self, index: Index, round: Round) {
        let awaiting = self.awaiting_commit.entry(index).or_default();
        *awaiting = round.max(*awaiting);
    }
}

#[cfg(test)]
mod tests {
    use tidemark_log::Mode;

    use super::*;
    use crate::Action;
    use crate::testing::{at, context, disk};

    fn answer(rounds: &mut ReadIndex, cx: &mut Context, node: u64, round: Round) {
        rounds.handle_answer(disk(node), Answer { round, is_confirmed: true, shared: Index(0) });
        rounds.poll(cx, false);
    }

    #[test]
    fn an_answer_confirms_only_a_round_that_had_been_asked_about() {
        let mut cx = context(Mode::Strict, 5);
        let mut rounds = ReadIndex::default();
        let first = rounds.request();
        rounds.tick(&mut cx);
        let second = rounds.request_with_next_commit();
        answer(&mut rounds, &mut cx, 1, second);
        answer(&mut rounds, &mut cx, 1, second);
        assert!(rounds.confirmed() < first);
        answer(&mut rounds, &mut cx, 2, second);
        assert_eq!(rounds.confirmed(), first);
    }

    #[test]
    fn a_read_is_asked_about_at_once_while_entries_wait_to_commit() {
        let mut cx = context(Mode::Strict, 5);
        let mut rounds = ReadIndex::default();
        let round = rounds.request();
        rounds.poll(&mut cx, true);
        let is_spare = |it: &Action| matches!(it, Action::Send(_, message) if message.is_spare());
        assert_eq!(cx.actions.iter().map(is_spare).collect::<Vec<_>>(), [false, false, true, true]);
        answer(&mut rounds, &mut cx, 1, round);
        answer(&mut rounds, &mut cx, 3, round);
        assert_eq!(rounds.confirmed(), round);
    }

    #[test]
    fn a_read_that_is_held_back_for_a_batch_goes_when_the_last_round_ends() {
        let mut cx = context(Mode::Strict, 3);
        let mut rounds = ReadIndex::default();
        let [first, ..] = [(); 100].map(|()| rounds.request());
        rounds.poll(&mut cx, false);
        cx.actions.clear();
        rounds.request();
        rounds.poll(&mut cx, true);
        assert_eq!(cx.actions.len(), 0);
        answer(&mut rounds, &mut cx, 1, first);
        assert_eq!((rounds.confirmed(), cx.actions.len()), (first, 2));
    }

    #[test]
    fn the_commit_of_a_new_entry_confirms_a_round_without_any_message() {
        let mut cx = context(Mode::Strict, 3);
        let mut rounds = ReadIndex::default();
        let round = rounds.request_with_next_commit();
        rounds.poll(&mut cx, true);
        cx.raft.commit_if_held(at(1, 9));
        rounds.poll(&mut cx, false);
        assert!(rounds.confirmed() < round);
        cx.raft.commit_if_held(at(1, 10));
        rounds.poll(&mut cx, false);
        assert_eq!((rounds.confirmed(), cx.actions.len()), (round, 0));
    }
}
