//! Members that join, or replace one whose disk is lost, after the log has been compacted.

use raft::eraftpb::ConfChangeType::{AddLearnerNode, AddNode, RemoveNode};
use tidemark_log::FaultDisk;
use tidemark_log_raft_rs::Start;

use crate::cluster::{Cluster, Machine};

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
