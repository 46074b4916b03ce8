//! The disk under the leader's state hangs, and the disk under its log does not.

use std::fs;

use anyhow::Result;
use tidemark_cluster::node_name;
use tidemark_etcd::{method, pb};
use tidemark_harness::mount::Mount;

use super::operator::call_node;
use crate::check::Promise;
use crate::run::RECOVERY_LIMIT;
use crate::runner::damage::{Backup, Damage};
use crate::runner::harness::Harness;

/// The leader must say what is wrong and hand over, and its clients must still be served. Once the
/// disk answers again, it must recover without a restart.
pub(super) fn leader(harness: &mut Harness) -> Result<()> {
    // The node gets a new disk for its state, and fills it from a peer.
    let [node, ..] = harness.shuffled_nodes();
    harness.kill(&[node])?;
    harness.damage(node, Damage::LostState, &Backup::default())?;
    let path = harness.data_dir(node).join("state");
    fs::create_dir(&path)?;
    let disk = Mount::new(&path, harness.rng.u64(..))?;

    let played = hang_while_leading(harness, node, &disk);
    // The disk can be taken away only when no process is using it.
    disk.release();
    let killed = harness.kill(&[node]);
    drop(disk);
    played.and(killed)
}

fn hang_while_leading(harness: &mut Harness, node: usize, disk: &Mount) -> Result<()> {
    harness.heal()?;
    expect(harness, node, "cannot be made the leader", |harness| {
        let (leader, target_id) = {
            let reports = harness.run.monitor.reports();
            (reports.leader(), reports.views[node].member)
        };
        if let Some(leader) = leader.filter(|leader| *leader != node) {
            call_node(harness, leader, method::MOVE_LEADER, &pb::MoveLeaderRequest { target_id });
        }
        leader == Some(node)
    })?;

    disk.hang();
    harness.record("hung disk under the state", &[node], "");
    expect(harness, node, "does not say that its state has stalled", |harness| {
        let detail = harness.run.monitor.reports().views[node].detail.clone();
        detail.is_some_and(|it| !it.ready && it.waiting.is_some_and(|why| why.contains("stalled")))
    })?;
    expect(harness, node, "does not hand over", |harness| {
        harness.run.monitor.reports().leader().is_some_and(|leader| leader != node)
    })?;
    harness.expect_service()?;
    let since = harness.run.clock.now();
    expect(harness, node, "passes no write to the new leader", |harness| {
        harness.run.load.progress().last_write_sent[node] > since
    })?;

    harness.wait(0..1500)?;
    disk.release();
    harness.heal().map(drop)
}

fn expect(
    harness: &mut Harness,
    node: usize,
    failure: &str,
    done: impl Fn(&Harness) -> bool,
) -> Result<()> {
    if harness.until(RECOVERY_LIMIT, done)? {
        return Ok(());
    }
    Err(harness.report_violation(Promise::Heals, &format!("{} {failure}", node_name(node))))
}
