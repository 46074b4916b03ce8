//! Scenarios in which the power fails, and takes whatever was not synced.

use std::time::Duration;

use anyhow::Result;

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

/// Three or four lose power. A strict cluster serves as soon as a majority runs again.
pub(super) fn majority(harness: &mut Harness) -> Result<()> {
    let (nodes, count) = (harness.shuffled_nodes(), harness.rng.usize(MAJORITY..=MAJORITY + 1));
    perhaps_slow_disks(harness, &nodes[..count])?;
    harness.cut_power(&nodes[..count])?;
    harness.declare_blackout();
    harness.wait(0..800)?;
    harness.start(&nodes[2..count])?;
    if harness.is_strict() { harness.expect_service() } else { harness.wait(0..1500) }
}

/// All lose power at once. A strict cluster serves again with any three, and has lost
/// nothing. A relaxed one may wait for all; it must report what it
/// lost, and never reuse an index.
pub(super) fn all(harness: &mut Harness) -> Result<()> {
    perhaps_slow_disks(harness, &ALL)?;
    harness.cut_power(&ALL)?;
    harness.declare_blackout();
    harness.inspect_election_votes()?;
    let mut nodes = ALL;
    harness.rng.shuffle(&mut nodes);
    harness.start(&nodes[..MAJORITY])?;
    if harness.is_strict() { harness.expect_service() } else { harness.wait(0..1500) }
}

/// All are shut down before the power goes. Neither mode loses anything, and any three serve.
pub(super) fn orderly_reboot(harness: &mut Harness) -> Result<()> {
    let nodes = harness.shuffled_nodes();
    nodes.into_iter().try_for_each(|node| harness.terminate(node))?;
    harness.cut_power(&ALL)?;
    harness.start(&nodes[..MAJORITY])?;
    harness.expect_service()
}

/// Only three hold the newest writes, and they lose power. One returns to the two that are behind,
/// so that its disk alone decides what survives.
pub(super) fn bare_majority(harness: &mut Harness) -> Result<()> {
    let nodes = harness.leader_first();
    let (holders, behind) = nodes.split_at(MAJORITY);
    harness.kill(behind)?;
    harness.expect_service()?;
    perhaps_slow_disks(harness, holders)?;
    harness.cut_power(holders)?;
    harness.declare_blackout();
    let holder = harness.pick(holders);
    harness.start(&[holder, behind[0], behind[1]])?;
    if harness.is_strict() { harness.expect_service() } else { harness.wait(1000..2000) }
}

fn perhaps_slow_disks(harness: &mut Harness, nodes: &[usize]) -> Result<()> {
    let sync_time = Duration::from_millis(harness.rng.u64(5..60));
    if harness.rng.bool() {
        harness.slow_disks(nodes, sync_time);
    }
    harness.wait(100..400)
}
