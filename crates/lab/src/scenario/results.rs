//! What a scenario found. Each part is printed as it comes, and all are saved as JSON at the end.

use serde::Serialize;
use tidemark_bench::floor::Floor;
use tidemark_bench::{Check, Report};

use super::usage::Usage;

#[derive(Default, Serialize)]
pub(super) struct Results {
    pub floors: Vec<Floor>,
    pub measurements: Vec<Measurement>,
    notes: Vec<Note>,
    checks: Vec<Check>,
}

#[derive(Serialize)]
pub(super) struct Measurement {
    pub label: String,
    pub usage: Usage,
    #[serde(flatten)]
    pub report: Report,
}

#[derive(Serialize)]
struct Note {
    name: String,
    value: f64,
}

impl Results {
    /// A figure that has no target.
    pub(super) fn note(&mut self, name: &str, value: f64) {
        println!("           {name:<44}{value:>10.2}");
        self.notes.push(Note { name: self.labelled(name), value });
    }

    /// A figure that should not exceed `limit`.
    pub(super) fn at_most(&mut self, name: &str, value: f64, limit: f64) {
        println!("{}", Check::at_most(name, value, limit));
        self.checks.push(Check::at_most(self.labelled(name), value, limit));
    }

    /// Every figure of the budget.
    pub(super) fn budget(&mut self, report: &Report) {
        for Check { name, value, limit } in report.budget() {
            self.at_most(&name, value, limit);
        }
        // Tells a cluster that was slow from one that turned requests away.
        if report.writes.answered < report.writes.offered {
            self.note(
                "p99 of the writes that were answered, ms",
                report.writes.answered_latency.p99_ms,
            );
        }
    }

    pub(super) fn summary(&self) -> String {
        let missed = self.checks.iter().filter(|check| !check.is_met());
        let missed: Vec<_> = missed.map(|it| format!("{} {:.2}", it.name, it.value)).collect();
        let (met, all) = (self.checks.len() - missed.len(), self.checks.len());
        let list = if missed.is_empty() { "" } else { "; missed " };
        format!("met {met} of {all}{list}{}", missed.join("; "))
    }

    /// A figure belongs to the last measurement.
    fn labelled(&self, name: &str) -> String {
        self.measurements.last().map_or(name.into(), |last| format!("[{}] {name}", last.label))
    }
}
