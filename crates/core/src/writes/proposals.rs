//! Calls whose entries are in the log, and which wait to learn whether those entries commit.

use std::collections::VecDeque;
use std::sync::Arc;

use tidemark_log::{Index, Position, Term};
use tidemark_mutant::mutant;
use tidemark_replica::{CommitStatus, Name};

use super::Batch;
use crate::call::{Answer, Call, Origin, Reply};
use crate::failure::Failure;
use crate::replies::Replies;
use crate::reply_memory::Reservation;

/// The proposals in the order of their positions. They outlive the term in which they were made,
/// because the next leader may commit them.
pub(crate) struct Proposals {
    waiting: VecDeque<Waiting>,
    /// The number of their entries.
    entries: usize,
}

enum Waiting {
    One(Proposal),
    Run(Run),
}

struct Proposal {
    position: Position,
    proposer: Proposer,
    /// The answer, if the entry commits.
    reply: Reply,
    deadline: u64,
}

/// Whose the writes of a batch are.
pub(crate) enum Owners {
    /// The node of this name holds them all, so their requests need not be kept.
    Peer(Name),
    Calls(Arc<Batch>),
}

impl Owners {
    pub fn of(batch: &Arc<Batch>) -> Self {
        match &**batch {
            Batch::Forwarded(writes) => Self::Peer(writes.sender.clone()),
            Batch::Calls(..) => Self::Calls(batch.clone()),
        }
    }

    fn proposer(&self, id: u64) -> Proposer {
        match self {
            Self::Peer(name) => Proposer::Peer(name.clone(), id),
            Self::Calls(batch) => Proposer::of(batch.call(batch.number_of(id))),
        }
    }
}

/// The entries of a batch. They nearly always commit together, and are then answered together. Otherwise each becomes a
/// proposal of its own.
struct Run {
    owners: Owners,
    term: Term,
    replies: Replies,
    deadline: u64,
}

impl Run {
    /// A run is answered only once its last entry has committed.
    ///
    /// Two sales are proposed together, and travel in different appends. The first commits, and the leader
    /// is lost with the second. If both had been answered, one client would hold a slot that is free.
    fn has_committed(&self, status_of: impl Fn(Position) -> Option<CommitStatus>) -> bool {
        let is_committed =
            |index| status_of(Position { term: self.term, index }) == Some(CommitStatus::Committed);
        mutant!(AnswerRunEarly => return is_committed(self.replies.first()));
        is_committed(self.replies.last())
    }
}

impl Waiting {
    /// The position of its first entry.
    fn position(&self) -> Position {
        match self {
            Self::One(proposal) => proposal.position,
            Self::Run(run) => Position { term: run.term, index: run.replies.first() },
        }
    }

    fn deadline(&self) -> u64 {
        let (Self::One(Proposal { deadline, .. }) | Self::Run(Run { deadline, .. })) = self;
        *deadline
    }
}

/// What is kept of a proposed call.
enum Proposer {
    /// This node's client or background task has made the write, so it must be able to send it again.
    Client(Call),
    /// The node of this name holds the write under this id.
    Peer(Name, u64),
    /// It is a change of membership, which is never repeated.
    Operator(Origin),
}

impl Proposer {
    fn of(call: Call) -> Self {
        match call.origin {
            origin if !call.operation.is_kv() => Self::Operator(origin),
            Origin::Peer(name, id) => Self::Peer(name, id),
            Origin::Client(_) | Origin::Leader(_) => Self::Client(call),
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
    /// These writes of one batch have committed.
    Written(Owners, Replies),
    /// The entry can never commit, so the write may be routed again.
    Reroute(Call),
    /// The same holds for a write that this node forwarded under this id, and which it must route.
    Return(Name, u64),
}

impl Proposals {
    pub fn new() -> Self {
        Self { waiting: VecDeque::new(), entries: 0 }
    }

    pub fn len(&self) -> usize {
        self.entries
    }

    /// The deadline of the oldest proposal.
    pub fn first_deadline(&self) -> Option<u64> {
        self.waiting.front().map(Waiting::deadline)
    }

    /// The position of the oldest proposal, if that is a change of membership.
    pub fn first_change(&self) -> Option<Position> {
        let Waiting::One(first) = self.waiting.front()? else { return None };
        matches!(first.proposer, Proposer::Operator(_)).then_some(first.position)
    }

    /// The call comes back as a call only if its entry is overwritten.
    pub fn push(&mut self, position: Position, call: Call, reply: Reply) {
        let (deadline, proposer) = (call.deadline, Proposer::of(call));
        self.entries += 1;
        self.waiting.push_back(Waiting::One(Proposal { position, proposer, reply, deadline }));
    }

    /// Takes the replies to those writes of a batch that have just been proposed in `term`.
    pub fn push_run(&mut self, batch: &Arc<Batch>, term: Term, replies: Replies) {
        let (owners, deadline) = (Owners::of(batch), batch.deadline());
        self.entries += replies.count();
        self.waiting.push_back(Waiting::Run(Run { owners, term, replies, deadline }));
    }

    /// Removes the oldest proposal if there is nothing more to learn of it.
    pub fn pop_decided(
        &mut self,
        committed: Index,
        status_of: impl Fn(Position) -> CommitStatus,
    ) -> Option<Decided> {
        let status_of = |it: Position| final_status(status_of(it), it.index <= committed);
        let status = status_of(self.waiting.front()?.position())?;
        let is_committed =
            |it: &mut Waiting| matches!(it, Waiting::Run(run) if run.has_committed(status_of));
        if let Some(Waiting::Run(run)) = self.waiting.pop_front_if(is_committed) {
            self.entries -= run.replies.count();
            return Some(Decided::Written(run.owners, run.replies));
        }
        let Proposal { proposer, reply, .. } = self.pop_one()?;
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
        self.first_deadline().filter(|deadline| *deadline <= now)?;
        let why = "no majority acknowledged the write in time".to_owned();
        Some((self.pop_one()?.proposer.into_origin(), Err(Failure::OutcomeUnknown(why))))
    }

    /// Removes the first entry's proposal. If that is in a run, the run falls apart.
    fn pop_one(&mut self) -> Option<Proposal> {
        match self.waiting.pop_front()? {
            Waiting::One(proposal) => {
                self.entries -= 1;
                Some(proposal)
            }
            Waiting::Run(Run { owners, term, replies, deadline }) => {
                for (at, (id, reply)) in replies.iter().enumerate() {
                    let position = Position { term, index: Index(reply.revision.cast_unsigned()) };
                    let proposer = owners.proposer(id);
                    let reply = Reply::Encoded(reply.to_encoded(), Reservation::default());
                    let proposal = Proposal { position, proposer, reply, deadline };
                    self.waiting.insert(at, Waiting::One(proposal));
                }
                self.pop_one()
            }
        }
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
    use crate::testing::{DEADLINE, at, forwarded_puts, write};

    /// One proposal, at index 10 of term 2.
    fn proposed() -> Proposals {
        let mut proposals = Proposals::new();
        proposals.push(at(2, 10), write(1), Reply::Members(Membership::default().into()));
        proposals
    }

    fn answer(committed: u64, status: CommitStatus) -> Option<Answer> {
        match proposed().pop_decided(Index(committed), |_| status)? {
            Decided::Answer(_, answer) => Some(answer),
            _ => panic!("it is routed again"),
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
        let call = Batch::Forwarded(forwarded_puts(5, 1)).call(0);
        let mut proposals = Proposals::new();
        proposals.push(at(2, 10), call, Reply::Members(Membership::default().into()));
        let overwritten = proposals.pop_decided(Index(10), |_| CommitStatus::Overwritten);
        assert!(matches!(overwritten, Some(Decided::Return(_, 5))));
    }

    /// The writes 5 to 7 of another node, at the indexes 10 to 12 of term 1.
    fn run() -> Proposals {
        let (mut proposals, mut replies) = (Proposals::new(), crate::replies::Gathering::default());
        for (id, revision) in (5..=7).zip(10..) {
            replies.add(id, tidemark_kv::ResponseRef { revision, body: b"ok" });
        }
        let batch = Arc::new(Batch::Forwarded(forwarded_puts(5, 3)));
        proposals.push_run(&batch, Term(1), replies.take().unwrap());
        proposals
    }

    #[test]
    fn a_run_is_answered_together_only_if_its_last_entry_commits() {
        let mut proposals = run();
        assert!(proposals.pop_decided(Index(9), |_| CommitStatus::Unknown).is_none());
        let written = proposals.pop_decided(Index(12), |_| CommitStatus::Committed);
        assert!(matches!(written, Some(Decided::Written(_, it)) if it.count() == 3));
        assert_eq!(proposals.len(), 0);

        let mut proposals = run();
        let status = |it: Position| match it.index.0 {
            10 => CommitStatus::Committed,
            _ => CommitStatus::Overwritten,
        };
        let decided: Vec<_> =
            std::iter::from_fn(|| proposals.pop_decided(Index(12), status)).collect();
        assert!(matches!(
            decided[..],
            [
                Decided::Answer(Origin::Peer(_, 5), Ok(_)),
                Decided::Return(_, 6),
                Decided::Return(_, 7)
            ]
        ));
        assert_eq!(proposals.len(), 0);
    }

    #[test]
    fn each_write_of_a_run_that_times_out_is_answered() {
        let mut proposals = run();
        assert_eq!(std::iter::from_fn(|| proposals.pop_expired(DEADLINE)).count(), 3);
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
