//! What the leader of a computed state holds and does in each minute, to show whether that stays level.

use std::time::Duration;

use anyhow::{Context, Result};
use serde::Serialize;
use tidemark_bench::{Load, Point};

use super::nodes::{Nodes, SHORT_WAIT};
use super::usage::{Totals, device_written_bytes, stolen_seconds};
use crate::computed::files::{KINDS, reads_at};

const MINUTE: Duration = Duration::from_mins(1);

/// A sample at the start, and one at the end of each minute.
#[derive(Default, Serialize)]
pub(super) struct Minutes(Vec<Sample>);

/// One node's figures. Those that count do so from its start.
#[derive(Clone, Copy, Serialize)]
struct Sample {
    at_s: f64,
    state_bytes: u64,
    debt_bytes: u64,
    memory_bytes: u64,
    first_index: u64,
    cpu_s: f64,
    stolen_s: f64,
    written_bytes: u64,
    old_reads: [u64; KINDS.len()],
}

impl Sample {
    fn of(nodes: &mut Nodes, node: usize, load: &Load) -> Result<Self> {
        let status = nodes.wait_for("a status", SHORT_WAIT, |nodes| nodes.status(node))?;
        let totals = Totals::of(nodes.pid(node)?).context("the node is gone")?;
        let data_dir = nodes.cluster.nodes()[node].data_dir.as_path();
        Ok(Self {
            at_s: load.elapsed().as_secs_f64(),
            state_bytes: status.state_bytes,
            debt_bytes: status.collection_debt_bytes,
            memory_bytes: totals.peak_memory_bytes,
            first_index: status.first_index,
            cpu_s: totals.cpu_s,
            stolen_s: stolen_seconds(),
            written_bytes: device_written_bytes([data_dir].into_iter()).unwrap_or_default(),
            old_reads: reads_at(&nodes.old_files(node))?,
        })
    }
}

impl Minutes {
    /// Samples the node that leads now, until the load has run for `length`.
    pub fn watch(&mut self, nodes: &mut Nodes, load: &Load, length: Duration) -> Result<()> {
        let (leader, _) = nodes.wait_for("a leader", SHORT_WAIT, Nodes::leader_now)?;
        self.0.push(Sample::of(nodes, leader, load)?);
        for minute in 1..=length.as_secs().div_ceil(MINUTE.as_secs()) as u32 {
            nodes.sleep(length.min(MINUTE * minute).saturating_sub(load.elapsed()))?;
            self.0.push(Sample::of(nodes, leader, load)?);
            if let Some(Point { writes, failed_per_second, .. }) = load.last_second() {
                eprintln!(
                    "  minute {minute} ends with a p99 of {:.1} ms, and {failed_per_second:.0} failed writes a second",
                    writes.p99_ms
                );
            }
        }
        Ok(())
    }

    /// Prints a row for each minute, with what the load's clients saw in it.
    pub fn print(&self, points: &[Point]) {
        println!(
            "  minute  p50/p99/p99.9 ms  read p99  failed/s  state GB  debt MB  memory MB  trimmed/s  cores  stolen ms  \
             wrote MB/s  old reads/s: {}",
            KINDS.join("/")
        );
        for (minute, ([before, after], point)) in (1..).zip(self.0.array_windows().zip(points)) {
            let seconds = after.at_s - before.at_s;
            let rate = |figure: &dyn Fn(&Sample) -> u64| {
                figure(after).saturating_sub(figure(before)) as f64 / seconds
            };
            let reads: Vec<_> = (0..KINDS.len())
                .map(|kind| format!("{:.0}", rate(&|it| it.old_reads[kind])))
                .collect();
            let writes = point.writes;
            println!(
                "  {minute:>6} {:>17} {:>9.1} {:>9.0} {:>9.1} {:>8} {:>10} {:>10.0} {:>6.1} {:>10.0} {:>11.0}  {}",
                format!("{:.1}/{:.1}/{:.0}", writes.p50_ms, writes.p99_ms, writes.p999_ms),
                point.read_p99_ms,
                point.failed_per_second * MINUTE.as_secs_f64() / seconds,
                after.state_bytes as f64 / 1e9,
                after.debt_bytes / 1_000_000,
                after.memory_bytes / 1_000_000,
                rate(&|it| it.first_index),
                (after.cpu_s - before.cpu_s) / seconds,
                (after.stolen_s - before.stolen_s) * 1000.0,
                rate(&|it| it.written_bytes) / 1e6,
                reads.join("/"),
            );
        }
    }
}
