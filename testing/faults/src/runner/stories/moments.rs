//! Faults that land in the middle of something.
//!
//! On a mounted disk a tripwire stops the node at a file operation that belongs to that something,
//! or a few changes later. Only a tripwire that fired counts as having landed there.

use std::time::Duration;

use anyhow::Result;

use crate::runner::damage::{Backup, Damage};
use crate::runner::stage::{ALL, Stage};
use tidemark_harness::mount::{Access, Tripwire};

/// How long a story waits for its moment before it strikes anyway.
const AMBUSH_LIMIT: Duration = Duration::from_secs(5);
const CHANGES: &[Access] =
    &[Access::Write, Access::Flush, Access::Create, Access::Rename, Access::Remove];

/// What to lie in wait for.
struct Moment {
    name: &'static str,
    accesses: &'static [Access],
    path_part: &'static str,
    /// How many file operations it lasts, roughly.
    changes: u32,
}

const VOTING: Moment =
    Moment { name: "an election", accesses: &[Access::Write], path_part: "meta", changes: 6 };
const TRIMMING: Moment = Moment {
    name: "the deletion of a segment",
    accesses: &[Access::Rename, Access::Remove],
    path_part: ".seg",
    changes: 6,
};
const LISTING: Moment = Moment {
    name: "sealing or trimming",
    accesses: &[Access::Write],
    path_part: "list.",
    changes: 8,
};
const FLUSHING: Moment =
    Moment { name: "a state flush", accesses: &[Access::Create], path_part: ".sst", changes: 40 };
const SHELVING: Moment = Moment {
    name: "the shelving of values",
    accesses: &[Access::Create],
    path_part: ".values",
    changes: 30,
};
const SAVING: Moment = Moment {
    name: "a change of the list of values",
    accesses: &[Access::Create],
    path_part: "VALUES.next",
    changes: 30,
};
const DISCARDING: Moment = Moment {
    name: "the deletion of collected values",
    accesses: &[Access::Rename],
    path_part: ".values",
    changes: 20,
};
const REUSING: Moment = Moment {
    name: "the reuse of a spent file",
    accesses: &[Access::Rename],
    path_part: "spent/",
    changes: 20,
};
const RECEIVING: Moment =
    Moment { name: "a transfer", accesses: &[Access::Create], path_part: "incoming", changes: 40 };
const INSTALLING: Moment = Moment {
    name: "an installation",
    accesses: &[Access::Rename],
    path_part: "incoming",
    changes: 12,
};
const RECOVERING: Moment =
    Moment { name: "recovery", accesses: CHANGES, path_part: "", changes: 60 };

/// The leader dies, and a voter is struck as it records its term or vote. It is back at once, in
/// time to vote again if it has forgotten.
pub(super) fn election(stage: &mut Stage) -> Result<()> {
    let [leader, voter, ..] = stage.leader_first();
    lie_in_wait(stage, voter, &VOTING);
    stage.kill(&[leader])?;
    spring(stage, voter, &VOTING, Duration::from_millis(700))?;
    stage.start(&[voter, leader])?;
    stage.wait(0..500)?;
    let [successor, ..] = stage.leader_first();
    stage.kill(&[successor])
}

/// One node is struck as it rewrites its list of segments, and another as it deletes one.
pub(super) fn trimming(stage: &mut Stage) -> Result<()> {
    strike_two(stage, [&LISTING, &TRIMMING])
}

fn strike_two(stage: &mut Stage, moments: [&Moment; 2]) -> Result<()> {
    for (node, moment) in stage.cast().into_iter().zip(moments) {
        lie_in_wait(stage, node, moment);
        spring(stage, node, moment, AMBUSH_LIMIT)?;
    }
    Ok(())
}

/// A node is struck as RocksDB writes a file.
pub(super) fn state_flush(stage: &mut Stage) -> Result<()> {
    let [node, ..] = stage.cast();
    lie_in_wait(stage, node, &FLUSHING);
    spring(stage, node, &FLUSHING, AMBUSH_LIMIT)
}

/// One node is struck as its state takes a segment, and another as its log takes one back.
pub(super) fn borrowing(stage: &mut Stage) -> Result<()> {
    strike_two(stage, [&SHELVING, &REUSING])
}

/// One node is struck as it saves its list of values, and another as it deletes collected ones.
pub(super) fn collection(stage: &mut Stage) -> Result<()> {
    strike_two(stage, [&SAVING, &DISCARDING])
}

/// A node needs a peer's state, because it lost its own or the log has moved on. It is struck as
/// it receives or installs that, or else the others are killed under it.
pub(super) fn transfer(stage: &mut Stage) -> Result<()> {
    let [node, others @ ..] = stage.cast();
    stage.kill(&[node])?;
    let held = stage.trial.load.progress().revision.cast_unsigned();
    let damage = stage.pick(&[None, Some(Damage::LostState), Some(Damage::EmptyDisk)]);
    let outrun = |stage: &Stage| {
        let views = &stage.trial.monitor.accounts().views;
        others.iter().all(|&peer| views[peer].detail.as_ref().is_some_and(|d| d.first_index > held))
    };
    if damage.is_some() || !stage.until(2 * AMBUSH_LIMIT, outrun)? {
        stage.damage(node, damage.unwrap_or(Damage::LostState), &Backup::default())?;
    }
    for _ in 0..2 {
        let moment = stage.pick(&[&RECEIVING, &INSTALLING]);
        lie_in_wait(stage, node, moment);
        stage.start(&[node])?;
        if stage.rng.u8(..4) == 0 {
            await_moment(stage, node, moment, AMBUSH_LIMIT)?;
            return stage.kill(&others);
        }
        spring(stage, node, moment, AMBUSH_LIMIT)?;
    }
    Ok(())
}

/// A node is struck again and again as it starts, with a damaged tail to repair or without.
pub(super) fn recovery(stage: &mut Stage) -> Result<()> {
    let [node, ..] = stage.cast();
    stage.strike(&[node])?;
    let damage = stage.pick(&Damage::TAILS);
    if stage.rng.bool() && stage.is_tidemark() {
        stage.damage(node, damage, &Backup::default())?;
    }
    for _ in 0..4 {
        lie_in_wait(stage, node, &RECOVERING);
        stage.start(&[node])?;
        spring(stage, node, &RECOVERING, Duration::from_millis(500))?;
    }
    Ok(())
}

/// The cluster is struck as it forms. This is the opening of every run, not one of the deck.
pub(in crate::runner) fn founding(stage: &mut Stage) -> Result<()> {
    let [first, second, ..] = stage.cast();
    let moment = Moment { name: "founding", changes: 150, ..RECOVERING };
    lie_in_wait(stage, first, &moment);
    stage.start(&ALL)?;
    let init = stage.machines.cluster.init("")?;
    // An empty disk listens for this long before it lets a cluster be created.
    stage.until(Duration::from_millis(1500), |stage| {
        stage.is_mounted() && stage.machines.mounts[first].is_hung()
    })?;
    spring(stage, first, &moment, Duration::from_millis(500))?;
    match stage.rng.u8(..3) {
        0 if stage.is_strict() => stage.cut_power(&ALL)?,
        1 => stage.kill(&ALL)?,
        _ => stage.strike(&[second])?,
    }
    // That one command must see it through, whichever of its replies were lost.
    stage.heal()?;
    init.finish()
}

fn lie_in_wait(stage: &mut Stage, node: usize, moment: &Moment) {
    let changes_allowed = stage.rng.u32(..moment.changes);
    if let Some(mount) = stage.machines.mounts.get(node) {
        let &Moment { accesses, path_part, .. } = moment;
        mount.set_tripwire(Tripwire { accesses, path_part, changes_allowed });
    }
}

/// Without a mount there is no tripwire, and a seeded share of `limit` has to do.
fn await_moment(stage: &mut Stage, node: usize, moment: &Moment, limit: Duration) -> Result<()> {
    let share = stage.rng.f64();
    if !stage.is_mounted() {
        stage.until(limit.mul_f64(share * share), |_| false)?;
    } else if stage.until(limit, |stage| stage.machines.mounts[node].is_hung())? {
        stage.record(&format!("landed in {}", moment.name), &[node], "");
    }
    Ok(())
}

fn spring(stage: &mut Stage, node: usize, moment: &Moment, limit: Duration) -> Result<()> {
    await_moment(stage, node, moment, limit)?;
    stage.strike(&[node])
}
