//! The power goes, and takes whatever was not flushed.

use std::time::Duration;

use anyhow::Result;

use crate::runner::stage::{ALL, MAJORITY, Stage};

/// Neither tier loses anything, even if every other process is killed at that moment.
pub(super) fn minority(stage: &mut Stage) -> Result<()> {
    let (victims, rest) = stage.minority();
    perhaps_slow_disks(stage, &victims)?;
    // A machine without power does not close its connections.
    if stage.rng.bool() {
        stage.separate("partition", &victims, &rest);
    }
    stage.cut_power(&victims)?;
    if stage.rng.u8(..3) == 0 {
        stage.kill(&rest)?;
        stage.start(&rest)?;
    }
    stage.expect_service()
}

/// Three or four lose power. A strict cluster serves as soon as a majority runs again, or one
/// node more for each torn write beyond the first.
pub(super) fn majority(stage: &mut Stage) -> Result<()> {
    let (nodes, count) = (stage.cast(), stage.rng.usize(MAJORITY..=MAJORITY + 1));
    perhaps_slow_disks(stage, &nodes[..count])?;
    stage.cut_power(&nodes[..count])?;
    stage.declare_blackout();
    stage.wait(0..800)?;
    // The first two come last, so a bare majority runs without them.
    let returning: Vec<usize> = nodes[..count].iter().rev().copied().collect();
    let needed = stage.needed_after_power_cut(&returning)?;
    stage.start(&returning[..needed])?;
    if stage.is_strict() { stage.expect_service() } else { stage.wait(0..1500) }
}

/// All lose power at once. A strict cluster serves again with any three, unless the writes of two
/// of them were torn, and has lost nothing. A relaxed one may wait for all; it must report what it
/// lost, and never reuse an index.
pub(super) fn all(stage: &mut Stage) -> Result<()> {
    perhaps_slow_disks(stage, &ALL)?;
    stage.cut_power(&ALL)?;
    stage.declare_blackout();
    stage.inspect_mandate()?;
    let mut nodes = ALL;
    stage.rng.shuffle(&mut nodes);
    let needed = stage.needed_after_power_cut(&nodes)?;
    stage.start(&nodes[..needed])?;
    if stage.is_strict() { stage.expect_service() } else { stage.wait(0..1500) }
}

/// All are shut down before the power goes. Neither tier loses anything, and any three serve.
pub(super) fn orderly_reboot(stage: &mut Stage) -> Result<()> {
    let nodes = stage.cast();
    nodes.into_iter().try_for_each(|node| stage.terminate(node))?;
    stage.cut_power(&ALL)?;
    stage.start(&nodes[..MAJORITY])?;
    stage.expect_service()
}

/// Only three hold the newest writes, and they lose power. One returns to the two that are behind,
/// so that its disk alone decides what survives.
pub(super) fn bare_majority(stage: &mut Stage) -> Result<()> {
    let nodes = stage.leader_first();
    let (holders, behind) = nodes.split_at(MAJORITY);
    stage.kill(behind)?;
    stage.expect_service()?;
    perhaps_slow_disks(stage, holders)?;
    stage.cut_power(holders)?;
    stage.declare_blackout();
    let witness = stage.pick(holders);
    stage.start(&[witness, behind[0], behind[1]])?;
    if stage.is_strict() { stage.expect_service() } else { stage.wait(1000..2000) }
}

fn perhaps_slow_disks(stage: &mut Stage, nodes: &[usize]) -> Result<()> {
    let flush_time = Duration::from_millis(stage.rng.u64(5..60));
    if stage.rng.bool() {
        stage.slow_disks(nodes, flush_time);
    }
    stage.wait(100..400)
}
