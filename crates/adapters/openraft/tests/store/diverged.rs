//! A member that has committed more than a leader which was elected after a loss was accepted.
//!
//! The requests go through the example's transport.

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use openraft::network::{RPCOption, RaftNetworkFactory, v2::RaftNetworkV2};
use openraft::raft::AppendEntriesRequest;
use openraft::storage::{RaftLogStorage, RaftLogStorageExt, Snapshot, SnapshotMeta};
use openraft::type_config::alias::SnapshotOf;
use openraft::{BasicNode, RaftLogReader, Vote};
use tidemark_log::{FaultDisk, Log};
use tidemark_log_openraft::{LogStore, Outlines, Start, check_snapshot};

use crate::host::{Cluster, Link, Member, Network, Raft};
use crate::machine::Types;
use crate::{config, entry, new_disk, open_sound};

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
    ahead_of(open_sound(&new_disk(2), Start::New).outlines(), is_purged).await
}

/// As [`ahead`], with a link from the member that has these `outlines`.
async fn ahead_of(outlines: Outlines<Types>, is_purged: bool) -> (Raft, Link) {
    let cluster = Cluster::default();
    let raft = cluster.start(2, (Arc::new(new_disk(1)), config()), Start::New).await.unwrap().raft;
    let mut link = Network { cluster, outlines }.new_client(2, &BasicNode::default()).await;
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

/// A leader's log, up to entry 60. Its entries are of term 2 up to `shared`, and then of `term`.
async fn leader_log(disk: &FaultDisk, shared: u64, term: u64) -> LogStore<Types> {
    let mut store = open_sound(disk, Start::New);
    let entries = (0..=60).map(|index| entry(if index <= shared { 2 } else { term }, index));
    store.blocking_append(entries).await.unwrap();
    store
}

fn snapshot_at(term: u64, index: u64) -> SnapshotOf<Types, u64> {
    let meta = SnapshotMeta { last_log_id: Some(entry(term, index).log_id), ..Default::default() };
    Snapshot { meta, snapshot: 0 }
}

/// Whether a member that is [`ahead`] installs `snapshot`. If not, it must have stopped.
async fn installs(
    sender: Outlines<Types>,
    snapshot: SnapshotOf<Types, u64>,
    is_purged: bool,
) -> bool {
    let (raft, mut link) = ahead_of(sender, is_purged).await;
    let vote = Vote::new_committed(4, 1);
    let answer = link.full_snapshot(vote, snapshot, std::future::pending(), option()).await;
    assert_eq!(answer.is_err(), is_stopped(&raft).await);
    answer.is_ok()
}

#[tokio::test]
async fn openraft_member_installs_a_later_snapshot_only_if_that_has_what_it_has_committed() {
    for (is_purged, committed) in [(false, COMMITTED), (true, 35)] {
        for shared in [10, committed - 1, committed, 38, 50] {
            for purges in [&[][..], &[5], &[20, 33, 55], &[60]] {
                let disk = new_disk(2);
                let mut store = leader_log(&disk, shared, 3).await;
                for &index in purges {
                    let term = if index <= shared { 2 } else { 3 };
                    store.purge(entry(term, index).log_id).await.unwrap();
                }
                drop(store);
                let store = open_sound(&disk, Start::Restart);
                let is_installed = installs(store.outlines(), snapshot_at(3, 60), is_purged).await;
                assert_eq!(is_installed, shared >= committed, "{shared} {purges:?}");
            }
        }
    }
}

/// openraft would take it for an old snapshot, and acknowledge it without installing it.
#[tokio::test]
async fn openraft_member_stops_at_a_later_snapshot_of_an_earlier_leader() {
    let sender = open_sound(&new_disk(2), Start::New);
    assert!(!installs(sender.outlines(), snapshot_at(1, 60), false).await);
}

/// The relay's own entries never committed. They contradict every history here.
#[tokio::test]
async fn openraft_member_passes_on_the_outline_of_a_snapshot_that_it_installed() {
    for shared in [10, 50] {
        let leader = leader_log(&new_disk(2), shared, 3).await;
        let cluster = Cluster::default();
        let started = cluster.start(3, (Arc::new(new_disk(3)), config()), Start::New).await;
        let Member { raft, outlines: relay, .. } = started.unwrap();
        let mut network = Network { cluster, outlines: leader.outlines() };
        let mut link = network.new_client(3, &BasicNode::default()).await;
        link.append_entries(append(1, 1, 0..=40), option()).await.unwrap().unwrap();
        let vote = Vote::new_committed(3, 1);
        link.full_snapshot(vote, snapshot_at(3, 60), std::future::pending(), option())
            .await
            .unwrap();
        raft.wait(None).purged(Some(entry(3, 60).log_id), "purged").await.unwrap();
        assert_eq!(installs(relay, snapshot_at(3, 60), false).await, shared >= COMMITTED);
    }
}

#[tokio::test]
async fn corrupt_entries_prevent_neither_a_purge_nor_the_sending_of_a_snapshot() {
    let disk = new_disk(2);
    let mut store = open_sound(&disk, Start::New);
    store.blocking_append([entry(2, 0)]).await.unwrap();
    let first = Log::inspect(Arc::new(disk.clone()), Path::new("/log")).unwrap().tail.unwrap();
    for index in 1..=600 {
        store.blocking_append([entry(2 + index / 500, index)]).await.unwrap();
    }
    drop(store);
    let mut store = open_sound(&disk, Start::Restart);
    disk.flip_bit(&first.path, first.end_offset - 1).unwrap();
    store.get_log_reader().await.try_get_log_entries(..).await.unwrap_err();
    assert!(installs(store.outlines(), snapshot_at(3, 600), false).await);
    store.purge(entry(3, 600).log_id).await.unwrap();
    store.blocking_append([entry(3, 601)]).await.unwrap();
}

/// A known issue. openraft's snapshots have no room for an outline, so the host must carry it.
#[tokio::test]
#[should_panic(expected = "it does not stop")]
async fn openraft_member_stops_although_its_transport_carries_no_outline() {
    let (raft, _) = ahead(false).await;
    let checked = check_snapshot(&raft, &Vote::new_committed(3, 1), &snapshot_at(3, 60).meta).await;
    assert!(checked.is_err(), "it does not stop");
}

/// Once this fails, openraft compares these entries itself, and hosts need no check.
#[tokio::test]
async fn openraft_needs_the_check() {
    let (raft, _) = ahead(false).await;
    raft.append_entries(append(3, 2, 10..=10)).await.unwrap().unwrap();
}
