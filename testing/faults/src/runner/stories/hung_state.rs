//! The disk under the leader's state hangs, and the disk under its log does not.

use std::fs;

use anyhow::Result;
use tidemark_etcd::{method, pb};

use super::operator::ask;
use crate::check::Promise;
use crate::runner::damage::{Backup, Damage};
use crate::runner::stage::Stage;
use crate::trial::RECOVERY_LIMIT;
use tidemark_cluster::node_name;
use tidemark_harness::mount::Mount;

/// The leader must say what is wrong and hand over, and its clients must still be served. Once the
/// disk answers again, it must recover without a restart.
pub(super) fn leader(stage: &mut Stage) -> Result<()> {
    // The node gets a new disk for its state, and fills it from a peer.
    let [node, ..] = stage.cast();
    stage.kill(&[node])?;
    stage.damage(node, Damage::LostState, &Backup::default())?;
    let path = stage.data_dir(node).join("state");
    fs::create_dir(&path)?;
    let disk = Mount::new(&path, stage.rng.u64(..))?;

    let played = hang_while_leading(stage, node, &disk);
    // The disk can be taken away only when no process is using it.
    disk.release();
    let killed = stage.kill(&[node]);
    drop(disk);
    played.and(killed)
}

fn hang_while_leading(stage: &mut Stage, node: usize, disk: &Mount) -> Result<()> {
    stage.heal()?;
    expect(stage, node, "cannot be made the leader", |stage| {
        let (leader, target_id) = {
            let accounts = stage.trial.monitor.accounts();
            (accounts.leader(), accounts.views[node].member)
        };
        if let Some(leader) = leader.filter(|leader| *leader != node) {
            ask(stage, leader, method::MOVE_LEADER, &pb::MoveLeaderRequest { target_id });
        }
        leader == Some(node)
    })?;

    disk.hang();
    stage.record("hung disk under the state", &[node], "");
    expect(stage, node, "does not say that its state has stalled", |stage| {
        let detail = stage.trial.monitor.accounts().views[node].detail.clone();
        detail.is_some_and(|it| !it.ready && it.waiting.is_some_and(|why| why.contains("stalled")))
    })?;
    expect(stage, node, "does not hand over", |stage| {
        stage.trial.monitor.accounts().leader().is_some_and(|leader| leader != node)
    })?;
    stage.expect_service()?;
    let since = stage.trial.clock.now();
    expect(stage, node, "passes no write to the new leader", |stage| {
        stage.trial.load.progress().last_write_sent[node] > since
    })?;

    stage.wait(0..1500)?;
    disk.release();
    stage.heal().map(drop)
}

fn expect(
    stage: &mut Stage,
    node: usize,
    failure: &str,
    done: impl Fn(&Stage) -> bool,
) -> Result<()> {
    if stage.until(RECOVERY_LIMIT, done)? {
        return Ok(());
    }
    Err(stage.convict(Promise::Heals, &format!("{} {failure}", node_name(node))))
}
