//! Runs every search of the models, the long ones too, or those whose names contain the argument.

use std::fmt::Debug;
use std::process::ExitCode;
use std::time::Instant;

use tidemark_model::{
    Search, copies, disks, machines, meetings, promotions, recovery, restores, skips, twins,
    upgrades, witnesses,
};

fn main() -> ExitCode {
    let mut run = Run { filter: std::env::args().nth(1).unwrap_or_default(), has_failed: false };
    for scenario in disks::Scenario::QUICK.into_iter().chain(disks::Scenario::LONG) {
        run.expect_safe(scenario.name, || disks::search(scenario, None));
    }
    for scenario in recovery::Scenario::QUICK.into_iter().chain(recovery::Scenario::LONG) {
        run.expect_safe(scenario.name, || recovery::search(scenario, None));
    }
    for scenario in restores::Scenario::QUICK.into_iter().chain(restores::Scenario::LONG) {
        run.expect_safe(scenario.name, || restores::search(scenario, None));
    }
    for scenario in copies::Scenario::ALL {
        run.expect_safe(&format!("copies: {scenario:?}"), || copies::search(scenario, None));
    }
    for scenario in twins::Scenario::ALL {
        run.expect_safe(&format!("twins: {scenario:?}"), || twins::search(scenario, None));
    }
    run.expect_safe("machines", || machines::search(None));
    run.expect_safe("meetings", || meetings::search(None));
    for scenario in [skips::Scenario::QUICK].into_iter().chain(skips::Scenario::LONG) {
        run.expect_safe(&format!("skips: {scenario:?}"), || skips::search(scenario, None));
    }
    for scenario in [upgrades::Scenario::QUICK, upgrades::Scenario::LONG] {
        run.expect_safe(&format!("upgrades: {scenario:?}"), || upgrades::search(scenario, None));
    }
    for scenario in promotions::Scenario::QUICK.into_iter().chain([promotions::Scenario::LONG]) {
        run.expect_safe(&format!("promotions: {scenario:?}"), || {
            promotions::search(scenario, None)
        });
    }
    run.expect_safe("witnesses", || witnesses::search(None));
    if run.has_failed { ExitCode::FAILURE } else { ExitCode::SUCCESS }
}

struct Run {
    filter: String,
    has_failed: bool,
}

impl Run {
    fn expect_safe<V: Debug, S: Debug>(&mut self, name: &str, search: impl Fn() -> Search<V, S>) {
        let Some(found) = self.timed(name, search) else { return };
        println!("    reached: {}", found.reached.join("; "));
        if let Some((violation, steps)) = found.violation {
            println!("    BROKEN: {violation:?}");
            for step in steps {
                println!("        {step:?}");
            }
            self.has_failed = true;
        }
    }

    /// Runs a search, unless the filter leaves it out.
    fn timed<V, S>(&self, name: &str, search: impl Fn() -> Search<V, S>) -> Option<Search<V, S>> {
        let started = Instant::now();
        let found = name.contains(&self.filter).then(search)?;
        println!("{name}: {} states in {:.1} s", found.states, started.elapsed().as_secs_f64());
        Some(found)
    }
}
