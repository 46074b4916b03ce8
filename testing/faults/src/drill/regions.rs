//! The processes of two regions with one archive, and the operator's commands on them.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::Signal;
use serde_json::Value;
use tidemark_cluster::{
    Cluster, ClusterSpec, NodeSpec, Process, System, command_that_dies_with_parent,
};
use tidemark_harness::runtime::runtime;
use tidemark_harness::status::status_page;

use super::Args;
use crate::run::RECOVERY_LIMIT;

/// The numbers of one region's nodes.
pub(super) type Region = Range<usize>;

pub(super) struct Regions {
    pub first: Region,
    pub second: Region,
    pub specs: Vec<NodeSpec>,
    pub archive: PathBuf,
    binary: PathBuf,
    flags: Vec<String>,
    // The processes end before the cluster, which only holds their addresses and directories.
    processes: Vec<Option<Process>>,
    _layout: Cluster,
}

impl Regions {
    pub fn new(args: &Args, dir: &Path) -> Result<Self> {
        let (nodes, binary) =
            (args.nodes.into(), args.binary.clone().unwrap_or_else(|| System::Tidemark.binary()));
        let spec = ClusterSpec {
            nodes: 2 * nodes,
            binary: binary.clone(),
            ..ClusterSpec::new(System::Tidemark, dir)
        };
        let (layout, archive) = (Cluster::new(spec)?, dir.join("archive"));
        let mut specs = layout.nodes().to_vec();
        for spec in &mut specs {
            spec.members.truncate(nodes);
        }
        let flags = vec![
            format!("--durability={}", args.mode),
            format!("--archive={}", archive.display()),
            "--segment-size=4MiB".to_owned(),
            "--log-retain=1GiB".to_owned(),
            "--buffer-memory=512MiB".to_owned(),
        ];
        let processes = specs.iter().map(|_| None).collect();
        Ok(Self {
            first: 0..nodes,
            second: nodes..2 * nodes,
            specs,
            archive,
            binary,
            flags,
            processes,
            _layout: layout,
        })
    }

    fn list(&self, region: &Region, address: fn(&NodeSpec) -> &str) -> String {
        self.specs[region.clone()].iter().map(address).collect::<Vec<_>>().join(",")
    }

    pub fn endpoints(&self, region: &Region) -> String {
        format!("--endpoints={}", self.list(region, |it| &it.client))
    }

    /// Starts a node as a founder, or with the command line of a standby of the other region.
    pub fn start(&mut self, node: usize, is_standby: bool) -> Result<()> {
        let mut spec = self.specs[node].clone();
        let other = if self.first.contains(&node) { &self.second } else { &self.first };
        let sources =
            is_standby.then(|| format!("--standby-of={}", self.list(other, |it| &it.peer)));
        spec.members.retain(|_| !is_standby);
        let mut command = spec.command(System::Tidemark, &self.binary);
        command.args(&self.flags).args(sources);
        self.processes[node] = Some(Process::spawn(command, &spec.log_path)?);
        Ok(())
    }

    pub fn stop(&mut self, node: usize) -> Result<()> {
        let mut process = self.processes[node].take().context("it is not running")?;
        process.signal(Signal::TERM);
        let is_clean = process.wait(RECOVERY_LIMIT).is_some_and(|it| it.success());
        ensure!(is_clean, "{} has not stopped cleanly", self.specs[node].name);
        Ok(())
    }

    /// Kills all of a region's nodes at once.
    pub fn kill(&mut self, region: &Region) {
        let processes = &mut self.processes[region.clone()];
        processes.iter_mut().flatten().for_each(|it| it.signal(Signal::KILL));
        processes.fill_with(|| None);
    }

    /// Runs a command of the program, and returns what it has printed.
    pub fn tidemark(&self, arguments: &[&str]) -> Result<String> {
        let output = command_that_dies_with_parent(&self.binary).args(arguments).output()?;
        let [out, errors] =
            [output.stdout, output.stderr].map(|it| String::from_utf8_lossy(&it).into_owned());
        ensure!(
            output.status.success(),
            "`tidemark {}` has failed: {out}{errors}",
            arguments.join(" ")
        );
        Ok(out)
    }

    /// Waits until the status of each of these nodes passes the test, and returns them.
    pub fn await_all(
        &self,
        nodes: &Region,
        what: &str,
        test: impl Fn(&Value) -> bool,
    ) -> Result<Vec<Value>> {
        let deadline = Instant::now() + RECOVERY_LIMIT;
        let await_one = |spec: &NodeSpec| loop {
            let page = runtime().block_on(status_page(&spec.http, Duration::from_secs(1)));
            match page.and_then(|it| serde_json::from_str(&it).ok()) {
                Some(status) if test(&status) => return Ok(status),
                status if Instant::now() > deadline => {
                    bail!("{} never {what}: {status:?}", spec.name)
                }
                _ => std::thread::sleep(Duration::from_millis(20)),
            }
        };
        self.specs[nodes.clone()].iter().map(await_one).collect()
    }
}
