//! The machines' disks, which outlast their processes, and the faults that they suffer.
//!
//! The log lives in real files on a `FaultDisk`, a file system in memory that knows what has been
//! synced. The state is not in files: a disk holds its last snapshot as a value.

mod disk;
mod fault;
mod rollback;
#[cfg(test)]
mod tests;

use std::ops::{Index, IndexMut};

use fastrand::Rng;
use tidemark_disk::Restore;
use tidemark_replica::Membership;

pub use self::disk::{Disk, log_config};
pub use self::fault::{Damage, DiskFault};
use self::rollback::Rollback;
use crate::agenda::Time;
use crate::host::state::State;
use crate::machine::number_of;
use crate::plan::Plan;
use crate::trace::note;

/// The disk of each machine, indexed by the machine's number.
pub struct Disks(Vec<Disk>);

impl Disks {
    pub fn new(count: usize, rng: &mut Rng) -> Self {
        Self((0..count).map(|_| Disk::new(rng.u64(..))).collect())
    }

    pub fn iter(&self) -> impl Iterator<Item = &Disk> {
        self.0.iter()
    }

    /// Applies the faults that wait for this machine's boot. Returns whether its log may have lost
    /// entries through them.
    pub fn apply_pending(&mut self, machine: usize, now: Time, plan: &Plan, rng: &mut Rng) -> bool {
        let faults = self[machine].take_pending();
        for &fault in &faults {
            note!("suffers {fault:?}");
            // An error means that the file is not there, and then there is nothing to damage.
            let _ = match fault {
                DiskFault::OldCopy { log, state } => self.restore_backup(machine, log, state, now),
                _ => self[machine].suffer(fault, plan, rng),
            };
        }
        // The store notices some corruption as it opens, and then starts empty.
        if self[machine].snapshot.is_corrupt && rng.bool() {
            self[machine].snapshot = State::default();
        }
        faults.into_iter().any(DiskFault::may_lose_entries)
    }

    fn restore_backup(
        &mut self,
        machine: usize,
        log: Option<Restore>,
        state: bool,
        now: Time,
    ) -> std::io::Result<()> {
        let would_see = self[machine].would_see_rollback(now);
        let replaced = self[machine].saved_identity().map(|identity| identity.disk);
        if !self[machine].restore_backup(log, state)? {
            return Ok(());
        }
        let restored = self[machine].saved_identity().map(|identity| identity.disk);
        if let Some(restored) = restored {
            for other in self.0.iter_mut().filter_map(Disk::rollback_mut) {
                other.forget_witness(restored);
            }
        }
        // The runtime directory says nothing about another log that the machine once had.
        let leaves_no_sign = log == Some(Restore::InPlace) && !(would_see && restored == replaced);
        let rollback = restored
            .filter(|_| leaves_no_sign)
            .map(|disk| Rollback::new(disk, self.iter().map(Disk::encoded_identity)));
        self[machine].set_rollback(rollback);
        Ok(())
    }

    /// A witness that has saved a membership without a disk has forgotten that disk for good, even if
    /// the same id is admitted again.
    pub fn forget_removed_disks(&mut self, witness: usize) {
        let Some(saved) = self[witness].saved_identity() else { return };
        for rollback in self.0.iter_mut().filter_map(Disk::rollback_mut) {
            if saved.membership.member(rollback.disk()).is_none() {
                rollback.forget_witness(saved.disk);
            }
        }
    }

    /// Whether that machine's disk is the only one that was rolled back, and most of these voters, of
    /// which there are several, have sound disks. The cluster must then lose nothing by it.
    pub fn is_rollback_tolerated(&self, machine: usize, membership: &Membership) -> bool {
        let sound = membership.voters().map(|it| number_of(&it.name));
        let sound = sound.filter(|it| *it != machine && !self[*it].is_damaged()).count();
        let others = membership.voters().filter(|it| number_of(&it.name) != machine).count();
        self.iter().filter(|disk| disk.is_rolled_back()).count() == 1
            && sound >= membership.majority().min(others).max(1)
    }

    /// Whether that machine's disk was rolled back, and a majority of these voters cannot tell.
    pub fn is_rollback_undetectable(&self, machine: usize, membership: &Membership) -> bool {
        let Some(rollback) = self[machine].rollback() else { return false };
        let unaware = membership.voters().filter(|voter| {
            // A witness drops what it knew of a disk that is no longer a member.
            let has_forgotten = self[number_of(&voter.name)]
                .saved_identity()
                .is_none_or(|it| it.membership.member(rollback.disk()).is_none());
            has_forgotten || !rollback.is_known_to(voter.disk)
        });
        unaware.count() >= membership.majority()
    }
}

impl Index<usize> for Disks {
    type Output = Disk;

    fn index(&self, machine: usize) -> &Disk {
        &self.0[machine]
    }
}

impl IndexMut<usize> for Disks {
    fn index_mut(&mut self, machine: usize) -> &mut Disk {
        &mut self.0[machine]
    }
}
