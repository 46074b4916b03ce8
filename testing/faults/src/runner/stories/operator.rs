//! An operator changes the cluster under load, or does what the runbook says.

use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use prost::Message;
use tidemark_etcd::{Client, method, pb};

use crate::check::Promise;
use crate::load::CALL_TIMEOUT;
use crate::runner::damage::{Backup, Damage};
use crate::runner::stage::{ALL, MAJORITY, NODES, Stage};
use crate::trial::SERVICE_LIMIT;
use tidemark_cluster::node_name;
use tidemark_harness::runtime::runtime;

/// Leadership is passed round, and a successor may be killed as it takes over.
pub(super) fn hand_over(stage: &mut Stage) -> Result<()> {
    for round in 0..6 {
        let [leader, successor, ..] = stage.leader_first();
        let target_id = stage.trial.monitor.accounts().views[successor].member;
        ask(stage, leader, method::MOVE_LEADER, &pb::MoveLeaderRequest { target_id });
        stage.record("leadership moved", &[leader, successor], "");
        if round % 2 == 1 {
            stage.kill(&[successor])?;
            stage.start(&[successor])?;
        }
        stage.wait(0..300)?;
    }
    Ok(())
}

/// A member is removed, and added again with an empty disk, while another is killed.
pub(super) fn remove_and_add(stage: &mut Stage) -> Result<()> {
    let [node, bystander, asked, ..] = stage.cast();
    let id = stage.trial.monitor.accounts().views[node].member;
    stage.record("member removed", &[node], "");
    insist(stage, asked, method::MEMBER_REMOVE, &pb::MemberRemoveRequest { id }, NODES - 1)?;
    stage.kill(&[bystander])?;
    stage.expect_service()?;
    stage.kill(&[node])?;
    stage.damage(node, Damage::EmptyDisk, &Backup::default())?;
    stage.start(&[bystander])?;

    let peer_urls = vec![format!("http://{}", stage.machines.cluster.nodes()[node].peer)];
    let add = pb::MemberAddRequest { peer_urls, is_learner: false };
    stage.inspections.seat_was_vacant[node] = true;
    insist(stage, asked, method::MEMBER_ADD, &add, NODES)
}

/// A member is removed by mistake and added again, while it keeps running on the same disk.
pub(super) fn remove_and_add_back(stage: &mut Stage) -> Result<()> {
    let [node, asked, ..] = stage.cast();
    let id = stage.trial.monitor.accounts().views[node].member;
    stage.record("member removed", &[node], "");
    insist(stage, asked, method::MEMBER_REMOVE, &pb::MemberRemoveRequest { id }, NODES - 1)?;
    stage.wait(0..1000)?;
    // It comes back under a new id, which has cast none of the old one's votes.
    stage.absolve(node);
    stage.inspections.seat_was_vacant[node] = true;
    let peer_urls = vec![format!("http://{}", stage.machines.cluster.nodes()[node].peer)];
    let add = pb::MemberAddRequest { peer_urls, is_learner: false };
    insist(stage, asked, method::MEMBER_ADD, &add, NODES)
}

/// A majority's disks are emptied, and the cluster must wait. The operator then goes on from a
/// survivor. It had every write, so none may be lost, and no revision used again.
pub(super) fn accept_loss(stage: &mut Stage) -> Result<()> {
    let nodes = stage.cast();
    let (emptied, survivor) = (&nodes[..MAJORITY], nodes[MAJORITY]);
    stage.await_scrub(survivor)?;
    stage.rest()?;
    stage.kill(emptied)?;
    emptied
        .iter()
        .try_for_each(|&node| stage.damage(node, Damage::EmptyDisk, &Backup::default()))?;
    expect_silence(stage, emptied)?;

    // After a kill the recovery has to apply the log. Rot there would rightly stop it short, so a
    // log that may have some is not needed: a shutdown flushes the state.
    if stage.log_rot[survivor] {
        stage.terminate(survivor)?;
    } else {
        stage.kill(&[survivor])?;
    }
    recover(stage, survivor, "--accept-loss")?;
    // Every disk is about to be discarded or to get a new id.
    stage.kill(&ALL)?;
    for node in ALL {
        stage.absolve(node);
        stage.inspections.seat_was_vacant[node] = node != survivor;
    }
    stage.heal()?;
    stage.excuse_last_election();
    Ok(())
}

/// A node is recovered during an outage that then ends by itself. The cluster must keep every write,
/// while that node runs beside it and the others fail, until the operator makes the node rejoin.
pub(super) fn stale_recovery(stage: &mut Stage) -> Result<()> {
    let [stale, others @ ..] = stage.cast();
    stage.await_scrub(stale)?;
    // As in `accept_loss`, a shutdown spares the recovery a log that may have rot.
    if stage.log_rot[stale] {
        stage.terminate(stale)?;
    }
    stage.kill(&ALL)?;
    recover(stage, stale, "--accept-loss")?;
    stage.absolve(stale);
    stage.trial.monitor.disregard(stale);
    stage.start(&others)?;
    stage.expect_service()?;

    stage.start(&[stale])?;
    stage.wait(0..3000)?;
    // One at a time, so that each hears the recovered node while the cluster has no majority.
    stage.kill(&others)?;
    for node in others {
        stage.start(&[node])?;
        stage.wait(0..2000)?;
    }
    stage.expect_service()?;
    stage.kill(&others[..1])?;
    stage.damage(others[0], Damage::EmptyDisk, &Backup::default())?;
    stage.start(&others[..1])?;
    stage.wait(0..3000)?;
    stage.expect_service()?;

    stage.kill(&[stale])?;
    recover(stage, stale, "--rejoin")?;
    stage.absolve(stale);
    Ok(())
}

/// Every directory is moved, so all look like old copies. The operator adopts them, and nothing
/// is lost.
pub(super) fn adopt(stage: &mut Stage) -> Result<()> {
    stage.kill(&ALL)?;
    for node in ALL {
        let backup = stage.back_up(node)?;
        stage.damage(node, Damage::Moved, &backup)?;
        stage.absolve(node);
    }
    if stage.rng.bool() {
        expect_silence(stage, &ALL)?;
        stage.kill(&ALL)?;
    }
    ALL.into_iter().try_for_each(|node| recover(stage, node, "--adopt"))
}

/// Starts these nodes under load. With them, the cluster still has no right to serve.
pub(super) fn expect_silence(stage: &mut Stage, nodes: &[usize]) -> Result<()> {
    let since = stage.trial.clock.now();
    stage.trial.load.set_resting(false);
    stage.start(nodes)?;
    if stage.until(Duration::from_secs(2), |stage| stage.trial.has_served(since))? {
        let story = "a write was acknowledged although a majority's disks are empty or copies";
        return Err(stage.convict(Promise::NoAnswerAlone, story));
    }
    Ok(())
}

fn recover(stage: &mut Stage, node: usize, flag: &str) -> Result<()> {
    let cluster = &stage.machines.cluster;
    let seat = &cluster.nodes()[node];
    let mut command = Command::new(&cluster.spec().binary);
    command.arg("recover").arg(&seat.data_dir).arg("--runtime-dir").arg(cluster.runtime_dir(node));
    let output = command.arg(flag).output()?;
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).replace('\n', " ");
    stage.record(&format!("recover {flag}"), &[node], &said);
    if !output.status.success() {
        let story = format!("recover {flag} on {} failed: {said}", node_name(node));
        return Err(stage.convict(Promise::Heals, &story));
    }
    Ok(())
}

/// Makes a call until `node` knows of this many members. An answer alone would not do: the
/// change may have happened although the call failed.
fn insist(
    stage: &mut Stage,
    node: usize,
    path: &'static str,
    request: &impl Message,
    members: usize,
) -> Result<()> {
    let since = stage.trial.clock.now();
    let is_done = |stage: &Stage| {
        let view = &stage.trial.monitor.accounts().views[node];
        view.at > since && view.detail.as_ref().is_some_and(|it| it.members.len() == members)
    };
    while stage.trial.clock.since(since) < SERVICE_LIMIT {
        ask(stage, node, path, request);
        if stage.until(Duration::from_secs(1), is_done)? {
            return Ok(());
        }
    }
    Err(stage.convict(Promise::Heals, &format!("{path} had no effect in {SERVICE_LIMIT:?}")))
}

pub(super) fn ask(stage: &Stage, node: usize, path: &'static str, request: &impl Message) {
    let client = Client::new(&stage.machines.cluster.nodes()[node].client);
    let client = client.with_timeout(CALL_TIMEOUT);
    if let Err(error) = runtime().block_on(client.call::<()>(path, request)) {
        stage.trial.timeline.note(format!("    {path} on {}: {error}", node_name(node)));
    }
}
