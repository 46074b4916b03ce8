//! The new cluster that an accepted loss begins, and the members of the old one.

use std::collections::BTreeMap;
use std::sync::Arc;

use openraft::raft::AppendEntriesRequest;
use openraft::storage::{RaftLogStorage, RaftStateMachine, Snapshot, SnapshotMeta};
use openraft::{BasicNode, ChangeMembers, Membership, RaftLogReader, Vote};
use tidemark_log::FaultDisk;
use tidemark_log_openraft::{Error, LogStore, Opened, Start, Verdict};

use crate::doubt::{killed_disk, rot_tail};
use crate::host::{Cluster, Raft};
use crate::machine::{Machine, Types};
use crate::{config, entry, new_disk, open, open_sound};

async fn accept_loss(disk: &FaultDisk, machine: &mut Machine) -> LogStore<Types> {
    let alone = Membership::new_with_defaults(vec![[2].into()], []);
    LogStore::accept_loss(2, Arc::new(disk.clone()), config(), alone, machine).await.unwrap()
}

/// The sum that member 2 shows once it leads alone.
async fn sum_alone(store: LogStore<Types>, machine: Machine) -> u64 {
    let raft = Raft::new(2, Arc::default(), Cluster::default(), store, machine).await.unwrap();
    raft.wait(None).current_leader(2, "leads").await.unwrap();
    let sum = raft.client_write(0).await.unwrap().data;
    raft.shutdown().await.unwrap();
    sum
}

#[tokio::test]
async fn new_cluster_grows_and_an_old_member_that_returns_stops_with_the_last_copy() {
    let (cluster, disks) = (Cluster::default(), [1, 2, 3].map(new_disk));
    let start = async |id: u64, start| {
        let disk = Arc::new(disks[id as usize - 1].clone());
        cluster.start(id, (disk, config()), start).await.unwrap().raft
    };
    start(1, Start::New).await;
    let founders = BTreeMap::from([1, 2].map(|id| (id, BasicNode::default())));
    start(2, Start::New).await.initialize(founders).await.unwrap();
    cluster.add(0).await;
    let sum = cluster.add(7).await;
    for id in [1, 2] {
        cluster.stop(id).await.unwrap();
    }
    rot_tail(&disks[1]);

    start(2, Start::AcceptLoss).await;
    assert_eq!(cluster.add(100).await, sum - 7 + 100);
    start(3, Start::New).await;
    cluster.change(ChangeMembers::AddNodes([(3, BasicNode::default())].into())).await;
    cluster.change(ChangeMembers::AddVoterIds([3].into())).await;

    let old = start(1, Start::Restart).await;
    let stop = loop {
        match old.with_raft_state(|_| ()).await {
            Ok(()) => tokio::time::sleep(std::time::Duration::from_millis(10)).await,
            Err(stop) => break stop,
        }
    };
    assert!(stop.to_string().contains("has been replaced"), "{stop}");
    assert_eq!(cluster.add(0).await, sum - 7 + 100);

    let (disk, mut machine) = (disks[0].fork(), Machine::default());
    disk.crash();
    let alone = Membership::new_with_defaults(vec![[1].into()], []);
    let store = LogStore::accept_loss(1, Arc::new(disk), config(), alone, &mut machine).await;
    let entries = store.unwrap().get_log_reader().await.try_get_log_entries(..).await.unwrap();
    assert!(entries.iter().any(|it| matches!(it.payload, openraft::EntryPayload::Normal(7))));
}

#[tokio::test]
async fn old_member_takes_nothing_from_the_new_leader_although_its_host_checks_nothing() {
    let mut seed = accept_loss(&killed_disk().await, &mut Machine::default()).await;
    let term = seed.get_log_state().await.unwrap().last_log_id.unwrap().leader_id.term + 300;
    let vote = Vote::new_committed(term, 2);
    for is_snapshot in [false, true] {
        let (cluster, disk) = (Cluster::default(), killed_disk().await);
        let started = cluster.start(3, (Arc::new(disk.clone()), config()), Start::Restart).await;
        let raft = started.unwrap().raft;
        let stop = if is_snapshot {
            let meta =
                SnapshotMeta { last_log_id: Some(entry(term, 60).log_id), ..Default::default() };
            raft.install_full_snapshot(vote, Snapshot { meta, snapshot: 0 })
                .await
                .unwrap_err()
                .to_string()
        } else {
            let (prev_log_id, entries) = (Some(entry(1, 1).log_id), vec![entry(term, 2)]);
            let request = AppendEntriesRequest { vote, prev_log_id, entries, leader_commit: None };
            raft.append_entries(request).await.unwrap_err().to_string()
        };
        assert!(stop.contains("has been replaced"), "{stop}");
        let disk = disk.fork();
        disk.power_loss();
        let disk = Arc::new(disk);
        let restarted = LogStore::<Types>::open_as(3, disk.clone(), config(), Start::Restart);
        assert!(matches!(restarted, Err(Error::Replaced)));

        let (alone, mut machine) =
            (Membership::new_with_defaults(vec![[3].into()], []), Machine::default());
        let mut store =
            LogStore::accept_loss(3, disk, config(), alone, &mut machine).await.unwrap();
        assert_eq!(*store.verdict(), Verdict::Clean);
        let entries = store.get_log_reader().await.try_get_log_entries(..).await.unwrap();
        let (_membership, kept) = entries.split_last().unwrap();
        assert_eq!(kept, [0, 1, 2].map(|it| entry(1, it)));
    }
}

#[tokio::test]
async fn new_cluster_begins_after_a_state_machine_that_is_ahead_of_the_log() {
    for applied in [2, 9] {
        let (disk, mut machine) = (killed_disk().await, Machine::default());
        rot_tail(&disk);
        let meta =
            SnapshotMeta { last_log_id: Some(entry(1, applied).log_id), ..Default::default() };
        machine.install_snapshot(&meta, 45).await.unwrap();
        assert_eq!(sum_alone(accept_loss(&disk, &mut machine).await, machine).await, 45);
    }
}

#[tokio::test]
async fn interrupted_acceptance_leaves_a_member_in_doubt_or_the_whole_new_cluster() {
    let disk = killed_disk().await;
    rot_tail(&disk);
    disk.record_forks(true);
    drop(accept_loss(&disk, &mut Machine::default()).await);
    let resume = async |disk: FaultDisk| {
        disk.power_loss();
        let is_whole = matches!(open(&disk, Start::Restart), Opened::Sound(_));
        if !is_whole {
            drop(accept_loss(&disk, &mut Machine::default()).await);
        }
        assert_eq!(sum_alone(open_sound(&disk, Start::Restart), Machine::default()).await, 1);
        is_whole
    };
    let outcomes = futures_util::future::join_all(disk.take_forks().into_iter().map(resume)).await;
    assert!(outcomes.contains(&true) && outcomes.contains(&false));
}

#[tokio::test]
async fn opening_to_accept_a_loss_names_the_call_for_that() {
    let disk = Arc::new(killed_disk().await);
    let refusal = LogStore::<Types>::open_as(2, disk, config(), Start::AcceptLoss).err().unwrap();
    assert!(refusal.to_string().contains("LogStore::accept_loss"), "{refusal}");
}

#[tokio::test]
async fn of_two_members_that_accept_a_loss_and_can_meet_at_most_one_takes_writes() {
    let (cluster, mut writers) = (Cluster::default(), 0);
    for id in [1, 2] {
        let disk = Arc::new(killed_disk().await);
        let raft = cluster.start(id, (disk, config()), Start::AcceptLoss).await.unwrap().raft;
        _ = raft.wait(None).current_leader(id, "leads").await;
        writers += u32::from(raft.client_write(7).await.is_ok());
    }
    assert!(writers < 2, "two clusters take writes");
}

#[tokio::test]
async fn member_that_restarts_right_after_it_accepts_a_loss_still_asks_the_old_members() {
    for has_rival in [false, true] {
        let (cluster, disk) = (Cluster::default(), killed_disk().await);
        if has_rival {
            let rival = (Arc::new(killed_disk().await) as _, config());
            cluster.start(1, rival, Start::AcceptLoss).await.unwrap();
            cluster.add(7).await;
        }
        drop(accept_loss(&disk, &mut Machine::default()).await);
        let started = cluster.start(2, (Arc::new(disk), config()), Start::Restart).await;
        let raft = started.unwrap().raft;
        _ = raft.wait(None).current_leader(2, "leads").await;
        assert_eq!(raft.client_write(7).await.is_ok(), !has_rival);
    }
}
