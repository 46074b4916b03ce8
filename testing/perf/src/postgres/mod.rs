//! PostgreSQL as a peer: a primary and four standbys, of which any two must sync each commit.
//!
//! Its job is easier than Tidemark's. It has no failover, and its reads ask no quorum.

mod client;

use std::fs::{self, File};
use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Signal, geteuid};
use tidemark_bench::Backend;
use tidemark_cluster::network::{Network, NetworkSettings};
use tidemark_cluster::{PortRange, Process};
use tokio::runtime::Runtime;

use self::client::{BatchingClient, USER, connect};
use crate::command::output_of;
use crate::scenario::ensure_room;

const WAL_FILE_BYTES: u64 = 16 << 20;
const WAL_PAGE_BYTES: usize = 8 << 10;
/// A checkpoint begins after about half as much WAL, and from then on files are used again.
const WAL_BYTES_MAX: u64 = 8 << 30;
const CLIENT_THREADS: usize = 4;
const START_TIMEOUT: Duration = Duration::from_mins(1);
const STOP_TIMEOUT: Duration = Duration::from_secs(30);
/// PostgreSQL does not run as root, so root runs it as the user and group `nobody`.
const NOBODY: &str = "65534";

/// A running cluster, whose first node is the primary. Dropping it stops the nodes.
pub struct Postgres {
    /// It is `None` if the nodes are connected directly.
    pub network: Option<Network>,
    nodes: Vec<Process>,
    runtime: Runtime,
    ports: PortRange,
}

impl Postgres {
    /// Starts a node in each of `dirs`, with WAL files ready for `wal_bytes`. `programs` is the
    /// directory of `initdb` and `postgres`, which by default `pg_config` names.
    pub fn start(
        programs: Option<&Path>,
        dirs: &[PathBuf],
        links: &NetworkSettings,
        wal_bytes: u64,
    ) -> Result<Self> {
        let programs = match programs {
            Some(dir) => std::path::absolute(dir)?,
            None => output_of(Command::new("pg_config").arg("--bindir"))
                .context("install PostgreSQL, or name its programs with --postgres=DIR")?
                .into(),
        };
        let data_dirs = dirs.iter().map(|dir| std::path::absolute(dir.join("data")));
        let data_dirs = data_dirs.collect::<Result<Vec<_>, _>>()?;
        create(&programs, &data_dirs, wal_bytes.min(WAL_BYTES_MAX))?;

        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let mut cluster = Self {
            network: (!links.is_plain_loopback()).then(|| Network::new(dirs.len(), links)),
            nodes: Vec::new(),
            runtime: runtime.worker_threads(CLIENT_THREADS).enable_all().build()?,
            ports: PortRange::claim()?,
        };
        cluster.start_node(&programs, &data_dirs[0], &dirs[0].with_extension("log"))?;
        // A standby that finds no primary tries again only after 5 s.
        cluster.wait_for_standbys()?;
        for (data_dir, dir) in data_dirs.iter().zip(dirs).skip(1) {
            cluster.start_node(&programs, data_dir, &dir.with_extension("log"))?;
        }
        cluster.wait_for_standbys()?;
        Ok(cluster)
    }

    /// Creates the table, and connects a client to it.
    pub fn new_ledger(&self) -> Result<Arc<dyn Backend>> {
        self.runtime.block_on(async {
            connect(self.address(0)).await?.batch_execute(include_str!("schema.sql")).await?;
            Ok(Arc::new(BatchingClient::connect(self.address(0)).await?) as _)
        })
    }

    /// The ids of all nodes' processes. A node has one for each connection and background job.
    pub fn pids(&self) -> Result<Vec<u32>> {
        let mut pids = Vec::new();
        for pid in self.nodes.iter().map(Process::id) {
            let children = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children"))?;
            pids.extend(children.split_whitespace().flat_map(str::parse::<u32>).chain([pid]));
        }
        Ok(pids)
    }

    fn address(&self, node: usize) -> SocketAddr {
        ([127, 0, 0, 1], self.ports.base + node as u16).into()
    }

    fn start_node(&mut self, programs: &Path, data_dir: &Path, log_path: &Path) -> Result<()> {
        let node = self.nodes.len();
        let mut command = unprivileged(&programs.join("postgres"));
        command.arg("-D").arg(data_dir).arg(format!("--port={}", self.address(node).port()));
        command.args(["min", "max"].map(|it| format!("--{it}_wal_size={}MB", WAL_BYTES_MAX >> 20)));
        if node > 0 {
            let mut primary = self.address(0);
            if let Some(network) = &mut self.network {
                primary = network.add_proxy((primary.ip(), 0).into(), node, 0, primary)?;
            }
            let (host, port) = (primary.ip(), primary.port());
            command.arg(format!("--primary_conninfo=host={host} port={port} user={USER}"));
        }
        self.nodes.push(Process::spawn(command, log_path)?);
        Ok(())
    }

    /// Waits until the primary answers, and all standbys that were started count for its quorum.
    fn wait_for_standbys(&mut self) -> Result<()> {
        const QUERY: &str = "SELECT FROM pg_stat_replication WHERE sync_state = 'quorum'";
        let (began, standbys) = (Instant::now(), self.nodes.len() - 1);
        while let Err(error) = self.runtime.block_on(async {
            let found = connect(self.address(0)).await?.query(QUERY, &[]).await?.len();
            ensure!(found == standbys, "{found} of {standbys} standbys have connected");
            Ok(())
        }) {
            let has_ended = self.nodes.iter_mut().any(|node| node.exit_status().is_some());
            ensure!(
                !has_ended && began.elapsed() < START_TIMEOUT,
                "PostgreSQL did not start: {error:#}"
            );
            std::thread::sleep(Duration::from_millis(50));
        }
        Ok(())
    }
}

impl Drop for Postgres {
    /// SIGKILL would leave a node's children and its shared memory behind.
    fn drop(&mut self) {
        for node in &mut self.nodes {
            node.signal(Signal::QUIT);
            node.wait(STOP_TIMEOUT);
        }
    }
}

/// Makes the primary's data directory, and a copy of it for each standby.
fn create(programs: &Path, data_dirs: &[PathBuf], wal_bytes: u64) -> Result<()> {
    let (primary, standbys) = data_dirs.split_first().context("there are no nodes")?;
    fs::create_dir(primary)?;
    hand_over(primary)?;
    let flags = ["--auth=trust", "--no-locale", "--no-sync", "--username", USER];
    output_of(unprivileged(&programs.join("initdb")).args(flags).arg(primary))?;
    fs::write(primary.join("postgresql.auto.conf"), include_str!("settings.conf"))?;
    for standby in standbys {
        output_of(Command::new("cp").arg("-a").arg(primary).arg(standby))?;
        File::create(standby.join("standby.signal"))?;
    }
    let finish = |dir: &Path| {
        make_wal_files(&dir.join("pg_wal"), wal_bytes)?;
        hand_over(dir)?;
        Ok(rustix::fs::syncfs(File::open(dir)?)?)
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = data_dirs.iter().map(|dir| scope.spawn(|| finish(dir))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("it does not panic"))
    })
}

/// A server that has run for a while reuses old WAL files. A new one would fill each with zeroes
/// while commits wait, so that is done beforehand. The first file is `initdb`'s.
fn make_wal_files(dir: &Path, bytes: u64) -> Result<()> {
    for number in 2..=1 + bytes.div_ceil(WAL_FILE_BYTES) {
        ensure_room(dir)?;
        let name = format!("00000001{:08X}{:08X}", number / 256, number % 256);
        let mut file = File::create_new(dir.join(name))?;
        // Page by page, as PostgreSQL does. After larger writes the kernel would cache the file in
        // larger units, and each commit would dirty a whole one.
        let mut pages = (0..WAL_FILE_BYTES).step_by(WAL_PAGE_BYTES);
        pages.try_for_each(|_| file.write_all(&[0; WAL_PAGE_BYTES]))?;
    }
    Ok(())
}

/// A command that does not run as root, and that stops if this process dies.
fn unprivileged(program: &Path) -> Command {
    let mut command = Command::new("setpriv");
    if geteuid().is_root() {
        command.args(["--reuid", NOBODY, "--regid", NOBODY, "--clear-groups"]);
    }
    command.args(["--pdeathsig", "QUIT", "--"]).arg(program).current_dir("/");
    command
}

/// Gives a directory to the user of [`unprivileged`].
fn hand_over(dir: &Path) -> Result<()> {
    if geteuid().is_root() {
        output_of(Command::new("chown").args(["-R", &format!("{NOBODY}:{NOBODY}")]).arg(dir))?;
    }
    Ok(())
}
