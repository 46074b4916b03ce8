//! The cluster under a scenario, with ways to ask its nodes for their status and to wait for them.
//!
//! Every wait goes through [`Nodes::wait_for`]. That samples the nodes' resource use meanwhile, and
//! gives up if one of them exits or the disk is about to fill.

use std::fs::{self, File};
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{Advice, fadvise};
use tidemark_cluster::network::{Network, NetworkSettings};
use tidemark_cluster::{Cluster, node_name};
use tidemark_core::status::{Role, Status};
use tidemark_etcd::{Client, pb};
use tidemark_harness::runtime::runtime;
use tidemark_harness::status::status_page;

use super::usage::{Meter, each_file, ensure_room};
use crate::disks::old_files_of;

pub(super) const NODES: usize = 5;
/// The limit on a wait that should take a second or two.
pub(super) const SHORT_WAIT: Duration = Duration::from_mins(1);
/// The limit on a wait whose length depends on the amount of data.
pub(super) const LONG_WAIT: Duration = Duration::from_hours(1);

const POLL_PERIOD: Duration = Duration::from_millis(20);
pub(super) const METER_PERIOD: Duration = Duration::from_millis(250);
const PROGRESS_PERIOD: Duration = Duration::from_secs(30);
const STATUS_TIMEOUT: Duration = Duration::from_millis(200);

pub(super) struct Nodes {
    pub cluster: Cluster,
    /// It is `None` if the nodes are connected directly.
    pub network: Option<Network>,
    pub meter: Meter,
    /// Whether the meter adds up the sizes of the nodes' files.
    pub measures_disk: bool,
    metered: Instant,
}

impl Nodes {
    /// Takes over a cluster. If that is proxied, its links follow `settings`.
    pub(super) fn new(cluster: Cluster, settings: &NetworkSettings) -> Result<Self> {
        let is_proxied = cluster.spec().proxied;
        let network = is_proxied.then(|| Network::for_cluster(&cluster, settings)).transpose()?;
        Ok(Self {
            cluster,
            network,
            meter: Meter::default(),
            measures_disk: true,
            metered: Instant::now(),
        })
    }

    fn all(&self) -> Range<usize> {
        0..self.cluster.nodes().len()
    }

    /// Returns a node's status, or `None` if the node does not answer.
    pub(super) fn status(&self, node: usize) -> Option<Status> {
        let page = status_page(&self.cluster.nodes()[node].http, STATUS_TIMEOUT);
        serde_json::from_str(&runtime().block_on(page)?).ok()
    }

    /// Returns the node that leads, and its status.
    pub(super) fn leader_now(&self) -> Option<(usize, Status)> {
        let statuses = self.all().filter_map(|node| Some((node, self.status(node)?)));
        statuses.filter(|(_, it)| it.role == Role::Leader).max_by_key(|(_, it)| it.term)
    }

    /// Waits for a leader, and returns all nodes with the leader first.
    pub(super) fn leader_first(&mut self) -> Result<[usize; NODES]> {
        let (leader, _) = self.wait_for("a leader", SHORT_WAIT, Self::leader_now)?;
        Ok(std::array::from_fn(|place| (leader + place) % NODES))
    }

    /// Waits until `sample` finds something.
    pub(super) fn wait_for<T>(
        &mut self,
        what: &str,
        limit: Duration,
        mut sample: impl FnMut(&Self) -> Option<T>,
    ) -> Result<T> {
        let (began, mut reports) = (Instant::now(), 1);
        loop {
            if let Some(found) = sample(self) {
                return Ok(found);
            }
            ensure!(began.elapsed() < limit, "waited {limit:?} for {what}: {}", self.positions());
            if began.elapsed() > PROGRESS_PERIOD * reports {
                eprintln!("  waiting for {what}: {}", self.positions());
                reports += 1;
            }
            if self.metered.elapsed() > METER_PERIOD {
                self.check_and_sample()?;
            }
            std::thread::sleep(POLL_PERIOD);
        }
    }

    /// Waits until `holds`, and returns the seconds that this took.
    pub(super) fn wait_until(
        &mut self,
        what: &str,
        limit: Duration,
        mut holds: impl FnMut(&Self) -> bool,
    ) -> Result<f64> {
        let began = Instant::now();
        self.wait_for(what, limit, |nodes| holds(nodes).then(|| began.elapsed().as_secs_f64()))
    }

    pub(super) fn sleep(&mut self, time: Duration) -> Result<()> {
        let end = Instant::now() + time;
        self.wait_until("time to pass", Duration::MAX, |_| Instant::now() >= end).map(drop)
    }

    /// Waits until a node votes and has applied what the leader had committed a moment before.
    pub(super) fn wait_caught_up(&mut self, node: usize) -> Result<f64> {
        let mut target = u64::MAX;
        let what = format!("{} to catch up", node_name(node));
        self.wait_until(&what, LONG_WAIT, |nodes| {
            let is_there = nodes.status(node).is_some_and(|it| {
                let votes = matches!(it.role, Role::Follower | Role::Leader) && !it.doubt;
                it.ready && votes && it.applied_index >= target
            });
            target = nodes.leader_now().map_or(u64::MAX, |(_, leader)| leader.committed_index);
            is_there
        })
    }

    pub(super) fn wait_all_ready(&mut self) -> Result<f64> {
        self.wait_until("every node to be ready", SHORT_WAIT, |nodes| {
            nodes.all().all(|node| nodes.status(node).is_some_and(|it| it.ready))
        })
    }

    /// Waits until the logs of the nodes that are up all begin after `index`.
    pub(super) fn wait_trimmed_past(&mut self, index: u64) -> Result<f64> {
        self.wait_until(&format!("the log to be trimmed past {index}"), LONG_WAIT, |nodes| {
            let first = nodes.all().filter_map(|node| Some(nodes.status(node)?.first_index)).min();
            first.is_some_and(|first| first > index)
        })
    }

    /// Waits until a write sent to this node is acknowledged.
    pub(super) fn wait_serving(&mut self, node: usize) -> Result<f64> {
        let client = Client::new(&self.cluster.nodes()[node].client).with_timeout(STATUS_TIMEOUT);
        let put = pb::PutRequest { key: "probe".into(), ..Default::default() };
        let is_served = |_: &Self| runtime().block_on(client.put(&put)).is_ok();
        self.wait_until("a write to be acknowledged", LONG_WAIT, is_served)
    }

    /// Drops a stopped node's files from the page cache, and nobody else's.
    pub(super) fn evict_page_cache(&self, node: usize) -> Result<()> {
        let mut paths = Vec::new();
        each_file(&self.cluster.nodes()[node].data_dir, &mut |file| {
            paths.extend(file.file_type().is_ok_and(|it| it.is_file()).then(|| file.path()));
        });
        paths.iter().try_for_each(|path| {
            let file = File::open(path)?;
            file.sync_data()?;
            Ok(fadvise(&file, 0, None, Advice::DontNeed)?)
        })
    }

    /// Where a node finds the old files of a computed state.
    pub(super) fn old_files(&self, node: usize) -> PathBuf {
        old_files_of(&self.cluster.spec().dir.join(node_name(node)))
    }

    pub(super) fn pid(&self, node: usize) -> Result<u32> {
        self.cluster.pid(node).with_context(|| format!("{} is not running", node_name(node)))
    }

    pub(super) fn start_meter(&mut self) {
        self.meter = Meter::start(self.all().filter_map(|node| self.cluster.pid(node)));
    }

    pub(super) fn check_and_sample(&mut self) -> Result<()> {
        self.metered = Instant::now();
        for node in self.all() {
            let exit = self.cluster.take_exit(node);
            let spec = &self.cluster.nodes()[node];
            if let Some(exit) = exit {
                let messages = fs::read_to_string(&spec.log_path)?;
                let last = messages.lines().last().unwrap_or_default();
                bail!("{} ended by itself ({exit}). Its log ends with: {last}", spec.name);
            }
            if let Some(pid) = self.cluster.pid(node) {
                self.meter.sample(pid, self.measures_disk.then_some(&spec.data_dir));
            }
        }
        ensure_room(&self.cluster.spec().dir.join(node_name(0)))
    }

    fn positions(&self) -> String {
        let position = |node| {
            let Some(it) = self.status(node) else { return format!("{} silent", node_name(node)) };
            let Status { name, role, first_index, written_index, applied_index, .. } = it;
            let waiting = it.waiting.map(|why| format!(" ({why})")).unwrap_or_default();
            format!("{name} {role} {first_index}..{written_index} applied {applied_index}{waiting}")
        };
        self.all().map(position).collect::<Vec<_>>().join("; ")
    }
}
