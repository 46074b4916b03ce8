//! Scenarios in which nodes go and return at peak load.
//!
//! Requests that are on a node when it dies fail, whatever the cluster does, and count as misses.
//! A frozen node holds a fifth of all requests until they time out, so where only the cluster's
//! reaction is of interest, the load keeps off the node that will be frozen.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use tidemark_bench::{Load, Report};

use super::nodes::{NODES, Nodes, SOON};
use super::stage::Stage;
use tidemark_cluster::node_name;
use tidemark_harness::cgroup::Cgroup;

/// Between one event and the next.
const SETTLE: Duration = Duration::from_secs(3);
/// A follower that is away for this long finds its entries still in the log.
const AWAY: Duration = Duration::from_secs(10);
const RETAIN_S: f64 = 20.0;
const SLOW_DISK_WRITES_A_SECOND: u64 = 50;
/// After a crash, every key is read back.
const READ_ALL: &str = "--read-back 100000000";

pub(super) fn kill(nodes: &mut Nodes, load: &Load, node: usize) {
    load.mark(format!("kill {}", node_name(node)));
    nodes.cluster.kill(node);
}

pub(super) fn start(nodes: &mut Nodes, load: &Load, node: usize) -> Result<()> {
    load.mark(format!("start {}", node_name(node)));
    nodes.cluster.start(node)
}

/// Returns the seconds that it took.
pub(super) fn await_catch_up(nodes: &mut Nodes, load: &Load, node: usize) -> Result<f64> {
    let seconds = nodes.wait_caught_up(node)?;
    load.mark(format!("{} caught up", node_name(node)));
    Ok(seconds)
}

fn away_and_back(nodes: &mut Nodes, load: &Load, node: usize) -> Result<f64> {
    kill(nodes, load, node);
    nodes.sleep(AWAY)?;
    start(nodes, load, node)?;
    await_catch_up(nodes, load, node)
}

/// The flag for a load that keeps off one node.
pub(super) fn avoiding(nodes: &Nodes, node: usize) -> String {
    let mut endpoints = nodes.cluster.endpoints();
    endpoints.remove(node);
    format!("--endpoints {}", endpoints.join(","))
}

/// The floor, then one measurement on a fresh cluster.
fn play(
    stage: &mut Stage,
    flags: &str,
    script: impl FnOnce(&mut Nodes, &Load) -> Result<()>,
) -> Result<Report> {
    stage.floor()?;
    let mut nodes = stage.running_cluster(&stage.retaining(RETAIN_S))?;
    stage.measure(&mut nodes, "load", &format!("{} {flags}", stage.bounded_keys()), script)
}

pub(super) fn main_job(stage: &mut Stage) -> Result<()> {
    let (length, mut catch_up_s) = (stage.length(), 0.0);
    let report = play(stage, "", |nodes, load| {
        nodes.wait_trimmed_past(1)?;
        load.mark("trimming begins");
        nodes.sleep(SETTLE)?;
        let [_, follower, ..] = nodes.leader_first()?;
        catch_up_s = away_and_back(nodes, load, follower)?;
        nodes.sleep(length.saturating_sub(load.elapsed()).max(SETTLE))
    })?;
    stage.results.note("catch-up after 10 s away, s", catch_up_s);
    let over_floor = report.writes.latency.p99_ms / stage.results.floors[0].p99_ms;
    stage.results.note("p99 over the floor's", over_floor);
    stage.results.budget(&report);
    Ok(())
}

pub(super) fn leader_kill(stage: &mut Stage) -> Result<()> {
    let report = play(stage, READ_ALL, |nodes, load| {
        for _ in 0..3 {
            nodes.sleep(SETTLE)?;
            let [leader, ..] = nodes.leader_first()?;
            kill(nodes, load, leader);
            nodes.sleep(SETTLE)?;
            start(nodes, load, leader)?;
            await_catch_up(nodes, load, leader)?;
        }
        nodes.sleep(SETTLE)
    })?;
    stage.results.at_most("longest pause in writes, ms", report.longest_gap_ms, 300.0);
    Ok(())
}

pub(super) fn leader_silent(stage: &mut Stage) -> Result<()> {
    let report = play(stage, READ_ALL, |nodes, load| {
        for _ in 0..3 {
            nodes.sleep(SETTLE)?;
            let [leader, ..] = nodes.leader_first()?;
            load.mark(format!("freeze {}", node_name(leader)));
            nodes.cluster.pause(leader);
            nodes.sleep(SETTLE)?;
            load.mark("thaw");
            nodes.cluster.resume(leader);
            await_catch_up(nodes, load, leader)?;
        }
        nodes.sleep(SETTLE)
    })?;
    stage.results.at_most("longest pause in writes, ms", report.longest_gap_ms, 700.0);
    Ok(())
}

pub(super) fn follower_loss(stage: &mut Stage) -> Result<()> {
    stage.floor()?;
    let mut nodes = stage.running_cluster(&stage.retaining(RETAIN_S))?;
    let [_, killed, frozen, ..] = nodes.leader_first()?;
    let flags = format!("{} {}", stage.bounded_keys(), avoiding(&nodes, frozen));
    let report = stage.measure(&mut nodes, "load", &flags, |nodes, load| {
        nodes.sleep(SETTLE)?;
        away_and_back(nodes, load, killed)?;
        nodes.sleep(SETTLE)?;
        load.mark(format!("freeze {}", node_name(frozen)));
        nodes.cluster.pause(frozen);
        nodes.sleep(AWAY)?;
        load.mark("thaw");
        nodes.cluster.resume(frozen);
        await_catch_up(nodes, load, frozen)?;
        nodes.sleep(SETTLE)
    })?;
    stage.results.budget(&report);
    Ok(())
}

/// The follower keeps its clients, who should not notice either.
pub(super) fn slow_disk(stage: &mut Stage) -> Result<()> {
    let (length, parent) = (stage.length(), stage.args.cgroup.as_deref());
    let slow = Cgroup::limiting_writes(parent, &stage.args.data_dir, SLOW_DISK_WRITES_A_SECOND)?;
    let report = play(stage, "", |nodes, load| {
        nodes.sleep(SETTLE)?;
        let [_, follower, ..] = nodes.leader_first()?;
        load.mark(format!("{}'s disk slows", node_name(follower)));
        slow.admit(nodes.pid(follower)?)?;
        nodes.sleep(length)
    })?;
    stage.results.budget(&report);
    Ok(())
}

pub(super) fn rolling_restart(stage: &mut Stage) -> Result<()> {
    let report = play(stage, READ_ALL, |nodes, load| {
        for node in nodes.leader_first()? {
            nodes.sleep(SETTLE)?;
            load.mark(format!("stop {}", node_name(node)));
            let exit = nodes.cluster.terminate(node, SOON);
            ensure!(exit.is_some_and(|it| it.success()), "SIGTERM ended a node with {exit:?}");
            start(nodes, load, node)?;
            await_catch_up(nodes, load, node)?;
        }
        nodes.sleep(SETTLE)
    })?;
    stage.results.note("writes refused", report.writes.refused as f64);
    stage.results.note("writes left unknown", report.writes.unknown as f64);
    stage.results.at_most("longest pause in writes, ms", report.longest_gap_ms, 300.0);
    Ok(())
}

pub(super) fn restart_all(stage: &mut Stage) -> Result<()> {
    let (length, mut unsnapshotted, mut serving_s) = (stage.length(), 0, 0.0);
    play(stage, READ_ALL, |nodes, load| {
        nodes.sleep(length)?;
        let (_, leader) = nodes.leader_now().context("there is no leader")?;
        unsnapshotted = leader.written_index - leader.state_flushed_index;
        load.mark("kill all");
        (0..NODES).for_each(|node| nodes.cluster.signal(node, Signal::KILL));
        (0..NODES).for_each(|node| nodes.cluster.kill(node));
        let started = load.elapsed();
        load.mark("start all");
        nodes.cluster.start_all()?;
        nodes.wait_serving(0)?;
        serving_s = load.elapsed().saturating_sub(started).as_secs_f64();
        nodes.sleep(2 * SETTLE)
    })?;
    stage.results.note("entries to replay", unsnapshotted as f64);
    stage.results.at_most("serving again after, s", serving_s, 5.0);
    Ok(())
}

pub(super) fn catch_up(stage: &mut Stage) -> Result<()> {
    stage.floor()?;
    for (label, pacing) in [("paced", ""), ("unpaced", "--background-rate 0")] {
        let mut nodes =
            stage.running_cluster(&format!("{} {pacing}", stage.retaining(RETAIN_S)))?;
        let (mut by_log_s, mut by_snapshot_s) = (0.0, 0.0);
        let report = stage.measure(&mut nodes, label, &stage.bounded_keys(), |nodes, load| {
            nodes.sleep(SETTLE)?;
            let [_, away, wiped, ..] = nodes.leader_first()?;
            by_log_s = away_and_back(nodes, load, away)?;
            nodes.sleep(SETTLE)?;

            kill(nodes, load, away);
            let (_, leader) = nodes.wait_for("a leader", SOON, Nodes::leader_now)?;
            nodes.wait_trimmed_past(leader.written_index + 1)?;
            kill(nodes, load, wiped);
            // Moved aside, because deleting gigabytes would burden the disk that the others share.
            let data_dir = &nodes.cluster.nodes()[wiped].data_dir;
            std::fs::rename(data_dir, data_dir.with_extension("old"))?;
            start(nodes, load, away)?;
            start(nodes, load, wiped)?;
            by_snapshot_s =
                await_catch_up(nodes, load, away)? + await_catch_up(nodes, load, wiped)?;
            nodes.sleep(SETTLE)
        })?;
        stage.results.note("catch-up by log, s", by_log_s);
        stage.results.note("both caught up by snapshot, s", by_snapshot_s);
        if pacing.is_empty() {
            stage.results.budget(&report);
        } else {
            stage.results.note("worst second's p99, ms", report.worst_second_p99_ms);
        }
    }
    Ok(())
}
