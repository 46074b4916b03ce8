//! Copies the live blobs of neighbouring files to a new one. The collector does several such rewrites at once.
//!
//! The values are read and written past the page cache. That saves two copies of each, and leaves the cache to the rows.

use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_scheduler::Class;

use super::catalog::BlobCatalog;
use super::file::BlobFile;
use super::list::BlobRecord;
use super::repair::Repair;
use super::writer::BlobWriter;
use crate::error::StoreError;
use crate::slot::{GAP_BYTES_MAX, Slot, runs_within};

/// The most that one read spans. A client's read or an fsync may have to wait behind one of each thread.
const READ_BYTES_MAX: u64 = 256 << 10;

/// The threads of one collector share this.
pub(super) struct Copier<'a> {
    catalog: &'a BlobCatalog,
    /// One thread at a time may change the record of damage, and save it.
    repair: Mutex<Repair<'a>>,
}

impl<'a> Copier<'a> {
    pub fn new(catalog: &'a BlobCatalog) -> Self {
        Self { catalog, repair: Mutex::new(Repair { catalog }) }
    }

    /// Waits for the turn of a piece of work.
    pub fn pace(&self, bytes: usize) {
        let context = self.catalog.context();
        let is_urgent = self.catalog.is_closed() || context.free_space.is_short();
        let urgency = if is_urgent { 1.0 } else { self.catalog.debt().urgency() };
        context.config.scheduler.set_urgency(Class::Collection, urgency);
        context.config.scheduler.take(Class::Collection, bytes);
    }

    /// Writes the given blobs of each input to a new file. If that fails, it leaves nothing of it behind.
    pub fn copy(&self, inputs: &[(&Arc<BlobFile>, &[Slot])]) -> Result<BlobRecord, StoreError> {
        let number = self.catalog.take_number();
        self.copy_to(number, inputs).inspect_err(|_| self.catalog.remove_unlisted(number))
    }

    fn copy_to(
        &self,
        number: u64,
        inputs: &[(&Arc<BlobFile>, &[Slot])],
    ) -> Result<BlobRecord, StoreError> {
        let (catalog, pace) = (self.catalog, |bytes| self.pace(bytes));
        let disk = &**catalog.context().disk();
        let mut writer = BlobWriter::create(disk, catalog.path(), number, &pace)?;
        writer.bypass_cache();
        writer.await_each_piece();
        for (input, kept) in inputs {
            let mut values = input.open_uncached();
            for near in runs_within(kept, READ_BYTES_MAX) {
                let span = near[near.len() - 1].end() - u64::from(near[0].offset);
                self.pace((span + GAP_BYTES_MAX) as usize);
                if let Ok(Ok(blobs)) = values.as_mut().map(|values| values.read_run(near)) {
                    near.iter().zip(blobs).try_for_each(|(slot, it)| writer.copy_as(*slot, it))?;
                } else {
                    self.copy_with_repair(input, near, &mut writer)?;
                }
            }
        }
        let entries = (inputs[0].0.first(), inputs[inputs.len() - 1].0.last());
        let record = writer.finish(entries, None)?;
        for (input, kept) in inputs {
            self.repair.lock().keep_aside_if_given_up(input, kept)?;
        }
        Ok(record)
    }

    fn copy_with_repair(
        &self,
        input: &BlobFile,
        near: &[Slot],
        writer: &mut BlobWriter<'_>,
    ) -> Result<(), StoreError> {
        let blobs = self.repair.lock().bytes_to_copy(input, near)?;
        for (slot, blob) in near.iter().zip(blobs) {
            // A blob without a check has come from the peers, unless it is lost.
            if slot.has_check() || self.catalog.damage().fate(slot.id).is_some() {
                writer.copy_as(*slot, &blob)?;
            } else {
                writer.copy(slot.id, &blob)?;
            }
        }
        Ok(())
    }
}
