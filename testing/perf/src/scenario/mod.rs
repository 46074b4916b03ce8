//! `tidemark-perf scenario` benchmarks a real five-node cluster while things happen to it.
//!
//! A scenario is a short script that drives a [`Harness`]. The scripts are grouped by what happens:
//!
//! - In [`traffic`], only the traffic changes.
//! - In [`hostile`], one client sends expensive requests.
//! - In [`loss`], nodes fail and return.
//! - In [`upkeep`], nodes are restarted or replaced, and clients should not notice.
//! - In [`background`], the disks have heavy work beside the log.
//! - In [`slow`], one node becomes slow without failing.
//! - In [`scale`], the log or the state is large.
//! - In [`full_size`], the state has 2 TB.
//!
//! Each scenario leaves `results.json`, a plot for each measurement and the nodes' logs in a
//! directory of its own under `--out`.

mod background;
mod full_size;
mod harness;
mod hostile;
mod loss;
mod minutes;
mod nodes;
mod results;
mod retention;
mod scale;
mod slow;
mod traffic;
mod transfer;
mod upkeep;
mod usage;

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::builder::{PossibleValue, RangedU64ValueParser};
use tidemark_cluster::network::NetworkSettings;

use self::harness::Harness;
pub(crate) use self::loss::FOR_EACH_SECOND_AWAY;
pub use self::usage::ensure_room;
use crate::disks::{DiskKind, DiskSettings};

/// A scenario's name, its script, and a description for the help text.
#[derive(Clone, Copy, Debug)]
pub struct Scenario(&'static str, fn(&mut Harness) -> Result<()>, &'static str);

#[rustfmt::skip]
const SCENARIOS: &[Scenario] = &[
    Scenario("main", loss::main_job, "harbor with constant trimming and a follower's catch-up"),
    Scenario("whole-job", background::whole_job, "harbor with trimming, while one follower catches up and another is rebuilt"),
    Scenario("backup", background::backup, "harbor during a full backup, after --seconds of load"),
    Scenario("overwrites", background::overwrites, "harbor on few keys, with a short history, while garbage is collected"),
    Scenario("retention", retention::retention, "harbor while 30,000 more keys a second are put, and deleted by their prefixes"),
    Scenario("harbor", traffic::harbor, "harbor with constant trimming and no fault"),
    Scenario("small", traffic::small, "small at 150,000 writes/s"),
    Scenario("small-rate", traffic::small_rate, "finds the highest rate of small that keeps the budget"),
    Scenario("quiet", traffic::quiet, "100 writes/s, against the floor; then no load at all"),
    Scenario("untuned", traffic::untuned, "bursts, a surge, reads, scans, hot keys, lost claims, big entries, 4 and 2,000 connections"),
    Scenario("overload", traffic::overload, "finds the capacity, then offers twice as much"),
    Scenario("hostile", hostile::hostile, "harbor beside each of eight kinds of expensive or greedy client"),
    Scenario("tls", traffic::tls, "harbor in plain text and under TLS, alternately"),
    Scenario("leader-kill", loss::leader_kill, "the leader is killed, three times"),
    Scenario("leader-silent", loss::leader_silent, "the leader is frozen, three times"),
    Scenario("leader-loss", loss::leader_loss, "one kill and one freeze, with the leader's own clients counted apart"),
    Scenario("follower-loss", loss::follower_loss, "one follower is killed and another frozen"),
    Scenario("slow-leader", slow::slow_leader, "the leader's link gets slow, narrow or drops large packets, or it lacks CPU"),
    Scenario("slow-follower", slow::slow_follower, "one follower gets slow, narrow, lossy, short of CPU or frozen"),
    Scenario("slow-disk", loss::slow_disk, "a follower's disk drops to 50 writes a second"),
    Scenario("rolling-restart", upkeep::rolling_restart, "each node in turn is stopped for 2 s, once the last is ready"),
    Scenario("lagging-quorum", upkeep::lagging_quorum, "two followers return from 10 s away, and the other two die"),
    Scenario("replaced-disk", upkeep::replaced_disk, "a follower starts on an empty disk, and keeps its clients"),
    Scenario("restart-all", loss::restart_all, "all five are killed at once"),
    Scenario("away", loss::away, "the seconds of catching up by log, for each second that a follower was away"),
    Scenario("catch-up", loss::catch_up, "by log, by snapshot and from an empty disk; throttled and not"),
    Scenario("trimming", scale::trimming, "two cycles that each trim --entries entries"),
    Scenario("transfer", transfer::rebuild, "an empty disk gets a state of --size [4GB]; it crashes, and its donor dies"),
    Scenario("copy", transfer::copy_rates, "the rates of a rebuild and of a full backup, with a state of --size [4GB]"),
    Scenario("return", transfer::comeback, "what a node with a state of --size [4GB] fetches after it was away"),
    Scenario("restart", scale::restart, "a node with --size [50GB] of log, a torn tail and a cold cache"),
    Scenario("large-state", scale::large_state, "cold keys, as the state doubles up to --size [8GB] in --memory"),
    Scenario("steady", full_size::steady, "the main job on --keys, with old keys and deletes, minute by minute"),
    Scenario("collection", full_size::collection, "garbage collection alone and at its full speed, on --keys"),
    Scenario("memory", scale::memory, "peak memory under overload, with a frozen follower"),
];

impl clap::ValueEnum for Scenario {
    fn value_variants<'a>() -> &'a [Self] {
        SCENARIOS
    }

    fn to_possible_value(&self) -> Option<PossibleValue> {
        Some(PossibleValue::new(self.0).help(self.2))
    }
}

/// Benchmark a five-node cluster on this machine against the budget, while things happen to it.
///
/// Fails if an answer was wrong or a script could not finish, but not if a figure was missed.
#[derive(Clone, Debug, clap::Args)]
#[command(args_override_self = true)]
pub struct Args {
    /// What to run, in order.
    #[arg(required = true, value_name = "SCENARIO")]
    scenarios: Vec<Scenario>,
    /// Writes a second. The number of keys and the log's retention scale with it, so a low rate
    /// needs little disk [default: 40000 for most].
    #[arg(long, value_name = "N")]
    rate: Option<u64>,
    /// How long a measurement lasts, unless its events take longer.
    #[arg(long, default_value_t = 30, value_name = "N")]
    seconds: u64,
    /// How long each of the floor's two parts lasts, at most.
    #[arg(long, default_value_t = 5, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    floor_seconds: u64,
    /// How many times `tls` measures plain text and then TLS.
    #[arg(long, default_value_t = 3, value_name = "N")]
    rounds: u32,
    /// In `untuned`, `hostile` and `retention`, run only the cases whose labels contain one of these words.
    #[arg(long, value_delimiter = ',', value_name = "A,B,...")]
    cases: Vec<String>,
    /// The size of the log or state, where a scenario names one.
    #[arg(long)]
    size: Option<ByteSize>,
    // Off by default, because the log may then be shorter than the scenario asks for. It bounds the
    // time of a run, which was not measured. Turn it on when time is short. No journal entry covers
    // it.
    /// Stop filling the log of `restart` after this many seconds [default: no limit].
    #[arg(long, value_name = "N")]
    fill_seconds: Option<u64>,
    /// Entries in one cycle of `trimming`.
    #[arg(long, default_value_t = 30_000_000, value_name = "N")]
    entries: u64,
    /// The number of keys in the state of `steady`.
    #[arg(long, default_value = "1.2e9", value_name = "N", value_parser = crate::computed::key_count)]
    keys: u32,
    /// The number of nodes in `steady`.
    #[arg(long, default_value_t = 1, value_name = "N", value_parser = RangedU64ValueParser::<usize>::new().range(1..=5))]
    nodes: usize,
    /// What happens to the five nodes of `steady` after --seconds, in order.
    #[arg(long, value_delimiter = ',', value_name = "A,B,...")]
    faults: Vec<full_size::Fault>,
    /// The first minutes of `steady`, in which the history fills, are shown but not judged.
    #[arg(long, default_value_t = 0, value_name = "N")]
    unjudged_minutes: usize,
    // Off by default, because the state then stays on the disk, and is stale once the tables' format or options change.
    // It saves half an hour of CPU time for 2 TB. Turn it on to repeat `steady`. See journal/decisions/410-a-computed-state.md.
    /// Keep the generated state of `steady` here, and use it again.
    #[arg(long, value_name = "DIR")]
    states: Option<PathBuf>,
    // Off by default, because 2 TB then take 48 GB of memory. It saves the emulated disks two thirds of their CPU time.
    // Turn it on where there is that much. See journal/decisions/501-a-bed-that-stores-its-rows.md.
    /// Keep the rows of that state, instead of computing them for each read. That takes 40 bytes a key, which belong on a tmpfs.
    #[arg(long)]
    store_rows: bool,
    /// The memory that a node may use, page cache included [default: 512MiB in `large-state`, and
    /// 16GiB in `steady`].
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,
    /// The cgroup under which scenarios make their own, to limit a node [default: this process's].
    #[arg(long, value_name = "DIR")]
    cgroup: Option<PathBuf>,
    /// More flags for `tidemark serve`, which override the scenario's.
    #[arg(long, allow_hyphen_values = true, value_name = "FLAGS")]
    serve: Vec<String>,
    /// More flags for `tidemark bench`, which override the scenario's.
    #[arg(long, allow_hyphen_values = true, value_name = "FLAGS")]
    load: Vec<String>,
    /// The `tidemark` program [default: the one beside this].
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
    /// Measure PostgreSQL in place of Tidemark, in `harbor`, `small`, `small-rate` or `untuned`. Its
    /// programs are in this directory [default: what `pg_config --bindir` says].
    #[arg(long, value_name = "DIR", require_equals = true)]
    #[expect(
        clippy::option_option,
        reason = "this is how clap spells a flag whose value is optional"
    )]
    postgres: Option<Option<PathBuf>>,
    /// Where the nodes keep their data while they run.
    #[arg(long, default_value = "data", value_name = "DIR")]
    data_dir: PathBuf,
    /// Where the plots, the results as JSON and the nodes' logs are left.
    #[arg(long, default_value = "out/scenario", value_name = "DIR")]
    out: PathBuf,
    /// Which nodes the clients connect to.
    #[arg(long, value_enum, default_value_t)]
    clients: Clients,
    /// The handicaps that `slow-leader` and `slow-follower` try [default: all that apply].
    #[arg(long, value_delimiter = ',', value_name = "A,B,...")]
    handicaps: Vec<slow::Handicap>,
    #[command(flatten)]
    disks: DiskSettings,
    #[command(flatten)]
    network: NetworkSettings,
}

/// Which nodes the clients connect to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "lowercase")]
enum Clients {
    /// All nodes, evenly.
    #[default]
    All,
    /// The node that leads when the load begins.
    Leader,
    /// The other four.
    Followers,
}

/// Runs the scenarios, and prints a summary of each at the end.
pub fn run(args: &Args) -> Result<()> {
    let mut args = args.clone();
    // The old files of a computed state are served by an emulated disk.
    let is_computed = args.scenarios.iter().any(|it| matches!(it.0, "steady" | "collection"));
    if is_computed && args.disks.kind == DiskKind::Shared {
        args.disks.kind = DiskKind::Fast;
    }
    let args = &args;
    args.disks.prepare_process()?;
    tidemark_task::keep_off_disk_interrupts();
    let mut summaries = Vec::new();
    let mut failed = 0;
    for &Scenario(name, script, about) in &args.scenarios {
        println!("\n=== {name}: {about}");
        let mut harness = Harness::new(name, args).context("cannot make the directories")?;
        let outcome = script(&mut harness);
        let summary = harness.close()?;
        failed += usize::from(outcome.is_err());
        summaries.push(match outcome {
            Ok(()) => format!("{name}: {summary}"),
            Err(error) => format!("{name}: FAILED: {error:#}"),
        });
    }
    println!("\n{}", summaries.join("\n"));
    ensure!(failed == 0, "{failed} failed; the nodes' messages are in {}", args.out.display());
    Ok(())
}
