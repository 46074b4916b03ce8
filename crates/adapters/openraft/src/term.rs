//! The terms of openraft's votes, as numbers. One that is no number counts as 0.

use openraft::RaftTypeConfig;
use openraft::type_config::alias::VoteOf;
use openraft::vote::{RaftLeaderId, RaftTerm, RaftVote};

pub(crate) fn term_of<C: RaftTypeConfig>(vote: &VoteOf<C>) -> u64 {
    term_of_leader::<C>(Some(vote.leader_id()))
}

pub(crate) fn term_of_leader<C: RaftTypeConfig>(leader: Option<&C::LeaderId>) -> u64 {
    leader.and_then(|it| it.term().as_u64()).unwrap_or(0)
}
