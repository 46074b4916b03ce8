//! Three raft-rs members in one thread keep a counter, which every run raises by ten.
//!
//!     cargo run --release --example raft_rs_counter -- /tmp/counter new
//!     cargo run --release --example raft_rs_counter -- /tmp/counter

use std::error::Error;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use tidemark_log_raft_rs::raft::{self, StateRole, eraftpb::ConfState};
use tidemark_log_raft_rs::{Config, Node, RealDisk, Start};

const IDS: [u64; 3] = [1, 2, 3];
const TICK: Duration = Duration::from_millis(50);

fn main() -> Result<(), Box<dyn Error>> {
    let mut args = std::env::args().skip(1);
    let root = args.next().ok_or("usage: raft_rs_counter DIR [new]")?;
    let start = if args.next().as_deref() == Some("new") { Start::New } else { Start::Restart };
    println!("the counter is at {}", add_ten(Path::new(&root), start)?);
    Ok(())
}

fn add_ten(root: &Path, start: Start) -> Result<u64, Box<dyn Error>> {
    let (bell, woken) = mpsc::channel();
    let logger = slog::Logger::root(slog::Discard, slog::o!());
    let mut members = Vec::new();
    for id in IDS {
        // In production the runtime directory belongs under /run.
        let config = Config::new(root.join(id.to_string()), root.join("run"));
        let settings = (&raft::Config::new(id), ConfState::from((IDS, [])));
        let bell = bell.clone();
        let wake = move || _ = bell.send(());
        let node = Node::open(Arc::new(RealDisk), config, start, settings, &logger, wake)?;
        if node.doubt().is_some() {
            eprintln!("member {id} is in doubt: {:?}", node.store().verdict());
        }
        members.push((node, 0_u64));
    }

    let (mut goal, mut proposed_in, mut next_tick) = (None, 0, Instant::now());
    loop {
        let mut network = Vec::new();
        for (node, counter) in &mut members {
            while let Some(output) = node.poll()? {
                network.extend(output.messages);
                if let Some(snapshot) = output.snapshot {
                    *counter = u64::from_le_bytes(snapshot.data[..].try_into()?);
                }
                // An entry says what the counter becomes, so that proposing it twice does no harm.
                for entry in output.committed.iter().filter(|entry| !entry.data.is_empty()) {
                    *counter = u64::from_le_bytes(entry.data[..].try_into()?).max(*counter);
                }
            }
            let is_current = node.raft.apply_to_current_term();
            if node.raft.state == StateRole::Leader && is_current && proposed_in < node.raft.term {
                proposed_in = node.raft.term;
                for value in *counter + 1..=*goal.get_or_insert(*counter + 10) {
                    node.raw_mut().propose(Vec::new(), value.to_le_bytes().into())?;
                }
                bell.send(())?;
            }
        }
        if let Some(goal) = goal.filter(|&goal| members.iter().all(|member| member.1 == goal)) {
            for (node, counter) in &mut members {
                node.compact(counter.to_le_bytes().to_vec().into(), 1000)?;
            }
            return Ok(goal);
        }

        if network.is_empty() {
            _ = woken.recv_timeout(next_tick.saturating_duration_since(Instant::now()));
        }
        for message in network {
            members[message.to as usize - 1].0.step(message)?;
        }
        if Instant::now() >= next_tick {
            next_tick = Instant::now() + TICK;
            for (node, _) in &mut members {
                node.tick();
            }
        }
    }
}

#[test]
fn counter_survives_a_restart() {
    let root = tempfile::tempdir().unwrap();
    assert_eq!(add_ten(root.path(), Start::New).unwrap(), 10);
    assert_eq!(add_ten(root.path(), Start::Restart).unwrap(), 20);
}
