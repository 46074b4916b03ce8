//! Tracks how late a state other nodes' answers have shown to this node's clients.
//!
//! A reply names its revision. A refusal, such as "key not found", shows a state too, but names none.
//! The leader's commit index is at least as late. That comes with the refusals of a batch, and after any other this node asks for it.

use tidemark_log::Index;
use tidemark_mutant::mutant;
use tidemark_replica::ELECTION_TICKS;

use crate::call::Answer;
use crate::failure::Failure;

#[derive(Default)]
pub(crate) struct ShownByPeers {
    revision: Index,
    refusals: Refusals,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Refusals {
    /// None has shown a state beyond `revision`.
    #[default]
    Covered,
    /// The leader has not been asked since the latest.
    Unasked,
    /// The request with this id was sent at that tick, after the latest.
    Asked { id: u64, at: u64 },
}

impl ShownByPeers {
    pub fn note_answer(&mut self, answer: &Answer) {
        match answer {
            Ok(reply) => self.revision = self.revision.max(reply.revision().unwrap_or_default()),
            Err(Failure::Refused(refusal)) if !refusal.is_transient() => {
                self.refusals = Refusals::Unasked;
            }
            Err(_) => {}
        }
    }

    /// Takes the commit index that has come with some refusals.
    pub fn note_refusals_within(&mut self, committed: Index) {
        mutant!(ForgetRefusedBatch => return);
        self.revision = self.revision.max(committed);
    }

    /// A revision beyond which no answer has shown anything, if one is known.
    ///
    /// The leader deletes a hold at revision 50, and refuses a follower's put with "key not found". If
    /// only replies counted, that follower's next read, from its state at 49, would show the hold.
    pub fn bound(&self) -> Option<Index> {
        mutant!(ForgetRefusals => return Some(self.revision));
        (self.refusals == Refusals::Covered).then_some(self.revision)
    }

    pub fn is_request_due(&self, now: u64) -> bool {
        match self.refusals {
            Refusals::Covered => false,
            Refusals::Unasked => true,
            Refusals::Asked { at, .. } => now >= at + ELECTION_TICKS,
        }
    }

    pub fn mark_sent(&mut self, id: u64, now: u64) {
        self.refusals = Refusals::Asked { id, at: now };
    }

    /// Whether the response with this id covers every refusal so far.
    pub fn awaits(&self, response: u64) -> bool {
        matches!(self.refusals, Refusals::Asked { id, .. } if id == response)
    }

    /// Takes a commit index that a leader has had since the latest refusal.
    pub fn cover_refusals(&mut self, committed: Index) {
        self.revision = self.revision.max(committed);
        self.refusals = Refusals::Covered;
    }
}

#[cfg(test)]
mod tests {
    use tidemark_kv::Refusal;

    use super::*;

    #[test]
    fn only_a_request_that_was_sent_after_the_latest_refusal_gives_a_bound() {
        let (mut shown, refusal) = (ShownByPeers::default(), Err(Refusal::KeyNotFound.into()));
        shown.note_answer(&refusal);
        shown.mark_sent(1, 0);
        shown.note_answer(&refusal);
        assert!(shown.bound().is_none() && !shown.awaits(1) && shown.is_request_due(0));
        shown.mark_sent(2, 0);
        assert!(shown.awaits(2) && !shown.is_request_due(1));
        assert!(shown.is_request_due(ELECTION_TICKS));
        shown.cover_refusals(Index(50));
        assert_eq!(shown.bound(), Some(Index(50)));
    }
}
