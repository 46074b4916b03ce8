//! Runs one seed: creates the cluster, injects faults under load, and then requires it to heal.

use std::cell::RefCell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;

use tidemark_mutant::Mutant;

use crate::checks::healing::heal;
use crate::coverage::Coverage;
use crate::faults::nemesis::Nemesis;
use crate::plan::Plan;
use crate::recovery::recover_after;
use crate::trace::{self, Level, Line, note};
use crate::violation::{Checked, Violation, broken};
use crate::world::World;

/// How many of a failure's last lines are shown in full detail.
const DETAIL_LINES: usize = 40;

/// What came of a seed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    /// The first promise that was broken.
    pub violation: Option<Violation>,
    /// What it reached.
    pub coverage: Coverage,
    /// How many events it took.
    pub steps: u64,
    /// The same for two runs only if they went the same way.
    pub fingerprint: u64,
}

/// Runs one seed.
pub fn simulate(seed: u64, mutant: Option<Mutant>) -> Run {
    let plan = Plan::draw(seed, mutant);
    let _activation = tidemark_mutant::activate(plan.mutant);
    let mut world = World::new(plan);
    note!("{:?}", world.plan);
    let violation = guarded(|| {
        let mut nemesis = Nemesis::new(&world.plan);
        while world.now() < nemesis.ends_at() {
            world.step()?;
            nemesis.act(&mut world);
        }
        let end = heal(&mut world)?;
        note!("END: {end:?}{}", world.cluster().describe());
        world.coverage.add(end);
        recover_after(&mut world, end)
    })
    .err();
    Run {
        violation,
        steps: world.steps(),
        fingerprint: world.fingerprint(),
        coverage: world.coverage,
    }
}

/// Runs one seed, and records its trace.
pub fn simulate_traced(seed: u64, mutant: Option<Mutant>) -> (Run, Vec<Line>) {
    trace::record(|| simulate(seed, mutant))
}

/// The summary lines of a trace, and then its last moments in full detail.
pub fn summarize(lines: &[Line]) -> String {
    let detailed_from = lines.len().saturating_sub(DETAIL_LINES);
    let shown = lines
        .iter()
        .enumerate()
        .filter(|(at, it)| it.level == Level::Summary || *at >= detailed_from);
    shown.map(|(_, line)| line.text.as_str()).collect::<Vec<_>>().join("\n")
}

thread_local! {
    /// `Some` while a panic on this thread is a finding, and then what it said.
    static PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// Turns a panic into a violation, without printing it.
pub fn guarded<T>(run: impl FnOnce() -> Checked<T>) -> Checked<T> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            PANIC.with_borrow_mut(|said| match said {
                Some(said) => *said = info.to_string(),
                None => usual(info),
            });
        }));
    });
    PANIC.set(Some(String::new()));
    let result = panic::catch_unwind(AssertUnwindSafe(run));
    let said = PANIC.take().unwrap_or_default();
    result.unwrap_or_else(|_| broken!(NoCrash, "{}", said.replace('\n', " ")))
}
