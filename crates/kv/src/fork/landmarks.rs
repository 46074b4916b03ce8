//! A *landmark* is a [`Progress`] that a state has had, and keeps after its entry has left every log.
//!
//! A state keeps one on each side of every change of term, and one at each milestone. Old milestones are thinned
//! out: all of the last 1,024 stay, every second of the last 2,048, and so on. Two states therefore keep the same ones.

use tidemark_log::{Index, Position};

use crate::{HASH_INTERVAL, Progress};

/// How many milestones are kept at each spacing.
const MILESTONES_KEPT: u64 = 1024;

/// Why a landmark is kept. One index can have both kinds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Landmark {
    /// Its entry is the first or the last of its term.
    EdgeOfTerm = 0,
    /// Its index is a [milestone](Progress::is_milestone).
    Milestone = 1,
}

/// The index and the kind that name a landmark, and what it is to hold. `None` removes it.
pub type LandmarkChange = (Index, Landmark, Option<Progress>);

/// Reports how the landmarks change when one entry takes a state from `before` to `after`.
#[inline]
pub fn landmark_changes(before: Progress, after: Progress, mut change: impl FnMut(LandmarkChange)) {
    if before.position.term != after.position.term {
        for edge in [before, after] {
            change((edge.position.index, Landmark::EdgeOfTerm, Some(edge)));
        }
    }
    if after.is_milestone() {
        change((after.position.index, Landmark::Milestone, Some(after)));
        // Of the milestones at odd multiples of a spacing, this one has just become too old.
        let number = after.position.index.0 / HASH_INTERVAL;
        let expired = number.checked_sub(MILESTONES_KEPT << number.trailing_zeros());
        if let Some(expired) = expired {
            change((Index(expired * HASH_INTERVAL), Landmark::Milestone, None));
        }
    }
}

/// The index of the first of `own` that no history with the `donors` landmarks can have had.
///
/// E has applied a sale as entry 10 of term 3. The others are rolled back, end term 3 at entry 8, and sell
/// that slot again. Their landmark at entry 9 has term 4, so their entry 10 is not E's.
pub(super) fn first_conflict(own: &[Progress], donors: &[Progress]) -> Option<Index> {
    let theirs_at = |index| {
        let place = donors.partition_point(|it| it.position.index < index);
        donors.get(place).filter(|it| it.position.index == index)
    };
    // A running hash covers all earlier entries, so whatever precedes a shared landmark is shared.
    let shared = own.iter().rposition(|it| theirs_at(it.position.index) == Some(it));
    let later = &own[shared.map_or(0, |place| place + 1)..];
    let conflicts =
        |it: &&Progress| theirs_at(it.position.index).is_some() || excludes(donors, it.position);
    later.iter().find(conflicts).map(|it| it.position.index)
}

/// Terms never fall along one history, so the nearest landmarks on both sides bound the term at an index.
pub(super) fn excludes(landmarks: &[Progress], Position { term, index }: Position) -> bool {
    let before = landmarks[..landmarks.partition_point(|it| it.position.index <= index)].last();
    let after = landmarks.get(landmarks.partition_point(|it| it.position.index < index));
    before.is_some_and(|it| it.position.term > term)
        || after.is_some_and(|it| it.position.term < term)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use fastrand::Rng;
    use tidemark_log::Term;

    use super::*;

    #[derive(Clone, Default)]
    struct State {
        landmarks: BTreeMap<(Index, Landmark), Progress>,
        progress: Progress,
    }

    impl State {
        /// Applies entries that no other state has, of a term that is so much later.
        fn go_on(&mut self, terms: u64, entries: u64, rng: &mut Rng) {
            let term = Term(self.progress.position.term.0 + terms);
            let end = self.progress.position.index + entries;
            while self.progress.position.index < end {
                let Position { term: last_term, index: last } = self.progress.position;
                // No entry between two milestones of one term changes a landmark.
                let milestone = Index((last.0 + 1).next_multiple_of(HASH_INTERVAL));
                let index = if term == last_term { milestone.min(end) } else { last + 1 };
                let after = Progress { position: Position { term, index }, hash: rng.u64(..) };
                landmark_changes(self.progress, after, |(index, kind, progress)| {
                    match progress {
                        Some(progress) => self.landmarks.insert((index, kind), progress),
                        None => self.landmarks.remove(&(index, kind)),
                    };
                });
                self.progress = after;
            }
        }

        fn wander(&mut self, rng: &mut Rng) {
            (0..rng.u8(..6)).for_each(|_| self.go_on(rng.u64(..3), rng.u64(1..9000), rng));
        }

        fn all(&self) -> Vec<Progress> {
            self.landmarks.values().copied().chain([self.progress]).collect()
        }
    }

    #[test]
    fn a_state_never_conflicts_with_its_descendant_whichever_landmarks_either_has_lost() {
        for seed in 0..2000 {
            let (rng, mut own) = (&mut Rng::with_seed(seed), State::default());
            own.wander(rng);
            let mut donor = own.clone();
            donor.wander(rng);
            let [own, donors] = [own, donor].map(|state| {
                let losses = rng.u8(..4);
                state.all().into_iter().filter(|_| rng.u8(..4) >= losses).collect::<Vec<_>>()
            });
            assert_eq!(first_conflict(&own, &donors), None, "seed {seed}");
            assert_eq!(first_conflict(&donors, &own), None, "seed {seed}");
        }
    }

    #[test]
    fn a_fork_shows_if_either_side_has_changed_terms_within_it() {
        for seed in 0..2000 {
            let (rng, mut own) = (&mut Rng::with_seed(seed), State::default());
            own.wander(rng);
            let (mut donor, lost) = (own.clone(), rng.u64(1..50));
            let [own_terms, donors_terms] =
                [[0, 1], [1, 0], [1, 1], [1, 2], [2, 1]][rng.usize(..5)];
            let same_term = rng.u64(..lost);
            own.go_on(0, same_term, rng);
            own.go_on(own_terms, lost - same_term, rng);
            let same_term = rng.u64(..lost);
            donor.go_on(0, same_term, rng);
            donor.go_on(donors_terms, lost, rng);
            donor.wander(rng);
            assert!(first_conflict(&own.all(), &donor.all()).is_some(), "seed {seed}");
        }
    }

    #[test]
    fn a_fork_within_a_term_shows_if_it_is_a_milestone_and_a_500th_of_what_was_missed() {
        for seed in 0..40 {
            let (rng, mut own) = (&mut Rng::with_seed(seed), State::default());
            own.go_on(1, rng.u64(1..1 << 24), rng);
            let (mut donor, missed) = (own.clone(), rng.u64(1..1 << (10 + seed / 2)));
            let lost = HASH_INTERVAL.max(missed / 500);
            own.go_on(0, lost, rng);
            donor.go_on(0, lost + missed, rng);
            assert!(first_conflict(&own.all(), &donor.all()).is_some(), "seed {seed}");
        }
    }

    #[test]
    fn milestones_grow_with_the_logarithm_of_the_index() {
        let mut state = State::default();
        state.go_on(1, HASH_INTERVAL * (MILESTONES_KEPT << 8), &mut Rng::with_seed(1));
        assert_eq!(state.landmarks.len() as u64, 2 + MILESTONES_KEPT + 8 * MILESTONES_KEPT / 2);
    }
}
