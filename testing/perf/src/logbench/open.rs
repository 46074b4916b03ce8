//! How long it takes to open a log after a power loss.
//!
//! Filling and opening each happen in a process of their own: the first so that it can die without
//! closing the log, and the second so that its reads and its memory can be counted.

use std::fs::{self, File};
use std::io::BufRead;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use tidemark_bench::chart::{Axis, Chart, Line, Panel};
use tidemark_log::{Log, Meta, Op, RealDisk, Step, Verdict};

use super::contender::{self, Contender, Running};
use super::results::Results;
use super::traffic::{Sizes, Traffic};
use super::{load, name, peers, scenarios};

#[derive(clap::Args)]
pub struct Args {
    /// The sizes to stop at, rising. The disk needs room for the last.
    #[arg(long, value_delimiter = ',', default_value = "1,5,15,50")]
    gigabytes: Vec<f64>,
    /// Tidemark, raft-engine or both.
    #[arg(long, value_delimiter = ',', default_value = "tidemark,raft-engine")]
    contenders: Vec<Contender>,
    /// How often to crash and open at each size.
    #[arg(long, default_value_t = 3)]
    repeats: u32,
}

#[derive(clap::Args)]
pub struct ChildArgs {
    contender: Contender,
    /// Append this much and die. Without it, open the log and report.
    #[arg(long)]
    fill_bytes: Option<u64>,
}

pub fn run(dir: &Path, args: &Args, results: &Results) -> Result<()> {
    println!("log, GB, seconds to open, MB read, peak MB of memory");
    for &contender in &args.contenders {
        let scratch = scenarios::scratch(dir)?;
        let (dir, mut filled) = (scratch.path(), 0.0);
        for &gigabytes in &args.gigabytes {
            for _ in 0..args.repeats {
                let bytes = ((gigabytes - filled) * 1e9) as u64;
                filled = gigabytes;
                in_child(dir, contender, &["--fill-bytes", &bytes.to_string()])?;
                if contender != Contender::RaftEngine {
                    tear(dir)?;
                }
                evict(dir)?;
                let figures = in_child(dir, contender, &[])?;
                print!("{} {gigabytes} {figures}", name(&contender));
                let figure = |column| figures.split_whitespace().nth(column)?.parse::<f64>().ok();
                results.record(&serde_json::json!({
                    "benchmark": "open", "contender": name(&contender), "gigabytes": gigabytes,
                    "seconds": figure(0), "read_mb": figure(1), "peak_memory_mb": figure(2),
                }))?;
            }
        }
    }
    Ok(())
}

fn in_child(dir: &Path, contender: Contender, flags: &[&str]) -> Result<String> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["logbench", "child", &name(&contender), "--dir"]).arg(dir).args(flags);
    let output = command.output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

/// Leaves the worst that a power loss can: a nearly full tail, half a record, and no runtime copy.
/// It takes a stepped log to stop between a write and its fsync.
fn tear(dir: &Path) -> Result<()> {
    let (config, traffic) = (contender::config(dir), Traffic::new(Sizes::Harbor));
    let found = Log::examine(Arc::new(RealDisk), config.clone())?;
    let mut next = found.terms.last().index.0 + 1;
    let mut log = found.accept_stepped(Meta::default())?;
    let full = log.stats().log_bytes + config.segment_size - (1 << 20);
    while log.stats().log_bytes < full {
        log.step(Step::Sync);
        log.submit(Op::Append((next..next + 40).map(|index| traffic.entry(index)).collect()))?;
        log.step(Step::Write);
        next += 40;
    }
    drop(log);
    let tail = Log::inspect(Arc::new(RealDisk), &config.dir)?.tail.context("an entry")?;
    File::options().write(true).open(tail.path)?.write_all_at(&[0; 100], tail.end_offset - 100)?;
    Ok(fs::remove_dir_all(config.runtime_dir)?)
}

fn evict(path: &Path) -> Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| evict(&entry?.path()));
    }
    let file = File::open(path)?;
    file.sync_data()?;
    Ok(rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?)
}

pub fn child(dir: &Path, args: &ChildArgs) -> Result<()> {
    let is_peer = args.contender == Contender::RaftEngine;
    if let Some(wanted) = args.fill_bytes {
        let mut running = if is_peer {
            let engine = peers::open_raft_engine(dir, false)?;
            let last = peers::raft_engine_last_index(&engine);
            Running::thread(peers::raft_engine_filler(engine), last, false)
        } else {
            Contender::TidemarkFresh.start(dir)?
        };
        load::flat_out(&mut running, &Traffic::new(Sizes::Harbor), |_, bytes| bytes < wanted)?;
        std::process::exit(0);
    }
    let start = Instant::now();
    let report = || -> Result<()> {
        let seconds = start.elapsed().as_secs_f64();
        let read = counter("/proc/self/io", "read_bytes:")? / 1e6;
        let memory = counter("/proc/self/status", "VmHWM:")? / 1e3;
        println!("{seconds:.3} {read:.0} {memory:.0}");
        Ok(())
    };
    if is_peer {
        let _engine = peers::open_raft_engine(dir, false)?;
        return report();
    }
    let config = contender::config(dir);
    let found = Log::examine(Arc::new(RealDisk), config.clone())?;
    ensure!(matches!(found.verdict, Verdict::Torn { .. }), "not torn: {:?}", found.verdict);
    let log = found.accept(Meta::default(), drop)?;
    report()?;
    log.close()?;
    Ok(fs::remove_dir_all(config.runtime_dir)?)
}

fn counter(path: &str, label: &str) -> Result<f64> {
    let text = fs::read_to_string(path)?;
    let line = text.lines().find_map(|line| line.strip_prefix(label));
    Ok(line.and_then(|line| line.split_whitespace().next()).context("a counter")?.parse()?)
}

/// The slowest open of each log at each size.
pub fn plot() -> Result<()> {
    let mut lines: Vec<Line> = Vec::new();
    for row in std::io::stdin().lock().lines().skip(1) {
        let row = row?;
        let [log, gigabytes, seconds, ..] = row.split_whitespace().collect::<Vec<_>>()[..] else {
            continue;
        };
        let (x, y): (f64, f64) = (gigabytes.parse()?, seconds.parse()?);
        let mut line = lines
            .pop_if(|line| line.name == log)
            .unwrap_or(Line { name: log.into(), points: Vec::new() });
        let same_size = line.points.pop_if(|point| point.0 >= x);
        line.points.push((x, same_size.map_or(y, |point| y.max(point.1))));
        lines.push(line);
    }
    let chart = Chart {
        title: "Opening a log after a crash".into(),
        caption: "Entries of 200 B to 64 KB, page cache cold, the slowest of the runs at each size"
            .into(),
        x: Axis::linear("log size, GB"),
        panels: vec![Panel { y: Axis::log("seconds"), lines, limit: Some(1.0) }],
        annotations: Vec::new(),
    };
    print!("{chart}");
    Ok(())
}
