//! Garbage collection: frees the space of replaced blobs, by rewriting blob files without them.
//!
//! No row is read or changed. Each effect that replaces a blob has written a tombstone for it, and
//! the tombstones of one blob file are read with one scan. The [`Policy`] chooses the files, and
//! the [debt](super::debt) sets their urgency. A damaged file is rewritten whatever its garbage, with the
//! values that [`Repair`] supplies.
//!
//! It works in *rounds* of a few rewrites. One thread chooses them, finds what is live, and changes the catalog.
//! Only the [copying](super::copy) has several threads, and no two of those share a file.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use tidemark_kv::ValueId;
use tidemark_log::Index;
use tidemark_mutant::mutant;

use super::catalog::BlobCatalog;
use super::copy::Copier;
use super::file::BlobFile;
use super::horizon::Horizon;
use super::list::BlobRecord;
use super::policy::{FileSize, Policy, Rewrite};
use super::repair::Repair;
use super::retained::Retained;
use super::tombstones::BlobTombstones;
use crate::error::StoreError;
use crate::parallel::fold_on_threads;
use crate::slot::Slot;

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

/// A rewrite whose live blobs are known.
struct Job {
    places: Range<usize>,
    inputs: Vec<(Arc<BlobFile>, Liveness)>,
    is_merge: bool,
}

impl Job {
    fn bytes(&self) -> u64 {
        self.inputs.iter().map(|(file, _)| file.record().values.size).sum()
    }

    fn kept_bytes(&self) -> u64 {
        self.inputs.iter().map(|(_, found)| found.kept_bytes()).sum()
    }

    /// Writes the new file, unless there is nothing to keep.
    fn copy(&self, copier: &Copier<'_>) -> Result<Option<BlobRecord>, StoreError> {
        let inputs: Vec<_> = self.inputs.iter().map(|(file, it)| (file, &it.kept[..])).collect();
        (self.kept_bytes() > 0).then(|| copier.copy(&inputs)).transpose()
    }
}

/// What has been replaced in the catalog, and may be deleted once the list is saved.
#[derive(Default)]
struct Obsolete {
    files: Vec<Arc<BlobFile>>,
    tombstones: Vec<ValueId>,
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
        let (horizon, mut obsolete) = (self.horizon.index(), Obsolete::default());
        let rewritten = self.plan(&files, &rewrite, horizon, &mut Run::default()).and_then(|job| {
            let Some(job) = job else { return Ok(false) };
            let output = job.copy(&Copier::new(self.catalog))?;
            self.replace(job, output, horizon, &mut obsolete);
            Ok(true)
        });
        match rewritten {
            Ok(true) => {}
            Ok(false) | Err(StoreError::Unrepaired { .. }) => return Ok(false),
            Err(error) if error.is_shortage() => return Ok(false),
            Err(error) => return Err(error),
        }
        self.save_list_then_delete(obsolete.files)?;
        tracing::info!("{} has been rewritten", files[at].values_path().display());
        self.delete_tombstones(&obsolete.tombstones)?;
        Ok(true)
    }

    /// Does a few rounds, and deletes the files that they replace. Returns whether there were any.
    fn collect_batch(&self, run: &mut Run) -> Result<bool, StoreError> {
        let context = self.catalog.context();
        let horizon = self.horizon.index();
        if run.horizon != horizon {
            run.horizon = horizon;
            run.retained.retain(|_, it| it.kept_bytes_at(horizon).is_some());
        }
        // An old file's space is freed only after a save, and the next rewrite may need that space.
        let rewrites_max = if context.free_space.is_short() { 1 } else { REWRITES_PER_SAVE_MAX };
        let file_bytes = context.config.blob_file_bytes_max();
        let (mut bytes_left, mut obsolete) = (rewrites_max * file_bytes, Obsolete::default());
        while bytes_left > 0 && !self.catalog.is_closed() && !self.tombstones.has_failed() {
            let done = self.plan_round(run, &mut bytes_left).and_then(|jobs| {
                jobs.map(|jobs| self.rewrite_all(jobs, horizon, &mut obsolete)).transpose()
            });
            match done {
                Ok(Some(())) => {}
                Ok(None) => break,
                // Like a compaction, it is tried again. A failed database could not even take deletes.
                Err(error) if error.is_shortage() => break,
                Err(error) => return Err(error),
            }
        }
        if obsolete.files.is_empty() {
            return Ok(false);
        }
        self.save_list_then_delete(obsolete.files)?;
        self.delete_tombstones(&obsolete.tombstones)?;
        Ok(true)
    }

    /// Chooses a rewrite for each thread, while `bytes_left` lasts. Returns `None` if none seemed worth its cost.
    fn plan_round(
        &self,
        run: &mut Run,
        bytes_left: &mut u64,
    ) -> Result<Option<Vec<Job>>, StoreError> {
        let (context, horizon) = (self.catalog.context(), run.horizon);
        let (config, room_bytes) = (&context.config, context.free_space.room_bytes());
        let files = self.catalog.files();
        let eligible = &files[..files.partition_point(|file| file.last() <= horizon)];
        let damaged = self.catalog.damage().known().files;
        let size_of = |file: &Arc<BlobFile>| {
            if damaged.contains(&file.record().number) {
                FileSize::never_chosen(config)
            } else {
                run.size_of(file)
            }
        };
        let mut sizes: Vec<_> = eligible.iter().map(size_of).collect();
        let backlog_bytes = Policy { files: &sizes, config, room_bytes }.backlog_bytes();
        self.catalog.debt().set_backlog(backlog_bytes);

        // Each rewrite would count on all the room that is left.
        let rewrites_max = if room_bytes.is_some() { 1 } else { config.collection_threads };
        let mut jobs = None;
        for _ in 0..rewrites_max {
            let policy = Policy { files: &sizes, config, room_bytes };
            let Some(rewrite) = (*bytes_left > 0).then(|| run.choose(&policy)).flatten() else {
                break;
            };
            sizes[rewrite.places.clone()].fill(FileSize::never_chosen(config));
            let jobs = jobs.get_or_insert_with(Vec::new);
            match self.plan(&files, &rewrite, horizon, run) {
                Ok(Some(job)) => {
                    let bytes = job.bytes().max(config.blob_file_bytes_max());
                    *bytes_left = bytes_left.saturating_sub(bytes);
                    jobs.push(job);
                }
                // That input is now known to be fuller or to be damaged, so it is not chosen again.
                Ok(None) | Err(StoreError::Unrepaired { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(jobs)
    }

    /// Finds what a rewrite would have to keep. If that is too much, it only notes this in `run`.
    fn plan(
        &self,
        files: &[Arc<BlobFile>],
        rewrite: &Rewrite,
        horizon: Index,
        run: &mut Run,
    ) -> Result<Option<Job>, StoreError> {
        let places = rewrite.places.clone();
        let with_liveness =
            |file: &Arc<BlobFile>| Ok((file.clone(), self.liveness(file, horizon)?));
        let inputs: Result<_, StoreError> =
            files[places.clone()].iter().map(with_liveness).collect();
        let job = Job { places, inputs: inputs?, is_merge: run.was_last_a_merge };
        if job.kept_bytes() <= rewrite.kept_bytes_max {
            return Ok(Some(job));
        }
        let seen = (horizon, self.catalog.buffered_through());
        for (input, found) in job.inputs {
            let dropped_bytes = input.record().value_bytes.saturating_sub(found.kept_bytes());
            let dead_bytes = dropped_bytes + found.kept_dead_bytes();
            input.correct_dead_bytes(found.estimated_dead_bytes, dead_bytes);
            let retained = Retained::new(seen, found.kept_bytes(), found.kept_dead);
            run.retained.insert(input.record().number, retained);
        }
        Ok(None)
    }

    /// Copies the jobs side by side, and replaces the inputs of all that succeed. Returns an error of the others.
    fn rewrite_all(
        &self,
        jobs: Vec<Job>,
        horizon: Index,
        obsolete: &mut Obsolete,
    ) -> Result<(), StoreError> {
        let copier = Copier::new(self.catalog);
        let copy = |copied: &mut Vec<_>, job: Job| {
            copied.push((job.copy(&copier), job));
            Ok(())
        };
        let copied = fold_on_threads(jobs.len(), jobs.into_iter(), Vec::new, copy)?;
        let mut copied: Vec<_> = copied.into_iter().flatten().collect();
        // A replacement moves the files that follow it.
        copied.sort_by_key(|(_, job)| Reverse(job.places.start));
        let mut result = Ok(());
        for (output, job) in copied {
            match output {
                Ok(output) => {
                    let kept_bytes = if job.is_merge { 0 } else { job.kept_bytes() };
                    let cleared_bytes = job.bytes().saturating_sub(kept_bytes);
                    self.replace(job, output, horizon, obsolete);
                    self.catalog.debt().pay(cleared_bytes);
                }
                // That input is now known to be damaged, so it is not chosen again.
                Err(StoreError::Unrepaired { .. }) => {}
                Err(error) if error.is_shortage() && result.is_err() => {}
                Err(error) => result = Err(error),
            }
        }
        result
    }

    /// Has `output` take the place of the job's inputs in the catalog.
    fn replace(
        &self,
        job: Job,
        output: Option<BlobRecord>,
        horizon: Index,
        obsolete: &mut Obsolete,
    ) {
        let kept_bytes = job.kept_bytes();
        tracing::debug!(files = job.inputs.len(), kept_bytes, "collected garbage from blob files");
        self.tombstones.note_rewrite(kept_bytes);
        let files = self.catalog.files();
        let mut pairs = files[job.places.clone()].iter().zip(&job.inputs);
        assert!(pairs.all(|(file, (input, _))| Arc::ptr_eq(file, input)), "an input has moved");
        self.catalog.replace_files(job.places, horizon, || {
            let dead_bytes = |(file, found): &(Arc<BlobFile>, Liveness)| {
                found.kept_dead_bytes() + (file.record().dead_bytes - found.estimated_dead_bytes)
            };
            let dead_bytes = job.inputs.iter().map(dead_bytes).sum();
            output.map(|record| BlobRecord { dead_bytes, ..record })
        });
        for (file, found) in job.inputs {
            obsolete.files.push(file);
            obsolete.tombstones.extend(found.obsolete_tombstones);
        }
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

    fn delete_tombstones(&self, ids: &[ValueId]) -> Result<(), StoreError> {
        for batch in ids.chunks(DELETIONS_PER_WRITE) {
            if self.catalog.is_closed() {
                break;
            }
            self.tombstones.delete(batch)?;
            Copier::new(self.catalog).pace(DELETIONS_COST_BYTES);
        }
        Ok(())
    }
}
