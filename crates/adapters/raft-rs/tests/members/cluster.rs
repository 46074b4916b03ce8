//! Members on fault-injecting disks, and the checks that hold at every step.
//!
//! The logs' threads are real, so a seed fixes the faults and not every interleaving.

use std::collections::{BTreeMap, VecDeque};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use protobuf::Message as _;
use raft::StateRole;
use raft::eraftpb::{
    ConfChange, ConfChangeType, ConfState, Entry, EntryType, Message, MessageType, Snapshot,
    SnapshotMetadata,
};
use tidemark_log::{Config, Disk, FaultDisk, Log, Verdict};
use tidemark_log_raft_rs::{Awaited, Error, Node, Result, SIT_OUT, Settings, Start};

use crate::place::{entries_dir, place};

pub struct Member {
    pub disk: FaultDisk,
    pub node: Node,
    /// The data of every entry applied, joined.
    pub state: Vec<u8>,
    pub cut_off: bool,
    /// The last entry in `state`, and the membership at that entry.
    pub position: SnapshotMetadata,
    /// What the node has handed out, and the state machine has not yet applied.
    pub backlog: VecDeque<Work>,
    /// Whether the state machine is too busy to apply anything.
    pub paused: bool,
}

pub enum Work {
    Install(Snapshot),
    Apply(Entry),
}

/// What kind of state machine the members have.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Machine {
    /// A restart empties it, and it applies entries at once.
    InMemory,
    /// It survives restarts, and it can fall behind.
    PersistentAndLate,
}

pub struct Cluster {
    pub members: Vec<Member>,
    pub network: Vec<Message>,
    /// Whatever any member has applied.
    applied: BTreeMap<u64, Entry>,
    pub snapshots_sent: u32,
    pub machine: Machine,
}

pub fn settings(member: usize) -> Settings {
    Settings::new(raft::Config::new(member as u64 + 1), ConfState::from(([1, 2, 3], [])))
}

pub fn new_disk(seed: u64) -> FaultDisk {
    let disk = FaultDisk::new(seed);
    disk.mount_volatile(Path::new("/run")).unwrap();
    disk
}

pub fn pass(disk: &FaultDisk, time: Duration) {
    disk.set_uptime(disk.uptime() + time);
}

/// If the member has to sit out, that time passes on its machine.
pub fn try_open(disk: &FaultDisk, settings: Settings, start: Start) -> Result<Node> {
    let node = open_without_waiting(disk, settings, start)?;
    if !node.is_confirmed() && start != Start::New {
        pass(disk, SIT_OUT);
    }
    Ok(node)
}

pub fn open_without_waiting(disk: &FaultDisk, settings: Settings, start: Start) -> Result<Node> {
    let mut config = Config::new("/log", "/run");
    config.segment_size = 16 << 10;
    let logger = slog::Logger::root(slog::Discard, slog::o!());
    Node::open_at(place(disk, config)?, start, settings, &logger, || {})
}

pub fn open(disk: &FaultDisk, member: usize, start: Start) -> Node {
    try_open(disk, settings(member), start).unwrap()
}

impl Member {
    fn new(disk: FaultDisk, node: Node) -> Self {
        let mut position = SnapshotMetadata::default();
        position.set_conf_state(ConfState::from(([1, 2, 3], [])));
        let (state, backlog) = Default::default();
        Self { disk, node, state, cut_off: false, position, backlog, paused: false }
    }

    /// Works through the backlog, and checks each entry against what other members have applied.
    fn apply(&mut self, applied: &mut BTreeMap<u64, Entry>) {
        while !self.paused
            && let Some(work) = self.backlog.pop_front()
        {
            match work {
                Work::Install(snapshot) => {
                    self.position = snapshot.get_metadata().clone();
                    self.state = snapshot.data.to_vec();
                }
                Work::Apply(entry) => {
                    assert_eq!(*applied.entry(entry.index).or_insert(entry.clone()), entry);
                    assert_eq!(entry.index, self.position.index + 1);
                    self.position.index = entry.index;
                    self.position.term = entry.term;
                    if entry.get_entry_type() == EntryType::EntryNormal {
                        self.state.extend(&entry.data);
                    } else if entry.get_entry_type() == EntryType::EntryConfChangeV2 {
                        let mut change = raft::eraftpb::ConfChangeV2::default();
                        change.merge_from_bytes(&entry.data).unwrap();
                        let members = self.node.raw_mut().apply_conf_change(&change).unwrap();
                        self.position.set_conf_state(members);
                    } else {
                        let mut change = ConfChange::default();
                        change.merge_from_bytes(&entry.data).unwrap();
                        let members = self.node.raw_mut().apply_conf_change(&change).unwrap();
                        self.position.set_conf_state(members);
                    }
                }
            }
            self.node.applied_to(self.position.index);
        }
    }

    /// The settings with which this member's node would be opened now.
    fn settings(&self, machine: Machine) -> Settings {
        let settings = settings(self.node.raft.id as usize - 1);
        match machine {
            Machine::InMemory => settings,
            Machine::PersistentAndLate => {
                settings.apply_later().resume_after(self.position.clone())
            }
        }
    }
}

impl Cluster {
    pub fn new(seed: u64) -> Self {
        Self::with(seed, Machine::InMemory)
    }

    pub fn with(seed: u64, machine: Machine) -> Self {
        let (members, network, applied) = Default::default();
        let mut cluster = Self { members, network, applied, snapshots_sent: 0, machine };
        (0..3).for_each(|member| cluster.start_new_member(seed * 3 + member));
        cluster
    }

    /// Starts a node with an empty disk and the next id.
    pub fn start_new_member(&mut self, seed: u64) {
        let disk = new_disk(seed);
        let settings = match self.machine {
            Machine::InMemory => settings(self.members.len()),
            Machine::PersistentAndLate => settings(self.members.len()).apply_later(),
        };
        let node = try_open(&disk, settings, Start::New).unwrap();
        self.members.push(Member::new(disk, node));
    }

    pub fn change_members(&mut self, leader: usize, kind: ConfChangeType, member: usize) {
        let mut change = ConfChange { node_id: member as u64 + 1, ..ConfChange::default() };
        change.set_change_type(kind);
        self.node(leader).raw_mut().propose_conf_change(Vec::new(), change).unwrap();
        self.run_until_idle();
    }

    pub fn node(&mut self, member: usize) -> &mut Node {
        &mut self.members[member].node
    }

    /// Kills a member, does `harm` to its machine, and starts it again.
    pub fn restart(&mut self, member: usize, start: Start, harm: impl FnOnce(&FaultDisk)) {
        self.restart_by(member, harm, |disk, settings| try_open(disk, settings, start));
    }

    /// Starts a member again with the operator's word for its disk.
    pub fn vouch_for(&mut self, member: usize) {
        self.restart_by(
            member,
            |_| {},
            |disk, it| try_open(disk, it.vouch_for_disk(), Start::Restart),
        );
    }

    /// Whether only the operator can confirm this member.
    pub fn needs_vouching(&self, member: usize) -> bool {
        let node = &self.members[member].node;
        node.awaited() == Some(Awaited::Vouch)
            && node.raft.raft_log.applied == node.raft.raft_log.committed
    }

    pub fn restart_by(
        &mut self,
        member: usize,
        harm: impl FnOnce(&FaultDisk),
        open: impl FnOnce(&FaultDisk, Settings) -> Result<Node>,
    ) {
        let disk = self.members[member].disk.fork();
        disk.crash();
        harm(&disk);
        let node = open(&disk, self.members[member].settings(self.machine)).unwrap();
        let old = std::mem::replace(&mut self.members[member], Member::new(disk, node));
        let new = &mut self.members[member];
        new.cut_off = old.cut_off;
        if self.machine == Machine::PersistentAndLate {
            new.state = old.state;
            new.position = old.position;
        }
    }

    /// Polls every member, and delivers what was sent. It waits for no disk.
    pub fn turn(&mut self) {
        self.try_turn().unwrap();
    }

    fn try_turn(&mut self) -> std::result::Result<(), (usize, Error)> {
        for message in std::mem::take(&mut self.network) {
            let (from, to) = (message.from as usize - 1, message.to as usize - 1);
            let is_snapshot = message.get_msg_type() == MessageType::MsgSnapshot;
            if to < self.members.len() && !self.members[from].cut_off && !self.members[to].cut_off {
                self.snapshots_sent += u32::from(is_snapshot);
                // A proposal may be forwarded to a member that knows no leader any more, and a member
                // may answer after it has been removed.
                let stepped = self.node(to).step(message);
                assert!(matches!(
                    stepped,
                    Ok(()) | Err(raft::Error::ProposalDropped | raft::Error::StepPeerNotFound)
                ));
            }
            if is_snapshot {
                self.node(from)
                    .raw_mut()
                    .report_snapshot(to as u64 + 1, raft::SnapshotStatus::Finish);
            }
        }
        for (number, member) in self.members.iter_mut().enumerate() {
            member.apply(&mut self.applied);
            while let Some(output) = member.node.poll().map_err(|error| (number, error))? {
                for message in &output.messages {
                    assert_is_backed(&member.disk, member.settings(self.machine), message);
                }
                self.network.extend(output.messages);
                member.backlog.extend(output.snapshot.map(Work::Install));
                member.backlog.extend(output.committed.into_iter().map(Work::Apply));
                member.apply(&mut self.applied);
                if output.wants_snapshot {
                    member.node.compact(Bytes::copy_from_slice(&member.state), 0).unwrap();
                }
            }
        }
        Ok(())
    }

    /// Runs until a member fails, and returns which one and why.
    pub fn run_until_failure(&mut self) -> Option<(usize, Error)> {
        for _ in 0..200 {
            self.members.iter_mut().for_each(|member| member.node.tick());
            if let Err(failure) = self.try_run_until_idle() {
                return Some(failure);
            }
        }
        None
    }

    /// Turns until nothing is left to do without a tick.
    pub fn run_until_idle(&mut self) {
        self.try_run_until_idle().unwrap();
    }

    fn try_run_until_idle(&mut self) -> std::result::Result<(), (usize, Error)> {
        self.try_turn()?;
        while !self.network.is_empty() || self.members.iter().any(|m| m.node.is_persisting()) {
            std::thread::yield_now();
            self.try_turn()?;
        }
        Ok(())
    }

    /// Lets several election timeouts pass, and returns the leader that is not cut off.
    pub fn wait(&mut self) -> Option<usize> {
        for _ in 0..200 {
            self.members.iter_mut().for_each(|member| member.node.tick());
            self.run_until_idle();
        }
        self.members.iter().position(|m| !m.cut_off && m.node.raft.state == StateRole::Leader)
    }

    pub fn reach_only(&mut self, members: &[usize]) {
        for (number, member) in self.members.iter_mut().enumerate() {
            member.cut_off = !members.contains(&number);
        }
    }

    pub fn elect(&mut self, member: usize) {
        self.node(member).campaign().unwrap();
        self.run_until_idle();
        assert_eq!(self.node(member).raft.state, StateRole::Leader);
    }

    pub fn write(&mut self, leader: usize, data: &[u8]) {
        self.node(leader).raw_mut().propose(Vec::new(), data.into()).unwrap();
        self.run_until_idle();
    }

    pub fn compact(&mut self, member: usize) {
        let state = Bytes::copy_from_slice(&self.members[member].state);
        self.node(member).compact(state, 0).unwrap();
    }

    /// Lets a new cluster apply other entries than the old one did.
    pub fn forget_history(&mut self) {
        self.applied.clear();
    }

    /// Every member has applied all that any member ever has.
    pub fn assert_nothing_is_lost(&self) {
        self.assert_have_applied_all(&(0..self.members.len()).collect::<Vec<_>>());
    }

    pub fn assert_have_applied_all(&self, members: &[usize]) {
        let normal = self.applied.values().filter(|e| e.get_entry_type() == EntryType::EntryNormal);
        let history: Vec<u8> = normal.flat_map(|entry| entry.data.clone()).collect();
        assert!(members.iter().all(|&member| self.members[member].state == history));
    }
}

/// What a vote or an acknowledgement says would survive a power loss at the moment it is sent.
fn assert_is_backed(disk: &FaultDisk, settings: Settings, message: &Message) {
    use MessageType::{MsgAppendResponse, MsgRequestVote, MsgRequestVoteResponse};
    let kinds = [MsgAppendResponse, MsgRequestVote, MsgRequestVoteResponse];
    if message.reject || !kinds.contains(&message.get_msg_type()) {
        return;
    }
    let disk = disk.fork();
    disk.power_loss();
    let node = try_open(&disk, settings, Start::Restart).unwrap();
    assert!(!matches!(node.store().verdict(), Verdict::PossiblyLost { .. }));
    assert!(node.raft.term >= message.term, "{message:?}");
    match message.get_msg_type() {
        _ if node.raft.term > message.term => {}
        MsgRequestVote => assert_eq!(node.raft.vote, message.from),
        MsgRequestVoteResponse => assert_eq!(node.raft.vote, message.to),
        _ => assert!(node.raft.raft_log.last_index() >= message.index, "{message:?}"),
    }
}

/// Flips a bit in the last entry.
pub fn rot_tail(disk: &FaultDisk) {
    let tail = Log::inspect(Arc::new(disk.clone()), entries_dir()).unwrap().tail.unwrap();
    disk.flip_bit(&tail.path, tail.end_offset - 1).unwrap();
}
