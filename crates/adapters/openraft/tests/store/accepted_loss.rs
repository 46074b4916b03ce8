//! The new cluster that an accepted loss begins, and the members of the old one.

use std::collections::BTreeMap;
use std::sync::Arc;

use openraft::async_runtime::WatchReceiver;
use openraft::raft::AppendEntriesRequest;
use openraft::storage::{RaftLogStorage, RaftStateMachine, Snapshot, SnapshotMeta};
use openraft::{BasicNode, ChangeMembers, Membership, RaftLogReader, Vote};
use tidemark_log::FaultDisk;
use tidemark_log_openraft::{Awaited, Error, LogStore, Opened, Start, Verdict};

use crate::doubt::{killed_disk, rot_tail};
use crate::host::{Cluster, Member, Raft};
use crate::machine::{Machine, Types};
use crate::old_disks::{Machines, until};
use crate::{config, entry, new_disk, open, open_sound};

async fn accept_loss(disk: &FaultDisk, machine: &mut Machine) -> LogStore<Types> {
    let alone = Membership::new_with_defaults(vec![[2].into()], []);
    LogStore::accept_loss(2, Arc::new(disk.clone()), config(), alone, machine).await.unwrap()
}

/// The sum that member 2 shows once it leads alone.
async fn sum_alone(store: LogStore<Types>, machine: Machine) -> u64 {
    let gate = store.gate();
    gate.fence([1, 3]);
    let settings = Arc::new(gate.settings(openraft::Config::default()));
    let raft = Raft::new(2, settings, Cluster::default(), store, machine).await.unwrap();
    gate.run(raft.clone(), |_, _, _| async { None }).await.unwrap();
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
        let member = cluster.start(id, (disk, config()), start).await.unwrap();
        member.gate.fence([1]);
        member.raft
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

/// Three members that have all stopped.
async fn stopped() -> Machines {
    let machines = Machines::found(3).await;
    for id in 1..=3 {
        machines.cluster.stop(id).await.unwrap();
        machines.disks[&id].crash();
    }
    machines
}

fn has_stopped(member: &Member) -> bool {
    member.raft.metrics().borrow_watched().running_state.is_err()
}

#[tokio::test]
async fn member_that_accepts_a_loss_waits_for_one_that_it_cannot_reach() {
    let machines = stopped().await;
    for start in [Start::AcceptLoss, Start::Restart, Start::AcceptLoss] {
        let gate = machines.start(2, start).await.gate;
        gate.fence([3]);
        gate.vouch_for_disk();
        machines.assert_takes_no_write().await;
        assert_eq!(gate.awaited(), Some(Awaited::OldMembers(vec![1])));
        machines.cluster.stop(2).await.unwrap();
        machines.disks[&2].crash();
    }
}

#[tokio::test]
async fn member_leads_once_the_last_old_member_has_stopped_for_good() {
    for start in [Start::Restart, Start::AcceptLoss] {
        let machines = stopped().await;
        let members = [machines.start(1, start).await, machines.start(2, Start::AcceptLoss).await];
        for member in &members {
            member.gate.fence([3]);
        }
        machines.cluster.add(7).await;
        let loser = members.iter().find(|it| !it.raft.is_leader()).unwrap();
        until(|| has_stopped(loser)).await;
        let (id, disk) =
            (*loser.raft.node_id(), Arc::new(machines.disks[loser.raft.node_id()].fork()));
        disk.power_loss();
        assert!(matches!(
            LogStore::<Types>::open_as(id, disk, config(), Start::Restart),
            Err(Error::Replaced)
        ));
    }
}

/// The operator has told each that the other is fenced.
#[tokio::test]
async fn member_stops_at_a_rival_that_serves_however_its_acceptance_was_interrupted() {
    for later_starts in [&[][..], &[Start::Restart], &[Start::AcceptLoss, Start::AcceptLoss]] {
        let machines = stopped().await;
        machines.start(1, Start::AcceptLoss).await.gate.fence(1..=3);
        machines.cluster.add(7).await;
        if !later_starts.is_empty() {
            drop(accept_loss(&machines.disks[&2], &mut Machine::default()).await);
        }
        for &start in if later_starts.is_empty() { &[Start::AcceptLoss] } else { later_starts } {
            let member = machines.start(2, start).await;
            member.gate.fence(1..=3);
            until(|| has_stopped(&member)).await;
            machines.disks[&2].crash();
        }
        assert_eq!(machines.cluster.add(0).await, 7);
    }
}
