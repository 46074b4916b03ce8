//! What can happen to a disk, and the one case that nothing could detect.
//!
//! A rollback in place after a reboot is known only to witnesses. If the node can find a majority
//! without one, its disk is emptied just before it would take part.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use fastrand::Rng;
use tidemark_core::{Output, PeerMessage};
use tidemark_disk::{DirImage, Disk, Restore};
use tidemark_log::{Error, FaultDisk, Index, Inspection, Log, Meta, Mode, Position, Term};
use tidemark_mutant::Mutant;
use tidemark_replica::{DiskId, Identity, Pledge};

use crate::checks::calls::CallId;
use crate::coverage::CoverageMark;
use crate::faults::Stop;
use crate::host::process::Process;
use crate::host::state::State;
use crate::machine::{LOG_DIR, RUNTIME_DIR, log_config, number_of};
use crate::plan::pick;
use crate::trace::note;
use crate::violation::{Checked, require};
use crate::world::World;

/// Where a segment's records begin.
const RECORDS_OFFSET: u64 = 12 << 10;

/// What a disk suffers while its process is down.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// The last segment is damaged this many bytes before its end.
    Tail(Damage, u64),
    /// The runtime directory is emptied. Alone, that loses nothing.
    RuntimeLost,
    /// One of the two copies of the vote is damaged. Nor does that.
    OneMetaLost,
    MetaLost,
    ListLost,
    StateLost,
    Emptied,
    /// The node starts on an empty directory, because its disk is not mounted.
    Unmounted,
    /// That disk is back, and whatever stood in for it is gone.
    Remounted,
    /// The backup comes back: of the log, of the state, or of both.
    OldCopy {
        log: Option<Restore>,
        state: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    Flipped,
    Zeroed,
    Truncated,
    Deleted,
}

impl DiskFault {
    pub fn tail(rng: &mut Rng) -> Self {
        use Damage::{Deleted, Flipped, Truncated, Zeroed};
        let damage = pick(rng, [Flipped, Flipped, Zeroed, Zeroed, Truncated, Truncated, Deleted]);
        let depth = pick(rng, [20, 300, 4000, 16_000]);
        Self::Tail(damage, rng.u64(1..depth))
    }

    pub fn loses_data(self) -> bool {
        !matches!(self, Self::RuntimeLost | Self::OneMetaLost)
    }
}

pub struct Backup {
    log: DirImage,
    state: State,
}

/// A disk that is not mounted.
pub struct UnmountedDisk {
    disk: FaultDisk,
    state: State,
    saved: Bytes,
}

/// How far along a disk is, as its witnesses see it.
#[derive(Clone, Copy, Default, serde::Deserialize)]
struct DurableProgress {
    opens: u64,
    ballot: (Term, bool),
    settled: Index,
}

/// A disk that went back in time, with no sign of it on its own machine.
pub struct Rollback {
    pub disk: DiskId,
    /// What each other disk had saved about it.
    witnesses: Vec<(DiskId, DurableProgress)>,
    /// The most that its present process can have been before.
    standing: DurableProgress,
}

impl Rollback {
    pub fn note_boot(&mut self, identity: &Identity, meta: &Meta, last: Position) {
        self.standing = DurableProgress {
            opens: identity.opens - 1,
            ballot: (meta.term, meta.vote.is_some()),
            settled: last.index.max(identity.doubt.ack_mark().unwrap_or_default().index),
        };
    }

    fn is_known_to(&self, disk: DiskId) -> bool {
        let own = self.standing;
        self.witnesses.iter().any(|(witness, it)| {
            *witness == disk
                && (it.opens > own.opens || it.ballot > own.ballot || it.settled > own.settled)
        })
    }
}

fn inspect(disk: &FaultDisk) -> Option<Inspection> {
    Log::inspect(Arc::new(disk.clone()), Path::new(LOG_DIR)).ok()
}

fn in_log(name: &str) -> PathBuf {
    Path::new(LOG_DIR).join(name)
}

/// A copy to try things on, which meets none of the faults that are waiting for the original.
fn scratch(disk: &FaultDisk) -> FaultDisk {
    let copy = disk.fork();
    copy.crash();
    copy
}

impl World {
    pub fn lose_power(&mut self, machine: usize, unflushed: bool) {
        let disk = &mut self.machines[machine].disk;
        disk.set_garbling(self.rng.bool());
        if !unflushed || self.plan.tier == Mode::Strict {
            return disk.power_loss();
        }
        let outcomes =
            (0..self.plan.power_losses_tried).map(|_| disk.fork()).inspect(FaultDisk::power_loss);
        let worst = outcomes.min_by_key(|outcome| inspect(outcome).map(|it| it.terms.last()));
        *disk = worst.expect("at least one is tried");
    }

    pub fn take_backup(&mut self, machine: usize) {
        let it = &mut self.machines[machine];
        let log = it.disk.copy_dir(Path::new(LOG_DIR)).ok();
        it.backup = log.map(|log| Backup { log, state: it.stored.clone() });
    }

    /// Flips a bit in a record of some sealed segment, unless that would miss the `target`.
    pub fn rot_log(&mut self, machine: usize, target: Option<Index>) {
        let disk = self.machines[machine].disk.clone();
        let trial = scratch(&disk);
        let Some(before) = inspect(&trial) else { return };
        let mut names = trial.list(Path::new(LOG_DIR)).unwrap_or_default();
        names.retain(|name| Path::new(name).extension().is_some_and(|it| it == "seg"));
        let Some(path) = self.rng.choice(names).map(|name| in_log(&name)) else { return };
        let offset = RECORDS_OFFSET + pick(&mut self.rng, [5, 40, 400]);
        let _ = trial.flip_bit(&path, offset);
        let Some(after) = inspect(&trial).filter(|it| it.terms == before.terms) else { return };
        let is_new = |error: &Error| {
            let Error::Damaged { path: at, from, through, .. } = error else { return false };
            *at == path && target.is_none_or(|it| (*from..=*through).contains(&it))
        };
        if let Some(error) = after.entries().filter_map(Result::err).find(is_new) {
            note!("n{machine} rots: {error}");
            let _ = disk.flip_bit(&path, offset);
            (self.machines[machine].rotten, self.machines[machine].harmed) = (true, true);
            self.history.note_possible_loss(machine, self.now());
        }
    }

    pub fn suffer_harms(&mut self, machine: usize) {
        let mut harms = std::mem::take(&mut self.machines[machine].harms);
        // These take the runtime directory with them, which decides what the others may do.
        harms.sort_by_key(|it| {
            !matches!(it, DiskFault::RuntimeLost | DiskFault::Unmounted | DiskFault::Remounted)
        });
        for harm in harms {
            note!("suffers {harm:?}");
            if harm.loses_data() && harm != DiskFault::StateLost {
                self.history.note_possible_loss(machine, self.now());
            }
            // A file that is not there cannot be harmed.
            let _ = self.suffer(machine, harm);
        }
        // The store notices some rot as it opens, and then starts empty.
        if self.machines[machine].stored.rotten && self.rng.bool() {
            self.machines[machine].stored = State::default();
        }
    }

    fn suffer(&mut self, machine: usize, harm: DiskFault) -> std::io::Result<()> {
        let it = &mut self.machines[machine];
        let spoil = |name: &str| it.disk.overwrite(&in_log(name), 0, b"spoilt");
        match harm {
            DiskFault::Tail(damage, depth) => return self.damage_tail(machine, damage, depth),
            DiskFault::RuntimeLost => {
                it.disk.delete(Path::new(RUNTIME_DIR))?;
                it.has_runtime = false;
            }
            // Only a boot that completed is known to have left both copies good.
            DiskFault::OneMetaLost if !it.has_runtime || it.failing_until > 0 => {}
            DiskFault::OneMetaLost => {
                spoil(pick(&mut self.rng, ["meta.a", "meta.b"]))?;
                it.has_runtime = false;
            }
            DiskFault::MetaLost => {
                spoil("meta.a").and(spoil("meta.b"))?;
                it.saved.clear();
            }
            DiskFault::ListLost => spoil("list.a").and(spoil("list.b"))?,
            DiskFault::StateLost => it.stored = State::default(),
            DiskFault::Unmounted if it.rollback.is_none() => {
                let (disk, state, saved) = (scratch(&it.disk), it.stored.clone(), it.saved.clone());
                disk.set_capacity(None);
                it.shelved = Some(UnmountedDisk { disk, state, saved });
                return self.empty(machine);
            }
            DiskFault::Emptied | DiskFault::Unmounted => return self.empty(machine),
            DiskFault::Remounted => {
                if let Some(UnmountedDisk { disk, state, saved }) = it.shelved.take() {
                    disk.power_loss();
                    (it.disk, it.stored, it.saved, it.rollback) = (disk, state, saved, None);
                    (it.rotten, it.has_runtime) = (true, false);
                }
            }
            DiskFault::OldCopy { log, state } => return self.restore(machine, log, state),
        }
        Ok(())
    }

    /// Whether the next boot is sure to see the runtime directory, and to record what it shows.
    fn will_see_runtime(&self, machine: usize) -> bool {
        let it = &self.machines[machine];
        it.has_runtime && it.boot_trap.is_none() && it.failing_until <= self.now()
    }

    fn damage_tail(&mut self, machine: usize, damage: Damage, depth: u64) -> std::io::Result<()> {
        let trial = scratch(&self.machines[machine].disk);
        let Some(before) = inspect(&trial) else { return Ok(()) };
        let Some(tail) = &before.tail else { return Ok(()) };
        let (path, offset) = (&tail.path, tail.end_offset.saturating_sub(depth));
        match damage {
            Damage::Flipped => trial.flip_bit(path, offset)?,
            Damage::Zeroed => trial.overwrite(path, offset, &vec![0; depth as usize])?,
            Damage::Truncated => trial.truncate(path, offset)?,
            Damage::Deleted => trial.delete(path)?,
        }
        (self.machines[machine].disk, self.machines[machine].rotten) = (trial, true);
        Ok(())
    }

    fn empty(&mut self, machine: usize) -> std::io::Result<()> {
        let it = &mut self.machines[machine];
        let old = it.saved_identity().filter(|it| it.has_joined);
        (it.stored, it.rollback) = (State::default(), None);
        it.saved.clear();
        it.disk.delete(Path::new(LOG_DIR))?;
        if let Some(old) = old.filter(|_| self.plan.mutant == Some(Mutant::ReuseDiskId)) {
            let meta = Meta { host: old.encode(), ..Meta::default() };
            let found = Log::examine(Arc::new(it.disk.clone()), log_config(&self.plan));
            let _ = found.and_then(|found| found.accept_stepped(meta)?.close());
        }
        Ok(())
    }

    fn restore(
        &mut self,
        machine: usize,
        log: Option<Restore>,
        state: bool,
    ) -> std::io::Result<()> {
        // The runtime directory of a disk that is already rolled back shows nothing.
        let shown = self.will_see_runtime(machine) && self.machines[machine].rollback.is_none();
        let unseen = log == Some(Restore::InPlace) && !shown;
        let it = &mut self.machines[machine];
        let Some(backup) = &it.backup else { return Ok(()) };
        if state {
            it.stored = backup.state.clone();
        }
        let Some(how) = log else { return Ok(()) };
        it.disk.restore_dir(Path::new(LOG_DIR), &backup.log, how)?;
        it.saved = inspect(&scratch(&it.disk)).and_then(|it| it.meta).unwrap_or_default().host;
        it.rotten = true;
        let restored = it.saved_identity().map(|identity| identity.disk);
        // What it had witnessed of others is gone.
        for other in self.machines.iter_mut().filter_map(|it| it.rollback.as_mut()) {
            other.witnesses.retain(|(witness, _)| Some(*witness) != restored);
        }
        let rollback = restored.filter(|_| unseen).map(|disk| {
            let witnesses = self.machines.iter().filter_map(|other| {
                let mut saved: serde_json::Value = serde_json::from_slice(&other.saved).ok()?;
                let standing = saved["witnessed"].get_mut(disk.0.to_string())?.take();
                Some((other.saved_identity()?.disk, serde_json::from_value(standing).ok()?))
            });
            Rollback { disk, witnesses: witnesses.collect(), standing: DurableProgress::default() }
        });
        self.machines[machine].rollback = rollback;
        Ok(())
    }

    /// Returns whether the process may go on to do these outputs.
    pub fn vet_rollback(
        &mut self,
        process: &mut Process,
        outputs: &[Output<CallId>],
    ) -> Checked<bool> {
        let (machine, replica) = (process.machine, process.core.replica());
        let Some(rollback) = &self.machines[machine].rollback else { return Ok(true) };
        let pledges = |output: &Output<CallId>| match output {
            Output::Send(_, PeerMessage::Replica(message)) => message.pledge() != Pledge::Nothing,
            _ => false,
        };
        if !replica.may_answer() && !replica.is_leader() && !outputs.iter().any(pledges) {
            return Ok(true);
        }
        let membership = &replica.identity().membership;
        let unaware = membership.voters().filter(|voter| {
            // A witness drops what it knew of a disk that is no longer a member.
            let forgot = self.machines[number_of(&voter.name)]
                .saved_identity()
                .is_none_or(|it| it.membership.member(rollback.disk).is_none());
            forgot || !rollback.is_known_to(voter.disk)
        });
        let undetectable = unaware.count() >= membership.majority();
        require!(
            undetectable,
            OldDisk,
            "n{machine} takes part, and every majority knows it is old"
        );
        note!("is an old copy that no majority need know of; it is emptied instead");
        self.see(machine, CoverageMark::UndetectableCopy);
        self.machines[machine].harms.push(DiskFault::Emptied);
        process.ended = Some(Stop::Kill);
        Ok(false)
    }
}
