//! Keeps the keys of a memtable in order, as a few sorted *runs* of offsets that never change.
//!
//! Each write adds one run, and runs of about the same length are merged. A write takes every merge on by
//! an amount in proportion to its own size. So no write pays for a long merge, and no thread is needed.

use std::sync::Arc;

use super::arena::prefetch;
use super::merge::Merge;
use super::record::{Offset, Version};

/// This many runs of one level are merged. A run's level is the logarithm of its length to this base.
const FAN_IN: usize = 8;
/// A write of one version takes each merge on by this many. Above 1, merges keep ahead of the writes.
const STEPS_PER_VERSION: usize = 2;

/// The offsets of some versions, in the order of their keys. It has each key once.
pub(super) type Run = Arc<Vec<Offset>>;

#[derive(Default)]
pub(super) struct Runs {
    levels: Vec<Level>,
}

#[derive(Default)]
struct Level {
    runs: Vec<Run>,
    /// How much is left of each of the first runs, while those are being merged.
    left: Vec<usize>,
    merged: Vec<Offset>,
}

impl Runs {
    pub fn all(&self) -> impl Iterator<Item = &Run> {
        self.levels.iter().flat_map(|level| &level.runs)
    }

    pub fn add(&mut self, run: Vec<Offset>, arena: &[u8]) {
        let steps = STEPS_PER_VERSION * run.len();
        self.place(run);
        for number in 0..self.levels.len() {
            if let Some(merged) = self.levels[number].merge(steps, arena) {
                self.place(merged);
            }
        }
    }

    fn place(&mut self, run: Vec<Offset>) {
        let number = run.len().max(1).ilog(FAN_IN) as usize;
        if self.levels.len() <= number {
            self.levels.resize_with(number + 1, Level::default);
        }
        self.levels[number].runs.push(Arc::new(run));
    }
}

/// What each of `runs` has from the key `first` on.
///
/// Nearly every step of a binary search misses the processor's cache. So the searches take their steps
/// together, and wait for memory once in each.
pub(super) fn seek<'a>(
    runs: &'a [Run],
    arena: &[u8],
    first: &[u8],
) -> impl Iterator<Item = &'a [Offset]> + use<'a> {
    let mut searches: Vec<_> = runs.iter().map(|run| (&run[..], 0..run.len())).collect();
    while searches.iter().any(|(_, open)| !open.is_empty()) {
        for (run, open) in searches.iter().filter(|(_, open)| !open.is_empty()) {
            prefetch(arena, run[open.start.midpoint(open.end)] as usize);
        }
        for (run, open) in searches.iter_mut().filter(|(_, open)| open.start < open.end) {
            let middle = open.start.midpoint(open.end);
            if Version::at(arena, run[middle]).key < first {
                open.start = middle + 1;
            } else {
                open.end = middle;
            }
        }
    }
    searches.into_iter().map(|(run, open)| &run[open.start..])
}

impl Level {
    /// Goes on with a merge, if one is due. Returns the run that replaces its inputs once it is done.
    fn merge(&mut self, steps: usize, arena: &[u8]) -> Option<Vec<Offset>> {
        if self.left.is_empty() {
            if self.runs.len() < FAN_IN {
                return None;
            }
            self.left.extend(self.runs.iter().map(|run| run.len()));
            self.merged.reserve_exact(self.left.iter().sum());
        }
        let mut merge = Merge::default();
        for (run, left) in self.runs.iter().zip(&self.left) {
            merge.add(arena, &run[run.len() - left..], 0);
        }
        let places = std::iter::from_fn(|| merge.next_place());
        self.merged.extend(places.take(steps).map(|(_, offset)| offset));
        if merge.peek().is_some() {
            self.left = merge.left().collect();
            return None;
        }
        self.runs.drain(..std::mem::take(&mut self.left).len());
        Some(std::mem::take(&mut self.merged))
    }
}
