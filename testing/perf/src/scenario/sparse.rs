//! Measures each cost that could grow with the state, on [generated](super::generator) states.
//!
//! For each size, five nodes share one state's files, and one of them is restarted with nothing
//! cached. Latency is then measured on a cluster of one. That stands for a node with a disk of its
//! own, and no majority hides its stalls.

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use tidemark_bench::chart::{Axis, Chart, Line, Panel};
use tidemark_bench::{Load, Percentiles, Report};
use tidemark_cluster::remove_dir_if_present;
use tidemark_harness::cgroup::Cgroup;
use tidemark_log::{Position, Term};
use tidemark_store::{Store, StoreConfig};

use super::applying::{HoldUps, median};
use super::counting::Pager;
use super::generator::{Shape, link_state};
use super::harness::Harness;
use super::loss::{avoiding, await_catch_up, kill, start};
use super::nodes::{NODES, Nodes, SHORT_WAIT};
use super::probe::beside_probe;
use super::usage::Totals;

const VOTE_S: f64 = 1.0;
const SERVE_S: f64 = 5.0;
const STALL_MS: f64 = 10.0;
const PAGE_MS: f64 = 10.0;
const BUDGET_P99_MS: f64 = 5.0;
const MEMORY_LIMIT_MIB: f64 = 2048.0;
/// The memory of the lone node, unless `--memory` is given. Half of it is left for the page cache.
const MEMORY_BYTES: u64 = 4 << 30;
/// The log is short, because the disk is needed for the rows.
const SERVE_FLAGS: &str = "--log-retain 256MiB";
/// A node begins to scrub its state this long after it has started.
const SCRUB_BEGINS: Duration = Duration::from_secs(30);
/// The rate of the load on empty caches is the usual rate divided by this.
const UNCACHED_RATE_DIVISOR: u64 = 20;
const COLD_STARTS: usize = 3;

/// What one size of state cost.
#[derive(Default)]
struct Costs {
    gigabytes: f64,
    vote_s: f64,
    serve_s: f64,
    started_mib: f64,
    peak_mib: f64,
    uncached: Latency,
    usual: Latency,
    old_keys: Latency,
    stalls: Stalls,
    hold_ups: HoldUps,
}

/// The latency of writes, and that of bare fsyncs at the same time.
#[derive(Clone, Copy, Default)]
struct Latency {
    writes: Percentiles,
    probe: Percentiles,
}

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
    harness.require_shared_disk()?;
    let parent = harness.args.cgroup.as_deref();
    let memory = harness.args.memory.map_or(MEMORY_BYTES, |size| size.as_u64());
    let caches = Caches {
        own: Cgroup::limiting_memory(parent, 4 * MEMORY_BYTES)?,
        lone_node: Cgroup::limiting_memory(parent, memory)?,
    };
    let _inside = caches.own.enter()?;
    let mut costs = Vec::new();
    for size in harness.args.sizes.clone() {
        let outcome = measure_size(harness, &caches, size);
        caches.empty(&harness.args.data_dir)?;
        costs.push(outcome?);
        fs::write(harness.out().join("costs.svg"), plot(&costs, harness.rate).to_string())?;
    }
    Ok(())
}

fn measure_size(harness: &mut Harness, caches: &Caches, size: ByteSize) -> Result<Costs> {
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
    let mut run = Run { harness, caches, shape, name, state: &state, costs: Costs::default() };
    if run.harness.selects("applying") {
        run.hold_ups()?;
    }
    if run.harness.selects("cold start") {
        run.cold_starts()?;
    }
    if run.harness.selects("latency") {
        run.latencies()?;
    }
    if run.harness.selects("return") {
        run.comeback()?;
    }
    if run.harness.selects("count") {
        run.counts()?;
    }
    let costs = Costs { gigabytes: shape.bytes as f64 / 1e9, ..run.costs };
    harness.clear()?;
    if harness.args.states.is_none() {
        fs::remove_dir_all(&state)?;
    }
    Ok(costs)
}

/// The measurements of one size.
struct Run<'a> {
    harness: &'a mut Harness,
    caches: &'a Caches,
    shape: Shape,
    name: String,
    state: &'a Path,
    costs: Costs,
}

impl Run<'_> {
    /// Creates a cluster, stops it, and gives each node the generated state in place of its own.
    fn stopped_cluster(&mut self, count: usize) -> Result<Nodes> {
        let mut nodes = self.harness.cluster_of(count, SERVE_FLAGS)?;
        // Walking 80,000 files would be a load of its own, and would fill the caches.
        nodes.measures_disk = false;
        nodes.cluster.start_new()?;
        nodes.wait_all_ready()?;
        nodes.wait_serving(0)?;
        let term = Term(nodes.leader_now().context("there is no leader")?.1.term);
        let mut membership = None;
        for node in 0..count {
            nodes.cluster.terminate(node, SHORT_WAIT);
            let path = nodes.cluster.nodes()[node].data_dir.join("state");
            let open = || Store::open(&path, StoreConfig::default(), Arc::new(|_| true));
            if membership.is_none() {
                membership = open()?.membership()?;
            }
            fs::remove_dir_all(&path)?;
            link_state(self.state, &path)?;
            let (store, membership) = (open()?, membership.clone().context("no membership")?);
            let index = store.progress().position.index + 1;
            store.skip_to(Position { term, index }, membership.payload)?;
        }
        Ok(nodes)
    }

    fn old_keys(&self) -> String {
        format!("--cold-keys {} --sparse --read-back 1000", self.shape.rows)
    }

    fn empty_caches(&self) -> Result<()> {
        self.caches.empty(&self.harness.args.data_dir)
    }

    /// Lets a follower fall behind the log, and brings it back under load. It and its donor read all
    /// of their rows, however little it has missed.
    fn comeback(&mut self) -> Result<()> {
        let mut nodes = self.stopped_cluster(NODES)?;
        nodes.cluster.start_all()?;
        nodes.wait_all_ready()?;
        let [_, away, ..] = nodes.leader_first()?;
        let flags = format!("{} {}", self.harness.bounded_keys(), avoiding(&nodes, away));
        let (label, mut took_s) = (format!("{} return", self.name), 0.0);
        self.harness.measure(&mut nodes, &label, &flags, |nodes, load| {
            kill(nodes, load, away);
            let (_, leader) = nodes.wait_for("a leader", SHORT_WAIT, Nodes::leader_now)?;
            nodes.wait_trimmed_past(leader.written_index + 1)?;
            start(nodes, load, away)?;
            took_s = await_catch_up(nodes, load, away)?;
            Ok(())
        })?;
        let fetched_bytes = nodes.status(away).context("the follower is silent")?.fetched_bytes;
        self.harness.results.note("caught up after, s", took_s);
        self.harness.results.note("fetched, MB", fetched_bytes as f64 / 1e6);
        Ok(())
    }

    /// The generated state has no counts, like one of an earlier release. So its first page scans, while they are made.
    fn counts(&mut self) -> Result<()> {
        let mut nodes = self.stopped_cluster(1)?;
        nodes.cluster.start(0)?;
        nodes.wait_serving(0)?;
        let (pager, began) = (Pager::of(&nodes, 0)?, Instant::now());
        let scanned = pager.page(0)?;
        let mut counted = scanned;
        while counted.ms > 10.0 * PAGE_MS {
            counted = pager.page(0)?;
        }
        anyhow::ensure!(counted.count == scanned.count, "a scan gives another count");
        let counted_s = began.elapsed().as_secs_f64();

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
        results.note("a page that scans, ms", scanned.ms);
        results.note("all keys were counted after, s", counted_s);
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
        self.costs.hold_ups = HoldUps::measure(&path)?;
        let HoldUps { snapshot, scrub_begins, checkpoint } = self.costs.hold_ups;
        for (cause, ms) in
            [("a snapshot", snapshot), ("the scrub", scrub_begins), ("a checkpoint", checkpoint)]
        {
            let name = format!("{}: applying waits for {cause}, ms", self.name);
            self.harness.results.at_most_anyway(&name, ms, STALL_MS);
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
        let name = &self.name;
        let (votes, serves) = starts.into_iter().unzip();
        (self.costs.vote_s, self.costs.serve_s) = (median(votes), median(serves));
        self.harness.results.at_most_anyway(
            &format!("{name}: voting after, s"),
            self.costs.vote_s,
            VOTE_S,
        );
        self.harness.results.at_most_anyway(
            &format!("{name}: serving after, s"),
            self.costs.serve_s,
            SERVE_S,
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
        let memory_mib = |nodes: &Nodes| {
            let totals = Totals::of(nodes.pid(0)?).context("the node is gone")?;
            anyhow::Ok((totals.peak_memory_bytes >> 20) as f64)
        };
        self.costs.started_mib = memory_mib(&nodes)?;

        let length = self.harness.length();
        let rate = (self.harness.rate / UNCACHED_RATE_DIVISOR).max(1);
        // The warm-up is long enough to open the tables, and reads next to none of their rows.
        let flags = format!("{} --rate {rate} --warm-up 1", self.old_keys());
        (_, self.costs.uncached) =
            self.measure(&mut nodes, "uncached rows", &flags, |nodes, _| nodes.sleep(length / 6))?;

        // The warm-up brings the filters into memory, as they would be after a minute of service.
        let flags = format!("{} --warm-up {}", self.harness.bounded_keys(), length.as_secs() / 3);
        let (mut snapshots, mut scrub_s) = (Vec::new(), 0.0);
        let (report, usual) = self.measure(&mut nodes, "usual load", &flags, |nodes, load| {
            scrub_s =
                (load.elapsed() + scrub_at.saturating_duration_since(Instant::now())).as_secs_f64();
            snapshots = watch_snapshots(nodes, load, length)?;
            Ok(())
        })?;
        let stalls = Stalls::of(&report, &snapshots, scrub_s);
        (self.costs.usual, self.costs.stalls) = (usual, stalls);
        let results = &mut self.harness.results;
        results.note("snapshots", snapshots.len() as f64);
        results.at_most("longest stall during a snapshot, ms", stalls.snapshots, STALL_MS);
        results.at_most("longest stall as the scrub begins, ms", stalls.scrub_begins, STALL_MS);
        results.at_most("longest stall otherwise, ms", stalls.otherwise, STALL_MS);

        let flags = self.old_keys();
        (_, self.costs.old_keys) =
            self.measure(&mut nodes, "old keys", &flags, |nodes, _| nodes.sleep(length / 3))?;
        self.costs.peak_mib = memory_mib(&nodes)?;
        let results = &mut self.harness.results;
        results.note("memory after the start, MiB", self.costs.started_mib);
        let name = format!("{}: peak memory, MiB", self.name);
        results.at_most_anyway(&name, self.costs.peak_mib, MEMORY_LIMIT_MIB);
        Ok(())
    }

    fn measure(
        &mut self,
        nodes: &mut Nodes,
        label: &str,
        flags: &str,
        script: impl FnOnce(&mut Nodes, &Load) -> Result<()>,
    ) -> Result<(Report, Latency)> {
        let (label, dir) = (format!("{} {label}", self.name), self.harness.dir().to_owned());
        let mut probe = Percentiles::default();
        let report = self.harness.measure(nodes, &label, flags, |nodes, load| {
            ((), probe) = beside_probe(&dir, || script(nodes, load))?;
            Ok(())
        })?;
        println!("  probe    bare fsyncs meanwhile: {probe}");
        let writes = report.writes.latency;
        let results = &mut self.harness.results;
        results.note("p99 of bare fsyncs, ms", probe.p99_ms);
        results.note("slowest bare fsync, ms", probe.max_ms);
        results.at_most("commit p99, ms", writes.p99_ms, BUDGET_P99_MS);
        Ok((report, Latency { writes, probe }))
    }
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

fn plot(costs: &[Costs], rate: u64) -> Chart {
    let line = |name: &str, cost: fn(&Costs) -> f64| Line {
        name: name.into(),
        points: costs.iter().map(|costs| (costs.gigabytes, cost(costs))).collect(),
    };
    let panel = |y, lines, limit| Panel { y, lines, limit: Some(limit) };
    let p99s = vec![
        line("usual load", |it| it.usual.writes.p99_ms),
        line("old keys", |it| it.old_keys.writes.p99_ms),
        line("uncached rows", |it| it.uncached.writes.p99_ms),
        line("bare fsync", |it| it.usual.probe.p99_ms),
    ];
    let stalls = vec![
        line("in a snapshot", |it| it.stalls.snapshots),
        line("scrub's start", |it| it.stalls.scrub_begins),
        line("otherwise", |it| it.stalls.otherwise),
        line("bare fsync", |it| it.usual.probe.max_ms),
    ];
    let hold_ups = vec![
        line("snapshot", |it| it.hold_ups.snapshot),
        line("scrub", |it| it.hold_ups.scrub_begins),
        line("checkpoint", |it| it.hold_ups.checkpoint),
    ];
    let memory = vec![line("peak", |it| it.peak_mib), line("after the start", |it| it.started_mib)];
    Chart {
        title: "What grows with the state".into(),
        caption: format!(
            "Sparse values, {rate} writes/s (a twentieth on uncached rows). Starts are of one node \
             in five, the rest of a lone node."
        ),
        x: Axis::log("live values, GB"),
        panels: vec![
            panel(Axis::log("p99 of writes, ms"), p99s, BUDGET_P99_MS),
            panel(Axis::linear("longest stall, ms"), stalls, STALL_MS),
            panel(Axis::linear("applying waits, ms"), hold_ups, STALL_MS),
            panel(
                Axis::linear("cold start, s"),
                vec![line("until it votes", |it| it.vote_s)],
                VOTE_S,
            ),
            panel(
                Axis::linear("cold start, s"),
                vec![line("until it serves", |it| it.serve_s)],
                SERVE_S,
            ),
            panel(Axis::linear("memory, MiB"), memory, MEMORY_LIMIT_MIB),
        ],
        annotations: Vec::new(),
    }
}
