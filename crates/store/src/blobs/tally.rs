//! Adds up the blobs that rows refer to, so that they can be compared with blob files without a list of either.
//!
//! Rows are in the order of their keys, blobs in that of their ids, and a billion of either do not fit in
//! memory. A sum depends on no order, and takes 24 bytes for each blob file.

use std::ops::RangeInclusive;
use std::sync::Arc;

use tidemark_kv::ValueId;
use tidemark_log::Index;
use xxhash_rust::xxh3::xxh3_64;

use super::file::BlobFile;
use crate::error::StoreError;
use crate::slot::Slot;

/// Lists, in order, the blobs of the entries from a first to a last one that have tombstones.
pub(crate) type Replaced<'a> =
    &'a (dyn Fn(Index, Index) -> Result<Vec<ValueId>, StoreError> + Sync);

/// Stands for a set of blobs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Sum {
    pub count: u64,
    /// Of their ids and lengths.
    hash: u64,
    /// Of their checks, which an old row lacks.
    checks: u64,
}

impl Sum {
    pub fn of(blobs: impl IntoIterator<Item = Slot>) -> Self {
        let of_one = |blob: Slot| {
            let bytes = [blob.id.index.0, blob.id.ordinal.into(), blob.len.into()];
            let hash = xxh3_64(bytes.map(u64::to_le_bytes).as_flattened());
            Self { count: 1, hash, checks: blob.check() }
        };
        blobs.into_iter().map(of_one).fold(Self::default(), Self::plus)
    }

    fn plus(self, other: Self) -> Self {
        Self {
            count: self.count + other.count,
            hash: self.hash.wrapping_add(other.hash),
            checks: self.checks.wrapping_add(other.checks),
        }
    }

    /// Whether both have the same ids and lengths, whatever their checks.
    pub fn has_ids_of(self, other: Self) -> bool {
        (self.count, self.hash) == (other.count, other.hash)
    }
}

/// A [`Sum`] for each *span* of entries. The spans follow each other from entry 1 on, and the last has no end.
#[derive(Clone)]
pub(crate) struct Tally {
    /// The last entry of each span but the last.
    ends: Arc<[Index]>,
    sums: Vec<Sum>,
}

impl Tally {
    pub(super) fn new(ends: impl IntoIterator<Item = Index>) -> Self {
        let ends: Arc<[_]> = ends.into_iter().collect();
        Self { sums: vec![Sum::default(); ends.len() + 1], ends }
    }

    /// One with the same spans, and no blobs.
    pub(super) fn emptied(&self) -> Self {
        Self::new(self.ends.iter().copied())
    }

    /// Adds tallies that have the same spans.
    pub fn plus(&self, others: Vec<Self>) -> Self {
        let mut total = self.clone();
        for other in others {
            total.sums.iter_mut().zip(other.sums).for_each(|(sum, it)| *sum = sum.plus(it));
        }
        total
    }

    /// The place of the span that has this entry.
    pub(super) fn place_of(&self, index: Index) -> usize {
        self.ends.partition_point(|end| *end < index)
    }

    pub(super) fn sums(&self) -> &[Sum] {
        &self.sums
    }

    /// The entries of each span but the last.
    pub(super) fn spans(&self) -> impl Iterator<Item = RangeInclusive<Index>> {
        let firsts = std::iter::once(Index(1)).chain(self.ends.iter().map(|end| *end + 1));
        firsts.zip(self.ends.iter()).map(|(first, last)| first..=*last)
    }
}

impl Extend<Slot> for Tally {
    fn extend<T: IntoIterator<Item = Slot>>(&mut self, blobs: T) {
        for blob in blobs {
            let place = self.place_of(blob.id.index);
            self.sums[place] = self.sums[place].plus(Sum::of([blob]));
        }
    }
}

/// The slots of `file`, up to the entry `last`, whose blobs have no tombstones.
pub(super) fn unreplaced_slots(
    file: &BlobFile,
    last: Index,
    replaced: Replaced<'_>,
) -> Result<Vec<Slot>, StoreError> {
    let mut slots = file.slots()?;
    slots.retain(|slot| (file.first()..=last).contains(&slot.id.index));
    let mut replaced = replaced(file.first(), last)?.into_iter().peekable();
    slots.retain(|slot| {
        while replaced.next_if(|id| *id < slot.id).is_some() {}
        replaced.peek() != Some(&slot.id)
    });
    Ok(slots)
}
