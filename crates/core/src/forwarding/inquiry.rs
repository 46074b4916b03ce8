//! On a follower: obtains a *cutoff* for the forwarded writes whose answers may have been lost.
//!
//! A cutoff is a committed position after which none of those writes can have an entry. The
//! leader names it in answer to a fence.

use tidemark_log::{Index, Position};
use tidemark_mutant::mutant;
use tidemark_replica::Name;

/// How long a fence may go unanswered before it is sent again.
const REPEAT_TICKS: u64 = 2;

/// No write with an id up to `through`, and a term up to that of `position`, has a later entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Cutoff {
    pub through: u64,
    pub position: Position,
}

#[derive(Default)]
pub(super) struct Inquiry {
    /// The highest id of a write that needs a cutoff and has none.
    wanted: Option<u64>,
    /// The node that the fence for `wanted` was last sent to, and the tick at which it was.
    asked: Option<(Name, u64)>,
    cutoff: Option<Cutoff>,
}

impl Inquiry {
    /// Asks for a cutoff for the writes up to this id, unless there is one already.
    pub fn want(&mut self, through: u64) {
        if Some(through) > self.wanted.max(self.cutoff.map(|it| it.through)) {
            self.wanted = Some(through);
            self.asked = None;
        }
    }

    pub fn wanted(&self) -> Option<u64> {
        self.wanted
    }

    /// Returns the last id of the fence to send to `leader`, if one is due.
    pub fn fence_due(&mut self, leader: &Name, now: u64) -> Option<u64> {
        let through = self.wanted?;
        if self.asked.as_ref().is_some_and(|(name, at)| name == leader && now < at + REPEAT_TICKS) {
            return None;
        }
        self.asked = Some((leader.clone(), now));
        Some(through)
    }

    /// Whether this node waits for `from` to answer the fence that ends at `through`.
    pub fn awaits(&self, from: &Name, through: u64) -> bool {
        self.wanted == Some(through) && self.asked.as_ref().is_some_and(|(name, _)| name == from)
    }

    /// Takes the cutoff for all that is wanted.
    pub fn conclude(&mut self, position: Position) {
        if let Some(through) = self.wanted.take() {
            self.cutoff = Some(Cutoff { through, position });
            self.asked = None;
        }
    }

    /// Removes the cutoff once the log has been searched for receipts that far.
    ///
    /// A sale has committed at index 10, and this node has been sent entries only up to 8. If it
    /// concluded from those that the sale never happened, it would send the sale again.
    pub fn take_reached(&mut self, searched: Index) -> Option<Cutoff> {
        mutant!(ResendBeforeCutoff => return self.cutoff.take());
        self.cutoff.take_if(|cutoff| cutoff.position.index <= searched)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::at;

    #[test]
    fn a_fence_is_repeated_after_a_while_and_goes_to_a_new_leader_at_once() {
        let (mut inquiry, n1, n2) = (Inquiry::default(), Name::from("n1"), Name::from("n2"));
        assert_eq!(inquiry.fence_due(&n1, 0), None);
        inquiry.want(7);
        assert_eq!(inquiry.fence_due(&n1, 0), Some(7));
        inquiry.want(6);
        assert_eq!(inquiry.fence_due(&n1, REPEAT_TICKS - 1), None);
        assert_eq!(inquiry.fence_due(&n1, REPEAT_TICKS), Some(7));
        assert_eq!(inquiry.fence_due(&n2, REPEAT_TICKS), Some(7));
        assert!(inquiry.awaits(&n2, 7) && !inquiry.awaits(&n1, 7) && !inquiry.awaits(&n2, 6));
    }

    #[test]
    fn a_cutoff_counts_once_the_log_has_been_searched_up_to_it() {
        let mut inquiry = Inquiry::default();
        inquiry.want(7);
        inquiry.conclude(at(2, 10));
        inquiry.want(7);
        assert_eq!(inquiry.wanted(), None);
        assert_eq!(inquiry.take_reached(Index(9)), None);
        let cutoff = Cutoff { through: 7, position: at(2, 10) };
        assert_eq!(inquiry.take_reached(Index(10)), Some(cutoff));
    }
}
