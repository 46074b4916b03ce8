//! Scenarios in which nodes are restarted or replaced at peak load, and keep their share of the clients.
//!
//! The scripts go by a node's own word that it is ready, as an operator does.

use std::time::Duration;

use anyhow::{Result, ensure};
use tidemark_bench::{Load, Report};
use tidemark_cluster::node_name;

use super::harness::Harness;
use super::loss::{AWAY, EVENT_SPACING, READ_ALL, kill, measure_script, start};
use super::nodes::{LONG_WAIT, Nodes, SHORT_WAIT};

/// How long a node is down in a rolling restart.
const DOWN: Duration = Duration::from_secs(2);
/// How long two followers have been back when the other two die.
const BACK: Duration = Duration::from_secs(1);
/// How long the load fills the state before a disk is replaced.
const FILL: Duration = Duration::from_secs(10);
const PAUSE_MS_MAX: f64 = 100.0;

fn stop(nodes: &mut Nodes, load: &Load, node: usize) -> Result<()> {
    load.annotate(format!("stop {}", node_name(node)));
    let exit = nodes.cluster.terminate(node, SHORT_WAIT);
    ensure!(exit.is_some_and(|it| it.success()), "SIGTERM ended a node with {exit:?}");
    Ok(())
}

/// Starts a node, and returns the seconds until it is ready.
fn start_until_ready(nodes: &mut Nodes, load: &Load, node: usize) -> Result<f64> {
    start(nodes, load, node)?;
    let is_ready = |nodes: &Nodes| nodes.status(node).is_some_and(|it| it.ready);
    let seconds = nodes.wait_until("a node to be ready", LONG_WAIT, is_ready)?;
    load.annotate(format!("{} ready", node_name(node)));
    Ok(seconds)
}

fn failed_requests(report: &Report) -> f64 {
    [report.writes, report.reads].iter().map(|it| (it.offered - it.answered) as f64).sum()
}

fn expect_unnoticed(harness: &mut Harness, report: &Report) {
    harness.results.at_most("failed requests", failed_requests(report), 0.0);
    harness.results.at_most("longest pause in writes, ms", report.longest_gap_ms, PAUSE_MS_MAX);
}

pub(super) fn rolling_restart(harness: &mut Harness) -> Result<()> {
    let mut ready_s: f64 = 0.0;
    let report = measure_script(harness, READ_ALL, |nodes, load| {
        nodes.sleep(EVENT_SPACING)?;
        for node in nodes.leader_first()? {
            stop(nodes, load, node)?;
            nodes.sleep(DOWN)?;
            ready_s = ready_s.max(start_until_ready(nodes, load, node)?);
        }
        nodes.sleep(EVENT_SPACING)
    })?;
    harness.results.note("longest wait until a node was ready, s", ready_s);
    expect_unnoticed(harness, &report);
    Ok(())
}

/// Nothing can commit until the two that were away have what they missed, so some pause is certain.
pub(super) fn lagging_quorum(harness: &mut Harness) -> Result<()> {
    let report = measure_script(harness, READ_ALL, |nodes, load| {
        nodes.sleep(EVENT_SPACING)?;
        let [leader, followers @ ..] = nodes.leader_first()?;
        let (away, dying) = followers.split_at(2);
        away.iter().try_for_each(|node| stop(nodes, load, *node))?;
        nodes.sleep(AWAY)?;
        away.iter().try_for_each(|node| start(nodes, load, *node))?;
        nodes.sleep(BACK)?;
        for node in dying {
            kill(nodes, load, *node);
        }
        nodes.wait_serving(leader)?;
        nodes.sleep(EVENT_SPACING)
    })?;
    harness.results.note("failed requests", failed_requests(&report));
    // The target for catching up is a quarter of the time away.
    let pause_ms_max = AWAY.as_secs_f64() * 250.0;
    harness.results.at_most("longest pause in writes, ms", report.longest_gap_ms, pause_ms_max);
    Ok(())
}

pub(super) fn replaced_disk(harness: &mut Harness) -> Result<()> {
    harness.floor()?;
    // The log is short, so that the new disk needs the state, as it would in a ledger of any age.
    let mut nodes = harness.running_cluster(&harness.retaining(FILL.as_secs_f64() / 2.0))?;
    let (flags, mut ready_s) = (format!("{} {READ_ALL}", harness.bounded_keys()), 0.0);
    let report = harness.measure(&mut nodes, "load", &flags, |nodes, load| {
        nodes.sleep(FILL)?;
        nodes.wait_trimmed_past(1)?;
        let [_, replaced, ..] = nodes.leader_first()?;
        stop(nodes, load, replaced)?;
        // Deleting the directory would burden the disk that the others share.
        let data_dir = &nodes.cluster.nodes()[replaced].data_dir;
        std::fs::rename(data_dir, data_dir.with_extension("old"))?;
        ready_s = start_until_ready(nodes, load, replaced)?;
        nodes.sleep(EVENT_SPACING)
    })?;
    harness.results.note("the new disk was ready after, s", ready_s);
    expect_unnoticed(harness, &report);
    Ok(())
}
