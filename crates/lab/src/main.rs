//! The `tidemark-lab` binary: parses the command line and hands over to one module.

use clap::{Parser, Subcommand};
use tidemark_lab::{faults, fleet, logbench, scenario};

/// Fault runs, simulations and benchmarks for Tidemark.
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    Scenario(scenario::Args),
    Faults(faults::Args),
    Fleet(fleet::Args),
    Logbench(logbench::Args),
}

fn main() -> anyhow::Result<()> {
    match Cli::parse().command {
        Command::Scenario(args) => scenario::run(&args),
        Command::Faults(args) => faults::run(&args),
        Command::Fleet(args) => fleet::run(&args),
        Command::Logbench(args) => logbench::run(&args),
    }
}
