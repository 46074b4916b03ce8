//! Moves blobs from memory to blob files, by sharing a segment of the log or else by copying them.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tidemark_log::{Index, SealedSegment};
use tidemark_scheduler::Class;

use super::buffer::Blob;
use super::catalog::BlobCatalog;
use super::file::BlobFile;
use super::list::{BlobRecord, VALUES, file_name};
use super::page_cache::{NewestFiles, Usage};
use super::segment;
use super::writer::{BlobWriter, Pace};
use crate::config::ramp;
use crate::error::StoreError;

/// A segment is shared only if blobs make up this much of it. A quiet log is mostly padding.
const DENSITY_MIN: f64 = 0.6;

/// Flushes the buffers of a catalog. Any thread may call it, and one at a time does the work.
pub(super) struct BlobFlusher {
    catalog: Arc<BlobCatalog>,
    /// The thread that flushes holds this lock, and takes it before any lock of the catalog.
    cached: Mutex<NewestFiles>,
    is_sharing_refused: AtomicBool,
}

/// The next entries to flush.
struct Flush {
    last: Index,
    /// The sealed segment of the log that ends with `last`, if there is one.
    segment: Option<SealedSegment>,
}

impl BlobFlusher {
    pub fn new(catalog: Arc<BlobCatalog>) -> Self {
        Self { catalog, cached: Mutex::default(), is_sharing_refused: false.into() }
    }

    /// Whether the last segment that it wanted to share had to be copied.
    pub fn is_sharing_refused(&self) -> bool {
        self.is_sharing_refused.load(Relaxed)
    }

    /// Whether [`Self::flush_due`] has work to do among the entries up to `limit`.
    pub fn is_due(&self, limit: Index) -> bool {
        self.next_due(limit).is_some()
    }

    /// Flushes the blobs of sealed segments, and the others too if they take too much memory.
    pub fn flush_due(&self) -> Result<(), StoreError> {
        self.flush_while(|limit| self.next_due(limit))
    }

    /// Flushes every blob that is buffered now.
    pub fn flush_all(&self) -> Result<(), StoreError> {
        self.flush_while(|limit| {
            self.next_due(limit).or(Some(Flush { last: limit, segment: None }))
        })
    }

    fn next_due(&self, limit: Index) -> Option<Flush> {
        let next = self.catalog.flushed_through() + 1;
        let segment = self.catalog.context().log.get().and_then(|log| log.sealed_segment(next));
        match segment.filter(|segment| segment.last() <= limit) {
            Some(sealed) => Some(Flush { last: sealed.last(), segment }),
            None => self.are_buffers_full().then_some(Flush { last: limit, segment: None }),
        }
    }

    fn are_buffers_full(&self) -> bool {
        self.catalog.buffered_bytes() >= self.catalog.context().config.blob_buffer_bytes_max()
    }

    /// The buffers must not fill up, or the next segment would be copied too, and not shared.
    fn urgency(&self) -> f32 {
        let full = self.catalog.context().config.blob_buffer_bytes_max() as u64;
        let urgency = ramp(self.catalog.buffered_bytes() as u64, (full / 2, full));
        if self.catalog.is_closed() { 1.0 } else { urgency }
    }

    fn pace(&self, bytes: usize) {
        let scheduler = &self.catalog.context().config.scheduler;
        scheduler.set_urgency(Class::Blobs, self.urgency());
        scheduler.take(Class::Blobs, bytes);
    }

    fn writer<'a>(&'a self, number: u64, pace: Pace<'a>) -> Result<BlobWriter<'a>, StoreError> {
        let disk = &**self.catalog.context().disk();
        let mut writer = BlobWriter::create(disk, self.catalog.path(), number, pace)?;
        if self.urgency() < 1.0 {
            writer.await_each_piece();
        }
        Ok(writer)
    }

    fn flush_while(&self, next: impl Fn(Index) -> Option<Flush>) -> Result<(), StoreError> {
        let mut cached = self.cached.lock();
        // The limit is fixed, so that a snapshot gets the lock however fast new entries arrive.
        let limit = self.catalog.buffered_through();
        loop {
            let first = self.catalog.flushed_through() + 1;
            let Some(Flush { last, segment }) = next(limit).filter(|_| first <= limit) else {
                return Ok(());
            };
            let buffers = self.catalog.buffers();
            let blobs = buffers.iter().flat_map(|buffer| &buffer.blobs);
            let blobs: Vec<_> =
                blobs.filter(|blob| (first..=last).contains(&blob.id.index)).collect();
            let records = match self.share_segment((first, last), &blobs, segment)? {
                Some(record) => vec![record],
                None => self.copy_blobs(&blobs)?,
            };
            let files: Vec<_> =
                records.into_iter().map(|record| self.catalog.file_for(record)).collect();
            self.evict_unwanted(&mut cached, &files);
            let done = buffers.partition_point(|buffer| buffer.last <= last);
            self.catalog.finish_flush(files, last, &buffers[..done]);
        }
    }

    /// Makes a blob file out of `segment`, if that is possible and wastes little space.
    fn share_segment(
        &self,
        entries: (Index, Index),
        blobs: &[&Blob],
        segment: Option<SealedSegment>,
    ) -> Result<Option<BlobRecord>, StoreError> {
        let bytes: usize = blobs.iter().map(|blob| blob.bytes.len()).sum();
        let is_dense =
            |segment: &SealedSegment| bytes as f64 >= DENSITY_MIN * segment.bytes() as f64;
        let Some(segment) = segment.filter(is_dense) else { return Ok(None) };

        let context = self.catalog.context();
        let disk = &**context.disk();
        let log = context.log.get().expect("the segment came from the log");
        let number = self.catalog.take_number();
        let path = self.catalog.path().join(file_name(number, VALUES));
        let shared = segment::share(disk, log, segment, &path, blobs)?;
        self.is_sharing_refused.store(shared.is_none(), Relaxed);
        let Some(shared) = shared else { return Ok(None) };

        let pace = |bytes| self.pace(bytes);
        let mut writer = self.writer(number, &pace)?;
        shared.slots.into_iter().try_for_each(|slot| writer.add_slot(slot))?;
        writer.finish(entries, Some(shared.sum)).map(Some)
    }

    /// Writes `blobs` to new files. None grows much beyond the limit, because a transfer to another
    /// node that is interrupted has to send its current file again.
    fn copy_blobs(&self, blobs: &[&Blob]) -> Result<Vec<BlobRecord>, StoreError> {
        let context = self.catalog.context();
        let pace = |bytes| self.pace(bytes);
        let mut records = Vec::new();
        let mut entries = blobs.chunk_by(|one, next| one.id.index == next.id.index).peekable();
        while let Some(first) = entries.peek().map(|entry| entry[0].id.index) {
            let number = self.catalog.take_number();
            let mut writer = self.writer(number, &pace)?;
            let mut last = first;
            while writer.value_bytes() < context.config.blob_file_bytes_max()
                && let Some(entry) = entries.next()
            {
                for blob in entry {
                    // Corrupt bytes keep the right hash, and so are repaired like any in a file.
                    let verified = blob.verified(context);
                    writer.copy_as(blob.slot(), verified.as_ref().unwrap_or(&blob.bytes))?;
                }
                last = entry[0].id.index;
            }
            records.push(writer.finish((first, last), None)?);
        }
        Ok(records)
    }

    /// Drops from the page cache what should make way for the `new` files.
    fn evict_unwanted(&self, cached: &mut NewestFiles, new: &[Arc<BlobFile>]) {
        let context = self.catalog.context();
        let new = new.iter().map(|it| (it.values_path().to_owned(), it.record().values.size));
        let reads = self.catalog.file_reads.load(Relaxed);
        let usage = Usage { disk_bytes: self.catalog.disk_bytes(), reads };
        let unwanted = cached.add(new.collect(), usage, &context.config);
        if let Some(deleter) = context.deleter.upgrade() {
            for path in unwanted {
                deleter.evict(path);
            }
        }
    }
}
