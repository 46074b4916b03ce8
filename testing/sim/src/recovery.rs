//! `tidemark recover --accept-loss`, on a simulated disk.
//!
//! The new identity comes from the same code as in the server. The I/O around it is the simulator's
//! own and is never interrupted: the server's tests cover crashes inside the command.

use std::sync::Arc;

use tidemark_core::recovery::{NewEpoch, Seats};
use tidemark_log::{Found, Log, Meta, Op, Position};
use tidemark_replica::Identity;

use crate::checks::healing::heal;
use crate::cluster::Cluster;
use crate::coverage::CoverageMark;
use crate::disks::{Disk, log_config};
use crate::faults::Stop;
use crate::host::process::Process;
use crate::host::state::State;
use crate::trace::{At, note};
use crate::violation::{Checked, crash, require};
use crate::world::World;

/// Does what a stuck cluster asks of its operator: recovers the best disk. The cluster must then
/// heal. Does nothing if no disk can be recovered, since only a backup would help.
pub fn recover_stuck_cluster(world: &mut World) -> Checked {
    for machine in best_to_recover(world.cluster()) {
        world.stop(machine, Stop::Clean)?;
        let is_recovered = accept_loss(world, machine)?;
        world.boot_after(machine, 1);
        if is_recovered {
            return require_healing(world, machine);
        }
    }
    Ok(())
}

fn require_healing(world: &mut World, machine: usize) -> Checked {
    let end = heal(world)?;
    let is_stuck = end == CoverageMark::AwaitsOperator;
    require!(
        !is_stuck,
        Liveness,
        "recovering n{machine} did not help{}",
        world.cluster().describe()
    );
    if end == CoverageMark::Healed {
        world.coverage.add(CoverageMark::Recovered);
    }
    Ok(())
}

/// The machines that have the longest log and a sound state. The others may refuse a shorter log.
fn best_to_recover(cluster: Cluster<'_>) -> Vec<usize> {
    let longest = cluster.processes().map(|it| it.last).max().unwrap_or_default();
    let is_fit = |process: &&Process| {
        let (replica, state) = (process.core.replica(), &process.applier.state);
        process.last == longest
            && replica.has_complete_state()
            && !state.is_corrupt
            && !state.has_diverged
            && Seats::of_voters(replica.identity()).is_some()
    };
    cluster.processes().filter(is_fit).map(|process| process.machine).collect()
}

/// Begins a new epoch on a stopped machine. Returns false if the command would refuse.
pub fn accept_loss(world: &mut World, machine: usize) -> Checked<bool> {
    assert!(world.machines[machine].process.is_none(), "the command needs the directory's lock");
    let disk = &mut world.disks[machine];
    let files = Arc::new(disk.files().clone());
    let Ok(found) = Log::examine(files, log_config(&world.plan)) else { return Ok(false) };
    let Ok(old) = Identity::decode(&found.meta.host) else { return Ok(false) };
    let (Some(cluster), Some(seats), Some(held)) =
        (old.membership.cluster, Seats::of_voters(&old), last_readable(disk, &found))
    else {
        return Ok(false);
    };
    // Without `--after`, the command refuses a disk that cannot give all that it claims to hold.
    if held < found.terms.last() {
        return Ok(false);
    }
    let epoch = NewEpoch {
        old: &old,
        old_term: found.meta.term,
        held,
        cluster,
        seats,
        // The server uses the time of day. The margin is for the old cluster, which may go on.
        first_index: world.history.highest_index() + 200,
        first_lost: Some(held.index + 1),
    };
    let identity = epoch.identity(&mut world.rng);
    let position = identity.membership.position;
    note!("n{machine} is recovered at {}, and goes on from {}", At(held), At(position));

    let memory = world.history.note_recovery(held, &identity.membership, world.agenda.now())?;
    disk.snapshot = State { memory, ..State::default() };
    let (old_meta, host) = (found.meta.clone(), identity.encode());
    let write = || {
        let log = found.accept_stepped(old_meta)?;
        log.submit(Op::Reset(position))?;
        log.submit(Op::Save(Meta { term: position.term, vote: None, host: host.clone() }))?;
        log.close()
    };
    write().map_err(crash)?;
    disk.note_identity_saved(host);
    Ok(true)
}

/// The last entry that the snapshot and then the log can give, with all before it.
fn last_readable(disk: &Disk, found: &Found) -> Option<Position> {
    let mut last = disk.snapshot.position();
    if disk.snapshot.is_corrupt || last.index < found.terms.base().index {
        return None;
    }
    if found.terms.term(last.index) == Some(last.term) {
        let reader = disk.inspect_log()?.reader;
        while last.index < found.terms.last().index
            && let Ok(entries) = reader.entries(last.index + 1, last.index + 1, 0)
        {
            last = entries[0].position();
        }
    }
    Some(last)
}
