//! Decides which copy of each entry belongs to the log. A pure function.

use std::ops::RangeInclusive;

use crate::format::Salt;
use crate::{Index, Position, Term};

/// Consecutive entries of one term that were found in one file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Run {
    pub first: Index,
    pub last: Index,
    pub term: Term,
    /// Runs with the same salt are from the same segment, and agree where they overlap.
    pub salt: Salt,
    /// The number of the file among those that were scanned.
    pub source: usize,
    /// Each of them has its checksum only once a bit is flipped.
    pub is_corrected: bool,
}

impl Run {
    pub fn indexes(&self) -> RangeInclusive<Index> {
        self.first..=self.last
    }
}

/// Returns runs that do not overlap, in order.
///
/// | Found at an index | Taken |
/// |---|---|
/// | One entry | That entry |
/// | Entries of different terms | The one of the highest term: a sole voter's terms only rise |
/// | Entries of the same term, in different segments | None, since nothing says which was later |
/// | Only entries of a lower term than the entry before | None, since that suffix was replaced |
pub(super) fn choose(mut found: Vec<Run>) -> Vec<Run> {
    let mut edges: Vec<Index> = found.iter().flat_map(|run| [run.first, run.last + 1]).collect();
    edges.sort_unstable();
    edges.dedup();
    found.sort_by_key(|run| std::cmp::Reverse(run.first));
    let (mut chosen, mut active) = (Vec::<Run>::new(), Vec::new());
    for edge in edges.windows(2) {
        let (first, last) = (edge[0], edge[1] - 1);
        while let Some(run) = found.pop_if(|run| run.first <= first) {
            active.push(run);
        }
        active.retain(|run| run.last >= first);
        let Some(best) = active.iter().max_by_key(|run| run.term) else { continue };
        let is_ambiguous = active.iter().any(|run| run.term == best.term && run.salt != best.salt);
        let was_replaced = chosen.last().is_some_and(|before| before.term > best.term);
        if !is_ambiguous && !was_replaced {
            chosen.push(Run { first, last, ..*best });
        }
    }
    chosen
}

/// The chosen runs behind `base`, or none if they are of a history that does not lead through it.
pub(super) fn after(base: Position, mut runs: Vec<Run>) -> Vec<Run> {
    let contradicts = |run: &Run| {
        (run.indexes().contains(&base.index) && run.term != base.term)
            || (run.last > base.index && run.term < base.term)
    };
    if runs.iter().any(contradicts) {
        return Vec::new();
    }
    runs.retain(|run| run.last > base.index);
    if let Some(run) = runs.first_mut() {
        run.first = run.first.max(base.index + 1);
    }
    runs
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each run is (first, last, term, salt).
    fn chosen(runs: &[(u64, u64, u64, u64)]) -> Vec<(u64, u64, u64)> {
        let run = |&(first, last, term, salt)| Run {
            first: Index(first),
            last: Index(last),
            term: Term(term),
            salt: Salt(salt),
            source: 0,
            is_corrected: false,
        };
        let chosen = choose(runs.iter().map(run).collect());
        chosen.iter().map(|run| (run.first.0, run.last.0, run.term.0)).collect()
    }

    #[test]
    fn every_row_of_the_table_holds() {
        assert_eq!(chosen(&[(7, 9, 1, 2), (1, 5, 1, 1)]), [(1, 5, 1), (7, 9, 1)]);
        assert_eq!(chosen(&[(1, 10, 1, 1), (6, 8, 2, 2)]), [(1, 5, 1), (6, 8, 2)]);
        assert_eq!(chosen(&[(1, 6, 1, 1), (5, 8, 1, 2)]), [(1, 4, 1), (7, 8, 1)]);
        assert_eq!(chosen(&[(1, 6, 1, 1), (5, 6, 1, 1)]), [(1, 4, 1), (5, 6, 1)]);
    }
}
