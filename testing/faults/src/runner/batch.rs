//! Many runs, some at a time, with progress and one merged report.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::Run;
use crate::trial::{Report, Summary};

const PROGRESS_EVERY: Duration = Duration::from_secs(5);
/// Clusters are started this far apart, so that a fleet does not begin with a stampede.
const STAGGER: Duration = Duration::from_millis(100);

/// Plays the runs, `jobs` at a time. Fails if any broke a promise, after printing how to
/// repeat each such run alone.
pub(super) fn play_all(runs: &[Run], jobs: usize) -> Result<()> {
    raise_open_files_limit();
    let (next, start) = (AtomicUsize::new(0), Instant::now());
    // By run: what it is doing, and how many writes it has had acknowledged.
    let doing: Mutex<BTreeMap<usize, (String, u64)>> = Mutex::default();
    let (finished, inbox) = mpsc::channel::<(&Run, Result<Report>)>();
    let mut reports = Vec::new();
    let mut failed = Vec::new();
    std::thread::scope(|scope| {
        for job in 0..jobs.min(runs.len()) {
            let (finished, next, doing) = (finished.clone(), &next, &doing);
            scope.spawn(move || {
                std::thread::sleep(STAGGER * job as u32);
                let numbers = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
                for (number, run) in numbers.map_while(|n| Some((n, runs.get(n)?))) {
                    let progress = |what: &str, writes| {
                        doing.lock().insert(number, (what.to_owned(), writes));
                    };
                    let report = run.play(&progress);
                    doing.lock().remove(&number);
                    let _ = finished.send((run, report));
                }
            });
        }
        drop(finished);
        loop {
            match inbox.recv_timeout(PROGRESS_EVERY) {
                Ok((run, Ok(report))) => {
                    println!("{report}");
                    failed.extend((report.violation_count > 0).then_some(run));
                    reports.push(report);
                }
                Ok((run, Err(error))) => {
                    println!("seed {} COULD NOT RUN: {error:#}", run.terms.seed);
                    failed.push(run);
                }
                Err(RecvTimeoutError::Timeout) => {
                    let (done, seconds) = (reports.len(), start.elapsed().as_secs());
                    let (all, bad) = (runs.len(), failed.len());
                    let now = under_way(&doing.lock());
                    eprintln!("[{seconds:>4} s] {done} of {all} done, {bad} failed; {now}");
                }
                Err(RecvTimeoutError::Disconnected) => break,
            }
        }
    });
    println!("{}", Summary(&reports));
    for run in &failed {
        println!("To repeat: {}", run.command());
    }
    ensure!(failed.is_empty(), "{} of {} runs failed", failed.len(), runs.len());
    Ok(())
}

fn under_way(doing: &BTreeMap<usize, (String, u64)>) -> String {
    let writes: u64 = doing.values().map(|(_, writes)| writes).sum();
    let some: Vec<_> = doing.values().take(4).map(|(what, _)| what.as_str()).collect();
    format!("{} under way, {writes} writes: {}", doing.len(), some.join(", "))
}

/// A cluster takes about a hundred descriptors here, most of them for its proxies.
pub fn raise_open_files_limit() {
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
}
