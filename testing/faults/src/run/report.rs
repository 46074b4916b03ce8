//! The result of one cluster's run, and the summary of many.

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tidemark_cluster::Mode;

const FILE_NAME: &str = "report.json";

/// How often each thing happened, by name.
pub type Counts = BTreeMap<String, u64>;

/// One cluster's run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// The seed of its load and faults.
    pub seed: u64,
    /// Its durability mode.
    #[serde(rename = "tier")]
    pub mode: Mode,
    /// Where its timeline and its nodes' output are.
    pub dir: PathBuf,
    /// How long it was under load.
    pub seconds: f64,
    /// Acknowledged writes.
    pub writes: u64,
    /// Answers that wrote nothing.
    pub reads: u64,
    /// Events of the watch.
    pub events: u64,
    /// Calls that ended without an answer.
    pub failures: u64,
    /// The number of operations for which porcupine found a linearizable order.
    pub searched: u64,
    /// Acknowledged writes that blackouts took, as the relaxed mode allows.
    pub writes_lost: u64,
    /// Scenarios that were played to their end.
    #[serde(rename = "stories")]
    pub scenarios: Counts,
    /// Faults by kind.
    pub faults: Counts,
    /// How often each event in the life of a blob file happened on the mounted disks.
    #[serde(default)]
    pub reached: Counts,
    /// The median and the 99th percentile of the latency of acknowledged writes, including those
    /// during faults.
    pub latency_ms: [f64; 2],
    /// The longest time between two acknowledged writes, times without a majority included.
    pub stall_ms: f64,
    /// For each time that the faults were lifted, how long it took until every node had caught up
    /// and was voting.
    pub recoveries_ms: Vec<f64>,
    /// The first few violations of each promise.
    pub violations: Vec<String>,
    /// The number of violations in all.
    pub violation_count: usize,
}

impl Report {
    /// Writes it into its directory.
    pub fn save(&self) -> anyhow::Result<()> {
        Ok(std::fs::write(self.dir.join(FILE_NAME), serde_json::to_vec_pretty(self)?)?)
    }

    /// Reads the report in `dir`, if there is one.
    pub fn load(dir: &Path) -> anyhow::Result<Option<Self>> {
        let Ok(json) = std::fs::read(dir.join(FILE_NAME)) else { return Ok(None) };
        let report = serde_json::from_slice(&json).with_context(|| dir.display().to_string())?;
        Ok(Some(Self { dir: dir.to_owned(), ..report }))
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, mode, seconds, writes, reads, .. } = self;
        let faults: u64 = self.faults.values().sum();
        write!(f, "seed {seed}, {mode}: {seconds:.0} s, {writes} writes, {reads} reads, ")?;
        if self.violation_count == 0 {
            return write!(f, "{faults} faults: every promise kept");
        }
        write!(f, "{faults} faults: {} VIOLATIONS", self.violation_count)?;
        self.violations.iter().try_for_each(|violation| write!(f, "\n    {violation}"))?;
        write!(f, "\n    see {}", self.dir.join("timeline.txt").display())
    }
}

/// The merged report of many runs.
pub struct Summary<'a>(pub &'a [Report]);

impl Summary<'_> {
    /// Writes all the reports into `dir`, as the JSON array `summary.json`.
    pub fn save(&self, dir: &Path) -> anyhow::Result<()> {
        Ok(std::fs::write(dir.join("summary.json"), serde_json::to_vec_pretty(self.0)?)?)
    }

    fn table(
        &self,
        f: &mut fmt::Formatter<'_>,
        title: &str,
        counts: impl Fn(&Report) -> &Counts,
    ) -> fmt::Result {
        let mut rows: BTreeMap<&str, [u64; 2]> = BTreeMap::new();
        for report in self.0 {
            for (name, count) in counts(report) {
                rows.entry(name).or_default()[report.mode as usize] += count;
            }
        }
        if !rows.is_empty() {
            writeln!(f, "\n{title:<52}{:>8}{:>9}", Mode::Strict, Mode::Relaxed)?;
        }
        rows.iter().try_for_each(|(name, [a, b])| writeln!(f, "  {name:<50}{a:>8}{b:>9}"))
    }
}

impl fmt::Display for Summary<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.table(f, "scenarios", |report| &report.scenarios)?;
        self.table(f, "faults", |report| &report.faults)?;
        self.table(f, "reached", |report| &report.reached)?;
        let reports = || self.0.iter();
        writeln!(f, "\n{:<44}{:>10}{:>10}{:>10}{:>10}", "ms", "least", "median", "p99", "most")?;
        for (name, mut values) in [
            ("a cluster's median write", reports().map(|r| r.latency_ms[0]).collect::<Vec<_>>()),
            ("a cluster's p99 write", reports().map(|r| r.latency_ms[1]).collect()),
            ("a cluster's longest stall", reports().map(|r| r.stall_ms).collect()),
            (
                "healing until all is well",
                reports().flat_map(|r| r.recoveries_ms.clone()).collect(),
            ),
        ] {
            values.sort_by(f64::total_cmp);
            write!(f, "  {name:<42}")?;
            for share in [0.0, 0.5, 0.99, 1.0] {
                write!(f, "{:>10.1}", quantile(&values, share))?;
            }
            writeln!(f)?;
        }
        let sum = |field: fn(&Report) -> u64| reports().map(field).sum::<u64>();
        writeln!(
            f,
            "\n{} clusters: {} writes, {} reads and {} watch events checked ({} by porcupine too), \
             {} calls unanswered, {} faults.",
            self.0.len(),
            sum(|report| report.writes),
            sum(|report| report.reads),
            sum(|report| report.events),
            sum(|report| report.searched),
            sum(|report| report.failures),
            sum(|report| report.faults.values().sum()),
        )?;
        let lost = sum(|report| report.writes_lost);
        if lost > 0 {
            writeln!(f, "Relaxed clusters lost {lost} writes above the tidemark in blackouts.")?;
        }
        match reports().filter(|report| report.violation_count > 0).count() {
            0 => write!(f, "No violations."),
            failed => write!(f, "{failed} clusters BROKE A PROMISE."),
        }
    }
}

/// The value that this share of `sorted` does not exceed.
pub(super) fn quantile(sorted: &[f64], share: f64) -> f64 {
    let rank = (sorted.len().saturating_sub(1) as f64 * share).round();
    sorted.get(rank as usize).copied().unwrap_or(0.0)
}
