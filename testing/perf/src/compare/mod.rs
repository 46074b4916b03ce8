//! `tidemark-perf compare` runs the same scenarios on two builds of the server, in turn.
//!
//! Each run is a child process of `tidemark-perf scenario`, so both builds face the same load
//! generator. [`trials`] says which scenarios there are and reads the figures from their results.
//! [`table`] gathers the runs of each figure, and judges them.

mod table;
mod trials;

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tidemark_cluster::{command_that_dies_with_parent, remove_dir_if_present};

use self::table::{Build, Table};
use self::trials::Trial;

/// Compare two builds of the server on the figures of the main job.
///
/// Fails if a figure of the candidate is worse beyond the noise, or if one of its runs failed. A
/// missed target is printed, but is no failure.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// The `tidemark` program to compare against.
    base: PathBuf,
    /// The `tidemark` program to judge.
    candidate: PathBuf,
    /// What to run. The default takes about ten minutes.
    #[arg(value_name = "TRIAL", default_values = ["harbor", "zones", "leader-loss", "quiet"])]
    trials: Vec<Trial>,
    /// How long a measurement lasts.
    #[arg(long, default_value_t = 10, value_name = "N")]
    seconds: u64,
    /// How many times each build runs each trial. Fewer than three say too little about the noise.
    #[arg(long, default_value_t = 3, value_name = "N", value_parser = clap::value_parser!(u32).range(3..))]
    repeats: u32,
    /// Print no progress, and a table without padding, at about 60 characters a figure.
    #[arg(long)]
    terse: bool,
    /// Where each run's output, plots and results are left.
    #[arg(long, default_value = "out/compare", value_name = "DIR")]
    out: PathBuf,
    /// More flags for `tidemark-perf scenario`, such as --data-dir, --rate or --cases.
    #[arg(last = true, value_name = "FLAGS")]
    scenario_flags: Vec<String>,
}

/// Runs the trials, and prints the table.
pub fn run(args: &Args) -> Result<()> {
    for program in [&args.base, &args.candidate] {
        ensure!(program.is_file(), "there is no program at {}", program.display());
    }
    let mut table = Table::default();
    let mut failed_candidate_runs = 0;
    for trial in &args.trials {
        for repeat in 1..=args.repeats {
            let mut order = [(Build::Base, &args.base), (Build::Candidate, &args.candidate)];
            // Neither build always runs on what the other has left in the caches and on the disk.
            if repeat % 2 == 0 {
                order.reverse();
            }
            for (build, program) in order {
                let out = args.out.join(format!("{}-{build}-{repeat}", trial.name));
                if !args.terse {
                    eprintln!("{}: {build}, run {repeat} of {}", trial.name, args.repeats);
                }
                let run = run_scenario(args, trial, program, &out)?;
                if let Some(failure) = run.failure {
                    println!("{}: {failure}", out.display());
                    failed_candidate_runs += usize::from(build == Build::Candidate);
                }
                table.add(trial.name, build, trial.figures(&run.results));
            }
        }
    }
    print!("{}", table.render(args.terse));
    let worse = table.worse_figures();
    if worse > 0 || failed_candidate_runs > 0 {
        // This is a result and no error, so no backtrace should push the table out of sight.
        println!("Worse figures: {worse}. Failed runs of the candidate: {failed_candidate_runs}.");
        std::process::exit(1);
    }
    Ok(())
}

struct Run {
    /// What the scenario measured, even if it failed later.
    results: Value,
    failure: Option<String>,
}

fn run_scenario(args: &Args, trial: &Trial, program: &Path, out: &Path) -> Result<Run> {
    remove_dir_if_present(out)?;
    fs::create_dir_all(out)?;
    let output_path = out.join("output.txt");
    let output = File::create(&output_path)?;
    let status = command_that_dies_with_parent(std::env::current_exe()?)
        .args(["scenario", trial.scenario, "--floor-seconds", "2"])
        .args(["--seconds", &args.seconds.to_string()])
        .args(trial.flags)
        .args(&args.scenario_flags)
        .arg("--binary")
        .arg(program)
        .arg("--out")
        .arg(out)
        .stdout(output.try_clone()?)
        .stderr(output)
        .status()?;

    let output = fs::read_to_string(&output_path)?;
    let results = fs::read(out.join(trial.scenario).join("results.json"))
        .with_context(|| format!("{} left no results ({status}): {output}", trial.name))?;
    let reason = output.lines().rfind(|line| line.contains("FAILED")).unwrap_or("FAILED");
    Ok(Run {
        results: serde_json::from_slice(&results)?,
        failure: (!status.success()).then(|| reason.chars().take(150).collect()),
    })
}
