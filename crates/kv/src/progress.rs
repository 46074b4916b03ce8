//! The last entry that a state has applied, and a hash of all the entries up to it.

use bytes::Bytes;
use tidemark_log::{Entry, Index, Position, Term};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{kind, link};

/// Replicas compare their hashes at every index that is a multiple of this.
pub const HASH_INTERVAL: u64 = 4096;

/// The last entry applied, with a running hash of it and all before it. Two replicas with the
/// same hash at an index applied the same entries, however they batched, restarted or caught up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// The last entry applied.
    pub position: Position,
    /// The hash of every entry's index, term, kind and payload up to there.
    pub hash: u64,
}

impl Progress {
    /// Moves on to the next entry, and adds it to the hash.
    pub fn advance(&mut self, entry: &Entry) {
        assert_eq!(entry.index.0, self.position.index.0 + 1, "entries are applied without gaps");
        let head =
            [self.hash, entry.index.0, entry.term.0, entry.kind.into()].map(u64::to_le_bytes);
        self.hash = xxh3_64_with_seed(&entry.payload, xxh3_64(head.as_flattened()));
        self.position = Position { term: entry.term, index: entry.index };
    }

    /// Whether this is a *milestone*: an index at which replicas compare their hashes.
    pub fn is_milestone(&self) -> bool {
        self.position.index.0.is_multiple_of(HASH_INTERVAL)
    }
}

/// The latest membership entry that a state has applied.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Membership {
    /// The entry's index.
    pub index: Index,
    /// The entry's payload.
    pub payload: Bytes,
}

/// The first entry of the latest term that a state has applied. Its leader has put a random number in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Opening {
    /// The entry's term.
    pub term: Term,
    /// The entry's [hash](link::hash_of).
    pub hash: u64,
}

impl Opening {
    /// `None` unless that entry opens a term.
    pub fn of(entry: &Entry) -> Option<Self> {
        (entry.kind == kind::EMPTY).then(|| Self { term: entry.term, hash: link::hash_of(entry) })
    }
}
