//! `tidemark bench` offers a load to a running cluster, and reports its latency.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Serialize;
use tidemark_task::{errln, outln};

use crate::{Check, Load, Outcome, Plan, Point, Report};

/// Offer an open-loop load to any etcd v3 cluster, and check every answer.
///
/// Fails if an answer was wrong, but not if the budget was missed. The keys that it writes, all
/// under `bench/`, are left in place.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// Print the report as JSON.
    #[arg(long)]
    pub json: bool,
    /// Draw latency over time into this SVG file.
    #[arg(long, value_name = "FILE")]
    pub plot: Option<PathBuf>,
    /// The load.
    #[command(flatten)]
    pub plan: Plan,
}

#[derive(Serialize)]
struct Json<'a> {
    plan: &'a Plan,
    /// This is null if the sender was late, since the run then measured nothing.
    within_budget: Option<bool>,
    sender_was_late: bool,
    budget: &'a [Check],
    #[serde(flatten)]
    report: &'a Report,
}

/// Runs the command. Progress goes to standard error, and the report to standard output.
pub fn run(Args { json, plot, plan }: &Args) -> Result<()> {
    if plan.preload > 0 {
        errln!("preloading {} keys", plan.preload);
    }
    let load = Load::start(plan)?;
    for second in 1..=plan.seconds {
        // Print a little after the second has ended, so that most of its requests have been
        // counted.
        let then = Duration::from_secs(second) + Duration::from_millis(100);
        std::thread::sleep(then.saturating_sub(load.elapsed()));
        if let Some(Point { writes, acknowledged_per_second, failed_per_second, .. }) =
            load.last_second()
        {
            errln!(
                "{second:>4}/{} s {acknowledged_per_second:>7} writes {failed_per_second:>6} \
                 failed  {writes}",
                plan.seconds
            );
        }
    }
    let report = &load.finish()?;
    let budget = &report.budget();
    if *json {
        let sender_was_late = report.sender_was_late();
        let is_met = |check: &Check| check.outcome == Outcome::Met;
        let within_budget = (!sender_was_late).then(|| budget.iter().all(is_met));
        outln!(
            "{}",
            serde_json::to_string(&Json { plan, within_budget, sender_was_late, budget, report })?
        );
    } else {
        outln!("{report}");
        for check in budget {
            outln!("{check}");
        }
    }
    if let Some(path) = plot {
        std::fs::write(path, report.plot("Latency over time"))
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    report.ensure_correct()
}
