//! The `tidemark-sim` program.

use clap::Parser;

/// Runs whole Tidemark clusters under seeded faults, on a virtual network and clock.
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(flatten)]
    args: tidemark_sim::Args,
}

fn main() -> anyhow::Result<()> {
    tidemark_sim::run(&Cli::parse().args)
}
