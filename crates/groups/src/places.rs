//! Says where in the stream a group's entries are.
//!
//! A *run* is entries with consecutive sequence numbers, as one append leaves them. Older runs move into *pages*, which are
//! records of the stream and are read when they are needed. So neither memory nor an open grows much with the entries.

use std::collections::VecDeque;
use std::ops::Range;

use tidemark_log::Index;

use crate::codec::{Fields, Put};

/// The number of a record in the stream.
pub(crate) type Seq = Index;

/// What the log adds to each record.
pub(crate) const RECORD_OVERHEAD: u64 = 28;
/// A run ends at this size, and a page at the next two. Carrying and reading work in such units.
const RUN_BYTES_MAX: u64 = 1 << 20;
const PAGE_BYTES_MAX: u64 = 4 << 20;
const PAGE_RUNS_MAX: usize = 1024;
/// A part of a run counts as its share of the run's bytes. A run ends before that could be wrong by more than this.
const SHARE_ERROR_MAX: u64 = 4 << 10;

/// The smallest and the largest record of a run that is being made.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Sizes {
    min: u64,
    max: u64,
}

impl Sizes {
    /// Whether a record of this `size` joins the `run`, which has this count and these bytes. Otherwise it begins another.
    ///
    /// An entry of 1 MB and one of 200 B share a run, and the first is trimmed. The other would count as 500 KB, and raise the budget.
    pub fn joins(&mut self, size: u64, run: Option<(u32, u32)>) -> bool {
        let (min, max) = (self.min.min(size), self.max.max(size));
        let joins = run.is_some_and(|(count, bytes)| {
            u64::from(bytes) + size <= RUN_BYTES_MAX
                && (max - min) * (u64::from(count) + 1) / 4 <= SHARE_ERROR_MAX
        });
        *self = if joins { Self { min, max } } else { Self { min: size, max: size } };
        joins
    }
}

/// Consecutive entries of a group: a run, or those of a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Extent {
    pub first: Index,
    pub count: u32,
    /// The size of their records. It is an estimate once some of them have been removed.
    pub bytes: u32,
    /// The sequence number of a run's first entry. No entry of a page has a lower one.
    pub oldest: Seq,
    /// The page's own record, or 0 for a run.
    page: Seq,
}

impl Extent {
    pub fn run(first: Index, count: u32, bytes: u32, at: Seq) -> Self {
        Self { first, count, bytes, oldest: at, page: Index(0) }
    }

    pub fn page(&self) -> Option<Seq> {
        (self.page.0 > 0).then_some(self.page)
    }

    /// The index after the last.
    pub fn end(&self) -> Index {
        self.first + self.count.into()
    }

    /// The part of it that lies in `range`, if any does.
    pub fn within(&self, range: &Range<Index>) -> Option<Self> {
        let (first, end) = (self.first.max(range.start), self.end().min(range.end));
        let count = end.0.checked_sub(first.0).filter(|&count| count > 0)?;
        let skipped = if self.page().is_some() { 0 } else { first.0 - self.first.0 };
        let bytes = (u64::from(self.bytes) * count / u64::from(self.count)) as u32;
        Some(Self { first, count: count as u32, bytes, oldest: self.oldest + skipped, ..*self })
    }
}

/// The extents of one group, in the order of their indexes and without a gap.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Places {
    extents: VecDeque<Extent>,
    /// The sum of their `bytes`, and the lowest `oldest`.
    bytes: u64,
    oldest: Option<Seq>,
}

impl Places {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The group needs no record before this one.
    pub fn oldest(&self) -> Option<Seq> {
        self.oldest
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Extent> + ExactSizeIterator {
        self.extents.iter()
    }

    /// The index after the last, unless there is no entry.
    pub fn end(&self) -> Option<Index> {
        self.extents.back().map(Extent::end)
    }

    /// The parts of the extents that lie in `range`.
    pub fn within(&self, range: Range<Index>) -> impl Iterator<Item = Extent> {
        let start = self.extents.partition_point(|it| it.end() <= range.start);
        self.extents.range(start..).map_while(move |it| it.within(&range))
    }

    pub fn push(&mut self, extent: Extent) {
        assert!(self.end().is_none_or(|end| end == extent.first), "extents leave no gap");
        self.bytes += u64::from(extent.bytes);
        self.oldest = Some(self.oldest.map_or(extent.oldest, |it| it.min(extent.oldest)));
        self.extents.push_back(extent);
    }

    /// Forgets the entries outside `range`.
    pub fn keep(&mut self, range: Range<Index>) {
        *self = self.within(range).collect();
    }

    /// The page that has this entry, if one does.
    pub fn page_at(&self, index: Index) -> Option<Extent> {
        let extent = self.extents.get(self.extents.partition_point(|it| it.end() <= index))?;
        extent.page().map(|_| *extent)
    }

    /// Replaces the estimate of an extent's size, unless the extent has changed.
    pub fn correct_bytes(&mut self, extent: &Extent, bytes: u32) {
        let at = self.extents.partition_point(|it| it.first < extent.first);
        if let Some(own) = self.extents.get_mut(at).filter(|own| *own == extent) {
            self.bytes = self.bytes - u64::from(own.bytes) + u64::from(bytes);
            own.bytes = bytes;
        }
    }

    /// Says that the entries of `runs`, which are in order and all in the group, have moved there. Returns the former places.
    pub fn relocate(&mut self, runs: &[Extent]) -> Self {
        let (mut moved, mut next) = (Self::default(), Index(0));
        for run in runs {
            self.within(next..run.first).for_each(|it| moved.push(it));
            moved.push(*run);
            next = run.end();
        }
        self.within(next..Index(u64::MAX)).for_each(|it| moved.push(it));
        assert_eq!(moved.end(), self.end(), "a move neither adds nor removes an entry");
        std::mem::replace(self, moved)
    }

    /// Moves each stretch of at least `runs_min` runs into pages. `store` gives a page its record. Returns the former
    /// places, unless they are the same.
    pub fn page_out(
        &mut self,
        runs_min: usize,
        mut store: impl FnMut(Vec<u8>) -> Seq,
    ) -> Option<Self> {
        if self.extents.len() < runs_min {
            return None;
        }
        let mut paged = Self::default();
        let are_runs = |a: &Extent, b: &Extent| a.page().or(b.page()).is_none();
        for mut stretch in self.extents.make_contiguous().chunk_by(are_runs) {
            if stretch.len() < runs_min {
                for extent in stretch {
                    paged.push(*extent);
                }
                continue;
            }
            while let Some(&Extent { first, .. }) = stretch.first() {
                let mut runs = Self::default();
                while runs.bytes < PAGE_BYTES_MAX
                    && runs.extents.len() < PAGE_RUNS_MAX
                    && let Some(run) = stretch.split_off_first()
                {
                    runs.push(*run);
                }
                let mut page = Vec::new();
                runs.encode(&mut page);
                let count = runs.iter().map(|run| run.count).sum();
                let oldest = runs.oldest.expect("a page has a run");
                let (bytes, page) = (runs.bytes as u32, store(page));
                paged.push(Extent { first, count, bytes, oldest, page });
            }
        }
        Some(std::mem::replace(self, paged))
    }

    pub fn encode(&self, to: &mut Vec<u8>) {
        to.number(self.extents.front().map_or(0, |it| it.first.0));
        to.number(self.extents.len() as u64);
        let mut before = 0;
        for extent in &self.extents {
            to.number(extent.count.into());
            to.number(extent.bytes.into());
            // A step back is rare, and takes ten bytes.
            to.number(extent.oldest.0.wrapping_sub(before));
            to.number(extent.page().map_or(0, |page| page.0 - extent.oldest.0));
            before = extent.oldest.0;
        }
    }

    /// Decodes what the record `at` holds. Everything that it names must lie before it.
    pub fn decode(from: &mut Fields, at: Seq) -> Option<Self> {
        let (mut places, mut first, mut before) = (Self::default(), from.index()?, 0u64);
        for _ in 0..from.small()? {
            let (count, bytes) = (from.small().filter(|&count| count > 0)?, from.small()?);
            before = Some(before.wrapping_add(from.number()?)).filter(|&seq| seq < at.0)?;
            let (oldest, distance) = (Index(before), from.counter()?);
            let page = if distance == 0 { Index(0) } else { oldest + distance };
            if page >= at || oldest + count.into() > at {
                return None;
            }
            places.push(Extent { first, count, bytes, oldest, page });
            first = first + count.into();
        }
        Some(places)
    }
}

impl FromIterator<Extent> for Places {
    fn from_iter<I: IntoIterator<Item = Extent>>(extents: I) -> Self {
        let mut places = Self::default();
        extents.into_iter().for_each(|it| places.push(it));
        places
    }
}
