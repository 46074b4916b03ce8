//! The main job at full size: a load that keeps the size level, on a [computed state](crate::computed).
//!
//! Each node has an emulated disk, a mount of the old files and a cgroup of its own, and so its own page cache.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tidemark_bench::{Load, Point};
use tidemark_cluster::remove_dir_if_present;
use tidemark_harness::cgroup::Cgroup;
use tidemark_log::Term;
use tidemark_store::{Store, StoreConfig};

use super::harness::Harness;
use super::loss::{await_catch_up, kill};
use super::minutes::Minutes;
use super::nodes::{NODES, Nodes, SHORT_WAIT};
use super::usage::Totals;
use crate::computed::{Rows, Shape, generate_once, graft};
use crate::disks::DiskKind;

/// What a node may use, page cache included.
const MEMORY_BYTES: u64 = 16 << 30;
const COMMIT_P99_MS: f64 = 5.0;
const RETURN_S: f64 = 180.0;
const SERVE_S: f64 = 5.0;

pub(super) fn steady(harness: &mut Harness) -> Result<()> {
    let (args, shape) = (harness.args.clone(), Shape::new(harness.args.keys));
    ensure!(
        matches!(args.disks.kind, DiskKind::Fast | DiskKind::Network),
        "steady needs --disks fast or network"
    );
    ensure!(args.faults.is_empty() || args.nodes == NODES, "--faults needs five nodes");
    println!("  state    {shape}");
    let generated = generated_state(&shape, harness)?;
    let memory = args.memory.map_or(MEMORY_BYTES, |size| size.as_u64());
    let cgroups = (0..args.nodes).map(|_| Cgroup::limiting_memory(args.cgroup.as_deref(), memory));
    let cgroups = cgroups.collect::<Result<Vec<_>>>()?;
    harness.computed_state = Some(generated.clone());
    let mut nodes = harness.cluster_of(args.nodes, "")?;
    // Walking 80,000 files would be a load of its own, and would fill the caches.
    nodes.measures_disk = false;
    give_state(&mut nodes, &shape, &generated)?;

    let began = Instant::now();
    (0..args.nodes).try_for_each(|node| start_in(&mut nodes, node, &cgroups))?;
    nodes.wait_all_ready()?;
    harness.results.at_most_anyway("cold start, s", began.elapsed().as_secs_f64(), SERVE_S);
    forget_first_logs(&mut nodes, &cgroups)?;

    let flags = format!("--cold-keys {} --computed --read-back 10000 --warm-up 0", shape.keys());
    let (length, mut minutes, mut return_s) = (harness.length(), Minutes::default(), None);
    let report = harness.measure(&mut nodes, "load", &flags, |nodes, load| {
        minutes.watch(nodes, load, length)?;
        for fault in &args.faults {
            match fault {
                Fault::Return => return_s = Some(comeback(nodes, load, &cgroups)?),
                Fault::LeaderKill => kill_leader(nodes, load, &cgroups)?,
            }
        }
        Ok(())
    })?;
    minutes.print(&report.minutes);
    let judged = report
        .minutes
        .iter()
        .take(length.as_secs().div_ceil(60) as usize)
        .skip(args.unjudged_minutes);
    let worst = |figure: fn(&Point) -> f64| judged.clone().map(figure).reduce(f64::max);
    if let (Some(write), Some(read)) = (worst(|it| it.writes.p99_ms), worst(|it| it.read_p99_ms)) {
        harness.results.at_most("worst minute's commit p99, ms", write, COMMIT_P99_MS);
        harness.results.at_most("worst minute's read p99, ms", read, COMMIT_P99_MS);
    }
    let refused = report.writes.refused + report.reads.refused;
    harness.results.at_most_anyway("refused requests", refused as f64, 0.0);
    if let Some(seconds) = return_s {
        harness.results.at_most_anyway("return from behind the log, s", seconds, RETURN_S);
    }
    fs::write(harness.out().join("minutes.json"), serde_json::to_string(&minutes)?)?;
    Ok(())
}

/// Opens the state in this process, with a tighter bound on its garbage, and times the collector for `--seconds`.
///
/// There is no log to yield to, so this is the most that it can do. `--memory` is the state's half of `--memory-limit`.
pub(super) fn collection(harness: &mut Harness) -> Result<()> {
    let (args, shape) = (harness.args.clone(), Shape::new(harness.args.keys));
    ensure!(
        matches!(args.disks.kind, DiskKind::Fast | DiskKind::Network),
        "collection needs --disks fast or network"
    );
    println!("  state    {shape}");
    let generated = generated_state(&shape, harness)?;
    harness.computed_state = Some(generated.clone());
    let mut nodes = harness.cluster_of(1, "")?;
    nodes.measures_disk = false;
    give_state(&mut nodes, &shape, &generated)?;

    let config = StoreConfig {
        garbage_bytes_min: 0,
        lenient_garbage_bytes: 0,
        live_bytes_per_garbage_byte: 8,
        ..StoreConfig::with_memory(args.memory.map_or(2 << 30, |size| size.as_u64() as usize))
    };
    let path = nodes.cluster.nodes()[0].data_dir.join("state");
    let store = Store::open(&path, config, Arc::new(|_| true))?;
    let cpu_s = || Totals::of(std::process::id()).map_or(0.0, |totals| totals.cpu_s);
    let (before, cpu_before, began) = (store.poll()?, cpu_s(), Instant::now());
    let (mut after, mut seconds) = (before, 0.0);
    while began.elapsed() < harness.length() {
        std::thread::sleep(Duration::from_millis(20));
        let stats = store.poll()?;
        if stats.disk_bytes < after.disk_bytes {
            (after, seconds) = (stats, began.elapsed().as_secs_f64());
        }
    }
    ensure!(after.disk_bytes < before.disk_bytes, "nothing was collected");
    let freed_mb = (before.disk_bytes - after.disk_bytes) as f64 / 1e6;
    let copied_mb = (after.compacted_bytes - before.compacted_bytes) as f64 / 1e6;
    harness.results.note("freed, MB/s", freed_mb / seconds);
    harness.results.note("written, MB/s", copied_mb / seconds);
    harness.results.note("CPU for each GB freed, s", (cpu_s() - cpu_before) / freed_mb * 1e3);
    Ok(())
}

/// What happens to five nodes after the steady part, while the load goes on.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub(super) enum Fault {
    /// A follower stays away until it is behind the log, and returns.
    Return,
    /// The leader is killed, and started again.
    LeaderKill,
}

fn generated_state(shape: &Shape, harness: &Harness) -> Result<PathBuf> {
    let rows = if harness.args.store_rows { Rows::Stored } else { Rows::Computed };
    generate_once(shape, rows, harness.args.states.as_deref().unwrap_or(harness.dir()))
}

/// Creates the cluster, stops it, and gives each node the generated state in place of its own.
fn give_state(nodes: &mut Nodes, shape: &Shape, generated: &Path) -> Result<()> {
    let all = 0..nodes.cluster.nodes().len();
    nodes.cluster.start_new()?;
    nodes.wait_all_ready()?;
    nodes.wait_serving(0)?;
    all.clone().try_for_each(|node| nodes.wait_caught_up(node).map(drop))?;
    let (leader, status) = nodes.wait_for("a leader", SHORT_WAIT, Nodes::leader_now)?;
    let ids = all.map(|node| Some(nodes.status(node)?.member_id));
    let ids: Vec<_> = ids.collect::<Option<_>>().context("a node is silent")?;
    stop_all(nodes, leader);
    std::thread::scope(|scope| {
        let start = |node: usize| {
            let (mount, state) =
                (nodes.old_files(node), nodes.cluster.nodes()[node].data_dir.join("state"));
            let (term, ids) = (Term(status.term), &ids);
            scope.spawn(move || graft(shape, generated, &mount, &state, term, ids))
        };
        let threads: Vec<_> = (0..ids.len()).map(start).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("it does not panic"))
    })?;
    (0..ids.len()).try_for_each(|node| nodes.evict_page_cache(node))
}

/// The leader stops last, so that it hands over to nobody, and the term stands.
fn stop_all(nodes: &mut Nodes, leader: usize) {
    for node in (0..nodes.cluster.nodes().len()).filter(|node| *node != leader).chain([leader]) {
        nodes.cluster.terminate(node, SHORT_WAIT);
    }
}

/// Restarts the nodes without the logs that they had before the graft. Those begin at the first entry, so each node
/// would read all of its tables before it deleted them. A cluster of this size has trimmed that entry long ago.
fn forget_first_logs(nodes: &mut Nodes, cgroups: &[Cgroup]) -> Result<()> {
    (0..cgroups.len()).try_for_each(|node| nodes.wait_caught_up(node).map(drop))?;
    let (leader, _) = nodes.wait_for("a leader", SHORT_WAIT, Nodes::leader_now)?;
    stop_all(nodes, leader);
    for node in 0..cgroups.len() {
        remove_dir_if_present(&nodes.cluster.nodes()[node].data_dir.join("log/emptied"))?;
        start_in(nodes, node, cgroups)?;
    }
    nodes.wait_all_ready().map(drop)
}

fn start_in(nodes: &mut Nodes, node: usize, cgroups: &[Cgroup]) -> Result<()> {
    nodes.cluster.start(node)?;
    cgroups[node].admit(nodes.pid(node)?)
}

/// Returns how long the follower took to catch up. Its absence lasts as long as `--log-retain` makes it.
fn comeback(nodes: &mut Nodes, load: &Load, cgroups: &[Cgroup]) -> Result<f64> {
    let [_, away, ..] = nodes.leader_first()?;
    kill(nodes, load, away);
    let (_, leader) = nodes.wait_for("a leader", SHORT_WAIT, Nodes::leader_now)?;
    nodes.wait_trimmed_past(leader.written_index + 1)?;
    load.annotate("return");
    start_in(nodes, away, cgroups)?;
    await_catch_up(nodes, load, away)
}

fn kill_leader(nodes: &mut Nodes, load: &Load, cgroups: &[Cgroup]) -> Result<()> {
    let [leader, ..] = nodes.leader_first()?;
    kill(nodes, load, leader);
    nodes.sleep(Duration::from_secs(3))?;
    start_in(nodes, leader, cgroups)?;
    await_catch_up(nodes, load, leader).map(drop)
}
