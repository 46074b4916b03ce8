//! Remembers the term of every committed entry, also after the entry has left the log.
//!
//! Raft compares a follower's log with the leader's only where both still have entries. A follower
//! that is behind the start of the leader's log compares what it has committed with this instead,
//! before it gives up its log or its state.

use serde::{Deserialize, Serialize};
use tidemark_log::{Index, Position, Term, Terms};
use tidemark_mutant::mutant;

/// How many terms are remembered. A term counts only if it has committed an entry.
const TERMS_MAX: usize = 1024;

/// The oldest position that is known, and then the last committed entry of each term.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct History(Vec<Position>);

impl History {
    /// Takes in the terms of `log` as far as `committed`, which the log holds.
    pub fn extend(&mut self, log: &Terms, committed: Position) {
        let base = log.base();
        if self.0.last().is_none_or(|last| last.index + 1 < base.index && last.term != base.term) {
            // Nothing tells where the terms in between ended.
            self.0 = vec![base];
        }
        let ends = log.ends().iter().copied().take_while(|end| end.index < committed.index);
        for end in [base].into_iter().chain(ends).chain([committed]) {
            match &mut self.0[..] {
                [.., last] if end.index <= last.index => {}
                [_, .., last] if last.term == end.term => *last = end,
                _ => self.0.push(end),
            }
        }
        self.0.drain(..self.0.len().saturating_sub(TERMS_MAX));
    }

    /// What this record would gain if the whole `log` committed. It begins with a position that both have.
    pub fn pending_in(&self, log: &Terms) -> Self {
        let mut whole = self.clone();
        whole.extend(log, log.last());
        whole.forget_before(self.end().unwrap_or_default());
        whole
    }

    /// Takes in the [`pending`](Self::pending_in) terms up to that of `committed`, which must be among them.
    ///
    /// A and B commit the first entries of term 5, and lose them from their logs before they have saved that. If A's
    /// record began afresh at its state, no follower from term 4 could be compared with it, and each would halt.
    pub fn commit_pending(&mut self, pending: &Self, committed: Position) {
        mutant!(ForgetPendingTerms => return);
        let Some((base, ends)) = pending.0.split_first() else { return };
        let mut log = Terms::new(*base);
        for end in ends {
            log.push(*end);
        }
        if let Some(end) = ends.iter().find(|end| end.term == committed.term) {
            self.extend(&log, committed.min(*end));
        }
    }

    /// Keeps only what tells of `index` and later ones.
    pub fn forget_before(&mut self, index: Index) {
        let earlier = self.0.iter().take_while(|end| end.index <= index).count();
        self.0.drain(..earlier.saturating_sub(1));
    }

    /// The term of the last committed entry that is known.
    pub fn last_term(&self) -> Option<Term> {
        self.0.last().map(|last| last.term)
    }

    /// The index of the last committed entry that is known.
    pub fn end(&self) -> Option<Index> {
        self.0.last().map(|last| last.index)
    }

    /// The oldest position that is known.
    pub fn start(&self) -> Option<Position> {
        self.0.first().copied()
    }

    /// Whether this record starts too late to tell if `committed` was among its entries.
    pub fn has_forgotten(&self, committed: Position) -> bool {
        mutant!(TrustForgottenTerms => return false);
        self.start().is_some_and(|start| {
            (Index(1)..start.index).contains(&committed.index) && committed.term != start.term
        })
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.0.len() >= TERMS_MAX
    }

    /// Whether this record starts before `position`, and has it.
    pub fn leads_up_to(&self, position: Position) -> bool {
        let end = self.0.iter().find(|end| end.index >= position.index);
        self.start().is_some_and(|start| start.index < position.index)
            && end.is_some_and(|end| end.term == position.term)
    }

    /// Takes in what `earlier` knows from before the start of this record, if it leads up to that.
    pub fn prepend(&mut self, earlier: &Self) -> bool {
        let Some(start) = self.start().filter(|it| !self.is_full() && earlier.leads_up_to(*it))
        else {
            return false;
        };
        let ends_its_term = self.0.get(1).is_none_or(|next| next.term != start.term);
        let before = earlier.0.iter().copied().take_while(|end| end.index < start.index);
        self.0.splice(..usize::from(!ends_its_term), before);
        self.0.drain(..self.0.len().saturating_sub(TERMS_MAX));
        true
    }

    /// Whether another entry is known to have committed at the index of `committed`.
    ///
    /// A, B and C are rolled back, sell D's slots again, and trim their logs. If D then took their
    /// checkpoint unchecked, it would delete the only copy of the first sales, and tell nobody.
    pub fn contradicts(&self, committed: Position) -> bool {
        let is_known = self.0.first().is_some_and(|first| first.index <= committed.index);
        let end = self.0.iter().find(|end| end.index >= committed.index);
        is_known && end.is_some_and(|end| end.term != committed.term)
    }

    /// Whether either record contradicts the end of the other.
    pub fn differs_from(&self, other: &Self) -> bool {
        let contradicts = |a: &Self, b: &Self| b.0.last().is_some_and(|end| a.contradicts(*end));
        contradicts(self, other) || contradicts(other, self)
    }
}

/// The hash of the entry that opened each of the latest terms, oldest first.
///
/// Disks that are rolled back together can lead a term again. Each leader puts a random number in its
/// first entry, so this tells the two apart when their entries have been trimmed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Openings(Vec<(Term, u64)>);

impl Openings {
    /// The log has been given the first entry of `term`, in place of any of that term or a later one.
    pub fn note(&mut self, term: Term, hash: u64) {
        self.0.retain(|(earlier, _)| *earlier < term);
        self.0.push((term, hash));
        self.0.drain(..self.0.len().saturating_sub(TERMS_MAX));
    }

    /// Takes what `earlier` knows of the terms up to `term`.
    pub fn prepend(&mut self, earlier: &Self, term: Term) {
        self.0.retain(|(known, _)| *known >= term);
        self.0.splice(..0, earlier.0.iter().copied().filter(|(known, _)| *known <= term));
        self.0.dedup();
        self.0.drain(..self.0.len().saturating_sub(TERMS_MAX));
    }

    /// Takes what `later` knows of the terms after the last one here.
    pub fn append(&mut self, later: &Self) {
        let last = self.0.last().map(|(term, _)| *term);
        self.0.extend(later.0.iter().filter(|(term, _)| Some(*term) > last));
        self.0.drain(..self.0.len().saturating_sub(TERMS_MAX));
    }

    /// The hash of the entry that opened `term`.
    pub fn get(&self, term: Term) -> Option<u64> {
        self.0.iter().find(|(known, _)| *known == term).map(|(_, hash)| *hash)
    }

    /// Whether none is of `term` or a later one.
    pub fn end_before(&self, term: Term) -> bool {
        self.0.last().is_none_or(|(last, _)| *last < term)
    }

    /// Those of `term` and later ones.
    pub fn since(&self, term: Term) -> Self {
        Self(self.0.iter().copied().filter(|(opened, _)| *opened >= term).collect())
    }

    /// Whether both know who opened `term`, and disagree.
    ///
    /// A majority is rolled back, and leads D's term a second time. D would find its position in their record.
    /// Only the random number in that term's first entry tells the two apart.
    pub fn differ_in(&self, other: &Self, term: Term) -> bool {
        mutant!(TrustRepeatedTerm => return false);
        self.get(term).zip(other.get(term)).is_some_and(|(ours, theirs)| ours != theirs)
    }

    /// Whether they [differ](Self::differ_in) in `last` or any earlier term.
    pub fn differ_through(&self, other: &Self, last: Term) -> bool {
        self.0.iter().any(|&(term, _)| term <= last && self.differ_in(other, term))
    }
}

/// What a status says about its sender's record.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct RecordNews {
    /// Where the record starts. A relaxed node has none.
    pub start: Option<Position>,
    /// Whether it has no room for earlier terms.
    pub is_full: bool,
    /// The record itself, for a member whose own starts later.
    pub record: Option<(History, Openings)>,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::at;

    fn log(base: Position, ends: &[Position]) -> Terms {
        let mut log = Terms::new(base);
        for end in ends {
            log.push(*end);
        }
        log
    }

    #[test]
    fn a_term_is_known_after_its_entries_have_left_the_log() {
        let mut history = History::default();
        history.extend(&log(at(0, 0), &[at(1, 10), at(3, 30)]), at(3, 20));
        history.extend(&log(at(3, 40), &[at(4, 60)]), at(4, 50));
        for held in [at(0, 0), at(1, 10), at(3, 11), at(3, 40), at(4, 41), at(9, 51)] {
            assert!(!history.contradicts(held), "{held}");
        }
        for held in [at(2, 10), at(1, 11), at(3, 41)] {
            assert!(history.contradicts(held), "{held}");
        }
    }

    #[test]
    fn a_record_that_starts_late_is_completed_only_from_one_that_leads_up_to_it() {
        let record = |base, ends: &[Position]| {
            let mut history = History::default();
            history.extend(&log(base, ends), *ends.last().unwrap());
            history
        };
        let whole = record(at(0, 0), &[at(1, 10), at(3, 30), at(4, 50)]);
        for (base, ends) in [(at(3, 20), &[at(3, 30), at(4, 50)][..]), (at(3, 30), &[at(4, 50)])] {
            let mut short = record(base, ends);
            assert!(short.has_forgotten(at(1, 10)) && !short.has_forgotten(at(3, 11)));
            assert!(!short.prepend(&record(at(0, 0), &[at(1, 10), at(3, 15)])));
            assert!(!short.prepend(&record(at(0, 0), &[at(1, 10), at(2, 40)])));
            assert!(short.prepend(&whole));
            assert_eq!(short, whole);
        }
    }

    #[test]
    fn nothing_is_claimed_about_a_gap_or_about_terms_that_are_too_old() {
        let mut history = History::default();
        history.extend(&log(at(0, 0), &[at(1, 10)]), at(1, 10));
        let ends: Vec<Position> = (100..1200).map(|it| at(it, it)).collect();
        history.extend(&log(at(5, 50), &ends), at(5, 50));
        assert!(!history.contradicts(at(2, 20)) && history.contradicts(at(4, 50)));
        history.extend(&log(at(5, 50), &ends), at(1199, 1199));
        assert!(history.has_forgotten(at(4, 50)) && !history.has_forgotten(at(0, 0)));
        assert!(
            !history.contradicts(at(4, 50))
                && history.contradicts(at(4, 200))
                && !history.has_forgotten(at(4, 200))
        );
    }
}
