//! One machine's disk.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use fastrand::Rng;
use tidemark_disk::{DirImage, Disk as _, Fault as IoFault, Restore};
use tidemark_log::{Error, FaultDisk, Index, Inspection, Log, Meta, Position};
use tidemark_mutant::Mutant;
use tidemark_replica::Identity;

use super::fault::{Damage, DiskFault};
use super::rollback::Rollback;
use crate::agenda::Time;
use crate::host::state::State;
use crate::host::trail::TrailFile;
use crate::plan::Plan;
use crate::random::pick;

const LOG_DIR: &str = "/data/log";
/// This directory survives a crash of the process, but not a loss of power.
const RUNTIME_DIR: &str = "/run";
/// Where a segment's records begin.
const RECORDS_OFFSET: u64 = 12 << 10;
/// A byte in each of its two mark blocks.
const MARK_OFFSETS: [u64; 2] = [30, 4096 + 30];

pub fn log_config(plan: &Plan) -> tidemark_log::Config {
    let mut config = tidemark_log::Config::new(LOG_DIR, RUNTIME_DIR);
    config.truncations_may_overtake = true;
    config.copies_ack_mark = false;
    config.mode = plan.mode;
    config.segment_size = plan.segment_size;
    config.recycled_segments_max = 2;
    config
}

struct Backup {
    log: DirImage,
    snapshot: State,
}

/// The real contents of a disk that is not mounted.
struct Unmounted {
    files: FaultDisk,
    snapshot: State,
    identity: Bytes,
}

#[expect(clippy::struct_excessive_bools, reason = "they are independent facts")]
pub struct Disk {
    files: FaultDisk,
    /// The last snapshot of the state, which is what a crash leaves of it.
    pub snapshot: State,
    pub trail: TrailFile,
    /// The latest encoded identity that is known to be durable in the log.
    identity: Bytes,
    /// Whether the runtime directory is as a process that completed its boot left it.
    has_runtime: bool,

    /// What the disk suffers before the next boot.
    pending: Vec<DiskFault>,
    /// How many changes to the disk the next boot survives.
    boot_crash_after: Option<u64>,
    /// If the disk was ever made to return errors, the time at which that ends.
    failing_until: Option<Time>,
    backup: Option<Backup>,
    unmounted: Option<Unmounted>,
    rollback: Option<Rollback>,

    is_damaged: bool,
    log_may_be_corrupt: bool,
    state_ever_diverged: bool,
    runtime_was_ever_lost: bool,
    /// It went back in time and caught up again, which a witness may still bring to light.
    has_outlived_rollback: bool,
}

impl Disk {
    pub fn new(seed: u64) -> Self {
        let files = FaultDisk::new(seed);
        files.mount_volatile(Path::new(RUNTIME_DIR)).expect("a new disk does not fail");
        Self {
            files,
            snapshot: State::default(),
            trail: TrailFile::default(),
            identity: Bytes::new(),
            has_runtime: false,
            pending: Vec::new(),
            boot_crash_after: None,
            failing_until: None,
            backup: None,
            unmounted: None,
            rollback: None,
            is_damaged: false,
            log_may_be_corrupt: false,
            state_ever_diverged: false,
            runtime_was_ever_lost: false,
            has_outlived_rollback: false,
        }
    }

    /// What another machine finds on a block-level snapshot of this disk.
    #[cfg(test)]
    pub fn snapshot_elsewhere(&self) -> Self {
        let files = self.files.fork();
        files.power_loss();
        let (snapshot, identity) = (self.snapshot.clone(), self.identity.clone());
        Self { files, snapshot, identity, ..Self::new(0) }
    }

    /// Another copy of this disk runs too, so a witness of that may expose this one at any time.
    #[cfg(test)]
    pub fn note_twin(&mut self) {
        self.has_outlived_rollback = true;
    }

    pub fn files(&self) -> &FaultDisk {
        &self.files
    }

    pub fn inspect_log(&self) -> Option<Inspection> {
        inspect(&self.files)
    }

    // What the checks know of the disk.

    pub fn saved_identity(&self) -> Option<Identity> {
        Identity::decode(&self.identity).ok()
    }

    /// Whether a crash now would bring back a doubt, whatever the process believes.
    pub fn is_saved_in_doubt(&self) -> bool {
        self.is_damaged && self.saved_identity().is_some_and(|it| it.doubt.ack_mark().is_some())
    }

    /// The identity on the real disk, while that is not mounted.
    pub fn unmounted_identity(&self) -> Option<Identity> {
        Identity::decode(&self.unmounted.as_ref()?.identity).ok()
    }

    pub(super) fn encoded_identity(&self) -> &[u8] {
        &self.identity
    }

    pub fn note_identity_saved(&mut self, encoded: Bytes) {
        self.identity = encoded;
    }

    /// Whether the disk has lost data, and its node has not been seen to be a sound member since.
    /// The cluster is promised to survive only a minority of such disks.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged
    }

    pub fn runtime_was_ever_lost(&self) -> bool {
        self.runtime_was_ever_lost
    }

    pub fn mark_damaged(&mut self) {
        self.is_damaged = true;
    }

    pub fn mark_sound(&mut self) {
        self.is_damaged = false;
    }

    /// Whether a scrub of the log might find corruption.
    pub fn log_may_be_corrupt(&self) -> bool {
        self.log_may_be_corrupt
    }

    pub fn note_scrubbed(&mut self, found_corruption: bool) {
        self.log_may_be_corrupt = found_corruption;
    }

    /// Whether a state on this machine has ever silently differed from the committed entries.
    pub fn state_ever_diverged(&self) -> bool {
        self.state_ever_diverged
    }

    pub fn note_state_diverged(&mut self) {
        self.state_ever_diverged = true;
    }

    /// Whether something is wrong with the disk that its node may not have found yet.
    pub fn has_latent_fault(&self) -> bool {
        self.log_may_be_corrupt || !self.pending.is_empty() || self.is_rolled_back()
    }

    /// Whether this is an old copy that only a witness could detect.
    pub fn is_rolled_back(&self) -> bool {
        self.rollback.is_some()
    }

    /// The old copy has caught up under its own id.
    pub fn end_rollback(&mut self) {
        self.rollback = None;
        self.has_outlived_rollback = true;
    }

    pub fn may_be_taken_for_a_copy(&self) -> bool {
        self.is_damaged || self.has_outlived_rollback
    }

    pub(super) fn rollback(&self) -> Option<&Rollback> {
        self.rollback.as_ref()
    }

    pub(super) fn rollback_mut(&mut self) -> Option<&mut Rollback> {
        self.rollback.as_mut()
    }

    pub(super) fn set_rollback(&mut self, rollback: Option<Rollback>) {
        self.rollback = rollback;
    }

    // Boots and power losses.

    pub fn crash_next_boot_after(&mut self, changes: u64) {
        self.boot_crash_after = Some(changes);
    }

    pub fn begin_boot(&mut self) {
        if let Some(changes) = self.boot_crash_after.take() {
            self.files.halt_after(changes);
        }
    }

    /// A process has opened the log, which ends at `last`, and has saved `meta` in it.
    pub fn finish_boot(&mut self, identity: &Identity, meta: &Meta, last: Position) {
        self.has_runtime = true;
        self.identity = meta.host.clone();
        // A disk that has taken a new id no longer poses as the old one.
        self.rollback.take_if(|rollback| rollback.disk() != identity.disk);
        if let Some(rollback) = &mut self.rollback {
            rollback.note_boot(identity, meta, last);
        }
    }

    /// Cuts the power. Most outcomes keep what was written, so with `worst_of` this tries that many
    /// and takes the one that leaves the shortest log.
    pub fn lose_power(&mut self, worst_of: Option<usize>, rng: &mut Rng) {
        self.has_runtime = false;
        self.trail = TrailFile::default();
        self.files.set_garbling(rng.bool());
        let Some(tries) = worst_of else { return self.files.power_loss() };
        let outcomes = (0..tries).map(|_| self.files.fork()).inspect(FaultDisk::power_loss);
        let worst = outcomes.min_by_key(|outcome| inspect(outcome).map(|it| it.terms.last()));
        self.files = worst.expect("at least one is tried");
    }

    // Faults that strike while the process runs.

    /// Leaves no free space. The caller restores the capacity at `until`.
    pub fn fill(&mut self, until: Time) {
        self.files.set_capacity(Some(self.files.used_bytes()));
        self.failing_until = self.failing_until.max(Some(until));
    }

    pub fn restore_capacity(&self) {
        self.files.set_capacity(None);
    }

    /// Makes one operation of that kind fail, after so many have succeeded.
    pub fn fail_after(&mut self, what: IoFault, successes: u64, until: Time) {
        self.files.fail_after(what, successes);
        self.failing_until = self.failing_until.max(Some(until));
    }

    /// Whether the disk was ever made to return errors. If not, an error from the log is a bug.
    pub fn was_made_to_fail(&self) -> bool {
        self.failing_until.is_some()
    }

    /// Flips a bit in a record of a random segment, and returns the error that a read now gives.
    /// Does nothing if that would damage the tail instead, or miss the `target` entry.
    pub fn corrupt_log(&mut self, target: Option<Index>, rng: &mut Rng) -> Option<Error> {
        let trial = self.scratch_copy();
        let before = inspect(&trial)?;
        let mut names = trial.list(Path::new(LOG_DIR)).unwrap_or_default();
        names.retain(|name| Path::new(name).extension().is_some_and(|it| it == "seg"));
        let path = in_log(&rng.choice(names)?);
        let offset = RECORDS_OFFSET + pick(rng, [5, 40, 400]);
        let offset = target.map_or(Some(offset), |it| record_offset(&trial, &path, &before, it))?;
        let _ = trial.flip_bit(&path, offset);
        let after = inspect(&trial).filter(|it| it.terms == before.terms)?;
        let is_wanted = |error: &Error| {
            let Error::Damaged { path: at, from, through, .. } = error else { return false };
            *at == path && target.is_none_or(|it| (*from..=*through).contains(&it))
        };
        let error = after.entries().filter_map(Result::err).find(is_wanted)?;
        let _ = self.files.flip_bit(&path, offset);
        self.log_may_be_corrupt = true;
        self.is_damaged = true;
        Some(error)
    }

    /// Whether damage to this entry would count as corruption. In the log's tail it would look like a torn write.
    #[cfg(test)]
    pub fn is_sealed(&self, index: Index) -> bool {
        let trial = self.scratch_copy();
        let Some(before) = inspect(&trial) else { return false };
        for name in trial.list(Path::new(LOG_DIR)).unwrap_or_default() {
            let path = in_log(&name);
            if path.extension().is_some_and(|it| it == "seg")
                && let Some(offset) = record_offset(&trial, &path, &before, index)
            {
                let _ = trial.flip_bit(&path, offset);
            }
        }
        inspect(&trial).is_some_and(|after| after.terms == before.terms)
    }

    pub fn take_backup(&mut self) {
        let log = self.files.copy_dir(Path::new(LOG_DIR)).ok();
        self.backup = log.map(|log| Backup { log, snapshot: self.snapshot.clone() });
    }

    pub fn has_backup(&self) -> bool {
        self.backup.is_some()
    }

    // Faults that strike between two processes.

    pub fn suffer_at_next_boot(&mut self, fault: DiskFault) {
        self.pending.push(fault);
        self.is_damaged |= fault.loses_data();
    }

    /// Empties the disk before the next boot, as a repair and not as a fault.
    pub fn empty_at_next_boot(&mut self) {
        self.pending.push(DiskFault::Emptied);
    }

    /// Sets the state and the log aside, and leaves a log without an identity, as the operator's
    /// command does.
    pub fn set_aside(&mut self, plan: &Plan) -> Result<(), Error> {
        self.snapshot = State::default();
        self.rollback = None;
        self.identity.clear();
        self.is_damaged = true;
        let files = Arc::new(self.files.clone());
        self.files.create_dir_all(Path::new(LOG_DIR)).expect("the faults have ended");
        Log::set_aside(files.clone(), log_config(plan))?;
        Log::examine(files, log_config(plan))?.accept_stepped(Meta::default())?.close()
    }

    /// Ends the faults in force. Those that wait for the next boot still happen if the machine is
    /// down, because they were part of what stopped it.
    pub fn heal(&mut self, is_running: bool) {
        self.boot_crash_after = None;
        self.restore_capacity();
        if is_running {
            self.pending.clear();
        }
    }

    /// The faults that clear the runtime directory come first, since others depend on whether it is there.
    pub(super) fn take_pending(&mut self) -> Vec<DiskFault> {
        self.pending.sort_by_key(|fault| !fault.clears_runtime_directory());
        std::mem::take(&mut self.pending)
    }

    pub(super) fn suffer(
        &mut self,
        fault: DiskFault,
        plan: &Plan,
        rng: &mut Rng,
    ) -> io::Result<()> {
        let spoil = |name: &str| self.files.overwrite(&in_log(name), 0, b"spoilt");
        match fault {
            DiskFault::Tail(damage, depth) => self.damage_tail(damage, depth)?,
            DiskFault::RuntimeLost => {
                self.runtime_was_ever_lost = true;
                self.files.delete(Path::new(RUNTIME_DIR))?;
                self.has_runtime = false;
            }
            // Only a boot that completed is known to have left both copies good.
            DiskFault::OneMetaLost if !self.has_runtime || self.was_made_to_fail() => {}
            DiskFault::OneMetaLost => {
                spoil(pick(rng, ["meta.a", "meta.b"]))?;
                self.has_runtime = false;
            }
            DiskFault::MetaLost => {
                spoil("meta.a").and(spoil("meta.b"))?;
                self.identity.clear();
            }
            DiskFault::ListLost => spoil("list.a").and(spoil("list.b"))?,
            DiskFault::StateLost => self.snapshot = State::default(),
            DiskFault::Unmounted if !self.is_rolled_back() => self.unmount(plan)?,
            DiskFault::Emptied | DiskFault::Unmounted => self.empty(plan)?,
            DiskFault::Remounted => self.remount(),
            DiskFault::OldCopy { .. } => unreachable!("a rollback concerns the other disks too"),
        }
        Ok(())
    }

    fn damage_tail(&mut self, damage: Damage, depth: u64) -> io::Result<()> {
        let files = self.scratch_copy();
        let Some(before) = inspect(&files) else { return Ok(()) };
        let Some(tail) = &before.tail else { return Ok(()) };
        let (path, offset) = (&tail.path, tail.end_offset.saturating_sub(depth));
        match damage {
            Damage::Flipped => files.flip_bit(path, offset)?,
            Damage::FlippedWithMark => {
                files.flip_bit(path, offset)?;
                // Without the newer block, the older one shows the lower of the two marks.
                let mark_without = |block: &u64| {
                    let trial = files.fork();
                    trial.flip_bit(path, *block).ok().and(inspect(&trial)).map(|it| it.synced_mark)
                };
                let newer = MARK_OFFSETS.into_iter().min_by_key(mark_without);
                files.flip_bit(path, newer.expect("there are two"))?;
            }
            Damage::Zeroed => files.overwrite(path, offset, &vec![0; depth as usize])?,
            Damage::Truncated => files.truncate(path, offset)?,
            Damage::Deleted => files.delete(path)?,
        }
        self.files = files;
        self.log_may_be_corrupt = true;
        Ok(())
    }

    fn empty(&mut self, plan: &Plan) -> io::Result<()> {
        let old = self.saved_identity().filter(|it| it.has_joined);
        self.snapshot = State::default();
        self.rollback = None;
        self.identity.clear();
        self.files.delete(Path::new(LOG_DIR))?;
        // The server cannot know the old id, so it is the simulator that plants this mutant.
        if let Some(old) = old.filter(|_| Mutant::ReuseDiskId.is_active()) {
            let meta = Meta { host: old.encode(), ..Meta::default() };
            let found = Log::examine(Arc::new(self.files.clone()), log_config(plan));
            let _ = found.and_then(|found| found.accept_stepped(meta)?.close());
        }
        Ok(())
    }

    fn unmount(&mut self, plan: &Plan) -> io::Result<()> {
        let files = self.scratch_copy();
        files.set_capacity(None);
        let (snapshot, identity) = (self.snapshot.clone(), self.identity.clone());
        self.unmounted = Some(Unmounted { files, snapshot, identity });
        self.empty(plan)
    }

    fn remount(&mut self) {
        let Some(Unmounted { files, snapshot, identity }) = self.unmounted.take() else { return };
        files.power_loss();
        self.files = files;
        self.snapshot = snapshot;
        self.identity = identity;
        self.rollback = None;
        self.log_may_be_corrupt = true;
        self.has_runtime = false;
    }

    /// Whether the next boot is sure to see from the runtime directory that the log went back, and
    /// to record that. The runtime directory of a disk that is already rolled back shows nothing.
    pub(super) fn would_see_rollback(&self, now: Time) -> bool {
        self.has_runtime
            && self.boot_crash_after.is_none()
            && self.failing_until.is_none_or(|until| until < now)
            && !self.is_rolled_back()
    }

    /// Brings back parts of the backup, if there is one. Returns whether the log was among them.
    pub(super) fn restore_backup(&mut self, log: Option<Restore>, state: bool) -> io::Result<bool> {
        let Some(backup) = &self.backup else { return Ok(false) };
        if state {
            self.snapshot = backup.snapshot.clone();
        }
        let Some(how) = log else { return Ok(false) };
        self.files.restore_dir(Path::new(LOG_DIR), &backup.log, how)?;
        self.identity =
            inspect(&self.scratch_copy()).and_then(|it| it.meta).unwrap_or_default().host;
        self.log_may_be_corrupt = true;
        Ok(true)
    }

    /// A copy to try things on, which meets none of the I/O errors that wait for the original.
    fn scratch_copy(&self) -> FaultDisk {
        let copy = self.files.fork();
        copy.crash();
        copy
    }
}

fn inspect(files: &FaultDisk) -> Option<Inspection> {
    Log::inspect(Arc::new(files.clone()), Path::new(LOG_DIR)).ok()
}

/// The offset of the index and the term in the header of this entry's record, if the file has it.
fn record_offset(disk: &FaultDisk, path: &Path, log: &Inspection, index: Index) -> Option<u64> {
    let position = [index.0, log.terms.term(index)?.0].map(u64::to_le_bytes).concat();
    let bytes = disk.read(path).ok()?;
    let mut records = bytes.get(RECORDS_OFFSET as usize..)?.windows(position.len());
    Some(RECORDS_OFFSET + records.position(|it| it == position)? as u64)
}

fn in_log(name: &str) -> PathBuf {
    Path::new(LOG_DIR).join(name)
}
