//! Measures each cost that could grow with the state, on [generated](super::generator) states.
//!
//! For each size, five nodes share one state's files, and start with nothing cached. Stalls are measured on a
//! cluster of one, where no majority hides them.

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use tidemark_bench::{Load, Percentiles, Report};
use tidemark_cluster::remove_dir_if_present;
use tidemark_harness::cgroup::Cgroup;
use tidemark_kv::HASH_INTERVAL;
use tidemark_log::{Index, Position, Term};
use tidemark_store::{Store, StoreConfig};

use super::applying::{Timing, median, time_work};
use super::costs::{self, Costs, Kind};
use super::counting::Pager;
use super::generator::{Shape, in_parallel, link_state};
use super::harness::Harness;
use super::loss::{avoiding, await_catch_up, kill, start};
use super::nodes::{NODES, Nodes, SHORT_WAIT};
use super::probe::beside_probe;
use super::usage::Totals;

const SERVE_S: f64 = 5.0;
const PAGE_MS: f64 = 10.0;
/// The memory of the lone node, unless `--memory` is given. Half of it is left for the page cache.
const MEMORY_BYTES: u64 = 4 << 30;
/// The log is short, because the disk is needed for the rows.
const SERVE_FLAGS: &str = "--log-retain 256MiB";
/// A node begins to scrub its state this long after it has started.
const SCRUB_BEGINS: Duration = Duration::from_secs(30);
/// The rate of the load on empty caches is the usual rate divided by this.
const UNCACHED_RATE_DIVISOR: u64 = 20;
const COLD_STARTS: usize = 3;

/// The longest stall at different times, in ms. The collector works throughout. Reads count too,
/// because they wait for the applier, and writes do not.
#[derive(Clone, Copy, Default)]
struct Stalls {
    snapshots: f64,
    scrub_begins: f64,
    otherwise: f64,
}

/// The cgroups whose memory holds all that this scenario has cached, so that it can empty its own
/// caches and nobody else's.
struct Caches {
    own: Cgroup,
    lone_node: Cgroup,
}

impl Caches {
    /// Drops the cached pages, directory entries and inodes of the files on the disk of `dir`.
    fn empty(&self, dir: &Path) -> Result<()> {
        rustix::fs::syncfs(File::open(dir)?)?;
        self.lone_node.reclaim_memory()?;
        self.own.reclaim_memory()
    }
}

pub(super) fn sparse_state(harness: &mut Harness) -> Result<()> {
    let parent = harness.args.cgroup.as_deref();
    let memory = harness.args.memory.map_or(MEMORY_BYTES, |size| size.as_u64());
    let caches = Caches {
        own: Cgroup::limiting_memory(parent, 4 * MEMORY_BYTES)?,
        lone_node: Cgroup::limiting_memory(parent, memory)?,
    };
    let _inside = caches.own.enter()?;
    let mut costs = Costs::load(harness.args.states.as_deref().unwrap_or(harness.dir()))?;
    for size in harness.args.sizes.clone() {
        let outcome = measure_size(harness, &caches, &mut costs, size);
        caches.empty(&harness.args.data_dir)?;
        outcome?;
        costs.save(&harness.out().join("costs.svg"), harness.rate)?;
    }
    Ok(())
}

fn measure_size(
    harness: &mut Harness,
    caches: &Caches,
    costs: &mut Costs,
    size: ByteSize,
) -> Result<()> {
    let shape = Shape::new(size.as_u64(), harness.args.rows_max);
    let name = size.display().si().to_string().replace(".0", "");
    println!("\n--- {name}: {shape}");
    let states = harness.args.states.as_deref().unwrap_or(harness.dir());
    let state = states.join(format!("state-{}-{}", shape.bytes, shape.rows));
    if !state.exists() {
        let unfinished = state.with_extension("unfinished");
        remove_dir_if_present(&unfinished)?;
        let began = Instant::now();
        shape.generate(&unfinished)?;
        fs::rename(&unfinished, &state)?;
        println!("generated in {:.0?}", began.elapsed());
    }
    let mut run = Run { harness, caches, shape, name, state: &state, costs };
    if run.harness.selects("applying") {
        run.hold_ups()?;
    }
    if run.harness.selects("cold start") {
        run.cold_starts()?;
    }
    if run.harness.selects("latency") {
        run.latencies()?;
    }
    if run.harness.selects("five nodes") {
        run.five_nodes()?;
    }
    if run.harness.selects("return") {
        run.comeback("usual load", &run.harness.bounded_keys())?;
    }
    if run.harness.selects("scattered") {
        run.comeback("old keys", &run.old_keys())?;
    }
    if run.harness.selects("count") {
        run.counts()?;
    }
    harness.clear()?;
    if harness.args.states.is_none() {
        fs::remove_dir_all(&state)?;
    }
    Ok(())
}

/// The measurements of one size.
struct Run<'a> {
    harness: &'a mut Harness,
    caches: &'a Caches,
    shape: Shape,
    name: String,
    state: &'a Path,
    costs: &'a mut Costs,
}

impl Run<'_> {
    /// Prints a figure, and adds it to the results and to a `line` of the plot.
    fn record(&mut self, kind: Kind, line: &str, figure: f64) {
        let name = format!("{}, {line}: {}", self.name, kind.name);
        match kind.limit {
            Some(limit) if kind.is_of_load => self.harness.results.at_most(&name, figure, limit),
            Some(limit) => self.harness.results.at_most_anyway(&name, figure, limit),
            None => self.harness.results.note(&name, figure),
        }
        self.costs.set(kind, line, self.shape.bytes, figure);
    }

    /// Creates a cluster, stops it, and gives each node the generated state in place of its own.
    fn stopped_cluster(&mut self, count: usize) -> Result<Nodes> {
        let mut nodes = self.harness.cluster_of(count, SERVE_FLAGS)?;
        // Walking 80,000 files would be a load of its own, and would fill the caches.
        nodes.measures_disk = false;
        nodes.cluster.start_new()?;
        nodes.wait_all_ready()?;
        nodes.wait_serving(0)?;
        let term = Term(nodes.leader_now().context("there is no leader")?.1.term);
        (0..count).for_each(|node| _ = nodes.cluster.terminate(node, SHORT_WAIT));
        let paths: Vec<_> =
            nodes.cluster.nodes().iter().map(|it| it.data_dir.join("state")).collect();
        let open = |path| Store::open(path, StoreConfig::default(), Arc::new(|_| true));
        let membership = open(&paths[0])?.membership()?.context("no membership")?;
        in_parallel(count as u64, |node| {
            let path = &paths[node as usize];
            fs::remove_dir_all(path)?;
            link_state(self.state, path)?;
            let store = open(path)?;
            // A real state has passed many milestones, and a return needs one.
            let index = (store.progress().position.index.0 + 1).next_multiple_of(HASH_INTERVAL);
            Ok(store.skip_to(Position { term, index: Index(index) }, membership.payload.clone())?)
        })?;
        Ok(nodes)
    }

    /// Starts five nodes with nothing cached.
    fn cold_cluster(&mut self) -> Result<Nodes> {
        let mut nodes = self.stopped_cluster(NODES)?;
        self.empty_caches()?;
        nodes.cluster.start_all()?;
        nodes.wait_all_ready()?;
        Ok(nodes)
    }

    /// Puts the load with old keys on the followers, and then kills the leader.
    fn five_nodes(&mut self) -> Result<()> {
        let (mut nodes, length) = (self.cold_cluster()?, self.harness.length());
        let [leader, ..] = nodes.leader_first()?;
        let flags = format!("{} {}", self.old_keys(), avoiding(&nodes, leader));
        let label = format!("{} five nodes", self.name);
        let report = self.harness.measure_without_faults(&mut nodes, &label, &flags)?;
        self.harness.results.budget(&report);
        self.costs.set(costs::P99, "five nodes", self.shape.bytes, report.writes.latency.p99_ms);
        let open_files = fs::read_dir(format!("/proc/{}/fd", nodes.pid(leader)?))?.count();
        self.record(costs::FILES, "leader", open_files as f64);
        self.record(costs::MEMORY, "leader", peak_mib(&nodes, leader)?);

        let label = format!("{} killed leader", self.name);
        let report = self.harness.measure(&mut nodes, &label, &flags, |nodes, load| {
            nodes.sleep(length / 8)?;
            kill(nodes, load, leader);
            nodes.sleep(length / 2)
        })?;
        self.record(costs::PAUSE, "killed leader", report.longest_gap_ms);
        Ok(())
    }

    fn old_keys(&self) -> String {
        format!("--cold-keys {} --sparse --read-back 1000", self.shape.rows)
    }

    fn empty_caches(&self) -> Result<()> {
        self.caches.empty(&self.harness.args.data_dir)
    }

    /// Lets a follower fall behind the log, and brings it back under a load with these `flags`.
    fn comeback(&mut self, line: &str, flags: &str) -> Result<()> {
        let mut nodes = self.cold_cluster()?;
        let [_, away, ..] = nodes.leader_first()?;
        let flags = format!("{flags} {}", avoiding(&nodes, away));
        let (label, mut took_s) = (format!("{} return after {line}", self.name), 0.0);
        self.harness.measure(&mut nodes, &label, &flags, |nodes, load| {
            kill(nodes, load, away);
            let (_, leader) = nodes.wait_for("a leader", SHORT_WAIT, Nodes::leader_now)?;
            nodes.wait_trimmed_past(leader.written_index + 1)?;
            start(nodes, load, away)?;
            took_s = await_catch_up(nodes, load, away)?;
            Ok(())
        })?;
        let fetched_bytes = nodes.status(away).context("the follower is silent")?.fetched_bytes;
        self.record(costs::RETURN, line, took_s);
        self.harness.results.note("fetched, MB", fetched_bytes as f64 / 1e6);
        Ok(())
    }

    /// Times pages whose count is of all keys.
    fn counts(&mut self) -> Result<()> {
        let mut nodes = self.stopped_cluster(1)?;
        nodes.cluster.start(0)?;
        nodes.wait_serving(0)?;
        let pager = Pager::of(&nodes, 0)?;
        let keys = self.shape.rows + 1;
        anyhow::ensure!(pager.page(0)?.count as u64 == keys, "the count is not {keys}");

        let (length, mut times) = (self.harness.length(), [Vec::new(), Vec::new()]);
        self.measure(&mut nodes, "beside pages", "", |_, _| {
            times = pager.present_and_past(length)?;
            Ok(())
        })?;
        nodes.cluster.terminate(0, SHORT_WAIT);
        nodes.cluster.start(0)?;
        nodes.wait_serving(0)?;
        let first = Pager::of(&nodes, 0)?.page(0)?;

        let results = &mut self.harness.results;
        for (when, times) in ["present", "past"].into_iter().zip(times) {
            let slowest = times.iter().copied().fold(0.0, f64::max);
            results.note(&format!("slowest page at a {when} revision, ms"), slowest);
            results.at_most(
                &format!("median page at a {when} revision, ms"),
                median(times),
                PAGE_MS,
            );
        }
        results.at_most("first page after a start, ms", first.ms, PAGE_MS);
        Ok(())
    }

    fn hold_ups(&mut self) -> Result<()> {
        let path = self.harness.dir().join("state");
        link_state(self.state, &path)?;
        let (open_ms, timings) = time_work(&path)?;
        self.record(costs::WORK, "warm open", open_ms);
        for Timing { name, duration_ms, hold_up_ms } in timings {
            self.record(costs::WORK, name, duration_ms);
            self.record(costs::HOLD_UP, name, hold_up_ms);
        }
        Ok(fs::remove_dir_all(path)?)
    }

    /// Kills a node under load, and restarts it with nothing cached. Two other nodes stay down, so
    /// no write is acknowledged until it votes and syncs again.
    fn cold_starts(&mut self) -> Result<()> {
        const COLD: usize = 0;
        let mut nodes = self.stopped_cluster(NODES)?;
        nodes.cluster.start_all()?;
        nodes.wait_all_ready()?;
        nodes.cluster.kill(NODES - 1);
        nodes.cluster.kill(NODES - 2);
        let mut starts = Vec::new();
        for start in 1..=COLD_STARTS {
            nodes.wait_serving(COLD + 1)?;
            let label = format!("{} before cold start {start}", self.name);
            let flags = format!(
                "--endpoints {} --read-back 0",
                nodes.cluster.endpoints()[..NODES - 2].join(",")
            );
            let length = self.harness.length() / 10;
            self.harness.measure(&mut nodes, &label, &flags, |nodes, _| nodes.sleep(length))?;
            nodes.cluster.kill(COLD);
            // By then the others know that they have no majority.
            nodes.sleep(Duration::from_secs(1))?;
            self.empty_caches()?;

            let began = Instant::now();
            nodes.cluster.start(COLD)?;
            nodes.wait_serving(COLD + 1)?;
            let vote_s = began.elapsed().as_secs_f64();
            nodes.wait_caught_up(COLD)?;
            nodes.wait_serving(COLD)?;
            let serve_s = began.elapsed().as_secs_f64();
            let totals = Totals::of(nodes.pid(COLD)?).context("the node is gone")?;
            println!(
                "  start    voted after {vote_s:.2} s, served after {serve_s:.2} s, read {} MB",
                totals.read_bytes / 1_000_000
            );
            starts.push((vote_s, serve_s));
        }
        let (votes, serves) = starts.into_iter().unzip();
        self.record(costs::START, "until it votes", median(votes));
        self.record(
            Kind { limit: Some(SERVE_S), ..costs::START },
            "until it serves",
            median(serves),
        );
        Ok(())
    }

    fn latencies(&mut self) -> Result<()> {
        let mut nodes = self.stopped_cluster(1)?;
        self.shape.fill_emptiest_files(&nodes.cluster.nodes()[0].data_dir.join("state"))?;
        self.empty_caches()?;
        nodes.cluster.start(0)?;
        self.caches.lone_node.admit(nodes.pid(0)?)?;
        nodes.wait_serving(0)?;
        let scrub_at = Instant::now() + SCRUB_BEGINS;
        self.record(costs::MEMORY, "after a start", peak_mib(&nodes, 0)?);

        let length = self.harness.length();
        let rate = (self.harness.rate / UNCACHED_RATE_DIVISOR).max(1);
        // The warm-up is long enough to open the tables, and reads next to none of their rows.
        let flags = format!("{} --rate {rate} --warm-up 1", self.old_keys());

        self.measure(&mut nodes, "uncached rows", &flags, |nodes, _| nodes.sleep(length / 6))?;

        // The warm-up brings the filters into memory, as they would be after a minute of service.
        let flags = format!("{} --warm-up {}", self.harness.bounded_keys(), length.as_secs() / 3);
        let (mut snapshots, mut scrub_s) = (Vec::new(), 0.0);
        let report = self.measure(&mut nodes, "usual load", &flags, |nodes, load| {
            scrub_s =
                (load.elapsed() + scrub_at.saturating_duration_since(Instant::now())).as_secs_f64();
            snapshots = watch_snapshots(nodes, load, length)?;
            Ok(())
        })?;
        let stalls = Stalls::of(&report, &snapshots, scrub_s);
        self.harness.results.note("snapshots", snapshots.len() as f64);
        self.record(costs::STALL, "in a snapshot", stalls.snapshots);
        self.record(costs::STALL, "scrub's start", stalls.scrub_begins);
        self.record(costs::STALL, "otherwise", stalls.otherwise);

        let flags = self.old_keys();

        self.measure(&mut nodes, "old keys", &flags, |nodes, _| nodes.sleep(length / 3))?;
        self.record(costs::MEMORY, "lone node", peak_mib(&nodes, 0)?);
        Ok(())
    }

    fn measure(
        &mut self,
        nodes: &mut Nodes,
        line: &str,
        flags: &str,
        script: impl FnOnce(&mut Nodes, &Load) -> Result<()>,
    ) -> Result<Report> {
        let (label, dir) = (format!("{} {line}", self.name), self.harness.dir().to_owned());
        let mut probe = Percentiles::default();
        let report = self.harness.measure(nodes, &label, flags, |nodes, load| {
            ((), probe) = beside_probe(&dir, || script(nodes, load))?;
            Ok(())
        })?;
        println!("  probe    bare fsyncs meanwhile: {probe}");
        let results = &mut self.harness.results;
        results.note("p99 of bare fsyncs, ms", probe.p99_ms);
        results.note("slowest bare fsync, ms", probe.max_ms);
        self.record(costs::P99, line, report.writes.latency.p99_ms);
        Ok(report)
    }
}

fn peak_mib(nodes: &Nodes, node: usize) -> Result<f64> {
    let totals = Totals::of(nodes.pid(node)?).context("the node is gone")?;
    Ok((totals.peak_memory_bytes >> 20) as f64)
}

/// Waits for `length`, and returns when each snapshot of the lone node began and ended, in seconds.
fn watch_snapshots(nodes: &mut Nodes, load: &Load, length: Duration) -> Result<Vec<(f64, f64)>> {
    let (mut snapshots, mut last_index) = (Vec::new(), None);
    nodes.wait_until("time to pass", Duration::MAX, |nodes| {
        if let Some(status) = nodes.status(0) {
            let index = status.state_flushed_index;
            if last_index.replace(index).is_some_and(|last| last != index) {
                load.annotate("snapshot");
                let end_s = load.elapsed().as_secs_f64();
                snapshots.push((end_s - status.state_flush_ms as f64 / 1000.0, end_s));
            }
        }
        load.elapsed() >= length
    })?;
    Ok(snapshots)
}

impl Stalls {
    fn of(report: &Report, snapshots: &[(f64, f64)], scrub_s: f64) -> Self {
        // A point covers the 100 ms from its time on, and a node's status is up to 100 ms late.
        let is_within = |at_s: f64, (from, to): (f64, f64)| (from - 0.2..=to).contains(&at_s);
        let mut stalls = Self::default();
        for point in &report.timeline {
            // The scrub's clock started a little before the node served.
            let slowest = if is_within(point.at_s, (scrub_s - 1.0, scrub_s + 0.2)) {
                &mut stalls.scrub_begins
            } else if snapshots.iter().any(|snapshot| is_within(point.at_s, *snapshot)) {
                &mut stalls.snapshots
            } else {
                &mut stalls.otherwise
            };
            *slowest = slowest.max(point.writes.max_ms).max(point.read_p99_ms);
        }
        stalls
    }
}
