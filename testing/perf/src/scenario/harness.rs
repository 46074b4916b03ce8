//! What a scenario's script works with: fresh clusters, a load to put on them, and the results.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use tempfile::TempDir;
use tidemark_bench::floor::Floor;
use tidemark_bench::{Load, Plan, Report, Workload};
use tidemark_cluster::{Cluster, ClusterSpec, System, node_name, remove_dir_if_present};

use super::nodes::{METER_PERIOD, NODES, Nodes};
use super::results::{Comparison, Measurement, Results};
use super::usage::{LinkCounters, LinkTraffic, Meter, Usage, ensure_room};
use super::{Args, Clients};
use crate::disks::{DiskKind, Disks};
use crate::postgres::Postgres;

/// A load runs until its script is done. This only bounds the checker's tables.
const LOAD_SECONDS_MAX: u64 = 4 * 3600;
/// The bounded key set holds as many keys as there are writes in this many seconds.
const KEY_SET_SECONDS: u64 = 25;
/// A generous estimate of what PostgreSQL logs for a write, beside its value.
const WAL_OVERHEAD_BYTES: f64 = 600.0;

pub(super) struct Harness {
    pub args: Args,
    pub results: Results,
    /// The workload of the measurements from now on.
    pub workload: Workload,
    pub rate: u64,
    /// Whether the next clusters get an emulated network even if no flag asks for one.
    pub needs_network: bool,
    /// The generated state whose old files the next disks serve.
    pub computed_state: Option<PathBuf>,
    name: &'static str,
    binary: PathBuf,
    /// The disks of the last cluster. They are unmounted before `dir` is removed.
    disks: Option<Disks>,
    dir: TempDir,
    clusters_made: usize,
}

impl Harness {
    pub(super) fn new(name: &'static str, args: &Args) -> Result<Self> {
        fs::create_dir_all(&args.data_dir)?;
        remove_dir_if_present(&args.out.join(name))?;
        fs::create_dir_all(args.out.join(name))?;
        Ok(Self {
            args: args.clone(),
            results: Results::new(name, args),
            workload: Workload::Harbor,
            rate: args.rate.unwrap_or(40_000),
            needs_network: false,
            computed_state: None,
            name,
            binary: args.binary.clone().unwrap_or_else(|| System::Tidemark.binary()),
            disks: None,
            dir: TempDir::with_prefix_in(format!("{name}-"), &args.data_dir)?,
            clusters_made: 0,
        })
    }

    /// How long a measurement without events lasts.
    pub(super) fn length(&self) -> Duration {
        Duration::from_secs(self.args.seconds)
    }

    /// Fails unless the nodes' data will be on the disk of `--data-dir`.
    pub(super) fn require_shared_disk(&self) -> Result<()> {
        ensure!(self.args.disks.kind == DiskKind::Shared, "{} needs --disks shared", self.name);
        Ok(())
    }

    /// Whether `--cases` selects the case with this label.
    pub(super) fn selects(&self, label: &str) -> bool {
        self.args.cases.is_empty() || self.args.cases.iter().any(|word| label.contains(word))
    }

    /// The flags for a node that retains about this many seconds of the load's log.
    pub(super) fn retaining(&self, seconds: f64) -> String {
        let bytes = (self.rate as f64 * self.workload.mean_bytes() * seconds) as u64;
        // Whole segments are trimmed, so a short log needs small ones.
        let segment = if bytes < 256 << 20 { "4MiB" } else { "64MiB" };
        format!("--log-retain {} --segment-size {segment}", bytes.max(16 << 20))
    }

    /// Returns the load's flag that bounds the number of keys, so that the state stops growing.
    pub(super) fn bounded_keys(&self) -> String {
        format!("--keys {}", (self.rate * KEY_SET_SECONDS).max(3000))
    }

    /// Measures the floor for the present load. Do this while no cluster runs.
    pub(super) fn floor(&mut self) -> Result<Floor> {
        let length = self.length().min(Duration::from_secs(self.args.floor_seconds));
        let dirs = self.empty_disks(NODES)?;
        let floor = Floor::measure_locally(
            std::array::from_fn(|node| dirs[node].as_path()),
            self.workload,
            self.rate,
            length,
            self.args.network,
        )?;
        println!("{floor}");
        self.results.floors.push(floor);
        Ok(floor)
    }

    /// Returns a node's flags. The user's come after the scenario's, and so override them.
    pub(super) fn arguments(&self, flags: &str) -> Vec<String> {
        format!("{flags} {}", self.args.serve.join(" "))
            .split_whitespace()
            .map(Into::into)
            .collect()
    }

    /// Makes five nodes, and does not start them. This removes the data of the previous cluster,
    /// which must have been dropped.
    pub(super) fn cluster(&mut self, flags: &str) -> Result<Nodes> {
        self.cluster_of(NODES, flags)
    }

    /// Like [`Self::cluster`], for any number of nodes.
    pub(super) fn cluster_of(&mut self, nodes: usize, flags: &str) -> Result<Nodes> {
        ensure!(self.args.postgres.is_none(), "{} cannot run on PostgreSQL", self.name);
        self.empty_disks(nodes)?;
        self.clusters_made += 1;
        let spec = ClusterSpec::new(System::Tidemark, self.cluster_dir());
        let is_emulated = self.needs_network || !self.args.network.is_plain_loopback();
        let spec = ClusterSpec {
            binary: self.binary.clone(),
            arguments: self.arguments(flags),
            nodes,
            proxied: is_emulated,
            ..spec
        };
        Nodes::new(Cluster::new(spec)?, &self.args.network)
    }

    /// Removes the last cluster's data, and returns an empty directory on each node's disk.
    fn empty_disks(&mut self, nodes: usize) -> Result<Vec<PathBuf>> {
        self.clear()?;
        // No cluster pays for what the one before it left to write.
        rustix::fs::syncfs(fs::File::open(self.dir.path())?)?;
        let dirs: Vec<_> =
            (0..nodes).map(|node| self.cluster_dir().join(node_name(node))).collect();
        let disks = self.args.disks.mount(&dirs, self.computed_state.as_deref())?;
        if let Some(time) = self.disks.insert(disks).direct_write {
            println!("  disks    a direct write of 32 KiB takes {} us", time.as_micros());
            self.results.direct_write_ms = Some(time.as_secs_f64() * 1000.0);
        }
        Ok(dirs)
    }

    fn cluster_dir(&self) -> PathBuf {
        self.dir.path().join("cluster")
    }

    /// Starts five nodes, and waits until they are ready.
    pub(super) fn running_cluster(&mut self, flags: &str) -> Result<Nodes> {
        let mut nodes = self.cluster(flags)?;
        nodes.cluster.start_new()?;
        nodes.wait_all_ready()?;
        Ok(nodes)
    }

    /// Keeps a load with these flags on the nodes until the script is done, then reports on it.
    pub(super) fn measure(
        &mut self,
        nodes: &mut Nodes,
        label: &str,
        flags: &str,
        script: impl FnOnce(&mut Nodes, &Load) -> Result<()>,
    ) -> Result<Report> {
        let endpoints = self.client_endpoints(nodes)?.join(",");
        let load = Load::start(&self.plan(&format!("--endpoints {endpoints} {flags}"))?)?;
        nodes.start_meter();
        let links_before = nodes.network.as_ref().map(LinkCounters::read);
        // A script's error is returned only after the plot is drawn, since that plot is the most
        // useful of all.
        let outcome = script(nodes, &load).and_then(|()| nodes.check_and_sample());
        load.stop();
        let traffic = links_before.zip(nodes.network.as_ref()).map(LinkTraffic::since);
        let report = load.finish()?;
        nodes.meter.leader_pid = nodes.leader_now().and_then(|(node, _)| nodes.cluster.pid(node));
        let usage = nodes.meter.usage(report.seconds, report.writes.answered);
        self.record(label, &report, usage, traffic, self.args.clients)?;
        report.ensure_correct().and(outcome)?;
        Ok(report)
    }

    /// Measures a fresh cluster of PostgreSQL for the usual time.
    pub(super) fn measure_postgres(&mut self, label: &str, flags: &str) -> Result<Report> {
        let (plan, dirs) = (self.plan(flags)?, self.empty_disks(NODES)?);
        self.clusters_made += 1;
        let writes = (plan.rate * (plan.warm_up + self.args.seconds + 1)) as f64;
        let write_bytes = plan.traffic.mean_value_bytes() + WAL_OVERHEAD_BYTES;
        let wal_bytes = (writes * plan.traffic.burst_factor() * write_bytes) as u64;
        let programs = self.args.postgres.clone().flatten();
        let postgres = Postgres::start(programs.as_deref(), &dirs, &self.args.network, wal_bytes)?;

        let load = Load::start_on(postgres.new_ledger()?, &plan)?;
        let mut meter = Meter::start(postgres.pids()?.into_iter());
        let links_before = postgres.network.as_ref().map(LinkCounters::read);
        while load.elapsed() < self.length() {
            std::thread::sleep(METER_PERIOD);
            ensure_room(&dirs[0])?;
            postgres.pids()?.into_iter().for_each(|pid| meter.sample(pid, None));
        }
        load.stop();
        let traffic = links_before.zip(postgres.network.as_ref()).map(LinkTraffic::since);
        meter.sample_disk(&dirs[0]);
        let report = load.finish()?;
        let usage = meter.usage(report.seconds, report.writes.answered);
        self.record(label, &report, usage, traffic, Clients::Leader)?;
        report.ensure_correct()?;
        Ok(report)
    }

    /// The present load with these flags. The user's come last, and so override them.
    fn plan(&self, flags: &str) -> Result<Plan> {
        let (workload, rate, users_flags) = (self.workload, self.rate, self.args.load.join(" "));
        Plan::from_flags(&format!(
            "--workload {workload} --rate {rate} --warm-up 2 --seconds {LOAD_SECONDS_MAX} \
             {flags} {users_flags}"
        ))
    }

    /// Prints a measurement, draws its plot and adds it to the results.
    fn record(
        &mut self,
        label: &str,
        report: &Report,
        usage: Usage,
        traffic: Option<LinkTraffic>,
        clients: Clients,
    ) -> Result<()> {
        println!("\n[{label}] {report}\n{usage}");
        if let Some(traffic) = &traffic {
            println!("{traffic}");
        }
        let comparison =
            self.results.floors.last().map(|floor| Comparison::new(report, floor, clients));
        if let Some(comparison) = &comparison {
            println!("{comparison}");
        }
        let plot = self.out().join(format!("{}.svg", label.replace([' ', '/'], "-")));
        fs::write(plot, report.plot(&format!("{}: {label}", self.name)))?;
        let measurement = Measurement {
            label: label.into(),
            usage,
            traffic,
            over_floor: comparison,
            sender_was_late: report.sender_was_late(),
            report: report.clone(),
        };
        self.results.measurements.push(measurement);
        Ok(())
    }

    fn client_endpoints(&self, nodes: &mut Nodes) -> Result<Vec<String>> {
        let mut endpoints = nodes.cluster.endpoints();
        if self.args.clients == Clients::All {
            return Ok(endpoints);
        }
        let [leader, ..] = nodes.leader_first()?;
        let leader = endpoints.remove(leader);
        Ok(if self.args.clients == Clients::Leader { vec![leader] } else { endpoints })
    }

    /// Measures for the usual time, while nothing happens to the nodes.
    pub(super) fn measure_without_faults(
        &mut self,
        nodes: &mut Nodes,
        label: &str,
        flags: &str,
    ) -> Result<Report> {
        let length = self.length();
        self.measure(nodes, label, flags, |nodes, _| nodes.sleep(length))
    }

    /// Saves the results, removes the data, and returns a line that sums the scenario up.
    pub(super) fn close(mut self) -> Result<String> {
        self.clear()?;
        fs::write(self.out().join("results.json"), serde_json::to_string(&self.results)?)?;
        Ok(self.results.summary())
    }

    /// Removes the last cluster's directory, and keeps copies of the nodes' logs.
    pub(super) fn clear(&mut self) -> Result<()> {
        self.disks = None;
        let dir = self.cluster_dir();
        for entry in fs::read_dir(&dir).into_iter().flatten().flatten() {
            if entry.path().extension().is_some_and(|it| it == "log") {
                let name = format!("cluster{}-{}", self.clusters_made, entry.file_name().display());
                fs::copy(entry.path(), self.out().join(name))?;
            }
        }
        Ok(remove_dir_if_present(&dir)?)
    }

    /// A directory on the disk under test, which is removed at the end.
    pub(super) fn dir(&self) -> &Path {
        self.dir.path()
    }

    /// Where the plots and the results are left.
    pub(super) fn out(&self) -> PathBuf {
        self.args.out.join(self.name)
    }
}
