//! Benchmarks of the log alone, each beside a bare file and other logs in the same run.
//!
//! Everything that is measured is a *contender*. All contenders get the same entries at the same
//! times, and use group commit: what arrives during one fsync is the next batch. What Tidemark
//! wrote is read back and compared afterwards.

mod adapters;
mod bare;
mod contender;
mod load;
mod open;
mod peers;
mod results;
mod scenarios;
mod traffic;

use std::path::PathBuf;
use std::time::Duration;

use clap::Subcommand;
use contender::Contender;
use results::Results;
use traffic::Sizes;

/// Measures the log against a bare file, raft-engine and okaywal.
#[derive(clap::Args)]
pub struct Args {
    /// A directory on the disk to measure. Everything that is put there is removed again.
    #[arg(long, default_value = "target", global = true)]
    dir: PathBuf,
    /// The length of each measurement.
    #[arg(long, default_value_t = 5.0, global = true)]
    seconds: f64,
    /// Also append each measurement to this file, as a line of JSON.
    #[arg(long, global = true, value_name = "FILE")]
    json: Option<PathBuf>,
    #[command(subcommand)]
    scenario: Scenario,
}

#[derive(Subcommand)]
enum Scenario {
    /// Time to durable under an open-loop load.
    Latency {
        #[arg(long, value_delimiter = ',', default_value = "200b,1k,harbor,64k")]
        sizes: Vec<Sizes>,
        #[arg(
            long,
            value_delimiter = ',',
            default_value = "bare,tidemark,tidemark-one-sync,raft-engine,okaywal"
        )]
        contenders: Vec<Contender>,
        /// Entries a second. The default is 40,000, or 10,000 at 64 KB.
        #[arg(long)]
        rate: Option<u64>,
        /// How many logs share the disk, each with the whole load.
        #[arg(long, default_value_t = 1)]
        logs: usize,
    },
    /// Durable entries and bytes a second, flat out, beside the disk's bandwidth.
    Throughput {
        #[arg(long, value_delimiter = ',', default_value = "200b,64k")]
        sizes: Vec<Sizes>,
        #[arg(
            long,
            value_delimiter = ',',
            default_value = "bare,tidemark,tidemark-one-sync,raft-engine,okaywal"
        )]
        contenders: Vec<Contender>,
    },
    /// Time to durable while old segments are streamed to a reader, and then while they are trimmed.
    Interference {
        /// How many entries of 200 B are old.
        #[arg(long, default_value_t = 30_000_000)]
        entries: u64,
    },
    /// Time to open a log with a torn tail and a cold cache, as the log grows.
    Open(open::Args),
    /// Draws the output of `open`, read from standard input, as SVG.
    Plot,
    #[command(hide = true)]
    Child(open::ChildArgs),
}

/// Runs one scenario, and prints a line for each measurement.
pub fn run(args: &Args) -> anyhow::Result<()> {
    let (dir, length) = (&args.dir, Duration::from_secs_f64(args.seconds));
    std::fs::create_dir_all(dir)?;
    let results = &Results::open(args.json.as_deref())?;
    match &args.scenario {
        Scenario::Latency { sizes, contenders, rate, logs } => sizes.iter().try_for_each(|&s| {
            scenarios::latency(dir, length, s, contenders, *rate, *logs, results)
        }),
        Scenario::Throughput { sizes, contenders } => {
            scenarios::throughput(dir, length, sizes, contenders, results)
        }
        Scenario::Interference { entries } => {
            scenarios::interference(dir, length, *entries, results)
        }
        Scenario::Open(args) => open::run(dir, args, results),
        Scenario::Plot => open::plot(),
        Scenario::Child(args) => open::child(dir, args),
    }
}

/// A value as the command line spells it.
fn name(value: &impl clap::ValueEnum) -> String {
    value.to_possible_value().map(|value| value.get_name().to_owned()).unwrap_or_default()
}
