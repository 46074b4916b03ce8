//! The log as it will be once everything submitted is written.

use tidemark_log::{Entry, Index, Position, Result, Term, Terms};
use tidemark_log_groups::GroupHandle;

use crate::own_view::OwnView;

/// Reads a [`MemberLog`](crate::MemberLog) from any thread. Clones are cheap.
#[derive(Clone, Debug)]
pub struct View(pub(crate) Kind);

#[derive(Clone, Debug)]
pub(crate) enum Kind {
    Own(OwnView),
    Shared(GroupHandle),
}

impl View {
    /// The position just before the first entry.
    pub fn base(&self) -> Position {
        match &self.0 {
            Kind::Own(view) => view.base(),
            Kind::Shared(group) => group.base(),
        }
    }

    /// The last entry, or the base if there is none.
    pub fn last(&self) -> Position {
        match &self.0 {
            Kind::Own(view) => view.last(),
            Kind::Shared(group) => group.last(),
        }
    }

    /// The term at `index`, from the base to the last entry.
    pub fn term(&self, index: Index) -> Option<Term> {
        match &self.0 {
            Kind::Own(view) => view.term(index),
            Kind::Shared(group) => group.term(index),
        }
    }

    /// The terms of all its entries.
    pub fn terms(&self) -> Terms {
        match &self.0 {
            Kind::Own(view) => view.terms(),
            Kind::Shared(group) => group.terms(),
        }
    }

    /// As [`entries`](Self::entries), if that needs no file.
    pub fn in_memory(&self, from: Index, through: Index, bytes_max: usize) -> Option<Vec<Entry>> {
        match &self.0 {
            Kind::Own(view) => view.in_memory(from, through, bytes_max),
            Kind::Shared(group) => group.in_memory(from, through, bytes_max),
        }
    }

    /// The part of that range that the log has: its first entry, and then about as many as fit.
    ///
    /// It fails if any of those cannot be read. openraft takes what it gets for the whole range, and would skip the rest.
    pub fn entries(&self, from: Index, through: Index, bytes_max: usize) -> Result<Vec<Entry>> {
        match &self.0 {
            Kind::Own(view) => view.entries(from, through, bytes_max),
            Kind::Shared(group) => group.read(from, through, bytes_max),
        }
    }
}
