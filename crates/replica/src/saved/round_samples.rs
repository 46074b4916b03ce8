//! A few hashes that outlast their entries, so that a member can still be [compared](crate::safety::fork) after any absence.
//!
//! The *roundest* index in a stretch is the multiple of the highest power of two. There is only one, so it is both the
//! first such multiple after the stretch's start, and the last up to its end. Two nodes can therefore each keep it,
//! although one knows only the start, and the other only the end.
//!
//! E is last seen at entry 100, and commits 160. The others are restored to 100 with their memory. E keeps the hashes at 160
//! and 128. The others keep those at 101, 102, 104, 112, 128, 256 and so on, for as long as E is away.

use std::collections::BTreeMap;
use std::iter::successors;

use serde::{Deserialize, Serialize};
use tidemark_log::{Index, Position, Term};

use crate::ids::DiskId;
use crate::saved::hashes::Sample;

/// Samples of committed entries: about one for each bit of an index, and for each doubling of what a member has missed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RoundSamples {
    /// The last commit of each other member that this log could still be compared with.
    departures: BTreeMap<DiskId, Index>,
    samples: BTreeMap<Index, (Term, u64)>,
}

/// The roundest index that is above `after`, and not above `through`.
pub(crate) fn roundest(after: Index, through: Index) -> Option<Index> {
    let bit = (after < through).then(|| (after.0 ^ through.0).ilog2())?;
    Some(Index(through.0 >> bit << bit))
}

/// The roundest index of each stretch that starts after this one, in order.
fn rounder_after(start: Index) -> impl Iterator<Item = Index> {
    successors(start.0.checked_add(1), |it| it.checked_add(1 << it.trailing_zeros())).map(Index)
}

impl RoundSamples {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn get(&self, index: Index) -> Option<Sample> {
        let (term, hash) = *self.samples.get(&index)?;
        Some(Sample { position: Position { term, index }, hash: Some(hash) })
    }

    pub fn insert(&mut self, Sample { position, hash }: Sample) {
        self.samples.extend(hash.map(|hash| (position.index, (position.term, hash))));
    }

    /// Those after the departure of each member that has left before `floor`.
    pub fn missed_before(&self, floor: Index) -> impl Iterator<Item = Sample> {
        let departures = self.departures.values().filter(move |it| **it < floor);
        departures.flat_map(|it| rounder_after(*it)).filter_map(|it| self.get(it))
    }

    /// Whether a departure calls for a sample there, and there is none.
    pub fn lacks(&self, index: Index) -> bool {
        self.get(index).is_none()
            && self.departures.values().any(|it| roundest(*it, index) == Some(index))
    }

    /// The log starts after `base` and is committed up to `committed`. Each other member was last `seen` with that commit.
    pub fn advance(
        &mut self,
        (base, committed): (Index, Index),
        seen: impl Iterator<Item = (DiskId, Index)>,
        sample_at: impl Fn(Index) -> Option<Sample>,
    ) {
        // A member that returns from before the base may be on the other side of a fork.
        let departure = |(member, commit)| {
            let earlier = self.departures.get(&member).filter(|_| commit < base);
            (member, earlier.copied().unwrap_or(commit))
        };
        self.departures = seen.map(departure).collect();

        let ends = successors(Some(committed.0), |it| Some(it & it.checked_sub(1)?));
        let starts = self.departures.values().flat_map(|it| rounder_after(*it));
        let wanted = ends.map(Index).chain(starts.filter(|it| *it <= committed));
        let kept: Vec<_> = wanted.filter_map(|it| self.get(it).or_else(|| sample_at(it))).collect();
        // A leader may have given us a later one.
        self.samples = self.samples.split_off(&(committed + 1));
        for sample in kept {
            self.insert(sample);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{at, disk};

    /// Commits up to `end` in steps, with only the latest entries at hand, while a member stays at `departure`.
    fn kept(departure: Option<u64>, end: u64, rng: &mut fastrand::Rng) -> RoundSamples {
        let (mut kept, mut committed) = (RoundSamples::default(), 0);
        while committed < end {
            let base = committed;
            committed = end.min(base + rng.u64(1..=end.div_ceil(20)));
            let seen = (disk(1), Index(departure.unwrap_or(base).min(base)));
            let seen =
                departure.filter(|it| *it <= committed).map_or(seen, |it| (seen.0, Index(it)));
            let sample_at = |index: Index| {
                (index.0 > base).then(|| Sample { position: at(1, index.0), hash: Some(index.0) })
            };
            kept.advance((Index(base), Index(committed)), [seen].into_iter(), sample_at);
        }
        kept
    }

    #[test]
    fn both_sides_keep_a_sample_within_any_fork_however_much_was_missed() {
        for seed in 0..2000 {
            let rng = &mut fastrand::Rng::with_seed(seed);
            let [departure, lost, missed] = [(); 3].map(|()| {
                let bits = rng.u8(1..40);
                rng.u64(1..1 << bits)
            });
            let end = departure + lost;
            let (witness, others) =
                (kept(None, end, rng), kept(Some(departure), end + missed, rng));
            let shows_fork = |it: Sample| {
                it.position.index.0 > departure && witness.get(it.position.index) == Some(it)
            };
            assert!(others.missed_before(Index(end + missed)).any(shows_fork), "seed {seed}");
            assert!(others.samples.len() <= 2 * 42, "seed {seed}");
        }
    }
}
