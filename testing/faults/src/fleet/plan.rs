//! Decides which machine runs what, and when. Every machine works this out alike, from the flags
//! alone.
//!
//! A node's desired state is a function of the time of day. So a host that was paused, or started
//! again after a power cut, needs no memory to get back in step.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use tidemark_cluster::{NodeSpec, node_name};

use super::Args;
use crate::runner::NODES;

/// Each cluster has one fault of its own in each such period, after a first that is left quiet.
const PERIOD: Duration = Duration::from_secs(8);

/// What a node should be doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum DesiredState {
    Running,
    Paused,
    Stopped,
}

pub(super) struct Plan<'a> {
    pub args: &'a Args,
    pub place: usize,
    pub start_at: u64,
    node_hosts: usize,
}

impl<'a> Plan<'a> {
    pub fn new(args: &'a Args) -> Result<Self> {
        let host_flags = &args.host_flags;
        let (place, start_at) =
            host_flags.place.zip(host_flags.start_at).context("--place, --start-at")?;
        let node_hosts = host_flags.hosts.len().saturating_sub(host_flags.drivers);
        ensure!(
            host_flags.drivers > 0 && node_hosts >= NODES,
            "--hosts needs {NODES} and the drivers"
        );
        ensure!(
            place < host_flags.hosts.len(),
            "--place counts from 0, and must be within --hosts"
        );
        let ports = 3 * (NODES * args.clusters).div_ceil(node_hosts);
        ensure!(usize::from(host_flags.base_port) + ports <= 1 << 16, "too many nodes a machine");
        Ok(Self { args, place, start_at, node_hosts })
    }

    pub fn is_driver(&self) -> bool {
        self.place >= self.node_hosts
    }

    /// The time since the load began, or zero before that.
    pub fn elapsed(&self) -> Duration {
        let start = UNIX_EPOCH + Duration::from_secs(self.start_at);
        SystemTime::now().duration_since(start).unwrap_or_default()
    }

    pub fn faults_end(&self) -> Duration {
        Duration::from_secs(self.args.seconds)
    }

    pub fn heal_time(&self) -> Duration {
        Duration::from_secs(self.args.host_flags.heal_seconds)
    }

    /// How long the nodes run on after the faults.
    pub fn wind_down_time(&self) -> Duration {
        self.heal_time() + Duration::from_secs(self.args.host_flags.read_seconds)
    }

    /// The clusters that this driver loads.
    pub fn clusters_driven(&self) -> impl Iterator<Item = usize> {
        (self.place - self.node_hosts..self.args.clusters).step_by(self.args.host_flags.drivers)
    }

    /// The (cluster, node) pairs that this node host runs. Dealing them out in turn puts a cluster's
    /// nodes on five different machines.
    pub fn nodes_hosted(&self) -> impl Iterator<Item = (usize, usize)> {
        let dealt = (self.place..NODES * self.args.clusters).step_by(self.node_hosts);
        dealt.map(|number| (number / NODES, number % NODES))
    }

    /// A directory of this run's own, so that a second run does not find the first one's nodes.
    pub fn data_dir(&self) -> PathBuf {
        self.args.host_flags.data.join(format!("{}-{}", self.start_at, self.place))
    }

    /// Returns a node's paths, and the addresses at which other machines reach it.
    pub fn spec(&self, cluster: usize, node: usize, runtime_root: &Path) -> NodeSpec {
        let own_dir = format!("{cluster}-{}", node_name(node));
        let at = |node, service| self.address(cluster, node, service);
        NodeSpec {
            name: node_name(node),
            client: at(node, 0),
            peer: at(node, 1),
            http: at(node, 2),
            members: (0..NODES).map(|member| at(member, 1)).collect(),
            data_dir: self.data_dir().join(&own_dir),
            runtime_dir: Some(runtime_root.join(&own_dir)),
            log_path: self.args.cluster_dir(cluster).join(format!("{}.log", node_name(node))),
        }
    }

    /// Returns what a node should be doing now. The only faults are kills and pauses, since a
    /// cluster must survive any number of those, whatever else is done to its machines.
    pub fn desired_state(&self, cluster: usize, node: usize, now: Duration) -> DesiredState {
        let period = now.as_secs() / PERIOD.as_secs();
        let mut rng = Rng::with_seed(self.args.settings(cluster).seed << 20 ^ period);
        let start = PERIOD * period as u32 + Duration::from_millis(rng.u64(..5000));
        let end = start + Duration::from_millis(rng.u64(200..2000));
        let mut victims: [usize; NODES] = std::array::from_fn(|node| node);
        rng.shuffle(&mut victims);
        let count = [1, 1, 1, 2, 2, 3, NODES][rng.usize(..7)];
        let due = period > 0 && end < self.faults_end() && (start..end).contains(&now);
        match rng.u8(..3) {
            _ if !due || !victims[..count].contains(&node) => DesiredState::Running,
            0 => DesiredState::Paused,
            _ => DesiredState::Stopped,
        }
    }

    fn address(&self, cluster: usize, node: usize, service: usize) -> String {
        let (number, host_flags) = (NODES * cluster + node, &self.args.host_flags);
        let port = usize::from(host_flags.base_port) + 3 * (number / self.node_hosts) + service;
        format!("{}:{port}", host_flags.hosts[number % self.node_hosts])
    }
}
