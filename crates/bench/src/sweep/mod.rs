//! `tidemark sweep` plots latency against load, for Tidemark, etcd and the floor in one run.
//!
//! Every point gets a fresh cluster. The systems take turns at each rate, so that a machine whose
//! speed drifts favours none of them.

mod cluster;

use std::io::{Write, stdout};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::value_parser;
use serde::Serialize;
use tidemark_cluster::network::NetworkSettings;
use tidemark_cluster::{Mode, System};

use self::cluster::TemporaryCluster;
use crate::chart::{Axis, Chart, Line, Panel};
use crate::floor::Floor;
use crate::report::COMMIT_P99_MS;
use crate::{Load, Plan, Workload};

/// A system that is this slow at one rate is not tried at the higher ones.
const HOPELESS_P50_MS: f64 = 100.0;

/// Start five-node clusters on this machine, and draw their latency against load.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// The sizes of the values.
    #[arg(long, value_enum, default_value_t)]
    pub workload: Workload,
    /// Writes a second, rising.
    #[arg(long, value_delimiter = ',', value_name = "N,...", value_parser = value_parser!(u64).range(1..))]
    #[arg(default_value = "100,1000,4000,10000,20000,40000,80000")]
    pub rates: Vec<u64>,
    /// How long to measure each point, after a second of warming up.
    #[arg(long, default_value_t = 5, value_name = "N", value_parser = value_parser!(u64).range(1..))]
    pub seconds: u64,
    /// What to measure.
    #[arg(long, value_delimiter = ',', default_value = "strict,relaxed,etcd,floor")]
    pub systems: Vec<Subject>,
    /// The etcd server to compare with.
    #[arg(long, default_value = "etcd", value_name = "PROGRAM")]
    pub etcd: PathBuf,
    /// A directory on the disk to measure. Nothing is left in it.
    #[arg(long, default_value = ".", value_name = "DIR")]
    pub data_dir: PathBuf,
    /// The SVG file to draw into.
    #[arg(long, default_value = "sweep.svg", value_name = "FILE")]
    pub plot: PathBuf,
    /// Print each point as a line of JSON.
    #[arg(long)]
    pub json: bool,
}

/// Something that is measured, and drawn as one line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Subject {
    /// Tidemark in strict mode, which acknowledges a write once it is synced.
    Strict,
    /// Tidemark in relaxed mode, which acknowledges a write before it is synced.
    Relaxed,
    /// etcd.
    Etcd,
    /// The floor: an fsync on a majority, plus an empty gRPC call.
    Floor,
}

#[derive(Serialize)]
struct Point {
    system: Subject,
    rate: u64,
    served_per_second: f64,
    p50_ms: f64,
    p99_ms: f64,
    /// If the sender was late, this point measured nothing, and is left out of the plot.
    sender_was_late: bool,
}

impl Subject {
    fn name(self) -> &'static str {
        match self {
            Self::Strict => "Tidemark strict",
            Self::Relaxed => "Tidemark relaxed",
            Self::Etcd => "etcd",
            Self::Floor => "floor",
        }
    }
}

/// Runs the command.
pub fn run(args: &Args) -> Result<()> {
    let mut points: Vec<Point> = Vec::new();
    for &rate in &args.rates {
        for &system in &args.systems {
            if points.iter().any(|it| it.system == system && it.p50_ms > HOPELESS_P50_MS) {
                continue;
            }
            let name = system.name();
            let point = measure(args, system, rate)
                .with_context(|| format!("measuring {name} at {rate} writes/s"))?;
            if args.json {
                writeln!(stdout(), "{}", serde_json::to_string(&point)?)?;
            } else if point.sender_was_late {
                writeln!(stdout(), "{name:<17}{rate:>7}/s measured nothing: the sender was late")?;
            } else {
                let Point { served_per_second, p50_ms, p99_ms, .. } = point;
                writeln!(
                    stdout(),
                    "{name:<17}{rate:>7}/s offered {served_per_second:>7.0}/s served  \
                     p50 {p50_ms:>7.2}  p99 {p99_ms:>7.2} ms"
                )?;
            }
            points.push(point);
            std::fs::write(&args.plot, chart(args, &points).to_string())
                .with_context(|| format!("cannot write {}", args.plot.display()))?;
        }
    }
    Ok(())
}

fn measure(args: &Args, system: Subject, rate: u64) -> Result<Point> {
    let Args { workload, seconds, data_dir, .. } = args;
    let tidemark = std::env::current_exe()?;
    let start = |system, mode, binary| TemporaryCluster::start(system, mode, binary, data_dir);
    let cluster = match system {
        Subject::Strict => start(System::Tidemark, Mode::Strict, &tidemark)?,
        Subject::Relaxed => start(System::Tidemark, Mode::Relaxed, &tidemark)?,
        Subject::Etcd => start(System::Etcd, Mode::Strict, &args.etcd)?,
        Subject::Floor => {
            let (length, loopback) = (Duration::from_secs(*seconds), NetworkSettings::default());
            let Floor { p50_ms, p99_ms, .. } =
                Floor::measure_locally([data_dir; _], *workload, rate, length, loopback)?;
            return Ok(Point {
                system,
                rate,
                served_per_second: rate as f64,
                p50_ms,
                p99_ms,
                sender_was_late: false,
            });
        }
    };
    let endpoints = cluster.endpoints().join(",");
    let plan = Plan::from_flags(&format!(
        "--endpoints {endpoints} --workload {workload} --rate {rate} --seconds {seconds} \
         --warm-up 1 --read-back 20000"
    ))?;
    let report = Load::start(&plan)?.finish()?;
    report.ensure_correct()?;
    let (served_per_second, latency) = (report.writes.per_second, report.writes.latency);
    Ok(Point {
        system,
        rate,
        served_per_second,
        p50_ms: latency.p50_ms,
        p99_ms: latency.p99_ms,
        sender_was_late: report.sender_was_late(),
    })
}

fn chart(args: &Args, points: &[Point]) -> Chart {
    let panel = |label, figure: fn(&Point) -> f64, limit| {
        let line = |system: &Subject| {
            let own =
                points.iter().filter(|point| point.system == *system && !point.sender_was_late);
            let points = own.map(|point| (point.rate as f64, figure(point))).collect();
            Line { name: system.name().into(), points }
        };
        Panel { y: Axis::log(label), lines: args.systems.iter().map(line).collect(), limit }
    };
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    Chart {
        title: "Commit latency against load".into(),
        caption: format!(
            "{}, five nodes on one {cores}-core machine, {} s a point. A failed write counts as 2 s.",
            args.workload, args.seconds
        ),
        x: Axis::log("writes offered a second"),
        panels: vec![
            panel("p99, ms", |point| point.p99_ms, Some(COMMIT_P99_MS)),
            panel("p50, ms", |point| point.p50_ms, None),
        ],
        annotations: Vec::new(),
    }
}
