//! The terms and indexes of openraft's votes and entries, as the log's numbers. A term that is no number counts as 0.

use openraft::RaftTypeConfig;
use openraft::type_config::alias::{LogIdOf, VoteOf};
use openraft::vote::{RaftLeaderId, RaftTerm, RaftVote};
use tidemark_log::{Index, Position, Term};

pub(crate) fn term_of<C: RaftTypeConfig>(vote: &VoteOf<C>) -> u64 {
    term_of_leader::<C>(Some(vote.leader_id()))
}

pub(crate) fn term_of_leader<C: RaftTypeConfig>(leader: Option<&C::LeaderId>) -> u64 {
    leader.and_then(|it| it.term().as_u64()).unwrap_or(0)
}

/// Where the log keeps openraft's entry `index`, which counts from 0. The term is always 0: a
/// leader's id need not be a number, and the payload has it.
pub(crate) fn place(index: u64) -> Position {
    Position { term: Term(0), index: Index(index.saturating_add(1)) }
}

/// What names the leader of an entry. It need not be a number.
pub(crate) type EntryTerm<C> = <<C as RaftTypeConfig>::LeaderId as RaftLeaderId>::Committed;

/// An entry as a [`History`](tidemark_log_member::History) has it.
pub(crate) fn pair<C: RaftTypeConfig>(id: &LogIdOf<C>) -> (EntryTerm<C>, u64) {
    (id.leader_id.clone(), id.index())
}
