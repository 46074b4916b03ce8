//! Runs a fleet on one machine, as fault runs that are shared out among a few processes.
//!
//! A cluster's proxies and clients take over a hundred file descriptors, so one process would run
//! out.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tidemark_cluster::{Process, command_that_dies_with_parent};

use super::Args;
use crate::run::{Report, Summary};
use crate::runner::{self, RunPlan};

const CLUSTERS_PER_PROCESS: usize = 25;
/// Starting a node costs as much as running it for many seconds, so faults are spaced out.
const RESPITE_SECONDS: u64 = 10;
const PROGRESS_EVERY: Duration = Duration::from_secs(5);

pub(super) fn run(args: &Args) -> Result<()> {
    let disks = args.disks.unwrap_or_else(runner::best_disks);
    let plans = (0..args.clusters).map(|cluster| RunPlan {
        settings: args.settings(cluster),
        binary: args.binary(),
        arguments: runner::node_arguments(args.rate),
        has_archive: false,
        disks,
        scenarios: Vec::new(),
        duration: Some(Duration::from_secs(args.seconds)),
        respite: Duration::from_secs(RESPITE_SECONDS),
        cluster_writes: None,
        dir: runner::run_dir(&args.out, args.settings(cluster).seed),
    });
    let plans: Vec<_> = plans.collect();
    plans.iter().try_for_each(RunPlan::clear_dir)?;
    let start = Instant::now();
    let spawn = |share| spawn_share(args, share);
    let mut shares: Vec<_> =
        plans.chunks(CLUSTERS_PER_PROCESS).map(spawn).collect::<Result<_>>()?;
    while let Some(share) = shares.last_mut() {
        if share.wait(PROGRESS_EVERY).is_some() {
            shares.pop();
            continue;
        }
        let reports: Vec<_> =
            plans.iter().filter_map(|plan| Report::load(&plan.dir).ok()?).collect();
        let failed = reports.iter().filter(|report| report.violation_count > 0).count();
        let (seconds, done) = (start.elapsed().as_secs(), reports.len());
        eprintln!("[{seconds:>4} s] {done} of {} clusters done, {failed} failed", plans.len());
    }

    let (mut reports, mut failed) = (Vec::new(), 0);
    for plan in &plans {
        let report = Report::load(&plan.dir)?;
        match &report {
            Some(report) if report.violation_count == 0 => {}
            Some(report) => println!("{report}"),
            None => {
                println!("seed {} left no report: see {}", plan.settings.seed, args.out.display());
            }
        }
        if report.as_ref().is_none_or(|report| report.violation_count > 0) {
            println!("    to repeat: {}", plan.command());
            failed += 1;
        }
        reports.extend(report);
    }
    println!("{}", Summary(&reports));
    Summary(&reports).save(&args.out)?;
    ensure!(failed == 0, "{failed} of {} clusters failed", plans.len());
    Ok(())
}

fn spawn_share(args: &Args, share: &[RunPlan]) -> Result<Process> {
    let first = &share[0];
    let mut command = command_that_dies_with_parent(std::env::current_exe()?);
    // Each FUSE thread has a 16 MiB buffer, nearly all unused. Left to itself, glibc soon takes
    // those from the heap and zeroes them, which makes 300 MB a cluster. The nodes inherit this
    // setting but are not affected, since they use mimalloc.
    command.env("MALLOC_MMAP_THRESHOLD_", (4 << 20).to_string());
    command.arg("run").args(first.flags()).args(args.mode.map(|mode| format!("--tier={mode}")));
    command.args([
        format!("--runs={}", share.len()),
        format!("--jobs={}", share.len()),
        format!("--binary={}", first.binary.display()),
        format!("--out={}", args.out.display()),
    ]);
    let output = args.out.join(format!("from-seed-{}.txt", first.settings.seed));
    Process::spawn(command, &output)
}
