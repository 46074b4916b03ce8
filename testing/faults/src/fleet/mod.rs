//! `tidemark-faults fleet` runs many five-node clusters at once, each under its own load and
//! faults.
//!
//! The clusters share nothing, so a fleet proves nothing about scale. It gives many crashes in
//! little time, and shows what a node costs.
//!
//! On one machine, each cluster is a run of the [`runner`](crate::runner). With `--hosts`, the same
//! command is started on every machine, and each works out its part from the flags. A *node host*
//! runs nodes, and a *driver* sends load. Nothing is started remotely. Whoever runs the fleet
//! injects faults into the node hosts, and starts the command again on those that lost power or
//! were replaced. At the end they collect every machine's output directory for `--merge`.

mod journal;
mod load_host;
mod local;
mod merge;
mod node_host;
mod plan;

use std::path::PathBuf;

use anyhow::Result;
use tidemark_cluster::{Mode, System};

use self::plan::Plan;
use crate::load::{Api, Sizes};
use crate::run::RunSettings;
use crate::runner::{self, Disks};

/// Runs many clusters under load and faults, on this machine or on many, and merges their reports.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// How many five-node clusters
    #[arg(long, default_value_t = 4)]
    pub clusters: usize,
    /// How long faults go on
    #[arg(long, default_value_t = 60)]
    pub seconds: u64,
    /// The first cluster's seed; each further cluster takes the next
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Writes a second to each cluster
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    /// The durability mode [default: strict for an even seed, relaxed for an odd one]
    #[arg(long = "tier", value_name = "MODE")]
    pub mode: Option<Mode>,
    /// The server [default: tidemark beside this program]
    #[arg(long)]
    pub binary: Option<PathBuf>,
    /// On one machine, what the nodes keep their files on [default: mounted, if FUSE can be]
    #[arg(long, conflicts_with = "hosts")]
    pub disks: Option<Disks>,
    /// Where results are left. It must survive whatever is done to the machine
    #[arg(long, default_value = "out/fleet")]
    pub out: PathBuf,
    /// Run nothing: merge the results in and under this folder, collected from every machine
    #[arg(long, value_name = "DIR", conflicts_with = "hosts")]
    pub merge: Option<PathBuf>,
    /// The flags of a fleet on many machines.
    #[command(flatten)]
    pub host_flags: HostFlags,
}

/// The flags of a fleet on many machines. All but `--place` are the same on each.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Many machines")]
pub struct HostFlags {
    /// Every machine's name or address, the drivers last
    #[arg(long, value_delimiter = ',', requires_all = ["place", "start_at"])]
    pub hosts: Vec<String>,
    /// This machine's place in --hosts, from 0
    #[arg(long, requires = "hosts")]
    pub place: Option<usize>,
    /// When the load begins, in seconds since 1970
    #[arg(long, requires = "hosts")]
    pub start_at: Option<u64>,
    /// How many of the hosts send load instead of running nodes. Spare them all faults
    #[arg(long, default_value_t = 1)]
    pub drivers: usize,
    /// How long a cluster may take to heal after the faults
    #[arg(long, default_value_t = 30)]
    pub heal_seconds: u64,
    /// How long the nodes run on after that, for every key to be read. Many keys need more
    #[arg(long, default_value_t = 30)]
    pub read_seconds: u64,
    /// Where nodes keep their data
    #[arg(long, default_value = "data/fleet")]
    pub data: PathBuf,
    /// The address that nodes listen on [default: this machine's in --hosts]
    #[arg(long)]
    pub listen: Option<String>,
    /// A machine's nodes take three ports each, from this one up
    #[arg(long, default_value_t = 7000)]
    pub base_port: u16,
    // Off by default, because it excuses losses that would otherwise fail the run. It lets relaxed
    // clusters be judged across power cuts that the fleet cannot see. That gain was not measured.
    // Turn it on only if you will cut the power of a majority. See journal/runs/fault-checks.md.
    /// You will cut the power of a majority, for 3 s or more. A relaxed cluster that stops for
    /// that long may then lose writes above its tidemark; otherwise it may lose none
    #[arg(long)]
    pub blackouts: bool,
}

impl Args {
    fn settings(&self, cluster: usize) -> RunSettings {
        let seed = self.seed + cluster as u64;
        let mode = self.mode.unwrap_or(runner::mode_of(seed));
        RunSettings {
            system: System::Tidemark,
            mode,
            seed,
            rate: self.rate,
            sizes: Sizes::Light,
            api: Api::Etcd,
        }
    }

    fn binary(&self) -> PathBuf {
        self.binary.clone().unwrap_or_else(|| System::Tidemark.binary())
    }

    fn cluster_dir(&self, cluster: usize) -> PathBuf {
        self.out.join(format!("cluster-{cluster}"))
    }
}

/// Runs the command.
pub fn run(args: &Args) -> Result<()> {
    if let Some(dir) = &args.merge {
        return merge::run(dir);
    }
    if !args.host_flags.hosts.is_empty() {
        runner::raise_open_files_limit();
        let plan = Plan::new(args)?;
        return if plan.is_driver() { load_host::run(&plan) } else { node_host::run(&plan) };
    }
    local::run(args)
}
