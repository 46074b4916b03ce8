//! Plays one run. Scenarios come in a shuffled order, the cluster must recover after
//! each, and the history is checked at the end.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use clap::builder::PossibleValue;
use tidemark_cluster::{ClusterSpec, System, node_name, remove_dir_if_present};
use tidemark_harness::mount::{self, BlobEvent};

use super::archive;
use super::damage;
use super::harness::{ALL, Harness, NODES, PromiseBroken};
use super::scenarios::{EXTRA_SCENARIOS, Needs, SCENARIOS, Scenario, bootstrap};
use super::schedule::Schedule;
use crate::check::Promise;
use crate::load::Sizes;
use crate::run::{RECOVERY_LIMIT, Report, RunSettings};

/// What the nodes keep their files on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Disks {
    /// Fault-injecting disks in memory, mounted with FUSE.
    Mounted,
    /// The same, but they answer every fsync without doing it. A server on them acknowledges writes
    /// that are not durable, so a run must fail.
    Lying,
    /// Plain directories. A power cut is then only a reboot, which loses nothing that was written.
    Plain,
}

/// Everything that decides a run.
#[derive(Clone, Debug)]
pub struct RunPlan {
    /// The system, mode, seed and load.
    pub settings: RunSettings,
    /// The server.
    pub binary: PathBuf,
    /// Added to every node's command line.
    pub arguments: Vec<String>,
    /// Whether they write an archive, which is judged at the end.
    pub has_archive: bool,
    /// What the nodes keep their files on.
    pub disks: Disks,
    /// The names of the scenarios to play, or none for all that can be.
    pub scenarios: Vec<String>,
    /// Scenarios are begun for this long. Without it, each is played once.
    pub duration: Option<Duration>,
    /// The longest extra time for which the cluster is left alone before each scenario.
    pub respite: Duration,
    /// A cluster that has acknowledged this many writes is judged, and leaves the remaining
    /// scenarios to a new one.
    pub cluster_writes: Option<u64>,
    /// This directory is emptied, and then holds the timeline, the report and the nodes' output.
    /// Those of further clusters lie beside it, with the extensions 2, 3 and so on.
    pub dir: PathBuf,
}

impl RunPlan {
    /// Plays the run, telling `progress` what is going on, and gives `judged` each cluster's report.
    /// An error means that a cluster could not be set up.
    pub fn play(&self, progress: &dyn Fn(&str, u64), judged: &dyn Fn(Report)) -> Result<()> {
        let mut schedule = Schedule::new(self.playlist()?, self.settings.seed, self.duration);
        let mut plan = self.clone();
        for next_cluster in 2.. {
            let report = plan.play_on_new_cluster(&mut schedule, progress)?;
            let has_failed = report.violation_count > 0;
            judged(report);
            if has_failed || schedule.is_over() {
                break;
            }
            plan.dir = self.dir.with_extension(next_cluster.to_string());
        }
        Ok(())
    }

    fn play_on_new_cluster(
        &self,
        schedule: &mut Schedule,
        progress: &dyn Fn(&str, u64),
    ) -> Result<Report> {
        self.clear_dir()?;
        let archive = self.has_archive.then_some(std::path::absolute(self.dir.join("archive"))?);
        let archive_flag = archive.iter().map(|it| format!("--archive={}", it.display()));
        let spec = ClusterSpec {
            binary: self.binary.clone(),
            mode: self.settings.mode,
            nodes: NODES,
            arguments: self.arguments.iter().cloned().chain(archive_flag).collect(),
            proxied: true,
            ..ClusterSpec::new(self.settings.system, std::path::absolute(&self.dir)?)
        };
        let mut harness = Harness::new(spec, self.settings, self.disks != Disks::Plain)?;
        let played = self.play_scenarios(&mut harness, schedule, progress);
        report_runner_failure(&mut harness, played);
        harness.note_vitals();

        progress("reading every key", harness.run.load.progress().writes);
        harness.run.read_everything();
        if let Some(archive) = archive.filter(|_| harness.run.violations.count() == 0) {
            let judged = archive::judge(&mut harness, &archive);
            report_runner_failure(&mut harness, judged);
        }
        if harness.run.violations.count() == 0 {
            let inspected = inspect_all(&mut harness).and_then(|()| compare_rows(&mut harness));
            report_runner_failure(&mut harness, inspected);
        }
        for node in ALL {
            let output = harness.output(node);
            if let Some(at) = output.find("panicked at") {
                let words: Vec<_> = output[at..].lines().take(2).collect();
                let description = format!("{} {}", node_name(node), words.join(" "));
                harness.run.violations.add(Promise::StaysUp, harness.run.clock.now(), description);
            }
        }
        harness.end_isolations();
        for mount in &harness.machines.mounts {
            for event in BlobEvent::ALL {
                let reached = harness.run.report.reached.entry(event.name().to_owned());
                *reached.or_default() += mount.count(event);
            }
        }
        let Harness { run, machines, .. } = harness;
        drop(machines);
        progress("checking", run.load.progress().writes);
        let report = run.conclude()?;
        for node in ALL.into_iter().filter(|_| report.violation_count == 0) {
            remove_dir_if_present(&self.dir.join(node_name(node)))?;
        }
        Ok(report)
    }

    /// The command that plays this run again, alone.
    pub fn command(&self) -> String {
        format!(
            "tidemark-faults run --runs=1 --tier={} {}",
            self.settings.mode,
            self.flags().join(" ")
        )
    }

    /// Returns the flags that reproduce this run, apart from the durability mode.
    pub fn flags(&self) -> Vec<String> {
        let RunSettings { system, seed, rate, sizes, api, .. } = self.settings;
        let name = |value: Option<PossibleValue>| value.map(|value| value.get_name().to_owned());
        let seconds = |time: Duration| time.as_secs().to_string();
        let flags = [
            ("seed", Some(seed.to_string())),
            ("rate", Some(rate.to_string())),
            ("sizes", name(sizes.to_possible_value())),
            ("api", name(api.to_possible_value())),
            ("disks", name(self.disks.to_possible_value())),
            ("seconds", self.duration.map(seconds)),
            ("respite", (!self.respite.is_zero()).then(|| seconds(self.respite))),
            ("cluster-writes", self.cluster_writes.map(|it| it.to_string())),
            ("scenario", (!self.scenarios.is_empty()).then(|| self.scenarios.join(","))),
            ("system", (system != System::Tidemark).then(|| system.to_string())),
        ];
        let flags =
            flags.into_iter().filter_map(|(flag, value)| Some(format!("--{flag}={}", value?)));
        flags.chain(self.has_archive.then(|| "--archive".to_owned())).collect()
    }

    /// Removes what an earlier run left, dead mounts included.
    pub fn clear_dir(&self) -> Result<()> {
        for node in ALL {
            mount::clear_stale(&self.dir.join(node_name(node)).join("state"));
            mount::clear_stale(&self.dir.join(node_name(node)));
        }
        Ok(remove_dir_if_present(&self.dir)?)
    }

    fn playlist(&self) -> Result<Vec<&'static Scenario>> {
        let can_play = |scenario: &&Scenario| match scenario.needs {
            Needs::Nothing => true,
            Needs::Mounts => self.disks != Disks::Plain,
            Needs::Tidemark => self.settings.system == System::Tidemark,
            Needs::TidemarkOnMounts => {
                self.settings.system == System::Tidemark && self.disks != Disks::Plain
            }
            Needs::Churn => {
                (self.settings.system, self.settings.sizes) == (System::Tidemark, Sizes::Churn)
            }
        };
        let named = |scenario: &&Scenario| self.scenarios.iter().any(|name| name == scenario.name);
        let wanted =
            SCENARIOS.iter().filter(|scenario| self.scenarios.is_empty() || named(scenario));
        let extra = EXTRA_SCENARIOS.iter().filter(named);
        let is_fit =
            |it: &&Scenario| !(self.has_archive && archive::UNFIT_SCENARIOS.contains(&it.name));
        let playlist: Vec<_> = wanted.chain(extra).filter(can_play).filter(is_fit).collect();
        ensure!(
            !playlist.is_empty(),
            "none of these scenarios can be played on this system, disk and load"
        );
        Ok(playlist)
    }

    fn play_scenarios(
        &self,
        harness: &mut Harness,
        schedule: &mut Schedule,
        progress: &dyn Fn(&str, u64),
    ) -> Result<()> {
        progress("bootstrap", 0);
        if harness.is_tidemark() {
            bootstrap(harness)?;
        }
        harness.heal()?;
        if !harness.is_tidemark() {
            // etcd never syncs the names of its directories, and counts on the journal for that.
            ALL.into_iter().try_for_each(|node| damage::sync_names(harness.data_dir(node)))?;
        }
        if self.disks == Disks::Lying {
            // The disks must not lie before the nodes have set up their files, or those would come
            // back as empty disks.
            harness.wait(1000..1001)?;
            harness.make_disks_lie();
            // On a starved machine there may be no leader until the first fault, and so nothing to lose.
            harness.expect_service()?;
        }
        for (scenario, rng) in schedule {
            harness.rng = rng;
            progress(scenario.name, harness.run.load.progress().writes);
            harness.run.timeline.note(format!("scenario: {}", scenario.name));
            harness.wait(100..400 + self.respite.as_millis() as u64)?;
            (scenario.play)(harness)?;
            harness.run.load.set_paused(false);
            let recovery = harness.heal()?;
            harness.note_vitals();
            harness.run.report.recoveries_ms.push(recovery.as_secs_f64() * 1e3);
            *harness.run.report.scenarios.entry(scenario.name.to_owned()).or_default() += 1;
            if self.cluster_writes.is_some_and(|it| harness.run.load.progress().writes >= it) {
                break;
            }
        }
        Ok(())
    }
}

fn inspect_all(harness: &mut Harness) -> Result<()> {
    harness.kill(&ALL)?;
    harness.inspect_election_votes()?;
    for node in ALL {
        harness.inspect_hard_state(node)?;
        harness.inspect_entries(node)?;
    }
    Ok(())
}

/// The stopped nodes forget their last comparison of rows, start, and make a whole one. The monitor reports any difference.
fn compare_rows(harness: &mut Harness) -> Result<()> {
    if !harness.is_tidemark() {
        return Ok(());
    }
    for node in ALL {
        std::fs::write(harness.data_dir(node).join("state/COMPARED"), "")?;
    }
    let since = harness.run.clock.now();
    harness.start(&ALL)?;
    let have_compared = harness.until(RECOVERY_LIMIT, |harness| {
        harness.run.monitor.reports().views.iter().all(|view| {
            let compared = view.detail.as_ref().map(|it| it.rows_compared_at.len());
            view.at > since && compared == Some(NODES - 1)
        })
    })?;
    ensure!(have_compared, "the members did not finish comparing their rows");
    harness.kill(&ALL)
}

/// A run that ended early must fail either way: with its violation, or because the runner itself
/// failed.
fn report_runner_failure(harness: &mut Harness, result: Result<()>) {
    if let Err(error) = result
        && !error.is::<PromiseBroken>()
    {
        harness.run.report_violation(Promise::Conclusive, &format!("the runner failed: {error:#}"));
    }
}
