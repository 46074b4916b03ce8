//! `tidemark-faults run` puts real processes under load and seeded faults, and judges them from
//! outside.
//!
//! A *scenario* is a short script of faults. A [`RunPlan`] plays scenarios in a seeded order on a
//! harness, which injects the faults through `machines`, `network` and `damage`. Meanwhile a
//! [`Run`](crate::run::Run) records what the clients see.
//!
//! The seed decides the requests, the scenarios and every choice in them. It cannot decide how the
//! kernel schedules five processes, so the same seed gives the same faults but not the same bytes.

mod archive;
mod batch;
mod damage;
mod harness;
pub mod inspection;
mod isolation;
mod machines;
mod network;
mod plan;
mod scenarios;
mod schedule;
mod vitals;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use clap::builder::PossibleValuesParser;
use tidemark_cluster::{Mode, System};
use tidemark_harness::mount::Mount;

use self::batch::play_all;
pub use self::batch::raise_open_files_limit;
pub use self::harness::NODES;
pub use self::plan::{Disks, RunPlan};
use crate::load::{Api, Sizes};
use crate::run::RunSettings;

/// Runs five nodes under load and faults, and checks what clients saw against every promise.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// The first run's seed; each further run takes the next
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// How many runs, each on a cluster of its own
    #[arg(long, default_value_t = 2)]
    pub runs: u64,
    /// How many runs at a time
    #[arg(long, default_value_t = 2)]
    pub jobs: usize,
    /// Begin scenarios for this long [default: play each scenario once]
    #[arg(long)]
    pub seconds: Option<u64>,
    // Off by default, because it makes a run longer. It lets the state grow between faults: with 40
    // s at 40,000 writes/s, a recovery had 848 MB to copy. Turn it on to test faults on a larger
    // state. See journal/runs/faults-bugs-found.md.
    /// Leave the cluster alone for up to this many seconds before each scenario
    #[arg(long, default_value_t = 0)]
    pub respite: u64,
    // Off by default, so that one cluster meets every fault. It bounds the runner's memory: each
    // transfer lets the load enlarge the state, and so lengthens the next. Turn it on at high rates.
    // See journal/runs/the-peak-run-reaches-a-verdict.md.
    /// Judge a cluster once it has this many writes, and play the remaining scenarios on a new one
    #[arg(long)]
    pub cluster_writes: Option<u64>,
    // Off by default, because it leaves out the scenarios that make a new cluster, and its bases
    // compete with the load. It gains a check of the archive under every other fault. Turn it on
    // after a change to the archive. See journal/decisions/760-the-archive-believes-only-its-store.md.
    /// Give each cluster an archive, and compare what that restores with the cluster at the end
    #[arg(long)]
    pub archive: bool,
    /// Play only these scenarios
    #[arg(long, alias = "story", value_delimiter = ',', value_parser = PossibleValuesParser::new(scenario_names()))]
    pub scenario: Vec<String>,
    /// The durability mode [default: strict for an even seed, relaxed for an odd one]
    #[arg(long = "tier", value_name = "MODE")]
    pub mode: Option<Mode>,
    /// Writes a second, with a third as many reads beside them
    #[arg(long, default_value_t = 5000, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    /// The sizes of the values
    #[arg(long, default_value = "light")]
    pub sizes: Sizes,
    /// The methods that the clients use
    #[arg(long, default_value = "etcd")]
    pub api: Api,
    /// The server to drive
    #[arg(long, default_value = "tidemark")]
    pub system: System,
    /// Its program [default: tidemark beside this one, or etcd on the path]
    #[arg(long)]
    pub binary: Option<PathBuf>,
    /// What the nodes keep their files on [default: mounted, if FUSE can be]
    #[arg(long)]
    pub disks: Option<Disks>,
    /// Where each run leaves its timeline, its report and its nodes' output
    #[arg(long, default_value = "out/faults")]
    pub out: PathBuf,
}

/// The names of all the scenarios.
pub fn scenario_names() -> impl Iterator<Item = &'static str> {
    scenarios::SCENARIOS.iter().chain(&scenarios::EXTRA_SCENARIOS).map(|scenario| scenario.name)
}

/// The mode that a seed stands for, unless one is asked for.
pub fn mode_of(seed: u64) -> Mode {
    if seed.is_multiple_of(2) { Mode::Strict } else { Mode::Relaxed }
}

/// Returns flags that make a node small, so that within seconds it trims its log, takes snapshots
/// and leaves a lagging peer behind.
pub fn node_arguments(rate: u32) -> Vec<String> {
    let (segment, retain, memory) = match rate {
        ..2000 => ("2MiB", "2MiB", "64MiB"),
        2000..20_000 => ("2MiB", "4MiB", "128MiB"),
        _ => ("4MiB", "16MiB", "512MiB"),
    };
    let flags = [("segment-size", segment), ("log-retain", retain), ("buffer-memory", memory)];
    flags.map(|(flag, value)| format!("--{flag}={value}")).into()
}

/// Returns mounted disks if this machine allows them. Otherwise it warns, and returns plain ones.
pub fn best_disks() -> Disks {
    let Err(error) = Mount::probe() else { return Disks::Mounted };
    eprintln!(
        "FUSE cannot be mounted here ({error}). The nodes run on plain directories, so power cuts \
         that lose unflushed writes, and full, failing or hung disks, are NOT TESTED."
    );
    Disks::Plain
}

/// Where the run with this seed leaves its files.
pub fn run_dir(out: &Path, seed: u64) -> PathBuf {
    out.join(format!("seed-{seed}"))
}

/// Runs the command.
pub fn run(args: &Args) -> Result<()> {
    let disks = args.disks.unwrap_or_else(best_disks);
    let &Args { system, rate, sizes, api, .. } = args;
    let is_tidemark = system == System::Tidemark;
    let runs = (args.seed..args.seed + args.runs).map(|seed| {
        let mode = if is_tidemark { args.mode.unwrap_or(mode_of(seed)) } else { Mode::Strict };
        let mut arguments = node_arguments(rate);
        // With the default history, nothing would be collected during a run.
        arguments.extend((sizes == Sizes::Churn).then(|| "--history-retention=500ms".to_owned()));
        RunPlan {
            settings: RunSettings { system, mode, seed, rate, sizes, api },
            binary: args.binary.clone().unwrap_or_else(|| system.binary()),
            arguments: if is_tidemark { arguments } else { Vec::new() },
            has_archive: args.archive && is_tidemark,
            disks,
            scenarios: args.scenario.clone(),
            duration: args.seconds.map(Duration::from_secs),
            cluster_writes: args.cluster_writes,
            dir: run_dir(&args.out, seed),
            respite: Duration::from_secs(args.respite),
        }
    });
    play_all(&runs.collect::<Vec<_>>(), args.jobs, &args.out)
}
