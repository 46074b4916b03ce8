//! Rolling upgrades. Each machine has the old program or the new one, and the operator swaps them at any time.
//!
//! The two differ only in their latest version. Whatever follows a raise counts as being in the new formats, and
//! must never be on a machine while that runs the old program.

use tidemark_core::Operation;
use tidemark_kv::MemoryState;
use tidemark_replica::{Change, ClusterVersion, Identity, Membership};

use crate::agenda::TICK;
use crate::clients::CallId;
use crate::faults::{Fault, Stop};
use crate::host::process::Process;
use crate::random::pick;
use crate::trace::{At, note};
use crate::violation::{Checked, require};
use crate::world::World;

pub const OLD: ClusterVersion = ClusterVersion::NEWEST;
pub const NEW: ClusterVersion = ClusterVersion(OLD.0 + 1);

fn version_of(state: &MemoryState) -> ClusterVersion {
    let membership = state.membership().and_then(|it| Membership::decode(&it.payload).ok());
    membership.map_or(OLD, |it| it.version)
}

impl World {
    /// At times the operator restarts a machine with another program, or tries to finish the upgrade.
    pub fn run_upgrader(&mut self) {
        if self.rng.u64(..24 * TICK) >= self.plan.call_gap_max {
            return;
        }
        let machine = self.rng.usize(..self.machines.len());
        match self.rng.u8(..8) {
            0 => self.swap_program_soon(machine, OLD),
            1 => self.swap_program_soon(machine, NEW),
            2 | 3 => (0..self.machines.len()).for_each(|it| self.swap_program_soon(it, NEW)),
            choice => {
                let target = self.operator.draw_target(self.cluster(), &mut self.rng.clone());
                self.finish_upgrade(target);
                if choice < 6 {
                    self.swap_program_soon(machine, OLD);
                }
            }
        }
    }

    pub fn finish_upgrade(&mut self, machine: usize) -> CallId {
        note!("the operator asks n{machine} to finish the upgrade");
        self.call(machine, Operation::Change(Change::FinishUpgrade))
    }

    fn swap_program_soon(&mut self, machine: usize, program: ClusterVersion) {
        if std::mem::replace(&mut self.machines[machine].program, program) != program {
            note!("n{machine} is given the program of version {program}");
            if self.machines[machine].process.is_some() {
                let how = pick(&mut self.rng, [Stop::Clean, Stop::Kill]);
                let (delay, down) = (self.rng.u64(..TICK / 8), self.rng.u64(1..TICK));
                self.inject_after(delay, Fault::Stop { machine, how, down });
            }
        }
    }

    /// Whether the old program would refuse this disk, by the checks that the server makes before it opens one.
    pub fn needs_new_program(&self, machine: usize) -> bool {
        let meta = self.disks[machine].inspect_log().and_then(|log| log.meta);
        let identity = meta.and_then(|meta| Identity::decode(&meta.host).ok());
        identity.is_some_and(|it| it.cluster_version() > OLD) || self.state_version(machine) > OLD
    }

    /// The version that a real state would have in its `FORMAT`, and in the listing of its checkpoints.
    pub fn state_version(&self, machine: usize) -> ClusterVersion {
        version_of(&self.disks[machine].snapshot.memory)
    }

    /// The old program has refused to go on, so the operator installs the new one. Some leader must have
    /// proposed a raise.
    pub fn heed_refusal(&mut self, machine: usize) -> Checked {
        require!(self.has_proposed_raise, Versions, "n{machine} may not go back, for no reason");
        note!("n{machine} needs the new program");
        self.machines[machine].program = NEW;
        Ok(())
    }

    /// Checks that a process holds nothing of a version that its program lacks.
    pub fn check_versions(&mut self, process: &Process) -> Checked {
        let (machine, replica) = (process.machine, process.core.replica());
        self.has_proposed_raise |= replica.identity().cluster_version() == NEW;
        if replica.newest_version() == NEW {
            return Ok(());
        }
        let log = self.history.record(process.last).map_or(OLD, |it| version_of(&it.state));
        require!(log == OLD, Versions, "the old program on n{machine} holds {}", At(process.last));
        let held =
            replica.identity().cluster_version().max(version_of(&process.applier.state.memory));
        require!(held == OLD, Versions, "the old program on n{machine} holds a raise");
        Ok(())
    }
}
