//! A restart with a long log and no snapshot. The work of one call must not grow with the log.

// Data is `Bytes` under rust-protobuf and `Vec<u8>` under prost.
#![allow(clippy::useless_conversion)]

use std::sync::Arc;

use raft::eraftpb::{ConfChange, ConfChangeType, ConfState, Entry, Message, MessageType};
use tidemark_disk::Fault;
use tidemark_log::{Config, FaultDisk};
use tidemark_log_raft_rs::{Node, SIT_OUT, Settings, Start};

use crate::cluster::{new_disk, pass};

const LOG_MIB: usize = 512;

fn open_with(disk: &FaultDisk, start: Start, settings: Settings) -> Node {
    let logger = slog::Logger::root(slog::Discard, slog::o!());
    let config = Config::new("/log", "/run");
    Node::open(Arc::new(disk.clone()), config, start, settings, &logger, || {}).unwrap()
}

fn open(disk: &FaultDisk, start: Start, raft: &raft::Config) -> Node {
    open_with(disk, start, Settings::new(raft.clone(), ConfState::from(([1], []))))
}

fn mib(entries: &[Entry]) -> usize {
    entries.iter().map(|entry| entry.data.len() >> 20).sum()
}

fn apply_all(node: &mut Node) {
    while node.raft.raft_log.applied < node.raft.raft_log.last_index() {
        _ = node.poll().unwrap();
    }
}

fn killed_sole_voter() -> FaultDisk {
    let disk = new_disk(1);
    let mut node = open(&disk, Start::New, &raft::Config::new(1));
    node.campaign().unwrap();
    for _ in 0..LOG_MIB {
        node.raw_mut().propose(Vec::new(), vec![0; 1 << 20]).unwrap();
        apply_all(&mut node);
    }
    // The commit index is saved before a change of membership.
    let mut change = ConfChange { node_id: 2, ..ConfChange::default() };
    change.set_change_type(ConfChangeType::AddLearnerNode);
    node.raw_mut().propose_conf_change(Vec::new(), change).unwrap();
    apply_all(&mut node);
    let killed = disk.fork();
    killed.crash();
    killed
}

#[test]
fn with_the_settings_of_the_readme_a_restart_does_not_load_the_whole_log_at_once() {
    let mut node = open(&killed_sole_voter(), Start::Restart, &raft::Config::new(1));
    while node.raft.raft_log.applied < LOG_MIB as u64 {
        let mib = mib(&node.poll().unwrap().unwrap_or_default().committed);
        assert!(mib <= LOG_MIB / 2, "one poll read {mib} MiB of a log of {LOG_MIB} MiB");
    }
}

/// No setting of raft-rs bounds this read.
#[test]
fn an_election_timeout_does_not_load_the_whole_log_at_once() {
    let disk = killed_sole_voter();
    let raft = raft::Config { max_committed_size_per_ready: 1 << 20, ..raft::Config::new(1) };
    let mut node = open(&disk, Start::Restart, &raft);
    // No read takes much more than one entry, so this allows at most half of the log.
    disk.fail_for_a_while(Fault::Read, LOG_MIB as u64 / 2, u64::MAX);
    (0..2 * raft.election_tick).for_each(|_| node.tick());
    assert!(node.poll().is_ok(), "ticking read more than {} pieces of the log", LOG_MIB / 2);
}

#[test]
fn a_host_that_applies_later_is_handed_the_log_only_as_fast_as_it_applies() {
    let settings = Settings::new(raft::Config::new(1), ConfState::from(([1], []))).apply_later();
    let mut node = open_with(&killed_sole_voter(), Start::Restart, settings);
    let mut applied_mib = 0;
    while applied_mib < LOG_MIB {
        let mut queue = Vec::new();
        while let Some(output) = node.poll().unwrap() {
            queue.extend(output.committed);
        }
        assert!(mib(&queue) <= LOG_MIB / 2, "the host was handed {} MiB at once", mib(&queue));
        applied_mib += mib(&queue);
        node.applied_to(queue.last().map_or(0, |entry| entry.index));
    }
}

/// A refused vote says how far the log is committed, and raft-rs then reads all of that.
#[test]
fn a_refused_vote_does_not_load_the_whole_log_at_once() {
    let settings = || Settings::new(raft::Config::new(1), ConfState::from(([1, 2, 3], [])));
    let from_2 = |kind| {
        let mut message = Message { from: 2, to: 1, term: 1, ..Message::default() };
        message.set_msg_type(kind);
        message
    };
    let (disk, last) = (new_disk(1), LOG_MIB as u64);
    let mut node = open_with(&disk, Start::New, settings());
    for index in 1..=last {
        let mut append = from_2(MessageType::MsgAppend);
        append.index = index - 1;
        append.log_term = append.index.min(1);
        let data = vec![0; 1 << 20].into();
        append.entries.push(Entry { term: 1, index, data, ..Entry::default() });
        node.step(append).unwrap();
        while node.poll().unwrap().is_some() || node.is_persisting() {}
    }
    drop(node);

    let mut node = open_with(&disk, Start::Restart, settings());
    pass(&disk, SIT_OUT);
    node.campaign().unwrap();
    assert_eq!(node.raft.state, raft::StateRole::PreCandidate);
    disk.fail_for_a_while(Fault::Read, last / 2, u64::MAX);
    let refusal = from_2(MessageType::MsgRequestPreVoteResponse);
    node.step(Message { reject: true, commit: last, commit_term: 1, ..refusal }).unwrap();
    assert!(node.poll().is_ok(), "it read more than {} pieces of the log", last / 2);
    assert_eq!(node.raft.raft_log.committed, last);
}

#[test]
fn members_take_an_entry_that_is_larger_than_their_segments() {
    let mut cluster = crate::cluster::Cluster::new(1);
    cluster.elect(0);
    for len in [10, 100_000, 16 << 10, 10, 40_000] {
        cluster.write(0, &vec![7; len]);
    }
    (0..3).for_each(|member| {
        cluster.restart(member, Start::Restart, tidemark_log::FaultDisk::power_loss);
    });
    cluster.wait().unwrap();
    cluster.assert_nothing_is_lost();
    assert_eq!(cluster.members[2].state.len(), 156_404);
}

#[test]
fn member_with_a_full_shared_log_applies_what_it_has_and_follows_once_there_is_room() {
    crate::place::SHARES_LOG.set(true);
    let mut cluster = crate::cluster::Cluster::new(1);
    let leader = cluster.wait().unwrap();
    let (full, mut state) = ((leader + 1) % 3, Vec::new());
    let mut write = |cluster: &mut crate::cluster::Cluster, data: &[u8]| {
        cluster.node(leader).raw_mut().propose(Vec::new(), data.to_vec()).unwrap();
        assert_eq!(cluster.wait(), Some(leader));
        state.extend(data);
        state.clone()
    };
    let old = write(&mut cluster, b"old");
    cluster.restart(full, Start::Restart, |it| it.set_capacity(Some(it.used_bytes() + (32 << 10))));
    let new = write(&mut cluster, b"new");
    assert_eq!(cluster.members[full].state, old);

    cluster.members[full].disk.set_capacity(None);
    while cluster.node(full).store().is_stalled() {
        std::thread::yield_now();
    }
    cluster.wait();
    assert_eq!(cluster.members[full].state, new);
}
