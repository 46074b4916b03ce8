//! State machines that are persistent or apply later, and corruption in old entries.

use std::path::Path;

use raft::eraftpb::ConfChangeType::{AddLearnerNode, RemoveNode};
use raft::eraftpb::{Message, MessageType, Snapshot, SnapshotMetadata};
use tidemark_log::{Disk, FaultDisk};
use tidemark_log_raft_rs::{Error, Node, Result, Start};

use crate::cluster::{Cluster, Machine, rot_tail, settings, try_open};

fn cluster_with(data: &[u8]) -> Cluster {
    let mut cluster = Cluster::with(1, Machine::PersistentAndLate);
    cluster.elect(0);
    cluster.write(0, data);
    cluster
}

/// The harness checks that each entry directly follows the one before it, also across restarts.
#[test]
fn persistent_and_late_machines_apply_each_entry_once_through_faults() {
    for seed in 0..10 {
        let mut cluster = Cluster::with(seed, Machine::PersistentAndLate);
        let mut rng = fastrand::Rng::with_seed(seed);
        for _ in 0..300 {
            let member = rng.usize(..3);
            match rng.u32(..60) {
                0 => cluster.restart(member, Start::Restart, |_| {}),
                1 | 2 => cluster.restart(member, Start::Restart, FaultDisk::power_loss),
                3..6 => cluster.members[member].cut_off = rng.u8(..3) == 0,
                6..10 => cluster.node(member).campaign().unwrap(),
                10..14 => cluster.compact(member),
                14..24 => cluster.run_until_idle(),
                24..30 => cluster.node(member).tick(),
                30..36 => cluster.members[member].paused = rng.bool(),
                // Without a leader it is dropped.
                _ => _ = cluster.node(member).raw_mut().propose(Vec::new(), vec![rng.u8(..); 500]),
            }
            cluster.turn();
        }
        for member in &mut cluster.members {
            member.cut_off = false;
            member.paused = false;
        }
        cluster.wait().unwrap();
        cluster.assert_nothing_is_lost();
    }
}

#[test]
fn snapshot_waits_for_an_older_change_of_membership_to_be_applied() {
    let mut cluster = cluster_with(b"a");
    cluster.members[2].paused = true;
    cluster.change_members(0, AddLearnerNode, 7);
    cluster.members[2].cut_off = true;
    cluster.change_members(0, RemoveNode, 7);
    cluster.write(0, b"b");
    cluster.compact(0);
    cluster.members[2].cut_off = false;
    cluster.node(0).raw_mut().ping();
    // Turns and not `run_until_idle`, because the leader keeps offering the snapshot.
    while cluster.snapshots_sent == 0 {
        cluster.node(0).tick();
        cluster.turn();
    }
    cluster.members[2].paused = false;
    cluster.wait();
    cluster.assert_nothing_is_lost();
    assert!(cluster.node(2).raft.prs().conf().learners().is_empty());
}

#[test]
fn state_that_is_ahead_of_a_damaged_log_takes_its_place() {
    let mut cluster = Cluster::with(1, Machine::PersistentAndLate);
    cluster.elect(0);
    cluster.members[2].cut_off = true;
    cluster.write(0, b"sold");
    cluster.restart(1, Start::Restart, rot_tail);
    assert_eq!(cluster.node(1).doubt(), None);
    cluster.run_until_idle();

    // Without its state, the log has a gap at its start.
    let disk = cluster.members[1].disk.fork();
    disk.crash();
    let opened = try_open(&disk, settings(1), Start::Restart);
    assert!(matches!(opened, Err(Error::StateBehindLog { .. })));

    // It has no entry and no snapshot to send, so it has to ask its host for one.
    cluster.members[0].cut_off = true;
    cluster.members[2].cut_off = false;
    assert_eq!(cluster.wait(), Some(1));
    cluster.assert_nothing_is_lost();
}

#[test]
fn log_is_compacted_to_a_snapshot_that_was_taken_earlier() {
    let mut cluster = cluster_with(b"a");
    let mut snapshot = Snapshot { data: "a".into(), ..Snapshot::default() };
    snapshot.set_metadata(cluster.members[0].position.clone());
    cluster.write(0, b"b");
    cluster.node(0).compact_to(snapshot, 0).unwrap();
    assert_eq!(cluster.node(0).raft.raft_log.first_index(), 3);
    cluster.start_new_member(9);
    cluster.change_members(0, AddLearnerNode, 3);
    cluster.wait();
    cluster.assert_nothing_is_lost();
}

fn corrupt_oldest_segment(disk: &FaultDisk) {
    let dir = Path::new("/log");
    let oldest = disk.list(dir).unwrap().into_iter().find(|name| name.contains(".seg")).unwrap();
    // The first record starts here.
    disk.flip_bit(&dir.join(oldest), 12_288).unwrap();
}

fn assert_reports_damage(node: &mut Node) {
    let error = loop {
        match node.poll() {
            Ok(output) => assert!(output.is_some(), "the corruption went unnoticed"),
            Err(error) => break error,
        }
    };
    assert!(matches!(error, Error::Log(tidemark_log::Error::Damaged { .. })), "{error}");
}

#[test]
fn corrupt_entry_that_must_be_applied_is_an_error() {
    let mut cluster = Cluster::new(1);
    cluster.elect(0);
    (0..12).for_each(|_| cluster.write(0, &[7; 4000]));
    cluster.restart(1, Start::Restart, corrupt_oldest_segment);
    cluster.node(0).raw_mut().ping();
    let messages = cluster.node(0).poll().unwrap().unwrap().messages;
    cluster.node(1).step(messages.into_iter().find(|it| it.to == 2).unwrap()).unwrap();
    assert_reports_damage(cluster.node(1));
}

#[test]
fn corrupt_entry_that_must_be_sent_is_an_error() {
    let mut cluster = cluster_with(b"a");
    (0..12).for_each(|_| cluster.write(0, &[7; 4000]));
    cluster.restart(0, Start::Restart, corrupt_oldest_segment);
    cluster.elect(0);
    let leader = cluster.node(0).raw_mut();
    let follower = leader.raft.mut_prs().get_mut(3).unwrap();
    follower.matched = 0;
    follower.become_probe();
    leader.raft.send_append(3);
    assert_reports_damage(cluster.node(0));
}

/// When a host installs a leader's snapshot.
#[derive(Clone, Copy)]
enum Host {
    WaitsForTheNode,
    /// It fetches the state by means of its own.
    InstallsAtOnce,
}

/// Member 0 holds "stale" at indexes 3 to 8, which never commit. It has been sent the snapshot that
/// replaces them, and is killed before its log has stored that. Returns its disk, what its state had
/// on the medium, and what the state has in the page cache.
fn killed_while_installing(host: Host) -> (FaultDisk, SnapshotMetadata, SnapshotMetadata) {
    let mut cluster = cluster_with(b"a");
    cluster.members[0].cut_off = true;
    (0..6).for_each(|_| cluster.write(0, b"stale"));
    let leader = cluster.wait().unwrap();
    cluster.write(leader, b"sold");
    cluster.compact(leader);
    let mut snapshot = Snapshot { data: "asold".into(), ..Snapshot::default() };
    snapshot.set_metadata(cluster.members[leader].position.clone());
    let term = cluster.node(leader).raft.term;
    let mut message = Message { from: leader as u64 + 1, to: 1, term, ..Message::default() };
    message.set_msg_type(MessageType::MsgSnapshot);
    message.set_snapshot(snapshot.clone());

    let synced = cluster.members[0].position.clone();
    // The log's threads get no further than this.
    let killed = cluster.members[0].disk.fork();
    cluster.node(0).step(message).unwrap();
    let handed_out = cluster.node(0).poll().unwrap().and_then(|output| output.snapshot);
    let too_soon = match host {
        Host::WaitsForTheNode => handed_out.filter(|_| cluster.node(0).is_persisting()),
        Host::InstallsAtOnce => Some(snapshot),
    };
    let cached = too_soon.map_or(synced.clone(), |it| it.get_metadata().clone());
    killed.crash();
    (killed, synced, cached)
}

/// Every point of the restart at which the power can fail. It takes the state's unsynced writes too.
fn power_cuts_after_the_restart(host: Host) -> impl Iterator<Item = Result<Node>> {
    let (disk, synced, cached) = killed_while_installing(host);
    disk.record_forks(true);
    drop(try_open(&disk, settings(0).resume_after(cached), Start::Restart).unwrap());
    disk.take_forks().into_iter().map(move |disk| {
        disk.power_loss();
        try_open(&disk, settings(0).resume_after(synced.clone()), Start::Restart)
    })
}

#[test]
fn kill_during_an_install_and_then_a_power_cut_commit_no_stale_entry() {
    let hosts = [Host::WaitsForTheNode, Host::InstallsAtOnce];
    for mut node in hosts.into_iter().flat_map(power_cuts_after_the_restart).flatten() {
        while let Some(output) = node.poll().unwrap() {
            let stale: Vec<_> =
                output.committed.iter().filter(|it| it.data[..] == *b"stale").collect();
            assert!(stale.is_empty(), "handed out as committed: {stale:?}");
        }
    }
}

#[test]
fn kill_during_an_install_and_then_a_power_cut_leave_a_member_that_starts() {
    for opened in power_cuts_after_the_restart(Host::WaitsForTheNode) {
        opened.map(drop).unwrap();
    }
}
