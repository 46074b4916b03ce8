//! Calls whose entries are in the log, and which wait to learn whether those entries commit.

use std::collections::VecDeque;

use tidemark_log::{Index, Position};
use tidemark_mutant::mutant;
use tidemark_replica::{CommitStatus, Name};

use crate::call::{Answer, Call, Operation, Origin, Reply};
use crate::failure::Failure;

/// The proposals in the order of their positions. They outlive the term in which they were made,
/// because the next leader may commit them.
pub(crate) struct Proposals {
    waiting: VecDeque<Proposal>,
}

struct Proposal {
    position: Position,
    proposer: Proposer,
    /// The answer, if the entry commits.
    reply: Reply,
    deadline: u64,
}

/// What is kept of a proposed call.
enum Proposer {
    /// This node's client or chore has made the write, so it must be able to send it again.
    Client(Call),
    /// The node of this name holds the write under this id.
    Peer(Name, u64),
    /// It is a change of membership, which is never repeated.
    Operator(Origin),
}

impl Proposer {
    fn of(call: Call) -> Self {
        match (&call.operation, &call.origin) {
            (Operation::Kv(_), Origin::Client(_) | Origin::Leader(_)) => Self::Client(call),
            (Operation::Kv(_) | Operation::Record(_), Origin::Peer(name, id)) => {
                Self::Peer(name.clone(), *id)
            }
            _ => Self::Operator(call.origin),
        }
    }

    fn into_origin(self) -> Origin {
        match self {
            Self::Client(call) => call.origin,
            Self::Peer(name, id) => Origin::Peer(name, id),
            Self::Operator(origin) => origin,
        }
    }
}

/// What to do about a proposal of which there is nothing more to learn.
pub(crate) enum Decided {
    Answer(Origin, Answer),
    /// The entry can never commit, so the write may be routed again.
    Reroute(Call),
    /// The same holds for a write that this node forwarded under this id, and which it must route.
    Return(Name, u64),
}

impl Proposals {
    pub fn new() -> Self {
        Self { waiting: VecDeque::new() }
    }

    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    /// The deadline of the oldest proposal.
    pub fn first_deadline(&self) -> Option<u64> {
        self.waiting.front().map(|proposal| proposal.deadline)
    }

    /// The position of the oldest proposal, if that is a change of membership.
    pub fn first_change(&self) -> Option<Position> {
        let first = self.waiting.front()?;
        matches!(first.proposer, Proposer::Operator(_)).then_some(first.position)
    }

    /// The call comes back as a call only if its entry is overwritten.
    pub fn push(&mut self, position: Position, call: Call, reply: Reply) {
        let (deadline, proposer) = (call.deadline, Proposer::of(call));
        self.waiting.push_back(Proposal { position, proposer, reply, deadline });
    }

    /// Removes the oldest proposal if there is nothing more to learn of it.
    pub fn pop_decided(
        &mut self,
        committed: Index,
        status_of: impl Fn(Position) -> CommitStatus,
    ) -> Option<Decided> {
        let position = self.waiting.front()?.position;
        let status = final_status(status_of(position), position.index <= committed)?;
        let Proposal { proposer, reply, .. } = self.waiting.pop_front()?;
        let why = || "the leader changed".to_owned();
        Some(match (status, proposer) {
            (CommitStatus::Committed, proposer) => {
                Decided::Answer(proposer.into_origin(), Ok(reply))
            }
            (CommitStatus::Overwritten, Proposer::Client(call)) => Decided::Reroute(call),
            (CommitStatus::Overwritten, Proposer::Peer(name, id)) => Decided::Return(name, id),
            (CommitStatus::Overwritten, Proposer::Operator(origin)) => {
                Decided::Answer(origin, Err(Failure::Unavailable(why())))
            }
            (CommitStatus::Unknown, proposer) => {
                Decided::Answer(proposer.into_origin(), Err(Failure::OutcomeUnknown(why())))
            }
        })
    }

    /// Removes the oldest proposal if its time is up. Its entry may still commit.
    pub fn pop_expired(&mut self, now: u64) -> Option<(Origin, Answer)> {
        let proposal = self.waiting.pop_front_if(|proposal| proposal.deadline <= now)?;
        let why = "no majority acknowledged the write in time".to_owned();
        Some((proposal.proposer.into_origin(), Err(Failure::OutcomeUnknown(why))))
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
    fn proposed() -> Proposals {
        let mut proposals = Proposals::new();
        proposals.push(at(2, 10), write(1), Reply::Members(Membership::default().into()));
        proposals
    }

    fn answer(committed: u64, status: CommitStatus) -> Option<Answer> {
        match proposed().pop_decided(Index(committed), |_| status)? {
            Decided::Answer(_, answer) => Some(answer),
            Decided::Reroute(_) | Decided::Return(..) => panic!("it is routed again"),
        }
    }

    #[test]
    fn only_a_committed_entry_is_acknowledged() {
        assert!(answer(9, CommitStatus::Unknown).is_none());
        assert!(matches!(answer(10, CommitStatus::Committed), Some(Ok(_))));
        let overwritten = proposed().pop_decided(Index(10), |_| CommitStatus::Overwritten);
        assert!(matches!(overwritten, Some(Decided::Reroute(_))));
    }

    #[test]
    fn an_overwritten_record_goes_back_to_its_sender() {
        let operation = Operation::Record(tidemark_kv::Record { bytes: "".into(), may_put: true });
        let call = Call { origin: Origin::Peer("n2".into(), 5), operation, ..write(1) };
        let mut proposals = Proposals::new();
        proposals.push(at(2, 10), call, Reply::Members(Membership::default().into()));
        let overwritten = proposals.pop_decided(Index(10), |_| CommitStatus::Overwritten);
        assert!(matches!(overwritten, Some(Decided::Return(_, 5))));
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
