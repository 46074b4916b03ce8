//! Lets a restarted member campaign while no majority answers its [gate](crate::Gate), as when the other hosts have
//! none yet.
//!
//! It may be the original of a [moved](tidemark_log_member::moves) member. That does no harm below the term which
//! announced the move, because every majority has a voter that refuses those terms.

use openraft::storage::RaftStateMachine;
use openraft::type_config::alias::VoteOf;
use openraft::vote::{RaftLeaderId, RaftVote};
use openraft::{OptionalSend, Raft, RaftTypeConfig};
use tidemark_log_member::moves;

use crate::term::term_of;

pub(crate) struct Probation<C: RaftTypeConfig> {
    raft: Box<dyn Campaigner>,
    id: C::NodeId,
    first_term: u64,
}

/// A `Raft` with any state machine.
trait Campaigner: OptionalSend {
    fn stop_campaigning(&self);
}

impl<C: RaftTypeConfig, SM: RaftStateMachine<C>> Campaigner for Raft<C, SM> {
    fn stop_campaigning(&self) {
        self.runtime_config().elect(false);
    }
}

impl<C: RaftTypeConfig> Probation<C> {
    pub fn begin<SM: RaftStateMachine<C>>(raft: &Raft<C, SM>, first_term: u64) -> Self {
        raft.runtime_config().elect(true);
        Self { raft: Box::new(raft.clone()), id: raft.node_id().clone(), first_term }
    }

    pub fn stop_campaigning(&self) {
        self.raft.stop_campaigning();
    }

    /// Whether this vote would make the member lead after a move that it has missed.
    ///
    /// B learns the term of its copy from a refusal, and begins a campaign just before it is stopped. C, which lacks
    /// what the copy has acknowledged, would elect it.
    pub fn forbids(&self, vote: &VoteOf<C>) -> bool {
        vote.is_committed()
            && *vote.leader_id().node_id() == self.id
            && moves::may_have_missed_one(self.first_term, term_of::<C>(vote))
    }
}
