//! A member that boots on an old copy of its disk, behind its gate.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use openraft::entry::RaftEntry;
use openraft::raft::AppendEntriesRequest;
use openraft::storage::{RaftLogStorage, RaftLogStorageExt};
use openraft::{BasicNode, ChangeMembers, LogId, Membership, Vote};
use tidemark_log::{Disk, FaultDisk};
use tidemark_log_openraft::{Awaited, LogStore, Start, Testimony};
use tokio::time::timeout;

use crate::doubt::rot_tail;
use crate::host::{Cluster, Member};
use crate::{Entry, Types, config, new_disk, open_sound, sit_out};

pub struct Machines {
    pub cluster: Cluster,
    pub disks: BTreeMap<u64, FaultDisk>,
}

impl Machines {
    pub async fn found(count: u64) -> Self {
        let disks = (1..=count).map(|id| (id, new_disk(id))).collect();
        let machines = Self { cluster: Cluster::default(), disks };
        let mut rafts = Vec::new();
        for id in 1..=count {
            rafts.push(machines.start(id, Start::New).await.raft);
        }
        let founders: BTreeMap<_, _> = (1..=count).map(|id| (id, BasicNode::default())).collect();
        rafts[0].initialize(founders).await.unwrap();
        machines.cluster.add(0).await;
        for raft in rafts {
            raft.wait(None).applied_index_at_least(Some(2), "the first write").await.unwrap();
        }
        machines
    }

    pub async fn start(&self, id: u64, start: Start) -> Member {
        let member = self.start_without_waiting(id, start).await;
        sit_out(&self.disks[&id], &member.gate);
        member
    }

    pub async fn start_without_waiting(&self, id: u64, start: Start) -> Member {
        self.cluster.start(id, (Arc::new(self.disks[&id].clone()), config()), start).await.unwrap()
    }

    pub async fn power_off(&self, ids: &[u64]) {
        for id in ids {
            self.cluster.stop(*id).await.unwrap();
            self.disks[id].power_loss();
        }
    }

    pub async fn assert_takes_no_write(&self) {
        let sum = timeout(Duration::from_secs(2), self.cluster.add(0)).await;
        assert!(sum.is_err(), "a leader was elected, with the sum {sum:?}");
    }
}

pub async fn until(mut condition: impl FnMut() -> bool) {
    let wait = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(Duration::from_secs(60), wait).await.expect("it has waited in vain");
}

#[tokio::test]
async fn old_disk_elects_nobody_without_the_last_holder_even_after_a_restart() {
    let mut machines = Machines::found(3).await;
    machines.cluster.stop(3).await.unwrap();
    let old = machines.disks[&2].fork();
    let sum = machines.cluster.add(7).await;
    machines.power_off(&[1, 2]).await;
    old.power_loss();
    machines.disks.insert(2, old);

    machines.start(2, Start::Restart).await;
    machines.cluster.stop(2).await.unwrap();
    machines.start(2, Start::Restart).await;
    machines.start(3, Start::Restart).await;
    machines.assert_takes_no_write().await;
    machines.start(1, Start::Restart).await;
    assert_eq!(machines.cluster.add(0).await, sum);
}

#[tokio::test]
async fn commit_without_a_rebooted_member_confirms_it_while_another_is_down() {
    let machines = Machines::found(5).await;
    machines.power_off(&[4, 5]).await;
    let gate = machines.start(4, Start::Restart).await.gate;
    assert!(!gate.is_open());
    while !gate.is_open() {
        machines.cluster.add(1).await;
    }
}

#[tokio::test]
async fn rebooted_majority_serves_once_the_operator_vouches_for_it() {
    let machines = Machines::found(3).await;
    machines.power_off(&[1, 2, 3]).await;
    for id in [1, 2] {
        machines.start(id, Start::Restart).await.gate.vouch_for_disk();
    }
    machines.cluster.add(0).await;
}

#[tokio::test]
async fn rebooted_members_wait_for_a_longer_log_that_is_in_doubt_until_they_are_vouched_for() {
    let machines = Machines::found(3).await;
    machines.power_off(&[1, 2, 3]).await;
    let mut store = open_sound(&machines.disks[&1], Start::Restart);
    let last = store.get_log_state().await.unwrap().last_log_id.unwrap();
    let unsent = (1..10).map(|it| Entry::new_blank(LogId::new(last.leader_id, last.index + it)));
    store.blocking_append(unsent).await.unwrap();
    drop(store);
    rot_tail(&machines.disks[&1]);
    machines.start(1, Start::Restart).await;
    let others = [machines.start(2, Start::Restart).await, machines.start(3, Start::Restart).await];
    machines.assert_takes_no_write().await;
    for member in others {
        member.gate.vouch_for_disk();
    }
    timeout(Duration::from_secs(60), machines.cluster.add(0)).await.expect("nobody is elected");
}

#[tokio::test]
async fn old_disk_elects_nobody_while_the_last_holder_is_in_doubt() {
    let mut machines = Machines::found(3).await;
    machines.cluster.stop(3).await.unwrap();
    let old = machines.disks[&2].fork();
    machines.cluster.add(7).await;
    machines.power_off(&[1, 2]).await;
    rot_tail(&machines.disks[&1]);
    old.power_loss();
    machines.disks.insert(2, old);
    for id in 1..=3 {
        machines.start(id, Start::Restart).await;
    }
    machines.assert_takes_no_write().await;
}

#[tokio::test]
async fn doubt_of_unknown_extent_holds_up_no_rebooted_member_beside_a_leader() {
    let machines = Machines::found(5).await;
    let leader = *machines.cluster.leader().await.node_id();
    let [damaged, rebooted] = [1, 2].map(|it| (leader + it - 1) % 5 + 1);
    machines.power_off(&[damaged, rebooted]).await;
    for list in ["/log/list.a", "/log/list.b"] {
        machines.disks[&damaged].delete(list.as_ref()).unwrap();
    }
    assert!(machines.start(damaged, Start::Restart).await.doubt.is_some());
    let gate = machines.start(rebooted, Start::Restart).await.gate;
    until(|| gate.is_open()).await;
}

#[tokio::test]
async fn restarted_majority_serves_without_the_operator() {
    let machines = Machines::found(3).await;
    machines.power_off(&[3]).await;
    for id in [1, 2] {
        machines.cluster.stop(id).await.unwrap();
        machines.disks[&id].crash();
        machines.start(id, Start::Restart).await;
    }
    timeout(Duration::from_secs(60), machines.cluster.add(0)).await.expect("nobody is elected");
}

#[tokio::test]
async fn rebooted_member_stays_unconfirmed_under_another_path() {
    let machines = Machines::found(3).await;
    machines.power_off(&[1, 2]).await;
    let (disk, mut config) = (Arc::new(machines.disks[&2].clone()), config());
    drop(LogStore::<Types>::open(disk.clone(), config.clone(), Start::Restart).unwrap());
    disk.rename(&std::mem::replace(&mut config.dir, "/other".into()), &config.dir).unwrap();
    let member = machines.cluster.start(2, (disk, config), Start::Restart).await.unwrap();
    sit_out(&machines.disks[&2], &member.gate);
    machines.assert_takes_no_write().await;
}

/// Member 9 has just removed itself, and may still count on what member 2 has forgotten.
#[tokio::test]
async fn rebooted_member_is_confirmed_only_once_a_leaving_leader_can_commit_nothing() {
    let machines = Machines::found(3).await;
    let (vote, mut members) = (Vote::new_committed(1000, 9), Vec::new());
    for id in 1..=3 {
        machines.cluster.stop(id).await.unwrap();
        machines.disks[&id].crash();
        open_sound(&machines.disks[&id], Start::Restart).save_vote(&vote).await.unwrap();
    }
    machines.disks[&2].power_loss();
    for id in [1, 3, 2] {
        members.push(machines.start(id, Start::Restart).await);
    }
    // Its heartbeats keep the others from campaigning.
    for _ in 0..50 {
        let is_open = members[2].gate.is_open();
        for member in &members[..2] {
            let request = AppendEntriesRequest {
                vote,
                prev_log_id: None,
                entries: vec![],
                leader_commit: None,
            };
            let is_followed = member.raft.append_entries(request).await.unwrap().is_ok();
            assert!(!(is_open && is_followed), "the gate has opened beside that leader");
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    while !members[2].gate.is_open() {
        machines.cluster.add(0).await;
    }
}

#[tokio::test]
async fn rebooted_sole_voter_waits_for_the_operator_and_not_for_its_learner() {
    let mut machines = Machines::found(1).await;
    machines.disks.insert(2, new_disk(2));
    let learner = machines.start(2, Start::New).await.raft;
    machines.cluster.change(ChangeMembers::AddNodes([(2, BasicNode::default())].into())).await;
    let old = machines.disks[&1].fork();
    let sale = machines.cluster.leader().await.client_write(7).await.unwrap().log_id;
    learner.wait(None).applied_index_at_least(Some(sale.index), "the sale").await.unwrap();
    machines.power_off(&[1]).await;
    old.power_loss();
    let latest = machines.disks.insert(1, old).unwrap();
    machines.start(1, Start::Restart).await;
    machines.assert_takes_no_write().await;

    machines.power_off(&[1]).await;
    machines.disks.insert(1, latest);
    let gate = machines.start(1, Start::Restart).await.gate;
    until(|| gate.awaited() == Some(Awaited::Vouch)).await;
    machines.cluster.stop(2).await.unwrap();
    gate.vouch_for_disk();
    assert_eq!(machines.cluster.add(0).await, 7);
}

#[tokio::test]
async fn disk_from_before_any_other_member_sells_nothing_again() {
    let mut machines = Machines::found(1).await;
    let old = machines.disks[&1].fork();
    for id in [2, 3] {
        machines.disks.insert(id, new_disk(id));
        machines.start(id, Start::New).await;
        machines
            .cluster
            .change(ChangeMembers::AddVoters([(id, BasicNode::default())].into()))
            .await;
    }
    machines.cluster.add(7).await;
    machines.power_off(&[1, 2, 3]).await;
    old.power_loss();
    machines.disks.insert(1, old);
    let gate = machines.start(1, Start::Restart).await.gate;
    machines.assert_takes_no_write().await;
    for id in [2, 3] {
        machines.start(id, Start::Restart).await.gate.vouch_for_disk();
    }
    assert_eq!(machines.cluster.add(0).await, 7);
    until(|| gate.is_open()).await;
}

/// Member 9 has made members 1 and 2 the voters, and has left. Member 2 has yet to get an entry.
#[tokio::test]
async fn rebooted_member_is_confirmed_beside_a_voter_that_does_not_know_it_is_one() {
    let disks = [1, 2].map(|id| (id, new_disk(id))).into();
    let machines = Machines { cluster: Cluster::default(), disks };
    let mut store = open_sound(&machines.disks[&1], Start::New);
    store.save_vote(&Vote::new_committed(5, 9)).await.unwrap();
    let voters = Membership::new_with_defaults(vec![[1, 2].into()], []);
    let change = Entry::new_membership(openraft::testing::log_id::<Types>(5, 9, 0), voters);
    store.blocking_append([change]).await.unwrap();
    drop(store);
    machines.disks[&1].power_loss();
    machines.start(1, Start::Restart).await;
    machines.start(2, Start::New).await;
    timeout(Duration::from_secs(60), machines.cluster.add(0)).await.expect("nobody is elected");
}

#[tokio::test]
async fn leader_that_is_asked_for_a_later_term_does_not_vote_itself_out_of_work() {
    let machines = Machines::found(1).await;
    machines.cluster.stop(1).await.unwrap();
    machines.disks[&1].crash();
    let Member { raft, gate, .. } = machines.start(1, Start::Restart).await;
    machines.cluster.add(0).await;
    // Member 2 never starts, so the leader's lease runs out.
    let voter = ChangeMembers::AddVoters([(2, BasicNode::default())].into());
    _ = timeout(Duration::from_secs(1), raft.change_membership(voter, false)).await;
    let question = rmp_serde::to_vec_named(&BTreeMap::from([("term_min", 1000)])).unwrap();
    gate.testify(&raft, rmp_serde::from_slice(&question).unwrap()).await.unwrap();
    let state = raft.with_raft_state(|it| (it.server_state, it.vote_ref().committed));
    assert_ne!(state.await.unwrap(), (openraft::ServerState::Leader, false));
}

#[test]
fn testimony_of_the_first_gates_is_understood() {
    #[derive(Default, serde::Serialize)]
    struct First {
        vote: Option<()>,
        reached: Option<()>,
        members: openraft::type_config::alias::StoredMembershipOf<Types>,
    }
    let bytes = rmp_serde::to_vec_named(&First::default()).unwrap();
    rmp_serde::from_slice::<Testimony<Types>>(&bytes).unwrap();
}
