//! The last holder of an entry, beside a leader that lacks it.

use std::sync::Arc;

use openraft::async_runtime::WatchReceiver;
use openraft::raft::AppendEntriesRequest;
use openraft::storage::{RaftLogStorage, RaftLogStorageExt, SnapshotMeta};
use openraft::{RaftLogReader, Vote};
use tidemark_log::{FaultDisk, Log};
use tidemark_log_openraft::{Error, LogStore, Start};

use crate::host::Cluster;
use crate::old_disks::{Machines, until};
use crate::{Types, config, entry, new_disk, open_sound};

/// A log with entries of these terms, which are all committed.
async fn log_of(terms: &[u64]) -> (FaultDisk, LogStore<Types>) {
    let disk = new_disk(1);
    let mut store = open_sound(&disk, Start::New);
    let entries: Vec<_> = terms.iter().zip(0..).map(|(&term, index)| entry(term, index)).collect();
    let last = entries.last().unwrap().log_id;
    store.save_vote(&Vote::new_committed(last.leader_id.term, 1)).await.unwrap();
    store.blocking_append(entries).await.unwrap();
    store.save_committed(Some(last)).await.unwrap();
    (disk, store)
}

/// The machine after a kill, once its log has recorded a commit.
async fn kill_when_marked(disk: &FaultDisk) -> FaultDisk {
    let killed = || {
        let killed = disk.fork();
        killed.crash();
        killed
    };
    until(|| Log::examine(Arc::new(killed()), config()).unwrap().commit.is_some()).await;
    killed()
}

/// Member 3 has committed entries 0 to 3. It runs on, is closed, is killed, or has purged them.
async fn holder(kind: usize) -> LogStore<Types> {
    let (mut disk, mut store) = log_of(&[1, 1, 2, 2]).await;
    match kind {
        0 => return store,
        1 => {}
        2 => disk = kill_when_marked(&disk).await,
        _ => store.purge(entry(2, 3).log_id).await.unwrap(),
    }
    drop(store);
    // The first open erases what the log itself has recorded.
    drop(open_sound(&disk, Start::Restart));
    open_sound(&disk, Start::Restart)
}

#[tokio::test]
async fn append_is_refused_only_if_a_present_leader_contradicts_a_commit() {
    for kind in 0..4 {
        for (leader, (term, index), is_sound) in [
            (3, (2, 3), true),
            (3, (1, 1), true),
            (3, (3, 4), true),
            (1, (1, 3), true),
            (3, (3, 3), false),
            (3, (1, 2), false),
            (3, (1, 4), false),
        ] {
            let mut store = holder(kind).await;
            let (vote, prev_log_id) =
                (Vote::new_committed(leader, 1), Some(entry(term, index).log_id));
            let request =
                AppendEntriesRequest { vote, prev_log_id, entries: vec![], leader_commit: None };
            assert_eq!(store.gate().admits_append(&request), is_sound, "{kind}: {request}");
            assert_eq!(store.save_vote(&Vote::new(9, 3)).await.is_ok(), is_sound);
        }
    }
}

#[tokio::test]
async fn snapshot_is_refused_only_if_its_senders_history_contradicts_a_commit() {
    for (terms, is_sound) in [([1, 1, 2, 2, 2, 5], true), ([1, 1, 2, 3, 5, 5], false)] {
        let (cluster, (disk, store)) = (Cluster::default(), log_of(&terms).await);
        drop(store);
        let sender = cluster.start(1, (Arc::new(disk), config()), Start::Restart).await.unwrap();
        for kind in 0..4 {
            let (vote, mut store) = (Vote::new_committed(5, 1), holder(kind).await);
            let meta = SnapshotMeta { last_log_id: Some(entry(5, 5).log_id), ..Default::default() };
            let gate = store.gate();
            assert!(!gate.admits_snapshot(&vote, &meta, |_, _, _| async { None }).await);
            let ask = async |_, _, question| sender.gate.testify(&sender.raft, question).await.ok();
            assert_eq!(gate.admits_snapshot(&vote, &meta, ask).await, is_sound);
            assert_eq!(gate.check().is_ok(), is_sound);
            if is_sound {
                // It has taken over the terms between its own log and the snapshot.
                store.purge(entry(5, 5).log_id).await.unwrap();
                let (prev_log_id, entries) = (Some(entry(3, 4).log_id), vec![]);
                assert!(!gate.admits_append(&AppendEntriesRequest {
                    vote,
                    prev_log_id,
                    entries,
                    leader_commit: None
                }));
            }
        }
    }
}

#[tokio::test]
async fn last_holder_stops_beside_a_majority_that_has_gone_back() {
    let mut machines = Machines::found(3).await;
    let leader = machines.cluster.leader().await;
    let holder = *leader.node_id();
    let others = [1, 2].map(|it| (holder + it - 1) % 3 + 1);
    let old = others.map(|id| machines.disks[&id].fork());
    let sale = leader.client_write(7).await.unwrap().log_id;
    for id in 1..=3 {
        machines.cluster.stop(id).await.unwrap();
    }
    drop(leader);
    for (id, disk) in others.into_iter().zip(old) {
        disk.crash();
        machines.disks.insert(id, disk);
        machines.start(id, Start::Restart).await;
    }
    assert_eq!(machines.cluster.add(1).await, 1);

    let member = machines.start(holder, Start::Restart).await;
    until(|| matches!(member.gate.check(), Err(Error::Diverged(_)))).await;
    until(|| member.raft.metrics().borrow_watched().running_state.is_err()).await;
    machines.disks[&holder].crash();
    let mut store = open_sound(&machines.disks[&holder], Start::Restart);
    let mut reader = store.get_log_reader().await;
    let kept = reader.try_get_log_entries(sale.index..=sale.index).await.unwrap();
    assert_eq!(kept[0].log_id, sale);
}
