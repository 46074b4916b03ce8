//! What a manifest names, and its store has been found not to give.
//!
//! None of this is stored. The objects may come back, as when a copy of the archive is still under way, so whoever relies
//! on a manifest looks for its holes afresh.

use std::ops::RangeInclusive;

use tidemark_log::Index;

/// The parts of an archive that cannot be relied on. A base is named by the manifest under which it was born.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Holes {
    /// In order, and apart from each other.
    entries: Vec<RangeInclusive<Index>>,
    bases: Vec<(u64, Flaw)>,
}

/// What is wrong with a base.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// One of its objects is missing or damaged, so it cannot be restored.
    Broken,
    /// The cluster had lost some values when it was taken. Bases that lack the same ones have the same number.
    LacksValues(u64),
}

impl Holes {
    /// Notes that the run or the page of these entries is missing or damaged.
    pub fn add_entries(&mut self, entries: RangeInclusive<Index>) {
        let (mut first, mut last) = entries.into_inner();
        let from = self.entries.partition_point(|it| *it.end() + 1 < first);
        let to = self.entries.partition_point(|it| *it.start() <= last + 1);
        for touched in self.entries.drain(from..to) {
            (first, last) = (first.min(*touched.start()), last.max(*touched.end()));
        }
        self.entries.insert(from, first..=last);
    }

    /// Notes the flaw of the base that was `born` under that manifest.
    pub fn add_base(&mut self, born: u64, flaw: Flaw) {
        self.bases.retain(|it| it.0 != born);
        self.bases.push((born, flaw));
    }

    /// Whether nothing is known to be wrong.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.bases.is_empty()
    }

    pub(super) fn flaw(&self, born: u64) -> Option<Flaw> {
        self.bases.iter().find(|it| it.0 == born).map(|it| it.1)
    }

    /// The last entry that follows `index` without a hole, if a hole follows at all.
    pub(super) fn end_after(&self, index: Index) -> Option<Index> {
        let next = self.entries.get(self.entries.partition_point(|it| *it.end() <= index))?;
        Some(index.max(*next.start() - 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holes_that_touch_become_one_in_any_order() {
        let mut holes = Holes::default();
        for (first, last) in [(20, 29), (5, 9), (40, 49), (10, 12), (25, 39)] {
            holes.add_entries(Index(first)..=Index(last));
        }
        assert_eq!(holes.entries, [Index(5)..=Index(12), Index(20)..=Index(49)]);
        let ends = [0, 4, 7, 12, 49].map(|it| holes.end_after(Index(it)).map(|it| it.0));
        assert_eq!(ends, [Some(4), Some(4), Some(7), Some(19), None]);
    }
}
