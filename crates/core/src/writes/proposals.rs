//! Calls whose entries are in the log, and which wait to learn whether those entries commit.

use std::collections::VecDeque;

use tidemark_log::{Index, Position};
use tidemark_mutant::mutant;
use tidemark_replica::CommitStatus;

use crate::call::{Answer, Call, Origin, Reply};
use crate::failure::Failure;

/// The proposals in the order of their positions. They outlive the term in which they were made,
/// because the next leader may commit them.
pub(crate) struct Proposals<T> {
    waiting: VecDeque<Proposal<T>>,
}

struct Proposal<T> {
    position: Position,
    origin: Origin<T>,
    /// The answer, if the entry commits.
    reply: Reply,
    deadline: u64,
}

impl<T> Proposals<T> {
    pub fn new() -> Self {
        Self { waiting: VecDeque::new() }
    }

    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    /// Keeps only the call's origin, so that a proposed write cannot be routed a second time.
    pub fn push(&mut self, position: Position, call: Call<T>, reply: Reply) {
        let Call { origin, deadline, .. } = call;
        self.waiting.push_back(Proposal { position, origin, reply, deadline });
    }

    /// Removes the oldest proposal if there is nothing more to learn of it, and returns its answer.
    pub fn pop_decided(
        &mut self,
        committed: Index,
        status_of: impl Fn(Position) -> CommitStatus,
    ) -> Option<(Origin<T>, Answer)> {
        let position = self.waiting.front()?.position;
        let status = final_status(status_of(position), position.index <= committed)?;
        let Proposal { origin, reply, .. } = self.waiting.pop_front()?;
        let answer = match status {
            CommitStatus::Committed => Ok(reply),
            CommitStatus::Overwritten => Err(Failure::Unavailable("the leader changed".to_owned())),
            CommitStatus::Unknown => Err(Failure::OutcomeUnknown("the leader changed".to_owned())),
        };
        Some((origin, answer))
    }

    /// Removes the oldest proposal if its time is up. Its entry may still commit.
    pub fn pop_expired(&mut self, now: u64) -> Option<(Origin<T>, Answer)> {
        let proposal = self.waiting.pop_front_if(|proposal| proposal.deadline <= now)?;
        let why = "no majority acknowledged the write in time".to_owned();
        Some((proposal.origin, Err(Failure::OutcomeUnknown(why))))
    }
}

/// A write succeeds only if the committed entry at its index also has its term. Returns `None`
/// while the status may still change.
///
/// A leader proposes a sale at index 10 and is deposed, and its successor commits another entry at
/// index 10. Going by the index alone, the first client would be told of a sale that never happened.
fn final_status(status: CommitStatus, is_index_committed: bool) -> Option<CommitStatus> {
    mutant!(IgnoreEntryTerm => if is_index_committed { return Some(CommitStatus::Committed) });
    (status != CommitStatus::Unknown || is_index_committed).then_some(status)
}

#[cfg(test)]
mod tests {
    use tidemark_replica::Membership;

    use super::*;
    use crate::testing::{DEADLINE, at, write};

    /// One proposal, at index 10 of term 2.
    fn proposed() -> Proposals<u32> {
        let mut proposals = Proposals::new();
        proposals.push(at(2, 10), write(1), Reply::Members(Membership::default()));
        proposals
    }

    fn answer(committed: u64, status: CommitStatus) -> Option<Answer> {
        proposed().pop_decided(Index(committed), |_| status).map(|(_, answer)| answer)
    }

    #[test]
    fn only_a_committed_entry_is_acknowledged() {
        assert!(answer(9, CommitStatus::Unknown).is_none());
        assert!(matches!(answer(10, CommitStatus::Committed), Some(Ok(_))));
        let overwritten = answer(10, CommitStatus::Overwritten);
        assert!(matches!(overwritten, Some(Err(Failure::Unavailable(_)))));
    }

    #[test]
    fn an_entry_that_a_checkpoint_has_skipped_has_an_unknown_outcome() {
        assert!(matches!(answer(50, CommitStatus::Unknown), Some(Err(Failure::OutcomeUnknown(_)))));
    }

    #[test]
    fn a_proposal_that_times_out_has_an_unknown_outcome() {
        assert!(proposed().pop_expired(DEADLINE - 1).is_none());
        let expired = proposed().pop_expired(DEADLINE);
        assert!(matches!(expired, Some((_, Err(Failure::OutcomeUnknown(_))))));
    }
}
