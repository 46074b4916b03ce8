//! Notices a leader that lacks what this member knows to be committed.
//!
//! A, B and C commit entry 10. B and C are rolled back together, write another entry 10, and trim their logs. Raft would
//! have A install their snapshot, and so give up the last copy of the first entry without a word. So a member remembers
//! the terms of the entries that it has trimmed, and sends them with its snapshot.
//!
//! Here an entry is a pair of its term and its index. The term `T` is whatever names the leader that wrote it.

use std::cmp::Ordering;
use std::fmt::Display;

/// How many terms are remembered.
const TERMS_MAX: usize = 1024;

/// Two entries that no log can have both of.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "this member has committed entry {committed}, which a leader with entry {leaders} cannot have"
)]
pub struct Contradiction {
    committed: String,
    leaders: String,
}

impl Contradiction {
    /// Looks among a leader's entries for one that rules out the entry `committed`.
    ///
    /// `ours` gives the term of an earlier entry of this member's. The leader must not be a deposed one, which may
    /// well lack a later commit.
    pub fn find<T: Ord + Display>(
        committed: &(T, u64),
        ours: impl Fn(u64) -> Option<T>,
        leaders: impl IntoIterator<Item = (T, u64)>,
    ) -> Option<Self> {
        let contradicts = |(term, index): &(T, u64)| match index.cmp(&committed.1) {
            Ordering::Less => *term > committed.0 || ours(*index).is_some_and(|it| it != *term),
            Ordering::Equal => *term != committed.0,
            Ordering::Greater => *term < committed.0,
        };
        let name = |(term, index): &(T, u64)| format!("{index} of term {term}");
        let found = leaders.into_iter().find(contradicts)?;
        Some(Self { committed: name(committed), leaders: name(&found) })
    }
}

/// The terms of a run of entries, which may have left the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct History<T>(Vec<(T, u64)>);

impl<T> Default for History<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: Ord + Clone> History<T> {
    /// The history that has these [ends](Self::ends). Whatever precedes one that is out of order is left out.
    pub fn from_ends(ends: impl IntoIterator<Item = (T, u64)>) -> Self {
        let mut history = Self::default();
        for end in ends {
            history.push(end);
        }
        history
    }

    /// The oldest entry that is known, and then the last of each term.
    pub fn ends(&self) -> &[(T, u64)] {
        &self.0
    }

    /// The entry at `index`, if it is known.
    pub fn entry(&self, index: u64) -> Option<(T, u64)> {
        let (term, _) = self.0.get(self.0.partition_point(|end| end.1 < index))?;
        (self.0[0].1 <= index).then(|| (term.clone(), index))
    }

    /// Adds an entry. Unless it is the next one or of the last term, the history begins again there.
    pub fn add(&mut self, entry: (T, u64)) {
        if self
            .0
            .last()
            .is_some_and(|last| last.0 != entry.0 && Some(last.1) != entry.1.checked_sub(1))
        {
            self.0.clear();
        }
        self.push(entry);
    }

    /// Adds the entries of `later` that lie beyond this history.
    pub fn extend(&mut self, later: &Self) {
        let last = self.0.last().map(|end| end.1);
        for (number, end) in
            later.0.iter().cloned().enumerate().filter(|(_, end)| Some(end.1) > last)
        {
            if number == 0 { self.add(end) } else { self.push(end) }
        }
    }

    /// The part that ends at `index`.
    #[must_use]
    pub fn through(&self, index: u64) -> Self {
        Self(
            self.0
                .iter()
                .take_while(|end| end.1 < index)
                .cloned()
                .chain(self.entry(index))
                .collect(),
        )
    }

    /// The history of any log that has `entry`, if this one shows it. One leader's entries have no other's in between.
    pub fn leading_to(&self, entry: (T, u64)) -> Option<Self> {
        let mut history = self.through(entry.1);
        let last = history.0.last().filter(|last| last.0 == entry.0)?;
        if last.1 < entry.1 {
            history.push(entry);
        }
        Some(history)
    }

    /// Makes this a history that has the last entry of a `snapshot`. It takes the sender's, if that leads there.
    pub fn skip_to(&mut self, snapshot: (T, u64), senders: &Self) {
        let leads_there = |it: &Self| it.entry(snapshot.1).as_ref() == Some(&snapshot);
        if !leads_there(self) {
            *self = if leads_there(senders) {
                senders.through(snapshot.1)
            } else {
                Self(vec![snapshot])
            };
        }
    }

    /// The entries of this history, which is a leader's, that can show whether it has another's entry at `index`.
    pub fn evidence_for(&self, index: u64) -> impl Iterator<Item = (T, u64)> + use<T> {
        self.0.first().cloned().into_iter().chain(self.entry(index))
    }

    /// All entries between the last one and `end` are of its term.
    fn push(&mut self, end: (T, u64)) {
        match &mut self.0[..] {
            [.., last] if end.1 <= last.1 || end.0 < last.0 => self.0 = vec![end],
            [_, .., last] if last.0 == end.0 => *last = end,
            _ => self.0.push(end),
        }
        if self.0.len() > TERMS_MAX {
            self.0.remove(0);
        }
    }
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;

    use super::*;

    fn grow(log: &mut Vec<(u64, u64)>, rng: &mut Rng, mut term: u64) {
        for _ in 0..rng.usize(1..40) {
            // Odd and even terms stay apart.
            term += 2 * u64::from(rng.u8(..4) == 0);
            log.push((term, log.len() as u64 + 1));
        }
    }

    /// As a member has it that has trimmed a part of this log, and restarted.
    fn history(log: &[(u64, u64)], rng: &mut Rng) -> History<u64> {
        let trimmed = rng.usize(..=log.len());
        let [mut saved, rest] = [log, &log[rng.usize(..=trimmed)..]].map(|entries| {
            let mut history = History::default();
            for entry in entries {
                history.add(*entry);
            }
            history
        });
        saved = History::from_ends(saved.through(trimmed as u64).ends().to_vec());
        saved.extend(&rest);
        assert!(log.iter().all(|it| saved.entry(it.1) == Some(*it)));
        saved
    }

    #[test]
    fn snapshot_is_refused_exactly_if_its_log_has_forked_before_the_commit() {
        for seed in 0..2000 {
            let (mut rng, mut ours) = (Rng::with_seed(seed), Vec::new());
            grow(&mut ours, &mut rng, 2);
            let shared = rng.usize(..=ours.len());
            let mut theirs = ours[..shared].to_vec();
            let term = theirs.last().map_or(1, |it| it.0 + 1);
            grow(&mut theirs, &mut rng, term);

            let (committed, snapshot) = (*rng.choice(&ours).unwrap(), theirs[theirs.len() - 1]);
            let (own, sent) = (history(&ours, &mut rng), history(&theirs, &mut rng));
            let evidence = sent.evidence_for(committed.1).chain([snapshot]);
            let found = Contradiction::find(&committed, |it| Some(own.entry(it)?.0), evidence);
            assert_eq!(found.is_some(), committed.1 > shared as u64, "seed {seed}");
        }
    }

    #[test]
    fn any_ends_give_a_bounded_history_that_reads_back() {
        for seed in 0..500 {
            let mut rng = Rng::with_seed(seed);
            let mut number = || [0, u64::MAX, rng.u64(..9), rng.u64(..)][rng.usize(..4)];
            let noise: Vec<_> = (0..seed % 9).map(|_| (number(), number())).collect();
            let (history, index) = (History::from_ends(noise), number());
            assert_eq!(History::from_ends(history.ends().to_vec()), history);
            assert_eq!(history.through(index).entry(index), history.entry(index));
        }
        let long = History::from_ends((1..5000).map(|it| (it, it)));
        assert_eq!((long.ends().len(), long.entry(4999)), (TERMS_MAX, Some((4999, 4999))));
    }

    #[test]
    fn history_leads_only_to_entries_of_a_leader_that_it_has_not_seen_replaced() {
        let history = History::from_ends([(1, 1), (1, 5), (3, 7)]);
        for (entry, before) in [
            ((1, 4), Some(1)),
            ((3, 6), Some(1)),
            ((3, 9), Some(3)),
            ((1, 6), None),
            ((2, 6), None),
            ((4, 8), None),
        ] {
            let found = history.leading_to(entry).map(|it| it.entry(entry.1 - 1).unwrap().0);
            assert_eq!(found, before, "{entry:?}");
        }
    }

    #[test]
    fn gap_between_two_terms_is_not_guessed() {
        let mut history = History::from_ends([(1, 1), (1, 5)]);
        history.extend(&History::from_ends([(3, 9), (3, 12)]));
        assert_eq!(history.entry(7), None);
    }
}
