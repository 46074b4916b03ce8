//! Scenarios in which only the traffic changes.

use std::time::Duration;

use anyhow::{Context, Result};
use tidemark_bench::{Report, Workload};
use tidemark_harness::certificates;

use super::harness::Harness;
use super::nodes::{NODES, Nodes};
use super::usage::Totals;

/// The seconds of log to retain. This is short enough that trimming goes on through most of a
/// measurement.
const RETAIN_S: f64 = 5.0;
const CAPACITY_STEP: f64 = 1.25;
const CAPACITY_STEP_LENGTH: Duration = Duration::from_secs(4);
/// The search for the highest rate inside the budget covers rates up to this many times its
/// first, and down to that fraction of it.
const SEARCH_FACTOR: f64 = 4.0;
/// Five halvings leave bounds that are 9% apart.
const SEARCH_STEPS: usize = 5;

const UNTUNED: [(&str, &str); 15] = [
    ("bursts", "--burst 3"),
    ("surge", "--burst 3 --burst-ms 2000 --burst-period-ms 5000"),
    ("five reads", "--reads 5"),
    ("short scans", "--reads 4 --scans 1"),
    ("skewed keys", "--zipf 1.5"),
    ("one key", "--mix hot --hot-keys 1"),
    ("lost claims", "--mix claims --contention 0.95"),
    ("sales", "--mix sales"),
    ("read-heavy", "--reads 3 --scans 0.25"),
    ("contended", "--contention 0.9"),
    ("big ahead of small", "--big 0.01"),
    ("many big", "--big 0.05"),
    ("multi-key", "--txn-keys 4"),
    ("4 connections", "--connections 4"),
    ("2000 connections", "--connections 2000"),
];

/// Makes one measurement on a fresh cluster.
fn fresh(harness: &mut Harness, label: &str, flags: &str) -> Result<Report> {
    let flags = format!("{} {flags}", harness.bounded_keys());
    if harness.args.postgres.is_some() {
        return harness.measure_postgres(label, &flags);
    }
    let mut nodes = harness.running_cluster(&harness.retaining(RETAIN_S))?;
    harness.measure_without_faults(&mut nodes, label, &flags)
}

pub(super) fn harbor(harness: &mut Harness) -> Result<()> {
    let floor = harness.floor()?;
    let report = fresh(harness, "steady", "")?;
    harness.results.budget(&report);
    harness.results.at_most(
        "p99 over the floor's",
        report.writes.latency.p99_ms / floor.p99_ms,
        2.5,
    );
    Ok(())
}

pub(super) fn small(harness: &mut Harness) -> Result<()> {
    harness.workload = Workload::Small;
    harness.rate = harness.args.rate.unwrap_or(150_000);
    harness.floor()?;
    let report = fresh(harness, "steady", "")?;
    harness.results.budget(&report);
    Ok(())
}

/// Finds the highest rate of small writes that keeps the budget, by bisection on a logarithmic
/// scale. A late sender only adds to the latencies, so it can make the result too low, but never
/// too high. The result is zero if no rate that was tried kept the budget.
pub(super) fn small_rate(harness: &mut Harness) -> Result<()> {
    harness.workload = Workload::Small;
    harness.rate = harness.args.rate.unwrap_or(100_000);
    harness.floor()?;
    let first = harness.rate as f64;
    let (mut low, mut high) = (first / SEARCH_FACTOR, first * SEARCH_FACTOR);
    let mut highest_kept = 0;
    for _ in 0..SEARCH_STEPS {
        let rate = (low * high).sqrt();
        harness.rate = rate as u64;
        let report = fresh(harness, &format!("{} offered", harness.rate), "")?;
        if report.budget().iter().all(|check| check.value <= check.limit) {
            low = rate;
            highest_kept = harness.rate;
        } else {
            high = rate;
        }
    }
    harness.results.note("highest rate inside the budget, writes/s", highest_kept as f64);
    Ok(())
}

pub(super) fn quiet(harness: &mut Harness) -> Result<()> {
    harness.rate = 100;
    let floor = harness.floor()?;
    let mut nodes = harness.running_cluster(&harness.retaining(RETAIN_S))?;
    let report = harness.measure_without_faults(&mut nodes, "steady", &harness.bounded_keys())?;
    harness.results.at_most(
        "p50 over the floor's",
        report.writes.latency.p50_ms / floor.p50_ms,
        1.5,
    );
    let idle_cores = busiest_node_cores(&mut nodes, harness.length())?;
    harness.results.at_most("busiest idle node, % of a core", 100.0 * idle_cores, 1.0);
    Ok(())
}

/// Waits for `length`, and returns the cores that the busiest node used meanwhile.
fn busiest_node_cores(nodes: &mut Nodes, length: Duration) -> Result<f64> {
    let cpu_seconds = |nodes: &Nodes| -> Result<Vec<f64>> {
        let of = |node| Ok(Totals::of(nodes.pid(node)?).context("a node has ended")?.cpu_s);
        (0..NODES).map(of).collect()
    };
    let before = cpu_seconds(nodes)?;
    nodes.sleep(length)?;
    let used = cpu_seconds(nodes)?.into_iter().zip(before).map(|(after, before)| after - before);
    Ok(used.fold(0.0, f64::max) / length.as_secs_f64())
}

pub(super) fn untuned(harness: &mut Harness) -> Result<()> {
    harness.floor()?;
    for (label, flags) in UNTUNED {
        if harness.selects(label) {
            let report = fresh(harness, label, flags)?;
            harness.results.budget(&report);
        }
    }
    Ok(())
}

/// Finds the capacity, and then offers three times as much. The capacity is the highest throughput while
/// the rate is raised in steps, until 5% of the offered writes are not served.
pub(super) fn overload(harness: &mut Harness) -> Result<()> {
    harness.floor()?;
    let (retention, keys) = (harness.retaining(RETAIN_S), harness.bounded_keys());
    let mut capacity = 0.0_f64;
    loop {
        let mut nodes = harness.running_cluster(&retention)?;
        let label = format!("{} offered", harness.rate);
        let step =
            harness.measure(&mut nodes, &label, &keys, |it, _| it.sleep(CAPACITY_STEP_LENGTH))?;
        capacity = capacity.max(step.writes.per_second);
        if step.writes.per_second < 0.95 * harness.rate as f64 {
            break;
        }
        harness.rate = (harness.rate as f64 * CAPACITY_STEP) as u64;
    }

    harness.rate = 3 * capacity as u64;
    let mut nodes = harness.running_cluster(&retention)?;
    let report = harness.measure_without_faults(&mut nodes, "three times the capacity", &keys)?;
    let (writes, results) = (report.writes, &mut harness.results);
    results.note("capacity, writes/s", capacity);
    results.note("p99 of admitted writes, ms", writes.answered_latency.p99_ms);
    results.note("p99 of refusals, ms", writes.failed_latency.p99_ms);
    results.at_most("throughput lost, %", 100.0 * (1.0 - writes.per_second / capacity), 10.0);
    results.at_most("writes left unknown", writes.unknown as f64, 0.0);
    results.at_most("elections", report.elections() as f64, 0.0);
    // Beyond this, the sender was the bottleneck and the figures above are its own.
    results.at_most("sender's lateness p99, ms", report.lateness.p99_ms, 20.0);

    // A node refuses nothing for the first 0.2 s of a surge, which the figures above include.
    drop(nodes);
    let mut nodes = harness.running_cluster(&retention)?;
    let flags = format!("{keys} --warm-up 1");
    let report = harness.measure_without_faults(&mut nodes, "the same, after 1 s of it", &flags)?;
    let admitted_p99 = report.writes.answered_latency.p99_ms;
    harness.results.at_most("p99 of admitted writes after 1 s, ms", admitted_p99, 50.0);
    Ok(())
}

pub(super) fn tls(harness: &mut Harness) -> Result<()> {
    harness.floor()?;
    for round in 1..=harness.args.rounds {
        let plain = fresh(harness, &format!("plain {round}"), "")?;
        let mut nodes = harness.cluster("")?;
        let (serve, load) = certificates::issue(&nodes.cluster.spec().dir, nodes.cluster.nodes())?;
        let arguments = harness.arguments(&format!("{} {serve}", harness.retaining(RETAIN_S)));
        (0..NODES).try_for_each(|node| nodes.cluster.start_with(node, &arguments))?;
        nodes.cluster.bootstrap(&load)?;
        nodes.wait_all_ready()?;
        let flags = format!("{} {load}", harness.bounded_keys());
        let report = harness.measure_without_faults(&mut nodes, &format!("tls {round}"), &flags)?;
        let (plain, tls) = (plain.writes.latency, report.writes.latency);
        harness.results.note("p50 added by TLS, ms", tls.p50_ms - plain.p50_ms);
        harness.results.note("p99 added by TLS, ms", tls.p99_ms - plain.p99_ms);
        harness.results.budget(&report);
    }
    Ok(())
}
