//! `tidemark-faults run`: real processes under load and seeded faults, judged from outside.
//!
//! A [`Run`] deals `stories` to a `stage`, which injects them through `machines`, `network` and
//! `damage` while a [`Trial`](crate::trial::Trial) records what clients see.
//!
//! The seed decides the requests, the stories and every choice in them. It cannot decide how the
//! kernel schedules five processes, so the same seed gives the same faults, not the same bytes.

mod batch;
mod damage;
pub mod inspection;
mod machines;
mod network;
mod run;
mod stage;
mod stories;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use clap::builder::PossibleValuesParser;

use self::batch::play_all;
pub use self::batch::raise_open_files_limit;
pub use self::run::{Disks, Run};
pub use self::stage::NODES;
use crate::load::Sizes;
use crate::trial::Terms;
use tidemark_cluster::{Mode, System};
use tidemark_harness::mount::Mount;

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
    /// Begin stories for this long [default: play each story once]
    #[arg(long)]
    pub seconds: Option<u64>,
    /// Leave the cluster alone for up to this many seconds before each story
    #[arg(long, default_value_t = 0)]
    pub respite: u64,
    /// Play only these stories
    #[arg(long, value_delimiter = ',', value_parser = PossibleValuesParser::new(story_names()))]
    pub story: Vec<String>,
    /// [default: strict for an even seed, relaxed for an odd one]
    #[arg(long)]
    pub tier: Option<Mode>,
    /// Writes a second, with a third as many reads beside them
    #[arg(long, default_value_t = 5000, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    /// The sizes of the values
    #[arg(long, default_value = "light")]
    pub sizes: Sizes,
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

/// The names of all the stories.
pub fn story_names() -> impl Iterator<Item = &'static str> {
    stories::STORIES.iter().map(|story| story.name)
}

/// The tier that a seed stands for, unless one is asked for.
pub fn tier_of(seed: u64) -> Mode {
    if seed.is_multiple_of(2) { Mode::Strict } else { Mode::Relaxed }
}

/// Flags that make a node small, so that it trims, flushes and outruns a laggard within seconds.
pub fn node_arguments(rate: u32) -> Vec<String> {
    let (segment, retain, memory) = match rate {
        ..2000 => ("2MiB", "2MiB", "64MiB"),
        2000..20_000 => ("2MiB", "4MiB", "128MiB"),
        _ => ("4MiB", "16MiB", "512MiB"),
    };
    let flags = [("segment-size", segment), ("log-retain", retain), ("memory-limit", memory)];
    flags.map(|(flag, value)| format!("--{flag}={value}")).into()
}

/// Mounted disks if this machine allows them, and otherwise plain ones and a warning.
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
    let &Args { system, rate, sizes, .. } = args;
    let is_tidemark = system == System::Tidemark;
    let runs = (args.seed..args.seed + args.runs).map(|seed| {
        let tier = if is_tidemark { args.tier.unwrap_or(tier_of(seed)) } else { Mode::Strict };
        Run {
            terms: Terms { system, tier, seed, rate, sizes },
            binary: args.binary.clone().unwrap_or_else(|| system.binary()),
            arguments: if is_tidemark { node_arguments(rate) } else { Vec::new() },
            disks,
            stories: args.story.clone(),
            duration: args.seconds.map(Duration::from_secs),
            dir: run_dir(&args.out, seed),
            respite: Duration::from_secs(args.respite),
        }
    });
    play_all(&runs.collect::<Vec<_>>(), args.jobs)
}
