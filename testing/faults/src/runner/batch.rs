//! Plays many runs, some at a time, and prints their progress and one summary.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::RunPlan;
use crate::run::{Report, Summary};

const PROGRESS_EVERY: Duration = Duration::from_secs(5);
/// Clusters are started this far apart, so that a fleet does not overload the machine at its start.
const STAGGER: Duration = Duration::from_millis(100);

/// Plays the runs, `jobs` at a time. Fails if any broke a promise, after printing how to
/// repeat each such run alone.
pub(super) fn play_all(plans: &[RunPlan], jobs: usize, out: &Path) -> Result<()> {
    raise_open_files_limit();
    let (next, done, start) = (AtomicUsize::new(0), &AtomicUsize::new(0), Instant::now());
    // For each run, what it is doing, and how many writes it has had acknowledged.
    let current: Mutex<BTreeMap<usize, (String, u64)>> = Mutex::default();
    let (finished, inbox) = mpsc::channel::<(&RunPlan, Result<Report>)>();
    let mut reports = Vec::new();
    let mut failed = Vec::new();
    std::thread::scope(|scope| {
        for job in 0..jobs.min(plans.len()) {
            let (finished, next, current) = (finished.clone(), &next, &current);
            scope.spawn(move || {
                std::thread::sleep(STAGGER * job as u32);
                let numbers = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
                for (number, plan) in numbers.map_while(|n| Some((n, plans.get(n)?))) {
                    let progress = |what: &str, writes| {
                        current.lock().insert(number, (what.to_owned(), writes));
                    };
                    let judged = |report| drop(finished.send((plan, Ok(report))));
                    if let Err(error) = plan.play(&progress, &judged) {
                        let _ = finished.send((plan, Err(error)));
                    }
                    current.lock().remove(&number);
                    done.fetch_add(1, Relaxed);
                }
            });
        }
        drop(finished);
        loop {
            match inbox.recv_timeout(PROGRESS_EVERY) {
                Ok((plan, Ok(report))) => {
                    println!("{report}");
                    failed.extend((report.violation_count > 0).then_some(plan));
                    reports.push(report);
                }
                Ok((plan, Err(error))) => {
                    println!("seed {} COULD NOT RUN: {error:#}", plan.settings.seed);
                    failed.push(plan);
                }
                Err(RecvTimeoutError::Timeout) => {
                    let (done, seconds) = (done.load(Relaxed), start.elapsed().as_secs());
                    let (all, bad) = (plans.len(), failed.len());
                    let now = under_way(&current.lock());
                    eprintln!("[{seconds:>4} s] {done} of {all} done, {bad} failed; {now}");
                }
                Err(RecvTimeoutError::Disconnected) => break,
            }
        }
    });
    println!("{}", Summary(&reports));
    for plan in &failed {
        println!("To repeat: {}", plan.command());
    }
    let saved = Summary(&reports).save(out);
    ensure!(failed.is_empty(), "{} of {} runs failed", failed.len(), plans.len());
    saved
}

fn under_way(current: &BTreeMap<usize, (String, u64)>) -> String {
    let writes: u64 = current.values().map(|(_, writes)| writes).sum();
    let some: Vec<_> = current.values().take(4).map(|(what, _)| what.as_str()).collect();
    format!("{} under way, {writes} writes: {}", current.len(), some.join(", "))
}

/// Raises the limit on open files. A cluster takes about a hundred here, most of them for its
/// proxies.
pub fn raise_open_files_limit() {
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
}
