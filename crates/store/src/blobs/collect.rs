//! Garbage collection: frees the space of replaced blobs, by rewriting blob files without them.
//!
//! No row is read or changed. Each effect that replaces a blob has written a tombstone for it, and
//! the tombstones of one blob file are read with one scan.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use tidemark_kv::ValueId;
use tidemark_log::Index;

use super::catalog::BlobCatalog;
use super::file::BlobFile;
use super::horizon::Horizon;
use super::list::BlobRecord;
use super::policy::{Rewrite, choose};
use super::slot::{GAP_BYTES_MAX, Slot, runs};
use super::writer::BlobWriter;
use crate::error::StoreError;

/// The list is saved once for this many rewrites.
const REWRITES_PER_SAVE_MAX: usize = 8;
/// Tombstones are deleted in small batches, because applying has to wait for each batch.
const DELETIONS_PER_WRITE: usize = 128;
const DELETION_PAUSE: Duration = Duration::from_micros(200);

/// The place where blob tombstones are kept. In a server that is RocksDB.
pub(crate) trait BlobTombstones {
    /// The replaced blobs of the entries from `first` to `last`, sorted, each with the entry that
    /// replaced it.
    fn scan(&self, first: Index, last: Index) -> Result<Vec<(ValueId, Index)>, StoreError>;

    /// Deletes tombstones. This need not be durable: a tombstone without its blob does no harm.
    fn delete(&self, ids: &[ValueId]) -> Result<(), StoreError>;

    /// Whether the database has failed, so that collection should stop.
    fn has_failed(&self) -> bool;

    /// Is told of each rewrite, and of how many bytes it copied.
    fn note_rewrite(&self, copied_bytes: u64);
}

/// What the tombstones say about one blob file.
struct Liveness {
    /// The blobs that must be copied.
    kept: Vec<Slot>,
    /// The size of those among `kept` that are replaced, but by an entry beyond the horizon.
    kept_dead_bytes: u64,
    /// The tombstones of the blobs that are not kept.
    obsolete_tombstones: Vec<ValueId>,
    /// The file's estimate of its garbage, just before the tombstones were read.
    estimated_dead_bytes: u64,
}

/// One run of garbage collection. Only one may run on a catalog at a time.
pub(super) struct Collector<'a, T> {
    pub catalog: &'a BlobCatalog,
    pub horizon: &'a Horizon,
    pub tombstones: &'a T,
}

impl<T: BlobTombstones> Collector<'_, T> {
    /// Collects until no rewrite is worth its cost.
    pub fn run(&self) -> Result<(), StoreError> {
        let mut postponed = HashSet::new();
        while self.collect_batch(&mut postponed)? {}
        Ok(())
    }

    /// Does a few rewrites, and deletes the files that they replace. Returns whether there were any.
    fn collect_batch(&self, postponed: &mut HashSet<u64>) -> Result<bool, StoreError> {
        let context = self.catalog.context();
        let horizon = self.horizon.index();
        // An old file's space is freed only after a save, and the next rewrite may need that space.
        let is_short = context.free_space.is_short();
        let mut rewrites_left = if is_short { 1 } else { REWRITES_PER_SAVE_MAX };
        let mut old_files = Vec::new();
        let mut obsolete_tombstones = Vec::new();
        let mut is_urgent = false;
        while rewrites_left > 0 && !self.catalog.is_closed() && !self.tombstones.has_failed() {
            let files = self.catalog.files();
            let eligible = &files[..files.partition_point(|file| file.last() <= horizon)];
            let records: Vec<_> = eligible.iter().map(|file| file.record()).collect();
            let Some(rewrite) = choose(&records, postponed, &context.config, is_short) else {
                break;
            };
            let inputs = &files[rewrite.places.clone()];
            if let Some(tombstones) = self.rewrite(inputs, &rewrite, horizon)? {
                old_files.extend_from_slice(inputs);
                obsolete_tombstones.extend(tombstones);
                rewrites_left -= 1;
                is_urgent = rewrite.is_urgent;
            } else {
                postponed.insert(records[rewrite.places.start].number);
            }
        }
        if old_files.is_empty() {
            return Ok(false);
        }
        self.save_list_then_delete(old_files)?;
        self.delete_tombstones(&obsolete_tombstones, is_urgent)?;
        Ok(true)
    }

    /// A blob file is deleted only once the list on disk no longer names it.
    ///
    /// Otherwise a power cut could leave the old list without its files. The whole state would then
    /// count as corrupt, on every node that lost power at that step.
    fn save_list_then_delete(&self, old_files: Vec<Arc<BlobFile>>) -> Result<(), StoreError> {
        let context = self.catalog.context();
        self.catalog.save_list()?;
        for file in old_files {
            file.retire(context.directory.trash());
        }
        if let Some(deleter) = context.deleter.upgrade() {
            deleter.empty_trash();
        }
        Ok(())
    }

    /// Copies the live blobs of `inputs` to a new file, which replaces them in the catalog. Returns
    /// the tombstones that are now obsolete, or `None` if the rewrite turns out not to be worthwhile.
    fn rewrite(
        &self,
        inputs: &[Arc<BlobFile>],
        rewrite: &Rewrite,
        horizon: Index,
    ) -> Result<Option<Vec<ValueId>>, StoreError> {
        let liveness: Vec<_> =
            inputs.iter().map(|file| self.liveness(file, horizon)).collect::<Result<_, _>>()?;
        let kept_bytes: u64 =
            liveness.iter().flat_map(|file| &file.kept).map(|slot| u64::from(slot.len)).sum();
        let kept_dead_bytes: u64 = liveness.iter().map(|file| file.kept_dead_bytes).sum();
        if kept_bytes > rewrite.kept_bytes_max {
            inputs[0].set_dead_bytes(inputs[0].record().value_bytes - kept_bytes + kept_dead_bytes);
            return Ok(None);
        }
        let free_space = &self.catalog.context().free_space;
        if kept_bytes > 0 && free_space.is_short() && !free_space.fits(kept_bytes) {
            return Ok(None);
        }

        let output =
            (kept_bytes > 0).then(|| self.copy_kept(inputs, &liveness, rewrite)).transpose()?;
        tracing::debug!(files = inputs.len(), kept_bytes, "collected garbage from blob files");
        self.tombstones.note_rewrite(kept_bytes);

        self.catalog.replace_files(rewrite.places.clone(), horizon, || {
            let dead_now: u64 = inputs.iter().map(|file| file.record().dead_bytes).sum();
            let dead_before: u64 = liveness.iter().map(|file| file.estimated_dead_bytes).sum();
            let dead_bytes = kept_dead_bytes + (dead_now - dead_before);
            output.map(|record| BlobRecord { dead_bytes, ..record })
        });
        Ok(Some(liveness.into_iter().flat_map(|file| file.obsolete_tombstones).collect()))
    }

    fn liveness(&self, file: &BlobFile, horizon: Index) -> Result<Liveness, StoreError> {
        let estimated_dead_bytes = file.record().dead_bytes;
        let tombstones = self.tombstones.scan(file.first(), file.last())?;
        let mut kept = file.slots()?;
        let mut kept_dead_bytes = 0;
        kept.retain(|slot| match tombstones.binary_search_by_key(&slot.id, |(id, _)| *id) {
            Ok(at) if tombstones[at].1 <= horizon => false,
            Ok(_) => {
                kept_dead_bytes += u64::from(slot.len);
                true
            }
            Err(_) => true,
        });
        let obsolete = tombstones.into_iter().filter(|(_, replaced_by)| *replaced_by <= horizon);
        let obsolete_tombstones = obsolete.map(|(id, _)| id).collect();
        Ok(Liveness { kept, kept_dead_bytes, obsolete_tombstones, estimated_dead_bytes })
    }

    fn copy_kept(
        &self,
        inputs: &[Arc<BlobFile>],
        liveness: &[Liveness],
        rewrite: &Rewrite,
    ) -> Result<BlobRecord, StoreError> {
        let catalog = self.catalog;
        let is_urgent = || rewrite.is_urgent || catalog.is_closed();
        let disk = &**catalog.context().disk();
        let mut writer =
            BlobWriter::create(disk, catalog.path(), catalog.take_number(), &is_urgent)?;
        for (input, Liveness { kept, .. }) in inputs.iter().zip(liveness) {
            let values = input.open_values()?;
            for near in runs(kept) {
                let span = near[near.len() - 1].end() - u64::from(near[0].offset);
                writer.note_read((span + GAP_BYTES_MAX) as usize);
                for (slot, blob) in near.iter().zip(input.read_run(&*values, near)?) {
                    writer.copy(slot.id, &blob)?;
                }
            }
        }
        writer.finish((inputs[0].first(), inputs[inputs.len() - 1].last()), None)
    }

    fn delete_tombstones(&self, ids: &[ValueId], is_urgent: bool) -> Result<(), StoreError> {
        for batch in ids.chunks(DELETIONS_PER_WRITE) {
            if self.catalog.is_closed() {
                break;
            }
            self.tombstones.delete(batch)?;
            if !is_urgent {
                std::thread::sleep(DELETION_PAUSE);
            }
        }
        Ok(())
    }
}
