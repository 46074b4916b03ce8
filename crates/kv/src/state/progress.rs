//! The last entry that a state has applied, and a hash of all the entries up to it.

use tidemark_log::{Entry, Position};
use twox_hash::XxHash3_64;

use super::writes::try_each_write;
use crate::entry::frame::head_of;
use crate::{UnreadableEffects, Write, Writes};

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
    /// Passes the writes that apply `entry` to `take`, in order, and then moves on to that entry.
    #[inline]
    pub fn apply<'a, E: From<UnreadableEffects>>(
        &mut self,
        entry: &'a Entry,
        take: impl FnMut(Write<&'a [u8]>) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut checks = 0;
        try_each_write(entry, |it| it, &mut checks, take)?;
        self.add(entry, checks);
        Ok(())
    }

    /// Moves on to the entry that these are the writes of.
    pub fn advance(&mut self, Writes { entry, checks, .. }: Writes<'_>) {
        self.add(entry, checks);
    }

    /// A body counts by the `checks` that its writes have for the store. So the hash covers the bytes that
    /// were really applied, without a pass of its own over them.
    fn add(&mut self, entry: &Entry, checks: u64) {
        assert_eq!(entry.index.0, self.position.index.0 + 1, "entries are applied without gaps");
        let place =
            [self.hash, entry.index.0, entry.term.0, entry.kind.into()].map(u64::to_le_bytes);
        let head = head_of(entry.kind, &entry.payload);
        let of_body = if head.len() < entry.payload.len() { checks } else { 0 };
        let seed = XxHash3_64::oneshot(place.as_flattened()) ^ of_body;
        self.hash = XxHash3_64::oneshot_with_seed(seed, head);
        self.position = Position { term: entry.term, index: entry.index };
    }

    /// Whether this is a *milestone*: an index at which replicas compare their hashes.
    pub fn is_milestone(&self) -> bool {
        self.position.index.0.is_multiple_of(HASH_INTERVAL)
    }
}
