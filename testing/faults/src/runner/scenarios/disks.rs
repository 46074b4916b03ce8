//! Scenarios in which disks lose data, corrupt it or fail.

use std::time::Duration;

use anyhow::Result;
use tidemark_cluster::node_name;

use super::operator::{adopt_rebooted, expect_wait_for_a_fourth};
use crate::check::Promise;
use crate::run::{RECOVERY_LIMIT, SERVICE_LIMIT};
use crate::runner::damage::{Backup, Damage};
use crate::runner::harness::{ALL, Harness, MAJORITY};

const VALUE_BYTES_MIN: u64 = 200;

/// A full, failing or hung disk affects only its own node, and a leader with such a disk hands
/// over.
pub(super) fn bad_disk(harness: &mut Harness) -> Result<()> {
    let (victims, _) = harness.minority();
    for &node in &victims {
        harness.break_disk(node);
    }
    harness.wait(1000..3000)?;
    harness.expect_service()?;
    // Bytes that a failed fsync dropped may look fine until the next power cut.
    if harness.rng.bool() {
        harness.heal()?;
        harness.cut_power(&victims)?;
    }
    Ok(())
}

/// A minority comes back with damaged tails, or without its state.
pub(super) fn damaged_tail(harness: &mut Harness) -> Result<()> {
    let (victims, _) = harness.minority();
    harness.crash(&victims)?;
    for &node in &victims {
        let tail = harness.pick(&Damage::TAILS);
        let choices: [&[_]; 4] =
            [&[tail], &[tail], &[Damage::LostState], &[tail, Damage::LostState]];
        for &damage in harness.pick(&choices) {
            harness.damage(node, damage, &Backup::default())?;
        }
    }
    rejoin(harness, &victims)
}

/// Three followers' tails are damaged, but the leader's log is intact, and that is enough.
pub(super) fn three_damaged_tails(harness: &mut Harness) -> Result<()> {
    let [_, _, a, b, c] = harness.leader_first();
    harness.kill(&[a, b, c])?;
    for node in [a, b, c] {
        let damage = harness.pick(&Damage::TAILS);
        harness.damage(node, damage, &Backup::default())?;
    }
    harness.wait(0..1000)
}

/// Three logs lose segments until they end in one that the state shares, and that is damaged too.
pub(super) fn shared_tails_damaged(harness: &mut Harness) -> Result<()> {
    let [leader, _, a, b, c] = harness.leader_first();
    harness.await_scrub(leader)?;
    harness.wait(1500..2500)?;
    harness.kill(&[a, b, c])?;
    for node in [a, b, c] {
        if harness.uncover_shared_tail(node)? {
            let damage = harness.pick(&Damage::TAILS);
            harness.damage(node, damage, &Backup::default())?;
        }
    }
    harness.heal()?;
    // Otherwise playing this twice could leave corruption in all five states.
    [a, b, c].into_iter().try_for_each(|node| harness.await_scrub(node))
}

/// Every node finds noise after its last record. That is no loss, and any three serve, once those
/// that have also rebooted are adopted.
pub(super) fn torn_write_everywhere(harness: &mut Harness) -> Result<()> {
    harness.kill(&ALL)?;
    let mut rebooted = Vec::new();
    for node in ALL {
        let length = harness.rng.u64(1..8192);
        harness.damage_tail(node, Damage::TornWrite, length)?;
        if harness.is_strict() && harness.rng.bool() {
            harness.lose_runtime_dir(node)?;
            rebooted.push(node);
        }
    }
    let nodes = harness.shuffled_nodes();
    let three = &nodes[..MAJORITY];
    rebooted.retain(|node| three.contains(node));
    if rebooted.is_empty() {
        harness.start(three)?;
    } else {
        expect_wait_for_a_fourth(harness, three)?;
        adopt_rebooted(harness, &rebooted)?;
    }
    harness.expect_service()
}

/// Most nodes lose their state. One copy of it is enough.
pub(super) fn most_states_lost(harness: &mut Harness) -> Result<()> {
    let (nodes, count) = (harness.shuffled_nodes(), harness.rng.usize(MAJORITY..=MAJORITY + 1));
    harness.await_scrub(nodes[count])?;
    harness.kill(&nodes[..count])?;
    let lose = |&node: &usize| harness.damage(node, Damage::LostState, &Backup::default());
    nodes[..count].iter().try_for_each(lose)
}

/// Every disk fills up or, in strict mode, fails. Once the disks are repaired, the cluster
/// recovers.
pub(super) fn all_disks_bad(harness: &mut Harness) -> Result<()> {
    for node in ALL {
        if harness.is_strict() { harness.break_disk(node) } else { harness.fill_disk(node) }
    }
    harness.wait(1500..3000)
}

/// One disk after another is emptied, each as soon as the last node serves from its new disk. A write
/// alone does not show that, because the node passes writes to the leader before it has its seat.
pub(super) fn every_disk_replaced(harness: &mut Harness) -> Result<()> {
    for node in harness.shuffled_nodes() {
        harness.crash(&[node])?;
        harness.damage(node, Damage::EmptyDisk, &Backup::default())?;
        let since = harness.run.clock.now();
        harness.start(&[node])?;
        let serves = |harness: &Harness| {
            let view = harness.run.monitor.reports().views[node].clone();
            let mut members = view.detail.iter().flat_map(|detail| &detail.members);
            let has_seat = view.at > since && members.any(|it| it.id == view.member && !it.learner);
            has_seat && harness.run.load.progress().last_write_sent[node] > since
        };
        if !harness.until(RECOVERY_LIMIT, serves)? {
            let description = format!("{} does not serve from its new disk", node_name(node));
            return Err(harness.report_violation(Promise::Heals, &description));
        }
    }
    Ok(())
}

/// A disk that has been replaced, or is being replaced, comes back to claim its seat.
pub(super) fn replaced_disk_returns(harness: &mut Harness) -> Result<()> {
    let [node, ..] = harness.shuffled_nodes();
    let backup = backup_for(harness, node, Damage::OldCopy)?;
    harness.kill(&[node])?;
    harness.damage(node, Damage::EmptyDisk, &backup)?;
    harness.start(&[node])?;
    harness.wait(0..1500)?;
    harness.crash(&[node])?;
    let damage = harness.pick(&[Damage::OldCopy, Damage::OldCopyInPlace, Damage::EmptyDisk]);
    harness.damage(node, damage, &backup)
}

/// A minority comes back with empty disks or old copies, which replace the old disks in the
/// membership.
pub(super) fn changed_disk(harness: &mut Harness) -> Result<()> {
    let (mut victims, _) = harness.minority();
    let damage = harness.pick(&Damage::DISKS);
    // Only a peer's memory reveals a rollback in place, and two of them could outnumber it.
    victims.truncate(if damage == Damage::OldCopyInPlace { 1 } else { 2 });
    let backups: Vec<_> =
        victims.iter().map(|&node| backup_for(harness, node, damage)).collect::<Result<_>>()?;
    harness.crash(&victims)?;
    for (&node, backup) in victims.iter().zip(&backups) {
        harness.damage(node, damage, backup)?;
    }
    rejoin(harness, &victims)
}

/// A damaged node must catch up and vote again even when no client is writing.
pub(super) fn damage_at_rest(harness: &mut Harness) -> Result<()> {
    let [node, ..] = harness.shuffled_nodes();
    let choices = [harness.pick(&Damage::TAILS), harness.pick(&Damage::DISKS), Damage::LostState];
    let damage = harness.pick(&choices);
    let backup = backup_for(harness, node, damage)?;
    harness.pause_clients()?;
    harness.crash(&[node])?;
    harness.damage(node, damage, &backup)?;
    harness.heal().map(drop)
}

/// One bit is flipped where it will be read. The data is repaired from a peer, and never served.
pub(super) fn corruption(harness: &mut Harness) -> Result<()> {
    let [node, laggard, ..] = harness.shuffled_nodes();
    let damage = harness.pick(&[
        Damage::CorruptSegment,
        Damage::MissingSegment,
        Damage::CorruptState,
        Damage::CorruptMeta,
    ]);
    if matches!(damage, Damage::CorruptSegment | Damage::MissingSegment) {
        // Whoever catches up will ask for the older segments.
        harness.kill(&[laggard])?;
        harness.wait(300..1500)?;
    }
    if matches!(damage, Damage::CorruptMeta | Damage::MissingSegment) || harness.rng.bool() {
        harness.crash(&[node])?;
    }
    harness.damage(node, damage, &Backup::default())?;
    if damage == Damage::CorruptState && harness.rng.u8(..3) == 0 {
        // With nobody reading, only the scrub can find it.
        harness.pause_clients()?;
        harness.await_scrub(node)?;
    } else if damage == Damage::CorruptState {
        // Reading every key shows whether it is served.
        harness.start(&[node])?;
        harness.expect_every_key(&[node], RECOVERY_LIMIT)?;
    }
    Ok(())
}

/// Every node has bad values at once, from flipped bits and from unreadable sectors. Each must still
/// give every key, stay up, and end with sound files.
pub(super) fn corruption_everywhere(harness: &mut Harness) -> Result<()> {
    harness.wait(1000..2000)?;
    // A clean stop takes a snapshot, so that even a young cluster has blob files.
    for node in ALL {
        harness.terminate(node)?;
        harness.heal()?;
    }
    for node in ALL {
        for _ in 0..harness.rng.usize(1..=4) {
            harness.damage(node, Damage::CorruptValues, &Backup::default())?;
        }
        if harness.is_mounted() {
            harness.damage(node, Damage::UnreadableValues, &Backup::default())?;
        }
    }
    harness.expect_service()?;
    let nodes = harness.shuffled_nodes();
    harness.expect_every_key(&nodes, SERVICE_LIMIT)?;
    // A crash may come in the middle of a repair.
    let [node, ..] = harness.shuffled_nodes();
    harness.crash(&[node])?;
    harness.heal()?;
    harness.await_scrubs(&ALL)?;
    let is_repaired = |harness: &Harness| {
        let reports = harness.run.monitor.reports();
        reports.views.iter().all(|it| it.detail.as_ref().is_some_and(|it| it.damaged_files == 0))
    };
    if !harness.until(RECOVERY_LIMIT, is_repaired)? {
        return Err(harness.report_violation(Promise::Heals, "a damaged file is never repaired"));
    }
    // What is left of the bad sectors holds no value, but the runner copies whole directories.
    harness.machines.mounts.iter().for_each(|mount| mount.disk().mend_sectors());
    Ok(())
}

/// Every node has a flipped bit anywhere in one of its tables. The cluster must heal unaided.
pub(super) fn corrupt_tables_everywhere(harness: &mut Harness) -> Result<()> {
    harness.wait(1000..2000)?;
    // A clean stop takes a snapshot, so that even a young cluster has tables.
    for node in ALL {
        harness.terminate(node)?;
        harness.heal()?;
    }
    for node in ALL {
        harness.damage(node, Damage::CorruptTable, &Backup::default())?;
    }
    harness.await_scrubs(&ALL)
}

/// This loses writes in plain Raft. See [`forgetful_meets_two_behind`].
pub(super) fn short_log_meets_two_behind(harness: &mut Harness) -> Result<()> {
    let damage = harness.pick(&Damage::TAILS);
    forgetful_meets_two_behind(harness, damage)
}

/// The same with an empty disk or an old copy.
pub(super) fn changed_disk_meets_two_behind(harness: &mut Harness) -> Result<()> {
    let damage = harness.pick(&Damage::DISKS);
    forgetful_meets_two_behind(harness, damage)
}

/// Three nodes acknowledge writes that two never see. One of the three forgets some of them and
/// meets those two, and together they are a majority. They must not carry on without the writes.
fn forgetful_meets_two_behind(harness: &mut Harness, damage: Damage) -> Result<()> {
    let mut nodes = harness.leader_first();
    harness.rng.shuffle(&mut nodes[..MAJORITY]);
    let [forgetful, a, b, behind @ ..] = nodes;
    let backup = backup_for(harness, forgetful, damage)?;
    harness.separate("partition", &behind, &[forgetful, a, b]);
    let writes_shared = harness.run.load.progress().writes;
    harness.expect_service()?;
    harness.wait(200..800)?;
    harness.kill(&[a, b, forgetful])?;
    let member = harness.run.monitor.reports().views[forgetful].member;
    let has_rebooted = harness.rng.bool();
    if has_rebooted {
        harness.lose_runtime_dir(forgetful)?;
    }
    if Damage::TAILS.contains(&damage) && harness.rng.bool() {
        // Cut off acknowledged writes, but none that the two lagging nodes could remember this one
        // having.
        let unshared_bytes = (harness.run.load.progress().writes - writes_shared) * VALUE_BYTES_MIN;
        let length = unshared_bytes * harness.rng.u64(30..100) / 100;
        harness.damage_tail(forgetful, damage, length.max(1))?;
    } else {
        harness.damage(forgetful, damage, &backup)?;
    }
    // The held bytes would bring the two up to date.
    for node in behind {
        harness.reset_connections(node);
    }
    harness.restore_network();
    let since = harness.run.clock.now();
    harness.start(&[forgetful])?;
    harness.wait(2000..3000)?;

    // So far the reboot alone may have made the three wait. An operator can truly say of a damaged
    // disk that it is the latest copy, and then only its doubt holds it back.
    if has_rebooted && Damage::TAILS.contains(&damage) {
        let view = |harness: &Harness| harness.run.monitor.reports().views[forgetful].clone();
        let has_reported = harness.until(SERVICE_LIMIT, |it| view(it).at > since)?;
        // A disk that has given up its id waits for that reason, and not for its reboot.
        if has_reported && view(harness).member == member {
            adopt_rebooted(harness, &[forgetful])?;
            harness.wait(2000..3000)?;
        }
    }
    Ok(())
}

/// Four nodes commit writes, and lose power. The last write is damaged on two
/// of them, which then meet the fifth node. These three must not carry on without it.
pub(super) fn damaged_last_writes(harness: &mut Harness) -> Result<()> {
    if !harness.is_strict() {
        return Ok(());
    }
    let [leader, holder, damaged @ .., behind] = harness.leader_first();
    let four = [damaged[0], damaged[1], leader, holder];
    harness.kill(&[behind])?;
    // With slow fsyncs, the power cut nearly always finds synced writes that no ack mark covers
    // yet.
    harness.slow_disks(&four, Duration::from_millis(30));
    harness.expect_service()?;
    harness.wait(600..900)?;
    harness.cut_power(&four)?;
    for node in damaged {
        let damage =
            harness.pick(&[Damage::FlippedTail, Damage::ZeroedTail, Damage::TruncatedTail]);
        let length = harness.rng.u64(1..4096);
        harness.damage_tail(node, damage, length)?;
        harness.repair_disk(node);
    }
    harness.start(&[damaged[0], damaged[1], behind])?;
    // Otherwise the reboot alone would make the three wait.
    harness.wait(1000..1500)?;
    adopt_rebooted(harness, &damaged)?;
    harness.wait(2000..3000)
}

/// Copies the node's disk if the damage calls for that, and lets every peer see it move on.
fn backup_for(harness: &mut Harness, node: usize, damage: Damage) -> Result<Backup> {
    if !damage.needs_backup() {
        return Ok(Backup::default());
    }
    match harness.rng.u8(..3) {
        0 => harness.terminate(node)?,
        1 => harness.kill(&[node])?,
        _ => harness.pause(&[node]),
    }
    let backup = harness.back_up(node)?;
    harness.heal()?;
    harness.wait(1000..1500)?;
    Ok(backup)
}

/// Starts the damaged nodes, and perhaps crashes them or the leader before they have recovered.
fn rejoin(harness: &mut Harness, victims: &[usize]) -> Result<()> {
    harness.expect_service()?;
    harness.start(victims)?;
    let time_limit = Duration::from_millis(1 << harness.rng.u8(3..11));
    harness.until(time_limit, |_| false)?;
    let leader = harness.leader_first()[0];
    match harness.rng.u8(..4) {
        0 => harness.crash(victims),
        1 => harness.kill(&[leader]),
        _ => Ok(()),
    }
}
