//! The operator's last resort: making a new cluster from one disk, as the runbook says.
//!
//! The seed comes from the same code as in the server, and so does everything after it. The I/O of
//! the commands is the simulator's own: the server's tests cover crashes at each file operation.
//!
//! The operator is careless wherever the rules must catch that. Any disk may be chosen, and `init` is
//! tried before the other disks are set aside. The one duty that no rule can take over is kept: an
//! old node that could not reach the new cluster stays switched off.

use std::sync::Arc;

use tidemark_log::{Found, Log, Meta, Position};
use tidemark_replica::{DiskId, Halt, Identity, Seed, Waiting};

use crate::agenda::{TICK, Time};
use crate::checks::healing::heal;
use crate::clients::RequestKind;
use crate::coverage::CoverageMark;
use crate::disks::{Disk, DiskFault, log_config};
use crate::faults::Stop;
use crate::host::state::State;
use crate::machine::{MachineSet, name_of, number_of};
use crate::random::pick;
use crate::trace::{At, note};
use crate::violation::{Checked, crash, require};
use crate::world::World;

/// Long enough for a cluster to be created or a leader to be elected, if either can happen.
const ATTEMPT: Time = 60 * TICK;
const CREATION_MAX: Time = 1200 * TICK;

/// Follows a run in which the cluster is stuck, or strikes a healed one with a disaster. Either way
/// the operator recovers it, and does so again if the old disks then push out the new ones.
pub fn recover_after(world: &mut World, end: CoverageMark) -> Checked {
    let unmounted = match end {
        CoverageMark::AwaitsOperator => Vec::new(),
        CoverageMark::Healed if world.rng.u8(..8) == 0 => unmount_majority(world)?,
        _ => return Ok(()),
    };
    if recover(world)? {
        return_of_old_nodes(world, &unmounted)?;
    }
    if !unmounted.is_empty() && world.rng.bool() {
        recover(world)?;
    }
    Ok(())
}

/// The power fails under load, often while the leader is cut off. A majority's disks then fail to
/// mount. Returns those machines.
fn unmount_majority(world: &mut World) -> Checked<Vec<usize>> {
    note!("DISASTER");
    if let Some(leader) = world.leader().filter(|_| world.rng.bool()) {
        let until = world.now() + ATTEMPT;
        world.network.isolate(MachineSet::of([leader]), until);
    }
    let duration = world.rng.u64(..ATTEMPT);
    write_for(world, duration)?;
    let membership = world.history.membership().expect("the cluster has healed");
    let mut voters: Vec<usize> = membership.voters().map(|it| number_of(&it.name)).collect();
    let majority = membership.majority();
    world.rng.shuffle(&mut voters);
    voters.truncate(majority);
    stop_all(world, Stop::PowerLoss)?;
    for &machine in &voters {
        world.disks[machine].suffer_at_next_boot(DiskFault::Unmounted);
        world.boot(machine)?;
    }
    world.network.heal();
    Ok(voters)
}

/// Makes a new cluster from any disk that has data, which must then heal. Returns false if no disk
/// has, since only a backup would help.
fn recover(world: &mut World) -> Checked<bool> {
    let how = pick(&mut world.rng, [Stop::Clean, Stop::Kill]);
    let mut members = stop_all(world, how)?;
    world.rng.shuffle(&mut members);
    let Some(at) = members.iter().position(|it| preview(world, *it).is_some()) else {
        return Ok(false);
    };
    members.swap(0, at);
    let seed = members[0];
    if world.rng.u8(..3) == 0 {
        members.truncate(world.rng.usize(1..=members.len()));
    }
    world.operator.configure_new_cluster(&members);

    if world.rng.u8(..4) == 0 && interrupt_accept_loss(world, seed)? {
        world.boot(seed)?;
        world.init_for(seed, ATTEMPT / 2)?;
        let waiting = world.cluster().replica(seed).and_then(tidemark_replica::Replica::waiting);
        require!(waiting == Some(Waiting::IncompleteSeed), Voids, "half a seed says {waiting:?}");
        world.stop(seed, Stop::Kill)?;
        world.machines[seed].boot_at = None;
    }
    accept_loss(world, seed)?;
    let has_data = |it: &usize| world.disks[*it].saved_identity().is_some_and(|it| it.ever_used);
    if members[1..].iter().any(has_data) && world.rng.bool() {
        members.iter().try_for_each(|&machine| world.boot(machine))?;
        world.init_for(seed, ATTEMPT)?;
        let is_created = world.history.is_recovering();
        require!(!is_created, NoFalseAlarm, "init made a cluster of disks that hold other data");
        stop_all(world, Stop::Clean)?;
    }
    members[1..].iter().try_for_each(|&machine| rejoin(world, machine))?;
    for &machine in &members {
        world.boot_after(machine, 1);
    }
    create_under_faults(world, &members)?;

    let end = heal(world)?;
    let is_stuck = end == CoverageMark::AwaitsOperator;
    require!(!is_stuck, Liveness, "recovering n{seed} did not help{}", world.cluster().describe());
    world.coverage.add(CoverageMark::Recovered);
    Ok(end == CoverageMark::Healed)
}

/// Repeats `init` until the new cluster serves. At first its nodes crash and are cut off.
fn create_under_faults(world: &mut World, members: &[usize]) -> Checked {
    let (began, earlier) = (world.now(), world.history.recoveries());
    while world.history.recoveries() == earlier {
        let in_time = world.now() < began + CREATION_MAX;
        require!(in_time, Liveness, "no cluster comes of the seed{}", world.cluster().describe());
        let machine = members[world.rng.usize(..members.len())];
        if world.now() < began + 2 * ATTEMPT {
            match world.rng.u8(..24) {
                0 => world.stop_and_restart(machine, Stop::Kill)?,
                1 => world.stop_and_restart(machine, Stop::PowerLoss)?,
                2 => world.disks[machine].crash_next_boot_after(world.rng.u64(..40)),
                3 => world.network.isolate(MachineSet::of([machine]), world.now() + 10 * TICK),
                _ => {}
            }
        }
        world.request(machine, RequestKind::Put);
        world.init_for(machine, TICK)?;
    }
    Ok(())
}

/// The machines that were left out are switched on, and the disks that failed to mount are back.
/// Each that has a seat for a node of the new cluster must halt before it has done anything.
fn return_of_old_nodes(world: &mut World, unmounted: &[usize]) -> Checked {
    let current = world.history.membership().expect("the cluster has healed").clone();
    let staying: Vec<usize> = (current.members.iter().map(|it| number_of(&it.name)))
        .filter(|machine| !unmounted.contains(machine))
        .collect();
    let mut returned = Vec::new();
    for machine in (0..world.machines.len()).filter(|it| !staying.contains(it)) {
        let disk = &world.disks[machine];
        let is_unmounted = unmounted.contains(&machine);
        let old = if is_unmounted { disk.unmounted_identity() } else { disk.saved_identity() };
        let can_find_successor = old.is_some_and(|old| {
            let is_older =
                old.membership.lineage().map(|it| it.root) == current.lineage().map(|it| it.root);
            let names = || old.membership.members.iter().map(|it| &it.name);
            is_older
                && old.rejoin.is_none()
                && staying.iter().any(|it| names().any(|name| *name == name_of(*it)))
        });
        if can_find_successor {
            world.stop(machine, Stop::PowerLoss)?;
            if is_unmounted {
                world.disks[machine].suffer_at_next_boot(DiskFault::Remounted);
            }
            world.boot_after(machine, 1);
            returned.push(machine);
        }
    }
    write_for(world, ATTEMPT)?;
    for machine in returned {
        // A disk that has lost its identity as well is as good as empty.
        let identity = world.cluster().replica(machine).map(tidemark_replica::Replica::identity);
        let is_old =
            |it: &&Identity| it.mode().is_some() && it.membership.cluster != current.cluster;
        let goes_on = identity.filter(is_old).is_some_and(|it| it.halt.is_none());
        require!(!goes_on, OneHistory, "n{machine} goes on{}", world.cluster().describe());
    }
    Ok(())
}

fn write_for(world: &mut World, duration: Time) -> Checked {
    let end = world.now() + duration;
    while world.now() < end {
        let machine = world.rng.usize(..world.machines.len());
        let kind = pick(&mut world.rng, [RequestKind::Put, RequestKind::Put, RequestKind::Read]);
        world.request(machine, kind);
        world.run_for(TICK)?;
    }
    Ok(())
}

/// Switches every machine off, and returns those that have ever run.
fn stop_all(world: &mut World, how: Stop) -> Checked<Vec<usize>> {
    let machines: Vec<usize> =
        (0..world.machines.len()).filter(|it| world.machines[*it].has_ever_started()).collect();
    for &machine in &machines {
        world.stop(machine, how)?;
        world.machines[machine].boot_at = None;
    }
    Ok(machines)
}

/// A node that says that its state is contradicted is made to rejoin, as the runbook says to do once
/// the others are known to be right.
pub fn rejoin_contradicted_nodes(world: &mut World) -> Checked {
    for machine in 0..world.machines.len() {
        let halt = world.cluster().replica(machine).and_then(|it| it.identity().halt.as_ref());
        if matches!(halt, Some(Halt::Contradicted(_))) {
            world.stop_and_restart(machine, Stop::Clean)?;
            rejoin(world, machine)?;
        }
    }
    Ok(())
}

/// Adopts each of these machines that any of them names as rebooted, while it waits for more voters.
/// In every other run, the operator leaves it running and uses `tidemark vouch`. Nobody vouches for an old copy.
pub fn adopt_waiting_nodes(world: &mut World, machines: &[usize]) -> Checked {
    for &machine in machines {
        let names_it = |other: &usize| {
            let waiting =
                world.cluster().replica(*other).and_then(tidemark_replica::Replica::waiting);
            matches!(waiting, Some(Waiting::Unconfirmed { rebooted, .. }) if rebooted.contains(&name_of(machine)))
        };
        // The others may not know yet that it has been found to be a copy.
        let has_its_id =
            world.cluster().replica(machine).is_some_and(|it| it.identity().has_joined);
        if has_its_id && machines.iter().any(names_it) && !world.disks[machine].is_rolled_back() {
            if world.plan.seed % 2 == 1 {
                vouch(world, machine);
            } else {
                adopt(world, machine)?;
            }
        }
    }
    Ok(())
}

/// Runs `tidemark vouch` for a running node.
pub fn vouch(world: &mut World, machine: usize) {
    let process = world.cluster().replica(machine).expect("it runs").process();
    world.machines[machine].was_vouched_for = true;
    world.call(machine, tidemark_core::Operation::Vouch(process));
}

/// Stops a node, runs `tidemark recover --adopt` on it, and starts it again.
pub fn adopt(world: &mut World, machine: usize) -> Checked {
    note!("n{machine} is adopted");
    world.stop_and_restart(machine, Stop::Clean)?;
    let disk = &mut world.disks[machine];
    // A fault that is still armed may fail the command, which the operator then repeats.
    let files = Arc::new(disk.files().clone());
    let Ok(found) = Log::examine(files, log_config(&world.plan)) else { return Ok(()) };
    let identity = Identity::decode(&found.meta.host).map_err(crash)?;
    let Ok((_, meta)) = tidemark_replica::adopt(&found, identity) else { return Ok(()) };
    let found = found.overruling_vote();
    if found.accept_stepped(meta.clone()).and_then(tidemark_log::SteppedLog::close).is_ok() {
        disk.note_identity_saved(meta.host);
        world.machines[machine].was_vouched_for = true;
        world.coverage.add(CoverageMark::Adopted);
    }
    Ok(())
}

/// Stops a node that has halted for a successor, runs `tidemark recover --resume` on it, and starts it again.
#[cfg(test)]
pub fn resume(world: &mut World, machine: usize) -> Checked {
    world.stop_and_restart(machine, Stop::Clean)?;
    let disk = &mut world.disks[machine];
    let found =
        Log::examine(Arc::new(disk.files().clone()), log_config(&world.plan)).map_err(crash)?;
    let identity = Identity::decode(&found.meta.host).map_err(crash)?;
    let meta = tidemark_replica::resume(&found, identity).map_err(crash)?;
    found.accept_stepped(meta.clone()).and_then(tidemark_log::SteppedLog::close).map_err(crash)?;
    disk.note_identity_saved(meta.host);
    Ok(())
}

/// `tidemark recover --rejoin`, on a stopped machine.
pub fn rejoin(world: &mut World, machine: usize) -> Checked {
    assert!(world.machines[machine].process.is_none(), "the command needs the directory's lock");
    note!("n{machine} is made to rejoin");
    world.history.note_possible_loss(machine, world.now());
    world.disks[machine].set_aside(&world.plan).map_err(crash)
}

/// `tidemark recover --accept-loss`, on a stopped machine whose disk has data.
pub fn accept_loss(world: &mut World, machine: usize) -> Checked {
    let last = become_seed(world, machine)?;
    let memory = world.history.state_at(last)?;
    world.disks[machine].snapshot = State { memory, ..State::default() };
    Ok(())
}

/// The command is killed before it has applied the log. Returns whether there was any to apply.
fn interrupt_accept_loss(world: &mut World, machine: usize) -> Checked<bool> {
    Ok(become_seed(world, machine)? != world.disks[machine].snapshot.position())
}

/// Saves the identity of a seed, and returns the last entry that the seed's state must have.
fn become_seed(world: &mut World, machine: usize) -> Checked<Position> {
    let (found, seed) = preview(world, machine).expect("the disk has data");
    let last = seed.last;
    note!("n{machine} becomes a seed at {}, with a loss from {}", At(last), seed.first_lost);
    let host = Identity::of_seed(name_of(machine), DiskId::random(&mut world.rng), seed).encode();
    let meta = Meta { term: found.meta.term, vote: None, host: host.clone() };
    found
        .overruling_vote()
        .accept_stepped(meta)
        .and_then(tidemark_log::SteppedLog::close)
        .map_err(crash)?;
    world.disks[machine].note_identity_saved(host);
    Ok(last)
}

/// The seed that a stopped machine's disk would make, unless the command would refuse it.
fn preview(world: &World, machine: usize) -> Option<(Found, Seed)> {
    assert!(world.machines[machine].process.is_none(), "the command needs the directory's lock");
    let disk = &world.disks[machine];
    let found = Log::examine(Arc::new(disk.files().clone()), log_config(&world.plan)).ok()?;
    let identity = Identity::decode(&found.meta.host).ok()?;
    let last = last_readable(disk, &found)?;
    let seed = identity.to_seed(&found.terms, disk.snapshot.position(), last)?;
    Some((found, seed))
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
