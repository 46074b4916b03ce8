//! `tidemark-perf compare` runs the same scenarios on several variants of the server, in turn.
//!
//! Each run is a child process of `tidemark-perf scenario`, so all variants face the same load
//! generator. There are two ways to report the runs:
//!
//! - For a base and a candidate, [`trials`] reads the figures from the results, and [`table`]
//!   gathers the runs of each figure and judges them.
//! - For any variants and cases, [`listing`] prints a line for each run.

mod listing;
mod table;
mod trials;

use std::ffi::OsString;
use std::fs::{self, File};
use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use clap::{Args as _, Command};
use serde_json::Value;
use tidemark_cluster::{command_that_dies_with_parent, remove_dir_if_present};

use self::table::{Build, Table};
use self::trials::Trial;
use crate::scenario;

/// Compare two builds of the server on the figures of the main job, or list the runs of any
/// variants in any cases.
///
/// Fails if a figure of the candidate is worse beyond the noise, or if one of its runs failed. A
/// missed target is printed, but is no failure.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// The `tidemark` program to compare against.
    #[arg(required_unless_present = "variants")]
    base: Option<PathBuf>,
    /// The `tidemark` program to judge.
    #[arg(required_unless_present = "variants")]
    candidate: Option<PathBuf>,
    /// What to run. The default takes about ten minutes.
    #[arg(value_name = "TRIAL", default_values = ["harbor", "zones", "leader-loss", "quiet"])]
    trials: Vec<Trial>,
    /// In place of two programs: a name, and the flags for `scenario` that make this variant, as in
    /// 'old=--binary old/tidemark' or 'pg=--postgres'. May be repeated.
    #[arg(
        long = "variant",
        value_name = "NAME=FLAGS",
        conflicts_with = "base",
        requires = "cases"
    )]
    variants: Vec<Named>,
    /// In place of trials: a name, and a scenario with its flags, as in 'fast=harbor --disks fast'.
    /// May be repeated.
    #[arg(long = "case", value_name = "NAME=SCENARIO FLAGS", conflicts_with = "base")]
    cases: Vec<Named>,
    /// How long a measurement lasts.
    #[arg(long, default_value_t = 10, value_name = "N")]
    seconds: u64,
    /// How many times each variant runs each case. A verdict on two programs needs at least three.
    #[arg(long, default_value_t = 3, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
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

/// A variant or a case, which is some arguments for `scenario`. A case's begin with the scenario.
#[derive(Clone, Debug)]
struct Named {
    name: String,
    arguments: Vec<OsString>,
}

struct Run<'a> {
    case: &'a Named,
    variant: &'a Named,
    /// What the scenario measured, even if it failed later.
    results: Value,
    failure: Option<String>,
}

impl FromStr for Named {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, arguments) = text.split_once('=').unwrap_or((text, ""));
        let is_word = !name.is_empty() && !name.contains([' ', '/']);
        ensure!(is_word, "it must begin with a name of one word, and then `=`");
        let arguments = shlex::split(arguments).context("a quote is not closed")?;
        Ok(Self { name: name.into(), arguments: arguments.into_iter().map(Into::into).collect() })
    }
}

/// Runs the command.
pub fn run(args: &Args) -> Result<()> {
    let has_passed = if let (Some(base), Some(candidate)) = (&args.base, &args.candidate) {
        judge(args, [("base", base), ("candidate", candidate)])?
    } else {
        let runs = run_in_turn(args, &args.cases, &args.variants)?;
        println!("{}", listing::render(&runs));
        runs.iter().all(|run| run.failure.is_none())
    };
    if !has_passed {
        // This is a result and no error, so no backtrace should push the figures out of sight.
        std::process::exit(1);
    }
    Ok(())
}

/// Runs the trials on a base and a candidate, prints the table, and says whether the latter passed.
fn judge(args: &Args, programs: [(&str, &PathBuf); 2]) -> Result<bool> {
    ensure!(args.repeats >= 3, "fewer than three --repeats say too little about the noise");
    for (_, program) in programs {
        ensure!(program.is_file(), "there is no program at {}", program.display());
    }
    let variants = programs.map(|(name, program)| Named {
        name: name.into(),
        arguments: vec!["--binary".into(), program.into()],
    });
    let mut table = Table::default();
    let mut failed_candidate_runs = 0;
    for trial in &args.trials {
        let arguments = [trial.scenario].iter().chain(trial.flags).map(Into::into).collect();
        for run in run_in_turn(args, &[Named { name: trial.name.into(), arguments }], &variants)? {
            let is_base = run.variant.name == variants[0].name;
            let build = if is_base { Build::Base } else { Build::Candidate };
            failed_candidate_runs += usize::from(!is_base && run.failure.is_some());
            table.add(trial.name, build, trial.figures(&run.results));
        }
    }
    print!("{}", table.render(args.terse));
    let worse = table.worse_figures();
    let has_passed = worse == 0 && failed_candidate_runs == 0;
    if !has_passed {
        println!("Worse figures: {worse}. Failed runs of the candidate: {failed_candidate_runs}.");
    }
    Ok(has_passed)
}

fn run_in_turn<'a>(args: &Args, cases: &'a [Named], variants: &'a [Named]) -> Result<Vec<Run<'a>>> {
    // A mistake in the last case should not come to light only after all the others have run.
    for (case, variant) in cases.iter().flat_map(|case| variants.iter().map(move |it| (case, it))) {
        scenario::Args::augment_args(Command::new("scenario").no_binary_name(true))
            .try_get_matches_from(scenario_arguments(args, case, variant))
            .with_context(|| format!("in case {}, variant {}", case.name, variant.name))?;
    }
    let mut runs = Vec::new();
    for case in cases {
        let mut order: Vec<_> = variants.iter().collect();
        for repeat in 1..=args.repeats {
            for variant in &order {
                let run = run_scenario(args, case, variant, repeat)?;
                if !args.terse {
                    let lines = listing::lines_of(&run).join("\n  ");
                    eprintln!("{}, run {repeat} of {}: {lines}", case.name, args.repeats);
                }
                runs.push(run);
            }
            // No variant always runs first, or last.
            order.rotate_left(1);
        }
    }
    Ok(runs)
}

/// Later arguments override earlier ones.
fn scenario_arguments(args: &Args, case: &Named, variant: &Named) -> Vec<OsString> {
    let defaults = ["--floor-seconds=2".into(), format!("--seconds={}", args.seconds).into()];
    let common: Vec<_> = args.scenario_flags.iter().map(Into::into).collect();
    [&defaults[..], &case.arguments, &common, &variant.arguments].concat()
}

fn run_scenario<'a>(
    args: &Args,
    case: &'a Named,
    variant: &'a Named,
    repeat: u32,
) -> Result<Run<'a>> {
    let out = args.out.join(format!("{}-{}-{repeat}", case.name, variant.name));
    remove_dir_if_present(&out)?;
    fs::create_dir_all(&out)?;
    let output_path = out.join("output.txt");
    let output = File::create(&output_path)?;
    let status = command_that_dies_with_parent(std::env::current_exe()?)
        .arg("scenario")
        .args(scenario_arguments(args, case, variant))
        .arg("--out")
        .arg(&out)
        .stdout(output.try_clone()?)
        .stderr(output)
        .status()?;

    let output = fs::read_to_string(&output_path)?;
    let reason = output.lines().find(|line| line.contains("FAILED") || line.starts_with("Error"));
    let failure =
        (!status.success()).then(|| reason.unwrap_or("FAILED").chars().take(150).collect());
    if let Some(failure) = &failure {
        println!("{}: {failure}", out.display());
    }
    let scenario = case.arguments.first().cloned().unwrap_or_default();
    let results = match fs::read(out.join(scenario).join("results.json")) {
        Ok(results) => serde_json::from_slice(&results)?,
        Err(_) if failure.is_some() => Value::Null,
        Err(error) => return Err(error).context("no results: a case must begin with its scenario"),
    };
    Ok(Run { case, variant, results, failure })
}
