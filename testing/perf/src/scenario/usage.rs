//! The CPU, memory, disk and network that the nodes use.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Instant;
use std::{fmt, fs};

use anyhow::{Result, ensure};
use rustix::fs::{major, minor};
use serde::Serialize;
use tidemark_cluster::network::{Deliveries, Network};
use tidemark_cluster::node_name;

/// The unit of time in `/proc/<pid>/stat`, which is the same on every Linux kernel.
const TICKS_PER_SECOND: f64 = 100.0;
const FREE_DISK_BYTES_MIN: u64 = 3 << 30;
const FREE_MEMORY_BYTES_MIN: u64 = 512 << 20;

/// One process's totals since it started.
#[derive(Clone, Copy, Default)]
pub(super) struct Totals {
    pub cpu_s: f64,
    /// The part of `cpu_s` that the driver's thread used.
    driver_cpu_s: f64,
    pub read_bytes: u64,
    pub written_bytes: u64,
    pub peak_memory_bytes: u64,
    pub open_files: usize,
}

/// Tracks processes that come and go. What a process uses after its last sample is missed.
#[derive(Default)]
pub(super) struct Meter {
    /// For each process id, the totals when the meter started and the latest totals.
    processes: BTreeMap<u32, (Totals, Totals)>,
    peak_disk_bytes: u64,
    stolen_s_at_start: f64,
    stolen_s: f64,
    /// The process whose driver is reported.
    pub leader_pid: Option<u32>,
}

/// The cost of one measurement. CPU and disk traffic are summed over all nodes, and each peak is
/// that of the worst node.
#[derive(Clone, Copy, Debug, Serialize)]
pub(super) struct Usage {
    pub cores: f64,
    pub cpu_us_per_write: f64,
    /// The CPU time of the driver's thread, on the node that led at the end.
    pub driver_us_per_write: Option<f64>,
    /// The time for which a virtual machine's host withheld its cores, summed over all of them.
    pub stolen_ms: f64,
    pub disk_bytes_per_write: f64,
    /// The peak since the process started, which may be before the measurement.
    pub peak_memory_bytes: u64,
    pub peak_disk_bytes: u64,
    pub open_files: usize,
}

impl Totals {
    /// Reads a process's totals, or returns `None` if it is gone.
    pub(super) fn of(pid: u32) -> Option<Self> {
        let read = |name| fs::read_to_string(format!("/proc/{pid}/{name}")).ok();
        let (stat, io, status) = (read("stat")?, read("io")?, read("status")?);
        let threads = fs::read_dir(format!("/proc/{pid}/task")).ok()?.flatten();
        let mut threads = threads.filter_map(|it| fs::read_to_string(it.path().join("stat")).ok());
        let driver = threads.find(|stat| stat.contains("(driver)"));
        Some(Self {
            cpu_s: cpu_seconds(&stat)?,
            driver_cpu_s: driver.and_then(|stat| cpu_seconds(&stat)).unwrap_or(0.0),
            read_bytes: field(&io, "read_bytes:")?,
            written_bytes: field(&io, "write_bytes:")?,
            peak_memory_bytes: field(&status, "VmHWM:")? << 10,
            open_files: fs::read_dir(format!("/proc/{pid}/fd")).ok()?.count(),
        })
    }
}

/// The number after `name`, in a file of `/proc` that has one on each line.
fn field(text: &str, name: &str) -> Option<u64> {
    let line = text.lines().find_map(|line| line.strip_prefix(name))?;
    line.split_whitespace().next()?.parse().ok()
}

/// User and system time, which are the 12th and 13th fields after the name in a `stat` file.
fn cpu_seconds(stat: &str) -> Option<f64> {
    let ticks = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    Some(ticks.map(|it| it.parse::<f64>().ok()).sum::<Option<f64>>()? / TICKS_PER_SECOND)
}

/// The time stolen from all cores since the boot, which is the eighth number in `/proc/stat`.
pub(super) fn stolen_seconds() -> f64 {
    let stat = fs::read_to_string("/proc/stat").unwrap_or_default();
    stat.split_whitespace().nth(8).and_then(|it| it.parse().ok()).unwrap_or(0.0) / TICKS_PER_SECOND
}

/// What the block devices under these directories have written so far, unless one has none.
///
/// A process's own count is far too high. It includes a whole folio each time that a part of one changes.
pub(super) fn device_written_bytes<'a>(dirs: impl Iterator<Item = &'a Path>) -> Option<u64> {
    let devices: BTreeSet<_> =
        dirs.map(|dir| Some(fs::metadata(dir).ok()?.dev())).collect::<Option<_>>()?;
    let written = |device| {
        let path = format!("/sys/dev/block/{}:{}/stat", major(device), minor(device));
        Some(512 * fs::read_to_string(path).ok()?.split_whitespace().nth(6)?.parse::<u64>().ok()?)
    };
    devices.into_iter().map(written).sum()
}

/// Fails if the disk of `dir` is about to fill, or the memory is, which holds the emulated disks.
pub fn ensure_room(dir: &Path) -> Result<()> {
    const ADVICE: &str = "lower --rate, --seconds or --size";
    let disk = rustix::fs::statvfs(dir)?;
    ensure!(
        disk.f_bavail * disk.f_frsize > FREE_DISK_BYTES_MIN,
        "the disk is nearly full: {ADVICE}"
    );
    let free_kib = field(&fs::read_to_string("/proc/meminfo")?, "MemAvailable:");
    let has_memory = free_kib.is_none_or(|kib| kib << 10 > FREE_MEMORY_BYTES_MIN);
    ensure!(has_memory, "the memory is nearly full: {ADVICE}");
    Ok(())
}

impl Meter {
    /// Counts from now for these processes, and from their start for any others.
    pub(super) fn start(pids: impl Iterator<Item = u32>) -> Self {
        let now = |pid| Totals::of(pid).map(|totals| (pid, (totals, totals)));
        Self {
            processes: pids.filter_map(now).collect(),
            stolen_s_at_start: stolen_seconds(),
            ..Self::default()
        }
    }

    pub(super) fn sample(&mut self, pid: u32, data_dir: Option<&Path>) {
        if let Some(totals) = Totals::of(pid) {
            self.processes.entry(pid).or_default().1 = totals;
        }
        self.stolen_s = stolen_seconds() - self.stolen_s_at_start;
        if let Some(data_dir) = data_dir {
            self.sample_disk(data_dir);
        }
    }

    pub(super) fn sample_disk(&mut self, data_dir: &Path) {
        self.peak_disk_bytes = self.peak_disk_bytes.max(dir_bytes(data_dir));
    }

    pub(super) fn usage(&self, seconds: f64, writes: u64) -> Usage {
        let leader = self.leader_pid.and_then(|pid| self.processes.get(&pid));
        let driver_s = leader.map(|(first, last)| last.driver_cpu_s - first.driver_cpu_s);
        let all = || self.processes.values();
        let cpu_s: f64 = all().map(|(first, last)| last.cpu_s - first.cpu_s).sum();
        let written: u64 =
            all().map(|(first, last)| last.written_bytes - first.written_bytes).sum();
        Usage {
            cores: cpu_s / seconds,
            cpu_us_per_write: cpu_s * 1e6 / writes.max(1) as f64,
            driver_us_per_write: driver_s.map(|it| it * 1e6 / writes.max(1) as f64),
            stolen_ms: self.stolen_s * 1000.0,
            disk_bytes_per_write: written as f64 / writes.max(1) as f64,
            peak_memory_bytes: all().map(|(_, last)| last.peak_memory_bytes).max().unwrap_or(0),
            peak_disk_bytes: self.peak_disk_bytes,
            open_files: all().map(|(_, last)| last.open_files).max().unwrap_or(0),
        }
    }
}

impl fmt::Display for Usage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { cores, cpu_us_per_write, disk_bytes_per_write, open_files, .. } = self;
        let (memory, disk) = (self.peak_memory_bytes >> 20, self.peak_disk_bytes >> 20);
        write!(
            f,
            "  nodes    {cores:.1} cores in all; {cpu_us_per_write:.0} us of CPU and \
             {disk_bytes_per_write:.0} disk bytes a write\n  \
             a node   at most {memory} MiB of memory, {disk} MiB of disk, {open_files} open files"
        )?;
        if let Some(driver_us) = self.driver_us_per_write {
            write!(f, "\n  leader   {driver_us:.1} us of its driver's time a write")?;
        }
        write!(f, "\n  host     {:.0} ms stolen from all cores together", self.stolen_ms)
    }
}

/// Calls `visit` for each file under `dir`. Files that vanish meanwhile are passed over.
pub(super) fn each_file(dir: &Path, visit: &mut impl FnMut(&fs::DirEntry)) {
    for entry in fs::read_dir(dir).into_iter().flatten().flatten() {
        if entry.file_type().is_ok_and(|kind| kind.is_dir()) {
            each_file(&entry.path(), visit);
        } else {
            visit(&entry);
        }
    }
}

/// The disk space that the files under `dir` take. A checkpoint's hard links count once.
pub(super) fn dir_bytes(dir: &Path) -> u64 {
    use std::os::unix::fs::MetadataExt;
    let mut files = BTreeMap::new();
    each_file(dir, &mut |file| {
        files.extend(file.metadata().map(|it| (it.ino(), it.blocks() * 512)));
    });
    files.values().sum()
}

/// The traffic between the nodes during one measurement.
#[derive(Serialize)]
pub(super) struct LinkTraffic {
    /// Indexed by the sending node, and then by the receiving node.
    mbit_per_second: Vec<Vec<f64>>,
    /// Twice the mean time for which the links really held what they carried.
    round_trip_ms: f64,
}

/// One reading of a network's counters.
pub(super) struct LinkCounters {
    at: Instant,
    bytes: Vec<Vec<u64>>,
    deliveries: Deliveries,
}

impl LinkCounters {
    pub(super) fn read(network: &Network) -> Self {
        Self { at: Instant::now(), bytes: network.bytes_sent(), deliveries: network.deliveries() }
    }
}

impl LinkTraffic {
    /// The traffic on a network since an earlier reading of its counters.
    pub(super) fn since((before, network): (LinkCounters, &Network)) -> Self {
        let (after, seconds) = (LinkCounters::read(network), before.at.elapsed().as_secs_f64());
        let rate = |(before, after): (&u64, &u64)| (after - before) as f64 * 8.0 / 1e6 / seconds;
        let senders = before.bytes.iter().zip(&after.bytes);
        let rates = senders.map(|(before, after)| before.iter().zip(after).map(rate).collect());
        let held = after.deliveries.total_time.saturating_sub(before.deliveries.total_time);
        let count = (after.deliveries.count - before.deliveries.count).max(1);
        Self {
            mbit_per_second: rates.collect(),
            round_trip_ms: 2000.0 * held.as_secs_f64() / count as f64,
        }
    }
}

impl fmt::Display for LinkTraffic {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "  links    a mean round trip of {:.2} ms; Mbit/s sent to peers:",
            self.round_trip_ms
        )?;
        for (node, links) in self.mbit_per_second.iter().enumerate() {
            write!(f, " {} {:.0}", node_name(node), links.iter().sum::<f64>())?;
        }
        Ok(())
    }
}
