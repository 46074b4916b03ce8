//! The unit that the log stores.

use bytes::Bytes;

use crate::{Index, Position, Term};

/// One entry of the log.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Entry {
    /// The entry's place in the log.
    pub index: Index,
    /// The term of the leader that made it.
    pub term: Term,
    /// The host's own tag, which the log does not look at.
    pub kind: u8,
    /// The host's bytes. They may be empty.
    pub payload: Bytes,
}

impl Entry {
    /// Its term and index.
    pub fn position(&self) -> Position {
        Position { term: self.term, index: self.index }
    }
}
