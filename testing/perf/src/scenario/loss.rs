//! Scenarios in which nodes fail and return at peak load.
//!
//! Requests that are on a node when it dies fail, whatever the cluster does, and count as misses. A
//! frozen node holds a fifth of all requests until they time out. So where only the cluster's
//! reaction is of interest, the load avoids the node that will be frozen.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use tidemark_bench::{Load, Plan, Report};
use tidemark_cluster::node_name;
use tidemark_harness::cgroup::Cgroup;

use super::harness::Harness;
use super::nodes::{NODES, Nodes, SHORT_WAIT};

/// The time between one event and the next.
pub(super) const EVENT_SPACING: Duration = Duration::from_secs(3);
/// A follower that is away for this long finds its entries still in the log.
pub(super) const AWAY: Duration = Duration::from_secs(10);
pub(crate) const FOR_EACH_SECOND_AWAY: &str = "catch-up for each second away, s";
const RETAIN_S: f64 = 20.0;
const SLOW_DISK_IOPS: u64 = 50;
/// With this flag every key is read back, which is worth the time after a crash.
pub(super) const READ_ALL: &str = "--read-back 100000000";

pub(super) fn kill(nodes: &mut Nodes, load: &Load, node: usize) {
    load.annotate(format!("kill {}", node_name(node)));
    nodes.cluster.kill(node);
}

pub(super) fn start(nodes: &mut Nodes, load: &Load, node: usize) -> Result<()> {
    load.annotate(format!("start {}", node_name(node)));
    nodes.cluster.start(node)
}

/// Waits until a node has caught up, and returns the seconds that it took.
pub(super) fn await_catch_up(nodes: &mut Nodes, load: &Load, node: usize) -> Result<f64> {
    let seconds = nodes.wait_caught_up(node)?;
    load.annotate(format!("{} caught up", node_name(node)));
    Ok(seconds)
}

fn away_and_back(nodes: &mut Nodes, load: &Load, node: usize) -> Result<f64> {
    kill(nodes, load, node);
    nodes.sleep(AWAY)?;
    start(nodes, load, node)?;
    await_catch_up(nodes, load, node)
}

/// Returns the flag for a load that avoids one node.
pub(super) fn avoiding(nodes: &Nodes, node: usize) -> String {
    let mut endpoints = nodes.cluster.endpoints();
    endpoints.remove(node);
    format!("--endpoints {}", endpoints.join(","))
}

/// Measures the floor, and then runs the script on a fresh cluster under load.
pub(super) fn measure_script(
    harness: &mut Harness,
    flags: &str,
    script: impl FnOnce(&mut Nodes, &Load) -> Result<()>,
) -> Result<Report> {
    harness.floor()?;
    let mut nodes = harness.running_cluster(&harness.retaining(RETAIN_S))?;
    harness.measure(&mut nodes, "load", &format!("{} {flags}", harness.bounded_keys()), script)
}

pub(super) fn main_job(harness: &mut Harness) -> Result<()> {
    let (length, mut catch_up_s) = (harness.length(), 0.0);
    let report = measure_script(harness, "", |nodes, load| {
        nodes.wait_trimmed_past(1)?;
        load.annotate("trimming begins");
        nodes.sleep(EVENT_SPACING)?;
        let [_, follower, ..] = nodes.leader_first()?;
        catch_up_s = away_and_back(nodes, load, follower)?;
        nodes.sleep(length.saturating_sub(load.elapsed()).max(EVENT_SPACING))
    })?;
    harness.results.note("catch-up after 10 s away, s", catch_up_s);
    harness.results.note(FOR_EACH_SECOND_AWAY, catch_up_s / AWAY.as_secs_f64());
    let over_floor = report.writes.latency.p99_ms / harness.results.floors[0].p99_ms;
    harness.results.note("p99 over the floor's", over_floor);
    harness.results.budget(&report);
    Ok(())
}

pub(super) fn leader_kill(harness: &mut Harness) -> Result<()> {
    let report = measure_script(harness, READ_ALL, |nodes, load| {
        for _ in 0..3 {
            nodes.sleep(EVENT_SPACING)?;
            let [leader, ..] = nodes.leader_first()?;
            kill(nodes, load, leader);
            nodes.sleep(EVENT_SPACING)?;
            start(nodes, load, leader)?;
            await_catch_up(nodes, load, leader)?;
        }
        nodes.sleep(EVENT_SPACING)
    })?;
    harness.results.at_most("longest pause in writes, ms", report.longest_gap_ms, 50.0);
    Ok(())
}

pub(super) fn leader_silent(harness: &mut Harness) -> Result<()> {
    let report = measure_script(harness, READ_ALL, |nodes, load| {
        for _ in 0..3 {
            nodes.sleep(EVENT_SPACING)?;
            let [leader, ..] = nodes.leader_first()?;
            load.annotate(format!("freeze {}", node_name(leader)));
            nodes.cluster.pause(leader);
            nodes.sleep(EVENT_SPACING)?;
            load.annotate("thaw");
            nodes.cluster.resume(leader);
            await_catch_up(nodes, load, leader)?;
        }
        nodes.sleep(EVENT_SPACING)
    })?;
    harness.results.at_most("longest pause in writes, ms", report.longest_gap_ms, 350.0);
    Ok(())
}

/// Loses the leader in the middle of a measurement, by a kill and then, in a fresh cluster, by
/// silence.
///
/// The measured load goes to the four other nodes, at the whole rate, as it would once the
/// leader's clients had moved there. A second load adds a fifth of that rate at the leader, and
/// ends with it. Its failures are the writes that were on the leader when it was lost.
pub(super) fn leader_loss(harness: &mut Harness) -> Result<()> {
    harness.floor()?;
    let half = harness.length() / 2;
    for (label, signal, pause_ms) in
        [("kill", Signal::KILL, 30.0), ("silence", Signal::STOP, 350.0)]
    {
        let mut nodes = harness.running_cluster(&harness.retaining(RETAIN_S))?;
        let [leader, ..] = nodes.leader_first()?;
        let own_plan = Plan::from_flags(&format!(
            "--endpoints {} --rate {} --connections 20 --seconds 3600 --read-back 0",
            nodes.cluster.endpoints()[leader],
            harness.rate.div_ceil(NODES as u64)
        ))?;
        let own_load = Load::start(&own_plan)?;
        let flags = format!("{} {}", harness.bounded_keys(), avoiding(&nodes, leader));
        let others = harness.measure(&mut nodes, label, &flags, |nodes, load| {
            nodes.sleep(half)?;
            ensure!(nodes.leader_first()?[0] == leader, "the leader changed without a fault");
            load.annotate(format!("{label} of {}", node_name(leader)));
            nodes.cluster.signal(leader, signal);
            own_load.stop();
            if signal == Signal::KILL {
                // This reaps the process, so that its end is not taken for a crash.
                nodes.cluster.kill(leader);
            }
            nodes.sleep(half)
        })?;
        let own = own_load.finish()?;
        own.ensure_correct()?;

        let failed = |report: &Report| (report.writes.offered - report.writes.answered) as f64;
        let results = &mut harness.results;
        results.at_most("longest pause at the other nodes, ms", others.longest_gap_ms, pause_ms);
        results.at_most("failed writes at the other nodes", failed(&others), 0.0);
        results.note("failed writes at the leader", failed(&own));
    }
    Ok(())
}

pub(super) fn follower_loss(harness: &mut Harness) -> Result<()> {
    harness.floor()?;
    let mut nodes = harness.running_cluster(&harness.retaining(RETAIN_S))?;
    let [_, killed, frozen, ..] = nodes.leader_first()?;
    let flags = format!("{} {}", harness.bounded_keys(), avoiding(&nodes, frozen));
    let report = harness.measure(&mut nodes, "load", &flags, |nodes, load| {
        nodes.sleep(EVENT_SPACING)?;
        away_and_back(nodes, load, killed)?;
        nodes.sleep(EVENT_SPACING)?;
        load.annotate(format!("freeze {}", node_name(frozen)));
        nodes.cluster.pause(frozen);
        nodes.sleep(AWAY)?;
        load.annotate("thaw");
        nodes.cluster.resume(frozen);
        await_catch_up(nodes, load, frozen)?;
        nodes.sleep(EVENT_SPACING)
    })?;
    harness.results.budget(&report);
    Ok(())
}

/// The follower with the slow disk keeps its clients, who should not notice either.
pub(super) fn slow_disk(harness: &mut Harness) -> Result<()> {
    harness.require_shared_disk()?;
    let (length, parent) = (harness.length(), harness.args.cgroup.as_deref());
    let slow = Cgroup::limiting_writes(parent, &harness.args.data_dir, SLOW_DISK_IOPS)?;
    let report = measure_script(harness, "", |nodes, load| {
        nodes.sleep(EVENT_SPACING)?;
        let [_, follower, ..] = nodes.leader_first()?;
        load.annotate(format!("{}'s disk slows", node_name(follower)));
        slow.admit(nodes.pid(follower)?)?;
        nodes.sleep(length)
    })?;
    harness.results.budget(&report);
    Ok(())
}

pub(super) fn restart_all(harness: &mut Harness) -> Result<()> {
    let (length, mut unsnapshotted, mut serving_s) = (harness.length(), 0, 0.0);
    measure_script(harness, READ_ALL, |nodes, load| {
        nodes.sleep(length)?;
        let (_, leader) = nodes.leader_now().context("there is no leader")?;
        unsnapshotted = leader.written_index - leader.state_flushed_index;
        load.annotate("kill all");
        (0..NODES).for_each(|node| nodes.cluster.signal(node, Signal::KILL));
        (0..NODES).for_each(|node| nodes.cluster.kill(node));
        let started = load.elapsed();
        load.annotate("start all");
        nodes.cluster.start_all()?;
        nodes.wait_serving(0)?;
        serving_s = load.elapsed().saturating_sub(started).as_secs_f64();
        nodes.sleep(2 * EVENT_SPACING)
    })?;
    harness.results.note("entries to replay", unsnapshotted as f64);
    harness.results.at_most("serving again after, s", serving_s, 5.0);
    Ok(())
}

/// The follower has no clients, so the latencies show what its return costs the others.
pub(super) fn away(harness: &mut Harness) -> Result<()> {
    harness.floor()?;
    let mut nodes = harness.running_cluster(&harness.retaining(RETAIN_S))?;
    let [_, follower, ..] = nodes.leader_first()?;
    let flags = format!("{} {}", harness.bounded_keys(), avoiding(&nodes, follower));
    let (away, mut catch_up_s) = (harness.length().min(AWAY), 0.0);
    let report = harness.measure(&mut nodes, "load", &flags, |nodes, load| {
        nodes.sleep(EVENT_SPACING)?;
        kill(nodes, load, follower);
        nodes.sleep(away)?;
        start(nodes, load, follower)?;
        catch_up_s = await_catch_up(nodes, load, follower)?;
        Ok(())
    })?;
    harness.results.at_most(FOR_EACH_SECOND_AWAY, catch_up_s / away.as_secs_f64(), 0.25);
    harness.results.budget(&report);
    Ok(())
}

pub(super) fn catch_up(harness: &mut Harness) -> Result<()> {
    harness.floor()?;
    for (label, throttling) in [("throttled", ""), ("unthrottled", "--background-rate 0")] {
        let mut nodes =
            harness.running_cluster(&format!("{} {throttling}", harness.retaining(RETAIN_S)))?;
        let (mut by_log_s, mut by_snapshot_s) = (0.0, 0.0);
        let report =
            harness.measure(&mut nodes, label, &harness.bounded_keys(), |nodes, load| {
                nodes.sleep(EVENT_SPACING)?;
                let [_, away, wiped, ..] = nodes.leader_first()?;
                by_log_s = away_and_back(nodes, load, away)?;
                nodes.sleep(EVENT_SPACING)?;

                kill(nodes, load, away);
                let (_, leader) = nodes.wait_for("a leader", SHORT_WAIT, Nodes::leader_now)?;
                nodes.wait_trimmed_past(leader.written_index + 1)?;
                kill(nodes, load, wiped);
                // The directory is moved aside, because deleting gigabytes would burden the disk
                // that the others share.
                let data_dir = &nodes.cluster.nodes()[wiped].data_dir;
                std::fs::rename(data_dir, data_dir.with_extension("old"))?;
                start(nodes, load, away)?;
                start(nodes, load, wiped)?;
                by_snapshot_s =
                    await_catch_up(nodes, load, away)? + await_catch_up(nodes, load, wiped)?;
                nodes.sleep(EVENT_SPACING)
            })?;
        harness.results.note("catch-up by log, s", by_log_s);
        harness.results.note("both caught up by snapshot, s", by_snapshot_s);
        if throttling.is_empty() {
            harness.results.budget(&report);
        } else {
            harness.results.note("worst second's p99, ms", report.worst_second_p99_ms);
        }
    }
    Ok(())
}
