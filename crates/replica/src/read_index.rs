//! Raft's `ReadIndex`: rounds in which a majority confirms that this node still leads.
//!
//! A round is numbered by the leader and never reused in its term, so a late or repeated answer
//! can confirm only the round that it was given for. No clock is involved.
//!
//! A round costs nothing while writes flow. An entry that is first sent after the round began can
//! commit only if a majority was still in this term afterwards, so its commit is the confirmation.

use std::collections::{BTreeMap, VecDeque};

use tidemark_log::Index;

use crate::context::Context;
use crate::ids::DiskId;
use crate::message::Content;

/// A round of confirmation, within one term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Round(u64);

/// The rounds of one leader's term.
#[derive(Default)]
pub(crate) struct ReadIndex {
    /// The last round that a read waits for.
    wanted: Round,
    /// The last round that has begun. A new read cannot use it, since it began before that read.
    begun: Round,
    confirmed: Round,
    /// Rounds that the commit of an index will confirm.
    awaiting_commit: VecDeque<(Index, Round)>,
    /// The last round that the voters were asked about.
    asked: Round,
    /// The last round that each voter has answered.
    answered: BTreeMap<DiskId, Round>,
}

impl ReadIndex {
    /// The round that must be confirmed before a read that arrives now may be answered.
    pub fn request(&mut self) -> Round {
        self.wanted = Round(self.begun.0 + 1);
        self.wanted
    }

    pub fn confirmed(&self) -> Round {
        self.confirmed
    }

    pub fn handle_answer(&mut self, cx: &Context, from: DiskId, round: u64) {
        let answered = self.answered.entry(from).or_default();
        *answered = Round(round).min(self.asked).max(*answered);
        self.count_answers(cx);
    }

    /// `has_new_entries` says that the end of the log is about to be sent for the first time.
    pub fn poll(&mut self, cx: &mut Context, has_new_entries: bool) {
        let (committed, last) = (cx.raft.commit_index(), cx.last().index);
        while let Some((_, round)) = self.awaiting_commit.pop_front_if(|it| it.0 <= committed) {
            self.confirmed = self.confirmed.max(round);
        }
        assert!(self.confirmed <= self.begun, "a round is confirmed before it has begun");
        if self.wanted == self.begun {
            return;
        }
        if has_new_entries {
            self.begun = self.wanted;
            self.awaiting_commit.push_back((last, self.begun));
        } else if committed == last && self.asked <= self.confirmed {
            self.ask_voters(cx);
        }
    }

    /// Asks outright about whatever is still open, because a question was lost or a disk is slow.
    pub fn tick(&mut self, cx: &mut Context) {
        if self.confirmed < self.wanted {
            self.ask_voters(cx);
        }
    }

    fn ask_voters(&mut self, cx: &mut Context) {
        self.begun = self.wanted;
        self.asked = self.wanted;
        self.answered.insert(cx.disk(), self.asked);
        let voters = cx.membership().voters().map(|voter| voter.disk);
        let others: Vec<DiskId> = voters.filter(|disk| *disk != cx.disk()).collect();
        for voter in others {
            cx.send(voter, Content::Confirm { term: cx.raft.term(), round: self.asked.0 });
        }
        self.count_answers(cx);
    }

    fn count_answers(&mut self, cx: &Context) {
        let answered = cx.membership().majority_reached(|it| self.answered.get(&it.disk).copied());
        self.confirmed = self.confirmed.max(answered.unwrap_or_default());
    }
}

#[cfg(test)]
mod tests {
    use tidemark_log::Mode;

    use super::*;
    use crate::testing::{at, context, disk};

    #[test]
    fn an_answer_confirms_only_a_round_that_had_been_asked_about() {
        let mut cx = context(Mode::Strict, 5);
        let mut rounds = ReadIndex::default();
        let first = rounds.request();
        rounds.tick(&mut cx);
        let second = rounds.request();
        rounds.handle_answer(&cx, disk(1), second.0);
        rounds.handle_answer(&cx, disk(1), second.0);
        assert!(rounds.confirmed() < first);
        rounds.handle_answer(&cx, disk(2), second.0);
        assert_eq!(rounds.confirmed(), first);
    }

    #[test]
    fn the_commit_of_a_new_entry_confirms_a_round_without_any_message() {
        let mut cx = context(Mode::Strict, 3);
        let mut rounds = ReadIndex::default();
        let round = rounds.request();
        rounds.poll(&mut cx, true);
        cx.raft.commit_if_held(at(1, 9));
        rounds.poll(&mut cx, false);
        assert!(rounds.confirmed() < round);
        cx.raft.commit_if_held(at(1, 10));
        rounds.poll(&mut cx, false);
        assert_eq!((rounds.confirmed(), cx.actions.len()), (round, 0));
    }
}
