//! Several nodes on this machine, each on a loopback address of its own.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};
use std::time::Duration;

use anyhow::ensure;
use rustix::process::Signal;
use tempfile::TempDir;

use crate::addresses::AddressBlock;
use crate::{Init, Mode, NodeSpec, Process, System, node_name};

/// A node serves clients on this port, peers on the next and HTTP on the one after. These are not
/// etcd's usual ports, which a server on this machine may hold on every address.
const CLIENT_PORT: u16 = 12379;
const PEER_PORT: u16 = CLIENT_PORT + 1;
const HTTP_PORT: u16 = CLIENT_PORT + 2;
/// In a proxied cluster, node `k` dials its peer's address at this port plus `k`.
const PROXY_PORT: u16 = 12400;

/// Describes a cluster that is to be made.
#[derive(Clone, Debug)]
pub struct ClusterSpec {
    /// Whether the nodes run Tidemark or etcd.
    pub system: System,
    /// The server's program.
    pub binary: PathBuf,
    /// The durability mode, which etcd ignores.
    pub mode: Mode,
    /// The number of nodes.
    pub nodes: usize,
    /// Node `n1` keeps its data in `n1/data` under this directory, and its output in `n1.log`.
    pub dir: PathBuf,
    /// These are added to every node's command line.
    pub arguments: Vec<String>,
    /// Whether nodes dial proxies in place of their peers. The caller must then run a proxy on
    /// each of the [`Cluster::routes`].
    pub proxied: bool,
}

impl ClusterSpec {
    /// Five strict nodes with default flags, connected directly.
    pub fn new(system: System, dir: impl Into<PathBuf>) -> Self {
        Self {
            system,
            binary: system.binary(),
            mode: Mode::Strict,
            nodes: 5,
            dir: dir.into(),
            arguments: Vec::new(),
            proxied: false,
        }
    }
}

/// An address that nodes dial, and the node to which a proxy must forward their connections.
#[derive(Clone, Copy, Debug)]
pub struct Route {
    /// The only node that dials this address. It is `None` for etcd, whose members all dial the one
    /// address that their peer advertises.
    pub from: Option<usize>,
    /// The node that is meant.
    pub to: usize,
    /// Where the proxy must listen.
    pub listen: SocketAddr,
    /// Where the node listens.
    pub target: SocketAddr,
}

/// Nodes that are numbered from zero. Dropping it kills them, and leaves their data and output.
pub struct Cluster {
    spec: ClusterSpec,
    nodes: Vec<NodeSpec>,
    routes: Vec<Route>,
    // Fields are dropped in order, so the processes end before their addresses are given up.
    processes: Vec<Option<Process>>,
    runtime_root: TempDir,
    _addresses: AddressBlock,
}

impl Cluster {
    /// Claims addresses and makes directories. No node is started.
    pub fn new(spec: ClusterSpec) -> anyhow::Result<Self> {
        ensure!(
            spec.system == System::Etcd || spec.binary.is_file(),
            "there is no {}: build it with `cargo build --release`",
            spec.binary.display()
        );
        let addresses = AddressBlock::claim()?;
        let runtime_root = runtime_root()?;
        let at = |node, port| SocketAddr::from((addresses.address(node), port));
        let route = |from: Option<usize>, to| {
            let listen = at(to, PROXY_PORT + from.unwrap_or(0) as u16);
            Route { from, to, listen, target: at(to, PEER_PORT) }
        };
        let all = || 0..spec.nodes;
        let routes: Vec<_> = match spec.system {
            _ if !spec.proxied => Vec::new(),
            System::Etcd => all().map(|to| route(None, to)).collect(),
            System::Tidemark => {
                let pairs = all().flat_map(|from| all().map(move |to| (from, to)));
                pairs
                    .filter(|(from, to)| from != to)
                    .map(|(from, to)| route(Some(from), to))
                    .collect()
            }
        };
        let dialled = |from, to| {
            let route = routes.iter().find(|it| it.to == to && it.from.is_none_or(|it| it == from));
            route.map_or(at(to, PEER_PORT), |route| route.listen).to_string()
        };

        let mut nodes = Vec::new();
        for node in all() {
            let name = node_name(node);
            fs::create_dir_all(spec.dir.join(&name))?;
            nodes.push(NodeSpec {
                client: at(node, CLIENT_PORT).to_string(),
                peer: at(node, PEER_PORT).to_string(),
                http: at(node, HTTP_PORT).to_string(),
                members: all().map(|to| dialled(node, to)).collect(),
                data_dir: spec.dir.join(&name).join("data"),
                runtime_dir: Some(runtime_root.path().join(&name)),
                log_path: spec.dir.join(format!("{name}.log")),
                name,
            });
        }
        let processes = all().map(|_| None).collect();
        Ok(Self { spec, nodes, routes, processes, runtime_root, _addresses: addresses })
    }

    /// What this cluster was made from.
    pub fn spec(&self) -> &ClusterSpec {
        &self.spec
    }

    /// Every node's addresses and paths.
    pub fn nodes(&self) -> &[NodeSpec] {
        &self.nodes
    }

    /// Every node's client address, as `HOST:PORT`.
    pub fn endpoints(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.client.clone()).collect()
    }

    /// The proxies that the nodes expect. There are none unless [`ClusterSpec::proxied`] is set.
    pub fn routes(&self) -> &[Route] {
        &self.routes
    }

    /// The directory that stands for `/run` on a node's machine.
    pub fn runtime_dir(&self, node: usize) -> PathBuf {
        self.runtime_root.path().join(node_name(node))
    }

    /// Starts every node that is not running, and creates the cluster.
    pub fn start_new(&mut self) -> anyhow::Result<()> {
        self.start_all()?;
        self.bootstrap("")
    }

    /// Creates the cluster from nodes that were started on empty disks, with these further flags
    /// for `tidemark init`. etcd, and versions of Tidemark without that command, need no such step.
    pub fn bootstrap(&self, flags: &str) -> anyhow::Result<()> {
        let mut help = Command::new(&self.spec.binary);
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

    /// Starts a node with these flags in place of [`ClusterSpec::arguments`], unless it is running.
    pub fn start_with(&mut self, node: usize, flags: &[String]) -> anyhow::Result<()> {
        if self.is_running(node) {
            return Ok(());
        }
        let ClusterSpec { system, binary, mode, .. } = &self.spec;
        fs::create_dir_all(self.runtime_dir(node))?;
        let mut command = self.nodes[node].command(*system, binary);
        if *system == System::Tidemark {
            command.arg(format!("--durability={mode}"));
        }
        command.args(flags);
        self.processes[node] = Some(Process::spawn(command, &self.nodes[node].log_path)?);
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
        remove_dir_if_present(&self.runtime_dir(node))
    }

    /// Leaves a stopped node with an empty disk.
    pub fn wipe(&self, node: usize) -> std::io::Result<()> {
        remove_dir_if_present(&self.nodes[node].data_dir)
    }
}

/// Removes a directory and all that is in it. One that is not there is no error.
pub fn remove_dir_if_present(dir: &Path) -> std::io::Result<()> {
    match fs::remove_dir_all(dir) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// A fresh directory in memory, as `/run` is.
pub fn runtime_root() -> std::io::Result<TempDir> {
    tempfile::Builder::new().prefix("tidemark-cluster-").tempdir_in("/dev/shm")
}
