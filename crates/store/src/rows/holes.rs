//! Remembers the *holes*: the spans that large deletes have emptied, and in which no key has been put since.
//!
//! A scan would otherwise step over each of their tombstones, and a past one over each of their undo records. The holes
//! also say where a compaction is worth its while. They are kept in memory, and a state without them loses only speed.

use std::ops::{Deref, Range};
use std::sync::Arc;

use bytes::Bytes;
use tidemark_kv::{RangeTombstone, Span, Table, Write};
use tidemark_log::Index;
use tidemark_mutant::mutant;

/// The oldest hole is forgotten beyond this many.
const HOLES_MAX: usize = 2048;
/// A span whose bounds are longer than this is not remembered.
const BOUND_BYTES_MAX: usize = 512;

#[derive(Clone, Debug)]
pub(crate) struct Hole {
    pub keys: Range<Bytes>,
    /// The key of its range tombstone's row.
    name: Bytes,
    /// No key in it has existed since this entry.
    pub hidden_at: Index,
    /// It has had no hidden row either since this entry.
    pub swept_at: Option<Index>,
}

/// The holes at one entry, in the order of their keys. No two overlap. Clones share them.
#[derive(Clone, Debug, Default)]
pub(crate) struct Holes(Arc<Vec<Hole>>);

impl Holes {
    /// Follows a write of the entry at `index`.
    #[inline]
    pub fn follow(&mut self, index: Index, write: &Write<impl Deref<Target = [u8]>>) {
        match write {
            Write::Row(Table::Keys, key, Some(_)) if !self.0.is_empty() => self.fill(key),
            Write::Row(Table::RangeTombstones, name, Some(row)) => {
                let range_tombstone = RangeTombstone::begun_by(Table::RangeTombstones, &row.value);
                if let Some(Span::Between(start, end)) =
                    range_tombstone.as_ref().and_then(RangeTombstone::emptied)
                {
                    self.begin(name, start, end, index);
                }
            }
            Write::Row(Table::RangeTombstones, name, None) => {
                if let Some(place) = self.0.iter().position(|hole| hole.name == **name) {
                    Arc::make_mut(&mut self.0)[place].swept_at = Some(index);
                }
            }
            _ => {}
        }
    }

    /// A put ends the hole that has its key.
    ///
    /// A voyage is deleted, and one of its slots is sold again. A scan would jump over that booking.
    fn fill(&mut self, key: &[u8]) {
        mutant!(KeepFilledHole => return);
        if let Some(place) = self.place_of(key) {
            Arc::make_mut(&mut self.0).remove(place);
        }
    }

    fn begin(&mut self, name: &[u8], start: &[u8], end: &[u8], hidden_at: Index) {
        // Whoever deletes all keys before some date names the earlier holes again each time.
        let mut start = Bytes::copy_from_slice(start);
        while let Some(earlier) = self.with(&start) {
            start = earlier.keys.end.clone();
        }
        if start >= end || name.len().max(end.len()) > BOUND_BYTES_MAX {
            return;
        }
        let (holes, keys) = (Arc::make_mut(&mut self.0), start..Bytes::copy_from_slice(end));
        let [first, after] =
            [&keys.start, &keys.end].map(|key| holes.partition_point(|it| it.keys.start < key));
        let name = Bytes::copy_from_slice(name);
        holes.splice(first..after, [Hole { keys, name, hidden_at, swept_at: None }]);
        if holes.len() > HOLES_MAX {
            let oldest = holes.iter().map(|hole| hole.hidden_at).min();
            holes.retain(|hole| Some(hole.hidden_at) != oldest);
        }
    }

    fn place_of(&self, key: &[u8]) -> Option<usize> {
        let place = self.0.partition_point(|hole| hole.keys.end <= key);
        self.0.get(place).is_some_and(|hole| hole.keys.start <= key).then_some(place)
    }

    /// The hole that has `key`.
    pub fn with(&self, key: &[u8]) -> Option<&Hole> {
        self.place_of(key).map(|place| &self.0[place])
    }

    /// The keys of the holes that were swept after the entry `after` and up to `through`, in order.
    pub fn swept(&self, after: Index, through: Index) -> impl Iterator<Item = &Range<Bytes>> {
        let is_wanted = move |it: &&Hole| it.swept_at.is_some_and(|at| after < at && at <= through);
        self.0.iter().filter(is_wanted).map(|hole| &hole.keys)
    }
}
