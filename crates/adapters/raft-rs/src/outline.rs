//! What a snapshot says about the history under it.
//!
//! After [`Start::AcceptLoss`](crate::Start::AcceptLoss), a leader's snapshot may lack entries that a
//! member has committed. Its own position cannot show that, if it lies beyond them. So the first and
//! last entry of each term are kept beside it, and travel as the entries of its message, which raft-rs
//! ignores.
//!
//! An outline only names entries that the history has. One that is incomplete may miss a
//! contradiction, but cannot invent one.

use raft::eraftpb::{Entry, Message};
use tidemark_log::{Index, Position, Term};

/// Enough for the latest 256 terms that have entries.
const POSITIONS_MAX: usize = 512;

/// Some committed entries of one history, in order.
#[derive(Clone, Debug, Default)]
pub(crate) struct Outline(pub Vec<Position>);

impl Outline {
    /// The outline in a message with a snapshot.
    pub fn of(message: &Message) -> Self {
        let position =
            |entry: &Entry| Position { term: Term(entry.term), index: Index(entry.index) };
        Self(message.entries.iter().map(position).collect())
    }

    /// Puts the part that lies under a message's snapshot into that message.
    pub fn attach_to(&self, message: &mut Message) {
        let last = message.get_snapshot().get_metadata().index;
        let entry =
            |it: &Position| Entry { term: it.term.0, index: it.index.0, ..Entry::default() };
        message.entries = self.0.iter().filter(|it| it.index.0 <= last).map(entry).collect();
    }

    /// Adds the entries up to `through` of a log of the same history. It leaves out the log's base,
    /// whose term a salvage may have guessed.
    pub fn extend(&mut self, log: &tidemark_log::Terms, through: Index) {
        let mut first = log.base().index + 1;
        for end in log.ends() {
            if first <= through {
                let indexes = [first, end.index.min(through)];
                self.0.extend(indexes.map(|index| Position { term: end.term, index }));
            }
            first = end.index + 1;
        }
        self.0.sort();
        self.0.dedup();
        let terms = self.0.chunk_by(|a, b| a.term == b.term);
        self.0 = terms.flat_map(|term| [term[0], term[term.len() - 1]]).collect();
        self.0.drain(..self.0.len().saturating_sub(POSITIONS_MAX));
    }

    /// An entry that cannot be in one log with `own`, since terms never fall along a log.
    pub fn contradiction_of(&self, own: Position) -> Option<Position> {
        self.0.iter().copied().find(|entry| {
            (entry.index <= own.index && entry.term > own.term)
                || (entry.index >= own.index && entry.term < own.term)
        })
    }
}

#[cfg(test)]
mod tests {
    use tidemark_log::Terms;

    use super::*;

    fn at(term: u64, index: u64) -> Position {
        Position { term: Term(term), index: Index(index) }
    }

    /// The outline of a log with these terms, which is compacted after every `step` entries.
    fn outline(terms: &[u64], step: usize) -> Outline {
        let (mut log, mut outline) = (Terms::default(), Outline::default());
        (1..).zip(terms).for_each(|(index, &term)| log.push(at(term, index)));
        for through in (1..=terms.len()).step_by(step).chain([terms.len()]) {
            outline.extend(&log, Index(through as u64));
            assert!(outline.0.iter().all(|entry| entry.index.0 <= through as u64));
            log.truncate_prefix(Index(through as u64 - 1));
        }
        outline
    }

    #[test]
    fn outline_contradicts_exactly_the_entries_that_its_history_lacks() {
        let terms = [1, 1, 1, 1, 3, 4, 4, 4, 4, 4, 7, 7];
        for step in 1..=terms.len() {
            let outline = outline(&terms, step);
            for (index, actual) in (1..).zip(terms) {
                for term in 1..=8 {
                    assert_eq!(outline.contradiction_of(at(term, index)).is_none(), term == actual);
                }
            }
        }
    }

    #[test]
    fn outline_forgets_the_oldest_terms_and_then_contradicts_none_of_their_entries() {
        let outline = outline(&(1..=300).collect::<Vec<_>>(), 7);
        assert_eq!((outline.0.len(), outline.0[0]), (POSITIONS_MAX, at(45, 45)));
        assert!((1..=300).all(|it| outline.contradiction_of(at(it, it)).is_none()));
    }
}
