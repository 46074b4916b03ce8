//! What each size of [sparse state](super::sparse) has cost, and the plot of that.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use tidemark_bench::chart::{Axis, Chart, Line, Panel};

/// One panel of the plot. Its costs have the same unit and the same target.
#[derive(Clone, Copy)]
pub(super) struct Kind {
    pub name: &'static str,
    pub limit: Option<f64>,
    /// Whether a load measures it, so that a late sender voids it.
    pub is_of_load: bool,
    pub axis: fn(&'static str) -> Axis,
}

const PLAIN: Kind = Kind { name: "", limit: None, is_of_load: false, axis: Axis::linear };
const OF_LOAD: Kind = Kind { is_of_load: true, ..PLAIN };

pub(super) const P99: Kind =
    Kind { name: "p99 of writes, ms", limit: Some(5.0), axis: Axis::log, ..OF_LOAD };
pub(super) const STALL: Kind = Kind { name: "longest stall, ms", limit: Some(10.0), ..OF_LOAD };
pub(super) const HOLD_UP: Kind = Kind { name: "applying waits, ms", limit: Some(10.0), ..PLAIN };
pub(super) const PAUSE: Kind = Kind { name: "pause in writes, ms", limit: Some(25.0), ..OF_LOAD };
pub(super) const WORK: Kind = Kind { name: "time taken, ms", ..PLAIN };
pub(super) const START: Kind = Kind { name: "cold start, s", limit: Some(1.0), ..PLAIN };
pub(super) const RETURN: Kind = Kind { name: "return, s", ..PLAIN };
pub(super) const MEMORY: Kind = Kind { name: "memory, MiB", limit: Some(2048.0), ..PLAIN };
pub(super) const FILES: Kind = Kind { name: "open files", ..PLAIN };
const KINDS: [Kind; 9] = [P99, STALL, HOLD_UP, PAUSE, WORK, START, RETURN, MEMORY, FILES];

/// The latest figure for each kind, each line of its panel, and each size in bytes.
pub(super) struct Costs {
    path: PathBuf,
    figures: BTreeMap<String, BTreeMap<String, BTreeMap<u64, f64>>>,
}

impl Costs {
    /// Starts with the figures that earlier runs have saved in `directory`.
    pub(super) fn load(directory: &Path) -> Result<Self> {
        let path = directory.join("costs.json");
        let figures = if path.exists() {
            serde_json::from_slice(&fs::read(&path)?)?
        } else {
            BTreeMap::new()
        };
        Ok(Self { path, figures })
    }

    pub(super) fn set(&mut self, kind: Kind, line: &str, bytes: u64, figure: f64) {
        let lines = self.figures.entry(kind.name.into()).or_default();
        lines.entry(line.into()).or_default().insert(bytes, figure);
    }

    /// Saves the figures, and draws them into the file `plot`.
    pub(super) fn save(&self, plot: &Path, rate: u64) -> Result<()> {
        fs::write(&self.path, serde_json::to_vec_pretty(&self.figures)?)?;
        let line = |(name, figures): (&String, &BTreeMap<u64, f64>)| Line {
            name: name.clone(),
            points: figures.iter().map(|(bytes, figure)| (*bytes as f64 / 1e9, *figure)).collect(),
        };
        let panel = |Kind { name, limit, axis, .. }| {
            Some(Panel {
                y: axis(name),
                lines: self.figures.get(name)?.iter().map(line).collect(),
                limit,
            })
        };
        let chart = Chart {
            title: "What grows with the state".into(),
            caption: format!(
                "Real rows and files, over sparse values, at {rate} writes/s. Every point is measured."
            ),
            x: Axis::log("live values, GB"),
            panels: KINDS.into_iter().filter_map(panel).collect(),
            annotations: Vec::new(),
        };
        Ok(fs::write(plot, chart.to_string())?)
    }
}
