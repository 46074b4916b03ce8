//! Adds up the blobs that rows refer to, so that they can be compared with blob files without a list of either.
//!
//! Rows are in the order of their keys, blobs in that of their ids, and a billion of either do not fit in
//! memory. A sum depends on no order, and takes 32 bytes for each blob file.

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
    /// Of their lengths.
    pub bytes: u64,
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
            Self { count: 1, bytes: blob.len.into(), hash, checks: blob.check() }
        };
        blobs.into_iter().map(of_one).fold(Self::default(), Self::plus)
    }

    pub fn plus(self, other: Self) -> Self {
        Self {
            count: self.count + other.count,
            bytes: self.bytes + other.bytes,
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
    spans: Arc<Spans>,
    sums: Vec<Sum>,
}

/// Each of a billion rows looks for its span among 40,000, so a table leaves only a few to search.
struct Spans {
    /// The last entry of each span but the last.
    ends: Vec<Index>,
    /// For each run of `1 << shift` entries up to the last end, and for the next, how many spans end before it.
    before_run: Vec<u32>,
    shift: u32,
}

impl Spans {
    fn new(ends: Vec<Index>) -> Self {
        let last = ends.last().map_or(0, |end| end.0);
        let shift = (last / (ends.len() as u64 + 1)).max(1).ilog2();
        let before = |run: u64| ends.partition_point(|end| end.0 >> shift < run) as u32;
        Self { before_run: (0..=(last >> shift) + 1).map(before).collect(), ends, shift }
    }

    fn place_of(&self, index: Index) -> usize {
        let runs = self.before_run.get((index.0 >> self.shift) as usize..).unwrap_or_default();
        let &[first, next, ..] = runs else { return self.ends.len() };
        let near = &self.ends[first as usize..next as usize];
        first as usize + near.partition_point(|end| *end < index)
    }
}

impl Tally {
    pub(super) fn new(ends: impl IntoIterator<Item = Index>) -> Self {
        let spans = Arc::new(Spans::new(ends.into_iter().collect()));
        Self { sums: vec![Sum::default(); spans.ends.len() + 1], spans }
    }

    /// One with the same spans, and no blobs.
    pub(super) fn emptied(&self) -> Self {
        Self { spans: self.spans.clone(), sums: vec![Sum::default(); self.sums.len()] }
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
        self.spans.place_of(index)
    }

    pub(super) fn sums(&self) -> &[Sum] {
        &self.sums
    }

    /// The entries of each span but the last.
    pub(super) fn spans(&self) -> impl Iterator<Item = RangeInclusive<Index>> {
        let ends = &self.spans.ends;
        let firsts = std::iter::once(Index(1)).chain(ends.iter().map(|end| *end + 1));
        firsts.zip(ends).map(|(first, last)| first..=*last)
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

#[test]
fn the_table_finds_the_same_span_as_a_search_of_all() {
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..2000 {
        let bits_max = rng.u32(1..62);
        let draw = |rng: &mut fastrand::Rng| Index(rng.u64(..) >> (64 - rng.u32(1..=bits_max)));
        let mut ends: Vec<_> = (0..rng.usize(..40)).map(|_| draw(&mut rng)).collect();
        ends.sort_unstable();
        let tally = Tally::new(ends.clone());
        let near = ends.iter().flat_map(|end| [end.0.saturating_sub(1), end.0, end.0 + 1]);
        for index in near.chain([0, u64::MAX, draw(&mut rng).0]).map(Index) {
            assert_eq!(tally.place_of(index), ends.partition_point(|end| *end < index));
        }
    }
}
