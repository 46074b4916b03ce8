//! Three openraft members in one process keep a counter, which every run raises by ten.
//!
//!     cargo run --release --example openraft_counter -- /tmp/counter new
//!     cargo run --release --example openraft_counter -- /tmp/counter
//!
//! Each member keeps its log in a directory that is named after its id. Delete one of them, and the
//! next run refuses to start. Then replace that member by a new one:
//!
//!     cargo run --release --example openraft_counter -- /tmp/counter replace 2
//!
//! A run that begins over 30 s after the last one counts as a reboot, so its members first sit out.

mod host;
mod machine;

use std::collections::BTreeMap;
use std::error::Error;
use std::path::Path;
use std::process::ExitCode;
use std::sync::Arc;

use openraft::BasicNode;
use tidemark_log_openraft::{Config, RealDisk, Start};

const USAGE: &str = "usage: openraft_counter DIR [new | replace ID]";
/// It must be in memory. In production it belongs under /run.
const RUNTIME_DIR: &str = "/dev/shm/openraft-counter";

#[derive(Clone, Copy, PartialEq, Eq)]
enum Command {
    New,
    Restart,
    Replace(u64),
}

#[tokio::main]
async fn main() -> ExitCode {
    match run().await {
        Ok(sum) => println!("the counter is at {sum}"),
        Err(error) => {
            eprintln!("{error}");
            return ExitCode::FAILURE;
        }
    }
    ExitCode::SUCCESS
}

async fn run() -> Result<u64, Box<dyn Error>> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let (root, command) = match args.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        [root] => (root, Command::Restart),
        [root, "new"] => (root, Command::New),
        [root, "replace", id] => (root, Command::Replace(id.parse().map_err(|_| USAGE)?)),
        _ => return Err(USAGE.into()),
    };
    add_ten(Path::new(root), Path::new(RUNTIME_DIR), command).await
}

async fn add_ten(root: &Path, runtime_dir: &Path, command: Command) -> Result<u64, Box<dyn Error>> {
    // This file stands for the operator's list of machines to start.
    let roster = root.join("members");
    let listed = std::fs::read_to_string(&roster).unwrap_or_else(|_| "1 2 3".into());
    let mut ids: Vec<u64> = listed.split_whitespace().map(str::parse).collect::<Result<_, _>>()?;
    let new_id = ids.iter().max().map_or(1, |id| id + 1);
    if let Command::Replace(lost) = command {
        *ids.iter_mut().find(|id| **id == lost).ok_or("no member has that id")? = new_id;
    }

    let cluster = host::Cluster::default();
    for &id in &ids {
        let config = Config::new(root.join(id.to_string()), runtime_dir);
        let is_new = command == Command::New || id == new_id;
        let start = if is_new { Start::New } else { Start::Restart };
        let member = cluster.start(id, (Arc::new(RealDisk), config), start).await?;
        if matches!(command, Command::Replace(_)) {
            // The lost member cannot testify, so the operator says that no other disk has gone back.
            member.gate.vouch_for_disk();
        }
        if command == Command::New && Some(&id) == ids.last() {
            let founders: BTreeMap<_, _> =
                ids.iter().map(|&id| (id, BasicNode::default())).collect();
            member.raft.initialize(founders).await?;
        }
    }
    if let Command::Replace(lost) = command {
        cluster.replace(lost, new_id).await;
        std::fs::write(roster, ids.iter().map(u64::to_string).collect::<Vec<_>>().join(" "))?;
    }
    let sum = cluster.add(10).await;
    for id in ids {
        cluster.stop(id).await?;
    }
    Ok(sum)
}

#[tokio::test]
async fn counter_survives_a_restart() {
    let (root, run) = (tempfile::tempdir().unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
    let add_ten = |command| add_ten(root.path(), run.path(), command);
    let first = add_ten(Command::New).await.unwrap();
    assert!(first >= 10 && add_ten(Command::Restart).await.unwrap() >= first + 10);
}

#[tokio::test]
async fn counter_survives_the_replacement_of_a_member() {
    let (root, run) = (tempfile::tempdir().unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
    let add_ten = |command| add_ten(root.path(), run.path(), command);
    let first = add_ten(Command::New).await.unwrap();
    std::fs::remove_dir_all(root.path().join("2")).unwrap();
    add_ten(Command::Replace(2)).await.unwrap();
    assert!(add_ten(Command::Restart).await.unwrap() >= first + 20);
}
