//! Runs every search of the model, the long ones too, or those whose names contain the argument.

use std::process::ExitCode;
use std::time::Instant;

use tidemark_model::{Mutant, Scenario, search};

fn main() -> ExitCode {
    let filter = std::env::args().nth(1).unwrap_or_default();
    let scenarios = Scenario::QUICK.into_iter().chain(Scenario::LONG);
    let mut code = ExitCode::SUCCESS;
    for scenario in scenarios.filter(|scenario| scenario.name.contains(&filter)) {
        let started = Instant::now();
        let found = search(scenario, None);
        let (name, seconds) = (scenario.name, started.elapsed().as_secs_f64());
        println!("{name}: {} states in {seconds:.1} s", found.states);
        println!("    reached: {}", found.reached.join("; "));
        if let Some((violation, steps)) = found.violation {
            println!("    BROKEN: {violation:?}");
            for step in steps {
                println!("        {step:?}");
            }
            code = ExitCode::FAILURE;
        }
    }
    // This mutant takes too long to catch for the tests, which have all the others.
    let (scenario, mutant) =
        (Scenario::TAILS_WHILE_MEMBERS_CHANGE, Mutant::CommitMembershipUnmarked);
    if scenario.name.contains(&filter) {
        let is_caught = search(scenario, Some(mutant)).violation.is_some();
        println!("{mutant:?}: {}", if is_caught { "caught" } else { "NOT CAUGHT" });
        if !is_caught {
            code = ExitCode::FAILURE;
        }
    }
    code
}
