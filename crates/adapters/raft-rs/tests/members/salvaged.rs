//! Logs whose terms contradict the state: after a salvage, and in the middle of an installation.

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use raft::eraftpb::{ConfState, Entry, Message, MessageType, Snapshot, SnapshotMetadata};
use tidemark_log::{Config, Disk, FaultDisk, Index, Log, Position, Salvage, Term};
use tidemark_log_raft_rs::{Error, Node, Result, Settings, Start};

use crate::cluster::{new_disk, open, rot_tail, try_open};

/// The first entry of the second term is at 3.
const APPLIED: Position = Position { term: Term(2), index: Index(4) };
const LAST: u64 = 8;

#[derive(Clone, Copy)]
enum Kept {
    Snapshot,
    State,
}

fn sole_voter() -> Settings {
    Settings::new(raft::Config::new(1), ConfState::from(([1], [])))
}

fn metadata(position: Position, voters: &[u64]) -> SnapshotMetadata {
    let (term, index) = (position.term.0, position.index.0);
    let mut metadata = SnapshotMetadata { term, index, ..SnapshotMetadata::default() };
    metadata.set_conf_state(ConfState::from((voters.to_vec(), [])));
    metadata
}

fn settle(node: &mut Node) {
    while node.is_persisting() | node.poll().unwrap().is_some() {}
}

/// A sole voter has run four times, and the segment of its second run is gone.
fn damaged(kept: Kept) -> FaultDisk {
    let (disk, mut second) = (new_disk(1), None);
    for run in 1..=4 {
        let start = if run == 1 { Start::New } else { Start::Restart };
        let mut node = try_open(&disk, sole_voter(), start).unwrap();
        node.campaign().unwrap();
        node.raw_mut().propose(Vec::new(), vec![run]).unwrap();
        while node.raft.raft_log.applied < 2 * u64::from(run) {
            settle(&mut node);
        }
        if run == 2 && matches!(kept, Kept::Snapshot) {
            node.compact(Bytes::new(), LAST).unwrap();
        }
        drop(node);
        if run == 2 {
            second = Log::inspect(Arc::new(disk.clone()), Path::new("/log")).unwrap().tail;
        }
    }
    disk.remove_all(&second.unwrap().path).unwrap();
    disk
}

fn salvage_and_open(disk: &FaultDisk, kept: Kept, base: Position) -> Result<Node> {
    let disk = disk.fork();
    let salvage = Salvage::scan(Arc::new(disk.clone()), Path::new("/log")).unwrap();
    assert_eq!(salvage.ranges(), [Index(1)..=Index(2), Index(5)..=Index(LAST)]);
    let config = Config::new("/new", "/run/new");
    salvage.write_to(config.clone(), base, |_| Some((0, Bytes::new()))).unwrap();
    let settings = match kept {
        Kept::Snapshot => sole_voter(),
        Kept::State => sole_voter().resume_after(metadata(APPLIED, &[1])),
    };
    let logger = slog::Logger::root(slog::Discard, slog::o!());
    Node::open(Arc::new(disk), config, Start::Restart, settings, &logger, || {})
}

#[test]
fn filled_gap_that_begins_a_term_costs_no_later_entry() {
    for kept in [Kept::Snapshot, Kept::State] {
        let node = salvage_and_open(&damaged(kept), kept, Position::default()).unwrap();
        assert_eq!(node.raft.raft_log.last_index(), LAST);
    }
}

#[test]
fn log_with_a_wrongly_guessed_term_is_refused_with_advice_that_works() {
    for kept in [Kept::Snapshot, Kept::State] {
        let disk = damaged(kept);
        for name in disk.list(Path::new("/log")).unwrap() {
            if name.starts_with("list.") {
                disk.remove_all(&Path::new("/log").join(name)).unwrap();
            }
        }
        let refusal = salvage_and_open(&disk, kept, Position::default()).map(drop).unwrap_err();
        assert!(matches!(refusal, Error::StateContradictsLog { .. }), "{refusal}");
        assert!(refusal.to_string().contains("--base 2:4"), "{refusal}");
        let node = salvage_and_open(&disk, kept, APPLIED).unwrap();
        assert_eq!(node.raft.raft_log.last_index(), LAST);
    }
}

/// The entries of term 3 never commit, and the leader of term 4 commits older ones of term 2.
#[test]
fn power_cut_while_a_snapshot_replaces_entries_of_a_later_term_leaves_a_member_that_starts() {
    let message = |kind, from, term| {
        let mut message = Message { from, to: 1, term, ..Message::default() };
        message.set_msg_type(kind);
        message
    };
    let disk = new_disk(1);
    let mut node = open(&disk, 0, Start::New);
    let mut append = message(MessageType::MsgAppend, 2, 3);
    for index in 1..=LAST {
        append.entries.push(Entry { term: 3, index, ..Entry::default() });
    }
    node.step(append).unwrap();
    settle(&mut node);

    let (mut install, mut snapshot) =
        (message(MessageType::MsgSnapshot, 3, 4), Snapshot::default());
    snapshot.set_metadata(metadata(APPLIED, &[1, 2, 3]));
    install.set_snapshot(snapshot);
    disk.record_forks(true);
    node.step(install).unwrap();
    settle(&mut node);
    assert_eq!(node.raft.raft_log.last_index(), APPLIED.index.0);
    drop(node);
    for disk in disk.take_forks() {
        disk.power_loss();
        open(&disk, 0, Start::Restart);
    }
}

#[test]
fn sole_voter_that_was_in_doubt_leads_once_it_is_salvaged() {
    let disk = damaged(Kept::State);
    rot_tail(&disk);
    for _ in 0..2 {
        assert!(try_open(&disk, sole_voter(), Start::Restart).unwrap().doubt().is_some());
    }
    disk.rename(Path::new("/log"), Path::new("/old")).unwrap();
    let salvage = Salvage::scan(Arc::new(disk.clone()), Path::new("/old")).unwrap();
    salvage.write_to(Config::new("/log", "/run"), Position::default(), |_| None).unwrap();
    for _ in 0..2 {
        let mut node = try_open(&disk, sole_voter().vouch_for_disk(), Start::Restart).unwrap();
        node.campaign().unwrap();
        assert_eq!(node.raft.state, raft::StateRole::Leader);
    }
}
