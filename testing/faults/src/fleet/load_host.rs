//! A driver, which is a machine that sends load to some of the clusters and judges each by what its
//! clients saw.

use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use tidemark_cluster::{Init, Mode};

use super::journal::{Event, Journal};
use super::plan::Plan;
use crate::check::Promise;
use crate::history::Blackout;
use crate::load::CALL_TIMEOUT;
use crate::run::{Report, Run};
use crate::runner::NODES;

const TICK: Duration = Duration::from_millis(50);
/// After this long without an acknowledgement, every call from before the silence has ended.
const BLACKOUT_SILENCE: Duration = CALL_TIMEOUT.saturating_add(Duration::from_millis(300));
const PROGRESS_EVERY: Duration = Duration::from_secs(5);

pub(super) fn run(plan: &Plan<'_>) -> Result<()> {
    let mut journal = Journal::open(plan)?;
    // The inits run beside the load if the nodes are late. A cluster that never forms fails its
    // run.
    let _inits: Vec<_> = plan.clusters_driven().map(|it| init(plan, it)).collect::<Result<_>>()?;
    while plan.elapsed().is_zero() {
        sleep(TICK);
    }
    let reports = std::thread::scope(|scope| {
        let spawn = |cluster| scope.spawn(move || drive(plan, cluster));
        let drivers: Vec<_> = plan.clusters_driven().map(spawn).collect();
        let joined = drivers.into_iter().map(|driver| driver.join().expect("a driver panicked"));
        joined.collect::<Result<Vec<_>>>()
    })?;
    for report in &reports {
        println!("{report}");
    }
    journal.add(&Event::Finished)?;
    ensure!(reports.iter().all(|report| report.violation_count == 0), "a promise was broken");
    Ok(())
}

fn init(plan: &Plan<'_>, cluster: usize) -> Result<Init> {
    let client = |node| plan.spec(cluster, node, Path::new("")).client;
    let endpoints: Vec<_> = (0..NODES).map(client).collect();
    Init::spawn(&plan.args.binary(), &endpoints, "", &plan.args.cluster_dir(cluster))
}

fn drive(plan: &Plan<'_>, cluster: usize) -> Result<Report> {
    let settings = plan.args.settings(cluster);
    let specs: Vec<_> = (0..NODES).map(|node| plan.spec(cluster, node, Path::new(""))).collect();
    let mut run = Run::begin(settings, &specs, &plan.args.cluster_dir(cluster))?;
    run.timeline.note(format!("the nodes are at {}", specs[0].members.join(" ")));
    let may_lose = plan.args.host_flags.blackouts && settings.mode == Mode::Relaxed;
    let shows_progress = plan.clusters_driven().next() == Some(cluster);

    let (mut writes, mut last_write, mut last_shown) = (0, None, run.clock.now());
    while plan.elapsed() < plan.faults_end() {
        sleep(TICK);
        let (progress, now) = (run.load.progress(), run.clock.now());
        if progress.writes > writes {
            writes = progress.writes;
            last_write = Some(now);
        }
        if last_write.take_if(|at| run.clock.since(*at) > BLACKOUT_SILENCE).is_some() {
            let tidemark = run.monitor.reports().tidemark;
            run.timeline.note(format!("no write for {BLACKOUT_SILENCE:?}; tidemark {tidemark}"));
            run.history.blackouts.extend(may_lose.then_some(Blackout { at: now, tidemark }));
        }
        if shows_progress && run.clock.since(last_shown) > PROGRESS_EVERY {
            eprintln!("[{:>4} s] cluster {cluster}: {writes} writes", plan.elapsed().as_secs());
            last_shown = now;
        }
    }

    let (since, revision) = (run.clock.now(), run.load.progress().revision);
    let limit = plan.heal_time();
    while let Some(reason) = run.unhealthy_reason(since, revision) {
        if run.clock.since(since) > limit {
            run.report_violation(
                Promise::Heals,
                &format!("{limit:?} after the faults ended, {reason}"),
            );
            break;
        }
        sleep(TICK);
    }
    run.report.recoveries_ms.push(run.clock.since(since).as_secs_f64() * 1e3);
    run.read_everything();
    run.conclude()
}
