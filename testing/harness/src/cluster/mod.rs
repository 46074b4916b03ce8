//! A cluster of real processes on this machine, each on a loopback address of its own.
//!
//! ```no_run
//! use tidemark_harness::cluster::{Cluster, Spec, System};
//!
//! let mut cluster = Cluster::new(Spec::new(System::Tidemark, "/tmp/example"))?;
//! cluster.start_new()?;
//! println!("{:?}", cluster.endpoints());
//! cluster.kill(0);
//! cluster.start(0)?;
//! # anyhow::Ok(())
//! ```

mod block;
mod init;
mod links;
mod process;
mod system;

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use rustix::process::Signal;
use tempfile::TempDir;
use tidemark_cluster::network::{Network, NetworkSettings};

use self::block::Block;
pub use self::init::Init;
use self::links::Dialler;
pub use self::links::Links;
pub use self::process::{MMAP_THRESHOLD, Process};
pub use self::system::{Seat, System, Tier, node_name};

const CLIENT_PORT: u16 = 2379;
const PEER_PORT: u16 = 2380;
const HTTP_PORT: u16 = 2381;
/// Node `k` dials a peer's address at this port plus `k`.
const PROXY_PORT: u16 = 2400;

/// What cluster to make.
#[derive(Clone, Debug)]
pub struct Spec {
    /// Tidemark or etcd.
    pub system: System,
    /// The program to run.
    pub binary: PathBuf,
    /// Ignored by etcd.
    pub tier: Tier,
    /// How many nodes.
    pub nodes: usize,
    /// Node `n1` keeps its data in `n1/data` here, and its output in `n1.log`.
    pub dir: PathBuf,
    /// Added to every node's command line.
    pub arguments: Vec<String>,
    /// Whether peers reach each other through [`Links`]. That costs latency and CPU, so
    /// benchmarks leave it off.
    pub proxied: bool,
    /// If set, peers reach each other through an emulated [`Network`].
    pub network: Option<NetworkSettings>,
}

impl Spec {
    /// Five strict nodes with default flags, connected directly.
    pub fn new(system: System, dir: impl Into<PathBuf>) -> Self {
        Self {
            system,
            binary: system.binary(),
            tier: Tier::Strict,
            nodes: 5,
            dir: dir.into(),
            arguments: Vec::new(),
            proxied: false,
            network: None,
        }
    }
}

/// The nodes, numbered from zero. Dropping it kills them, and leaves their data and output.
pub struct Cluster {
    spec: Spec,
    seats: Vec<Seat>,
    processes: Vec<Option<Process>>,
    links: Links,
    network: Option<Network>,
    _runtime_root: TempDir,
    _block: Block,
}

impl Cluster {
    /// Claims addresses and directories. No node is started.
    pub fn new(spec: Spec) -> anyhow::Result<Self> {
        ensure!(
            spec.system == System::Etcd || spec.binary.is_file(),
            "there is no {}: build it with `cargo build --release`",
            spec.binary.display()
        );
        let block = Block::claim()?;
        let runtime_root = runtime_root()?;
        let at = |node, port| SocketAddr::from((block.address(node), port));
        let dialled =
            |from: usize, to: usize| match (spec.proxied || spec.network.is_some(), spec.system) {
                (true, System::Tidemark) if from != to => at(to, PROXY_PORT + from as u16),
                (true, System::Etcd) => at(to, PROXY_PORT),
                _ => at(to, PEER_PORT),
            };
        let mut seats = Vec::new();
        for node in 0..spec.nodes {
            let name = node_name(node);
            fs::create_dir_all(spec.dir.join(&name))?;
            seats.push(Seat {
                client: at(node, CLIENT_PORT).to_string(),
                peer: at(node, PEER_PORT).to_string(),
                http: at(node, HTTP_PORT).to_string(),
                members: (0..spec.nodes).map(|to| dialled(node, to).to_string()).collect(),
                data_dir: spec.dir.join(&name).join("data"),
                runtime_dir: runtime_root.path().join(&name),
                log_path: spec.dir.join(format!("{name}.log")),
                name,
            });
        }
        let mut links = Links::new(spec.nodes);
        for to in (0..spec.nodes).filter(|_| spec.proxied) {
            let target = at(to, PEER_PORT);
            if spec.system == System::Etcd {
                let from = Dialler::NamedInHeader(Arc::from(seats[to].members.clone()));
                links.add_proxy(dialled(to, to), from, to, target)?;
                continue;
            }
            for from in (0..spec.nodes).filter(|&from| from != to) {
                links.add_proxy(dialled(from, to), Dialler::Known(from), to, target)?;
            }
        }
        let mut network = spec.network.map(|settings| Network::new(spec.nodes, &settings));
        if let Some(network) = &mut network {
            for to in 0..spec.nodes {
                for from in (0..spec.nodes).filter(|&from| from != to) {
                    network.add_proxy(dialled(from, to), from, to, at(to, PEER_PORT))?;
                }
            }
        }
        let processes = seats.iter().map(|_| None).collect();
        Ok(Self {
            spec,
            seats,
            processes,
            links,
            network,
            _runtime_root: runtime_root,
            _block: block,
        })
    }

    /// What this cluster was made from.
    pub fn spec(&self) -> &Spec {
        &self.spec
    }

    /// Every node's addresses and paths.
    pub fn seats(&self) -> &[Seat] {
        &self.seats
    }

    /// Every node's client address, as `HOST:PORT`.
    pub fn endpoints(&self) -> Vec<String> {
        self.seats.iter().map(|seat| seat.client.clone()).collect()
    }

    /// The network between the nodes. It has an effect only if [`Spec::proxied`] is set.
    pub fn links(&self) -> &Links {
        &self.links
    }

    /// The emulated network, if [`Spec::network`] is set.
    pub fn network(&self) -> Option<&Network> {
        self.network.as_ref()
    }

    /// Starts every node that is not running, and creates the cluster. etcd does that by itself.
    pub fn start_new(&mut self) -> anyhow::Result<()> {
        self.start_all()?;
        self.bootstrap("")
    }

    /// Creates the cluster from nodes that were started on empty disks, with these further flags
    /// for `tidemark init`. etcd, and versions of Tidemark without that command, need no such step.
    pub fn bootstrap(&self, flags: &str) -> anyhow::Result<()> {
        let mut help = std::process::Command::new(&self.spec.binary);
        let has_init = self.spec.system == System::Tidemark
            && help.args(["init", "--help"]).output()?.status.success();
        if has_init { self.init(flags)?.finish() } else { Ok(()) }
    }

    /// Starts `tidemark init` with these further flags, and does not wait for it.
    pub fn init(&self, flags: &str) -> anyhow::Result<Init> {
        Init::spawn(&self.spec.binary, &self.endpoints(), flags, &self.spec.dir)
    }

    /// Starts `tidemark init` with one node as its only endpoint.
    pub fn init_through(&self, node: usize) -> anyhow::Result<Init> {
        Init::spawn(&self.spec.binary, &self.endpoints()[node..=node], "", &self.spec.dir)
    }

    /// Starts every node that is not running.
    pub fn start_all(&mut self) -> anyhow::Result<()> {
        (0..self.spec.nodes).try_for_each(|node| self.start(node))
    }

    /// Starts a node on its usual command line, unless it is running.
    pub fn start(&mut self, node: usize) -> anyhow::Result<()> {
        self.start_with(node, &self.spec.arguments.clone())
    }

    /// Starts a node with these flags in place of [`Spec::arguments`], unless it is running.
    pub fn start_with(&mut self, node: usize, flags: &[String]) -> anyhow::Result<()> {
        if self.is_running(node) {
            return Ok(());
        }
        let seat = &self.seats[node];
        fs::create_dir_all(&seat.runtime_dir)?;
        let mut arguments = seat.arguments(self.spec.system, self.spec.tier);
        arguments.extend_from_slice(flags);
        self.processes[node] = Some(Process::spawn(&self.spec.binary, &arguments, &seat.log_path)?);
        Ok(())
    }

    /// Whether the node's process exists, paused or not.
    pub fn is_running(&mut self, node: usize) -> bool {
        self.processes[node].as_mut().is_some_and(|process| process.exit_status().is_none())
    }

    /// The node's process id, if it was started and not stopped.
    pub fn pid(&self, node: usize) -> Option<u32> {
        self.processes[node].as_ref().map(Process::id)
    }

    /// How the node ended, if it did so by itself. Each exit is reported once.
    pub fn take_exit(&mut self, node: usize) -> Option<ExitStatus> {
        let status = self.processes[node].as_mut()?.exit_status()?;
        self.processes[node] = None;
        Some(status)
    }

    /// Sends a signal and does not wait, so that several nodes can be hit at the same moment.
    pub fn signal(&mut self, node: usize, signal: Signal) {
        if let Some(process) = &mut self.processes[node] {
            process.signal(signal);
        }
    }

    /// Sends SIGKILL and waits until the process is gone.
    pub fn kill(&mut self, node: usize) {
        self.processes[node] = None;
    }

    /// Sends SIGTERM. A node that has not ended within `limit` is killed, and gives `None`.
    pub fn terminate(&mut self, node: usize, limit: Duration) -> Option<ExitStatus> {
        let mut process = self.processes[node].take()?;
        process.signal(Signal::TERM);
        process.wait(limit)
    }

    /// Sends SIGSTOP, and says whether the node has stopped.
    pub fn pause(&mut self, node: usize) -> bool {
        self.processes[node].as_mut().is_some_and(Process::pause)
    }

    /// Sends SIGCONT.
    pub fn resume(&mut self, node: usize) {
        self.signal(node, Signal::CONT);
    }

    /// Empties a stopped node's runtime directory, as a reboot does.
    pub fn clear_runtime_dir(&self, node: usize) -> std::io::Result<()> {
        remove_dir_if_present(&self.seats[node].runtime_dir)
    }

    /// Leaves a stopped node with an empty disk.
    pub fn wipe(&self, node: usize) -> std::io::Result<()> {
        remove_dir_if_present(&self.seats[node].data_dir)
    }
}

/// Removes a directory and all that is in it. One that is not there is no error.
pub fn remove_dir_if_present(dir: &Path) -> std::io::Result<()> {
    match fs::remove_dir_all(dir) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// A fresh directory in memory, as `/run` is, or wherever temporary files go if there is none.
pub fn runtime_root() -> std::io::Result<TempDir> {
    let mut builder = tempfile::Builder::new();
    builder.prefix("tidemark-harness-");
    builder.tempdir_in("/dev/shm").or_else(|_| builder.tempdir())
}
