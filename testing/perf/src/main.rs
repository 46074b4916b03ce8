//! The `tidemark-perf` program, which holds the benchmarks that do not ship.
//!
//! - [`scenario`] measures a five-node cluster while nodes fail, slow down or fill up.
//! - [`member`] runs one node of full size, for a cluster on separate machines.
//! - [`leases`] measures how many leases a cluster holds, and how late they expire.
//! - [`watches`] measures how late events come to many watches.
//! - [`compare`] runs those scenarios on several builds in turn, and says which figures got worse.
//! - [`logbench`] measures the log alone, beside a bare file and other logs.
//!
//! A scenario can run on emulated [`disks`], on a [`computed`] state of full size, and on [`postgres`] in place of Tidemark.
//!
//! The load generator, the floor and the charts are in `tidemark-bench`, because the `tidemark`
//! program offers them too.

mod command;
mod compare;
mod computed;
mod disks;
mod leases;
mod logbench;
mod member;
mod postgres;
mod probing;
mod scenario;
mod watches;

use clap::Parser;

/// The allocator of the `tidemark` program, so that the load generator and the log cost here what they do there.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Benchmarks of a Tidemark cluster, and of its log alone.
#[derive(Parser)]
#[command(version)]
enum Command {
    Scenario(Box<scenario::Args>),
    Compare(compare::Args),
    Member(member::Args),
    Leases(leases::Args),
    Watches(watches::Args),
    Logbench(logbench::Args),
    #[command(hide = true)]
    Device(disks::device::Args),
    // The floor's peers are of this build, whichever build of the server is measured.
    #[command(hide = true)]
    Floor(tidemark_bench::floor::Args),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Scenario(args) => scenario::run(&args),
        Command::Compare(args) => compare::run(&args),
        Command::Member(args) => member::run(&args),
        Command::Leases(args) => leases::run(&args),
        Command::Watches(args) => watches::run(&args),
        Command::Logbench(args) => logbench::run(&args),
        Command::Device(args) => disks::device::run(&args),
        Command::Floor(args) => tidemark_bench::floor::run(&args),
    }
}
