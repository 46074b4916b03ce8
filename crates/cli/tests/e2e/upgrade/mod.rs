//! A cluster that the previous release wrote under load serves from this build, and has lost nothing.
//!
//! The stored clusters are tested always. `make upgrade-test` also runs the old program itself, on a larger
//! scale, and stores new samples if it is asked to.

mod comparison;
mod features;
mod load;
mod passwords;
mod rolling;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use rustix::process::Signal;
use tidemark_kv::{Progress, link, writes_of};
use tidemark_log::{Log, RealDisk};
use tidemark_store::{Backup, ReadableState, verify_state};

use self::load::{Load, Record};
use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{command, eventually, repository, run, tidemark};

/// The log keeps every event. The scrub is off, because its reads would count as those of the start.
const FLAGS: &str = "--segment-size 2MiB --log-retain 1GiB --scrub-rate 0";
/// The size of each value that is there only to make the state large.
const FILLER_BYTES: usize = 500_000;

#[derive(Clone, Copy)]
struct Scale {
    nodes: u16,
    fillers: usize,
    /// How much a node may read to start.
    read_bytes_max: u64,
    writers: usize,
    /// How long each writer waits after each write.
    pause: Duration,
    /// How many writes precede the backup, and how many follow it, at least.
    writes: usize,
}

const STORED: Scale = Scale {
    nodes: 3,
    fillers: 64,
    read_bytes_max: 16_000_000,
    writers: 6,
    pause: Duration::from_millis(30),
    writes: 100,
};
/// A start also reads the end of its log, which grows with the time that the load has run. The fillers must dwarf that.
const RESTARTED: Scale = Scale { fillers: 160, read_bytes_max: 24_000_000, ..STORED };
const LIVE: Scale = Scale {
    nodes: 5,
    fillers: 400,
    read_bytes_max: 100_000_000,
    writers: 60,
    pause: Duration::ZERO,
    writes: 5000,
};

#[derive(Clone, Copy, Debug)]
enum Ending {
    Stopped,
    Killed,
}

impl Ending {
    fn archive(self, name: &str) -> PathBuf {
        let ending = format!("{self:?}").to_lowercase();
        repository(&format!("crates/cli/tests/stored/{name}-{ending}.tar.gz"))
    }
}

#[tokio::test]
async fn a_stored_cluster_serves_every_key_revision_and_event_and_its_backup_restores() {
    for ending in [Ending::Stopped, Ending::Killed] {
        for name in ["cluster-4", "cluster-5", "cluster-6", "cluster-7"] {
            let (_lock, mut cluster) = unpack(&ending.archive(name)).await;
            assert_upgrades(&mut cluster, STORED).await;
        }
    }
}

async fn unpack(archive: &Path) -> (File, Cluster) {
    let (lock, cluster) = plan_at_stored_addresses();
    let mut tar = command("tar", "--extract --no-same-owner --preserve-permissions --file");
    run(tar.arg(archive).current_dir(&cluster.dir), "").await.unwrap();
    // Unpacking has made copies, and a copy does not vote until it is adopted.
    for node in &cluster.nodes {
        node.recover("--adopt").await.unwrap();
    }
    (lock, cluster)
}

/// Without `OLD_BINARY`, this build stands in for the old one on the small scale. That tests a full restart.
#[tokio::test]
async fn a_cluster_that_ends_under_load_serves_every_key_revision_and_event_and_its_backup_restores()
 {
    let old = std::env::var_os("OLD_BINARY").map(PathBuf::from);
    let scale = if old.is_some() { LIVE } else { RESTARTED };
    let old = old.unwrap_or(crate::program::TIDEMARK.into());
    if let Ok(name) = std::env::var("STORE_AS") {
        Box::pin(features::write_sample(&old, &name)).await;
    }
    for ending in [Ending::Stopped, Ending::Killed] {
        if let Ok(name) = std::env::var("STORE_AS") {
            let (_lock, mut cluster) = plan_at_stored_addresses();
            Box::pin(write_under_load(&mut cluster, &old, STORED, ending)).await;
            store(&cluster, &ending.archive(&name)).await;
        }
        let mut cluster = Cluster::plan(scale.nodes, "127.0.0.1", FLAGS);
        Box::pin(write_under_load(&mut cluster, &old, scale, ending)).await;
        assert_upgrades(&mut cluster, scale).await;
    }
}

/// Members keep their addresses in an upgrade. The lock keeps other runs of these tests off those of a kind of sample.
pub fn lock_addresses(kind: &str) -> File {
    let path = std::env::temp_dir().join(format!("tidemark-stored-{kind}.lock"));
    let lock = File::create(path).unwrap();
    lock.lock().unwrap();
    lock
}

fn plan_at_stored_addresses() -> (File, Cluster) {
    let lock = lock_addresses("cluster");
    let mut cluster = Cluster::plan(0, "127.0.0.1", "");
    let node = |k| Node::new(&format!("n{k}"), cluster.dir.path(), "127.0.0.1", 9700 + 10 * k);
    cluster.nodes = (1..=STORED.nodes).map(node).collect();
    Cluster::list_as_members(&mut cluster.nodes, FLAGS);
    (lock, cluster)
}

/// Leaves the nodes' directories, a `backup` from the middle of the load, and the clients' `record`.
async fn write_under_load(cluster: &mut Cluster, old: &Path, scale: Scale, ending: Ending) {
    let start = |cluster: &mut Cluster| {
        cluster.nodes.iter_mut().for_each(|node| node.start_with(Command::new(old)));
    };
    start(cluster);
    let endpoints = cluster.endpoints();
    run(&mut command(old, &format!("init --timeout 80 --endpoints {endpoints}")), "")
        .await
        .unwrap();
    let client = cluster.nodes[cluster.leader().await].connect().await;
    for number in 0..scale.fillers {
        let (key, value) = filler(number);
        eventually("a put", async || client.kv_client().put(&*key, &*value, None).await).await;
    }
    cluster.write(1, 10).await;
    cluster.assert_nothing_is_lost().await;
    // A stop takes a snapshot, so the fillers are in the state and need no replay.
    stop(cluster.nodes.iter_mut()).await;
    start(cluster);
    cluster.leader().await;

    let load = Load::start(cluster, scale.writers, scale.pause).await;
    load.await_more(scale.writes).await;
    let mut back_up = command(old, &format!("backup --endpoints {endpoints} backup"));
    run(back_up.current_dir(&cluster.dir), "").await.unwrap();
    load.await_more(scale.writes).await;
    match ending {
        Ending::Killed => cluster.nodes.iter_mut().for_each(Node::kill),
        Ending::Stopped => {
            // The leader goes last, so that it has entries which it could not commit.
            let leader = cluster.leader().await;
            cluster.nodes.swap(0, leader);
            stop(cluster.nodes[1..].iter_mut()).await;
            stop(cluster.nodes[..1].iter_mut()).await;
        }
    }
    load.finish().await.save(&cluster.dir.path().join("record"));
}

fn filler(number: usize) -> (String, Vec<u8>) {
    (format!("filler/{number}"), vec![number as u8; FILLER_BYTES])
}

async fn stop(nodes: impl Iterator<Item = &mut Node>) {
    for node in nodes.inspect(|node| node.signal(Signal::TERM)).collect::<Vec<_>>() {
        assert!(node.exit().await.success(), "{}", node.messages());
    }
}

/// RocksDB's diagnostic log names paths of this machine, and nothing reads it.
async fn store(cluster: &Cluster, archive: &Path) {
    assert!(!archive.exists(), "an old sample is never made again");
    let options = "--create --gzip --sparse --owner=0 --group=0 --numeric-owner --exclude=LOG* \
                   --exclude=trash/* --file";
    let mut tar = command("tar", options);
    tar.arg(archive).args(["backup", "record"]).args(cluster.nodes.iter().map(|node| &node.name));
    run(tar.current_dir(&cluster.dir), "").await.unwrap();
}

async fn assert_upgrades(cluster: &mut Cluster, scale: Scale) {
    let unapplied: Vec<_> = cluster.nodes.iter().map(check_hashes_and_count_unapplied).collect();
    assert!(unapplied.iter().any(|count| *count > 0), "every entry was applied");
    let files_before: Vec<_> = cluster.nodes.iter().map(large_files_and_tables).collect();

    // A node takes a snapshot once it has compared its rows with every member's, and that may begin a compaction. So its
    // tables are looked at while one member is missing.
    let last = cluster.nodes.len() - 1;
    for (number, before) in files_before.iter().enumerate() {
        if number == last {
            cluster.nodes[0].freeze();
        }
        let node = &mut cluster.nodes[number];
        node.start();
        node.await_status("its start", |_| true).await;
        assert!(before.is_subset(&large_files_and_tables(node)), "{} rewrote files", node.name);
    }
    cluster.nodes[0].thaw();
    cluster.leader().await;
    let filler_bytes = (scale.fillers * FILLER_BYTES) as u64;
    for (node, before) in cluster.nodes.iter().zip(files_before) {
        let read = bytes_read_by(node);
        assert!(read < scale.read_bytes_max, "{} read {read} bytes to start", node.name);
        assert!(before.iter().map(|file| file.len).sum::<u64>() >= filler_bytes);
        let after = large_files_and_tables(node);
        assert!(before.difference(&after).all(|it| it.is_table), "{} rewrote values", node.name);
    }

    cluster.acknowledged.clear();
    cluster.write(10, 300).await;
    cluster.assert_nothing_is_lost().await;
    let mut record = Record::load(&cluster.dir.path().join("record"));
    record.settle(&cluster.nodes[0]).await;
    for node in &cluster.nodes {
        record.assert_events_on(node).await;
        record.assert_keys_on(node, i64::MAX).await;
        assert_has_fillers(node, scale).await;
        let status = node.status().await;
        assert!(status.fetched_bytes == 0 && status.possible_loss.is_none(), "{status:?}");
    }
    stop(cluster.nodes.iter_mut()).await;
    for node in &cluster.nodes {
        check_hashes_and_count_unapplied(node);
    }

    let backup = cluster.dir.path().join("backup");
    tidemark(&format!("verify {}", backup.display())).await.unwrap();
    let mut restored = Cluster::plan(1, "127.0.0.1", "");
    restored.nodes[0].restore(&backup).await.unwrap();
    restored.start_new("").await;
    let last = Backup::load(&backup).unwrap().listing().progress.position.index;
    record.assert_keys_on(&restored.nodes[0], last.0.cast_signed()).await;
    assert_has_fillers(&restored.nodes[0], scale).await;
}

async fn assert_has_fillers(node: &Node, scale: Scale) {
    let mut client = node.connect().await;
    for (key, value) in (0..scale.fillers).map(filler) {
        let found = client.get(&*key, None).await.unwrap();
        assert!(found.kvs().first().is_some_and(|kv| kv.value() == value), "{key} is lost");
    }
}

/// Checks that this build computes every link in a stopped node's log, and its state's running hash, as
/// their writer did. Otherwise two members that were upgraded at different entries would seem to differ.
fn check_hashes_and_count_unapplied(node: &Node) -> u64 {
    let saved = verify_state(&node.data_dir.join("state"), |_| {}).unwrap();
    let log = Log::inspect(Arc::new(RealDisk), &node.data_dir.join("log")).unwrap();
    let (mut progress, mut hash, mut has_met_state) = (Progress::default(), None, false);
    for entry in log.entries().map(Result::unwrap) {
        let link = link::split(&entry.payload).0;
        assert!(link == hash || entry.index.0 <= 2, "the link of entry {}", entry.index);
        hash = Some(link::hash_of(&entry));
        progress.advance(writes_of(&entry));
        has_met_state |= progress == saved;
    }
    assert!(has_met_state, "the log of {} does not lead to {saved:?}", node.name);
    progress.position.index.0 - saved.position.index.0
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct StateFile {
    inode: u64,
    len: u64,
    modified: std::time::SystemTime,
    is_table: bool,
}

/// The state's tables, and the blob files that hold the fillers. Others may have garbage to collect.
fn large_files_and_tables(node: &Node) -> BTreeSet<StateFile> {
    let [database, _] = ReadableState::databases_in(&node.data_dir.join("state")).unwrap();
    let has_filler = |path: &Path| {
        let is_uniform = |piece: &[u8]| piece[0] != 0 && piece.iter().all(|byte| *byte == piece[0]);
        fs::read(path).is_ok_and(|bytes| bytes.chunks_exact(FILLER_BYTES / 2).any(is_uniform))
    };
    let paths = fs::read_dir(database.unwrap()).unwrap().map(|file| file.unwrap().path());
    let describe = |path: PathBuf| {
        let is_table = path.extension().is_some_and(|it| it == "sst");
        let it = path.metadata().ok().filter(|_| is_table || has_filler(&path))?;
        Some(StateFile {
            inode: it.ino(),
            len: it.len(),
            modified: it.modified().unwrap(),
            is_table,
        })
    };
    paths.filter_map(describe).collect()
}

fn bytes_read_by(node: &Node) -> u64 {
    let counters = fs::read_to_string(format!("/proc/{}/io", node.pid())).unwrap();
    counters.lines().find_map(|line| line.strip_prefix("rchar: ")).unwrap().parse().unwrap()
}
