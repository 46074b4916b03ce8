//! The result of a load: its statistics, how they compare with the budget, and their plot.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Result, bail, ensure};
use serde::Serialize;

use crate::chart::{Axis, Chart, Line, Panel};
use crate::{Percentiles, Workload};

pub(crate) const COMMIT_P99_MS: f64 = 5.0;
const COMMIT_P999_MS: f64 = 20.0;
const GAP_MS: f64 = 100.0;
const PLOT_POINTS_MAX: usize = 600;

/// Everything that a load measured.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// The sizes of the values.
    pub workload: Workload,
    /// Writes offered a second, outside bursts.
    pub rate: u64,
    /// The length of the measurement.
    pub seconds: f64,
    /// The writes, which are puts and claims, whether won or lost.
    pub writes: RequestStats,
    /// Linearizable reads and scans.
    pub reads: RequestStats,
    /// The highest p99 of the writes that were due in any one second.
    pub worst_second_p99_ms: f64,
    /// The longest time in which no write was acknowledged.
    pub longest_gap_ms: f64,
    /// The terms that answers carried. More than one means an election.
    pub terms: Vec<u64>,
    /// How often each error came.
    pub errors: BTreeMap<String, u64>,
    /// The number of answers that contradict earlier ones, or what was written.
    pub wrong_answers: u64,
    /// Descriptions of the first few wrong answers.
    pub wrong_examples: Vec<String>,
    /// The number of claims that found their slot taken or the capacity sold out, with those of the warm-up.
    pub lost_claims: u64,
    /// The number of keys that were read and checked after the load.
    pub read_back: u64,
    /// The reason why the keys could not be read back, if they could not.
    pub read_back_error: Option<String>,
    /// How late the load itself sent its requests. This is part of every latency.
    pub lateness: Percentiles,
    /// The cores that this process used. That includes an emulated network, if it runs one.
    pub sender_cores: f64,
    /// What was done to the cluster meanwhile.
    pub events: Vec<Event>,
    /// A point for each 100 ms.
    pub timeline: Vec<Point>,
    /// The same for each minute. The rates of the last one are too low, unless it is whole.
    pub minutes: Vec<Point>,
}

/// What became of one kind of request.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct RequestStats {
    /// The number of requests that were due.
    pub offered: u64,
    /// The number that succeeded.
    pub answered: u64,
    /// The number that failed and certainly took no effect.
    pub refused: u64,
    /// The number that failed and may have taken effect.
    pub unknown: u64,
    /// Answers a second.
    pub per_second: f64,
    /// The latency of all requests. One that failed counts as having taken the whole timeout.
    #[serde(flatten)]
    pub latency: Percentiles,
    /// The latency of the requests that succeeded.
    pub answered_latency: Percentiles,
    /// How long the others took to fail.
    pub failed_latency: Percentiles,
}

/// The statistics of one window of time.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Point {
    /// When the window begins, in seconds since the measurement began.
    pub at_s: f64,
    /// The latency of the writes that were due in the window.
    pub writes: Percentiles,
    /// The 99th percentile of the reads that were due in the window.
    pub read_p99_ms: f64,
    /// The rate at which writes were acknowledged during the window.
    pub acknowledged_per_second: f64,
    /// The rate of failures among the writes that were due in the window.
    pub failed_per_second: f64,
}

/// Something that happened during a load.
#[derive(Clone, Debug, Serialize)]
pub struct Event {
    /// Seconds since the measurement began.
    pub at_s: f64,
    /// A short description.
    pub label: String,
}

/// A figure and the most that it may be.
#[derive(Clone, Debug, Serialize)]
pub struct Check {
    /// What was measured, with its unit.
    pub name: String,
    /// The measurement.
    pub value: f64,
    /// The target.
    pub limit: f64,
    /// Whether the target was met.
    pub outcome: Outcome,
}

/// The result of comparing a figure with its target.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// The figure is within its limit.
    Met,
    /// The figure exceeds its limit.
    Missed,
    /// The load generator was late, so the figure says nothing about the cluster.
    NotMeasured,
}

impl Check {
    /// A figure that should not exceed `limit`.
    pub fn at_most(name: impl Into<String>, value: f64, limit: f64) -> Self {
        let outcome = if value <= limit { Outcome::Met } else { Outcome::Missed };
        Self { name: name.into(), value, limit, outcome }
    }

    /// Withdraws the outcome if the figure comes from a load whose sender was late.
    #[must_use]
    pub fn measured_by(self, report: &Report) -> Self {
        if report.sender_was_late() { Self { outcome: Outcome::NotMeasured, ..self } } else { self }
    }
}

impl Report {
    /// Compares this run with Harborline's latency budget for a cluster without faults.
    pub fn budget(&self) -> Vec<Check> {
        let checks = [
            Check::at_most("commit p99, ms", self.writes.latency.p99_ms, COMMIT_P99_MS),
            Check::at_most("commit p99.9, ms", self.writes.latency.p999_ms, COMMIT_P999_MS),
            Check::at_most("worst second's p99, ms", self.worst_second_p99_ms, 25.0),
            Check::at_most("read p99, ms", self.reads.latency.p99_ms, 5.0),
            Check::at_most("longest gap between acknowledgements, ms", self.longest_gap_ms, GAP_MS),
            Check::at_most("elections", self.elections() as f64, 0.0),
        ];
        checks.map(|check| check.measured_by(self)).into()
    }

    /// Whether the load generator fell so far behind its schedule that the run measured nothing.
    ///
    /// Latency runs from the time at which a request was due, so a late sender makes a fast cluster
    /// look slow. It also sends in bursts that the plan did not ask for. Lateness matters once it
    /// exceeds both a fifth of the budget and a tenth of the latency at the same percentile.
    pub fn sender_was_late(&self) -> bool {
        let (late, taken) = (self.lateness, self.writes.answered_latency);
        let matters = |late_ms: f64, taken_ms: f64, budget_ms: f64| {
            late_ms > budget_ms / 5.0 && late_ms > taken_ms / 10.0
        };
        matters(late.p99_ms, taken.p99_ms, COMMIT_P99_MS)
            || matters(late.p999_ms, taken.p999_ms, COMMIT_P999_MS)
            || matters(late.max_ms, taken.max_ms, GAP_MS)
    }

    /// How many times the answers showed a new term.
    pub fn elections(&self) -> usize {
        self.terms.len().saturating_sub(1)
    }

    /// Fails unless the cluster answered, and every answer was right. Slowness is no failure.
    pub fn ensure_correct(&self) -> Result<()> {
        if let Some(first) = self.wrong_examples.first() {
            bail!("{} answers were wrong. The first: {first}", self.wrong_answers);
        }
        if let Some(error) = &self.read_back_error {
            bail!("what was written could not be read back: {error}");
        }
        ensure!(self.writes.answered > 0, "no write was acknowledged: {:?}", self.errors);
        Ok(())
    }

    /// Latency and throughput over time, with the events marked, as SVG.
    pub fn plot(&self, title: &str) -> String {
        // Where points must be merged, the worst is drawn.
        let merged = self.timeline.len().div_ceil(PLOT_POINTS_MAX).max(1);
        let line = |name: &str, worse: fn(f64, f64) -> f64, figure: fn(&Point) -> f64| {
            let point = |points: &[Point]| {
                (points[0].at_s, points.iter().map(figure).reduce(worse).unwrap_or_default())
            };
            Line { name: name.into(), points: self.timeline.chunks(merged).map(point).collect() }
        };
        let latency = Panel {
            y: Axis::log("latency, ms"),
            lines: vec![
                line("write p99", f64::max, |point| point.writes.p99_ms),
                line("write p50", f64::max, |point| point.writes.p50_ms),
                line("read p99", f64::max, |point| point.read_p99_ms),
                line("slowest write", f64::max, |point| point.writes.max_ms),
            ],
            limit: Some(COMMIT_P99_MS),
        };
        let throughput = Panel {
            y: Axis::linear("writes a second"),
            lines: vec![
                line("acknowledged", f64::min, |point| point.acknowledged_per_second),
                line("failed", f64::max, |point| point.failed_per_second),
            ],
            limit: None,
        };
        Chart {
            title: title.into(),
            caption: format!("{}. Writes: {}", self.heading(), self.writes.latency),
            x: Axis::linear("seconds"),
            panels: vec![latency, throughput],
            annotations: self
                .events
                .iter()
                .map(|event| (event.at_s, event.label.clone()))
                .collect(),
        }
        .to_string()
    }

    fn heading(&self) -> String {
        format!("{} at {} writes/s for {:.0} s", self.workload, self.rate, self.seconds)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}", self.heading())?;
        for (name, figures) in [("writes", &self.writes), ("reads", &self.reads)] {
            let RequestStats { offered, refused, unknown, per_second, latency, .. } = figures;
            writeln!(f, "  {name:<8} {per_second:>7.0}/s  {latency}")?;
            if figures.answered < *offered {
                writeln!(f, "    of {offered}, {refused} were refused and {unknown} are unknown")?;
                writeln!(f, "    answered after   {}", figures.answered_latency)?;
                writeln!(f, "    failed after     {}", figures.failed_latency)?;
            }
        }
        for (error, count) in &self.errors {
            writeln!(f, "  error    {count} times: {error}")?;
        }
        writeln!(f, "  sender   {:.1} cores, late by {}", self.sender_cores, self.lateness)?;
        if self.sender_was_late() {
            writeln!(
                f,
                "  MEASURED NOTHING: the sender was late. Use a quieter machine or a lower --rate"
            )?;
        }
        for example in &self.wrong_examples {
            writeln!(f, "  WRONG    {example}")?;
        }
        let Self { wrong_answers, lost_claims, read_back, terms, .. } = self;
        write!(f, "  checked  {wrong_answers} wrong answers, {read_back} keys read back, ")?;
        write!(f, "{lost_claims} claims lost, terms {terms:?}")
    }
}

impl fmt::Display for Check {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let outcome = match self.outcome {
            Outcome::Met => "met",
            Outcome::Missed => "MISSED",
            Outcome::NotMeasured => "unknown",
        };
        write!(f, "  {outcome:<8} {:<44}{:>10.2}  at most {}", self.name, self.value, self.limit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn outcome_of_p99(latency_ms: f64, lateness_ms: f64) -> Outcome {
        let at_p99 = |p99_ms| Percentiles { p99_ms, ..Percentiles::default() };
        let latency = at_p99(latency_ms);
        let writes = RequestStats { latency, answered_latency: latency, ..RequestStats::default() };
        Report { writes, lateness: at_p99(lateness_ms), ..Report::default() }.budget()[0].outcome
    }

    #[test]
    fn a_late_sender_neither_meets_nor_misses_the_budget() {
        assert_eq!(outcome_of_p99(4.0, 0.2), Outcome::Met);
        assert_eq!(outcome_of_p99(6.0, 0.2), Outcome::Missed);
        assert_eq!(outcome_of_p99(4.0, 2.0), Outcome::NotMeasured);
        assert_eq!(outcome_of_p99(6.0, 2.0), Outcome::NotMeasured);
    }

    #[test]
    fn slight_lateness_does_not_excuse_a_cluster_that_is_far_slower() {
        assert_eq!(outcome_of_p99(200.0, 2.0), Outcome::Missed);
    }
}
