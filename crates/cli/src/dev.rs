//! `tidemark dev`: a cluster on this machine, each node a `tidemark serve` of its own.

use std::fs;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use rustix::process::Signal;
use tidemark_cluster::{NodeSpec, Process, System, node_name};
use tidemark_etcd::Client;
use tidemark_replica::Identity;
use tidemark_server::DirectoryLock;
use tidemark_server::config::absolute;
use tidemark_server::config::{Durability, default_runtime_dir};
use tidemark_task::outln;
use tokio::signal::unix::{SignalKind, signal};

use crate::endpoints::statuses;
use crate::init::Init;
use crate::inspect::log_of;

const POLL: Duration = Duration::from_millis(50);
const STOP_TIME_MAX: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// How many nodes
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u16).range(1..=9))]
    nodes: u16,
    /// Keep the nodes' data and messages here [default: a temporary directory]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// Node k, from 0, serves clients on this port + 10k, peers on the next, HTTP on the one after.
    /// A --data-dir keeps the ports with which it was made
    #[arg(long, value_name = "PORT", default_value_t = 2379)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=65_400))]
    base_port: u16,
    // `relaxed` is off by default. The comment on `Settings::durability` says what it gains and
    // when to turn it on. See journal/decisions/018-speed-disk.md.
    /// When a write is acknowledged [default: as for `serve`]
    #[arg(long)]
    durability: Option<Durability>,
    /// The size of one log file [default: as for `serve`]
    #[arg(long, value_name = "SIZE")]
    segment_size: Option<String>,
    /// How much log is kept behind the snapshot [default: as for `serve`]
    #[arg(long, value_name = "SIZE")]
    log_retain: Option<String>,
    // Off by default, so that a node that you kill stays down. It stands in for a service manager,
    // and has no measured gain. Turn it on to watch a killed node rejoin. No journal entry covers
    // it.
    /// Start a node again, a second after it has died
    #[arg(long)]
    restart: bool,
    /// More flags for each `tidemark serve`
    #[arg(last = true)]
    serve: Vec<String>,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let temporary = match args.data_dir {
        Some(_) => None,
        None => Some(tempfile::Builder::new().prefix("tidemark-dev-").tempdir()?),
    };
    let dir = args.data_dir.as_deref().or(temporary.as_ref().map(AsRef::as_ref));
    let dir = absolute(dir.expect("one of the two is set"), "--data-dir")?;
    let _lock = DirectoryLock::take(&dir)?;
    let mut nodes = (0..args.nodes).map(|number| Node::new(args, &dir, number)).collect::<Vec<_>>();
    nodes.iter().try_for_each(|node| node.check_ports(args.base_port))?;

    let outcome = crate::block_on(async {
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        crate::signals::take_over(&[Signal::INT.as_raw(), Signal::TERM.as_raw()]);
        tokio::select! {
            failed = supervise(args, &dir, &mut nodes) => failed,
            _ = interrupt.recv() => Ok(()),
            _ = terminate.recv() => Ok(()),
        }
    });
    for process in nodes.iter_mut().filter_map(|node| node.process.as_mut()) {
        process.signal(Signal::TERM);
    }
    let deadline = Instant::now() + STOP_TIME_MAX;
    for node in &mut nodes {
        // A log that was closed has no use for its runtime directory.
        if node.ends_cleanly(deadline) || temporary.is_some() {
            let _ = default_runtime_dir(&node.spec.data_dir).map(fs::remove_dir_all);
        }
    }
    outcome
}

/// Starts the nodes, creates the cluster if it is new, and then reports nodes that exit.
async fn supervise(args: &Args, dir: &Path, nodes: &mut [Node]) -> anyhow::Result<()> {
    let program = std::env::current_exe()?;
    nodes.iter_mut().try_for_each(|node| node.start(&program))?;
    let clients: Vec<_> = nodes.iter().map(|node| Client::new(&node.spec.client)).collect();
    let mut init = Init::new(clients.clone());
    let mut explain_at = Instant::now() + Duration::from_secs(10);
    let mode = loop {
        // First a pause: what answers on these ports now may be another cluster.
        tokio::time::sleep(2 * POLL).await;
        let answers = statuses(&clients).await;
        if let Some(report) = nodes.iter_mut().find_map(Node::take_exit_report) {
            bail!("{report}");
        }
        // A directory that has been used before needs no init.
        if answers.iter().all(|answer| answer.as_ref().is_ok_and(|status| status.cluster_id == 0)) {
            // If it is refused, the nodes' statuses say what they are waiting for.
            let _ = init.step().await;
        }
        if let Ok(first) = &answers[0]
            && answers.iter().all(|answer| answer.as_ref().is_ok_and(|status| status.ready))
        {
            break first.tier;
        }
        if Instant::now() > explain_at {
            explain_at += Duration::from_secs(10);
            for (node, answer) in nodes.iter().zip(answers) {
                if let Some(why) = answer.map_or_else(Some, |status| status.waiting) {
                    outln!("{}: {why}", node.spec.name);
                }
            }
        }
    };
    announce(mode, dir, nodes);
    loop {
        tokio::time::sleep(POLL).await;
        for node in &mut *nodes {
            let Some(report) = node.take_exit_report() else { continue };
            outln!("{report}");
            if args.restart {
                tokio::time::sleep(Duration::from_secs(1)).await;
                node.start(&program)?;
                outln!("{} was started again", node.spec.name);
            }
        }
        ensure!(nodes.iter().any(|node| node.process.is_some()), "every node has ended");
    }
}

fn announce(mode: tidemark_log::Mode, dir: &Path, nodes: &[Node]) {
    outln!("A {mode} cluster is ready, with its data and messages in {}", dir.display());
    for Node { spec: NodeSpec { name, client, .. }, process, .. } in nodes {
        outln!("  {name}  {client}  pid {}", process.as_ref().map_or(0, Process::id));
    }
    let endpoints: Vec<_> = nodes.iter().map(|node| node.spec.client.as_str()).collect();
    let endpoints = endpoints.join(",");
    outln!("Try these, and stop it with Ctrl-C:");
    outln!("  etcdctl --endpoints {endpoints} put slot/1 alice");
    outln!("  tidemark status --endpoints {endpoints} --watch");
}

/// One node's process. Beside its data directory `n1` are its log messages, `n1.log`, its
/// process id, `n1.pid`, and its machine's record, in `n1.machine`.
struct Node {
    spec: NodeSpec,
    flags: Vec<String>,
    process: Option<Process>,
}

impl Node {
    fn new(args: &Args, dir: &Path, number: u16) -> Self {
        let spec_of = |number: u16| {
            let first_port = args.base_port + 10 * number;
            NodeSpec::on_ports(&node_name(number.into()), dir, "127.0.0.1", first_port)
        };
        let members = (0..args.nodes).map(|member| spec_of(member).peer).collect();
        // Only the flags that were given are passed on, since a flag would override an environment
        // variable or the configuration file.
        let given = [
            args.durability.map(|mode| format!("--durability={mode}")),
            args.segment_size.as_ref().map(|size| format!("--segment-size={size}")),
            args.log_retain.as_ref().map(|size| format!("--log-retain={size}")),
        ];
        let flags = given.into_iter().flatten().chain(args.serve.iter().cloned()).collect();
        Self { spec: NodeSpec { members, ..spec_of(number) }, flags, process: None }
    }

    /// A disk keeps its id only at its own peer address, so on other ports no member would be left.
    fn check_ports(&self, base_port: u16) -> anyhow::Result<()> {
        let port = |address: &str| address.parse().ok().map(|it: SocketAddr| it.port());
        let (Some(own), Some(given)) =
            (self.members_address().as_deref().and_then(port), port(&self.spec.peer))
        else {
            return Ok(());
        };
        ensure!(
            own == given,
            "the cluster in this directory has other ports, and its members would lose their ids \
             on these: give --base-port {}, or another --data-dir. Nothing has been changed",
            own.saturating_sub(given - base_port)
        );
        Ok(())
    }

    /// The peer address to which a member's disk is bound. If the log cannot be read, its node will say so.
    fn members_address(&self) -> Option<String> {
        let identity = Identity::decode(&log_of(&self.spec.data_dir).ok()?.meta?.host).ok()?;
        identity.address.filter(|_| identity.has_joined)
    }

    fn start(&mut self, program: &Path) -> anyhow::Result<()> {
        let mut command = self.spec.command(System::Tidemark, program);
        // In a process group of its own, the node does not get the terminal's Ctrl-C as well as
        // the signal that we send it.
        command.args(&self.flags).process_group(0);
        // What the nodes remember of their cluster goes when its directory is deleted.
        command.env("CACHE_DIRECTORY", self.spec.data_dir.with_extension("machine"));
        let pid = self.process.insert(Process::spawn(command, &self.spec.log_path)?).id();
        Ok(fs::write(self.spec.data_dir.with_extension("pid"), format!("{pid}\n"))?)
    }

    /// Waits for the node's end, and kills it at the deadline.
    fn ends_cleanly(&mut self, deadline: Instant) -> bool {
        let limit = deadline.saturating_duration_since(Instant::now());
        let status = self.process.take().and_then(|mut process| process.wait(limit));
        status.is_some_and(|status| status.success())
    }

    /// If the node has exited since the last call, returns a line that says how.
    fn take_exit_report(&mut self) -> Option<String> {
        let status = self.process.as_mut()?.exit_status()?;
        self.process = None;
        let messages = fs::read_to_string(&self.spec.log_path).unwrap_or_default();
        let reason = messages.lines().last().and_then(|line| line.strip_prefix("tidemark: "));
        Some(match reason {
            Some(busy) if busy.contains("cannot listen") => {
                format!("{}: {busy} with --base-port", self.spec.name)
            }
            Some(reason) => format!("{}: {reason}", self.spec.name),
            None => format!("{} has ended ({status})", self.spec.name),
        })
    }
}
