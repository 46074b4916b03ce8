//! The stage that stories are played on: a cluster on trial, and the means to wait on it.
//!
//! The faults themselves are in `machines`, `network` and `damage`.

use std::fmt;
use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use fastrand::Rng;

use super::damage::Rot;
use super::inspection::Inspections;
use crate::check::Promise;
use crate::history::Time;
use crate::trial::{RECOVERY_LIMIT, SERVICE_LIMIT, Terms, Trial};
use tidemark_cluster::{Cluster, ClusterSpec, Mode, System, node_name};
use tidemark_harness::mount::Mount;
use tidemark_harness::partitions::Partitions;

/// Every story is written for five nodes.
pub const NODES: usize = 5;
pub(super) const MAJORITY: usize = 3;
pub(super) const ALL: [usize; NODES] = [0, 1, 2, 3, 4];
/// What a flush takes on a mounted disk that is well.
pub(super) const FLUSH_TIME: Duration = Duration::from_micros(500);

/// Ends a run after a violation has been recorded: what follows would only bury it.
#[derive(Debug)]
pub(super) struct Convicted;

impl fmt::Display for Convicted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a promise was broken")
    }
}

impl std::error::Error for Convicted {}

/// What the runner has done to a node's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Life {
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

pub(super) struct Stage {
    pub trial: Trial,
    pub machines: Machines,
    pub rng: Rng,
    pub lives: [Life; NODES],
    /// A node whose disk is failing may exit, and is restarted when all is healed.
    pub disk_is_bad: [bool; NODES],
    /// Whether the disks only pretend to flush.
    pub disks_lie: bool,
    /// Since when a node has had no way to a majority.
    pub isolated_since: [Option<Time>; NODES],
    /// By node: the bits that were flipped in its state, repaired since or not.
    pub state_rot: [Vec<Rot>; NODES],
    /// By node: whether a bit was ever flipped in one of its segments.
    pub log_rot: [bool; NODES],
    pub inspections: Inspections,
}

impl Stage {
    /// Sets everything up, and starts the load but no node.
    pub fn new(spec: ClusterSpec, terms: Terms, mounted: bool) -> Result<Self> {
        let mut rng = Rng::with_seed(terms.seed);
        let cluster = Cluster::new(spec)?;
        let mut mounts = Vec::new();
        for node in ALL.into_iter().filter(|_| mounted) {
            let mount = Mount::new(&cluster.spec().dir.join(node_name(node)), rng.u64(..))?;
            mount.set_flush_time(FLUSH_TIME);
            mounts.push(mount);
        }
        Ok(Self {
            trial: Trial::begin(terms, cluster.nodes(), &cluster.spec().dir)?,
            machines: Machines { partitions: Partitions::new(&cluster)?, cluster, mounts },
            rng,
            lives: [Life::Stopped; NODES],
            disk_is_bad: [false; NODES],
            disks_lie: false,
            isolated_since: [None; NODES],
            state_rot: Default::default(),
            log_rot: [false; NODES],
            inspections: Inspections::default(),
        })
    }

    pub fn is_strict(&self) -> bool {
        self.trial.terms.tier == Mode::Strict
    }

    pub fn is_tidemark(&self) -> bool {
        self.trial.terms.system == System::Tidemark
    }

    pub fn is_mounted(&self) -> bool {
        !self.machines.mounts.is_empty()
    }

    pub fn data_dir(&self, node: usize) -> &Path {
        &self.machines.cluster.nodes()[node].data_dir
    }

    /// Counts a fault of this kind, and puts it on the timeline.
    pub fn record(&mut self, kind: &str, nodes: &[usize], detail: &str) {
        *self.trial.report.faults.entry(kind.to_owned()).or_default() += 1;
        self.trial.timeline.note(format!("  {kind}: {} {detail}", names(nodes)));
    }

    pub fn convict(&mut self, promise: Promise, story: &str) -> anyhow::Error {
        self.trial.convict(promise, story);
        Convicted.into()
    }

    /// All the nodes, the leader first and the others in a seeded order.
    pub fn leader_first(&mut self) -> [usize; NODES] {
        let mut nodes = ALL;
        self.rng.shuffle(&mut nodes);
        let leader = self.trial.monitor.accounts().leader();
        nodes.sort_by_key(|&node| Some(node) != leader);
        nodes
    }

    /// All the nodes in a seeded order, with the leader first at least half of the time.
    pub fn cast(&mut self) -> [usize; NODES] {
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
            // Prompt at first, for faults that must land at a moment; cheap in a long wait.
            let pause =
                (start.elapsed() / 20).clamp(Duration::from_millis(2), Duration::from_millis(50));
            std::thread::sleep(pause.min(left));
        }
    }

    /// The cluster must serve as it is now.
    pub fn expect_service(&mut self) -> Result<()> {
        let since = self.trial.clock.now();
        if !self.until(SERVICE_LIMIT, |stage| stage.trial.has_served(since))? {
            let story = format!("a healthy majority acknowledged no write in {SERVICE_LIMIT:?}");
            return Err(self.convict(Promise::Heals, &story));
        }
        self.trial.timeline.note("  it serves");
        Ok(())
    }

    /// Stops the clients, and waits until every node has all that they wrote.
    pub fn rest(&mut self) -> Result<()> {
        self.trial.load.set_resting(true);
        self.trial.load.settle();
        self.trial.timeline.note("  the clients rest");
        self.heal().map(drop)
    }

    /// Lifts every fault. Every node must then catch up and vote again, unaided.
    pub fn heal(&mut self) -> Result<Duration> {
        self.mend();
        for node in ALL {
            self.cure_disk(node);
        }
        self.resume(&ALL);
        self.start(&ALL)?;
        let since = self.trial.clock.now();
        let revision = self.trial.load.progress().revision;
        self.until(RECOVERY_LIMIT, |stage| stage.trial.ailment(since, revision).is_none())?;
        // Asked again, since a leader may be lost at any moment on a busy machine.
        if self.trial.clock.since(since) >= RECOVERY_LIMIT
            && let Some(ailment) = self.trial.ailment(since, revision)
        {
            let story = format!("{RECOVERY_LIMIT:?} after every fault was lifted, {ailment}");
            return Err(self.convict(Promise::Heals, &story));
        }
        let progress = self.trial.load.progress();
        let (writes, revision) = (progress.writes, progress.revision);
        self.trial.timeline.note(format!("  all is well: {writes} writes, revision {revision}"));
        Ok(self.trial.clock.since(since))
    }

    pub fn check_exits(&mut self) -> Result<()> {
        for node in ALL {
            let Some(status) = self.machines.cluster.take_exit(node) else { continue };
            self.lives[node] = Life::Stopped;
            let output = self.output(node);
            let last_lines: Vec<_> = output.lines().rev().take(4).collect();
            let last_words = last_lines.iter().rev().flat_map(|line| ["\n      ", line]);
            let story = format!("{} ended with {status}:", node_name(node));
            let story = story + &last_words.collect::<String>();
            if !self.disk_is_bad[node] {
                return Err(self.convict(Promise::StaysUp, &story));
            }
            self.trial.timeline.note(format!("    {story}"));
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
