//! A store that has lost what it acknowledged.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use openraft::storage::{RaftLogStorage, RaftLogStorageExt};
use openraft::{BasicNode, RaftLogReader, Vote};
use tidemark_log::{FaultDisk, Log};
use tidemark_log_openraft::{Doubt, LogStore, Opened, Start};

use crate::host::{Cluster, Raft};
use crate::machine::{Machine, Types};
use crate::{config, entry, new_disk, open, open_sound};

/// Flips a bit in the last entry.
pub fn rot_tail(disk: &FaultDisk) {
    let tail = Log::inspect(Arc::new(disk.clone()), Path::new("/log")).unwrap().tail.unwrap();
    disk.flip_bit(&tail.path, tail.end_offset - 1).unwrap();
}

fn open_in_doubt(disk: &FaultDisk) -> (LogStore<Types>, Doubt<Types>) {
    match open(disk, Start::Restart) {
        Opened::InDoubt(store, doubt) => (store, doubt),
        Opened::Sound(_) => panic!("the loss went unnoticed"),
    }
}

/// The disk of a killed process that had acknowledged entries 0 to 2 of term 1.
pub async fn killed_disk() -> FaultDisk {
    let disk = new_disk(1);
    let mut store = open_sound(&disk, Start::New);
    store.save_vote(&Vote::new_committed(1, 1)).await.unwrap();
    store.blocking_append((0..3).map(|index| entry(1, index))).await.unwrap();
    let killed = disk.fork();
    killed.crash();
    killed
}

#[tokio::test]
async fn no_vote_is_saved_until_the_lost_entries_are_back() {
    let disk = killed_disk().await;
    rot_tail(&disk);
    drop(open_in_doubt(&disk));
    // The log has been repaired, so only the adapter's own record remembers.
    disk.power_loss();
    let (mut store, doubt) = open_in_doubt(&disk);
    let vote = store.get_log_reader().await.read_vote().await.unwrap();
    assert_eq!(vote, Some(Vote::new(1, 1)), "a leader would resume on a committed vote");
    store.save_vote(&Vote::new(2, 2)).await.unwrap_err();
    store.save_vote(&Vote::new_committed(1, 1)).await.unwrap();
    assert!(!doubt.is_over());

    store.blocking_append([entry(1, 2)]).await.unwrap();
    assert!(doubt.is_over());
    drop(store);
    open_sound(&disk, Start::Restart).save_vote(&Vote::new(2, 2)).await.unwrap();
}

#[tokio::test]
async fn loss_of_unknown_extent_lasts_until_the_next_leader() {
    let disk = killed_disk().await;
    disk.power_loss();
    for list in ["/log/list.a", "/log/list.b"] {
        disk.delete(list.as_ref()).unwrap();
    }
    let (mut store, mut doubt) = open_in_doubt(&disk);
    store.blocking_append((0..9).map(|index| entry(1, index))).await.unwrap();
    assert!(!doubt.is_over());
    store.blocking_append([entry(2, 9)]).await.unwrap();
    assert!(doubt.wait().await);
}

#[tokio::test]
async fn member_that_lost_an_entry_elects_no_leader_without_it() {
    let (cluster, disks) = (Cluster::default(), [1, 2, 3].map(new_disk));
    let start = async |id: u64, start| {
        let disk = Arc::new(disks[id as usize - 1].clone());
        cluster.start(id, (disk, config()), start).await.unwrap()
    };
    let (_, _, third) =
        (start(1, Start::New).await, start(2, Start::New).await, start(3, Start::New).await);
    let founders = BTreeMap::from([1, 2, 3].map(|id| (id, BasicNode::default())));
    third.raft.initialize(founders).await.unwrap();
    cluster.add(0).await;
    cluster.stop(3).await.unwrap();
    let sum = cluster.add(7).await;
    for id in [1, 2] {
        cluster.stop(id).await.unwrap();
    }

    rot_tail(&disks[1]);
    let mut doubt = start(2, Start::Restart).await.doubt.unwrap();
    start(3, Start::Restart).await;
    let without = tokio::time::timeout(Duration::from_secs(2), cluster.add(0)).await;
    assert!(without.is_err(), "a leader was elected, with the sum {without:?}");

    start(1, Start::Restart).await;
    assert_eq!(cluster.add(0).await, sum);
    assert!(doubt.wait().await);
}

#[tokio::test]
async fn member_that_boots_on_an_old_disk_catches_up_before_it_votes() {
    let disk = killed_disk().await;
    let old = disk.fork();
    open_sound(&disk, Start::Restart).blocking_append([entry(1, 3)]).await.unwrap();
    old.power_loss();
    let opened = LogStore::<Types>::open(Arc::new(old.clone()), config(), Start::Restart);
    let (Opened::Sound(mut store) | Opened::InDoubt(mut store, _)) = opened.unwrap();
    // This host takes its settings from the gate, and then never asks it.
    _ = store.gate().settings(openraft::Config::default());
    for _ in 0..2 {
        assert!(store.save_vote(&Vote::new(2, 3)).await.is_err(), "it votes on an old disk");
        assert!(store.save_vote(&Vote::new_committed(2, 3)).await.is_err());
        assert!(store.blocking_append([entry(1, 3)]).await.is_err());
        crate::sit_out(&old, &store.gate());
    }
}

#[tokio::test]
async fn host_without_a_gate_fails_at_its_first_start() {
    let opened = LogStore::<Types>::open(Arc::new(new_disk(1)), config(), Start::New);
    let Ok(Opened::Sound(mut store)) = opened else { panic!("a new store is sound") };
    store.save_vote(&Vote::new(1, 1)).await.unwrap_err();
    store.blocking_append([entry(1, 0)]).await.unwrap_err();
    let raft = Raft::new(1, Arc::default(), Cluster::default(), store, Machine::default()).await;
    let refusal = raft.map(drop).unwrap_err().to_string();
    assert!(refusal.contains("Gate::settings"), "{refusal}");
}

/// Such a log still takes saves.
#[tokio::test]
async fn doubt_outlasts_an_append_that_a_full_shared_log_refuses() {
    crate::place::SHARES_LOG.set(true);
    let disk = killed_disk().await;
    let tail = Log::inspect(Arc::new(disk.clone()), crate::place::entries_dir()).unwrap().tail;
    disk.truncate(&tail.unwrap().path, 12 << 10).unwrap();
    disk.set_capacity(Some(disk.used_bytes() + (32 << 10)));
    let (mut store, doubt) = open_in_doubt(&disk);
    assert!(store.health().is_stalled());
    let next = store.get_log_state().await.unwrap().last_log_id.map_or(0, |it| it.index + 1);
    store.blocking_append((next..50).map(|index| entry(2, index))).await.unwrap_err();
    store.save_vote(&Vote::new_committed(1, 1)).await.unwrap();
    assert!(!doubt.is_over());
    drop(store);
    disk.set_capacity(None);
    open_in_doubt(&disk);
}
