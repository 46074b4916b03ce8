//! A member that has committed more than a leader which was elected after a loss was accepted.
//!
//! The requests go through the example's transport.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use openraft::network::{RPCOption, RaftNetworkFactory, v2::RaftNetworkV2};
use openraft::raft::AppendEntriesRequest;
use openraft::storage::{Snapshot, SnapshotMeta};
use openraft::{BasicNode, Vote};
use tidemark_log_openraft::Start;

use crate::host::{Cluster, Link, Raft};
use crate::machine::Types;
use crate::{config, entry, new_disk};

const COMMITTED: u64 = 30;

fn option() -> RPCOption {
    RPCOption::new(Duration::from_secs(60))
}

/// From the leader of `term`: its own `entries`, behind one of `previous_term`.
fn append(
    term: u64,
    previous_term: u64,
    entries: RangeInclusive<u64>,
) -> AppendEntriesRequest<Types> {
    AppendEntriesRequest {
        vote: Vote::new_committed(term, 1),
        prev_log_id: entries.start().checked_sub(1).map(|index| entry(previous_term, index).log_id),
        entries: entries.map(|index| entry(term, index)).collect(),
        leader_commit: None,
    }
}

/// Member 2 has entries 0 to 40 of term 2. It has applied those up to [`COMMITTED`], and may have purged them.
async fn ahead(is_purged: bool) -> (Raft, Link) {
    let mut cluster = Cluster::default();
    let raft = cluster.start(2, (Arc::new(new_disk(1)), config()), Start::New).await.unwrap().raft;
    let mut link = cluster.new_client(2, &BasicNode::default()).await;
    let last = Some(entry(2, COMMITTED).log_id);
    let request = AppendEntriesRequest { leader_commit: last, ..append(2, 2, 0..=40) };
    link.append_entries(request, option()).await.unwrap().unwrap();
    raft.wait(None).applied_index(Some(COMMITTED), "applied").await.unwrap();
    if is_purged {
        let meta = SnapshotMeta { last_log_id: Some(entry(2, 35).log_id), ..Default::default() };
        let snapshot = Snapshot { meta, snapshot: 0 };
        raft.install_full_snapshot(Vote::new_committed(2, 1), snapshot).await.unwrap();
        raft.wait(None).purged(Some(entry(2, 35).log_id), "purged").await.unwrap();
    }
    (raft, link)
}

async fn is_stopped(raft: &Raft) -> bool {
    raft.with_raft_state(|_| ()).await.is_err()
}

#[tokio::test]
async fn openraft_member_acknowledges_no_entry_that_contradicts_what_it_has_committed() {
    for is_purged in [false, true] {
        // The last would put its later entries behind the member's own.
        for request in [append(3, 2, 10..=10), append(3, 2, 30..=30), append(3, 3, 20..=45)] {
            let (raft, mut link) = ahead(is_purged).await;
            let answer = link.append_entries(request, option()).await;
            assert!(answer.is_err(), "it acknowledged an entry that it has not stored");
            assert!(is_stopped(&raft).await);
        }
    }
}

#[tokio::test]
async fn openraft_member_acknowledges_no_snapshot_that_contradicts_what_it_has_committed() {
    let (raft, mut link) = ahead(false).await;
    let meta = SnapshotMeta { last_log_id: Some(entry(1, 10).log_id), ..Default::default() };
    let (vote, snapshot) = (Vote::new_committed(3, 1), Snapshot { meta, snapshot: 0 });
    let answer = link.full_snapshot(vote, snapshot, std::future::pending(), option()).await;
    assert!(answer.is_err(), "it acknowledged a snapshot that it has not installed");
    assert!(is_stopped(&raft).await);
}

#[tokio::test]
async fn openraft_member_outlasts_a_deposed_leader_and_gives_up_what_has_not_committed() {
    for is_purged in [false, true] {
        let (raft, mut link) = ahead(is_purged).await;
        link.append_entries(append(1, 1, 10..=10), option()).await.unwrap().unwrap_err();
        link.append_entries(append(2, 2, 10..=10), option()).await.unwrap().unwrap();
        link.append_entries(append(3, 2, 36..=36), option()).await.unwrap().unwrap();
        assert!(!is_stopped(&raft).await);
    }
}

/// Once this fails, openraft compares these entries itself, and hosts need no check.
#[tokio::test]
async fn openraft_needs_the_check() {
    let (raft, _) = ahead(false).await;
    raft.append_entries(append(3, 2, 10..=10)).await.unwrap().unwrap();
}
