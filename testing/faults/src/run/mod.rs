//! Observes one cluster during a fault run, and judges it at the end.
//!
//! A [`Run`] holds the clients, the monitor and the timeline. It injects no faults. Whoever owns
//! the processes does that, and records in the run what the checker must know of them.

mod monitor;
mod report;
mod timeline;

use std::fmt::Write;
use std::fs;
use std::path::Path;
use std::time::Duration;

use tidemark_cluster::{Mode, NodeSpec, System, node_name};
use tidemark_harness::runtime::runtime;
use tidemark_harness::status::status_page;

pub use self::monitor::{Detail, Member, Monitor, NodeReports, PossibleLoss, View};
pub use self::report::{Counts, Report, Summary};
pub use self::timeline::Timeline;
use crate::check::{Promise, Violation, Violations, check};
use crate::history::{Clock, History, Operation, Time};
use crate::load::{Api, Load, REGISTERS, Reader, Sizes};

/// How long a cluster with a healthy majority may take to acknowledge a write. This does not test
/// speed. It only tells "slow" from "never", also on a busy machine.
pub const SERVICE_LIMIT: Duration = Duration::from_secs(30);
/// How long every node may take to catch up and vote again once all faults are lifted.
pub const RECOVERY_LIMIT: Duration = Duration::from_mins(2);
/// A run that had less than this share of its writes acknowledged proves nothing.
const WORK_SHARE_MIN: f64 = 0.02;
/// A run with fewer writes may be over before the watch has found a node that serves.
const WATCHED_WRITES_MIN: u64 = 100;
/// The operations this close to the first violation are written out.
const EVIDENCE_US: u64 = 500_000;

/// The system that a run tests, and the load that it applies.
#[derive(Clone, Copy, Debug)]
pub struct RunSettings {
    /// Tidemark or etcd.
    pub system: System,
    /// The cluster's mode.
    pub mode: Mode,
    /// The seed of the load.
    pub seed: u64,
    /// Writes a second.
    pub rate: u32,
    /// The sizes of their values.
    pub sizes: Sizes,
    /// The methods that it uses.
    pub api: Api,
}

/// A run that is in progress.
pub struct Run {
    /// Its settings.
    pub settings: RunSettings,
    /// The clock that times all requests and faults.
    pub clock: Clock,
    /// The log of the run, for a person to read.
    pub timeline: Timeline,
    /// The clients.
    pub load: Load,
    /// Polls the nodes' status.
    pub monitor: Monitor,
    /// The faults that the checker has to know of. The operations are added at the end.
    pub history: History,
    /// The violations that were found while it ran.
    pub violations: Violations,
    /// Counts of what was done, filled in as it goes.
    pub report: Report,
    http: Vec<String>,
}

impl Run {
    /// Starts the load on these nodes, running or not, and keeps its files in `dir`.
    pub fn begin(settings: RunSettings, specs: &[NodeSpec], dir: &Path) -> anyhow::Result<Self> {
        let RunSettings { system, mode, seed, rate, sizes, api } = settings;
        let clock = Clock::start();
        fs::create_dir_all(dir)?;
        let timeline = Timeline::create(&dir.join("timeline.txt"), clock)?;
        timeline.note(format!("{system}, {mode}, seed {seed}, {rate} writes/s"));
        let endpoints: Vec<_> = specs.iter().map(|spec| spec.client.clone()).collect();
        // Polling must stay cheap beside the load, or a fleet would do little else.
        let period = Duration::from_millis((50_000 / u64::from(rate)).clamp(25, 500));
        Ok(Self {
            settings,
            clock,
            load: Load::start(&endpoints, clock, seed, rate, sizes, api),
            monitor: Monitor::start(specs, system, period, clock, &timeline),
            timeline,
            history: History::default(),
            violations: Violations::default(),
            report: Report {
                seed,
                mode,
                dir: dir.to_owned(),
                seconds: 0.0,
                writes: 0,
                reads: 0,
                events: 0,
                failures: 0,
                searched: 0,
                writes_lost: 0,
                scenarios: Counts::new(),
                faults: Counts::new(),
                reached: Counts::new(),
                latency_ms: [0.0; 2],
                stall_ms: 0.0,
                recoveries_ms: Vec::new(),
                violations: Vec::new(),
                violation_count: 0,
            },
            http: specs.iter().map(|spec| spec.http.clone()).collect(),
        })
    }

    /// Records a violation, and puts every node's status at this moment on the timeline.
    pub fn report_violation(&mut self, promise: Promise, description: &str) {
        self.timeline.note(format!("BROKEN, \"{promise}\": {description}"));
        self.violations.add(promise, self.clock.now(), description);
        for (node, address) in self.http.iter().enumerate() {
            let page = runtime().block_on(status_page(address, monitor::ASK_TIMEOUT));
            let page = page.as_deref().map_or("does not answer", str::trim);
            self.timeline.note(format!("    {}: {page}", node_name(node)));
        }
    }

    /// Whether a write sent after `since` has been acknowledged.
    pub fn has_served(&self, since: Time) -> bool {
        self.load.progress().last_write_sent.iter().any(|&sent| sent > since)
    }

    /// Returns why the cluster has not fully recovered, if it has not. It has once every node has,
    /// after `since`, acknowledged a write (if any are sent), applied `revision`, and counted all
    /// nodes as voters.
    pub fn unhealthy_reason(&self, since: Time, revision: i64) -> Option<String> {
        let last_write_sent = self.load.progress().last_write_sent;
        let views = self.monitor.reports().views.clone();
        let mut everyone: Vec<_> = views.iter().map(|view| (view.member, false)).collect();
        everyone.sort_unstable();
        views.iter().enumerate().find_map(|(node, view)| {
            let detail = view.detail.as_ref();
            let members = detail.map(|detail| {
                let mut members: Vec<_> =
                    detail.members.iter().map(|m| (m.id, m.learner)).collect();
                members.sort_unstable();
                members
            });
            let why = match detail.map_or("ready", Detail::condition) {
                _ if view.at <= since => "does not report its status",
                "ready" if last_write_sent[node] <= since && !self.load.is_paused() => {
                    "acknowledges no write"
                }
                "ready" if view.applied.cast_signed() < revision => "has not caught up",
                "ready" if members.is_some_and(|members| members != everyone) => {
                    "does not count exactly the running nodes as voters"
                }
                "ready" => return None,
                condition => &format!("is {condition}"),
            };
            Some(format!("{} {why}", node_name(node)))
        })
    }

    /// Stops the load, and reads every key once through the cluster and once from each node's
    /// own state. The first read is what finds a lost write.
    pub fn read_everything(&mut self) {
        self.load.stop();
        self.report.seconds = self.clock.since(Time(0)).as_secs_f64();
        self.timeline.note("the load stops, and every key is read");
        let healthy = self.violations.count() == 0;
        let time_limit = if healthy { SERVICE_LIMIT } else { Duration::from_secs(2) };
        let reader = self.monitor.reports().leader().unwrap_or(0);
        let local = (0..self.http.len()).map(Reader::Local);
        let readers: Vec<_> = local.chain([Reader::Cluster(reader)]).collect();
        for (node, error) in self.load.scan(&readers, time_limit) {
            if healthy {
                let description = format!("{} cannot be read at the end: {error}", node_name(node));
                self.report_violation(Promise::Heals, &description);
            }
        }
    }

    /// Checks the history, and leaves the report and any evidence in the run's directory.
    pub fn conclude(mut self) -> anyhow::Result<Report> {
        let (recording, progress) = (self.load.finish(), self.load.progress());
        for (message, count) in &recording.errors {
            self.timeline.note(format!("{count} calls failed with: {message}"));
        }
        let (end, is_tidemark) = (self.clock.now(), self.settings.system == System::Tidemark);
        if let Some((at, error)) = recording.vague_error.filter(|_| is_tidemark) {
            let description =
                format!("this does not say whether the write may have happened: {error}");
            self.violations.add(Promise::HonestErrors, at, description);
        }
        let offered = f64::from(self.settings.rate) * self.report.seconds;
        if (progress.writes as f64) <= offered * WORK_SHARE_MIN {
            let description =
                format!("only {} of {offered:.0} writes were acknowledged", progress.writes);
            self.violations.add(Promise::Conclusive, end, description);
        }
        // The watch is judged by the revisions that it went through, so a dead one would pass.
        if progress.events == 0 && progress.writes >= WATCHED_WRITES_MIN {
            let description = format!("the watch showed none of {} writes", progress.writes);
            self.violations.add(Promise::WholeWatch, end, description);
        }

        self.history.operations = recording.operations;
        self.history.watched = recording.watched;
        self.history.sums = recording.sums;
        let findings = check(&self.history, REGISTERS);
        self.violations.merge(findings.violations);
        let mut reports = std::mem::take(&mut *self.monitor.reports());
        drop(self.monitor);
        self.violations.merge(std::mem::take(&mut reports.violations));
        for (blackout, lost) in self.history.blackouts.iter().zip(&findings.writes_lost) {
            let Some((first, last)) = lost.first().zip(lost.last()) else { continue };
            let description =
                format!("the blackout took {} writes, from {first} to {last}", lost.len());
            self.timeline.note(format!("at {}, {description}", blackout.at));
            let covers = |(from, through): &(i64, i64)| from <= first && last <= through;
            if !reports.losses.iter().any(covers) {
                let description =
                    format!("{description}, but the nodes reported {:?}", reports.losses);
                self.violations.add(Promise::LossIsReported, blackout.at, description);
            }
        }

        let violations = self.violations.kept();
        for violation in violations {
            self.timeline.note(violation.to_string());
        }
        if !violations.is_empty() {
            fs::write(self.report.dir.join("evidence.txt"), evidence(&self.history, violations))?;
        }
        let report = Report {
            writes: progress.writes,
            reads: progress.reads,
            events: progress.events,
            failures: progress.failures,
            searched: findings.searched as u64,
            writes_lost: findings.writes_lost.iter().map(|lost| lost.len() as u64).sum(),
            latency_ms: write_latency_ms(&self.history.operations),
            stall_ms: longest_stall_ms(&self.history.operations),
            violations: violations.iter().map(Violation::to_string).collect(),
            violation_count: self.violations.count(),
            ..self.report
        };
        report.save()?;
        Ok(report)
    }
}

fn write_latency_ms(operations: &[Operation]) -> [f64; 2] {
    let writes = operations.iter().filter(|operation| operation.written_at().is_some());
    let mut ms: Vec<_> =
        writes.map(|write| (write.returned.0 - write.sent.0) as f64 / 1e3).collect();
    ms.sort_unstable_by(f64::total_cmp);
    [0.5, 0.99].map(|share| report::quantile(&ms, share))
}

fn longest_stall_ms(operations: &[Operation]) -> f64 {
    let writes = operations.iter().filter(|operation| operation.written_at().is_some());
    let mut times: Vec<_> = writes.map(|write| write.returned.0).collect();
    times.sort_unstable();
    times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or(0) as f64 / 1e3
}

/// Lists the operations around the first violation, and all operations on the first key that showed
/// one.
fn evidence(history: &History, violations: &[Violation]) -> String {
    let key = violations.iter().find_map(|violation| violation.key);
    let relevant = history.operations.iter().filter(|operation| {
        operation.returned.0.abs_diff(violations[0].at.0) < EVIDENCE_US
            || key.is_some_and(|key| operation.request.keys().contains(&key))
    });
    relevant.fold(String::new(), |mut text, operation| {
        let _ = writeln!(text, "{operation}");
        text
    })
}
