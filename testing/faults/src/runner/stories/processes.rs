//! Processes die, stand still and come back.

use std::time::Duration;

use anyhow::Result;

use crate::runner::stage::{ALL, MAJORITY, NODES, Stage};

/// A minority is killed, and the rest serve.
pub(super) fn kill(stage: &mut Stage) -> Result<()> {
    let (victims, _) = stage.minority();
    stage.kill(&victims)?;
    stage.expect_service()?;
    victims.iter().try_for_each(|&node| stage.inspect_entries(node))?;
    stage.wait(0..1500)
}

/// All are killed at once, in either tier at no cost. Two are not enough to answer; any three are.
pub(super) fn kill_all(stage: &mut Stage) -> Result<()> {
    stage.kill(&ALL)?;
    stage.inspect_mandate()?;
    let mut nodes = ALL;
    stage.rng.shuffle(&mut nodes);
    stage.start(&nodes[..MAJORITY - 1])?;
    stage.wait(0..1000)?;
    stage.start(&nodes[..MAJORITY])?;
    stage.expect_service()
}

/// A leader that wakes up deposed, with fresh requests waiting, is where stale reads come from.
/// Half of the time it wakes up cut off too, so that nobody can tell it.
pub(super) fn pause(stage: &mut Stage) -> Result<()> {
    let (victims, rest) = stage.minority();
    stage.pause(&victims);
    stage.expect_service()?;
    stage.wait(0..800)?;
    if stage.rng.bool() {
        stage.separate("partition", &victims, &rest);
        stage.resume(&victims);
        stage.wait(300..800)?;
    }
    Ok(())
}

/// Every node is shut down and started in turn.
pub(super) fn rolling_restart(stage: &mut Stage) -> Result<()> {
    for node in stage.cast() {
        stage.terminate(node)?;
        stage.expect_service()?;
        stage.start(&[node])?;
        stage.expect_service()?;
    }
    Ok(())
}

/// Everything that damages no disk, overlapping and in quick succession.
pub(super) fn chaos(stage: &mut Stage) -> Result<()> {
    let may_lose_power = stage.cast()[..if stage.is_strict() { NODES } else { 2 }].to_vec();
    for _ in 0..25 {
        let nodes = stage.cast();
        let split = stage.rng.usize(1..=2);
        let (few, rest) = nodes.split_at(split);
        match stage.rng.u8(..13) {
            0 => stage.kill(few)?,
            1 => {
                let node = stage.pick(&may_lose_power);
                stage.cut_power(&[node])?;
            }
            2 => stage.pause(few),
            3 => stage.separate("partition", few, rest),
            4 => stage.silence(few, &rest[1..]),
            5 => stage.reset_connections(few[0]),
            6 => stage.slow_disks(few, Duration::from_millis(30)),
            7..=9 => stage.mend(),
            _ => {
                stage.resume(&ALL);
                stage.start(&ALL)?;
            }
        }
        stage.wait(0..400)?;
    }
    Ok(())
}
