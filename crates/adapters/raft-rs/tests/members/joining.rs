//! Members that join, or replace one whose disk is lost, after the log has been compacted.

use protobuf::Message as _;
use raft::eraftpb::ConfChange;
use raft::eraftpb::ConfChangeType::{AddLearnerNode, AddNode, RemoveNode};
use tidemark_log::FaultDisk;
use tidemark_log_raft_rs::Start;

use crate::cluster::{Cluster, Machine, Work};

fn compacted_cluster(machine: Machine) -> Cluster {
    let mut cluster = Cluster::with(1, machine);
    cluster.elect(0);
    cluster.write(0, b"a");
    (0..3).for_each(|member| cluster.compact(member));
    cluster.write(0, b"b");
    cluster
}

#[test]
fn member_added_after_a_compaction_catches_up_in_its_role() {
    for role in [AddLearnerNode, AddNode] {
        let mut cluster = compacted_cluster(Machine::InMemory);
        cluster.start_new_member(9);
        cluster.change_members(0, role, 3);
        cluster.wait();
        cluster.assert_nothing_is_lost();

        // Its own snapshot is the one in which the leader named it early.
        cluster.restart(3, Start::Restart, FaultDisk::power_loss);
        cluster.wait();
        cluster.assert_nothing_is_lost();
        let expected = cluster.node(0).raft.prs().conf().clone();
        assert_eq!(*cluster.node(3).raft.prs().conf(), expected);
        assert_eq!(cluster.node(3).raft.promotable(), role == AddNode);
    }
}

#[test]
fn member_with_a_lost_disk_is_replaced_and_its_successor_can_lead() {
    for machine in [Machine::InMemory, Machine::PersistentAndLate] {
        let mut cluster = compacted_cluster(machine);
        cluster.members[2].cut_off = true;
        cluster.change_members(0, RemoveNode, 2);
        cluster.start_new_member(9);
        cluster.change_members(0, AddLearnerNode, 3);
        cluster.wait();
        cluster.change_members(0, AddNode, 3);
        cluster.node(0).raw_mut().transfer_leader(4);
        assert_eq!(cluster.wait(), Some(3));

        cluster.members[0].cut_off = true;
        cluster.write(3, b"c");
        assert_eq!(cluster.members[3].state, b"abc");
    }
}

/// raft-rs 0.7 leaves a leader in office after it has applied its own removal. It then panics as soon
/// as one more of its entries is persisted or committed.
#[test]
fn leader_is_removed_while_it_takes_writes() {
    let mut cluster = compacted_cluster(Machine::InMemory);
    let mut removal = raft::eraftpb::ConfChange { node_id: 1, ..Default::default() };
    removal.set_change_type(RemoveNode);
    cluster.node(0).raw_mut().propose_conf_change(Vec::new(), removal).unwrap();
    while cluster.node(0).raft.prs().get(1).is_some() {
        _ = cluster.node(0).raw_mut().propose(Vec::new(), b"c".into());
        cluster.turn();
    }
    cluster.run_until_idle();
    assert!(matches!(cluster.wait(), Some(1 | 2)), "the removed member still leads");
}

/// A sole voter wins at once, and raft-rs asserts that all of a new leader's log is persisted.
#[test]
fn member_that_is_left_as_the_sole_voter_campaigns_while_it_persists() {
    let mut cluster = compacted_cluster(Machine::InMemory);
    cluster.members[2].cut_off = true;
    cluster.change_members(0, RemoveNode, 2);
    cluster.change_members(0, RemoveNode, 0);
    cluster.members[0].cut_off = true;
    // An append of the old leader that was still on its way.
    let (term, index) = (cluster.node(1).raft.term, cluster.node(1).raft.raft_log.last_index());
    let mut append = raft::eraftpb::Message { from: 1, to: 2, term, index, ..Default::default() };
    append.set_msg_type(raft::eraftpb::MessageType::MsgAppend);
    append.log_term = term;
    append.entries.push(raft::eraftpb::Entry { term, index: index + 1, ..Default::default() });
    cluster.node(1).step(append).unwrap();
    cluster.node(1).campaign().unwrap();
    assert_eq!(cluster.wait(), Some(1));
}

/// raft-rs lets a member that is no voter campaign, and panics if it wins.
#[test]
fn member_that_was_removed_does_not_campaign() {
    let mut cluster = compacted_cluster(Machine::InMemory);
    cluster.change_members(0, RemoveNode, 0);
    cluster.restart(0, Start::Restart, |_| {});
    cluster.run_until_idle();
    cluster.node(0).campaign().unwrap();
    assert_eq!(cluster.node(0).raft.state, raft::StateRole::Follower);
    assert!(matches!(cluster.wait(), Some(1 | 2)));
}

/// The leader's host applies its own removal late, and serves a read before it polls again.
#[test]
fn removed_leader_answers_no_stale_read() {
    for borrows_again in [false, true] {
        let mut cluster = Cluster::with(1, Machine::PersistentAndLate);
        cluster.elect(0);
        cluster.change_members(0, RemoveNode, 2);
        cluster.members[0].paused = true;
        cluster.change_members(0, RemoveNode, 0);
        cluster.members[0].cut_off = true;
        cluster.members[2].cut_off = true;
        cluster.elect(1);
        cluster.write(1, b"new");
        let acknowledged = cluster.members[1].position.index;
        let Some(Work::Apply(entry)) = cluster.members[0].backlog.pop_front() else { panic!() };
        let mut change = ConfChange::default();
        change.merge_from_bytes(&entry.data).unwrap();
        let node = cluster.node(0);
        let mut raw = node.raw_mut();
        raw.apply_conf_change(&change).unwrap();
        if borrows_again {
            raw = node.raw_mut();
        }
        raw.read_index(b"read".to_vec());
        node.applied_to(entry.index);
        while let Some(output) = node.poll().unwrap() {
            for read in output.read_states {
                assert!(
                    read.index >= acknowledged,
                    "a read at {} misses {acknowledged}",
                    read.index
                );
            }
        }
    }
}
