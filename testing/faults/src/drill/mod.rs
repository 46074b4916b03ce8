//! `tidemark-faults drill` plays the runbook's three disasters under load, and judges both regions as one ledger.
//!
//! A prefix is deleted and brought back, the region moves and moves back, and then it is lost. Clients call every node of both
//! regions throughout, whatever it is at the time, and one watch wanders among them. Only the loss that is named is excused.

mod regions;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tidemark_cluster::{Mode, System, remove_dir_if_present};
use tidemark_etcd::{Client, pb};
use tidemark_harness::runtime::runtime;

use self::regions::{Region, Regions};
use crate::history::Blackout;
use crate::load::{Api, Sizes};
use crate::run::{Run, RunSettings, SERVICE_LIMIT};

const FARES: usize = 200;

/// Deletes a prefix and brings it back, moves the region and moves it back, and then loses it, all under load.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// The nodes in each of the two regions
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u8).range(3..=9))]
    pub nodes: u8,
    /// Writes a second, with a third as many reads beside them
    #[arg(long, default_value_t = 5000, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    /// For how long the load runs undisturbed before each step
    #[arg(long, default_value_t = 5)]
    pub seconds: u64,
    /// The durability mode
    #[arg(long = "tier", value_name = "MODE", default_value = "strict")]
    pub mode: Mode,
    /// The methods that the clients use
    #[arg(long, default_value = "etcd")]
    pub api: Api,
    /// The seed of the load
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// The program [default: tidemark beside this one]
    #[arg(long)]
    pub binary: Option<PathBuf>,
    /// The timeline and the nodes' output are left in `drill` under this. So are their data and the archive, after a failure
    #[arg(long, default_value = "out")]
    pub out: PathBuf,
}

struct Drill {
    run: Run,
    regions: Regions,
    respite: Duration,
}

/// Runs the command.
pub fn run(args: &Args) -> Result<()> {
    let dir = std::path::absolute(args.out.join("drill"))?;
    remove_dir_if_present(&dir)?;
    let regions = Regions::new(args, &dir)?;
    let &Args { mode, seed, rate, api, .. } = args;
    let settings =
        RunSettings { system: System::Tidemark, mode, seed, rate, sizes: Sizes::Light, api };
    let mut drill = Drill {
        run: Run::begin(settings, &regions.specs, &dir)?,
        regions,
        respite: Duration::from_secs(args.seconds),
    };
    drill.play().with_context(|| format!("see {}", dir.display()))?;

    drill.run.read_everything();
    let Drill { run, regions, .. } = drill;
    let data: Vec<_> = regions
        .specs
        .iter()
        .map(|it| it.data_dir.clone())
        .chain([regions.archive.clone()])
        .collect();
    drop(regions);
    let report = run.conclude()?;
    println!(
        "Checked {} writes, {} reads and {} watch events. {} acknowledged writes were lost with the region.",
        report.writes, report.reads, report.events, report.writes_lost
    );
    ensure!(
        report.violation_count == 0,
        "a promise was broken, see {}:\n{}",
        dir.display(),
        report.violations.join("\n")
    );
    println!("No violations.");
    Ok(data.iter().try_for_each(|it| remove_dir_if_present(it))?)
}

fn is_following(status: &Value) -> bool {
    status["role"] == "standby" && status["ready"] == true
}

impl Drill {
    fn play(&mut self) -> Result<()> {
        let (first, second) = (self.regions.first.clone(), self.regions.second.clone());
        first.clone().try_for_each(|node| self.regions.start(node, false))?;
        self.regions.tidemark(&["init", &self.regions.endpoints(&first), "--timeout=120"])?;
        second.clone().try_for_each(|node| self.regions.start(node, true))?;
        self.regions.await_all(&second, "follows", is_following)?;
        self.say(&format!(
            "{0} members serve, with an archive and {0} standbys in a second region.",
            first.len()
        ));

        self.bring_a_prefix_back(&first)?;
        self.move_to(&second, "The region has moved")?;
        for node in first.clone() {
            self.regions.stop(node)?;
            self.regions.start(node, true)?;
        }
        self.await_following(&first, &second)?;
        self.move_to(&first, "The region has moved back")?;
        self.await_following(&second, &first)?;
        self.lose(&first, &second)?;
        self.rebuild(&first, &second)
    }

    fn say(&self, line: &str) {
        println!("{line}");
        self.run.timeline.note(line);
    }

    fn bring_a_prefix_back(&self, members: &Region) -> Result<()> {
        let client =
            Client::new(&self.regions.specs[members.start].client).with_timeout(SERVICE_LIMIT);
        let (key, range_end) = ("fare/".into(), "fare0".into());
        let all = pb::RangeRequest { key, range_end, ..Default::default() };
        let fares = || -> Result<Vec<_>> {
            Ok(runtime()
                .block_on(client.range(&all))?
                .kvs
                .into_iter()
                .map(|it| (it.key, it.value))
                .collect())
        };
        for number in 0..FARES {
            let (key, value) =
                (format!("fare/{number:03}").into(), format!("{}", 100 + number).into());
            runtime().block_on(client.put(&pb::PutRequest { key, value, ..Default::default() }))?;
        }
        std::thread::sleep(self.respite);
        let before = fares()?;
        let delete = pb::DeleteRangeRequest {
            key: all.key.clone(),
            range_end: all.range_end.clone(),
            prev_kv: false,
        };
        let revision =
            runtime().block_on(client.delete_range(&delete))?.header.context("no header")?.revision;
        ensure!(before.len() == FARES && fares()?.is_empty(), "the fares were not deleted");

        let (began, archive) = (Instant::now(), self.regions.archive.display().to_string());
        let has_it = |it: &Value| it["archive"]["archived_index"].as_i64() >= Some(revision);
        self.regions.await_all(
            &(members.start..members.start + 1),
            "archives the delete",
            has_it,
        )?;
        let (until, work) = (
            format!("--until={}", revision - 1),
            format!("--work-dir={}", self.run.report.dir.display()),
        );
        let file = self.run.report.dir.join("deleted.jsonl");
        std::fs::write(
            &file,
            self.regions.tidemark(&["export", &archive, "--prefix=fare/", &until, &work])?,
        )?;
        self.regions.tidemark(&[
            "put-back",
            &file.display().to_string(),
            &self.regions.endpoints(members),
        ])?;
        ensure!(fares()? == before, "the fares are not what they were");
        self.say(&format!(
            "{FARES} keys were deleted at revision {revision}, and were back {:.1} s later.",
            began.elapsed().as_secs_f64()
        ));
        Ok(())
    }

    /// Runs the command, and waits until the new cluster has acknowledged a write. Returns the longest time without any.
    fn promote(&self, standbys: &Region, flags: &[&str]) -> Result<Duration> {
        let endpoints = self.regions.endpoints(standbys);
        let (regions, arguments) =
            (&self.regions, [&["promote", "--timeout=120", &endpoints], flags].concat());
        std::thread::scope(|scope| {
            let command = scope.spawn(move || regions.tidemark(&arguments));
            let (mut writes, mut written_at) = (self.run.load.progress().writes, Instant::now());
            let (mut pause, mut ended_at) = (Duration::ZERO, None);
            while !ended_at.is_some_and(|it| {
                self.run.has_served(it) || self.run.clock.since(it) > SERVICE_LIMIT
            }) {
                std::thread::sleep(Duration::from_millis(2));
                pause = pause.max(written_at.elapsed());
                if std::mem::replace(&mut writes, self.run.load.progress().writes) != writes {
                    written_at = Instant::now();
                }
                ended_at = ended_at.or(command.is_finished().then(|| self.run.clock.now()));
            }
            self.run.timeline.note(command.join().expect("it does not panic")?);
            ensure!(
                ended_at.is_some_and(|it| self.run.has_served(it)),
                "the new cluster acknowledges no write"
            );
            Ok(pause)
        })
    }

    fn move_to(&self, standbys: &Region, words: &str) -> Result<()> {
        std::thread::sleep(self.respite);
        let pause = self.promote(standbys, &[])?;
        let statuses = self.regions.await_all(standbys, "serves", |it| it["ready"] == true)?;
        ensure!(
            statuses.iter().all(|it| it["possible_loss"].is_null()),
            "a planned move reports a loss"
        );
        self.say(&format!("{words}. Writes paused for {:.1} s.", pause.as_secs_f64()));
        Ok(())
    }

    fn await_following(&self, standbys: &Region, members: &Region) -> Result<()> {
        let cluster_id =
            self.regions.await_all(members, "serves", |it| it["ready"] == true)?[0]["cluster_id"]
                .clone();
        let statuses = self.regions.await_all(standbys, "follows", |it| {
            is_following(it) && it["cluster_id"] == cluster_id
        })?;
        let fetched_bytes: u64 =
            statuses.iter().filter_map(|it| it["fetched_bytes"].as_u64()).sum();
        self.say(&format!(
            "The old members follow as standbys, and have fetched {fetched_bytes} bytes of state."
        ));
        Ok(())
    }

    fn lose(&mut self, members: &Region, standbys: &Region) -> Result<()> {
        std::thread::sleep(self.respite);
        self.regions.kill(members);
        // The checker needs a moment that no call spans.
        self.run.load.set_paused(true);
        self.run.load.drain();
        let at = self.run.clock.now();
        self.run.load.set_paused(false);
        let pause = self.promote(standbys, &["--accept-loss"])?;
        let status =
            self.regions.await_all(standbys, "serves", |it| it["ready"] == true)?.swap_remove(0);
        let from =
            status["possible_loss"]["ranges"][0][0].as_i64().context("the loss is not named")?;
        self.run.history.blackouts.push(Blackout { at, tidemark: from - 1 });
        let seconds = pause.as_secs_f64();
        self.say(&format!("The region is lost. Its standbys served {seconds:.1} s after the command, and name a loss from revision {from} on."));
        Ok(())
    }

    /// The lost machines return one at a time, so that they never make a majority, and are emptied once they have halted.
    fn rebuild(&mut self, lost: &Region, members: &Region) -> Result<()> {
        for node in lost.clone() {
            self.regions.start(node, true)?;
            self.regions.await_all(&(node..node + 1), "halts", |it| it["halted"] == true)?;
            self.regions.stop(node)?;
            let spec = &self.regions.specs[node];
            let runtime_dir = format!(
                "--runtime-dir={}",
                spec.runtime_dir.as_ref().context("it has one")?.display()
            );
            self.regions.tidemark(&[
                "recover",
                &spec.data_dir.display().to_string(),
                "--rejoin",
                &runtime_dir,
            ])?;
            self.regions.start(node, true)?;
        }
        self.say("The lost machines have returned and halted. They set their data aside, and begin again from the archive.");
        self.await_following(lost, members)?;
        std::thread::sleep(self.respite);
        let is_whole = |it: &Value| {
            it["archive"]["alarm"].is_null() && it["archive"]["gaps"][0]["last_revision"].is_u64()
        };
        self.regions.await_all(members, "has a whole archive", is_whole)?;
        self.regions.tidemark(&[
            "archive",
            "verify",
            &self.regions.archive.display().to_string(),
        ])?;
        self.say("The archive has gone on through all three promotions, and is sound.");
        Ok(())
    }
}
