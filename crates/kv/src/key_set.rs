//! Sets of keys that can be searched in logarithmic time, for finding conflicts between writes.

use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};
use std::ops::Range;

use crate::Span;

/// The union of some spans.
#[derive(Debug, Default)]
pub(crate) struct KeyRanges {
    /// The start of each range, and its end. No two ranges overlap or touch.
    ranges: BTreeMap<Vec<u8>, End>,
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
enum End {
    Before(Vec<u8>),
    Open,
}

impl End {
    fn is_after(&self, key: &[u8]) -> bool {
        match self {
            Self::Before(end) => key < &end[..],
            Self::Open => true,
        }
    }
}

impl KeyRanges {
    pub fn insert(&mut self, span: Span<'_>) {
        let mut end = match span {
            Span::Key(key) => End::Before([key, &[0]].concat()),
            Span::Between(start, end) if start == end => return,
            Span::Between(_, end) => End::Before(end.to_vec()),
            Span::From(_) => End::Open,
        };
        let start = self.start_of_range_with(span.start()).unwrap_or(span.start()).to_vec();
        while let Some(next) = self.first_start_from(&start).filter(|next| end.is_after(next)) {
            let next = next.to_vec();
            end = end.max(self.ranges.remove(&next).expect("it was just found"));
        }
        self.ranges.insert(start, end);
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        self.start_of_range_with(key).is_some()
    }

    pub fn spans(&self) -> impl Iterator<Item = Span<'_>> {
        self.ranges.iter().map(|(start, end)| match end {
            End::Before(end) => Span::Between(start, end),
            End::Open => Span::From(start),
        })
    }

    fn start_of_range_with(&self, key: &[u8]) -> Option<&[u8]> {
        let (start, end) = self.ranges.range::<[u8], _>((Unbounded, Included(key))).next_back()?;
        end.is_after(key).then_some(start)
    }

    fn first_start_from(&self, key: &[u8]) -> Option<&[u8]> {
        self.ranges.range::<[u8], _>((Included(key), Unbounded)).next().map(|(start, _)| &start[..])
    }
}

/// Many single keys in two allocations, so that dropping them takes no time.
#[derive(Debug, Default)]
pub(crate) struct SortedKeys {
    bytes: Vec<u8>,
    /// Where each key is in `bytes`, in the order of the keys.
    keys: Vec<Range<usize>>,
}

impl SortedKeys {
    pub fn new<'a>(keys: impl Iterator<Item = &'a [u8]>) -> Self {
        let mut sorted = Self::default();
        for key in keys {
            sorted.keys.push(sorted.bytes.len()..sorted.bytes.len() + key.len());
            sorted.bytes.extend_from_slice(key);
        }
        sorted.keys.sort_by_key(|key| &sorted.bytes[key.clone()]);
        sorted
    }

    pub fn len(&self) -> usize {
        self.keys.len()
    }

    /// Whether any of the keys is in `span`.
    pub fn overlaps(&self, span: Span<'_>) -> bool {
        let first = self.keys.partition_point(|key| self.bytes[key.clone()] < *span.start());
        self.keys.get(first).is_some_and(|key| span.contains(&self.bytes[key.clone()]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
            assert_eq!(SortedKeys::new(members.into_iter()).overlaps(spans[0]), expected);
        }
    }
}
