//! The measurements of a running log.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde_json::json;
use tempfile::TempDir;
use tidemark_log::Reader;

use super::contender::{Contender, Running};
use super::load::{self, TIMING_COLUMNS, Timing};
use super::results::Results;
use super::traffic::{Sizes, Traffic};
use super::{bare, name};

const RATE: u64 = 40_000;
const STREAM_BYTES_PER_SECOND: f64 = 200e6;
/// Every contender gets this long, untimed, to create its first files.
const WARM_UP: Duration = Duration::from_millis(500);
/// A contender that recycles files is first given this many bytes, so that it has files to recycle.
const RECYCLING_BYTES: u64 = 1 << 30;

/// Makes a new directory, after the disk has finished with whatever was removed before.
pub fn scratch(dir: &Path) -> Result<TempDir> {
    rustix::fs::syncfs(std::fs::File::open(dir)?)?;
    Ok(tempfile::Builder::new().prefix("logbench").tempdir_in(dir)?)
}

fn for_a_time(
    running: &mut Running,
    traffic: &Traffic,
    rate: u64,
    length: Duration,
) -> Result<Timing> {
    load::paced(running, traffic, rate, |_, elapsed| Ok(elapsed < length))
}

/// Stops a contender. If it is Tidemark, what it holds from `from` on is compared first.
fn finish(running: Running, traffic: &Traffic, from: u64) -> Result<()> {
    let (reader, last) = (running.log().map(|log| log.reader()), running.last);
    running.stop()?;
    let Some(reader) = reader else { return Ok(()) };
    let mut next = from.max(reader.terms().base().index.0 + 1);
    while next <= last {
        next += traffic.check(&reader, next, last)?.0;
    }
    Ok(())
}

pub fn latency(
    dir: &Path,
    length: Duration,
    sizes: Sizes,
    contenders: &[Contender],
    rate: Option<u64>,
    logs: usize,
    results: &Results,
) -> Result<()> {
    let rate = rate.unwrap_or(if sizes == Sizes::Large { RATE / 4 } else { RATE });
    println!("{} at {rate}/s x{logs}: {TIMING_COLUMNS}", name(&sizes));
    for contender in contenders {
        let traffic = Traffic::new(sizes);
        let dirs = (0..logs).map(|_| scratch(dir)).collect::<Result<Vec<_>>>()?;
        let mut all =
            dirs.iter().map(|dir| contender.start(dir.path())).collect::<Result<Vec<_>>>()?;
        let measure = |running: &mut Running| {
            if contender.recycles() {
                load::flat_out(running, &traffic, |_, bytes| bytes < RECYCLING_BYTES)?;
            }
            for_a_time(running, &traffic, rate, WARM_UP)?;
            for_a_time(running, &traffic, rate, length)
        };
        let timing = thread::scope(|scope| {
            let threads: Vec<_> = all.iter_mut().map(|one| scope.spawn(|| measure(one))).collect();
            let mut timings = threads.into_iter().map(|thread| thread.join().expect("a load"));
            timings.try_fold(Timing::default(), |sum, one| one.map(|one| sum.merge(one)))
        })?;
        all.into_iter().try_for_each(|running| finish(running, &traffic, 1))?;
        println!(" {} {timing}", name(contender));
        results.record(&json!({
            "benchmark": "latency", "contender": name(contender), "sizes": name(&sizes),
            "rate": rate, "logs": logs, "timing": timing.to_json(),
        }))?;
    }
    Ok(())
}

pub fn throughput(
    dir: &Path,
    length: Duration,
    sizes: &[Sizes],
    contenders: &[Contender],
    results: &Results,
) -> Result<()> {
    let mut disk = 0.0_f64;
    for writers in [1, 3] {
        let bandwidth = bare::bandwidth(scratch(dir)?.path(), writers, length / 2)?;
        println!("disk, {writers} direct: {:.0} MB/s", bandwidth / 1e6);
        disk = disk.max(bandwidth);
    }
    for &sizes in sizes {
        println!("{} flat out: entries/s, MB/s, share of the disk", name(&sizes));
        for contender in contenders {
            let (dir, traffic) = (scratch(dir)?, Traffic::new(sizes));
            let mut running = contender.start(dir.path())?;
            let start = Instant::now();
            let (entries, bytes) =
                load::flat_out(&mut running, &traffic, |_, _| start.elapsed() < length)?;
            let [entries, bytes] =
                [entries, bytes].map(|n| n as f64 / start.elapsed().as_secs_f64());
            finish(running, &traffic, 1)?;
            let share = 100.0 * bytes / disk;
            println!(" {} {entries:.0} {:.0} {share:.0}%", name(contender), bytes / 1e6);
            results.record(&json!({
                "benchmark": "throughput", "contender": name(contender), "sizes": name(&sizes),
                "entries_per_second": entries, "bytes_per_second": bytes,
                "disk_bytes_per_second": disk,
            }))?;
        }
    }
    Ok(())
}

pub fn interference(
    dir: &Path,
    length: Duration,
    old_entries: u64,
    results: &Results,
) -> Result<()> {
    let (dir, old, traffic) =
        (scratch(dir)?, Traffic::new(Sizes::Small), Traffic::new(Sizes::Harbor));
    let mut running = Contender::TidemarkFresh.start(dir.path())?;
    let (old_entries, _) = load::flat_out(&mut running, &old, |entries, _| entries < old_entries)?;
    let reader = running.log().context("a log")?.reader();
    for_a_time(&mut running, &traffic, RATE, 4 * WARM_UP)?;
    println!("harbor at {RATE}/s behind {old_entries} entries: {TIMING_COLUMNS}");
    let steady = for_a_time(&mut running, &traffic, RATE, length)?;
    println!(" steady {steady}");
    let record = |phase: &str, timing: &Timing| {
        results.record(&json!({
            "benchmark": "interference", "phase": phase, "old_entries": old_entries,
            "timing": timing.to_json(),
        }))
    };
    record("steady", &steady)?;
    let ratio = |timing: &Timing| f64::from(timing.at(0.99)) / f64::from(steady.at(0.99));

    let stop = AtomicBool::new(false);
    let (timing, streamed) = thread::scope(|scope| {
        let streamer = scope.spawn(|| stream(&reader.bulk(), &old, old_entries, &stop));
        let timing = for_a_time(&mut running, &traffic, RATE, length);
        stop.store(true, Ordering::Relaxed);
        (timing, streamer.join().expect("the reader"))
    });
    let (timing, streamed) = (timing?, streamed? / 1e6);
    println!(" reading {timing}: p99 x{:.2}, {streamed:.0} MB/s", ratio(&timing));
    record("reading", &timing)?;

    let size = || -> std::io::Result<u64> {
        let files = std::fs::read_dir(dir.path().join("log"))?;
        Ok(files
            .filter_map(|file| file.ok()?.metadata().ok())
            .map(|file| file.len() / 1_000_000)
            .sum())
    };
    let (size_before, start) = (size()?, Instant::now());
    running.trim(old_entries, 0)?;
    let call = start.elapsed().as_micros();
    let timing = for_a_time(&mut running, &traffic, RATE, length)?;
    let base = reader.terms().base().index;
    println!(" trimming {timing}: p99 x{:.2}, call {call} µs, {base} gone", ratio(&timing));
    record("trimming", &timing)?;
    let size_busy = size()?;
    thread::sleep(Duration::from_secs(1));
    println!(" MB on disk: {size_before}, then {size_busy}, and {} after a quiet second", size()?);
    finish(running, &traffic, old_entries + 1)
}

/// Reads and checks old entries at a fixed pace, and returns the bytes a second that it managed.
fn stream(reader: &Reader, traffic: &Traffic, last: u64, stop: &AtomicBool) -> Result<f64> {
    let (start, mut read, mut bytes) = (Instant::now(), 0, 0);
    while !stop.load(Ordering::Relaxed) {
        let (entries, len) = traffic.check(reader, read % last + 1, last)?;
        (read, bytes) = (read + entries, bytes + len);
        let due = Duration::from_secs_f64(bytes as f64 / STREAM_BYTES_PER_SECOND);
        thread::sleep(due.saturating_sub(start.elapsed()));
    }
    Ok(bytes as f64 / start.elapsed().as_secs_f64())
}
