//! One of three processes that each run a member of many Raft groups, on one log. Each group keeps a counter.
//!
//!     cargo run --release --example raft_rs_groups -- /tmp/groups 1 1000 new
//!
//! Start members 1, 2 and 3 in three terminals, here with 1,000 groups, and leave out `new` from then on. Type a number into
//! each. The groups that a member leads then count up to that, and it says when all its counters have got there.

mod network;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::process::ExitCode;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use tidemark_log_raft_rs::groups::{Config, Groups};
use tidemark_log_raft_rs::raft::eraftpb::{ConfState, Message, MessageType};
use tidemark_log_raft_rs::raft::{self, SnapshotStatus, StateRole};
use tidemark_log_raft_rs::{Node, Place, RealDisk, Settings, Start, slog};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

const USAGE: &str = "usage: raft_rs_groups DIR MEMBER GROUPS [new], where MEMBER is 1, 2 or 3";
/// It must be in memory. In production it belongs under /run.
const RUNTIME_DIR: &str = "/dev/shm/raft-rs-groups";
const MEMBERS: [u64; 3] = [1, 2, 3];
const TICK: Duration = Duration::from_millis(100);
/// A group takes a snapshot whenever its counter has risen by this much.
const SNAPSHOT_STEP: u64 = 8;

enum Event {
    Message(u64, Box<Message>),
    /// The log has news for this group.
    Woken(u64),
    Goal(u64),
    End,
}

fn main() -> ExitCode {
    let args: Vec<String> = std::env::args().skip(1).collect();
    run(&args, Path::new(RUNTIME_DIR))
        .inspect_err(|error| eprintln!("{error}"))
        .map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}

struct Shard {
    node: Node,
    counter: u64,
}

impl Shard {
    /// Applies what has been committed, proposes the next number, and hands `send` the messages.
    fn poll(&mut self, goal: u64, send: impl Fn(Message)) -> Result<()> {
        loop {
            let raft = &self.node.raft;
            let is_idle = raft.raft_log.applied == raft.raft_log.last_index();
            if raft.state == StateRole::Leader && is_idle && self.counter < goal {
                _ = self
                    .node
                    .raw_mut()
                    .propose(Vec::new(), (self.counter + 1).to_le_bytes().into());
            }
            let Some(output) = self.node.poll()? else { return Ok(()) };
            for message in output.messages {
                if message.get_msg_type() == MessageType::MsgSnapshot {
                    self.node.raw_mut().report_snapshot(message.to, SnapshotStatus::Finish);
                }
                send(message);
            }
            if let Some(snapshot) = output.snapshot {
                self.counter = u64::from_le_bytes(snapshot.data[..].try_into()?);
            }
            let before = self.counter;
            for entry in output.committed.iter().filter(|entry| !entry.data.is_empty()) {
                self.counter += 1;
                assert_eq!(entry.data[..], self.counter.to_le_bytes(), "none is lost or doubled");
            }
            if output.wants_snapshot || self.counter / SNAPSHOT_STEP > before / SNAPSHOT_STEP {
                self.compact()?;
            }
        }
    }

    fn compact(&mut self) -> Result<()> {
        Ok(self.node.compact(self.counter.to_le_bytes().to_vec().into(), 0)?)
    }
}

fn run(args: &[String], runtime_dir: &Path) -> Result<()> {
    let (root, member, count, start) = match args {
        [root, member, count] => (Path::new(root), member, count, Start::Restart),
        [root, member, count, new] if new == "new" => (Path::new(root), member, count, Start::New),
        _ => return Err(USAGE.into()),
    };
    let member = member.parse().ok().filter(|id| MEMBERS.contains(id)).ok_or(USAGE)?;
    let count: u64 = count.parse().map_err(|_| USAGE)?;

    // One log for the process, and one node for each group.
    let config = Config::new(root.join(member.to_string()), runtime_dir);
    let found = Groups::examine(Arc::new(RealDisk), config)?;
    if let Some(sign) = found.copied {
        // Each node would refuse it too, but by then the copy would have taken its original's place.
        return Err(format!("the directory may have forgotten votes: {sign}").into());
    }
    let log = Arc::new(found.open()?);
    let (sender, events) = mpsc::channel();
    let (logger, mut shards) = (slog::Logger::root(slog::Discard, slog::o!()), BTreeMap::new());
    let existing = log.ids();
    for group in 0..count {
        // A first start that was interrupted has created only some of the groups.
        let start = if existing.binary_search(&group).is_ok() { Start::Restart } else { start };
        let settings = Settings::new(raft::Config::new(member), ConfState::from((MEMBERS, [])));
        let (place, sender) = (Place::Shared(log.clone(), group), sender.clone());
        let wake = move || _ = sender.send(Event::Woken(group));
        let node = Node::open_at(place, start, settings, &logger, wake)?;
        if let Some(mark) = node.doubt() {
            eprintln!("group {group} may have lost entries, and must catch up to {mark}");
        }
        if let Some(awaited) = node.awaited().filter(|_| start != Start::New && group == 0) {
            eprintln!("{awaited}");
        }
        shards.insert(group, Shard { node, counter: 0 });
    }

    let peers = BTreeMap::from(MEMBERS.map(|id| (id, network::connect(root, id))));
    let arrivals = sender.clone();
    network::listen(root, member, move |group, it| {
        _ = arrivals.send(Event::Message(group, Box::new(it)));
    })?;
    std::thread::spawn(move || {
        for line in std::io::stdin().lines().map_while(std::io::Result::ok) {
            match line.trim().parse() {
                Ok(goal) => _ = sender.send(Event::Goal(goal)),
                Err(_) => eprintln!("type a number"),
            }
        }
        _ = sender.send(Event::End);
    });

    let (mut goal, mut reported, mut next_tick) = (0, None, Instant::now());
    loop {
        let first = events.recv_timeout(next_tick.saturating_duration_since(Instant::now())).ok();
        let mut due = BTreeSet::new();
        for event in first.into_iter().chain(events.try_iter().take(10_000)) {
            match event {
                Event::Message(group, message) => {
                    // raft-rs refuses only what it has no use for.
                    _ = shards.get_mut(&group).map(|shard| shard.node.step(*message));
                    due.insert(group);
                }
                Event::Woken(group) => _ = due.insert(group),
                Event::Goal(new) => goal = new,
                Event::End => return Ok(()),
            }
        }
        if Instant::now() >= next_tick {
            next_tick = Instant::now() + TICK;
            for (&group, shard) in &mut shards {
                shard.node.tick();
                due.insert(group);
            }
            // The log would otherwise have to carry these groups' old entries forward.
            for holder in log.holders() {
                shards.get_mut(&holder.group).map(Shard::compact).transpose()?;
            }
            let lowest = shards
                .values()
                .map(|it| it.node.is_confirmed().then_some(it.counter))
                .min()
                .flatten();
            if let Some(lowest) = lowest.filter(|&it| it >= goal && reported < Some(it)) {
                println!("all {count} counters are at {lowest}");
                reported = Some(lowest);
            }
        }
        for group in due {
            let send =
                |it: Message| _ = peers.get(&it.to).map(|peer| peer.try_send((group, it)).is_ok());
            shards.get_mut(&group).map(|shard| shard.poll(goal, send)).transpose()?;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::process::{Child, Command, Stdio};

    use super::*;

    const GROUPS: &str = "200";

    /// A member, which is killed when this is dropped.
    struct Process(Child, mpsc::Receiver<String>);

    impl Process {
        fn start(root: &Path, runtime_dir: &Path, member: u64, is_new: bool) -> Self {
            let args = format!(
                "{}\n{member}\n{GROUPS}{}",
                root.display(),
                if is_new { "\nnew" } else { "" }
            );
            let mut child = Command::new(std::env::current_exe().unwrap())
                .args(["--nocapture", "counters_survive"])
                .env("MEMBER_ARGS", args)
                .env("MEMBER_RUNTIME_DIR", runtime_dir)
                .stdin(Stdio::piped())
                .stdout(Stdio::piped())
                .spawn()
                .unwrap();
            let (output, (sender, lines)) =
                (BufReader::new(child.stdout.take().unwrap()), mpsc::channel());
            std::thread::spawn(move || {
                output.lines().try_for_each(|it| sender.send(it.ok()?).ok())
            });
            Self(child, lines)
        }

        fn set_goal(&mut self, goal: u64) {
            writeln!(self.0.stdin.as_ref().unwrap(), "{goal}").unwrap();
        }

        fn wait_for(&self, goal: u64) {
            let wanted = format!("all {GROUPS} counters are at {goal}");
            while !self.1.recv_timeout(Duration::from_secs(120)).expect(&wanted).ends_with(&wanted)
            {
            }
        }
    }

    impl Drop for Process {
        fn drop(&mut self) {
            self.0.kill().unwrap();
            self.0.wait().unwrap();
        }
    }

    fn count_to(members: &mut [Process], goal: u64) {
        for member in &mut *members {
            member.set_goal(goal);
        }
        for member in members {
            member.wait_for(goal);
        }
    }

    #[test]
    fn counters_survive_the_death_of_one_process_and_of_all() {
        if let (Ok(args), Ok(dir)) =
            (std::env::var("MEMBER_ARGS"), std::env::var("MEMBER_RUNTIME_DIR"))
        {
            return run(&args.lines().map(String::from).collect::<Vec<_>>(), Path::new(&dir))
                .unwrap();
        }
        let (root, run) = (tempfile::tempdir().unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
        let start = |member, is_new| Process::start(root.path(), run.path(), member, is_new);
        let mut members = Vec::from(MEMBERS.map(|member| start(member, true)));
        count_to(&mut members, 10);

        // It dies in the middle of the count, and the others trim what it lacks.
        members[2].set_goal(30);
        std::thread::sleep(TICK);
        members.pop();
        count_to(&mut members, 30);
        members.push(start(3, false));
        members[2].wait_for(30);

        // Without a goal nothing is proposed, so the counters come from the logs.
        members.clear();
        members.extend(MEMBERS.map(|member| start(member, false)));
        for member in &members {
            member.wait_for(30);
        }
        count_to(&mut members, 35);
    }
}
