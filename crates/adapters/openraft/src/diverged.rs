//! Checks a leader's request against what this member has committed, before openraft gets it.
//!
//! After [`Start::AcceptLoss`](crate::Start::AcceptLoss), a leader may lack entries that this member
//! has committed. openraft compares nothing below its commit index. It would acknowledge that
//! leader's entries without storing them, and then apply the later ones to a state of another history.
//!
//! The store cannot notice that. For such a request openraft only saves the vote, exactly as it does
//! for the heartbeat of a leader that agrees. So the host's transport must ask here.

use std::fmt;

use openraft::entry::RaftEntry;
use openraft::raft::AppendEntriesRequest;
use openraft::storage::RaftStateMachine;
use openraft::type_config::alias::{LogIdOf, SnapshotMetaOf, VoteOf};
use openraft::{Raft, RaftTypeConfig};

/// A leader contradicts what this member has committed, and the member has been shut down. It displays
/// in words for the operator.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Diverged<C: RaftTypeConfig> {
    /// The leader's entry.
    pub entry: LogIdOf<C>,
}

impl<C: RaftTypeConfig> fmt::Display for Diverged<C> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "the leader has entry {}, which contradicts what this member has committed: keep its \
             log and state, which have entries that the cluster has lost, and rejoin with a new id",
            self.entry
        )
    }
}

impl<C: RaftTypeConfig> std::error::Error for Diverged<C> {}

/// Call it before a request goes to `Raft::append_entries` or `Raft::stream_append`.
pub async fn check_append<C: RaftTypeConfig, SM: RaftStateMachine<C>>(
    raft: &Raft<C, SM>,
    request: &AppendEntriesRequest<C>,
) -> Result<(), Diverged<C>> {
    let entries = request.entries.iter().map(RaftEntry::log_id);
    check(raft, &request.vote, request.prev_log_id.iter().cloned().chain(entries).collect()).await
}

/// Call it before a snapshot goes to `Raft::install_full_snapshot`.
pub async fn check_snapshot<C: RaftTypeConfig, SM: RaftStateMachine<C>>(
    raft: &Raft<C, SM>,
    vote: &VoteOf<C>,
    meta: &SnapshotMetaOf<C>,
) -> Result<(), Diverged<C>> {
    check(raft, vote, meta.last_log_id.iter().cloned().collect()).await
}

/// A request passes if openraft is going to refuse it anyway, because it has stopped or has a later vote.
async fn check<C: RaftTypeConfig, SM: RaftStateMachine<C>>(
    raft: &Raft<C, SM>,
    leader: &VoteOf<C>,
    named: Vec<LogIdOf<C>>,
) -> Result<(), Diverged<C>> {
    let mut found = compare(raft, leader.clone(), named).await;
    if let Comparison::FollowsAnother(named) = found {
        // The member must follow this leader first. Otherwise an earlier one could commit more
        // between the comparison and the request.
        let vote = leader.clone();
        let heartbeat =
            AppendEntriesRequest { vote, prev_log_id: None, entries: vec![], leader_commit: None };
        drop(raft.append_entries(heartbeat).await);
        found = compare(raft, leader.clone(), named).await;
    }
    let Comparison::Contradicts(entry) = found else { return Ok(()) };
    drop(raft.shutdown().await);
    Err(Diverged { entry })
}

enum Comparison<C: RaftTypeConfig> {
    Agrees,
    Contradicts(LogIdOf<C>),
    /// It gives back the entries, which it has not compared.
    FollowsAnother(Vec<LogIdOf<C>>),
    Stopped,
}

async fn compare<C: RaftTypeConfig, SM: RaftStateMachine<C>>(
    raft: &Raft<C, SM>,
    leader: VoteOf<C>,
    named: Vec<LogIdOf<C>>,
) -> Comparison<C> {
    let comparison = raft.with_raft_state(move |state| {
        if *state.vote_ref() != leader {
            return Comparison::FollowsAnother(named);
        }
        let committed = state.local_committed().map(LogIdOf::<C>::index);
        let contradicts = |entry: &LogIdOf<C>| match state.log_ids.get(entry.index()) {
            Some(own) => own != *entry,
            // An entry before the last purged one cannot be of a later leader than that.
            None => state.log_ids.purged().is_some_and(|purged| entry > purged),
        };
        let mut named = named.into_iter().take_while(|entry| Some(entry.index()) <= committed);
        named.find(contradicts).map_or(Comparison::Agrees, Comparison::Contradicts)
    });
    comparison.await.unwrap_or(Comparison::Stopped)
}
