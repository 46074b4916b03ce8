//! Members whose disks have gone back in time, which nothing on their machines shows.

use tidemark_log::{Disk, FaultDisk};
use tidemark_log_raft_rs::Start;

use crate::cluster::{Cluster, settings, try_open};

/// Member 0 leads, and all are confirmed. The disk is a snapshot of member 1's.
fn running() -> (Cluster, FaultDisk) {
    let mut cluster = Cluster::new(1);
    cluster.elect(0);
    cluster.wait();
    assert!(cluster.members.iter().all(|member| member.node.is_confirmed()));
    let snapshot = cluster.members[1].disk.fork();
    (cluster, snapshot)
}

fn boot_on(cluster: &mut Cluster, member: usize, snapshot: FaultDisk) {
    cluster.members[member].disk = snapshot;
    cluster.restart(member, Start::Restart, FaultDisk::power_loss);
}

fn assert_heals(cluster: &mut Cluster) {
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
    let mut cluster = Cluster::new(1);
    cluster.members[2].cut_off = true;
    cluster.elect(0);
    cluster.write(0, b"sold");
    (0..2).for_each(|member| cluster.restart(member, Start::Restart, FaultDisk::power_loss));
    assert_eq!(cluster.wait(), None);
    for (number, member) in cluster.members[..2].iter_mut().enumerate() {
        member.disk = member.disk.fork();
        member.disk.crash();
        member.node =
            try_open(&member.disk, settings(number).vouch_for_disk(), Start::Restart).unwrap();
    }
    cluster.wait().unwrap();
    assert_eq!(cluster.members[1].state, b"sold");
}
