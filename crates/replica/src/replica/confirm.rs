//! ReadIndex: rounds in which a majority confirms that this node still leads.
//!
//! A round is numbered by the leader and never reused in its term, so a late or repeated answer
//! can confirm only the round that it was given for. No clock is involved.
//!
//! A round costs nothing while writes flow. An entry that is first sent after the round began can
//! commit only if a majority was still in this term afterwards, so its commit is the confirmation.

use std::collections::{BTreeMap, VecDeque};

use tidemark_log::{Index, Position};

use super::Replica;
use super::leading::Leading;
use crate::DiskId;
use crate::message::Content;

/// A round of confirmation, within one term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Round(u64);

#[derive(Default)]
pub(super) struct Rounds {
    wanted: Round,
    begun: Round,
    confirmed: Round,
    /// Rounds that the commit of an index will confirm.
    riding: VecDeque<(Index, Round)>,
    /// The last round that the voters were asked about, and the last that each has answered.
    asked: Round,
    answered: BTreeMap<DiskId, Round>,
}

impl Replica {
    /// The index that a read must see, and the round that must be confirmed before it may. `None`
    /// unless this node leads and has committed in its term: until then it may not know of every
    /// commit.
    pub fn read_index(&mut self) -> Option<(Position, Round)> {
        let committed = self.committed();
        // Until a new epoch has its majority, a rival one may displace it.
        let settled = self.membership().voters_min == 0;
        let leading =
            self.leading.as_mut().filter(|it| settled && committed.index >= it.opening)?;
        leading.rounds.wanted = Round(leading.rounds.begun.0 + 1);
        Some((committed, leading.rounds.wanted))
    }

    /// The last round confirmed in the current term.
    pub fn confirmed(&self) -> Round {
        self.leading.as_ref().map(|leading| leading.rounds.confirmed).unwrap_or_default()
    }

    pub(super) fn handle_confirmed(&mut self, from: DiskId, round: u64) {
        let Some(leading) = &mut self.leading else { return };
        let answered = leading.rounds.answered.entry(from).or_default();
        *answered = Round(round).min(leading.rounds.asked).max(*answered);
        self.count_answers();
    }

    /// `news` says that entries are about to be sent for the first time.
    pub(super) fn poll_confirm(&mut self, news: bool) {
        let committed = self.committed().index;
        let Some(leading) = &mut self.leading else { return };
        let rounds = &mut leading.rounds;
        while let Some((_, round)) = rounds.riding.pop_front_if(|(index, _)| *index <= committed) {
            rounds.confirmed = rounds.confirmed.max(round);
        }
        if rounds.wanted == rounds.begun {
            return;
        }
        if news {
            rounds.begun = rounds.wanted;
            rounds.riding.push_back((leading.announced, rounds.begun));
        } else if committed == leading.announced && rounds.asked <= rounds.confirmed {
            self.ask_voters();
        }
    }

    /// Asks outright about whatever is still open: a question was lost, or a disk is slow.
    pub(super) fn tick_confirm(&mut self) {
        if self.leading.as_ref().is_some_and(|it| it.rounds.confirmed < it.rounds.wanted) {
            self.ask_voters();
        }
    }

    fn ask_voters(&mut self) {
        let (term, me) = (self.term(), self.identity.disk);
        let Some(Leading { rounds, .. }) = &mut self.leading else { return };
        rounds.begun = rounds.wanted;
        rounds.asked = rounds.wanted;
        rounds.answered.insert(me, rounds.asked);
        let round = rounds.asked.0;
        let others: Vec<DiskId> =
            self.membership().voters().map(|voter| voter.disk).filter(|it| *it != me).collect();
        for voter in others {
            self.send(voter, Content::Confirm { term, round });
        }
        self.count_answers();
    }

    fn count_answers(&mut self) {
        let Some(Leading { rounds, .. }) = &mut self.leading else { return };
        let membership = &self.identity.membership;
        let answered = membership.majority_reached(|it| rounds.answered.get(&it.disk).copied());
        rounds.confirmed = rounds.confirmed.max(answered.unwrap_or_default());
    }
}
