//! The fault injector: everything that can be done to the cluster from outside. An operator's
//! commands count as faults, because they too must be safe at any moment.
//!
//! A scenario names its faults one by one. In a random run, the [`nemesis`] chooses them.

pub mod nemesis;

use tidemark_core::{Input, Operation};
use tidemark_disk::Fault as IoFault;
use tidemark_log::Index;
use tidemark_replica::{Change, DiskId, ELECTION_TICKS, Space};

use crate::agenda::{TICK, Time};
use crate::cluster::Cluster;
use crate::disks::DiskFault;
use crate::host::process::Work;
use crate::machine::{Io, MachineSet, address_of};
use crate::network::{Connection, Uplink};
use crate::operator::{MISTAKEN_TOKEN, member_id};
use crate::plan::SEEDS_WITHOUT_ROOM;
use crate::random::pick;
use crate::trace::note;
use crate::violation::Checked;
use crate::world::World;

/// The server notices a longer pause than this, at its default tick.
pub const STANDSTILL: Time = 60 * TICK;

/// A node that runs has by then heard that a disk has room again, or counts its node as silent.
const NEWS_TIME_MAX: Time = 4 * ELECTION_TICKS * TICK;

/// How a process ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// It shuts down in good order.
    Clean,
    /// It is killed, and the page cache survives.
    Kill,
    /// The machine loses power, and with it any part of what was not synced.
    PowerLoss,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The process ends, and another starts after `down`.
    Stop { machine: usize, how: Stop, down: Time },
    /// The process gets SIGTERM, so it passes its leadership on before it stops. Another starts at once.
    Terminate { machine: usize },
    /// The disk suffers this just before the machine's next boot.
    Disk { machine: usize, fault: DiskFault },
    /// The process dies in the middle of an operation, after so many changes to its disk. If the
    /// machine is down, the next process does, as it recovers.
    CrashAfter { machine: usize, changes: u64 },
    /// The process is frozen.
    Pause { machine: usize, lasts: Time },
    /// The whole machine is frozen, and its clocks with it.
    Suspend { machine: usize, lasts: Time },

    /// Messages are lost in one direction.
    Cut { from: MachineSet, to: MachineSet, lasts: Time },
    /// Messages between `side` and the others are lost in both directions.
    Isolate { side: MachineSet, lasts: Time },
    /// Of the two connections from each peer, only one is cut.
    CutOneConnection { to: MachineSet, connection: Connection, lasts: Time },
    /// A connection is reset, and both ends notice. What was on its way is lost, or arrives late.
    Reset { from: usize, to: usize, loses: bool },
    /// All that this machine sends is delayed by this much from now on.
    Distant { machine: usize, delay: Time },

    /// Each operation of the log takes up to `step`. A large step is a hung disk.
    SlowDisk { machine: usize, step: Time, lasts: Time },
    /// Writes reach the page cache as fast as ever, and no fsync of entries returns.
    HungSync { machine: usize, lasts: Time },
    /// No entry is applied.
    HungState { machine: usize, lasts: Time },
    /// No I/O under the state returns: applying, snapshots and reads all hang. The log works.
    HungStateDisk { machine: usize, lasts: Time },
    /// The state's compaction is this many percent of the way to stalling, until the process ends.
    CompactionBehind { machine: usize, percent: u8 },
    /// The disk has this much room from now on.
    Room { machine: usize, space: Space },
    /// The disk has no free space.
    FullDisk { machine: usize, lasts: Time },
    /// An operation of this kind returns an error, once `after` of them have succeeded.
    FailingDisk { machine: usize, what: IoFault, after: u64, lasts: Time },
    /// A full disk has room again.
    RestoreCapacity { machine: usize },
    /// A bit flips in a sealed segment of the log.
    CorruptLog { machine: usize },
    /// A file of the state fails its checksum.
    CorruptState { machine: usize },
    /// The state applies its next entry wrongly, and nothing fails.
    MisapplyEntry { machine: usize },

    /// The operator copies the disk, which [`DiskFault::OldCopy`] may bring back.
    Backup { machine: usize },
    /// The operator sends one request to init, although the cluster exists.
    Init { machine: usize },
    /// The operator asks for this machine to lead.
    MoveLeader { machine: usize },
    /// If this spare has never run, the operator gives its first process the wrong `--durability`.
    Misconfigure { machine: usize },
    /// The operator adds a member, and starts its machine if that is a spare.
    Add { machine: usize, learner: bool },
    /// The operator makes a learner a voter.
    Promote { machine: usize },
    /// The operator removes a member.
    Remove { machine: usize },
    /// The operator moves a member's seat to the address of another machine, and starts that if it is a spare.
    Move { machine: usize, to: usize },
}

impl Fault {
    /// Whether this ends an earlier fault, and so happens even while the cluster heals.
    pub fn is_repair(self) -> bool {
        matches!(self, Self::RestoreCapacity { .. } | Self::CompactionBehind { percent: 0, .. })
    }

    /// Makes the fault happen now.
    #[expect(clippy::too_many_lines, reason = "it is a table")]
    pub fn apply(self, world: &mut World) -> Checked {
        note!("FAULT {self:?}");
        let now = world.now();
        match self {
            Self::Stop { machine, how, down } => {
                if world.machines[machine].has_ever_started() {
                    world.stop(machine, how)?;
                    world.boot_after(machine, down);
                }
            }
            Self::Terminate { machine } => {
                world.schedule(machine, 0, Work::Input(Input::StepDown));
                world.schedule(machine, 2 * ELECTION_TICKS * TICK, Work::Exit);
            }
            Self::Disk { machine, fault } => world.disks[machine].suffer_at_next_boot(fault),
            Self::CrashAfter { machine, changes } => match world.machines[machine].process {
                Some(_) => world.disks[machine].files().halt_after(changes),
                None => world.disks[machine].crash_next_boot_after(changes),
            },
            Self::Pause { machine, lasts } => {
                world.calls.delay_news_of_room(now, lasts);
                let it = &mut world.machines[machine];
                it.paused_until = if it.process.is_some() { now + lasts } else { 0 };
                if let Some(process) = &mut it.process {
                    process.has_stood_still |= lasts > STANDSTILL;
                }
            }
            Self::Suspend { machine, lasts } => {
                let it = &mut world.machines[machine];
                if it.process.is_some() {
                    it.paused_until = now + lasts;
                    it.suspended_at.get_or_insert(now);
                }
            }

            Self::Cut { from, to, lasts } => world.network.cut(from, to, now + lasts),
            Self::Isolate { side, lasts } => world.network.isolate(side, now + lasts),
            Self::CutOneConnection { to, connection, lasts } => {
                world.network.cut_connection(to, connection, now + lasts);
            }
            Self::Distant { machine, delay } => {
                world.network.set_uplink(machine, Uplink { delay, bytes_per_tick: None });
            }
            Self::Reset { from, to, loses } => {
                if loses {
                    world.network.reset(from, to, now);
                }
                world.schedule_with(from, world.latency.network, Work::OutboundClosed(to));
                world.schedule_with(to, world.latency.network, Work::InboundClosed(from));
            }

            Self::SlowDisk { machine, step, lasts } => {
                world.machines[machine].io.slow_down_log(step, now + lasts);
            }
            Self::HungSync { machine, lasts } => {
                world.machines[machine].io.hang(Io::LogSync, now + lasts);
            }
            Self::HungState { machine, lasts } => {
                world.machines[machine].io.hang(Io::Apply, now + lasts);
            }
            Self::HungStateDisk { machine, lasts } => {
                world.machines[machine].io.hang(Io::Apply, now + lasts);
                world.machines[machine].io.hang(Io::State, now + lasts);
            }
            Self::CompactionBehind { machine, percent } => {
                let pressure = Input::CompactionPressure(f32::from(percent) / 100.0);
                world.schedule(machine, 0, Work::Input(pressure));
            }
            Self::Room { machine, space } => set_room(world, machine, space),
            Self::FullDisk { machine, lasts } => {
                world.disks[machine].fill(now + lasts);
                world.inject_after(lasts, Self::RestoreCapacity { machine });
            }
            Self::FailingDisk { machine, what, after, lasts } => {
                world.disks[machine].fail_after(what, after, now + lasts);
                world.inject_after(lasts, Self::RestoreCapacity { machine });
            }
            Self::RestoreCapacity { machine } => world.disks[machine].restore_capacity(),
            Self::CorruptLog { machine } => corrupt_log(world, machine, None),
            Self::CorruptState { machine } => corrupt_state(world, machine),
            Self::MisapplyEntry { machine } => {
                if let Some(process) = &mut world.machines[machine].process {
                    process.applier.will_misapply = true;
                    world.disks[machine].mark_damaged();
                }
            }

            Self::Backup { machine } => world.disks[machine].take_backup(),
            Self::Init { machine } => {
                if world.operator.may_init_by_mistake(world.cluster()) {
                    world.request_init(machine, MISTAKEN_TOKEN);
                }
            }
            Self::MoveLeader { machine } => command_on(world, machine, Operation::MoveLeader),
            Self::Misconfigure { machine } => {
                let it = &mut world.machines[machine];
                it.will_be_misconfigured = !it.has_ever_started() && it.boot_at.is_none();
            }
            Self::Add { machine, learner } => add_member(world, machine, learner),
            Self::Promote { machine } => {
                command_on(world, machine, |id| Operation::Change(Change::Promote(id)));
            }
            Self::Remove { machine } => {
                command_on(world, machine, |id| Operation::Change(Change::Remove(id)));
            }
            Self::Move { machine, to } => {
                start_spare(world, to);
                let moved = |id| Change::Move { id, peer_address: address_of(to) };
                command_on(world, machine, |id| Operation::Change(moved(id)));
            }
        }
        Ok(())
    }
}

/// Flips a bit in a random sealed segment, unless that would miss the `target` entry.
pub fn corrupt_log(world: &mut World, machine: usize, target: Option<Index>) {
    if let Some(error) = world.disks[machine].corrupt_log(target, &mut world.rng) {
        note!("n{machine}'s log is corrupted: {error}");
        world.history.note_possible_loss(machine, world.now());
    }
}

fn set_room(world: &mut World, machine: usize, space: Space) {
    let former = std::mem::replace(&mut world.machines[machine].space, space);
    if SEEDS_WITHOUT_ROOM.contains(&world.plan.seed) {
        let bytes = pick(&mut world.rng, [0, 0, 4500, 16 << 10]);
        world.machines[machine].log_room_bytes = (!space.has_room_for_puts()).then_some(bytes);
    }
    // One full disk is enough, if the nodes that have room are silent.
    if world.machines.iter().any(|it| !it.space.has_room_for_puts()) {
        world.calls.set_seems_full_until(Some(Time::MAX));
    } else if !former.has_room_for_puts() {
        let awake_at = world.machines.iter().map(|it| it.paused_until).fold(world.now(), Time::max);
        world.calls.set_seems_full_until(Some(awake_at + NEWS_TIME_MAX));
    }
}

fn corrupt_state(world: &mut World, machine: usize) {
    let Some(process) = &mut world.machines[machine].process else { return };
    let disk = &mut world.disks[machine];
    // A state has no files until its first snapshot.
    if disk.snapshot.position().index.0 > 0 {
        process.applier.state.is_corrupt = true;
        disk.snapshot.is_corrupt = true;
        disk.mark_damaged();
    }
}

fn start_spare(world: &mut World, machine: usize) {
    let Some(membership) = world.history.membership() else { return };
    let it = &world.machines[machine];
    if !it.has_ever_started() && it.boot_at.is_none() {
        world.operator.configure_spare(machine, membership, &mut world.rng);
        world.boot_after(machine, 1);
    }
}

fn add_member(world: &mut World, machine: usize, learner: bool) {
    if world.history.membership().is_some() {
        start_spare(world, machine);
        command(
            world,
            Operation::Change(Change::Add { peer_address: address_of(machine), learner }),
        );
    }
}

/// Sends a command about the member on that machine, if there is one.
fn command_on(world: &mut World, machine: usize, operation: impl Fn(DiskId) -> Operation) {
    if let Some(id) = world.history.membership().and_then(|it| member_id(it, machine)) {
        command(world, operation(id));
    }
}

fn command(world: &mut World, operation: Operation) {
    let cluster =
        Cluster { machines: &world.machines, disks: &world.disks, history: &world.history };
    let target = world.operator.draw_target(cluster, &mut world.rng);
    world.call(target, operation);
}
