//! The last entry that a state has applied, and a hash of all the entries up to it.

use tidemark_log::Position;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Writes;
use crate::entry::frame::head_of;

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
    /// Moves on to the entry that these are the writes of, and adds it to the hash.
    ///
    /// A body counts by the checks that its writes have for the store. So the hash covers the bytes that
    /// were really applied, without a pass of its own over them.
    pub fn advance(&mut self, writes: Writes<'_>) {
        let (entry, checks) = writes.finish();
        assert_eq!(entry.index.0, self.position.index.0 + 1, "entries are applied without gaps");
        let place =
            [self.hash, entry.index.0, entry.term.0, entry.kind.into()].map(u64::to_le_bytes);
        let head = head_of(entry.kind, &entry.payload);
        let of_body = if head.len() < entry.payload.len() { checks } else { 0 };
        self.hash = xxh3_64_with_seed(head, xxh3_64(place.as_flattened()) ^ of_body);
        self.position = Position { term: entry.term, index: entry.index };
    }

    /// Whether this is a *milestone*: an index at which replicas compare their hashes.
    pub fn is_milestone(&self) -> bool {
        self.position.index.0.is_multiple_of(HASH_INTERVAL)
    }
}
