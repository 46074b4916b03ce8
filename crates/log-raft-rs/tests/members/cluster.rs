//! Three members on fault-injecting disks, and the checks that hold at every step.
//!
//! The logs' threads are real, so a seed fixes the faults and not every interleaving.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use protobuf::Message as _;
use raft::StateRole;
use raft::eraftpb::{ConfChange, ConfState, Entry, EntryType, Message, MessageType};
use tidemark_log::{Config, FaultDisk, Log, Verdict};
use tidemark_log_raft_rs::{Node, Start};

pub struct Member {
    pub disk: FaultDisk,
    pub node: Node,
    /// The data of every entry applied, joined.
    pub state: Vec<u8>,
    pub cut_off: bool,
}

pub struct Cluster {
    pub members: Vec<Member>,
    pub network: Vec<Message>,
    /// Whatever any member has applied.
    applied: BTreeMap<u64, Entry>,
    pub snapshots_sent: u32,
}

pub fn open(disk: &FaultDisk, member: usize, start: Start) -> Node {
    let config = Config { segment_size: 16 << 10, ..Config::new("/log", "/run") };
    let settings = (&raft::Config::new(member as u64 + 1), ConfState::from(([1, 2, 3], [])));
    let logger = slog::Logger::root(slog::Discard, slog::o!());
    Node::open(Arc::new(disk.clone()), config, start, settings, &logger, || {}).unwrap()
}

impl Cluster {
    pub fn new(seed: u64) -> Self {
        let member = |member| {
            let disk = FaultDisk::new(seed * 3 + member as u64);
            disk.mount_volatile(Path::new("/run")).unwrap();
            let node = open(&disk, member, Start::New);
            Member { disk, node, state: Vec::new(), cut_off: false }
        };
        let (network, applied) = Default::default();
        Self { members: (0..3).map(member).collect(), network, applied, snapshots_sent: 0 }
    }

    pub fn node(&mut self, member: usize) -> &mut Node {
        &mut self.members[member].node
    }

    /// Kills a member, does `harm` to its machine, and starts it again.
    pub fn restart(&mut self, member: usize, start: Start, harm: impl FnOnce(&FaultDisk)) {
        let disk = self.members[member].disk.fork();
        disk.crash();
        harm(&disk);
        let (node, cut_off) = (open(&disk, member, start), self.members[member].cut_off);
        self.members[member] = Member { disk, node, state: Vec::new(), cut_off };
    }

    /// Polls every member, and delivers what was sent. It waits for no disk.
    pub fn turn(&mut self) {
        for message in std::mem::take(&mut self.network) {
            let (from, to) = (message.from as usize - 1, message.to as usize - 1);
            let is_snapshot = message.msg_type == MessageType::MsgSnapshot;
            if to < 3 && !self.members[from].cut_off && !self.members[to].cut_off {
                self.snapshots_sent += u32::from(is_snapshot);
                // A proposal may be forwarded to a member that knows no leader any more.
                let stepped = self.node(to).step(message);
                assert!(matches!(stepped, Ok(()) | Err(raft::Error::ProposalDropped)));
            }
            if is_snapshot {
                self.node(from)
                    .raw_mut()
                    .report_snapshot(to as u64 + 1, raft::SnapshotStatus::Finish);
            }
        }
        for Member { disk, node, state, .. } in &mut self.members {
            while let Some(output) = node.poll().unwrap() {
                output.messages.iter().for_each(|message| assert_is_backed(disk, message));
                self.network.extend(output.messages);
                if let Some(snapshot) = output.snapshot {
                    *state = snapshot.data.into();
                }
                for entry in output.committed {
                    assert_eq!(*self.applied.entry(entry.index).or_insert(entry.clone()), entry);
                    if entry.entry_type == EntryType::EntryNormal {
                        state.extend(&entry.data);
                    } else {
                        let change = ConfChange::parse_from_bytes(&entry.data).unwrap();
                        node.raw_mut().apply_conf_change(&change).unwrap();
                    }
                }
            }
        }
    }

    /// Turns until nothing is left to do without a tick.
    pub fn settle(&mut self) {
        self.turn();
        while !self.network.is_empty() || self.members.iter().any(|m| m.node.is_persisting()) {
            std::thread::yield_now();
            self.turn();
        }
    }

    /// Lets several election timeouts pass, and returns the leader that is not cut off.
    pub fn wait(&mut self) -> Option<usize> {
        for _ in 0..200 {
            self.members.iter_mut().for_each(|member| member.node.tick());
            self.settle();
        }
        self.members.iter().position(|m| !m.cut_off && m.node.raft.state == StateRole::Leader)
    }

    pub fn elect(&mut self, member: usize) {
        self.node(member).campaign().unwrap();
        self.settle();
        assert_eq!(self.node(member).raft.state, StateRole::Leader);
    }

    pub fn write(&mut self, leader: usize, data: &[u8]) {
        self.node(leader).raw_mut().propose(Vec::new(), data.into()).unwrap();
        self.settle();
    }

    pub fn compact(&mut self, member: usize) {
        let state = Bytes::copy_from_slice(&self.members[member].state);
        self.node(member).compact(state, 0).unwrap();
    }

    /// Every member has applied all that any member ever has.
    pub fn assert_nothing_is_lost(&self) {
        let normal = self.applied.values().filter(|e| e.entry_type == EntryType::EntryNormal);
        let history: Vec<u8> = normal.flat_map(|entry| entry.data.clone()).collect();
        assert!(self.members.iter().all(|member| member.state == history));
    }
}

/// What a vote or an acknowledgement says would survive a power loss at the moment it is sent.
fn assert_is_backed(disk: &FaultDisk, message: &Message) {
    use MessageType::{MsgAppendResponse, MsgRequestVote, MsgRequestVoteResponse};
    let kinds = [MsgAppendResponse, MsgRequestVote, MsgRequestVoteResponse];
    if message.reject || !kinds.contains(&message.msg_type) {
        return;
    }
    let disk = disk.fork();
    disk.power_loss();
    let node = open(&disk, message.from as usize - 1, Start::Restart);
    assert!(!matches!(node.store().verdict(), Verdict::PossiblyLost { .. }));
    assert!(node.raft.term >= message.term, "{message:?}");
    match message.msg_type {
        _ if node.raft.term > message.term => {}
        MsgRequestVote => assert_eq!(node.raft.vote, message.from),
        MsgRequestVoteResponse => assert_eq!(node.raft.vote, message.to),
        _ => assert!(node.raft.raft_log.last_index() >= message.index, "{message:?}"),
    }
}

/// Flips a bit in the last entry.
pub fn rot_tail(disk: &FaultDisk) {
    let tail = Log::inspect(Arc::new(disk.clone()), Path::new("/log")).unwrap().tail.unwrap();
    disk.flip_bit(&tail.path, tail.end_offset - 1).unwrap();
}
