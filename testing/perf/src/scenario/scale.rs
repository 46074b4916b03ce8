//! Scenarios for the effects that only show at scale: long logs, large states and deep backlogs.

use std::fs::OpenOptions;
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidemark_bench::{Load, Workload};
use tidemark_cluster::{node_name, remove_dir_if_present};
use tidemark_harness::cgroup::Cgroup;

use super::harness::Harness;
use super::loss::{avoiding, kill};
use super::nodes::{NODES, Nodes};
use super::usage::{Totals, dir_bytes};

pub(super) const GB: u64 = 1_000_000_000;
pub(super) const EVENT_SPACING: Duration = Duration::from_secs(3);
const RETAIN_S: f64 = 5.0;
const MEMORY_LIMIT_MIB: u64 = 2048;
/// An overload is this many times the usual rate.
const OVERLOAD: u64 = 6;
/// The rate at which a log is filled, as a percentage of the usual rate.
///
/// The cluster must be able to serve it. A refused claim deletes no old slot, so under overload the
/// keys would not be bounded, and would fill the disk.
const FILLING_PERCENT: u64 = 250;

pub(super) fn size(harness: &Harness, default_bytes: u64) -> u64 {
    harness.args.size.map_or(default_bytes, |size| size.as_u64())
}

pub(super) fn keys_in(harness: &Harness, bytes: u64) -> u64 {
    (bytes as f64 / harness.workload.mean_bytes()) as u64
}

pub(super) fn log_bytes(nodes: &Nodes, node: usize) -> u64 {
    dir_bytes(&nodes.cluster.nodes()[node].data_dir.join("log"))
}

/// The log is trimmed a few segments at a time, so a cycle is the time in which its start moves
/// on by that many entries.
pub(super) fn trimming(harness: &mut Harness) -> Result<()> {
    harness.workload = Workload::Small;
    harness.floor()?;
    let entries = harness.args.entries;
    let cycle_s = entries as f64 / harness.rate as f64;
    let (log, history_ms) = (harness.retaining(cycle_s / 4.0), cycle_s / 4.0 * 1000.0);
    let mut nodes =
        harness.running_cluster(&format!("{log} --history-retention {history_ms:.0}ms"))?;
    let mut disk_bytes = Vec::new();
    let report =
        harness.measure(&mut nodes, "two cycles", &harness.bounded_keys(), |nodes, load| {
            for cycle in 1..=2 {
                // Wait in quarters, so that no single wait reaches its limit.
                for quarter in 1..=4 {
                    nodes.wait_trimmed_past((cycle - 1) * entries + quarter * entries / 4)?;
                }
                load.annotate(format!("{} trimmed", cycle * entries));
                disk_bytes.push(nodes.meter.usage(1.0, 1).peak_disk_bytes as f64);
            }
            Ok(())
        })?;
    harness.results.budget(&report);
    harness.results.at_most(
        "peak disk, second cycle over first",
        disk_bytes[1] / disk_bytes[0],
        1.25,
    );
    Ok(())
}

/// Writes noise where the next record would begin, as a write that was cut short leaves it.
fn tear_tail(nodes: &Nodes, node: usize) -> Result<()> {
    let (tidemark, dir) = (&nodes.cluster.spec().binary, &nodes.cluster.nodes()[node].data_dir);
    let output = Command::new(tidemark).arg("inspect").arg(dir).arg("--json").output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let tail = &serde_json::from_slice::<serde_json::Value>(&output.stdout)?["tail"];
    let (path, end) = tail["path"].as_str().zip(tail["end_offset"].as_u64()).context("no tail")?;
    let file = OpenOptions::new().write(true).open(path)?;
    let noise: Vec<u8> = std::iter::repeat_with(|| fastrand::u8(1..)).take(8192).collect();
    Ok(file.write_all_at(&noise, end)?)
}

/// Restarts a node with a huge log. Two other nodes stay down, so no write is acknowledged until
/// the big one votes and syncs again.
pub(super) fn restart(harness: &mut Harness) -> Result<()> {
    const BIG: usize = 0;
    harness.floor()?;
    let bytes = size(harness, 50 * GB);
    let mut nodes = harness.cluster(&harness.retaining(RETAIN_S))?;
    let retain_all = harness.arguments(&format!("--log-retain {}", 10 * bytes));
    nodes.cluster.start_with(BIG, &retain_all)?;
    nodes.cluster.start_new()?;
    nodes.wait_all_ready()?;
    let keys = harness.bounded_keys();
    nodes.cluster.kill(NODES - 1);
    nodes.cluster.kill(NODES - 2);
    // Use few keys, so that the disk's time goes to the log and not to compaction.
    let filling = format!("--keys 3000 --rate {}", FILLING_PERCENT * harness.rate / 100);
    let time_limit = harness.args.fill_seconds.map_or(Duration::MAX, Duration::from_secs);
    harness.measure(&mut nodes, "filling", &filling, |nodes, load| {
        while log_bytes(nodes, BIG) < bytes && load.elapsed() < time_limit {
            nodes.sleep(Duration::from_secs(1))?;
        }
        Ok(())
    })?;
    nodes.wait_caught_up(BIG)?;

    for (label, loses_state) in [("state kept", false), ("state gone", true)] {
        let (mut unapplied, mut rejoin_s, mut rejoined) = (0, 0.0, Totals::default());
        let mut started = std::time::Instant::now();
        let script = |nodes: &mut Nodes, load: &Load| {
            nodes.sleep(EVENT_SPACING)?;
            let status = nodes.status(BIG).context("the big node is silent")?;
            let kept = if loses_state { 0 } else { status.state_flushed_index };
            unapplied = status.written_index - kept;
            kill(nodes, load, BIG);
            tear_tail(nodes, BIG)?;
            if loses_state {
                remove_dir_if_present(&nodes.cluster.nodes()[BIG].data_dir.join("state"))?;
            }
            nodes.evict_page_cache(BIG)?;
            // By then the others know that they have no majority.
            nodes.sleep(Duration::from_secs(1))?;
            load.annotate(format!("start {}", node_name(BIG)));
            started = std::time::Instant::now();
            nodes.cluster.start_with(BIG, &retain_all)?;
            nodes.wait_serving(BIG + 1)?;
            rejoin_s = started.elapsed().as_secs_f64();
            rejoined = Totals::of(nodes.pid(BIG)?).context("the big node is gone")?;
            nodes.sleep(EVENT_SPACING)
        };
        harness.measure(&mut nodes, label, &format!("{keys} --read-back 1000"), script)?;
        let results = &mut harness.results;
        results.note("log, GB", log_bytes(&nodes, BIG) as f64 / 1e9);
        results.note("entries not in its snapshot", unapplied as f64);
        results.at_most("voting and acknowledging after, s", rejoin_s, 30.0);
        results.note("read from disk to rejoin, MB", rejoined.read_bytes as f64 / 1e6);
        nodes.wait_caught_up(BIG)?;
        let caught_up = Totals::of(nodes.pid(BIG)?).context("the big node is gone")?;
        results.note("caught up within, s", started.elapsed().as_secs_f64());
        results.note("read from disk to catch up, MB", caught_up.read_bytes as f64 / 1e6);
        let peak_mib = (caught_up.peak_memory_bytes >> 20) as f64;
        results.at_most("peak memory, MiB", peak_mib, MEMORY_LIMIT_MIB as f64);
    }
    Ok(())
}

pub(super) fn large_state(harness: &mut Harness) -> Result<()> {
    harness.floor()?;
    let memory = harness.args.memory.map_or(512 << 20, |size| size.as_u64());
    let limit = |_| Cgroup::limiting_memory(harness.args.cgroup.as_deref(), memory);
    let cgroups = (0..NODES).map(limit).collect::<Result<Vec<_>>>()?;
    let start_limited = |nodes: &mut Nodes, node: usize| {
        nodes.cluster.start(node)?;
        cgroups[node].admit(nodes.pid(node)?)
    };
    // The other half of the memory is for the page cache. Segments must be small enough for the
    // state to link them as blob files.
    let (retention, segment) = (harness.retaining(RETAIN_S), (memory / 64).min(64 << 20));
    let flags = format!("{retention} --buffer-memory {} --segment-size {segment}", memory / 2);
    let mut nodes = harness.cluster(&flags)?;
    (0..NODES).try_for_each(|node| start_limited(&mut nodes, node))?;
    nodes.cluster.bootstrap("")?;
    nodes.wait_all_ready()?;

    let mut preloaded = 0;
    for bytes in [8, 4, 2, 1].map(|part| size(harness, 8 * GB) / part) {
        let keys = keys_in(harness, bytes);
        let preload = keys - std::mem::replace(&mut preloaded, keys);
        let flags = format!("{} --cold-keys {keys} --preload {preload}", harness.bounded_keys());
        let report = harness.measure_without_faults(
            &mut nodes,
            &format!("{} MB", bytes / 1_000_000),
            &flags,
        )?;
        let usage = nodes.meter.usage(report.seconds, report.writes.answered);
        let (_, leader) = nodes.leader_now().context("there is no leader")?;
        harness.results.note("state over memory", leader.state_bytes as f64 / memory as f64);
        harness.results.note("the last snapshot took, ms", leader.state_flush_ms as f64);
        let amplification =
            usage.disk_bytes_per_write / NODES as f64 / harness.workload.mean_bytes();
        harness.results.note("write amplification, log included", amplification);
        harness.results.budget(&report);

        let [_, follower, ..] = nodes.leader_first()?;
        nodes.cluster.kill(follower);
        nodes.evict_page_cache(follower)?;
        start_limited(&mut nodes, follower)?;
        harness.results.note("cold restart until caught up, s", nodes.wait_caught_up(follower)?);
    }
    Ok(())
}

pub(super) fn memory(harness: &mut Harness) -> Result<()> {
    let rate = harness.rate;
    for limit_mib in [MEMORY_LIMIT_MIB, MEMORY_LIMIT_MIB / 4] {
        harness.rate = rate;
        overload_within(harness, limit_mib)?;
    }
    Ok(())
}

fn overload_within(harness: &mut Harness, limit_mib: u64) -> Result<()> {
    let flags = format!("{} --memory-limit {limit_mib}MiB", harness.retaining(RETAIN_S));
    let (mut nodes, length) = (harness.running_cluster(&flags)?, harness.length());
    // A node that has just started has empty caches, and so memory to spare.
    let filling =
        format!("--workload small --rate {} {}", 2 * harness.rate, harness.bounded_keys());
    let label = format!("filling {limit_mib} MiB");
    harness.measure(&mut nodes, &label, &filling, |nodes, _| nodes.sleep(4 * length))?;

    let [_, frozen, ..] = nodes.leader_first()?;
    let flags =
        format!("{} {} --connections 2000", harness.bounded_keys(), avoiding(&nodes, frozen));
    harness.rate *= OVERLOAD;
    let label = format!("overload in {limit_mib} MiB");
    let report = harness.measure(&mut nodes, &label, &flags, |nodes, load| {
        load.annotate(format!("freeze {}", node_name(frozen)));
        nodes.cluster.pause(frozen);
        nodes.sleep(length / 2)?;
        load.annotate("thaw");
        nodes.cluster.resume(frozen);
        nodes.sleep(length / 2)
    })?;
    let catch_up_s = nodes.wait_caught_up(frozen)?;
    nodes.check_and_sample()?;
    harness.results.note("catch-up once the load is off, s", catch_up_s);
    let peak = nodes.meter.usage(report.seconds, report.writes.answered).peak_memory_bytes;
    harness.results.at_most("peak memory, MiB", (peak >> 20) as f64, limit_mib as f64);
    Ok(())
}
