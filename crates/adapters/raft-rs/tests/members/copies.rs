//! A member whose disk has a copy on another machine. The two never run at the same time.

use std::time::Duration;

use raft::StateRole;
use raft::eraftpb::ConfChangeType::RemoveNode;
use tidemark_log::FaultDisk;
use tidemark_log_raft_rs::{Awaited, LEASE, SIT_OUT, Start};

use crate::cluster::{Cluster, open, open_without_waiting, pass};
use crate::place::SHARES_LOG;
use crate::rolled_back::{assert_heals, running};

/// Member 1 goes to the machine `next`, and sits out there if it says so. Returns the machine that it has left.
fn switch(cluster: &mut Cluster, next: FaultDisk, start: Start) -> FaultDisk {
    let left = std::mem::replace(&mut cluster.members[1].disk, next).fork();
    cluster.restart_by(1, |_| {}, |disk, it| open_without_waiting(disk, it, start));
    if let Some(Awaited::Lease { left: time }) = cluster.node(1).awaited() {
        pass(&left, time);
        pass(&cluster.members[1].disk, time);
    }
    left
}

/// Another machine, with a copy of member 1's volume.
fn clone_volume(cluster: &Cluster) -> FaultDisk {
    let clone = cluster.members[1].disk.fork();
    clone.power_loss();
    clone
}

#[test]
fn copy_that_was_left_behind_elects_no_leader_without_what_the_other_acknowledged() {
    for (start, is_undone) in [(Start::Moved, false), (Start::Restart, false), (Start::Moved, true)]
    {
        let (mut cluster, _) = running();
        let clone = clone_volume(&cluster);
        let mut left = switch(&mut cluster, clone, start);
        cluster.wait().unwrap();
        if is_undone {
            left = switch(&mut cluster, left, Start::Restart);
            cluster.wait().unwrap();
        }
        cluster.reach_only(&[0, 1]);
        cluster.write(0, b"sold");
        assert_eq!(cluster.members[0].state, b"sold");
        cluster.reach_only(&[1, 2]);
        switch(&mut cluster, left, Start::Restart);
        for _ in 0..2 {
            cluster.restart(2, Start::Restart, |_| {});
            assert_eq!(cluster.wait(), None);
            cluster.restart(1, Start::Restart, |_| {});
        }
        assert_heals(&mut cluster);
    }
}

#[test]
fn copy_acknowledges_nothing_while_its_original_may_have_a_lease() {
    let (mut cluster, _) = running();
    cluster.members[1].disk = clone_volume(&cluster);
    for _ in 0..2 {
        // A second start on that machine finds a lease of its own.
        cluster.restart_by(
            1,
            |_| {},
            |disk, it| open_without_waiting(disk, it.vouch_for_disk(), Start::Restart),
        );
        pass(&cluster.members[1].disk, LEASE);
        cluster.wait();
    }
    cluster.reach_only(&[0, 1]);
    cluster.write(0, b"sold");
    cluster.wait();
    assert_eq!(cluster.members[0].state, b"");
    pass(&cluster.members[1].disk, SIT_OUT.saturating_sub(LEASE));
    cluster.wait();
    assert_eq!(cluster.members[0].state, b"sold");
}

#[test]
fn original_of_a_sole_voter_waits_for_the_operator() {
    let (mut cluster, _) = running();
    for member in [2, 0] {
        cluster.change_members(0, RemoveNode, member);
    }
    cluster.reach_only(&[1]);
    let clone = clone_volume(&cluster);
    let original = switch(&mut cluster, clone, Start::Moved);
    cluster.vouch_for(1);
    assert_eq!(cluster.wait(), Some(1));
    cluster.write(1, b"sold");
    switch(&mut cluster, original, Start::Restart);
    assert_eq!(cluster.wait(), None);
}

#[test]
fn bare_majority_serves_at_once_after_a_stop_within_the_lease() {
    let (mut cluster, _) = running();
    cluster.reach_only(&[0, 1]);
    for member in [0, 1] {
        cluster.restart(member, Start::Restart, |disk| pass(disk, LEASE));
    }
    assert!(cluster.wait().is_some());
}

#[test]
fn member_that_wakes_from_a_long_pause_stops_and_then_sits_out() {
    for (shares_log, has_restarted) in [(false, false), (false, true), (true, false), (true, true)]
    {
        SHARES_LOG.set(shares_log);
        let (mut cluster, _) = running();
        if has_restarted {
            cluster.restart(1, Start::Restart, |_| {});
        }
        pass(&cluster.members[1].disk, SIT_OUT);
        let refusal = cluster.node(1).poll().unwrap_err().to_string();
        assert!(refusal.contains("was paused for 31s"), "{refusal}");
        cluster.restart_by(1, |_| {}, |disk, it| open_without_waiting(disk, it, Start::Restart));
        assert!(matches!(cluster.node(1).awaited(), Some(Awaited::Lease { .. })));
    }
}

#[test]
fn original_that_was_frozen_while_it_sat_out_elects_no_leader_without_what_its_copy_acknowledged() {
    for shares_log in [false, true] {
        SHARES_LOG.set(shares_log);
        let (mut cluster, _) = running();
        // The operator's word is true when it is given.
        cluster.restart_by(1, FaultDisk::power_loss, |disk, it| {
            open_without_waiting(disk, it.vouch_for_disk(), Start::Restart)
        });
        let (original, clone) = (cluster.members[1].disk.clone(), clone_volume(&cluster));
        let copy = open(&clone, 1, Start::Moved);
        let frozen = std::mem::replace(&mut cluster.members[1].node, copy);
        cluster.members[1].disk = clone;
        cluster.wait().unwrap();
        cluster.reach_only(&[0, 1]);
        cluster.write(0, b"sold");
        assert_eq!(cluster.members[0].state, b"sold");

        pass(&original, SIT_OUT + Duration::from_secs(1));
        (cluster.members[1].disk, cluster.members[1].node) = (original, frozen);
        cluster.members[1].state.clear();
        cluster.members[1].position.index = 0;
        cluster.reach_only(&[1, 2]);
        let failure = cluster.run_until_failure();
        let leads = |member: usize| cluster.members[member].node.raft.state == StateRole::Leader;
        assert!(!leads(1) && !leads(2), "a leader lacks the sale");
        assert!(failure.is_some_and(|it| it.1.to_string().contains("was paused for 32s")));
    }
}
