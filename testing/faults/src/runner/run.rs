//! One cluster's run: stories from a shuffled deck, healing after each, and the verdict.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use clap::builder::PossibleValue;
use fastrand::Rng;

use super::damage;
use super::stage::{ALL, Convicted, NODES, Stage};
use super::stories::{Needs, STORIES, Story, founding};
use crate::check::Promise;
use crate::history::Time;
use crate::load::Sizes;
use crate::trial::{Report, Terms};
use tidemark_cluster::{ClusterSpec, System, node_name, remove_dir_if_present};
use tidemark_harness::mount::{self, Passage};

/// What the nodes keep their files on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Disks {
    /// Fault-injecting disks in memory, mounted with FUSE.
    Mounted,
    /// The same, but they answer every flush without doing it. A server on them acknowledges
    /// before it flushes, so a run must fail.
    Lying,
    /// Plain directories. A power cut is then only a reboot, which loses nothing that was written.
    Plain,
}

/// Everything that decides a run.
#[derive(Clone, Debug)]
pub struct Run {
    /// The system, tier, seed and load.
    pub terms: Terms,
    /// The server.
    pub binary: PathBuf,
    /// Added to every node's command line.
    pub arguments: Vec<String>,
    /// What the nodes keep their files on.
    pub disks: Disks,
    /// The names of the stories to play, or none for all that can be.
    pub stories: Vec<String>,
    /// Stories are begun for this long. Without it, each is played once.
    pub duration: Option<Duration>,
    /// The most that the cluster is left alone for before each story, beyond a moment.
    pub respite: Duration,
    /// Emptied, and then holds the timeline, the report and the nodes' output.
    pub dir: PathBuf,
}

impl Run {
    /// Plays it, telling `progress` what is going on. An error means that it could not be set up.
    pub fn play(&self, progress: &dyn Fn(&str, u64)) -> Result<Report> {
        let deck = self.deck()?;
        self.clear_dir()?;
        let spec = ClusterSpec {
            binary: self.binary.clone(),
            mode: self.terms.tier,
            nodes: NODES,
            arguments: self.arguments.clone(),
            proxied: true,
            ..ClusterSpec::new(self.terms.system, std::path::absolute(&self.dir)?)
        };
        let mut stage = Stage::new(spec, self.terms, self.disks != Disks::Plain)?;
        let played = self.play_deck(&mut stage, deck, progress);
        convict_if_runner_failed(&mut stage, played);

        progress("reading every key", stage.trial.load.progress().writes);
        stage.trial.read_everything();
        if stage.trial.violations.count() == 0 {
            let inspected = inspect_all(&mut stage);
            convict_if_runner_failed(&mut stage, inspected);
        }
        for node in ALL {
            let output = stage.output(node);
            if let Some(at) = output.find("panicked at") {
                let words: Vec<_> = output[at..].lines().take(2).collect();
                let story = format!("{} {}", node_name(node), words.join(" "));
                stage.trial.violations.add(Promise::StaysUp, stage.trial.clock.now(), story);
            }
        }
        stage.end_isolations();
        for mount in &stage.machines.mounts {
            for passage in Passage::ALL {
                let reached = stage.trial.report.reached.entry(passage.name().to_owned());
                *reached.or_default() += mount.count(passage);
            }
        }
        let Stage { trial, machines, .. } = stage;
        drop(machines);
        progress("checking", trial.load.progress().writes);
        let report = trial.conclude()?;
        for node in ALL.into_iter().filter(|_| report.violation_count == 0) {
            remove_dir_if_present(&self.dir.join(node_name(node)))?;
        }
        Ok(report)
    }

    /// The command that plays this run again, alone.
    pub fn command(&self) -> String {
        format!(
            "tidemark-faults run --runs=1 --tier={} {}",
            self.terms.tier,
            self.flags().join(" ")
        )
    }

    /// The flags that decide it, but for the tier.
    pub fn flags(&self) -> Vec<String> {
        let Terms { system, seed, rate, sizes, .. } = self.terms;
        let name = |value: Option<PossibleValue>| value.map(|value| value.get_name().to_owned());
        let seconds = |time: Duration| time.as_secs().to_string();
        let flags = [
            ("seed", Some(seed.to_string())),
            ("rate", Some(rate.to_string())),
            ("sizes", name(sizes.to_possible_value())),
            ("disks", name(self.disks.to_possible_value())),
            ("seconds", self.duration.map(seconds)),
            ("respite", (!self.respite.is_zero()).then(|| seconds(self.respite))),
            ("story", (!self.stories.is_empty()).then(|| self.stories.join(","))),
            ("system", (system != System::Tidemark).then(|| system.to_string())),
        ];
        flags.into_iter().filter_map(|(flag, value)| Some(format!("--{flag}={}", value?))).collect()
    }

    /// Removes what an earlier run left, dead mounts included.
    pub fn clear_dir(&self) -> Result<()> {
        for node in ALL {
            mount::clear_stale(&self.dir.join(node_name(node)).join("state"));
            mount::clear_stale(&self.dir.join(node_name(node)));
        }
        Ok(remove_dir_if_present(&self.dir)?)
    }

    fn deck(&self) -> Result<Vec<&'static Story>> {
        let can_play = |story: &&Story| match story.needs {
            Needs::Nothing => true,
            Needs::Mounts => self.disks != Disks::Plain,
            Needs::Tidemark => self.terms.system == System::Tidemark,
            Needs::TidemarkOnMounts => {
                self.terms.system == System::Tidemark && self.disks != Disks::Plain
            }
            Needs::Churn => {
                (self.terms.system, self.terms.sizes) == (System::Tidemark, Sizes::Churn)
            }
        };
        let named = |story: &&Story| self.stories.iter().any(|name| name == story.name);
        let wanted = STORIES.iter().filter(|story| self.stories.is_empty() || named(story));
        let deck: Vec<_> = wanted.filter(can_play).collect();
        ensure!(
            !deck.is_empty(),
            "none of these stories can be played on this system, disk and load"
        );
        Ok(deck)
    }

    fn play_deck(
        &self,
        stage: &mut Stage,
        mut deck: Vec<&Story>,
        progress: &dyn Fn(&str, u64),
    ) -> Result<()> {
        progress("founding", 0);
        if stage.is_tidemark() {
            founding(stage)?;
        }
        stage.heal()?;
        if !stage.is_tidemark() {
            // etcd never flushes the names of its directories, and counts on the journal for that.
            ALL.into_iter().try_for_each(|node| damage::flush_names(stage.data_dir(node)))?;
        }
        let start = stage.trial.clock.now();
        if self.disks == Disks::Lying {
            // Not before the nodes have set up their files, or they would come back as empty disks.
            stage.wait(1000..1001)?;
            stage.make_disks_lie();
        }
        let mut dealer = Rng::with_seed(self.terms.seed);
        loop {
            dealer.shuffle(&mut deck);
            for story in &deck {
                if self.is_over(stage, start) {
                    return Ok(());
                }
                // A story's choices do not depend on how many the ones before it drew.
                stage.rng = dealer.fork();
                progress(story.name, stage.trial.load.progress().writes);
                stage.trial.timeline.note(format!("story: {}", story.name));
                stage.wait(100..400 + self.respite.as_millis() as u64)?;
                (story.play)(stage)?;
                stage.trial.load.set_resting(false);
                let recovery = stage.heal()?;
                stage.trial.report.recoveries_ms.push(recovery.as_secs_f64() * 1e3);
                *stage.trial.report.stories.entry(story.name.to_owned()).or_default() += 1;
            }
            if self.duration.is_none() {
                return Ok(());
            }
        }
    }

    fn is_over(&self, stage: &Stage, start: Time) -> bool {
        self.duration.is_some_and(|duration| stage.trial.clock.since(start) >= duration)
    }
}

fn inspect_all(stage: &mut Stage) -> Result<()> {
    stage.kill(&ALL)?;
    stage.inspect_mandate()?;
    for node in ALL {
        stage.inspect_ballot(node)?;
        stage.inspect_entries(node)?;
    }
    Ok(())
}

/// A run that ended early has a verdict either way: its violation, or that the runner failed.
fn convict_if_runner_failed(stage: &mut Stage, result: Result<()>) {
    if let Err(error) = result
        && !error.is::<Convicted>()
    {
        stage.trial.convict(Promise::Conclusive, &format!("the runner failed: {error:#}"));
    }
}
