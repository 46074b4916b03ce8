//! The `tidemark-faults` program.

use clap::Parser;
use tidemark_faults::{drill, fleet, runner};

/// The mounted disks are millions of pages, which one thread allocates and another frees. glibc
/// keeps freed pages in the arena of the first.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs real clusters under load and faults, and checks what their clients saw.
#[derive(Parser)]
#[command(version)]
enum Command {
    Run(runner::Args),
    Fleet(fleet::Args),
    Drill(drill::Args),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Run(args) => runner::run(&args),
        Command::Drill(args) => drill::run(&args),
        Command::Fleet(args) => fleet::run(&args),
    }
}
