//! Members that restart, lose power and lose entries.

mod accepted_loss;
mod cluster;
mod copies;
mod divergence;
mod histories;
mod joining;
mod long_log;
mod machines;
mod place;
mod rolled_back;
mod salvaged;

use std::sync::Arc;

use cluster::{Cluster, new_disk, open, rot_tail};
use raft::Storage;
use raft::eraftpb::{ConfChangeType, MessageType};
use tidemark_log::{Config, FaultDisk, Log, Meta, Term};
use tidemark_log_raft_rs::{Error, Node, Start};

#[test]
fn nothing_applied_is_lost_to_kills_power_cuts_and_partitions() {
    let mut snapshots_sent = 0;
    for seed in 0..20 {
        let (mut cluster, mut rng) = (Cluster::new(seed), fastrand::Rng::with_seed(seed));
        for _ in 0..300 {
            let member = rng.usize(..3);
            match rng.u32(..60) {
                0 => cluster.restart(member, Start::Restart, |_| {}),
                1 => cluster.restart(member, Start::Restart, FaultDisk::power_loss),
                2 => (0..3).for_each(|m| cluster.restart(m, Start::Restart, FaultDisk::power_loss)),
                3..6 => cluster.members[member].cut_off = rng.u8(..3) == 0,
                6..10 => cluster.node(member).campaign().unwrap(),
                10..14 => cluster.compact(member),
                14..24 => cluster.run_until_idle(),
                24..30 => cluster.node(member).tick(),
                _ => {
                    let (context, data) =
                        (vec![7; rng.usize(..2)], vec![rng.u8(..); rng.usize(..900)]);
                    // Without a leader it is dropped.
                    _ = cluster.node(member).raw_mut().propose(context, data);
                }
            }
            cluster.turn();
            assert_eq!(cluster.node(member).doubt(), None, "seed {seed}");
        }
        cluster.members.iter_mut().for_each(|member| member.cut_off = false);
        cluster.wait().unwrap();
        cluster.assert_nothing_is_lost();
        snapshots_sent += cluster.snapshots_sent;
    }
    assert!(snapshots_sent > 0);
}

#[test]
fn snapshot_is_installed_whole_or_not_at_all() {
    let mut cluster = Cluster::new(1);
    cluster.elect(0);
    cluster.write(0, b"a");
    cluster.members[2].cut_off = true;
    cluster.write(0, b"b");
    cluster.write(0, b"c");
    cluster.compact(0);
    cluster.members[2].cut_off = false;
    cluster.members[2].disk.record_forks(true);
    cluster.wait();
    cluster.assert_nothing_is_lost();

    let mut seen = std::collections::BTreeSet::new();
    for disk in cluster.members[2].disk.take_forks() {
        disk.power_loss();
        let mut node = open(&disk, 2, Start::Restart);
        let state =
            node.poll().unwrap().and_then(|output| output.snapshot).map(|s| s.data.to_vec());
        seen.insert((state, node.store().first_index().unwrap(), node.raft.raft_log.last_index()));
    }
    assert_eq!(seen, [(None, 1, 2), (Some("abc".into()), 5, 4)].into());
}

#[test]
fn restarted_member_is_never_two_changes_of_membership_behind() {
    let mut cluster = Cluster::new(1);
    cluster.elect(0);
    for member in [3, 4] {
        cluster.change_members(0, ConfChangeType::AddLearnerNode, member);
    }
    cluster.members[1].cut_off = true;
    cluster.restart(1, Start::Restart, FaultDisk::power_loss);
    cluster.run_until_idle();
    assert!(cluster.node(1).raft.prs().conf().learners().contains(&4));
}

/// Members 2 and 3 are replaced in one joint change, and are switched off once it is long complete.
#[test]
fn cluster_that_restarts_does_not_wait_for_members_that_it_has_replaced() {
    let mut cluster = Cluster::new(1);
    cluster.elect(0);
    (8..10).for_each(|seed| cluster.start_new_member(seed));
    let mut change = raft::eraftpb::ConfChangeV2::default();
    for id in 2..=5 {
        let mut single = raft::eraftpb::ConfChangeSingle { node_id: id, ..Default::default() };
        let (add, remove) = (ConfChangeType::AddNode, ConfChangeType::RemoveNode);
        single.set_change_type(if id > 3 { add } else { remove });
        change.changes.push(single);
    }
    cluster.node(0).raw_mut().propose_conf_change(Vec::new(), change).unwrap();
    cluster.wait();
    (1..3).for_each(|member| cluster.members[member].cut_off = true);
    cluster.write(0, b"sold");
    assert!([0, 3, 4].iter().all(|&member| cluster.members[member].state == b"sold"));

    for member in [0, 3, 4] {
        cluster.restart(member, Start::Restart, |_| {});
    }
    let leader = cluster.wait();
    assert!(leader.is_some(), "no leader among {:?}", cluster.node(0).raft.prs().conf());
}

#[test]
fn last_voter_leads_after_a_restart() {
    let mut cluster = Cluster::new(1);
    cluster.elect(0);
    for member in [2, 1] {
        cluster.change_members(0, ConfChangeType::RemoveNode, member);
        cluster.members[member].cut_off = true;
    }
    cluster.write(0, b"sold");
    assert_eq!(cluster.members[0].state, b"sold");
    cluster.restart(0, Start::Restart, |_| {});
    assert_eq!(cluster.wait(), Some(0));
}

/// Once its host has seen a removal, the operator may switch the removed member off.
#[test]
fn change_of_membership_that_was_handed_out_survives_a_power_loss() {
    let mut cluster = Cluster::new(1);
    cluster.elect(0);
    let mut removal = raft::eraftpb::ConfChange { node_id: 3, ..Default::default() };
    removal.set_change_type(ConfChangeType::RemoveNode);
    cluster.node(0).raw_mut().propose_conf_change(Vec::new(), removal).unwrap();
    while cluster.node(0).raft.prs().get(3).is_some() {
        cluster.turn();
    }
    cluster.members[0].cut_off = true;
    cluster.restart(0, Start::Restart, FaultDisk::power_loss);
    cluster.run_until_idle();
    assert!(cluster.node(0).raft.prs().get(3).is_none());
}

/// Member 0 has committed "sold" with member 1 alone, which then lost it.
fn lose_an_acknowledged_entry(harm: impl FnOnce(&FaultDisk)) -> Cluster {
    let mut cluster = Cluster::new(1);
    cluster.elect(0);
    cluster.members[2].cut_off = true;
    cluster.write(0, b"sold");
    assert_eq!(cluster.members[0].state, b"sold");
    cluster.restart(1, Start::Restart, harm);
    assert!(cluster.node(1).doubt().is_some());
    cluster.members[2].cut_off = false;
    cluster
}

#[test]
fn member_that_lost_an_entry_elects_no_leader_without_it() {
    let mut cluster = lose_an_acknowledged_entry(rot_tail);
    cluster.members[0].cut_off = true;
    assert_eq!(cluster.wait(), None);
    // The log has been repaired, so only the adapter's own record remembers.
    cluster.restart(1, Start::Restart, FaultDisk::power_loss);
    let mut hurry = raft::eraftpb::Message { from: 3, to: 2, ..Default::default() };
    hurry.set_msg_type(MessageType::MsgTimeoutNow);
    hurry.term = cluster.node(1).raft.term;
    cluster.node(1).step(hurry).unwrap();
    assert_eq!(cluster.node(1).raft.state, raft::StateRole::Follower);
    assert_eq!(cluster.wait(), None);

    cluster.members[0].cut_off = false;
    assert_eq!(cluster.wait(), Some(0));
    cluster.assert_nothing_is_lost();
    assert_eq!(cluster.node(1).doubt(), None);
}

#[test]
fn idle_leader_sends_lost_entries_again() {
    let mut cluster = lose_an_acknowledged_entry(rot_tail);
    assert_eq!((cluster.wait(), cluster.node(0).raft.term), (Some(0), 1));
    cluster.assert_nothing_is_lost();
    assert_eq!(cluster.node(1).doubt(), None);
}

#[test]
fn loss_of_unknown_extent_lasts_until_the_next_term() {
    let mut cluster = lose_an_acknowledged_entry(|disk| {
        disk.power_loss();
        for list in ["/log/list.a", "/log/list.b"] {
            disk.delete(list.as_ref()).unwrap();
        }
    });
    cluster.wait();
    cluster.assert_nothing_is_lost();
    assert!(cluster.node(1).doubt().is_some());
    cluster.node(0).raw_mut().transfer_leader(3);
    assert_eq!(cluster.wait(), Some(2));
    assert_eq!(cluster.node(1).doubt(), None);
}

/// That directory knows nothing of this member's votes and acknowledgements.
#[test]
fn member_refuses_the_directory_of_another() {
    let mut cluster = Cluster::new(1);
    cluster.elect(0);
    cluster.members[2].cut_off = true;
    cluster.write(0, b"sold");
    let disk = cluster.members[2].disk.fork();
    disk.crash();
    for start in [Start::Restart, Start::Moved, Start::AcceptLoss] {
        let opened = cluster::try_open(&disk, cluster::settings(1), start);
        assert!(matches!(opened, Err(Error::OtherMember { .. })));
    }
    open(&disk, 2, Start::Restart);
}

/// This is the record of builds that stored no id. Never change it.
#[test]
fn log_that_names_no_member_belongs_to_the_first_that_opens_it() {
    let snapshot = b"\x12\x08\x0a\x06\x08\x01\x08\x02\x08\x03";
    let host = [&b"raft-rs1"[..], &[0; 24], snapshot].concat().into();
    let meta = Meta { term: Term(4), vote: Some(3), host };
    let disk = new_disk(1);
    let found = Log::examine(Arc::new(disk.clone()), Config::new("/log", "/run")).unwrap();
    found.open(meta).unwrap().close().unwrap();

    let node = open(&disk, 1, Start::Restart);
    assert_eq!((node.raft.term, node.raft.vote, node.raft.promotable()), (4, 3, true));
    drop(node);
    let opened = cluster::try_open(&disk, cluster::settings(0), Start::Restart);
    assert!(matches!(opened, Err(Error::OtherMember { .. })));
}

/// This is the record of builds that stored no outline. Never change it.
#[test]
fn log_without_an_outline_opens() {
    let snapshot = b"\x12\x08\x0a\x06\x08\x01\x08\x02\x08\x03";
    let host = [&b"raft-rs2"[..], &2u64.to_le_bytes(), &[0; 24], snapshot].concat().into();
    let disk = new_disk(1);
    let found = Log::examine(Arc::new(disk.clone()), Config::new("/log", "/run")).unwrap();
    found.open(Meta { term: Term(4), vote: Some(3), host }).unwrap().close().unwrap();

    let node = open(&disk, 1, Start::Restart);
    assert_eq!((node.raft.term, node.raft.vote, node.raft.promotable()), (4, 3, true));
}

/// This is the record of builds that stored positions before the snapshot. Never change it.
#[test]
fn log_with_an_outline_opens() {
    let snapshot = b"\x12\x08\x0a\x06\x08\x01\x08\x02\x08\x03";
    let fields = [2, 0, 0, 0, 2, 1, 1, 1, 9].map(u64::to_le_bytes).concat();
    let host = [&b"raft-rs3"[..], &fields, snapshot].concat().into();
    let disk = new_disk(1);
    let found = Log::examine(Arc::new(disk.clone()), Config::new("/log", "/run")).unwrap();
    found.open(Meta { term: Term(4), vote: Some(3), host }).unwrap().close().unwrap();

    let node = open(&disk, 1, Start::Restart);
    assert_eq!((node.raft.term, node.raft.vote, node.raft.promotable()), (4, 3, true));
}

#[test]
fn failed_sync_stops_the_node_and_acknowledges_nothing() {
    let mut cluster = Cluster::new(1);
    cluster.elect(0);
    cluster.node(0).raw_mut().propose(Vec::new(), b"a".into()).unwrap();
    cluster.turn();
    cluster.members[1].disk.set_failing(tidemark_disk::Fault::Sync, true);
    let append = cluster.network.iter().find(|message| message.to == 2).unwrap().clone();
    cluster.node(1).step(append).unwrap();
    while let Ok(output) = cluster.node(1).poll() {
        assert_eq!(output.unwrap_or_default().messages, []);
    }
}

#[test]
fn node_waits_for_a_full_queue_instead_of_failing() {
    let mut config = Config::new("/log", "/run");
    config.queue_bytes_max = 1;
    let settings = (&raft::Config::new(1), raft::eraftpb::ConfState::from(([1], [])));
    let (disk, logger) = (new_disk(1), slog::Logger::root(slog::Discard, slog::o!()));
    let mut node =
        Node::open(Arc::new(disk), config, Start::New, settings, &logger, || {}).unwrap();
    node.campaign().unwrap();
    for _ in 0..200 {
        node.raw_mut().propose(Vec::new(), vec![7; 100]).unwrap();
        _ = node.poll().unwrap();
    }
    while node.raft.raft_log.applied < 201 {
        _ = node.poll().unwrap();
        std::thread::yield_now();
    }
}

/// An earlier build accepted such a snapshot, since its record had no count of an outline.
#[test]
fn log_whose_snapshot_fills_the_record_opens() {
    let members = b"\x12\x08\x0a\x06\x08\x01\x08\x02\x08\x03";
    for spare in [0, 7, 8] {
        let mut host = [&b"raft-rs2"[..], &2u64.to_le_bytes(), &[0; 24], members].concat();
        let len = Meta::HOST_BYTES_MAX - host.len() - 4 - spare;
        host.extend([0x0a, len as u8 | 0x80, (len >> 7) as u8 | 0x80, (len >> 14) as u8]);
        host.resize(host.len() + len, 7);
        let disk = new_disk(1);
        let found = Log::examine(Arc::new(disk.clone()), Config::new("/log", "/run")).unwrap();
        let meta = Meta { term: Term(4), vote: Some(3), host: host.into() };
        found.open(meta).unwrap().close().unwrap();

        for _ in 0..2 {
            let node = open(&disk, 1, Start::Restart);
            assert_eq!((node.raft.term, node.raft.vote, node.raft.promotable()), (4, 3, true));
        }
    }
}

#[test]
fn snapshot_of_the_largest_size_reaches_a_new_member() {
    let mut cluster = Cluster::new(1);
    cluster.elect(0);
    cluster.node(0).compact(vec![7; (1 << 20) + 1].into(), 0).unwrap_err();
    cluster.node(0).compact(vec![7; 1 << 20].into(), 0).unwrap();
    cluster.start_new_member(9);
    cluster.change_members(0, ConfChangeType::AddLearnerNode, 3);
    cluster.wait();
    assert_eq!(cluster.members[3].state.len(), 1 << 20);
}
