//! The harness that scenarios drive: a cluster under observation, and ways to wait on it.
//!
//! The faults themselves are in `machines`, `network` and `damage`.

use std::fmt;
use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use fastrand::Rng;
use tidemark_cluster::{Cluster, ClusterSpec, Mode, System, node_name};
use tidemark_harness::mount::Mount;
use tidemark_harness::partitions::Partitions;

use super::damage::Corruption;
use super::inspection::Inspections;
use super::isolation::OpenIsolations;
use super::vitals::Vitals;
use crate::check::Promise;
use crate::load::Reader;
use crate::run::{RECOVERY_LIMIT, Run, RunSettings, SERVICE_LIMIT};

/// Every scenario is written for five nodes.
pub const NODES: usize = 5;
pub(super) const MAJORITY: usize = 3;
pub(super) const ALL: [usize; NODES] = [0, 1, 2, 3, 4];
/// How long an fsync takes on a healthy mounted disk.
pub(super) const SYNC_TIME: Duration = Duration::from_micros(500);

/// The error that ends a run once a violation has been recorded, since later failures would only
/// bury it.
#[derive(Debug)]
pub(super) struct PromiseBroken;

impl fmt::Display for PromiseBroken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a promise was broken")
    }
}

impl std::error::Error for PromiseBroken {}

/// What the runner has done to a node's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ProcessState {
    Stopped,
    Running,
    /// Sent SIGSTOP, but not known to have stopped.
    Pausing,
    Paused,
}

/// The processes and their disks. A process cannot die while its disk hangs, and a disk cannot
/// be unmounted under a process, so the order of teardown is spelt out.
pub(super) struct Machines {
    pub cluster: Cluster,
    pub partitions: Partitions,
    /// Empty when the nodes run on plain directories.
    pub mounts: Vec<Mount>,
}

impl Drop for Machines {
    fn drop(&mut self) {
        self.mounts.iter().for_each(Mount::release);
        for node in ALL {
            self.cluster.kill(node);
        }
    }
}

pub(super) struct Harness {
    pub run: Run,
    pub machines: Machines,
    pub rng: Rng,
    pub process_states: [ProcessState; NODES],
    /// A node whose disk is failing may exit, and is restarted when all is healed.
    pub disk_is_bad: [bool; NODES],
    /// Whether the disks only pretend to sync.
    pub disks_lie: bool,
    pub isolations: OpenIsolations,
    /// For each node, the bits that were flipped in its state, repaired since or not.
    pub state_corruption: [Vec<Corruption>; NODES],
    /// For each node, whether a bit was ever flipped in one of its segments.
    pub log_is_corrupt: [bool; NODES],
    pub inspections: Inspections,
    pub vitals: Vitals,
}

impl Harness {
    /// Sets everything up, and starts the load but no node.
    pub fn new(spec: ClusterSpec, settings: RunSettings, mounted: bool) -> Result<Self> {
        let mut rng = Rng::with_seed(settings.seed);
        let cluster = Cluster::new(spec)?;
        let mut mounts = Vec::new();
        for node in ALL.into_iter().filter(|_| mounted) {
            let mount = Mount::new(&cluster.spec().dir.join(node_name(node)), rng.u64(..))?;
            mount.set_sync_time(SYNC_TIME);
            mounts.push(mount);
        }
        let run = Run::begin(settings, cluster.nodes(), &cluster.spec().dir)?;
        Ok(Self {
            vitals: Vitals::start(&run.timeline),
            run,
            machines: Machines { partitions: Partitions::new(&cluster)?, cluster, mounts },
            rng,
            process_states: [ProcessState::Stopped; NODES],
            disk_is_bad: [false; NODES],
            disks_lie: false,
            isolations: OpenIsolations::default(),
            state_corruption: Default::default(),
            log_is_corrupt: [false; NODES],
            inspections: Inspections::default(),
        })
    }

    pub fn is_strict(&self) -> bool {
        self.run.settings.mode == Mode::Strict
    }

    pub fn is_tidemark(&self) -> bool {
        self.run.settings.system == System::Tidemark
    }

    pub fn is_mounted(&self) -> bool {
        !self.machines.mounts.is_empty()
    }

    pub fn data_dir(&self, node: usize) -> &Path {
        &self.machines.cluster.nodes()[node].data_dir
    }

    /// Counts a fault of this kind, and puts it on the timeline.
    pub fn record(&mut self, kind: &str, nodes: &[usize], detail: &str) {
        *self.run.report.faults.entry(kind.to_owned()).or_default() += 1;
        self.run.timeline.note(format!("  {kind}: {} {detail}", names(nodes)));
    }

    pub fn report_violation(&mut self, promise: Promise, description: &str) -> anyhow::Error {
        self.run.report_violation(promise, description);
        PromiseBroken.into()
    }

    /// Returns all the nodes, with the leader first and the others in a seeded order.
    pub fn leader_first(&mut self) -> [usize; NODES] {
        let mut nodes = ALL;
        self.rng.shuffle(&mut nodes);
        let leader = self.run.monitor.reports().leader();
        nodes.sort_by_key(|&node| Some(node) != leader);
        nodes
    }

    /// Returns all the nodes in a seeded order, with the leader first at least half of the time.
    pub fn shuffled_nodes(&mut self) -> [usize; NODES] {
        let mut nodes = self.leader_first();
        nodes.swap(0, self.rng.usize(..2 * NODES).saturating_sub(NODES));
        nodes
    }

    /// Lets a seeded number of milliseconds in this range go by.
    pub fn wait(&mut self, ms: std::ops::Range<u64>) -> Result<()> {
        let time = Duration::from_millis(self.rng.u64(ms));
        self.until(time, |_| false).map(drop)
    }

    /// Says whether `done` came true within `limit`. A node that exits meanwhile ends the run.
    pub fn until(&mut self, limit: Duration, done: impl Fn(&Self) -> bool) -> Result<bool> {
        let start = Instant::now();
        loop {
            self.check_exits()?;
            let left = limit.saturating_sub(start.elapsed());
            let is_done = done(self);
            if is_done || left.is_zero() {
                return Ok(is_done);
            }
            // Poll often at first, for faults that must land at a precise moment, and rarely in a
            // long wait.
            let pause =
                (start.elapsed() / 20).clamp(Duration::from_millis(2), Duration::from_millis(50));
            std::thread::sleep(pause.min(left));
        }
    }

    /// Requires the cluster to acknowledge a write, with the present faults still in force.
    pub fn expect_service(&mut self) -> Result<()> {
        let since = self.run.clock.now();
        if !self.until(SERVICE_LIMIT, |harness| harness.run.has_served(since))? {
            let description =
                format!("a healthy majority acknowledged no write in {SERVICE_LIMIT:?}");
            return Err(self.report_violation(Promise::Heals, &description));
        }
        self.run.timeline.note("  it serves");
        Ok(())
    }

    /// Requires these nodes to give every key from their own states, each page within `time_limit`.
    pub fn expect_every_key(&mut self, nodes: &[usize], time_limit: Duration) -> Result<()> {
        let readers: Vec<_> = nodes.iter().copied().map(Reader::Local).collect();
        if let Some((node, error)) = self.run.load.scan(&readers, time_limit).first() {
            let description = format!("{} cannot read a key: {error}", node_name(*node));
            return Err(self.report_violation(Promise::Heals, &description));
        }
        self.run.timeline.note(format!("  every key was read from {}", names(nodes)));
        Ok(())
    }

    /// Stops the clients, and waits until every node has all that they wrote.
    pub fn pause_clients(&mut self) -> Result<()> {
        self.run.load.set_paused(true);
        self.run.load.drain();
        self.run.timeline.note("  the clients pause");
        self.heal().map(drop)
    }

    /// Lifts every fault. Every node must then catch up and vote again, unaided.
    pub fn heal(&mut self) -> Result<Duration> {
        self.restore_network();
        for node in ALL {
            self.repair_disk(node);
        }
        self.resume(&ALL);
        self.start(&ALL)?;
        let since = self.run.clock.now();
        let revision = self.run.load.progress().revision;
        self.until(RECOVERY_LIMIT, |harness| {
            harness.run.unhealthy_reason(since, revision).is_none()
        })?;
        // The limit is checked too, since a healthy cluster may lose its leader at any moment on a
        // busy machine.
        if self.run.clock.since(since) >= RECOVERY_LIMIT
            && let Some(reason) = self.run.unhealthy_reason(since, revision)
        {
            let description = format!("{RECOVERY_LIMIT:?} after every fault was lifted, {reason}");
            return Err(self.report_violation(Promise::Heals, &description));
        }
        let progress = self.run.load.progress();
        let (writes, revision) = (progress.writes, progress.revision);
        self.run.timeline.note(format!("  all is well: {writes} writes, revision {revision}"));
        Ok(self.run.clock.since(since))
    }

    pub fn check_exits(&mut self) -> Result<()> {
        for node in ALL {
            let Some(status) = self.machines.cluster.take_exit(node) else { continue };
            self.process_states[node] = ProcessState::Stopped;
            let output = self.output(node);
            let last_lines: Vec<_> = output.lines().rev().take(4).collect();
            let excerpt = last_lines.iter().rev().flat_map(|line| ["\n      ", line]);
            let description = format!("{} ended with {status}:", node_name(node));
            let description = description + &excerpt.collect::<String>();
            if !self.disk_is_bad[node] {
                return Err(self.report_violation(Promise::StaysUp, &description));
            }
            self.run.timeline.note(format!("    {description}"));
        }
        Ok(())
    }

    /// Everything that the node has printed, across restarts.
    pub fn output(&self, node: usize) -> String {
        let output = fs::read(&self.machines.cluster.nodes()[node].log_path).unwrap_or_default();
        String::from_utf8_lossy(&output).into_owned()
    }
}

pub(super) fn names(nodes: &[usize]) -> String {
    nodes.iter().map(|&node| node_name(node)).collect::<Vec<_>>().join(" ")
}
