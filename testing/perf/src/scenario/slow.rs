//! Scenarios in which one node becomes slow without failing.
//!
//! Each handicap gets a fresh cluster. The clients keep off the handicapped node, since its own
//! clients suffer whatever the cluster does.

use std::time::Duration;

use anyhow::{Context, Result};
use clap::ValueEnum;
use tidemark_bench::{Load, Point, Report};
use tidemark_cluster::network::{BitRate, LinkConditions};
use tidemark_cluster::node_name;
use tidemark_harness::cgroup::Cgroup;

use super::harness::Harness;
use super::loss::avoiding;
use super::nodes::Nodes;
use super::usage::Totals;

const RETAIN_S: f64 = 20.0;
/// The load runs this long before the handicap, to show what latency is normal.
const BASELINE: Duration = Duration::from_secs(3);
const REPLACED_WITHIN_S: f64 = 4.0;
/// A shorter run could end with the slow leader still in place, and yet within the target.
const LENGTH_MIN: Duration = Duration::from_secs(5);
const ADDED_DELAY: Duration = Duration::from_millis(20);
const NARROW_RATE: BitRate = BitRate::megabits(300.0);
const LOSS_PROBABILITY: f64 = 0.01;
/// Linux's shortest retransmission timeout.
const STALL_AFTER_LOSS: Duration = Duration::from_millis(200);
/// A node that is short of CPU gets this share of what it used before.
const CPU_SHARE: f64 = 0.4;

/// A way in which a node can be slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(super) enum Handicap {
    /// 20 ms are added to all that the node sends.
    Delay,
    /// The node can send only 300 Mbit/s. A follower can also receive only that much.
    Bandwidth,
    /// 1% of the packets to and from the node are lost, and each stalls its connection for 200 ms.
    Loss,
    /// The node's full-sized packets are dropped, and its small ones arrive.
    LargePackets,
    /// The node gets 40% of the CPU time that it was using.
    Cpu,
    /// The node's process is stopped.
    Freeze,
}

impl Handicap {
    fn name(self) -> String {
        self.to_possible_value().expect("no variant is hidden").get_name().to_owned()
    }
}

/// One node of a cluster, and what is to be done to it.
struct Victim {
    node: usize,
    handicap: Handicap,
    /// It can only be removed after the node has ended.
    cgroup: Option<Cgroup>,
}

impl Victim {
    /// Lets the baseline pass, and then imposes the handicap.
    fn impose(&mut self, nodes: &mut Nodes, load: &Load, args: &super::Args) -> Result<()> {
        let (node, pid) = (self.node, nodes.pid(self.node)?);
        let cpu_s = || Totals::of(pid).map(|it| it.cpu_s).context("the node is gone");
        let cpu_s_before = cpu_s()?;
        nodes.sleep(BASELINE)?;
        let cores = (cpu_s()? - cpu_s_before) / BASELINE.as_secs_f64();

        load.annotate(format!("{} of {}", self.handicap.name(), node_name(node)));
        let network = nodes.network.as_ref().context("the network is not emulated")?;
        match self.handicap {
            Handicap::Delay => network.change_links_from(node, |link| link.delay += ADDED_DELAY),
            Handicap::Bandwidth => {
                network.set_outgoing_rate(node, Some(NARROW_RATE));
                network.change_links_to(node, |link| link.rate = Some(NARROW_RATE));
            }
            Handicap::Loss => {
                let lose = |link: &mut LinkConditions| {
                    link.loss_probability = LOSS_PROBABILITY;
                    link.stall_after_loss = STALL_AFTER_LOSS;
                };
                network.change_links_from(node, lose);
                network.change_links_to(node, lose);
            }
            Handicap::LargePackets => {
                network.change_links_from(node, |link| link.drops_large_packets = true);
            }
            Handicap::Cpu => {
                let cgroup = Cgroup::limiting_cpu(args.cgroup.as_deref(), CPU_SHARE * cores)?;
                self.cgroup.insert(cgroup).admit(pid)?;
            }
            Handicap::Freeze => drop(nodes.cluster.pause(node)),
        }
        Ok(())
    }
}

/// What a run with one handicap showed.
struct Run {
    report: Report,
    /// How long the handicapped node went on leading. It is the whole run if it never stopped.
    led_for_s: f64,
}

/// Handicaps the node at this place in the order that begins with the leader.
fn run(harness: &mut Harness, handicap: Handicap, place: usize) -> Result<Run> {
    harness.needs_network = true;
    // Declared before the nodes, so that it is dropped after them.
    let mut victim = Victim { node: 0, handicap, cgroup: None };
    let mut nodes = harness.running_cluster(&harness.retaining(RETAIN_S))?;
    victim.node = nodes.leader_first()?[place];
    let flags = format!("{} {}", harness.bounded_keys(), avoiding(&nodes, victim.node));
    let (args, end, mut led_for_s) =
        (harness.args.clone(), BASELINE + harness.length().max(LENGTH_MIN), 0.0);
    let report = harness.measure(&mut nodes, &handicap.name(), &flags, |nodes, load| {
        victim.impose(nodes, load, &args)?;
        led_for_s = nodes.wait_until("another leader", Duration::MAX, |nodes| {
            load.elapsed() > end || nodes.leader_now().is_some_and(|(it, _)| it != victim.node)
        })?;
        nodes.sleep(end.saturating_sub(load.elapsed()))
    })?;
    Ok(Run { report, led_for_s })
}

fn chosen(harness: &Harness, usual: &[Handicap]) -> Vec<Handicap> {
    if harness.args.handicaps.is_empty() { usual.to_vec() } else { harness.args.handicaps.clone() }
}

pub(super) fn slow_leader(harness: &mut Harness) -> Result<()> {
    use Handicap::{Bandwidth, Cpu, Delay, LargePackets};
    harness.floor()?;
    for handicap in chosen(harness, &[Delay, Bandwidth, LargePackets, Cpu]) {
        let Run { report, led_for_s } = run(harness, handicap, 0)?;
        let (writes, imposed_s) = (report.writes, report.events[0].at_s);
        let results = &mut harness.results;
        results.at_most("another node leads after, s", led_for_s, REPLACED_WITHIN_S);
        let slow_for_s = slow_until_s(&report.timeline, imposed_s) - imposed_s;
        results.at_most("latency is back after, s", slow_for_s, REPLACED_WITHIN_S);
        results.at_most("failed writes", (writes.offered - writes.answered) as f64, 0.0);
        results.at_most("elections", report.elections() as f64, 1.0);
    }
    Ok(())
}

pub(super) fn slow_follower(harness: &mut Harness) -> Result<()> {
    use Handicap::{Bandwidth, Cpu, Delay, Freeze, Loss};
    harness.floor()?;
    for handicap in chosen(harness, &[Delay, Bandwidth, Loss, Cpu, Freeze]) {
        let Run { report, .. } = run(harness, handicap, 1)?;
        let (writes, results) = (report.writes, &mut harness.results);
        let (before, after) = split_at(&report.timeline, report.events[0].at_s);
        let p99 = |points| median(points, |point| point.writes.p99_ms);
        results.at_most("typical p99 over that before", p99(after) / p99(before), 1.25);
        results.at_most("failed writes", (writes.offered - writes.answered) as f64, 0.0);
        results.budget(&report);
    }
    Ok(())
}

fn split_at(timeline: &[Point], at_s: f64) -> (&[Point], &[Point]) {
    timeline.split_at(timeline.partition_point(|point| point.at_s < at_s))
}

fn median(points: &[Point], figure: fn(&Point) -> f64) -> f64 {
    let mut values: Vec<_> = points.iter().map(figure).collect();
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied().unwrap_or(f64::NAN)
}

/// The time from which the median latency is back within twice what it was before `imposed_s`.
/// A single slow point does not count, since any run has some.
fn slow_until_s(timeline: &[Point], imposed_s: f64) -> f64 {
    let (before, after) = split_at(timeline, imposed_s);
    let limit_ms = 2.0 * median(before, |point| point.writes.p50_ms);
    let is_slow = |points: &&[Point]| points.iter().all(|point| point.writes.p50_ms > limit_ms);
    after.windows(2).rfind(is_slow).map_or(imposed_s, |points| points[1].at_s)
}
