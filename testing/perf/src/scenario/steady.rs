//! Scenarios in which only the traffic changes.

use std::time::Duration;

use anyhow::Result;
use tidemark_bench::{Report, Workload};

use super::nodes::NODES;
use super::stage::Stage;
use tidemark_harness::certificates;

/// Short enough that trimming goes on through most of a measurement.
const RETAIN_S: f64 = 5.0;
const CAPACITY_STEP: f64 = 1.25;
const CAPACITY_STEP_LENGTH: Duration = Duration::from_secs(4);

const UNTUNED: [(&str, &str); 6] = [
    ("bursts", "--burst 3"),
    ("read-heavy", "--reads 3 --scans 0.25"),
    ("contended", "--contention 0.9"),
    ("big ahead of small", "--big 0.01"),
    ("4 connections", "--connections 4"),
    ("2000 connections", "--connections 2000"),
];

/// One measurement on a cluster of its own.
fn fresh(stage: &mut Stage, label: &str, flags: &str) -> Result<Report> {
    let mut nodes = stage.running_cluster(&stage.retaining(RETAIN_S))?;
    stage.measure_calm(&mut nodes, label, &format!("{} {flags}", stage.bounded_keys()))
}

pub(super) fn harbor(stage: &mut Stage) -> Result<()> {
    let floor = stage.floor()?;
    let report = fresh(stage, "steady", "")?;
    stage.results.budget(&report);
    stage.results.at_most("p99 over the floor's", report.writes.latency.p99_ms / floor.p99_ms, 2.5);
    Ok(())
}

pub(super) fn small(stage: &mut Stage) -> Result<()> {
    (stage.workload, stage.rate) = (Workload::Small, stage.args.rate.unwrap_or(150_000));
    stage.floor()?;
    let report = fresh(stage, "steady", "")?;
    stage.results.budget(&report);
    Ok(())
}

pub(super) fn quiet(stage: &mut Stage) -> Result<()> {
    stage.rate = 100;
    let floor = stage.floor()?;
    let report = fresh(stage, "steady", "")?;
    stage.results.at_most("p50 over the floor's", report.writes.latency.p50_ms / floor.p50_ms, 1.5);
    Ok(())
}

pub(super) fn untuned(stage: &mut Stage) -> Result<()> {
    stage.floor()?;
    for (label, flags) in UNTUNED {
        let report = fresh(stage, label, flags)?;
        stage.results.budget(&report);
    }
    Ok(())
}

/// Capacity is the most that is served as the rate rises, until a twentieth of it is not.
pub(super) fn overload(stage: &mut Stage) -> Result<()> {
    stage.floor()?;
    let (retention, keys) = (stage.retaining(RETAIN_S), stage.bounded_keys());
    let mut capacity = 0.0_f64;
    loop {
        let mut nodes = stage.running_cluster(&retention)?;
        let label = format!("{} offered", stage.rate);
        let step =
            stage.measure(&mut nodes, &label, &keys, |it, _| it.sleep(CAPACITY_STEP_LENGTH))?;
        capacity = capacity.max(step.writes.per_second);
        if step.writes.per_second < 0.95 * stage.rate as f64 {
            break;
        }
        stage.rate = (stage.rate as f64 * CAPACITY_STEP) as u64;
    }

    stage.rate = 2 * capacity as u64;
    let mut nodes = stage.running_cluster(&retention)?;
    let report = stage.measure_calm(&mut nodes, "twice the capacity", &keys)?;
    let (writes, results) = (report.writes, &mut stage.results);
    results.note("capacity, writes/s", capacity);
    results.note("p99 of admitted writes, ms", writes.answered_latency.p99_ms);
    results.note("p99 of refusals, ms", writes.failed_latency.p99_ms);
    results.at_most("throughput lost, %", 100.0 * (1.0 - writes.per_second / capacity), 10.0);
    results.at_most("writes left unknown", writes.unknown as f64, 0.0);
    results.at_most("elections", report.elections() as f64, 0.0);
    // Beyond this, the sender was the bottleneck and the figures above are its own.
    results.at_most("sender's lateness p99, ms", report.lateness.p99_ms, 20.0);
    Ok(())
}

pub(super) fn tls(stage: &mut Stage) -> Result<()> {
    stage.floor()?;
    for round in 1..=3 {
        let plain = fresh(stage, &format!("plain {round}"), "")?;
        let mut nodes = stage.cluster("")?;
        let (serve, load) = certificates::issue(&nodes.cluster.spec().dir, nodes.cluster.nodes())?;
        let arguments = stage.arguments(&format!("{} {serve}", stage.retaining(RETAIN_S)));
        (0..NODES).try_for_each(|node| nodes.cluster.start_with(node, &arguments))?;
        nodes.cluster.bootstrap(&load)?;
        nodes.wait_all_ready()?;
        let flags = format!("{} {load}", stage.bounded_keys());
        let report = stage.measure_calm(&mut nodes, &format!("tls {round}"), &flags)?;
        let (plain, tls) = (plain.writes.latency, report.writes.latency);
        stage.results.note("p50 added by TLS, ms", tls.p50_ms - plain.p50_ms);
        stage.results.note("p99 added by TLS, ms", tls.p99_ms - plain.p99_ms);
        stage.results.budget(&report);
    }
    Ok(())
}
