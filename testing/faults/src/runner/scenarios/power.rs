//! Scenarios in which the power fails, and takes whatever was not synced.

use std::time::Duration;

use anyhow::Result;

use super::operator::{adopt_rebooted, expect_wait_for_a_fourth};
use crate::runner::harness::{ALL, Harness, MAJORITY};

/// A minority loses power. Neither mode loses anything, even if every other process is killed at
/// that moment.
pub(super) fn minority(harness: &mut Harness) -> Result<()> {
    let (victims, rest) = harness.minority();
    perhaps_slow_disks(harness, &victims)?;
    // A machine without power does not close its connections.
    if harness.rng.bool() {
        harness.separate("partition", &victims, &rest);
    }
    harness.cut_power(&victims)?;
    if harness.rng.u8(..3) == 0 {
        harness.kill(&rest)?;
        harness.start(&rest)?;
    }
    harness.expect_service()
}

/// Three or four lose power. A strict cluster waits while three nodes run, and serves with a fourth.
pub(super) fn majority(harness: &mut Harness) -> Result<()> {
    let (nodes, count) = (harness.shuffled_nodes(), harness.rng.usize(MAJORITY..=MAJORITY + 1));
    perhaps_slow_disks(harness, &nodes[..count])?;
    harness.cut_power(&nodes[..count])?;
    harness.declare_blackout();
    harness.wait(0..800)?;
    if !harness.is_strict() {
        harness.start(&nodes[2..count])?;
        return harness.wait(0..1500);
    }
    start_a_bare_majority(harness, &nodes[2..count])?;
    if harness.is_tidemark() {
        harness.start(&nodes[1..2])?;
    }
    harness.expect_service()
}

/// All lose power at once. A strict cluster serves again with any four, or any three that are
/// adopted, and has lost nothing. A relaxed one may wait for all; it must report what it
/// lost, and never reuse an index.
pub(super) fn all(harness: &mut Harness) -> Result<()> {
    perhaps_slow_disks(harness, &ALL)?;
    harness.cut_power(&ALL)?;
    harness.declare_blackout();
    harness.inspect_election_votes()?;
    let mut nodes = ALL;
    harness.rng.shuffle(&mut nodes);
    if !harness.is_strict() {
        harness.start(&nodes[..MAJORITY])?;
        return harness.wait(0..1500);
    }
    serve_after_reboot(harness, &nodes)
}

/// All are shut down before the power goes. Neither mode loses anything, and any four serve, or
/// any three that are adopted.
pub(super) fn orderly_reboot(harness: &mut Harness) -> Result<()> {
    let nodes = harness.shuffled_nodes();
    nodes.into_iter().try_for_each(|node| harness.terminate(node))?;
    harness.cut_power(&ALL)?;
    serve_after_reboot(harness, &nodes)
}

/// Only three hold the newest writes, and they lose power. One returns to the two that are behind,
/// and is adopted, so that its disk alone decides what survives.
pub(super) fn bare_majority(harness: &mut Harness) -> Result<()> {
    let nodes = harness.leader_first();
    let (holders, behind) = nodes.split_at(MAJORITY);
    harness.kill(behind)?;
    harness.expect_service()?;
    perhaps_slow_disks(harness, holders)?;
    harness.cut_power(holders)?;
    harness.declare_blackout();
    let holder = harness.pick(holders);
    let three = [holder, behind[0], behind[1]];
    if !harness.is_strict() {
        harness.start(&three)?;
        return harness.wait(1000..2000);
    }
    start_a_bare_majority(harness, &three)?;
    if harness.is_tidemark() {
        adopt_rebooted(harness, &[holder])?;
    }
    harness.expect_service()
}

/// Only three hold the newest writes, and the disk of one has answered its fsyncs without doing them.
/// They lose power, and that one returns to the two that are behind. Nothing may be lost.
pub(super) fn one_disk_lies(harness: &mut Harness) -> Result<()> {
    let mut nodes = harness.leader_first();
    harness.rng.shuffle(&mut nodes[..MAJORITY]);
    let [liar, first, second, behind @ ..] = nodes;
    harness.kill(&behind)?;
    harness.expect_service()?;
    // The two that are behind must not be able to expose the disk as an old one.
    harness.wait(300..600)?;
    let disk = harness.machines.mounts[liar].disk().clone();
    disk.filter_syncs(|_, _| false);
    harness.record("lying disk", &[liar], "");
    harness.wait(500..1000)?;
    harness.expect_service()?;
    let all_lie = std::mem::replace(&mut harness.disks_lie, true);
    harness.cut_power(&[liar, first, second])?;
    harness.disks_lie = all_lie;
    disk.filter_syncs(move |_, _| !all_lie);
    harness.declare_blackout();
    harness.forget_reports(liar);
    harness.start(&[liar, behind[0], behind[1]])?;
    harness.wait(2000..3000)
}

/// All five have rebooted. The first three must wait, and then serve with the fourth or once they
/// are adopted.
fn serve_after_reboot(harness: &mut Harness, nodes: &[usize]) -> Result<()> {
    start_a_bare_majority(harness, &nodes[..MAJORITY])?;
    if harness.is_tidemark() {
        if harness.rng.bool() {
            harness.start(&nodes[MAJORITY..=MAJORITY])?;
        } else {
            adopt_rebooted(harness, &nodes[..MAJORITY])?;
        }
    }
    harness.expect_service()
}

/// Another system may serve at once.
fn start_a_bare_majority(harness: &mut Harness, nodes: &[usize]) -> Result<()> {
    if harness.is_tidemark() {
        expect_wait_for_a_fourth(harness, nodes)
    } else {
        harness.start(nodes)
    }
}

fn perhaps_slow_disks(harness: &mut Harness, nodes: &[usize]) -> Result<()> {
    let sync_time = Duration::from_millis(harness.rng.u64(5..60));
    if harness.rng.bool() {
        harness.slow_disks(nodes, sync_time);
    }
    harness.wait(100..400)
}
