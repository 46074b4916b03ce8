//! The term of every entry, in memory that grows with elections and not with entries.

use crate::{Index, Position, Term};

/// The extent of a log and the terms in it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Terms {
    base: Position,
    /// The last entry of each term that has entries above the base, in order.
    ends: Vec<Position>,
}

impl Terms {
    /// An empty log whose first entry will follow `base`.
    pub fn new(base: Position) -> Self {
        Self { base, ends: Vec::new() }
    }

    /// The position just before the first entry.
    pub fn base(&self) -> Position {
        self.base
    }

    /// The last entry, or the base if there is none.
    pub fn last(&self) -> Position {
        self.ends.last().copied().unwrap_or(self.base)
    }

    /// The term at `index`, from the base to the last entry.
    pub fn term(&self, index: Index) -> Option<Term> {
        if index <= self.base.index {
            return (index == self.base.index).then_some(self.base.term);
        }
        self.ends.get(self.ends.partition_point(|end| end.index < index)).map(|end| end.term)
    }

    /// The last entry of each term, in order.
    pub fn ends(&self) -> &[Position] {
        &self.ends
    }

    /// Extends the log through `last`, with entries that are all of its term.
    ///
    /// # Panics
    /// If the index does not rise, or the term falls.
    pub fn push(&mut self, last: Position) {
        let before = self.last();
        assert!(last.index > before.index && last.term >= before.term, "{last} after {before}");
        match self.ends.last_mut() {
            Some(end) if end.term == last.term => *end = last,
            _ => self.ends.push(last),
        }
    }

    /// Forgets the entries from `from` on. The base stays.
    pub fn truncate_suffix(&mut self, from: Index) {
        let index = Index(from.0.saturating_sub(1));
        let kept = self.term(index).map(|term| Position { term, index });
        self.ends.truncate(self.ends.partition_point(|end| end.index < from));
        if let Some(kept) = kept.filter(|kept| kept.index > self.last().index) {
            self.ends.push(kept);
        }
    }

    /// Raises the base to `base`, or to the last entry if that is lower.
    pub fn truncate_prefix(&mut self, base: Index) {
        let index = base.min(self.last().index);
        if let Some(term) = self.term(index) {
            self.ends.drain(..self.ends.partition_point(|end| end.index <= index));
            self.base = Position { term, index };
        }
    }
}
