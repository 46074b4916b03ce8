//! A cluster rolls between two programs of different cluster versions.
//!
//! They are the last release, in `PREVIOUS_BINARY`, and this program. Without that variable they are this program, and the
//! one in `NEXT_BINARY`, which has a made-up next version of every format. `PREVIOUS_VERSION` gives the cluster version
//! of a release before the last.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{fmt, fs};

use tidemark_replica::ClusterVersion;

use self::Program::{New, Old};
use super::load::{Load, Record};
use crate::catch_up::{SHORT_LOG, trim_past};
use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{TIDEMARK, assert_says, command, etcdctl, eventually, run, tidemark};

/// So many writes come between any two restarts, at least.
const WRITES: usize = 500;

#[derive(Clone, Copy, PartialEq)]
enum Program {
    Old,
    New,
}

impl Program {
    fn is_this_build(self) -> bool {
        (self == New) == std::env::var_os("PREVIOUS_BINARY").is_some()
    }

    fn path(self) -> PathBuf {
        match self {
            _ if self.is_this_build() => TIDEMARK.into(),
            Old => std::env::var_os("PREVIOUS_BINARY").unwrap().into(),
            New => std::env::var_os("NEXT_BINARY").unwrap().into(),
        }
    }

    fn version(self) -> u32 {
        match self {
            _ if self.is_this_build() => ClusterVersion::NEWEST.0,
            Old => std::env::var("PREVIOUS_VERSION")
                .map_or(ClusterVersion::NEWEST.0 - 1, |it| it.parse().unwrap()),
            New => ClusterVersion::NEWEST.0 + 1,
        }
    }
}

impl fmt::Display for Program {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.version().fmt(out)
    }
}

async fn tool(program: Program, arguments: &str) -> Result<String, String> {
    run(&mut command(program.path(), arguments), "").await
}

fn start(node: &mut Node, program: Program) {
    node.start_with(Command::new(program.path()));
}

async fn finish(cluster: &Cluster) -> Result<String, String> {
    tool(New, &format!("upgrade finish --endpoints {}", cluster.endpoints())).await
}

/// Restarts these nodes with that program, one at a time. Each is either stopped or killed.
async fn roll(cluster: &mut Cluster, load: &Load, nodes: std::ops::Range<usize>, program: Program) {
    for node in nodes {
        if fastrand::bool() {
            cluster.nodes[node].kill();
        } else {
            cluster.nodes[node].stop().await;
        }
        load.await_more(WRITES).await;
        start(&mut cluster.nodes[node], program);
        cluster.leader().await;
        assert_eq!(cluster.nodes[node].status().await.program_version, program.version());
        lead_from(cluster, node).await;
        load.await_more(WRITES).await;
    }
}

async fn lead_from(cluster: &Cluster, node: usize) {
    let arguments = format!("move-leader {:x}", cluster.nodes[node].status().await.member_id);
    eventually("a hand-over", async || etcdctl(&cluster.endpoints(), &arguments).await).await;
}

/// Starts a node that has no data, and waits until it has been sent the state and votes.
async fn fill(cluster: &mut Cluster, node: usize, program: Program) {
    start(&mut cluster.nodes[node], program);
    let node = &cluster.nodes[node];
    let votes =
        node.await_status("a vote", |it| it.ready && it.members.iter().all(|it| !it.learner));
    assert!(votes.await.fetched_bytes > 0);
}

async fn replace_disk(cluster: &mut Cluster, node: usize, program: Program) {
    cluster.nodes[node].kill();
    cluster.nodes[node].wipe();
    fill(cluster, node, program).await;
}

async fn assert_is_at(cluster: &Cluster, program: Program) {
    cluster.leader().await;
    for node in &cluster.nodes {
        node.await_status("the version", |it| it.cluster_version == program.version()).await;
    }
}

fn files_in(dir: &Path) -> BTreeMap<PathBuf, Option<u32>> {
    let paths = walkdir::WalkDir::new(dir).into_iter().map(|it| it.unwrap().into_path());
    let checksum = |path: &Path| fs::read(path).ok().map(|bytes| crc_fast::crc32_iscsi(&bytes));
    paths.map(|path| (path.clone(), checksum(&path))).collect()
}

async fn assert_old_program_stops(node: &mut Node, words: &str) {
    let said = node.messages().len();
    start(node, Old);
    assert!(!node.exit().await.success());
    assert_says(&node.messages()[said..], words);
}

async fn assert_old_program_refuses(node: &mut Node) {
    let before = files_in(&node.data_dir);
    assert_old_program_stops(node, "A newer release of Tidemark wrote it").await;
    let recover = format!("{} --accept-loss", node.recover_command());
    assert_says(&tool(Old, &recover).await.unwrap_err(), "A newer release");
    assert_eq!(files_in(&node.data_dir), before);
}

async fn back_up(cluster: &Cluster, name: &str) -> PathBuf {
    let backup = cluster.dir.path().join(name);
    let arguments = format!("backup --endpoints {} {}", cluster.endpoints(), backup.display());
    tool(New, &arguments).await.unwrap();
    backup
}

/// A `program` that can verify the backup also restores it, and the cluster then has that program's version.
async fn assert_restores_at(backup: &Path, program: Program, record: &Record) {
    tool(program, &format!("verify {}", backup.display())).await.unwrap();
    let mut cluster = Cluster::plan(1, "127.0.0.1", "");
    tool(program, &cluster.nodes[0].restore_arguments(backup)).await.unwrap();
    start(&mut cluster.nodes[0], program);
    cluster.start_new("").await;
    assert_is_at(&cluster, program).await;
    let first_lost = cluster.nodes[0].status().await.possible_loss.unwrap().ranges[0].0;
    record.assert_keys_on(&cluster.nodes[0], first_lost.cast_signed() - 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs a second program: run `make rolling-upgrade-test`"]
async fn a_cluster_under_load_rolls_up_down_and_up_and_then_finishes() {
    let mut cluster = Cluster::plan(5, "127.0.0.1", SHORT_LOG);
    cluster.nodes.iter_mut().for_each(|node| start(node, Old));
    cluster.start_new("").await;
    trim_past(&mut cluster, 1).await;
    let load = Load::start_persistent(&cluster, 40).await;

    replace_disk(&mut cluster, 0, New).await;
    roll(&mut cluster, &load, 1..4, New).await;
    let words = format!("n5 still runs a program of version {Old}");
    assert_says(&finish(&cluster).await.unwrap_err(), &words);
    let status = tool(Old, &format!("status --endpoints {}", cluster.endpoints())).await.unwrap();
    assert_says(&status, &format!("version {Old} on n5"));
    roll(&mut cluster, &load, 4..5, New).await;
    let unfinished = back_up(&cluster, "unfinished").await;

    replace_disk(&mut cluster, 4, Old).await;
    roll(&mut cluster, &load, 0..4, Old).await;
    assert_says(&finish(&cluster).await.unwrap_err(), "no member runs a program of version");

    roll(&mut cluster, &load, 0..5, New).await;
    cluster.nodes[0].kill();
    let is_silent = |it: &tidemark_core::status::MemberStatus| it.program_version.is_none();
    let leader = &cluster.nodes[cluster.leader().await];
    leader.await_status("a silent member", |it| it.members.iter().any(is_silent)).await;
    assert_says(&finish(&cluster).await.unwrap_err(), "n1 is not connected");
    start(&mut cluster.nodes[0], New);
    assert_is_at(&cluster, Old).await;
    assert_says(&finish(&cluster).await.unwrap(), &format!("is now at version {New}"));
    cluster.nodes.iter_mut().for_each(Node::kill);
    cluster.nodes.iter_mut().for_each(|node| start(node, New));
    assert_is_at(&cluster, New).await;
    load.await_more(WRITES).await;

    let node = &mut cluster.nodes[1];
    node.stop().await;
    assert_old_program_refuses(node).await;
    fs::remove_dir_all(node.data_dir.join("log")).unwrap();
    assert_old_program_refuses(node).await;
    node.wipe();
    assert_old_program_stops(node, "an upgrade has been finished").await;
    fill(&mut cluster, 1, New).await;
    let format = fs::read_to_string(cluster.nodes[1].data_dir.join("state/FORMAT")).unwrap();
    assert_eq!(format, fs::read_to_string(cluster.nodes[2].data_dir.join("state/FORMAT")).unwrap());
    roll(&mut cluster, &load, 0..2, New).await;
    let finished = back_up(&cluster, "finished").await;

    let record = load.finish().await;
    println!("{} writes were acknowledged", record.writes());
    cluster.assert_nothing_is_lost().await;
    for node in &cluster.nodes {
        record.assert_keys_on(node, i64::MAX).await;
        assert_eq!(node.status().await.possible_loss, None);
    }
    assert_restores_at(&unfinished, Old, &record).await;
    assert_restores_at(&unfinished, New, &record).await;
    assert_restores_at(&finished, New, &record).await;

    let leader = cluster.leader().await;
    cluster.nodes.swap(0, leader);
    super::stop(cluster.nodes.iter_mut()).await;
    cluster.nodes[1..].iter().for_each(Node::wipe);
    let restore = cluster.nodes[1].restore_arguments(&finished);
    assert_says(&tool(Old, &restore).await.unwrap_err(), "A newer release");
    tool(New, &format!("{} --accept-loss", cluster.nodes[0].recover_command())).await.unwrap();
    cluster.nodes.iter_mut().for_each(|node| start(node, New));
    cluster.start_new("").await;
    assert_is_at(&cluster, New).await;
    record.assert_keys_on(&cluster.nodes[4], i64::MAX).await;
}

#[tokio::test]
#[ignore = "needs a second program: run `make rolling-upgrade-test`"]
async fn a_new_cluster_has_the_version_of_its_oldest_program() {
    for oldest in [Old, New] {
        let mut cluster = Cluster::plan(3, "127.0.0.1", "");
        cluster.nodes.iter_mut().zip([New, oldest, New]).for_each(|(node, it)| start(node, it));
        cluster.start_new("").await;
        cluster.write(3, 300).await;
        cluster.assert_nothing_is_lost().await;
        assert_is_at(&cluster, oldest).await;
    }
}

#[tokio::test]
async fn finishing_needs_an_operator_is_logged_and_changes_nothing_without_a_new_program() {
    let (cluster, version) = (Cluster::start(3, "").await, ClusterVersion::NEWEST);
    let node = &cluster.nodes[cluster.follower().await];
    for arguments in ["user add root:secret", "user add sales:secret", "auth enable"] {
        etcdctl(&node.client, arguments).await.unwrap();
    }
    let finish = async |user: &str| {
        tidemark(&format!("upgrade finish --endpoints {} --user {user}:secret", node.client)).await
    };
    let done = eventually("the finish", async || finish("root").await).await;
    assert_says(&done, &format!("is at version {version} already"));
    node.await_message("what=Change(FinishUpgrade) outcome=done").await;
    let is_denied = |why: String| if why.contains("permission denied") { Ok(()) } else { Err(why) };
    eventually("a denial", async || is_denied(finish("sales").await.unwrap_err())).await;

    let status = async || tidemark(&format!("status --endpoints {}", node.client)).await;
    assert_says(&eventually("a status", status).await, &format!("is at version {version}.\n"));
    let (_, metrics) = node.get("/metrics").await.unwrap();
    for name in ["cluster", "program"] {
        assert_says(&metrics, &format!("tidemark_{name}_version {version}"));
    }
}
