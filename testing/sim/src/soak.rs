//! Runs many seeds on several threads, and adds up their results.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use tidemark_mutant::Mutant;

use crate::coverage::Coverage;
use crate::run::simulate;
use crate::violation::Violation;

/// What came of a range of seeds.
#[derive(Debug, Default)]
pub struct Soak {
    /// How many were run.
    pub runs: u64,
    /// How many events they took.
    pub steps: u64,
    /// What they reached.
    pub coverage: Coverage,
    /// Those that broke a promise.
    pub failures: BTreeMap<u64, Violation>,
}

impl Soak {
    /// Runs the seeds in order, until they are done or `failures_max` have failed.
    pub fn run(
        seeds: Range<u64>,
        mutant: Option<Mutant>,
        threads: usize,
        failures_max: usize,
        progress: impl Fn(&Self) + Sync,
    ) -> Self {
        let (next, soak) = (AtomicU64::new(seeds.start), Mutex::new(Self::default()));
        let work = || {
            while soak.lock().failures.len() < failures_max {
                let seed = next.fetch_add(1, Ordering::Relaxed);
                if seed >= seeds.end {
                    return;
                }
                let run = simulate(seed, mutant);
                let mut soak = soak.lock();
                soak.runs += 1;
                soak.steps += run.steps;
                soak.coverage.merge(&run.coverage);
                soak.failures.extend(run.violation.map(|violation| (seed, violation)));
                progress(&soak);
            }
        };
        std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
        soak.into_inner()
    }
}
