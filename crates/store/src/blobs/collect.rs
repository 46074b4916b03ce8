//! Garbage collection: frees the space of replaced blobs, by rewriting blob files without them.
//!
//! No row is read or changed. Each effect that replaces a blob has written a tombstone for it, and
//! the tombstones of one blob file are read with one scan. The [`Policy`] chooses the files, and
//! the [debt](super::debt) sets their urgency. A damaged file is rewritten whatever its garbage, with the
//! values that [`Repair`] supplies.

use std::collections::HashMap;
use std::sync::Arc;

use tidemark_kv::ValueId;
use tidemark_log::Index;
use tidemark_mutant::mutant;
use tidemark_scheduler::Class;

use super::catalog::BlobCatalog;
use super::file::BlobFile;
use super::horizon::Horizon;
use super::list::BlobRecord;
use super::policy::{FileSize, Policy, Rewrite};
use super::repair::Repair;
use super::retained::Retained;
use super::tombstones::BlobTombstones;
use super::writer::BlobWriter;
use crate::error::StoreError;
use crate::slot::{GAP_BYTES_MAX, Slot, runs};

/// The list is saved once for this many rewrites, or for inputs of the size of this many full files.
const REWRITES_PER_SAVE_MAX: u64 = 8;
/// Tombstones are deleted in small batches, because applying has to wait for each batch.
const DELETIONS_PER_WRITE: usize = 128;
/// A batch counts as this much I/O, which leaves a pause for applying between two of them.
const DELETIONS_COST_BYTES: usize = 64 << 10;

/// What the tombstones say about one blob file.
struct Liveness {
    /// The blobs that must be copied.
    kept: Vec<Slot>,
    /// For each among `kept` that an entry beyond the horizon has replaced: that entry, and its size.
    kept_dead: Vec<(Index, u64)>,
    /// The tombstones of the blobs that are not kept.
    obsolete_tombstones: Vec<ValueId>,
    /// The file's estimate of its garbage, just before the tombstones were read.
    estimated_dead_bytes: u64,
}

impl Liveness {
    fn kept_bytes(&self) -> u64 {
        self.kept.iter().map(|slot| u64::from(slot.len)).sum()
    }

    fn kept_dead_bytes(&self) -> u64 {
        self.kept_dead.iter().map(|(_, bytes)| bytes).sum()
    }
}

/// How a rewrite ended.
enum Outcome {
    /// The inputs have been replaced in the catalog.
    Done { kept_bytes: u64, obsolete_tombstones: Vec<ValueId> },
    /// Nothing was written, because the inputs have this to keep, and that is too much.
    TooMuchIsLive(Vec<Retained>),
}

/// What garbage collection remembers from one rewrite to the next.
#[derive(Default)]
pub(super) struct Run {
    /// It stays the same throughout a batch.
    horizon: Index,
    /// What some files, by number, turned out to have to keep. A file's own estimate
    /// also counts as garbage what was replaced beyond the horizon.
    retained: HashMap<u64, Retained>,
    was_last_a_merge: bool,
}

impl Run {
    fn size_of(&self, file: &BlobFile) -> FileSize {
        let record = file.record();
        let kept_bytes =
            self.retained.get(&record.number).and_then(|it| it.kept_bytes_at(self.horizon));
        FileSize {
            bytes: record.values.size,
            kept_bytes: kept_bytes.unwrap_or(record.live_bytes()),
        }
    }

    /// Merges and collections take turns. Under steady overwrites there is always a collection to
    /// do, so merges that waited for those to end would wait for ever.
    fn choose(&mut self, policy: &Policy<'_>) -> Option<Rewrite> {
        let (merge, collection) = (policy.merge(), policy.collection());
        self.was_last_a_merge = merge.is_some() && !(self.was_last_a_merge && collection.is_some());
        if self.was_last_a_merge { merge } else { collection }
    }
}

/// Collects the garbage of a catalog. Only one may run on it at a time.
pub(super) struct Collector<'a, T> {
    pub catalog: &'a BlobCatalog,
    pub horizon: &'a Horizon,
    pub tombstones: &'a T,
}

impl<T: BlobTombstones> Collector<'_, T> {
    /// Collects until no rewrite is worth its cost.
    pub fn run(&self, run: &mut Run) -> Result<(), StoreError> {
        let mut result = Ok(true);
        while let Ok(true) = result {
            result = self.repair().and_then(|()| self.collect_batch(run));
        }
        // Slowing the clients would not help a collector that has stopped.
        self.catalog.debt().set_backlog(0);
        result.map(drop)
    }

    /// Rewrites the damaged files, if that is due. One that cannot be repaired yet stays as it is.
    fn repair(&self) -> Result<(), StoreError> {
        let damage = self.catalog.damage();
        if !damage.is_repair_due() {
            return Ok(());
        }
        let attempt = damage.begin_repair();
        // A full disk must not keep a repair from being tried, or fail the database.
        let save = || match self.catalog.save_damage() {
            Err(error) if error.is_shortage() => Ok(()),
            saved => saved,
        };
        save()?;
        let repair = Repair { catalog: self.catalog };
        let stuck = repair.retry_missing(self.horizon.index(), self.tombstones)?;
        for number in damage.known().files {
            if self.catalog.is_closed() || self.tombstones.has_failed() {
                break;
            }
            if !stuck.contains(&number) && self.repair_file(number)? {
                damage.forget_file(number);
            }
        }
        save()?;
        damage.end_repair(attempt);
        Ok(())
    }

    /// Returns whether the list on disk no longer names the file with this number.
    fn repair_file(&self, number: u64) -> Result<bool, StoreError> {
        let files = self.catalog.files();
        let Some(at) = files.iter().position(|file| file.record().number == number) else {
            return Ok(true);
        };
        let kept_bytes_max = self.catalog.context().free_space.room_bytes().unwrap_or(u64::MAX);
        let rewrite = Rewrite { places: at..at + 1, kept_bytes_max };
        let inputs = &files[at..=at];
        let obsolete_tombstones = match self.rewrite(inputs, &rewrite, self.horizon.index()) {
            Ok(Outcome::Done { obsolete_tombstones, .. }) => obsolete_tombstones,
            Ok(Outcome::TooMuchIsLive(_)) | Err(StoreError::Unrepaired { .. }) => return Ok(false),
            Err(error) if error.is_shortage() => return Ok(false),
            Err(error) => return Err(error),
        };
        self.save_list_then_delete(inputs.to_vec())?;
        tracing::info!("{} has been rewritten", inputs[0].values_path().display());
        self.delete_tombstones(&obsolete_tombstones)?;
        Ok(true)
    }

    /// Does a few rewrites, and deletes the files that they replace. Returns whether there were any.
    fn collect_batch(&self, run: &mut Run) -> Result<bool, StoreError> {
        let (context, debt) = (self.catalog.context(), self.catalog.debt());
        let horizon = self.horizon.index();
        if run.horizon != horizon {
            run.horizon = horizon;
            run.retained.retain(|_, it| it.kept_bytes_at(horizon).is_some());
        }
        // An old file's space is freed only after a save, and the next rewrite may need that space.
        let rewrites_max = if context.free_space.is_short() { 1 } else { REWRITES_PER_SAVE_MAX };
        let file_bytes = context.config.blob_file_bytes_max();
        let mut batch_bytes = 0;
        let mut old_files = Vec::new();
        let mut old_tombstones = Vec::new();
        while batch_bytes < rewrites_max * file_bytes
            && !self.catalog.is_closed()
            && !self.tombstones.has_failed()
        {
            let files = self.catalog.files();
            let eligible = &files[..files.partition_point(|file| file.last() <= horizon)];
            let damaged = self.catalog.damage().known().files;
            let size_of = |file: &Arc<BlobFile>| {
                if damaged.contains(&file.record().number) {
                    FileSize::never_chosen(&context.config)
                } else {
                    run.size_of(file)
                }
            };
            let sizes: Vec<_> = eligible.iter().map(size_of).collect();
            let room_bytes = context.free_space.room_bytes();
            let policy = Policy { files: &sizes, config: &context.config, room_bytes };
            debt.set_backlog(policy.backlog_bytes());
            let Some(rewrite) = run.choose(&policy) else { break };

            let inputs = &files[rewrite.places.clone()];
            match self.rewrite(inputs, &rewrite, horizon) {
                Ok(Outcome::Done { kept_bytes, obsolete_tombstones }) => {
                    let bytes: u64 = sizes[rewrite.places].iter().map(|size| size.bytes).sum();
                    debt.pay(if run.was_last_a_merge { bytes } else { bytes - kept_bytes });
                    batch_bytes += bytes.max(file_bytes);
                    old_files.extend_from_slice(inputs);
                    old_tombstones.extend(obsolete_tombstones);
                }
                Ok(Outcome::TooMuchIsLive(retained)) => {
                    let numbers = inputs.iter().map(|file| file.record().number);
                    run.retained.extend(numbers.zip(retained));
                }
                // That input is now known to be damaged, so it is not chosen again.
                Err(StoreError::Unrepaired { .. }) => {}
                // Like a compaction, it is tried again. A failed database could not even take deletes.
                Err(error) if error.is_shortage() => break,
                Err(error) => return Err(error),
            }
        }
        if old_files.is_empty() {
            return Ok(false);
        }
        self.save_list_then_delete(old_files)?;
        self.delete_tombstones(&old_tombstones)?;
        Ok(true)
    }

    /// Waits for the turn of a piece of work.
    fn pace(&self, bytes: usize) {
        let context = self.catalog.context();
        let is_urgent = self.catalog.is_closed() || context.free_space.is_short();
        let urgency = if is_urgent { 1.0 } else { self.catalog.debt().urgency() };
        context.config.scheduler.set_urgency(Class::Collection, urgency);
        context.config.scheduler.take(Class::Collection, bytes);
    }

    /// A blob file is deleted only once the list on disk no longer names it.
    ///
    /// Otherwise a power cut could leave the old list without its files. The whole state would then
    /// count as corrupt, on every node that lost power at that step.
    fn save_list_then_delete(&self, old_files: Vec<Arc<BlobFile>>) -> Result<(), StoreError> {
        mutant!(DeleteListedFile => return Ok(self.delete(old_files)));
        self.catalog.save_list().map(|()| self.delete(old_files))
    }

    fn delete(&self, old_files: Vec<Arc<BlobFile>>) {
        let context = self.catalog.context();
        for file in old_files {
            let is_damaged = self.catalog.damage().is_damaged(file.record().number);
            file.retire(context.directory.trash(), is_damaged);
        }
        if let Some(deleter) = context.deleter.upgrade() {
            deleter.empty_trash();
        }
    }

    /// Copies the live blobs of `inputs` to a new file, which replaces them in the catalog.
    fn rewrite(
        &self,
        inputs: &[Arc<BlobFile>],
        rewrite: &Rewrite,
        horizon: Index,
    ) -> Result<Outcome, StoreError> {
        let liveness: Vec<_> =
            inputs.iter().map(|file| self.liveness(file, horizon)).collect::<Result<_, _>>()?;
        let kept_bytes: u64 = liveness.iter().map(Liveness::kept_bytes).sum();
        let kept_dead_bytes: u64 = liveness.iter().map(Liveness::kept_dead_bytes).sum();
        if kept_bytes > rewrite.kept_bytes_max {
            for (input, found) in inputs.iter().zip(&liveness) {
                let dropped_bytes = input.record().value_bytes.saturating_sub(found.kept_bytes());
                let dead_bytes = dropped_bytes + found.kept_dead_bytes();
                input.correct_dead_bytes(found.estimated_dead_bytes, dead_bytes);
            }
            let seen = (horizon, self.catalog.buffered_through());
            let retained = |file: Liveness| Retained::new(seen, file.kept_bytes(), file.kept_dead);
            return Ok(Outcome::TooMuchIsLive(liveness.into_iter().map(retained).collect()));
        }

        let output = (kept_bytes > 0).then(|| self.copy_kept(inputs, &liveness)).transpose()?;
        tracing::debug!(files = inputs.len(), kept_bytes, "collected garbage from blob files");
        self.tombstones.note_rewrite(kept_bytes);

        self.catalog.replace_files(rewrite.places.clone(), horizon, || {
            let dead_now: u64 = inputs.iter().map(|file| file.record().dead_bytes).sum();
            let dead_before: u64 = liveness.iter().map(|file| file.estimated_dead_bytes).sum();
            let dead_bytes = kept_dead_bytes + (dead_now - dead_before);
            output.map(|record| BlobRecord { dead_bytes, ..record })
        });
        let obsolete = liveness.into_iter().flat_map(|file| file.obsolete_tombstones);
        Ok(Outcome::Done { kept_bytes, obsolete_tombstones: obsolete.collect() })
    }

    fn liveness(&self, file: &BlobFile, horizon: Index) -> Result<Liveness, StoreError> {
        let estimated_dead_bytes = file.record().dead_bytes;
        // The estimate may count a batch whose tombstones are yet to be written. If the scan missed
        // those, the estimate would be corrected downwards, and that garbage forgotten.
        drop(self.catalog.adding.lock());
        let tombstones = self.tombstones.scan(file.first(), file.last())?;
        let repair = Repair { catalog: self.catalog };
        let relist = |_| repair.slots(file, (horizon, self.horizon.snapshot()), self.tombstones);
        let mut kept = file.slots().or_else(relist)?;
        let mut kept_dead = Vec::new();
        kept.retain(|slot| match tombstones.binary_search_by_key(&slot.id, |(id, _)| *id) {
            Ok(at) if tombstones[at].1 <= horizon => false,
            Ok(at) => {
                kept_dead.push((tombstones[at].1, slot.len.into()));
                true
            }
            Err(_) => true,
        });
        let obsolete = tombstones.into_iter().filter(|(_, replaced_by)| *replaced_by <= horizon);
        let obsolete_tombstones = obsolete.map(|(id, _)| id).collect();
        Ok(Liveness { kept, kept_dead, obsolete_tombstones, estimated_dead_bytes })
    }

    /// Writes the new file. If that fails, it leaves nothing of it behind.
    fn copy_kept(
        &self,
        inputs: &[Arc<BlobFile>],
        liveness: &[Liveness],
    ) -> Result<BlobRecord, StoreError> {
        let number = self.catalog.take_number();
        self.copy_kept_to(number, inputs, liveness)
            .inspect_err(|_| self.catalog.remove_unlisted(number))
    }

    fn copy_kept_to(
        &self,
        number: u64,
        inputs: &[Arc<BlobFile>],
        liveness: &[Liveness],
    ) -> Result<BlobRecord, StoreError> {
        let catalog = self.catalog;
        let pace = |bytes| self.pace(bytes);
        let disk = &**catalog.context().disk();
        let mut writer = BlobWriter::create(disk, catalog.path(), number, &pace)?;
        for (input, Liveness { kept, .. }) in inputs.iter().zip(liveness) {
            let values = input.open_values();
            for near in runs(kept) {
                let span = near[near.len() - 1].end() - u64::from(near[0].offset);
                writer.note_read((span + GAP_BYTES_MAX) as usize);
                let blobs = match values.as_deref().map(|values| input.read_run(values, near)) {
                    Ok(Ok(blobs)) => blobs.collect(),
                    _ => Repair { catalog }.bytes_to_copy(input, near)?,
                };
                for (slot, blob) in near.iter().zip(blobs) {
                    // A blob without a check has come from the peers, unless it is lost.
                    if slot.has_check() || catalog.damage().fate(slot.id).is_some() {
                        writer.copy_as(*slot, &blob)?;
                    } else {
                        writer.copy(slot.id, &blob)?;
                    }
                }
            }
        }
        let record = writer.finish((inputs[0].first(), inputs[inputs.len() - 1].last()), None)?;
        for (input, Liveness { kept, .. }) in inputs.iter().zip(liveness) {
            Repair { catalog }.keep_aside_if_given_up(input, kept)?;
        }
        Ok(record)
    }

    fn delete_tombstones(&self, ids: &[ValueId]) -> Result<(), StoreError> {
        for batch in ids.chunks(DELETIONS_PER_WRITE) {
            if self.catalog.is_closed() {
                break;
            }
            self.tombstones.delete(batch)?;
            self.pace(DELETIONS_COST_BYTES);
        }
        Ok(())
    }
}
