//! A deterministic simulator of whole Tidemark clusters.
//!
//! It runs the server's own core and log in one thread, on a virtual clock, network and file system.
//! A seed fixes the cluster, its load and its faults, so any failure replays exactly.
//! The ack window, the segments and every cache are tiny, so that rare paths become common. Each seed draws only
//! a few kinds of fault, and its number selects the features that its clients use (see `plan`).
//!
//! | Module | What it does |
//! |---|---|
//! | `run`, `soak`, `plan` | Run one seed or many, and draw each seed's settings |
//! | `world`, `agenda` | The event loop, and the virtual clock with its queue of events |
//! | `network`, `disks`, `machine`, `latency` | The simulated hardware |
//! | `host` | Runs the real code of a node, and plays the server's threads as events |
//! | `clients`, `operator`, `recovery` | The people who use the cluster, and the operator's last resort |
//! | `faults` | Injects faults, which the `nemesis` chooses in a random run |
//! | `checks`, `cluster`, `violation` | Hold the cluster to its promises |
//! | `coverage`, `variants`, `trace` | Count and describe what a run did |
//! | `tests` | Scenarios, which are scripted runs, and the search for each mutant |
//!
//! # What it leaves out
//!
//! - The state is held in memory. There are no blob files, threads, sockets or gRPC, and nothing is timed.
//! - Random runs avoid the faults that nothing can detect, and count how often. Their operator's clock is right,
//!   and an old node that could not reach its successor stays off. `restore` is not run.
//! - Only scenarios restore a machine with its memory, or start a clone. No disk lies about an fsync, but a
//!   rollback has the same effect.
//! - A state that silently differs has a wrong hash, but the right keys. No majority goes wrong in the same way.
//! - While any disk is full, random runs excuse every put that is refused for lack of room, because the other voters
//!   may be silent. Only scenarios require that a majority with room takes puts.

mod agenda;
mod checks;
mod clients;
mod cluster;
mod coverage;
mod disks;
mod faults;
mod holders;
mod host;
mod latency;
mod machine;
mod network;
mod operator;
mod plan;
mod random;
mod recovery;
mod run;
mod soak;
mod tenants;
#[cfg(test)]
mod tests;
mod trace;
mod upgrades;
mod variants;
mod violation;
mod world;

use std::time::Instant;

use anyhow::bail;
use tidemark_mutant::Mutant;

use self::coverage::CoverageMark;
use self::run::{simulate_traced, summarize};
use self::soak::Soak;

/// Runs the real replica, log and ledger under seeded faults, on a virtual network and clock.
#[derive(clap::Args)]
pub struct Args {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds. A single one prints its trace.
    #[arg(long, default_value_t = 1)]
    seeds: u64,
    /// Trace a single seed with every message, call and write.
    #[arg(long)]
    detail: bool,
    // Off by default, as is --each-mutant, because a mutant breaks a rule on purpose. It shows
    // whether the checks would notice that bug. Turn it on after a change to a rule or a check. The
    // counts of seeds that notice each are in journal/runs/sim-soaks.md.
    /// Activate this deliberate bug, to see what comes of it. Needs a build with `--features mutants`.
    #[arg(long, value_name = "NAME")]
    mutant: Option<Mutant>,
    /// Activate each mutant in turn, and count the seeds that notice.
    #[arg(long, conflicts_with = "mutant")]
    each_mutant: bool,
    /// Stop after this many seeds have failed.
    #[arg(long, default_value_t = 10)]
    failures_max: usize,
    /// How many seeds run at once [default: one for each core].
    #[arg(long)]
    threads: Option<usize>,
}

/// A simulated cluster runs neither the store nor the archive, whose own tests catch their mutants.
fn simulated_mutants() -> impl Iterator<Item = Mutant> {
    use tidemark_mutant::Area;
    Mutant::ALL
        .iter()
        .copied()
        .filter(|mutant| ![Area::Store, Area::Archive].contains(&mutant.area()))
}

/// Fails if a promise was broken.
pub fn run(args: &Args) -> anyhow::Result<()> {
    let seeds = args.seed..args.seed + args.seeds;
    let threads =
        args.threads.map_or_else(|| std::thread::available_parallelism().map(usize::from), Ok)?;
    if args.each_mutant {
        for mutant in simulated_mutants() {
            let soak = Soak::run(seeds.clone(), Some(mutant), threads, args.failures_max, |_| {});
            let first =
                soak.failures.first_key_value().map(|(seed, it)| format!("seed {seed}: {it}"));
            let first = first.as_deref().and_then(|it| it.lines().next()).unwrap_or_default();
            println!("{:27} {:3} of {:6}  {first}", mutant.name(), soak.failures.len(), soak.runs);
        }
        return Ok(());
    }
    if args.seeds == 1 {
        return replay(args.seed, args);
    }

    let began = Instant::now();
    let soak = Soak::run(seeds, args.mutant, threads, args.failures_max, |soak| {
        if soak.runs.is_multiple_of(args.seeds.div_ceil(20).max(1000)) {
            let failed: Vec<_> = soak.failures.keys().collect();
            eprintln!("{} of {} seeds; failed: {failed:?}", soak.runs, args.seeds);
        }
    });
    for (mark, words) in CoverageMark::ALL {
        println!("{:12}  {words}", soak.coverage.count(*mark));
    }
    println!("never exercised: {:?}", soak.coverage.variants.missing());
    let (runs, failed) = (soak.runs, soak.failures.len());
    println!("{runs} seeds and {} steps in {:.0?}: {failed} failed", soak.steps, began.elapsed());
    for (seed, violation) in &soak.failures {
        println!("seed {seed}: {violation}");
    }
    soak.failures.first_key_value().map_or(Ok(()), |(seed, _)| replay(*seed, args))
}

/// Runs one seed again, and prints its trace.
fn replay(seed: u64, args: &Args) -> anyhow::Result<()> {
    let (run, mut lines) = simulate_traced(seed, args.mutant);
    if args.detail {
        for line in &mut lines {
            line.level = trace::Level::Summary;
        }
    }
    println!("{}", summarize(&lines));
    let Some(violation) = run.violation else { return Ok(()) };
    let mutant = args.mutant.map_or(String::new(), |it| format!(" --mutant {}", it.name()));
    bail!("{violation}\nReplay it with: tidemark-sim --seed {seed}{mutant} --detail")
}
