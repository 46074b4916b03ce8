//! The results of a scenario. Each is printed as it comes, and all are saved as JSON at the end.

use std::fmt;

use serde::Serialize;
use tidemark_bench::floor::Floor;
use tidemark_bench::{Check, Outcome, Report};
use tidemark_cluster::network::NetworkSettings;

use super::usage::{LinkTraffic, Usage};
use super::{Args, Clients};
use crate::disks::DiskKind;

#[derive(Default, Serialize)]
pub(super) struct Results {
    scenario: &'static str,
    /// The cores that the nodes, the load and the emulated network share.
    cores: usize,
    network: NetworkSettings,
    disks: DiskKind,
    disk_bytes_per_second: Option<u64>,
    /// What a direct write of 32 KiB took on an idle disk, if the disks were emulated.
    pub direct_write_ms: Option<f64>,
    clients: Clients,
    pub floors: Vec<Floor>,
    pub measurements: Vec<Measurement>,
    notes: Vec<Note>,
    checks: Vec<Check>,
}

#[derive(Serialize)]
pub(super) struct Measurement {
    pub label: String,
    pub usage: Usage,
    pub traffic: Option<LinkTraffic>,
    pub over_floor: Option<Comparison>,
    pub sender_was_late: bool,
    #[serde(flatten)]
    pub report: Report,
}

#[derive(Serialize)]
struct Note {
    name: String,
    value: f64,
}

/// The latency of writes beside the floor's.
#[derive(Clone, Copy, Serialize)]
pub(super) struct Comparison {
    floor_p50_ms: f64,
    floor_p99_ms: f64,
    /// A write that enters at a follower crosses the network once more than the floor does. That is
    /// taken off the latencies before they are divided by the floor's.
    forwarding_ms: f64,
    p50_ratio: f64,
    p99_ratio: f64,
}

impl Comparison {
    pub(super) fn new(report: &Report, floor: &Floor, clients: Clients) -> Self {
        let round_trip_ms = floor.network.round_trip.as_secs_f64() * 1000.0;
        let forwarding_ms = if clients == Clients::Leader { 0.0 } else { round_trip_ms / 2.0 };
        Self {
            floor_p50_ms: floor.p50_ms,
            floor_p99_ms: floor.p99_ms,
            forwarding_ms,
            p50_ratio: (report.writes.latency.p50_ms - forwarding_ms) / floor.p50_ms,
            p99_ratio: (report.writes.latency.p99_ms - forwarding_ms) / floor.p99_ms,
        }
    }
}

impl fmt::Display for Comparison {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { floor_p50_ms, floor_p99_ms, forwarding_ms, p50_ratio, p99_ratio } = self;
        write!(
            f,
            "  floor    p50 {floor_p50_ms:.2}  p99 {floor_p99_ms:.2} ms; writes take \
             {p50_ratio:.2} and {p99_ratio:.2} times that"
        )?;
        if *forwarding_ms > 0.0 {
            write!(f, ", plus {forwarding_ms} ms for forwarding")?;
        }
        Ok(())
    }
}

impl Measurement {
    fn headline(&self) -> String {
        let (label, writes) = (&self.label, self.report.writes);
        let ratios = self.over_floor.map_or_else(String::new, |it| {
            let Comparison { floor_p50_ms, floor_p99_ms, p50_ratio, p99_ratio, .. } = it;
            format!(
                ", floor {floor_p50_ms:.2}/{floor_p99_ms:.2}, ratio {p50_ratio:.2}/{p99_ratio:.2}"
            )
        });
        let late = if self.sender_was_late { " (MEASURED NOTHING: late sender)" } else { "" };
        format!(
            "\n  [{label}] p50/p99 {:.2}/{:.2} ms{ratios}, {:.0} us of CPU a write, {:.0} ms stolen{late}",
            writes.latency.p50_ms,
            writes.latency.p99_ms,
            self.usage.cpu_us_per_write,
            self.usage.stolen_ms
        )
    }
}

impl Results {
    pub(super) fn new(scenario: &'static str, args: &Args) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            scenario,
            cores,
            network: args.network,
            disks: args.disks.kind,
            disk_bytes_per_second: args.disks.bandwidth.map(|it| it.as_u64()),
            clients: args.clients,
            ..Self::default()
        }
    }

    /// Records a figure that has no target.
    pub(super) fn note(&mut self, name: &str, value: f64) {
        println!("           {name:<44}{value:>10.2}");
        self.notes.push(Note { name: self.labelled(name), value });
    }

    /// Records a figure that should not exceed `limit`.
    pub(super) fn at_most(&mut self, name: &str, value: f64, limit: f64) {
        let mut check = Check::at_most(name, value, limit);
        if let Some(last) = self.measurements.last() {
            check = check.measured_by(&last.report);
        }
        println!("{check}");
        self.checks.push(Check { name: self.labelled(name), ..check });
    }

    /// Like [`Self::at_most`], for a figure that belongs to no load, and so to no late sender.
    pub(super) fn at_most_anyway(&mut self, name: &str, value: f64, limit: f64) {
        let check = Check::at_most(name, value, limit);
        println!("{check}");
        self.checks.push(check);
    }

    /// Checks a report against every target of the budget.
    pub(super) fn budget(&mut self, report: &Report) {
        for Check { name, value, limit, .. } in report.budget() {
            self.at_most(&name, value, limit);
        }
        // This tells a cluster that was slow from one that refused requests.
        if report.writes.answered < report.writes.offered {
            self.note(
                "p99 of the writes that were answered, ms",
                report.writes.answered_latency.p99_ms,
            );
        }
    }

    pub(super) fn summary(&self) -> String {
        let with = |outcome| self.checks.iter().filter(move |check| check.outcome == outcome);
        let (met, all) = (with(Outcome::Met).count(), self.checks.len());
        let mut parts = match with(Outcome::NotMeasured).count() {
            0 => vec![format!("met {met} of {all}")],
            unknown if unknown == all => vec!["measured nothing: the sender was late".to_owned()],
            unknown => vec![format!("met {met} of {all}; {unknown} unknown: the sender was late")],
        };
        parts.extend(with(Outcome::Missed).map(|it| format!("missed {} {:.2}", it.name, it.value)));
        parts.join("; ") + &self.measurements.iter().map(Measurement::headline).collect::<String>()
    }

    /// Prefixes a name with the label of the last measurement, to which the figure belongs.
    fn labelled(&self, name: &str) -> String {
        self.measurements.last().map_or(name.into(), |last| format!("[{}] {name}", last.label))
    }
}
