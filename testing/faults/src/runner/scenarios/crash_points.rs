//! Scenarios in which a node crashes in the middle of an operation, such as a snapshot.
//!
//! On a mounted disk, a breakpoint stops the node at a file operation that belongs to it, or a few
//! changes later. The report counts a crash as having landed there only if the breakpoint fired.

use std::time::Duration;

use anyhow::Result;
use tidemark_harness::mount::{Access, Breakpoint};

use crate::runner::damage::{Backup, Damage};
use crate::runner::harness::{ALL, Harness};

/// How long a scenario waits for its breakpoint before it crashes the node anyway.
const BREAKPOINT_WAIT: Duration = Duration::from_secs(5);
const CHANGES: &[Access] =
    &[Access::Write, Access::Sync, Access::Create, Access::Rename, Access::Remove];

/// An operation in which to crash a node, recognised by the file operation that begins it.
struct CrashPoint {
    name: &'static str,
    accesses: &'static [Access],
    path_part: &'static str,
    /// How many file operations it lasts, roughly.
    changes: u32,
}

const VOTING: CrashPoint =
    CrashPoint { name: "an election", accesses: &[Access::Write], path_part: "meta", changes: 6 };
const TRIMMING: CrashPoint = CrashPoint {
    name: "the deletion of a segment",
    accesses: &[Access::Rename, Access::Remove],
    path_part: ".seg",
    changes: 6,
};
const LISTING: CrashPoint = CrashPoint {
    name: "sealing or trimming",
    accesses: &[Access::Write],
    path_part: "list.",
    changes: 8,
};
const SNAPSHOTTING: CrashPoint =
    CrashPoint { name: "a snapshot", accesses: &[Access::Create], path_part: ".sst", changes: 40 };
const BLOB_FLUSH: CrashPoint = CrashPoint {
    name: "the creation of a blob file",
    accesses: &[Access::Create],
    path_part: ".values",
    changes: 30,
};
const SAVING: CrashPoint = CrashPoint {
    name: "a change of the list of blob files",
    accesses: &[Access::Create],
    path_part: "VALUES.next",
    changes: 30,
};
const DISCARDING: CrashPoint = CrashPoint {
    name: "the deletion of a blob file",
    accesses: &[Access::Rename],
    path_part: ".values",
    changes: 20,
};
const REUSING: CrashPoint = CrashPoint {
    name: "the reuse of a blob file",
    accesses: &[Access::Rename],
    path_part: "spent/",
    changes: 20,
};
const RECEIVING: CrashPoint = CrashPoint {
    name: "a transfer",
    accesses: &[Access::Create],
    path_part: "incoming",
    changes: 40,
};
const INSTALLING: CrashPoint = CrashPoint {
    name: "an installation",
    accesses: &[Access::Rename],
    path_part: "incoming",
    changes: 12,
};
const RECOVERING: CrashPoint =
    CrashPoint { name: "recovery", accesses: CHANGES, path_part: "", changes: 60 };

/// The leader dies, and a voter crashes as it records its term or vote. The voter is back at once,
/// in time to vote a second time if it has forgotten.
pub(super) fn election(harness: &mut Harness) -> Result<()> {
    let [leader, voter, ..] = harness.leader_first();
    set_breakpoint(harness, voter, &VOTING);
    harness.kill(&[leader])?;
    crash_at(harness, voter, &VOTING, Duration::from_millis(700))?;
    harness.start(&[voter, leader])?;
    harness.wait(0..500)?;
    let [successor, ..] = harness.leader_first();
    harness.kill(&[successor])
}

/// One node crashes as it rewrites its list of segments, and another as it deletes a segment.
pub(super) fn trimming(harness: &mut Harness) -> Result<()> {
    crash_two(harness, [&LISTING, &TRIMMING])
}

fn crash_two(harness: &mut Harness, crash_points: [&CrashPoint; 2]) -> Result<()> {
    for (node, point) in harness.shuffled_nodes().into_iter().zip(crash_points) {
        set_breakpoint(harness, node, point);
        crash_at(harness, node, point, BREAKPOINT_WAIT)?;
    }
    Ok(())
}

/// A node crashes as RocksDB writes a table file for a snapshot.
pub(super) fn snapshot(harness: &mut Harness) -> Result<()> {
    let [node, ..] = harness.shuffled_nodes();
    set_breakpoint(harness, node, &SNAPSHOTTING);
    crash_at(harness, node, &SNAPSHOTTING, BREAKPOINT_WAIT)
}

/// One node crashes as its state links a segment, and another as its log reuses a discarded blob
/// file.
pub(super) fn segment_sharing(harness: &mut Harness) -> Result<()> {
    crash_two(harness, [&BLOB_FLUSH, &REUSING])
}

/// One node crashes as it saves its list of blob files, and another as it deletes collected ones.
pub(super) fn collection(harness: &mut Harness) -> Result<()> {
    crash_two(harness, [&SAVING, &DISCARDING])
}

/// A node needs a peer's state, because it lost its own or the log has been trimmed. It crashes as
/// it receives or installs that state, or else its peers are killed during the transfer.
pub(super) fn transfer(harness: &mut Harness) -> Result<()> {
    let [node, others @ ..] = harness.shuffled_nodes();
    harness.kill(&[node])?;
    let damage = harness.pick(&[None, Some(Damage::LostState), Some(Damage::EmptyDisk)]);
    if damage.is_some() || !harness.is_outrun_within(node, 2 * BREAKPOINT_WAIT)? {
        harness.damage(node, damage.unwrap_or(Damage::LostState), &Backup::default())?;
    }
    for _ in 0..2 {
        let point = harness.pick(&[&RECEIVING, &INSTALLING]);
        set_breakpoint(harness, node, point);
        harness.start(&[node])?;
        if harness.rng.u8(..4) == 0 {
            await_crash_point(harness, node, point, BREAKPOINT_WAIT)?;
            return harness.kill(&others);
        }
        crash_at(harness, node, point, BREAKPOINT_WAIT)?;
    }
    Ok(())
}

/// A node crashes again and again as it starts, with or without a damaged tail to repair.
pub(super) fn recovery(harness: &mut Harness) -> Result<()> {
    let [node, ..] = harness.shuffled_nodes();
    harness.crash(&[node])?;
    let damage = harness.pick(&Damage::TAILS);
    if harness.rng.bool() && harness.is_tidemark() {
        harness.damage(node, damage, &Backup::default())?;
    }
    for _ in 0..4 {
        set_breakpoint(harness, node, &RECOVERING);
        harness.start(&[node])?;
        crash_at(harness, node, &RECOVERING, Duration::from_millis(500))?;
    }
    Ok(())
}

/// Nodes crash while the cluster is being created. Every run begins with this, before the shuffled
/// scenarios.
pub(in crate::runner) fn bootstrap(harness: &mut Harness) -> Result<()> {
    let [first, second, ..] = harness.shuffled_nodes();
    let point = CrashPoint { name: "bootstrap", changes: 150, ..RECOVERING };
    set_breakpoint(harness, first, &point);
    harness.start(&ALL)?;
    let init = harness.machines.cluster.init("")?;
    // An empty disk listens for this long before it lets a cluster be created.
    harness.until(Duration::from_millis(1500), |harness| {
        harness.is_mounted() && harness.machines.mounts[first].is_hung()
    })?;
    crash_at(harness, first, &point, Duration::from_millis(500))?;
    match harness.rng.u8(..3) {
        0 if harness.is_strict() => harness.cut_power(&ALL)?,
        1 => harness.kill(&ALL)?,
        _ => harness.crash(&[second])?,
    }
    // That one `init` must create the cluster, whichever of its replies were lost.
    harness.heal()?;
    init.finish()
}

fn set_breakpoint(harness: &mut Harness, node: usize, point: &CrashPoint) {
    let changes_allowed = harness.rng.u32(..point.changes);
    if let Some(mount) = harness.machines.mounts.get(node) {
        let &CrashPoint { accesses, path_part, .. } = point;
        mount.set_breakpoint(Breakpoint { accesses, path_part, changes_allowed });
    }
}

/// Waits for the breakpoint. Without a mount there is none, and this waits a seeded share of
/// `limit`.
fn await_crash_point(
    harness: &mut Harness,
    node: usize,
    point: &CrashPoint,
    limit: Duration,
) -> Result<()> {
    let share = harness.rng.f64();
    if !harness.is_mounted() {
        harness.until(limit.mul_f64(share * share), |_| false)?;
    } else if harness.until(limit, |harness| harness.machines.mounts[node].is_hung())? {
        harness.record(&format!("landed in {}", point.name), &[node], "");
    }
    Ok(())
}

fn crash_at(harness: &mut Harness, node: usize, point: &CrashPoint, limit: Duration) -> Result<()> {
    await_crash_point(harness, node, point, limit)?;
    harness.crash(&[node])
}
