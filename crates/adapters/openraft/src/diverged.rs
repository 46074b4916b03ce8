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
    let named = request.prev_log_id.iter().cloned().chain(entries).collect();
    check(raft, &request.vote, Named::Appended(named)).await
}

/// As [`Outlines::check_snapshot`](crate::Outlines::check_snapshot), for a transport that carries no
/// outline. **It passes a snapshot of another history that lies beyond this member's commit index**,
/// and openraft then replaces the member's state and log.
pub async fn check_snapshot<C: RaftTypeConfig, SM: RaftStateMachine<C>>(
    raft: &Raft<C, SM>,
    vote: &VoteOf<C>,
    meta: &SnapshotMetaOf<C>,
) -> Result<(), Diverged<C>> {
    check(raft, vote, Named::Committed(meta.last_log_id.iter().cloned().collect())).await
}

/// The entries that a leader's request names, in order.
pub(crate) enum Named<C: RaftTypeConfig> {
    Appended(Vec<LogIdOf<C>>),
    /// They are under a snapshot.
    Committed(Vec<LogIdOf<C>>),
}

/// A request passes if openraft is going to refuse it anyway, because it has stopped or has a later vote.
pub(crate) async fn check<C: RaftTypeConfig, SM: RaftStateMachine<C>>(
    raft: &Raft<C, SM>,
    leader: &VoteOf<C>,
    named: Named<C>,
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
    FollowsAnother(Named<C>),
    Stopped,
}

async fn compare<C: RaftTypeConfig, SM: RaftStateMachine<C>>(
    raft: &Raft<C, SM>,
    leader: VoteOf<C>,
    named: Named<C>,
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
        let is_comparable = |entry: &LogIdOf<C>| Some(entry.index()) <= committed;
        let found = match named {
            Named::Appended(ids) => ids.into_iter().take_while(is_comparable).find(contradicts),
            // An entry behind the last committed one cannot be of an earlier leader than that.
            Named::Committed(ids) => ids.into_iter().find(|entry| {
                if is_comparable(entry) {
                    contradicts(entry)
                } else {
                    Some(entry) < state.local_committed()
                }
            }),
        };
        found.map_or(Comparison::Agrees, Comparison::Contradicts)
    });
    comparison.await.unwrap_or(Comparison::Stopped)
}
