//! Scenarios in which an operator changes the cluster under load, or follows the runbook.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use prost::Message;
use tidemark_cluster::{node_name, remove_dir_if_present};
use tidemark_etcd::{Client, method, pb};
use tidemark_harness::runtime::runtime;

use crate::check::Promise;
use crate::load::CALL_TIMEOUT;
use crate::run::SERVICE_LIMIT;
use crate::runner::damage::{Backup, Damage};
use crate::runner::harness::{ALL, Harness, MAJORITY, NODES};

/// Leadership is passed round, and a successor may be killed as it takes over.
pub(super) fn hand_over(harness: &mut Harness) -> Result<()> {
    for round in 0..6 {
        let [leader, successor, ..] = harness.leader_first();
        let target_id = harness.run.monitor.reports().views[successor].member;
        call_node(harness, leader, method::MOVE_LEADER, &pb::MoveLeaderRequest { target_id });
        harness.record("leadership moved", &[leader, successor], "");
        if round % 2 == 1 {
            harness.kill(&[successor])?;
            harness.start(&[successor])?;
        }
        harness.wait(0..300)?;
    }
    Ok(())
}

/// A member is removed, and added again with an empty disk, while another is killed.
pub(super) fn remove_and_add(harness: &mut Harness) -> Result<()> {
    let [node, bystander, asked, ..] = harness.shuffled_nodes();
    let id = harness.run.monitor.reports().views[node].member;
    harness.record("member removed", &[node], "");
    retry_until_applied(
        harness,
        asked,
        method::MEMBER_REMOVE,
        &pb::MemberRemoveRequest { id },
        NODES - 1,
    )?;
    harness.kill(&[bystander])?;
    harness.expect_service()?;
    harness.kill(&[node])?;
    harness.damage(node, Damage::EmptyDisk, &Backup::default())?;
    harness.start(&[bystander])?;

    let peer_urls = vec![format!("http://{}", harness.machines.cluster.nodes()[node].peer)];
    let add = pb::MemberAddRequest { peer_urls, is_learner: false };
    harness.inspections.seat_was_vacant[node] = true;
    retry_until_applied(harness, asked, method::MEMBER_ADD, &add, NODES)
}

/// A member is removed by mistake and added again, while it keeps running on the same disk.
pub(super) fn remove_and_add_back(harness: &mut Harness) -> Result<()> {
    let [node, asked, ..] = harness.shuffled_nodes();
    let id = harness.run.monitor.reports().views[node].member;
    harness.record("member removed", &[node], "");
    retry_until_applied(
        harness,
        asked,
        method::MEMBER_REMOVE,
        &pb::MemberRemoveRequest { id },
        NODES - 1,
    )?;
    harness.wait(0..1000)?;
    // It comes back under a new id, which has cast none of the old one's votes.
    harness.forget_reports(node);
    harness.inspections.seat_was_vacant[node] = true;
    let peer_urls = vec![format!("http://{}", harness.machines.cluster.nodes()[node].peer)];
    let add = pb::MemberAddRequest { peer_urls, is_learner: false };
    retry_until_applied(harness, asked, method::MEMBER_ADD, &add, NODES)
}

/// A majority's disks are emptied, and the cluster must wait. The operator then makes a new one from a
/// survivor. It had every write, so none may be lost, and no revision used again.
pub(super) fn accept_loss(harness: &mut Harness) -> Result<()> {
    let nodes = harness.shuffled_nodes();
    let (emptied, survivor, other) = (&nodes[..MAJORITY], nodes[MAJORITY], nodes[MAJORITY + 1]);
    harness.await_scrub(survivor)?;
    harness.pause_clients()?;
    harness.await_saved_commit(survivor)?;
    harness.kill(emptied)?;
    emptied
        .iter()
        .try_for_each(|&node| harness.damage(node, Damage::EmptyDisk, &Backup::default()))?;
    expect_no_service(harness, emptied)?;

    // After a kill the recovery has to apply the log, and corruption there would rightly stop it
    // short. So a node whose log may be corrupt is shut down cleanly, which takes a snapshot.
    if harness.log_is_corrupt[survivor] {
        harness.terminate(survivor)?;
    } else {
        harness.kill(&[survivor])?;
    }
    recover(harness, survivor, "--accept-loss")?;
    harness.forget_reports(survivor);
    harness.start(&[survivor])?;
    expect_init_refused(harness, survivor, "--rejoin")?;

    harness.kill(&ALL)?;
    recover(harness, other, "--rejoin")?;
    create_cluster_from_seed(harness)
}

/// A majority's volumes fail to mount, and the operator makes a new cluster, which sells slots. The
/// old volumes are then mounted after all. Their nodes must halt, and answer nobody.
pub(super) fn old_majority_returns(harness: &mut Harness) -> Result<()> {
    let [survivor, other, majority @ ..] = harness.shuffled_nodes();
    harness.await_scrub(survivor)?;
    harness.pause_clients()?;
    // A shutdown leaves no runtime directory, which would show a volume to be an old one.
    ALL.into_iter().try_for_each(|node| harness.terminate(node))?;
    change_volumes(harness, &majority, "old", None)?;
    recover(harness, survivor, "--accept-loss")?;
    recover(harness, other, "--rejoin")?;
    harness.run.load.set_paused(false);
    create_cluster_from_seed(harness)?;
    harness.wait(0..1000)?;

    majority.into_iter().try_for_each(|node| harness.terminate(node))?;
    change_volumes(harness, &majority, "new", Some("old"))?;
    expect_no_service(harness, &majority)?;
    await_halts(harness, &majority)?;

    majority.into_iter().try_for_each(|node| harness.terminate(node))?;
    change_volumes(harness, &majority, "old", Some("new"))?;
    for node in majority {
        remove_dir_if_present(&harness.data_dir(node).with_extension("old"))?;
    }
    Ok(())
}

/// A majority is frozen, and the operator makes a new cluster of the other two, which sells slots. The three
/// then wake under load. They must halt, and acknowledge no write.
pub(super) fn old_majority_wakes(harness: &mut Harness) -> Result<()> {
    let [majority @ .., other, survivor] = harness.shuffled_nodes();
    let pair = [survivor, other];
    harness.await_scrub(survivor)?;
    harness.pause_clients()?;
    harness.await_saved_commit(survivor)?;
    harness.pause(&majority);
    harness.kill(&pair)?;
    recover(harness, survivor, "--accept-loss")?;
    recover(harness, other, "--rejoin")?;
    harness.isolations.exempt = pair.to_vec();
    for node in pair {
        harness.forget_reports(node);
        let addresses = &harness.machines.cluster.nodes()[node].members;
        let members = pair.map(|it| format!("{}={}", node_name(it), addresses[it])).join(",");
        harness.start_with(&[node], &[format!("--initial-cluster={members}")])?;
    }
    harness.record("init", &pair, "");
    if let Err(error) = harness.machines.cluster.init_through(survivor)?.finish() {
        return Err(harness.report_violation(Promise::Heals, &format!("{error:#}")));
    }
    let since = harness.run.clock.now();
    harness.run.load.set_paused(false);
    harness.expect_service()?;
    // A node notices a standstill only if it has lasted for 1.5 s.
    harness.wait(2000..3000)?;
    harness.resume(&majority);
    await_halts(harness, &majority)?;
    if majority.iter().any(|&node| harness.run.load.progress().last_write_sent[node] > since) {
        let description = "a node of a cluster that has been replaced acknowledged a write";
        return Err(harness.report_violation(Promise::NoAnswerAlone, description));
    }

    // A second recovery makes them five again.
    harness.run.load.set_paused(true);
    harness.run.load.drain();
    harness.await_saved_commit(survivor)?;
    harness.kill(&ALL)?;
    harness.isolations.exempt.clear();
    recover(harness, survivor, "--accept-loss")?;
    majority.into_iter().chain([other]).try_for_each(|node| recover(harness, node, "--rejoin"))?;
    harness.run.load.set_paused(false);
    create_cluster_from_seed(harness)
}

fn await_halts(harness: &mut Harness, nodes: &[usize]) -> Result<()> {
    let have_halted = |harness: &Harness| {
        let views = &harness.run.monitor.reports().views;
        nodes.iter().all(|&node| views[node].detail.as_ref().is_some_and(|it| it.halted))
    };
    if !harness.until(SERVICE_LIMIT, have_halted)? {
        let description = "the nodes of a cluster that has been replaced did not halt";
        return Err(harness.report_violation(Promise::NoAnswerAlone, description));
    }
    Ok(())
}

/// Keeps each stopped node's directory under the extension `away`, and gives it the one that was kept
/// under `back`.
fn change_volumes(
    harness: &mut Harness,
    nodes: &[usize],
    away: &str,
    back: Option<&str>,
) -> Result<()> {
    for &node in nodes {
        harness.inspect_hard_state(node)?;
        let dir = harness.data_dir(node);
        rename(dir, &dir.with_extension(away))?;
        if let Some(back) = back {
            rename(&dir.with_extension(back), dir)?;
        }
        harness.forget_reports(node);
    }
    harness.record("another volume mounted", nodes, back.unwrap_or("empty"));
    Ok(())
}

/// Starts every node, of which one has a seed and the others are empty, and runs `init`.
fn create_cluster_from_seed(harness: &mut Harness) -> Result<()> {
    for node in ALL {
        harness.forget_reports(node);
        harness.inspections.seat_was_vacant[node] = false;
    }
    harness.start(&ALL)?;
    harness.record("init", &ALL, "");
    if let Err(error) = harness.machines.cluster.init("--timeout 120")?.finish() {
        return Err(harness.report_violation(Promise::Heals, &format!("{error:#}")));
    }
    harness.heal()?;
    harness.excuse_last_election();
    Ok(())
}

/// A node is made a seed during an outage that then ends by itself. The cluster must keep every write,
/// while that node runs beside it and the others fail, until the operator makes the node rejoin.
pub(super) fn stale_recovery(harness: &mut Harness) -> Result<()> {
    let [stale, others @ ..] = harness.shuffled_nodes();
    harness.await_scrub(stale)?;
    // As in `accept_loss`, a shutdown spares the recovery a log that may have corruption.
    if harness.log_is_corrupt[stale] {
        harness.terminate(stale)?;
    }
    harness.kill(&ALL)?;
    recover(harness, stale, "--accept-loss")?;
    harness.forget_reports(stale);
    harness.run.monitor.ignore_reports(stale);
    harness.start(&others)?;
    harness.expect_service()?;

    harness.start(&[stale])?;
    expect_init_refused(harness, stale, "refused")?;
    harness.wait(0..3000)?;
    // One at a time, so that each hears the seed while the cluster has no majority.
    harness.kill(&others)?;
    for node in others {
        harness.start(&[node])?;
        harness.wait(0..2000)?;
    }
    harness.expect_service()?;
    harness.kill(&others[..1])?;
    harness.damage(others[0], Damage::EmptyDisk, &Backup::default())?;
    harness.start(&others[..1])?;
    harness.wait(0..3000)?;
    harness.expect_service()?;

    harness.kill(&[stale])?;
    recover(harness, stale, "--rejoin")?;
    harness.forget_reports(stale);
    Ok(())
}

/// Every directory is moved, so all look like old copies. The operator adopts them, and nothing
/// is lost.
pub(super) fn adopt(harness: &mut Harness) -> Result<()> {
    harness.kill(&ALL)?;
    for node in ALL {
        let backup = harness.back_up(node)?;
        harness.damage(node, Damage::Moved, &backup)?;
        harness.forget_reports(node);
    }
    if harness.rng.bool() {
        expect_no_service(harness, &ALL)?;
        harness.kill(&ALL)?;
    }
    ALL.into_iter().try_for_each(|node| recover(harness, node, "--adopt"))
}

/// Starts these nodes under load, and requires that the cluster still acknowledges no write.
pub(super) fn expect_no_service(harness: &mut Harness, nodes: &[usize]) -> Result<()> {
    let since = harness.run.clock.now();
    harness.run.load.set_paused(false);
    harness.start(nodes)?;
    if harness.until(Duration::from_secs(2), |harness| harness.run.has_served(since))? {
        let description = "a write was acknowledged although no quorum has disks that it can trust";
        return Err(harness.report_violation(Promise::NoAnswerAlone, description));
    }
    Ok(())
}

/// Starts these nodes, after which exactly three run, some of them since a reboot. They must
/// acknowledge no write, and say that they wait for a fourth or for `recover --adopt`.
pub(super) fn expect_wait_for_a_fourth(harness: &mut Harness, nodes: &[usize]) -> Result<()> {
    let since = harness.run.clock.now();
    expect_no_service(harness, nodes)?;
    let say_why = |harness: &Harness| {
        let views = &harness.run.monitor.reports().views;
        nodes.iter().map(|&node| &views[node]).all(|view| {
            let waiting = view.detail.as_ref().and_then(|it| it.waiting.as_ref());
            view.at > since && waiting.is_some_and(|why| why.contains("recover --adopt"))
        })
    };
    if !harness.until(SERVICE_LIMIT, say_why)? {
        let description = "three nodes that wait after a reboot do not say why";
        return Err(harness.report_violation(Promise::StaysUp, description));
    }
    Ok(())
}

/// Vouches for the disks of these running nodes, as the runbook says.
pub(super) fn adopt_rebooted(harness: &mut Harness, nodes: &[usize]) -> Result<()> {
    for &node in nodes {
        harness.terminate(node)?;
        recover(harness, node, "--adopt")?;
    }
    harness.start(nodes)
}

/// Runs `init` through a seed, while another member holds data. It must fail with these words.
fn expect_init_refused(harness: &mut Harness, seed: usize, words: &str) -> Result<()> {
    let outcome = harness.machines.cluster.init_through(seed)?.finish();
    harness.record("init that must be refused", &[seed], &format!("{outcome:?}"));
    if !outcome.as_ref().is_err_and(|error| error.to_string().contains(words)) {
        let description = format!("init on the seed {} gave {outcome:?}", node_name(seed));
        return Err(harness.report_violation(Promise::NoAnswerAlone, &description));
    }
    Ok(())
}

/// Renames a directory durably, so that no later power cut undoes it.
pub(super) fn rename(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)?;
    to.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all())
}

fn recover(harness: &mut Harness, node: usize, flag: &str) -> Result<()> {
    let cluster = &harness.machines.cluster;
    let spec = &cluster.nodes()[node];
    let mut command = Command::new(&cluster.spec().binary);
    command.arg("recover").arg(&spec.data_dir).arg("--runtime-dir").arg(cluster.runtime_dir(node));
    let output = command.arg(flag).output()?;
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).replace('\n', " ");
    harness.record(&format!("recover {flag}"), &[node], &said);
    if !output.status.success() {
        let description = format!("recover {flag} on {} failed: {said}", node_name(node));
        return Err(harness.report_violation(Promise::Heals, &description));
    }
    Ok(())
}

/// Makes a call until `node` knows of this many members. An answer alone would not do: the
/// change may have happened although the call failed.
fn retry_until_applied(
    harness: &mut Harness,
    node: usize,
    path: &'static str,
    request: &impl Message,
    members: usize,
) -> Result<()> {
    let since = harness.run.clock.now();
    let is_done = |harness: &Harness| {
        let view = &harness.run.monitor.reports().views[node];
        view.at > since && view.detail.as_ref().is_some_and(|it| it.members.len() == members)
    };
    while harness.run.clock.since(since) < SERVICE_LIMIT {
        call_node(harness, node, path, request);
        if harness.until(Duration::from_secs(1), is_done)? {
            return Ok(());
        }
    }
    Err(harness
        .report_violation(Promise::Heals, &format!("{path} had no effect in {SERVICE_LIMIT:?}")))
}

pub(super) fn call_node(
    harness: &Harness,
    node: usize,
    path: &'static str,
    request: &impl Message,
) {
    let client = Client::new(&harness.machines.cluster.nodes()[node].client);
    let client = client.with_timeout(CALL_TIMEOUT);
    if let Err(error) = runtime().block_on(client.call::<()>(path, request)) {
        harness.run.timeline.note(format!("    {path} on {}: {error}", node_name(node)));
    }
}
