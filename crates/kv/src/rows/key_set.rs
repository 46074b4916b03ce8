//! Sets of keys that can be searched in logarithmic time, for finding conflicts between writes.

use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};
use std::ops::Range;

use tidemark_mutant::mutant;

use crate::{Effect, RangeTombstone, Span, Table};

/// The union of some spans.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct KeyRanges {
    /// The start of each range, and its end. No two ranges overlap or touch.
    ranges: BTreeMap<Vec<u8>, End>,
}

/// The end of a range. `B` is how it holds bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum End<B = Vec<u8>> {
    Before(B),
    Open,
}

impl<B: AsRef<[u8]>> End<B> {
    pub fn is_after(&self, key: &[u8]) -> bool {
        self.borrowed() > End::Before(key)
    }

    pub fn borrowed(&self) -> End<&[u8]> {
        match self {
            Self::Before(end) => End::Before(end.as_ref()),
            Self::Open => End::Open,
        }
    }
}

impl KeyRanges {
    /// A range that `span` begins in is extended in place. Its start may have a megabyte, and one transaction may name
    /// thousands of keys within it.
    pub fn insert(&mut self, span: Span<'_>) {
        let mut end = match span {
            Span::Key(key) => End::Before([key, &[0]].concat()),
            Span::Between(start, end) if start == end => return,
            Span::Between(_, end) => End::Before(end.to_vec()),
            Span::From(_) => End::Open,
        };
        let start = span.start();
        while let Some(next) = self.first_start_from(start).filter(|next| end.is_after(next)) {
            let next = next.to_vec();
            end = end.max(self.ranges.remove(&next).expect("it was just found"));
        }
        match self.ranges.range_mut::<[u8], _>((Unbounded, Included(start))).next_back() {
            Some((_, around)) if around.is_after(start) => {
                *around = end.max(std::mem::replace(around, End::Open));
            }
            _ => drop(self.ranges.insert(start.to_vec(), end)),
        }
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        self.range_with(key).is_some()
    }

    pub fn spans(&self) -> impl Iterator<Item = Span<'_>> {
        self.ranges.iter().map(|(start, end)| match end {
            End::Before(end) => Span::Between(start, end),
            End::Open => Span::From(start),
        })
    }

    /// The ranges of all other keys. Some may be empty.
    pub fn gaps(&self) -> impl Iterator<Item = Span<'_>> {
        let starts = std::iter::once(&[][..]).chain(self.spans().filter_map(Span::end));
        let ends = self.spans().map(|span| Some(span.start())).chain([None]);
        let gap = |(start, end): (_, Option<_>)| {
            end.map_or(Span::From(start), |end| Span::Between(start, end))
        };
        starts.zip(ends).map(gap)
    }

    fn overlaps(&self, span: Span<'_>) -> bool {
        self.contains(span.start())
            || self.first_start_from(span.start()).is_some_and(|start| span.contains(start))
    }

    fn range_with(&self, key: &[u8]) -> Option<(&[u8], &End)> {
        let (start, end) = self.ranges.range::<[u8], _>((Unbounded, Included(key))).next_back()?;
        end.is_after(key).then_some((start, end))
    }

    fn first_start_from(&self, key: &[u8]) -> Option<&[u8]> {
        self.ranges.range::<[u8], _>((Included(key), Unbounded)).next().map(|(start, _)| &start[..])
    }
}

impl<'a> FromIterator<Span<'a>> for KeyRanges {
    fn from_iter<I: IntoIterator<Item = Span<'a>>>(spans: I) -> Self {
        let mut ranges = Self::default();
        spans.into_iter().for_each(|span| ranges.insert(span));
        ranges
    }
}

/// All the rows that one entry changes or hides.
#[derive(Debug)]
pub(crate) struct Footprint {
    pub listed: SortedKeys,
    hidden: KeyRanges,
}

impl Footprint {
    pub fn of(effects: &[Effect<&[u8]>]) -> Self {
        let range_tombstones: Vec<_> =
            effects.iter().filter_map(Effect::begun_range_tombstone).collect();
        Self {
            listed: SortedKeys::new(effects.iter().map(|effect| (effect.table, effect.key))),
            hidden: range_tombstones.iter().map(RangeTombstone::span).collect(),
        }
    }

    pub fn hides_rows(&self) -> bool {
        !self.hidden.ranges.is_empty()
    }

    /// Whether the entry may matter to a request that names this span. Any attachment may lead to a hidden key.
    pub fn overlaps(&self, (table, span): (Table, Span<'_>)) -> bool {
        mutant!(EvaluatePastRangeTombstone => return self.listed.overlaps((table, span)));
        self.listed.overlaps((table, span))
            || (table == Table::Keys && self.hidden.overlaps(span))
            || (table == Table::Attachments && self.hides_rows())
    }
}

/// The keys of many rows, in two allocations, so that dropping them takes no time.
#[derive(Debug, Default)]
pub(crate) struct SortedKeys {
    bytes: Vec<u8>,
    /// Each row's table, and where its key is in `bytes`, in the order of the rows.
    keys: Vec<(Table, Range<u32>)>,
}

impl SortedKeys {
    pub fn new<'a>(rows: impl Iterator<Item = (Table, &'a [u8])>) -> Self {
        let (mut sorted, mut keys) = (Self::default(), Vec::new());
        for (table, key) in rows {
            let start = sorted.bytes.len() as u32;
            sorted.bytes.extend_from_slice(key);
            keys.push((table, start..sorted.bytes.len() as u32));
        }
        keys.sort_by_key(|row| sorted.name_of(row));
        Self { keys, ..sorted }
    }

    fn name_of(&self, (table, key): &(Table, Range<u32>)) -> (Table, &[u8]) {
        (*table, &self.bytes[key.start as usize..key.end as usize])
    }

    pub fn len(&self) -> usize {
        self.keys.len()
    }

    /// Whether any of the rows is in this span of this table.
    pub fn overlaps(&self, (table, span): (Table, Span<'_>)) -> bool {
        let first = self.keys.partition_point(|row| self.name_of(row) < (table, span.start()));
        let first = self.keys.get(first).map(|row| self.name_of(row));
        first.is_some_and(|(found_in, key)| found_in == table && span.contains(key))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_span_within_a_range_does_not_copy_that_ranges_start() {
        let mut ranges: KeyRanges = [Span::Between(b"a", b"m")].into_iter().collect();
        let start = ranges.first_start_from(b"").unwrap().as_ptr();
        for span in [Span::Key(b"b"), Span::Between(b"c", b"z"), Span::From(b"d")] {
            ranges.insert(span);
            assert_eq!(ranges.first_start_from(b"").unwrap().as_ptr(), start);
        }
    }

    #[test]
    fn both_sets_agree_with_a_search_through_every_member() {
        let keys: [&[u8]; 9] = [b"", b"\0", b"a", b"a\0", b"aa", b"b", b"c", b"d", b"e"];
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..5000 {
            let mut key = || keys[rng.usize(..keys.len())];
            let spans = [(); 3].map(|()| Span::new(key(), key()));
            let mut ranges = KeyRanges::default();
            for span in spans {
                ranges.insert(span);
            }
            for key in keys {
                let expected = spans.iter().any(|span| span.contains(key));
                assert_eq!(ranges.contains(key), expected, "{key:?} in {spans:?}");
                assert_eq!(ranges.spans().any(|span| span.contains(key)), expected);
            }
            let members = [key(), key(), key()];
            let expected = members.iter().any(|key| spans[0].contains(key));
            let around = [(Table::Keys, key()), (Table::Auth, key())];
            let rows = members.map(|key| (Table::Leases, key)).into_iter().chain(around);
            assert_eq!(SortedKeys::new(rows).overlaps((Table::Leases, spans[0])), expected);
        }
    }
}
