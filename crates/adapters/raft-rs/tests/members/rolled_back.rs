//! Members whose disks have gone back in time, which nothing on their machines shows.

use raft::StateRole;
use raft::eraftpb::ConfChangeType::{AddLearnerNode, AddNode, RemoveNode};
use raft::eraftpb::{ConfChange, MessageType};
use tidemark_log::{Disk, FaultDisk};
use tidemark_log_raft_rs::{Awaited, Start};

use crate::cluster::{Cluster, new_disk, settings, try_open};

/// Member 0 leads, and all are confirmed. The disk is a snapshot of member 1's.
pub fn running() -> (Cluster, FaultDisk) {
    let mut cluster = Cluster::new(1);
    cluster.elect(0);
    cluster.wait();
    assert!(cluster.members.iter().all(|member| member.node.is_confirmed()));
    let snapshot = cluster.members[1].disk.fork();
    (cluster, snapshot)
}

pub fn boot_on(cluster: &mut Cluster, member: usize, snapshot: FaultDisk) {
    cluster.members[member].disk = snapshot;
    cluster.restart(member, Start::Restart, FaultDisk::power_loss);
}

pub fn assert_heals(cluster: &mut Cluster) {
    cluster.members.iter_mut().for_each(|member| member.cut_off = false);
    cluster.wait().unwrap();
    cluster.assert_nothing_is_lost();
    assert_eq!(cluster.members[0].state, b"sold");
    assert!(cluster.members.iter().all(|member| member.node.is_confirmed()));
}

#[test]
fn old_or_emptied_member_elects_no_leader_without_what_it_forgot() {
    for is_emptied in [false, true] {
        let (mut cluster, snapshot) = running();
        cluster.members[2].cut_off = true;
        cluster.write(0, b"sold");
        cluster.members[0].cut_off = true;
        cluster.members[2].cut_off = false;
        boot_on(&mut cluster, 1, snapshot);
        if is_emptied {
            cluster.restart(1, Start::New, |disk| disk.remove_all("/log".as_ref()).unwrap());
        }
        assert_eq!(cluster.wait(), None);
        cluster.restart(1, Start::Restart, |_| {});
        assert_eq!(cluster.wait(), None);
        assert_heals(&mut cluster);
    }
}

#[test]
fn deposed_leader_commits_nothing_with_a_member_that_forgot_its_successor() {
    let (mut cluster, snapshot) = running();
    cluster.members[0].cut_off = true;
    cluster.elect(2);
    cluster.write(2, b"sold");
    cluster.members[2].cut_off = true;
    cluster.members[0].cut_off = false;
    boot_on(&mut cluster, 1, snapshot);
    cluster.write(0, b"sold again");
    cluster.wait();
    assert_eq!(cluster.members[0].state, b"");
    assert_heals(&mut cluster);
}

#[test]
fn member_applies_no_replaced_entry_that_a_rollback_brought_back() {
    let (mut cluster, _) = running();
    cluster.members[0].cut_off = true;
    (0..3).for_each(|_| cluster.write(0, b"never committed"));
    let snapshot = cluster.members[0].disk.fork();
    cluster.elect(2);
    cluster.write(2, b"sold");
    assert_heals(&mut cluster);
    boot_on(&mut cluster, 0, snapshot);
    assert_heals(&mut cluster);
}

#[test]
fn bare_majority_founds_a_cluster_and_serves_after_a_reboot_once_it_is_vouched_for() {
    let vouch_after_waiting = |cluster: &mut Cluster| {
        assert_eq!(cluster.wait(), None);
        for (number, member) in cluster.members[..2].iter_mut().enumerate() {
            member.disk = member.disk.fork();
            member.disk.crash();
            member.node =
                try_open(&member.disk, settings(number).vouch_for_disk(), Start::Restart).unwrap();
        }
    };
    let mut cluster = Cluster::new(1);
    cluster.members[2].cut_off = true;
    vouch_after_waiting(&mut cluster);
    cluster.elect(0);
    cluster.write(0, b"sold");
    (0..2).for_each(|member| cluster.restart(member, Start::Restart, FaultDisk::power_loss));
    vouch_after_waiting(&mut cluster);
    cluster.wait().unwrap();
    assert_eq!(cluster.members[1].state, b"sold");
}

/// Delivers what has been sent, and then takes all that this causes, without delivering it.
fn one_hop(cluster: &mut Cluster) {
    let mut sent = Vec::new();
    loop {
        cluster.turn();
        sent.append(&mut cluster.network);
        if !cluster.members.iter().any(|member| member.node.is_persisting()) {
            return cluster.network = sent;
        }
    }
}

/// Member 0 leads five confirmed voters.
fn five() -> Cluster {
    let (mut cluster, _) = running();
    for member in [3, 4] {
        cluster.start_new_member(member as u64 + 100);
        cluster.change_members(0, AddNode, member);
        cluster.wait();
    }
    cluster
}

/// Member 1 campaigns, and its requests have yet to be delivered.
fn hand_over(cluster: &mut Cluster) {
    cluster.node(0).raw_mut().transfer_leader(2);
    while !cluster.network.iter().any(|it| it.get_msg_type() == MessageType::MsgRequestVote) {
        one_hop(cluster);
    }
}

#[test]
fn old_member_elects_nobody_with_one_that_has_missed_the_commit_of_a_promotion() {
    let (mut cluster, _) = running();
    cluster.change_members(0, AddLearnerNode, 2);
    let promotion = ConfChange { node_id: 3, ..ConfChange::default() };
    cluster.node(0).raw_mut().propose_conf_change(Vec::new(), promotion).unwrap();
    while cluster.members[0].position.get_conf_state().voters.len() < 3 {
        one_hop(&mut cluster);
    }
    cluster.reach_only(&[0, 2]);
    cluster.run_until_idle();
    let snapshot = cluster.members[0].disk.fork();
    cluster.write(0, b"sold");
    cluster.reach_only(&[0, 1]);
    boot_on(&mut cluster, 0, snapshot);
    cluster.restart(1, Start::Restart, |_| {});
    assert_eq!(cluster.wait(), None);
    assert_heals(&mut cluster);
}

#[test]
fn old_sole_voter_waits_for_the_voters_that_its_learners_have_become() {
    let (mut cluster, _) = running();
    cluster.change_members(0, RemoveNode, 2);
    cluster.members.pop();
    cluster.change_members(0, AddLearnerNode, 1);
    cluster.restart(0, Start::Restart, FaultDisk::power_loss);
    assert_eq!(cluster.wait(), None);
    cluster.vouch_for(0);
    assert_eq!(cluster.wait(), Some(0));
    let snapshot = cluster.members[0].disk.fork();
    cluster.change_members(0, AddNode, 1);
    cluster.write(0, b"sold");
    cluster.reach_only(&[0]);
    boot_on(&mut cluster, 0, snapshot);
    assert_eq!(cluster.wait(), None);
    assert_heals(&mut cluster);
}

#[test]
fn vote_does_not_outlive_the_rollback_of_its_disk() {
    let mut cluster = five();
    let snapshot = cluster.members[2].disk.fork();
    hand_over(&mut cluster);
    let late: Vec<_> = cluster.network.iter().filter(|it| it.to == 4).cloned().collect();
    cluster.reach_only(&[1, 2]);
    one_hop(&mut cluster);
    let duplicate = cluster.network.clone();
    cluster.run_until_idle();
    boot_on(&mut cluster, 2, snapshot);
    cluster.reach_only(&[1, 3]);
    cluster.network = late;
    cluster.run_until_idle();
    for vote in duplicate {
        cluster.node(1).step(vote).unwrap();
    }
    assert_eq!(cluster.node(3).raft.vote, 2);
    assert_eq!(cluster.node(1).raft.state, StateRole::Candidate);
}

#[test]
fn old_member_does_not_lead_a_term_twice() {
    let mut cluster = five();
    let snapshot = cluster.members[1].disk.fork();
    hand_over(&mut cluster);
    while cluster.node(1).raft.state != StateRole::Leader {
        one_hop(&mut cluster);
    }
    let term = cluster.node(1).raft.term;
    cluster.reach_only(&[1, 4]);
    cluster.write(1, b"never committed");
    boot_on(&mut cluster, 1, snapshot);
    cluster.reach_only(&[0, 1, 2, 3]);
    cluster.run_until_idle();
    cluster.node(1).campaign().unwrap();
    cluster.run_until_idle();
    cluster.elect(1);
    assert!(cluster.node(1).raft.term > term);
}

#[test]
fn old_sole_voter_waits_while_a_restarted_learner_has_what_it_forgot() {
    for is_later_term in [false, true] {
        let (mut cluster, _) = running();
        cluster.change_members(0, RemoveNode, 2);
        cluster.members.pop();
        cluster.change_members(0, AddLearnerNode, 1);
        let snapshot = cluster.members[0].disk.fork();
        if is_later_term {
            cluster.restart(0, Start::Restart, |_| {});
            cluster.wait().unwrap();
        }
        cluster.write(0, b"sold");
        cluster.restart(1, Start::Restart, |_| {});
        boot_on(&mut cluster, 0, snapshot);
        assert_eq!(cluster.wait(), None);
    }
}

#[test]
fn recount_takes_no_answer_from_a_later_start() {
    let (mut cluster, snapshot) = running();
    cluster.restart(0, Start::Restart, FaultDisk::power_loss);
    cluster.run_until_idle();
    cluster.node(0).campaign().unwrap();
    while !cluster.network.iter().any(|it| it.context.ends_with(b"recount")) {
        one_hop(&mut cluster);
    }
    let late: Vec<_> = cluster.network.extract_if(.., |it| it.to == 2).collect();
    cluster.run_until_idle();
    boot_on(&mut cluster, 1, snapshot);
    cluster.network = late;
    cluster.run_until_idle();
    assert_eq!(cluster.node(1).raft.vote, 1);
    assert_eq!(cluster.node(0).raft.state, StateRole::Candidate);
}

#[test]
fn old_copy_of_a_sole_voter_that_starts_as_moved_waits_for_what_its_learner_has() {
    let (mut cluster, _) = running();
    cluster.change_members(0, RemoveNode, 2);
    cluster.members.pop();
    cluster.change_members(0, AddLearnerNode, 1);
    let copy = cluster.members[0].disk.fork();
    cluster.write(0, b"sold");
    cluster.restart(1, Start::Restart, |_| {});
    cluster.members[0].disk = copy;
    cluster.restart(0, Start::Moved, FaultDisk::power_loss);
    assert_eq!(cluster.wait(), None);
}

#[test]
fn emptied_member_elects_nobody_with_a_founder_that_has_no_entry() {
    let mut cluster = Cluster::new(1);
    cluster.node(0).campaign().unwrap();
    while cluster.node(0).raft.state != StateRole::Leader {
        one_hop(&mut cluster);
    }
    cluster.reach_only(&[0, 1]);
    cluster.write(0, b"sold");
    assert_eq!(cluster.members[0].state, b"sold");
    cluster.reach_only(&[1, 2]);
    cluster.restart(1, Start::New, |disk| disk.remove_all("/log".as_ref()).unwrap());
    assert_eq!(cluster.wait(), None);
    assert_heals(&mut cluster);
}

#[test]
fn bare_majority_of_new_founders_elects_a_leader_if_it_is_vouched_for() {
    let mut cluster = Cluster::new(1);
    cluster.members[2].cut_off = true;
    for (number, member) in cluster.members[..2].iter_mut().enumerate() {
        member.disk = new_disk(number as u64 + 100);
        member.node =
            try_open(&member.disk, settings(number).vouch_for_disk(), Start::New).unwrap();
    }
    cluster.elect(0);
}

#[test]
fn disk_from_before_any_other_member_sells_nothing_again() {
    let (mut cluster, _) = running();
    for member in [2, 1] {
        cluster.change_members(0, RemoveNode, member);
    }
    cluster.reach_only(&[0]);
    let snapshot = cluster.members[0].disk.fork();
    for member in [3, 4] {
        cluster.start_new_member(member as u64 + 100);
        cluster.change_members(0, AddNode, member);
        cluster.wait();
    }
    cluster.write(0, b"sold");
    cluster.reach_only(&[0]);
    boot_on(&mut cluster, 0, snapshot);
    assert_eq!(cluster.wait(), None);
    assert_eq!(cluster.node(0).awaited(), Some(Awaited::Vouch));
    cluster.reach_only(&[0, 3, 4]);
    cluster.wait().unwrap();
    assert_eq!(
        (&cluster.members[0].state[..], cluster.members[0].node.awaited()),
        (&b"sold"[..], None)
    );
}
