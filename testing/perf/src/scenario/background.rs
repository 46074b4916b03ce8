//! Scenarios in which the disks have heavy background work at peak load.
//!
//! Each measures from the moment at which that work begins, so that no calm second improves the figures.

use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use super::harness::Harness;
use super::loss::{AWAY, FOR_EACH_SECOND_AWAY, await_catch_up, kill, start};
use super::nodes::{LONG_WAIT, NODES, Nodes};
use super::usage::{device_written_bytes, each_file};
use crate::command::output_of;

/// How much log is retained, beyond what a scenario needs. With less, the peak would get small segments.
const RETAINED: Duration = Duration::from_secs(5);
/// The end of a follower's absence, which warms up the load that measures its return.
const LAST_SECOND: Duration = Duration::from_secs(1);
/// In `overwrites`, there are as many keys as writes in this many seconds.
const OVERWRITTEN_SECONDS: u64 = 10;

/// The load's flag that starts the measurement after this time.
fn warm_up(time: Duration) -> String {
    format!("--warm-up {}", time.as_secs())
}

/// The two followers have no clients. While they are behind, every commit needs all of the other three.
pub(super) fn whole_job(harness: &mut Harness) -> Result<()> {
    harness.floor()?;
    let away = harness.length().min(AWAY);
    let retained = away + RETAINED;
    let mut nodes = harness.running_cluster(&harness.retaining(retained.as_secs_f64()))?;
    let [leader, returning, rebuilt, third, fourth] = nodes.leader_first()?;
    let endpoints = [leader, third, fourth].map(|node| nodes.cluster.endpoints()[node].clone());
    let flags = format!("{} --endpoints {}", harness.bounded_keys(), endpoints.join(","));
    harness.measure(&mut nodes, "away", &flags, |nodes, load| {
        nodes.sleep(retained)?;
        nodes.wait_trimmed_past(1)?;
        kill(nodes, load, returning);
        kill(nodes, load, rebuilt);
        // Deleting the directory would burden the disk that the others share.
        let data_dir = &nodes.cluster.nodes()[rebuilt].data_dir;
        std::fs::rename(data_dir, data_dir.with_extension("old"))?;
        nodes.sleep(away.saturating_sub(LAST_SECOND))
    })?;
    let (mut catch_up_s, mut rebuild_s, mut fetched) = (0.0, 0.0, 0);
    let flags = format!("{flags} {}", warm_up(LAST_SECOND));
    let report = harness.measure(&mut nodes, "returning", &flags, |nodes, load| {
        start(nodes, load, returning)?;
        start(nodes, load, rebuilt)?;
        catch_up_s = await_catch_up(nodes, load, returning)?;
        rebuild_s = catch_up_s + await_catch_up(nodes, load, rebuilt)?;
        fetched = nodes.status(rebuilt).context("the rebuilt node is silent")?.fetched_bytes;
        Ok(())
    })?;
    let results = &mut harness.results;
    results.at_most(FOR_EACH_SECOND_AWAY, catch_up_s / away.as_secs_f64(), 0.25);
    results.note("rebuilt after, s", rebuild_s);
    results.note("fetched, MB/s", fetched as f64 / 1e6 / rebuild_s);
    results.budget(&report);
    Ok(())
}

/// The backup is written to the disk of `--data-dir`, which the nodes use only if that is shared.
pub(super) fn backup(harness: &mut Harness) -> Result<()> {
    harness.floor()?;
    let mut nodes = harness.running_cluster(&harness.retaining(RETAINED.as_secs_f64()))?;
    let flags = format!("{} {}", harness.bounded_keys(), warm_up(harness.length()));
    let target = harness.dir().join("backup");
    let mut command = Command::new(&nodes.cluster.spec().binary);
    command.args(["backup", "--endpoints", &nodes.cluster.endpoints().join(",")]).arg(&target);
    let mut seconds = 0.0;
    let report = harness.measure(&mut nodes, "load", &flags, |nodes, load| {
        load.annotate("backup");
        let began = Instant::now();
        let backup = std::thread::spawn(move || output_of(&mut command));
        nodes.wait_until("the backup", LONG_WAIT, |_| backup.is_finished())?;
        seconds = began.elapsed().as_secs_f64();
        backup.join().expect("running a command does not panic").map(drop)
    })?;
    let mut bytes = 0;
    each_file(&target, &mut |file| bytes += file.metadata().map_or(0, |it| it.len()));
    harness.results.note("backup, MB/s", bytes as f64 / 1e6 / seconds);
    harness.results.budget(&report);
    Ok(())
}

/// The log and the history are short, so that the collectors are soon at work.
pub(super) fn overwrites(harness: &mut Harness) -> Result<()> {
    harness.floor()?;
    let flags = format!("{} --history-retention 1s", harness.retaining(RETAINED.as_secs_f64()));
    let mut nodes = harness.running_cluster(&flags)?;
    let keys = (harness.rate * OVERWRITTEN_SECONDS).max(3000);
    let fill = Duration::from_secs(2 * OVERWRITTEN_SECONDS).min(harness.length());
    let (flags, half) = (format!("--keys {keys} {}", warm_up(fill)), harness.length() / 2);
    let (mut state_bytes, mut written) = ([0; 2], None);
    let written_so_far =
        |nodes: &Nodes| device_written_bytes(nodes.cluster.nodes().iter().map(|it| &*it.data_dir));
    let report = harness.measure(&mut nodes, "load", &flags, |nodes, _| {
        largest_state(nodes, half, &mut state_bytes[0])?;
        let (before, began) = (written_so_far(nodes), Instant::now());
        largest_state(nodes, half, &mut state_bytes[1])?;
        let rate =
            |(before, after): (u64, u64)| (after - before) as f64 / began.elapsed().as_secs_f64();
        written = before.zip(written_so_far(nodes)).map(rate);
        Ok(())
    })?;
    if let Some(written) = written {
        let sent = report.writes.per_second * harness.workload.mean_bytes() * NODES as f64;
        harness.results.note("second half's disk bytes for a client's byte", written / sent);
    }
    harness.results.note("largest state, MB", state_bytes[1] as f64 / 1e6);
    let growth = state_bytes[1] as f64 / state_bytes[0] as f64;
    harness.results.at_most("largest state, second half over first", growth, 1.2);
    harness.results.budget(&report);
    Ok(())
}

/// Waits for `length`, and raises `most` to the size of the largest state meanwhile.
pub(super) fn largest_state(nodes: &mut Nodes, length: Duration, most: &mut u64) -> Result<()> {
    let end = Instant::now() + length;
    while Instant::now() < end {
        nodes.sleep(length.min(Duration::from_secs(1)))?;
        let sizes = (0..NODES).filter_map(|node| Some(nodes.status(node)?.state_bytes));
        *most = sizes.fold(*most, u64::max);
    }
    Ok(())
}
