//! Scenarios in which processes are killed or paused, and come back.

use std::time::Duration;

use anyhow::Result;

use crate::check::Promise;
use crate::runner::harness::{ALL, Harness, MAJORITY, NODES};

/// A minority is killed, and the rest serve.
pub(super) fn kill(harness: &mut Harness) -> Result<()> {
    let (victims, _) = harness.minority();
    harness.kill(&victims)?;
    harness.expect_service()?;
    victims.iter().try_for_each(|&node| harness.inspect_entries(node))?;
    harness.wait(0..1500)
}

/// The leader is killed or frozen, and the other nodes answer their clients' writes without errors.
pub(super) fn leader_loss(harness: &mut Harness) -> Result<()> {
    // The calls of an earlier scenario may still fail.
    harness.run.load.drain();
    let [leader, others @ ..] = harness.leader_first();
    let errors = |harness: &Harness| {
        let counts = harness.run.load.progress().unexcused_errors;
        others.iter().map(|&node| counts[node]).sum::<u64>()
    };
    let before = errors(harness);
    if harness.rng.bool() {
        harness.kill(&[leader])?;
    } else {
        harness.pause(&[leader]);
    }
    harness.expect_service()?;
    harness.run.load.drain();
    let failed = errors(harness) - before;
    if failed > 0 {
        let description = format!("losing the leader failed {failed} writes at the other nodes");
        return Err(harness.report_violation(Promise::Heals, &description));
    }
    Ok(())
}

/// All nodes are killed at once, which loses nothing in either mode. Two nodes are not enough to
/// answer afterwards, and any three are.
pub(super) fn kill_all(harness: &mut Harness) -> Result<()> {
    harness.kill(&ALL)?;
    harness.inspect_election_votes()?;
    let mut nodes = ALL;
    harness.rng.shuffle(&mut nodes);
    harness.start(&nodes[..MAJORITY - 1])?;
    harness.wait(0..1000)?;
    harness.start(&nodes[..MAJORITY])?;
    harness.expect_service()
}

/// A leader that wakes up deposed, with fresh requests waiting, is where stale reads come from.
/// Half of the time it wakes up cut off too, so that nobody can tell it.
pub(super) fn pause(harness: &mut Harness) -> Result<()> {
    let (victims, rest) = harness.minority();
    harness.pause(&victims);
    harness.expect_service()?;
    harness.wait(0..800)?;
    if harness.rng.bool() {
        harness.separate("partition", &victims, &rest);
        harness.resume(&victims);
        harness.wait(300..800)?;
    }
    Ok(())
}

/// Every node is shut down and started in turn.
pub(super) fn rolling_restart(harness: &mut Harness) -> Result<()> {
    for node in harness.shuffled_nodes() {
        harness.terminate(node)?;
        harness.expect_service()?;
        harness.start(&[node])?;
        harness.expect_service()?;
    }
    Ok(())
}

/// Injects every fault that damages no disk, overlapping and in quick succession.
pub(super) fn chaos(harness: &mut Harness) -> Result<()> {
    let may_lose_power =
        harness.shuffled_nodes()[..if harness.is_strict() { NODES } else { 2 }].to_vec();
    for _ in 0..25 {
        let nodes = harness.shuffled_nodes();
        let split = harness.rng.usize(1..=2);
        let (few, rest) = nodes.split_at(split);
        match harness.rng.u8(..13) {
            0 => harness.kill(few)?,
            1 => {
                let node = harness.pick(&may_lose_power);
                harness.cut_power(&[node])?;
            }
            2 => harness.pause(few),
            3 => harness.separate("partition", few, rest),
            4 => harness.silence(few, &rest[1..]),
            5 => harness.reset_connections(few[0]),
            6 => harness.slow_disks(few, Duration::from_millis(30)),
            7..=9 => harness.restore_network(),
            _ => {
                harness.resume(&ALL);
                harness.start(&ALL)?;
            }
        }
        harness.wait(0..400)?;
    }
    Ok(())
}
