//! Everything that can be done to the cluster from outside.

pub mod nemesis;

use tidemark_core::{Operation, PeerMessage};
use tidemark_disk::Fault as IoFault;
use tidemark_replica::{Change, DiskId, Replica};

use crate::agenda::Time;
use crate::disks::DiskFault;
use crate::host::boot::address_of;
use crate::machine::{CommandLine, MachineSet, number_of};
use crate::trace::note;
use crate::violation::Checked;
use crate::world::{Event, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    Clean,
    Kill,
    PowerLoss,
}

/// Durations are in thousandths of a tick.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Stop {
        machine: usize,
        how: Stop,
        down: Time,
    },
    /// For a machine that is down, or soon will be.
    Disk {
        machine: usize,
        harm: DiskFault,
    },
    /// The process dies in the middle of an operation, after so many changes of its disk. If it
    /// is down, the next one does, as it recovers.
    CrashAfter {
        machine: usize,
        changes: u64,
    },
    Pause {
        machine: usize,
        lasts: Time,
    },
    /// Messages are lost in that direction.
    Cut {
        from: MachineSet,
        to: MachineSet,
        lasts: Time,
    },
    /// And in both.
    Isolate {
        side: MachineSet,
        lasts: Time,
    },
    /// Of the two connections from each peer, only the bulk one or only the control one is cut.
    CutOneConnection {
        to: MachineSet,
        bulk: bool,
        lasts: Time,
    },
    /// Each operation of the log takes up to `step`. A large one is a hung disk.
    SlowDisk {
        machine: usize,
        step: Time,
        lasts: Time,
    },
    /// Writes reach the page cache as fast as ever, and no flush of entries ends.
    HungSync {
        machine: usize,
        lasts: Time,
    },
    /// Nothing is applied.
    HungState {
        machine: usize,
        lasts: Time,
    },
    /// No I/O under the state returns: applying, snapshots and reads all hang. The log is well.
    HungStateDisk {
        machine: usize,
        lasts: Time,
    },
    FullDisk {
        machine: usize,
        lasts: Time,
    },
    FailingDisk {
        machine: usize,
        what: IoFault,
        after: u64,
        lasts: Time,
    },
    RestoreCapacity {
        machine: usize,
    },
    CorruptLog {
        machine: usize,
    },
    CorruptState {
        machine: usize,
    },
    /// The state applies one entry wrongly, and nothing fails.
    MisapplyEntry {
        machine: usize,
    },
    Backup {
        machine: usize,
    },
    /// One repetition of a mistaken `tidemark init`.
    Init {
        machine: usize,
    },
    MoveLeader {
        machine: usize,
    },
    Add {
        machine: usize,
        learner: bool,
    },
    Promote {
        machine: usize,
    },
    Remove {
        machine: usize,
    },
}

/// A [`Fault::CutOneConnection`] that is in force.
#[derive(Clone, Copy)]
pub struct ConnectionCut {
    to: MachineSet,
    bulk: bool,
    until: Time,
}

impl ConnectionCut {
    pub fn loses(self, to: usize, message: &PeerMessage, now: Time) -> bool {
        now < self.until && self.to.has(to) && message.is_bulk() == self.bulk
    }
}

impl World {
    pub fn inflict_after(&mut self, delay: Time, fault: Fault) {
        self.agenda.after(delay, Event::Fault(fault));
    }

    pub fn inflict(&mut self, fault: Fault) -> Checked {
        if self.healed && !matches!(fault, Fault::RestoreCapacity { .. }) {
            return Ok(());
        }
        note!("FAULT {fault:?}");
        let now = self.now();
        match fault {
            // A spare that nobody has started stays off.
            Fault::Stop { machine, .. } if self.machines[machine].incarnation == 0 => {}
            Fault::Stop { machine, how, down } => {
                self.stop(machine, how)?;
                self.boot_after(machine, down);
            }
            Fault::Disk { machine, harm } => {
                self.machines[machine].harms.push(harm);
                self.machines[machine].harmed |= harm.loses_data();
            }
            Fault::CrashAfter { machine, changes } => match &mut self.machines[machine] {
                it if it.process.is_some() => it.disk.halt_after(changes),
                it => it.boot_trap = Some(changes),
            },
            Fault::Pause { machine, lasts } => {
                let it = &mut self.machines[machine];
                it.paused_until = if it.process.is_some() { now + lasts } else { 0 };
            }
            Fault::Cut { from, to, lasts } => self.cut(from, to, now + lasts),
            Fault::Isolate { side, lasts } => {
                self.cut(side, side.others(), now + lasts);
                self.cut(side.others(), side, now + lasts);
            }
            Fault::CutOneConnection { to, bulk, lasts } => {
                self.connection_cut = Some(ConnectionCut { to, bulk, until: now + lasts });
            }
            Fault::SlowDisk { machine, step, lasts } => {
                self.machines[machine].slow = (now + lasts, step);
            }
            Fault::HungSync { machine, lasts } => {
                self.machines[machine].flushes_from = now + lasts;
            }
            Fault::HungState { machine, lasts } => {
                self.machines[machine].applies_from = now + lasts;
            }
            Fault::HungStateDisk { machine, lasts } => {
                self.machines[machine].applies_from = now + lasts;
                self.machines[machine].state_io_from = now + lasts;
            }
            Fault::FullDisk { machine, lasts } => {
                let disk = &self.machines[machine].disk;
                disk.set_capacity(Some(disk.used_bytes()));
                self.fail_disk(machine, lasts);
            }
            Fault::FailingDisk { machine, what, after, lasts } => {
                self.machines[machine].disk.fail_after(what, after);
                self.fail_disk(machine, lasts);
            }
            Fault::RestoreCapacity { machine } => self.machines[machine].disk.set_capacity(None),
            Fault::CorruptLog { machine } => self.rot_log(machine, None),
            Fault::CorruptState { machine } | Fault::MisapplyEntry { machine } => {
                let it = &mut self.machines[machine];
                let Some(process) = &mut it.process else { return Ok(()) };
                if matches!(fault, Fault::MisapplyEntry { .. }) {
                    (process.applier.will_misapply, it.harmed) = (true, true);
                } else if it.stored.position().index.0 > 0 {
                    (process.applier.state.rotten, it.stored.rotten, it.harmed) =
                        (true, true, true);
                }
            }
            Fault::Backup { machine } => self.take_backup(machine),
            Fault::Init { machine } => self.init_by_mistake(machine),
            Fault::MoveLeader { machine } => self.operate_on(machine, Operation::MoveLeader),
            Fault::Add { machine, learner } => self.add(machine, learner),
            Fault::Promote { machine } => {
                self.operate_on(machine, |id| Operation::Change(Change::Promote(id)));
            }
            Fault::Remove { machine } => {
                self.operate_on(machine, |id| Operation::Change(Change::Remove(id)));
            }
        }
        Ok(())
    }

    pub fn cut(&mut self, from: MachineSet, to: MachineSet, until: Time) {
        for (sender, row) in self.cut_until.iter_mut().enumerate() {
            for (receiver, cut) in row.iter_mut().enumerate() {
                if from.has(sender) && to.has(receiver) {
                    *cut = until;
                }
            }
        }
    }

    fn fail_disk(&mut self, machine: usize, lasts: Time) {
        let until = self.now() + lasts;
        let it = &mut self.machines[machine];
        it.failing_until = it.failing_until.max(until + 1);
        self.inflict_after(lasts, Fault::RestoreCapacity { machine });
    }

    fn operate_on(&mut self, machine: usize, operation: impl Fn(DiskId) -> Operation) {
        let members = self.history.membership().map_or(&[][..], |it| &it.members);
        let member = members.iter().find(|it| it.peer_address == address_of(machine));
        if let Some(operation) = member.map(|member| operation(member.public_id())) {
            self.operate(operation);
        }
    }

    fn operate(&mut self, operation: Operation) {
        let anyone = self.any_machine();
        let directly =
            self.rng.u8(..4) != 0 || !self.replica(anyone).is_some_and(Replica::may_answer);
        let through = self.leader().filter(|_| directly).unwrap_or(anyone);
        self.call(through, operation);
    }

    /// Left out while no founder has a sound disk: `init` may then rightly create a new cluster.
    fn init_by_mistake(&mut self, machine: usize) {
        if self.machines[..self.plan.initial_members].iter().any(|it| !it.harmed) {
            self.call(machine, Operation::Init(3));
        }
    }

    /// A spare is started with the members of that moment, as `etcdctl member add` prints them. Its
    /// operator may forget `--join`.
    fn add(&mut self, machine: usize, learner: bool) {
        let Some(membership) = self.history.membership() else { return };
        if self.machines[machine].incarnation == 0 && self.machines[machine].boot_at.is_none() {
            let members = membership.members.iter().map(|it| number_of(&it.peer_address));
            let (listed, join) = (MachineSet::of(members.chain([machine])), self.rng.bool());
            self.machines[machine].command_line = CommandLine { listed, join };
            self.boot_after(machine, 1);
        }
        self.operate(Operation::Change(Change::Add { peer_address: address_of(machine), learner }));
    }
}
