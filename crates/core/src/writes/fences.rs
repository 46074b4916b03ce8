//! On the leader: keeps out the forwarded writes that their senders have given up.
//!
//! A follower that may have lost a write, or its answer, sends a *fence*: a range of its ids. The
//! leader proposes none of those writes from then on. Once all that it has proposed so far is
//! committed, it sends back its commit position. The `forwarding` module has the whole protocol.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use tidemark_log::{Index, Term};
use tidemark_mutant::mutant;
use tidemark_replica::Name;

use super::{Batch, Forwarded};
use crate::call::{Call, Origin};

/// The fences of one term of leadership.
#[derive(Default)]
pub(crate) struct Fences {
    /// The last id of each fenced range, by its first. All the fences of one process begin at the
    /// same id, so there is one range for each process that has sent any.
    ranges: BTreeMap<u64, u64>,
    /// The fences that have not been answered: the last index of the log when each arrived, its
    /// sender, and its last id.
    unanswered: VecDeque<(Index, Name, u64)>,
}

impl Fences {
    /// Takes a fence from `sender`, while the log ends at `last`.
    pub fn insert(&mut self, sender: &Name, ids: RangeInclusive<u64>, last: Index) {
        let (first, through) = ids.into_inner();
        let end = self.ranges.entry(first).or_default();
        *end = through.max(*end);
        if !self.unanswered.iter().any(|(_, name, id)| name == sender && *id == through) {
            self.unanswered.push_back((last, sender.clone(), through));
        }
    }

    /// Removes a fence that may be answered, and returns its sender and its last id.
    ///
    /// A fence waits for every entry that was proposed before it. The leader has proposed a sale at
    /// index 10 and has committed 9. If it answered now, the follower would find no receipt up to 9,
    /// and would send the sale again.
    pub fn pop_answerable(&mut self, committed: Index) -> Option<(Name, u64)> {
        let is_due = |last: Index| {
            mutant!(AnswerFenceEarly => return true);
            last <= committed
        };
        self.unanswered.pop_front_if(|(last, ..)| is_due(*last)).map(|(_, name, id)| (name, id))
    }

    /// Whether the leader of `term` may propose this write.
    pub fn admits(&self, write: &Call, term: Term) -> bool {
        let Origin::Peer(_, id) = write.origin else { return true };
        is_meant_for(write.term, term) && !self.is_any_fenced(id..=id)
    }

    /// Whether it may propose every one of these.
    pub fn admits_all(&self, writes: &Forwarded, term: Term) -> bool {
        is_meant_for(Some(writes.term), term) && !self.is_any_fenced(writes.ids())
    }

    /// Likewise, for a batch of either kind.
    pub fn admits_batch(&self, batch: &Batch, term: Term) -> bool {
        match batch {
            Batch::Calls(calls, _) => calls.iter().all(|call| self.admits(call, term)),
            Batch::Forwarded(writes) => self.admits_all(writes, term),
        }
    }

    /// A write that has been fenced is never proposed.
    ///
    /// A sale is delayed on a connection that has broken. Its sender fences it, finds no receipt and
    /// sends it again. If the first copy were proposed when it arrived, the sale would happen twice.
    fn is_any_fenced(&self, ids: RangeInclusive<u64>) -> bool {
        mutant!(IgnoreFence => return false);
        self.ranges.range(..=ids.end()).any(|(_, last)| ids.start() <= last)
    }
}

/// A forwarded write is proposed only in the term that its sender named.
///
/// A sale is on its way to A in term 1. B leads term 2, and the sender, which finds no receipt,
/// sends the sale to B. If A led term 3 and proposed the first copy, the sale would happen twice.
fn is_meant_for(named: Option<Term>, term: Term) -> bool {
    mutant!(ProposeInAnyTerm => return true);
    named == Some(term)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{forwarded_puts, write};

    fn forwarded(id: u64, term: u64) -> Call {
        Call { origin: Origin::Peer("n1".into(), id), term: Some(Term(term)), ..write(0) }
    }

    #[test]
    fn a_forwarded_write_is_admitted_only_in_its_term_and_outside_every_fence() {
        let mut fences = Fences::default();
        fences.insert(&"n1".into(), 10..=20, Index(5));
        fences.insert(&"n1".into(), 10..=15, Index(5));
        let admits = |id, term| fences.admits(&forwarded(id, term), Term(2));
        assert_eq!([9, 10, 20, 21].map(|id| admits(id, 2)), [true, false, false, true]);
        assert!(!admits(21, 1) && !admits(21, 3));
        assert!(fences.admits(&write(1), Term(2)));
    }

    #[test]
    fn a_batch_is_admitted_whole_only_if_no_fence_has_any_of_its_ids() {
        let mut fences = Fences::default();
        fences.insert(&"n2".into(), 10..=11, Index(5));
        let admits = |first, term| fences.admits_all(&forwarded_puts(first, 4), Term(term));
        assert_eq!([6, 7, 9, 11, 12].map(|it| admits(it, 1)), [true, false, false, false, true]);
        assert!(!admits(12, 2));
    }

    #[test]
    fn a_fence_is_answered_once_everything_before_it_is_committed() {
        let mut fences = Fences::default();
        fences.insert(&"n1".into(), 10..=20, Index(5));
        assert_eq!(fences.pop_answerable(Index(4)), None);
        assert_eq!(fences.pop_answerable(Index(5)), Some(("n1".into(), 20)));
        assert_eq!(fences.pop_answerable(Index(5)), None);
    }
}
