//! Three raft-rs members in one thread keep a counter, which every run raises by ten.
//!
//!     cargo run --release --example raft_rs_counter -- /tmp/counter new
//!     cargo run --release --example raft_rs_counter -- /tmp/counter
//!
//! Each member keeps its log in a directory that is named after its id. Delete one of them, and the
//! next run refuses to start. Then replace that member by a new one:
//!
//!     cargo run --release --example raft_rs_counter -- /tmp/counter replace 2
//!
//! A run that begins over 30 s after the last one counts as a reboot, so its members first sit out.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::ExitCode;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use protobuf::Message as _;
use tidemark_log_raft_rs::raft::eraftpb::{
    ConfChange, ConfChangeType, ConfState, EntryType, Message, MessageType,
};
use tidemark_log_raft_rs::raft::{self, SnapshotStatus, StateRole};
use tidemark_log_raft_rs::{Config, Node, RealDisk, Settings, Start, slog};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

const USAGE: &str = "usage: raft_rs_counter DIR [new | replace ID]";
/// It must be in memory. In production it belongs under /run.
const RUNTIME_DIR: &str = "/dev/shm/raft-rs-counter";
const FOUNDERS: [u64; 3] = [1, 2, 3];
const TICK: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Command {
    New,
    Restart,
    Replace(u64),
}

fn main() -> ExitCode {
    match run() {
        Ok(counter) => println!("the counter is at {counter}"),
        Err(error) => {
            eprintln!("{error}");
            return ExitCode::FAILURE;
        }
    }
    ExitCode::SUCCESS
}

fn run() -> Result<u64> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let (root, command) = match args.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        [root] => (root, Command::Restart),
        [root, "new"] => (root, Command::New),
        [root, "replace", id] => (root, Command::Replace(id.parse().map_err(|_| USAGE)?)),
        _ => return Err(USAGE.into()),
    };
    add_ten(Path::new(root), Path::new(RUNTIME_DIR), command)
}

struct Member {
    node: Node,
    counter: u64,
}

impl Member {
    fn open(
        config: Config,
        id: u64,
        start: Start,
        vouches: bool,
        wake: mpsc::Sender<()>,
    ) -> Result<Self> {
        let settings = Settings::new(raft::Config::new(id), ConfState::from((FOUNDERS, [])));
        let settings = if vouches { settings.vouch_for_disk() } else { settings };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let wake = move || _ = wake.send(());
        let node = Node::open(Arc::new(RealDisk), config, start, settings, &logger, wake)?;
        if let Some(mark) = node.doubt() {
            eprintln!("member {id} may have lost entries, and must catch up to {mark}");
        }
        if let Some(awaited) = node.awaited().filter(|_| start != Start::New) {
            eprintln!("member {id}: {awaited}");
        }
        Ok(Self { node, counter: 0 })
    }

    /// Applies what has been committed, and puts the messages to send into `network`.
    fn poll(&mut self, network: &mut Vec<Message>) -> Result<()> {
        while let Some(output) = self.node.poll()? {
            network.extend(output.messages);
            if let Some(snapshot) = output.snapshot {
                self.counter = u64::from_le_bytes(snapshot.data[..].try_into()?);
            }
            for entry in output.committed.iter().filter(|entry| !entry.data.is_empty()) {
                if entry.get_entry_type() == EntryType::EntryConfChange {
                    let mut change = ConfChange::default();
                    change.merge_from_bytes(&entry.data)?;
                    self.node.raw_mut().apply_conf_change(&change)?;
                } else {
                    // An entry says what the counter becomes, so proposing it twice does no harm.
                    self.counter = self.counter.max(u64::from_le_bytes(entry.data[..].try_into()?));
                }
            }
            if output.wants_snapshot {
                self.compact()?;
            }
        }
        Ok(())
    }

    fn compact(&mut self) -> Result<()> {
        Ok(self.node.compact(self.counter.to_le_bytes().to_vec().into(), 0)?)
    }

    /// Whether this member leads, and has applied all that it has proposed.
    fn is_idle_leader(&self) -> bool {
        let raft = &self.node.raft;
        raft.state == StateRole::Leader && raft.raft_log.applied == raft.raft_log.last_index()
    }

    /// The next step from the present membership towards `ids`: first remove, and then add.
    fn next_change(&self, ids: &[u64]) -> Option<ConfChange> {
        let voters = self.node.raft.prs().conf().to_conf_state().voters;
        let lost = voters.iter().find(|id| !ids.contains(id));
        let new = ids.iter().find(|id| !voters.contains(id));
        let mut change = ConfChange { node_id: *lost.or(new)?, ..ConfChange::default() };
        let kind =
            if lost.is_some() { ConfChangeType::RemoveNode } else { ConfChangeType::AddNode };
        change.set_change_type(kind);
        Some(change)
    }
}

fn add_ten(root: &Path, runtime_dir: &Path, command: Command) -> Result<u64> {
    // This file stands for the operator's list of machines to start.
    let roster = root.join("members");
    let listed = std::fs::read_to_string(&roster).unwrap_or_else(|_| "1 2 3".into());
    let ids = listed.split_whitespace().map(|id| Ok(id.parse()?));
    let mut ids: Vec<u64> = ids.collect::<Result<_>>()?;
    let new_id = ids.iter().max().map_or(1, |id| id + 1);
    if let Command::Replace(lost) = command {
        *ids.iter_mut().find(|id| **id == lost).ok_or("no member has that id")? = new_id;
    }

    let (wake, woken) = mpsc::channel();
    let mut members = BTreeMap::new();
    for &id in &ids {
        let is_new = command == Command::New || id == new_id;
        let start = if is_new { Start::New } else { Start::Restart };
        // Two rebooted members of three are not enough, unless the operator vouches for their disks.
        let vouches = matches!(command, Command::Replace(_));
        let config = Config::new(root.join(id.to_string()), runtime_dir);
        members.insert(id, Member::open(config, id, start, vouches, wake.clone())?);
    }
    std::fs::write(roster, ids.iter().map(u64::to_string).collect::<Vec<_>>().join(" "))?;

    let (mut goal, mut next_tick) = (None, Instant::now());
    loop {
        let mut network = Vec::new();
        for member in members.values_mut() {
            member.poll(&mut network)?;
            if !member.is_idle_leader() {
                continue;
            }
            let goal = *goal.get_or_insert(member.counter + 10);
            if let Some(change) = member.next_change(&ids) {
                member.node.raw_mut().propose_conf_change(Vec::new(), change)?;
            } else if member.counter < goal {
                member.node.raw_mut().propose(Vec::new(), goal.to_le_bytes().into())?;
            }
            member.poll(&mut network)?;
        }
        if let Some(goal) = goal.filter(|&goal| members.values().all(|it| it.counter == goal)) {
            members.values_mut().try_for_each(Member::compact)?;
            return Ok(goal);
        }

        if network.is_empty() {
            _ = woken.recv_timeout(next_tick.saturating_duration_since(Instant::now()));
        }
        for message in network {
            deliver(&mut members, message)?;
        }
        if Instant::now() >= next_tick {
            next_tick = Instant::now() + TICK;
            for member in members.values_mut() {
                member.node.tick();
            }
        }
    }
}

fn deliver(members: &mut BTreeMap<u64, Member>, message: Message) -> Result<()> {
    let (from, to) = (message.from, message.to);
    let is_snapshot = message.get_msg_type() == MessageType::MsgSnapshot;
    if let Some(recipient) = members.get_mut(&to) {
        recipient.node.step(message)?;
    }
    if let Some(sender) = members.get_mut(&from).filter(|_| is_snapshot) {
        sender.node.raw_mut().report_snapshot(to, SnapshotStatus::Finish);
    }
    Ok(())
}

#[test]
fn counter_survives_a_restart_and_the_replacement_of_a_member() {
    let (root, run) = (tempfile::tempdir().unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
    let add_ten = |command| add_ten(root.path(), run.path(), command);
    assert_eq!(add_ten(Command::New).unwrap(), 10);
    assert_eq!(add_ten(Command::Restart).unwrap(), 20);

    std::fs::remove_dir_all(root.path().join("2")).unwrap();
    let refusal = add_ten(Command::Restart).unwrap_err().to_string();
    assert!(refusal.contains("holds no log"), "{refusal}");
    assert_eq!(add_ten(Command::Replace(2)).unwrap(), 30);
    assert_eq!(add_ten(Command::Restart).unwrap(), 40);
}
