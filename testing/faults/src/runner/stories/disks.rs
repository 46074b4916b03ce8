//! Disks forget, rot and fail.

use std::time::Duration;

use anyhow::Result;

use crate::check::Promise;
use crate::runner::damage::{Backup, Damage};
use crate::runner::stage::{ALL, MAJORITY, Stage};
use crate::trial::RECOVERY_LIMIT;
use tidemark_cluster::node_name;

const VALUE_BYTES_MIN: u64 = 200;

/// A full, failing or hung disk costs that node only, and a leader with one gives way.
pub(super) fn bad_disk(stage: &mut Stage) -> Result<()> {
    let (victims, _) = stage.minority();
    for &node in &victims {
        stage.spoil_disk(node);
    }
    stage.wait(1000..3000)?;
    stage.expect_service()?;
    // Bytes that a failed flush dropped may look fine until the next power cut.
    if stage.rng.bool() {
        stage.heal()?;
        stage.cut_power(&victims)?;
    }
    Ok(())
}

/// A minority comes back with damaged tails, or without its state.
pub(super) fn damaged_tail(stage: &mut Stage) -> Result<()> {
    let (victims, _) = stage.minority();
    stage.strike(&victims)?;
    for &node in &victims {
        let tail = stage.pick(&Damage::TAILS);
        let choices: [&[_]; 4] =
            [&[tail], &[tail], &[Damage::LostState], &[tail, Damage::LostState]];
        for &damage in stage.pick(&choices) {
            stage.damage(node, damage, &Backup::default())?;
        }
    }
    rejoin(stage, &victims)
}

/// Most disks are damaged, but the leader's is whole, and that is enough.
pub(super) fn three_damaged_tails(stage: &mut Stage) -> Result<()> {
    let [_, _, a, b, c] = stage.leader_first();
    stage.kill(&[a, b, c])?;
    for node in [a, b, c] {
        let damage = stage.pick(&Damage::TAILS);
        stage.damage(node, damage, &Backup::default())?;
    }
    stage.wait(0..1000)
}

/// Three logs lose segments until they end in one that the state shares, and that is damaged too.
pub(super) fn shared_tails_damaged(stage: &mut Stage) -> Result<()> {
    let [leader, _, a, b, c] = stage.leader_first();
    stage.await_scrub(leader)?;
    stage.wait(1500..2500)?;
    stage.kill(&[a, b, c])?;
    for node in [a, b, c] {
        if stage.uncover_shared_tail(node)? {
            let damage = stage.pick(&Damage::TAILS);
            stage.damage(node, damage, &Backup::default())?;
        }
    }
    stage.heal()?;
    // Otherwise playing this twice could leave rot in all five states.
    [a, b, c].into_iter().try_for_each(|node| stage.await_scrub(node))
}

/// Every node finds noise after its last record. That is no loss, and any three serve.
pub(super) fn torn_write_everywhere(stage: &mut Stage) -> Result<()> {
    stage.kill(&ALL)?;
    for node in ALL {
        let length = stage.rng.u64(1..8192);
        stage.damage_tail(node, Damage::TornWrite, length)?;
        if stage.is_strict() && stage.rng.bool() {
            stage.lose_runtime_dir(node)?;
        }
    }
    let nodes = stage.cast();
    stage.start(&nodes[..MAJORITY])?;
    stage.expect_service()
}

/// Most nodes lose their state. One copy of it is enough.
pub(super) fn most_states_lost(stage: &mut Stage) -> Result<()> {
    let (nodes, count) = (stage.cast(), stage.rng.usize(MAJORITY..=MAJORITY + 1));
    stage.await_scrub(nodes[count])?;
    stage.kill(&nodes[..count])?;
    let lose = |&node: &usize| stage.damage(node, Damage::LostState, &Backup::default());
    nodes[..count].iter().try_for_each(lose)
}

/// Every disk fills up or, in the strict tier, fails. Once that is mended, the cluster recovers.
pub(super) fn all_disks_bad(stage: &mut Stage) -> Result<()> {
    for node in ALL {
        if stage.is_strict() { stage.spoil_disk(node) } else { stage.fill_disk(node) }
    }
    stage.wait(1500..3000)
}

/// One disk after another is emptied, each as soon as the last node serves again.
pub(super) fn every_disk_replaced(stage: &mut Stage) -> Result<()> {
    for node in stage.cast() {
        stage.strike(&[node])?;
        stage.damage(node, Damage::EmptyDisk, &Backup::default())?;
        let since = stage.trial.clock.now();
        stage.start(&[node])?;
        let serves = |stage: &Stage| stage.trial.load.progress().last_write_sent[node] > since;
        if !stage.until(RECOVERY_LIMIT, serves)? {
            let story = format!("{} does not serve from its new disk", node_name(node));
            return Err(stage.convict(Promise::Heals, &story));
        }
    }
    Ok(())
}

/// A disk that has been replaced, or is being replaced, comes back to claim its seat.
pub(super) fn replaced_disk_returns(stage: &mut Stage) -> Result<()> {
    let [node, ..] = stage.cast();
    let backup = backup_for(stage, node, Damage::OldCopy)?;
    stage.kill(&[node])?;
    stage.damage(node, Damage::EmptyDisk, &backup)?;
    stage.start(&[node])?;
    stage.wait(0..1500)?;
    stage.strike(&[node])?;
    let damage = stage.pick(&[Damage::OldCopy, Damage::OldCopyInPlace, Damage::EmptyDisk]);
    stage.damage(node, damage, &backup)
}

/// A minority comes back with empty disks or old copies, and is swapped in for its old self.
pub(super) fn changed_disk(stage: &mut Stage) -> Result<()> {
    let (mut victims, _) = stage.minority();
    let damage = stage.pick(&Damage::DISKS);
    // Only a peer's memory reveals a rollback in place, and two of them could outnumber it.
    victims.truncate(if damage == Damage::OldCopyInPlace { 1 } else { 2 });
    let backups: Vec<_> =
        victims.iter().map(|&node| backup_for(stage, node, damage)).collect::<Result<_>>()?;
    stage.strike(&victims)?;
    for (&node, backup) in victims.iter().zip(&backups) {
        stage.damage(node, damage, backup)?;
    }
    rejoin(stage, &victims)
}

/// With no client to bring it news, a damaged node must still catch up and vote again.
pub(super) fn damage_at_rest(stage: &mut Stage) -> Result<()> {
    let [node, ..] = stage.cast();
    let choices = [stage.pick(&Damage::TAILS), stage.pick(&Damage::DISKS), Damage::LostState];
    let damage = stage.pick(&choices);
    let backup = backup_for(stage, node, damage)?;
    stage.rest()?;
    stage.strike(&[node])?;
    stage.damage(node, damage, &backup)?;
    stage.heal().map(drop)
}

/// One bit rots where it will be read. It is repaired from a peer, and never served.
pub(super) fn rot(stage: &mut Stage) -> Result<()> {
    let [node, laggard, ..] = stage.cast();
    let damage = stage.pick(&[
        Damage::RottenSegment,
        Damage::MissingSegment,
        Damage::RottenState,
        Damage::RottenMeta,
    ]);
    if matches!(damage, Damage::RottenSegment | Damage::MissingSegment) {
        // Whoever catches up will ask for the older segments.
        stage.kill(&[laggard])?;
        stage.wait(300..1500)?;
    }
    if matches!(damage, Damage::RottenMeta | Damage::MissingSegment) || stage.rng.bool() {
        stage.strike(&[node])?;
    }
    stage.damage(node, damage, &Backup::default())?;
    if damage == Damage::RottenState && stage.rng.u8(..3) == 0 {
        // With nobody reading, only the scrub can find it.
        stage.rest()?;
        stage.await_scrub(node)?;
    } else if damage == Damage::RottenState {
        // Reading every key shows whether it is served.
        stage.start(&[node])?;
        if let Err(error) = stage.trial.load.scan(node, true, RECOVERY_LIMIT) {
            let story = format!("{} cannot be read after rot: {error}", node_name(node));
            return Err(stage.convict(Promise::Heals, &story));
        }
    }
    Ok(())
}

/// The story that loses writes in plain Raft: see [`forgetful_meets_two_behind`].
pub(super) fn short_log_meets_two_behind(stage: &mut Stage) -> Result<()> {
    let damage = stage.pick(&Damage::TAILS);
    forgetful_meets_two_behind(stage, damage)
}

/// The same with an empty disk or an old copy.
pub(super) fn changed_disk_meets_two_behind(stage: &mut Stage) -> Result<()> {
    let damage = stage.pick(&Damage::DISKS);
    forgetful_meets_two_behind(stage, damage)
}

/// Three nodes acknowledge writes that two never see. One of the three forgets some of them and
/// meets those two, and together they are a majority. They must not carry on without the writes.
fn forgetful_meets_two_behind(stage: &mut Stage, damage: Damage) -> Result<()> {
    let mut nodes = stage.leader_first();
    stage.rng.shuffle(&mut nodes[..MAJORITY]);
    let [forgetful, a, b, behind @ ..] = nodes;
    let backup = backup_for(stage, forgetful, damage)?;
    stage.separate("partition", &behind, &[forgetful, a, b]);
    let writes_shared = stage.trial.load.progress().writes;
    stage.expect_service()?;
    stage.wait(200..800)?;
    stage.kill(&[a, b, forgetful])?;
    if stage.rng.bool() {
        stage.lose_runtime_dir(forgetful)?;
    }
    if Damage::TAILS.contains(&damage) && stage.rng.bool() {
        // A cut that takes acknowledged writes, but none that the two could remember it having.
        let unshared_bytes = (stage.trial.load.progress().writes - writes_shared) * VALUE_BYTES_MIN;
        let length = unshared_bytes * stage.rng.u64(30..100) / 100;
        stage.damage_tail(forgetful, damage, length.max(1))?;
    } else {
        stage.damage(forgetful, damage, &backup)?;
    }
    // The held bytes would bring the two up to date.
    for node in behind {
        stage.reset_connections(node);
    }
    stage.mend();
    stage.start(&[forgetful])?;
    stage.wait(2000..3000)
}

/// Four nodes commit writes after one fsync each, and lose power. The last write is damaged on two of
/// them, which meet the fifth node. These three must not carry on without it.
pub(super) fn damaged_last_writes(stage: &mut Stage) -> Result<()> {
    if !stage.is_strict() {
        return Ok(());
    }
    let [leader, holder, damaged @ .., behind] = stage.leader_first();
    let four = [damaged[0], damaged[1], leader, holder];
    stage.kill(&[behind])?;
    // With slow fsyncs, the cut nearly always finds acknowledged writes that are not yet marked.
    stage.slow_disks(&four, Duration::from_millis(30));
    stage.expect_service()?;
    stage.wait(600..900)?;
    stage.cut_power(&four)?;
    for node in damaged {
        let damage = stage.pick(&[Damage::FlippedTail, Damage::ZeroedTail, Damage::TruncatedTail]);
        let length = stage.rng.u64(1..4096);
        stage.damage_tail(node, damage, length)?;
        stage.cure_disk(node);
    }
    stage.start(&[damaged[0], damaged[1], behind])?;
    stage.wait(2000..3000)
}

/// Copies the node's disk if the damage calls for that, and lets every peer see it move on.
fn backup_for(stage: &mut Stage, node: usize, damage: Damage) -> Result<Backup> {
    if !damage.needs_backup() {
        return Ok(Backup::default());
    }
    match stage.rng.u8(..3) {
        0 => stage.terminate(node)?,
        1 => stage.kill(&[node])?,
        _ => stage.pause(&[node]),
    }
    let backup = stage.back_up(node)?;
    stage.heal()?;
    stage.wait(1000..1500)?;
    Ok(backup)
}

/// Starts the damaged nodes, and perhaps strikes them or the leader before they have recovered.
fn rejoin(stage: &mut Stage, victims: &[usize]) -> Result<()> {
    stage.expect_service()?;
    stage.start(victims)?;
    let patience = Duration::from_millis(1 << stage.rng.u8(3..11));
    stage.until(patience, |_| false)?;
    let leader = stage.leader_first()[0];
    match stage.rng.u8(..4) {
        0 => stage.strike(victims),
        1 => stage.kill(&[leader]),
        _ => Ok(()),
    }
}
