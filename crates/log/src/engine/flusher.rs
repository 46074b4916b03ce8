//! Makes written entries durable, and keeps the mark on disk.
//!
//! The mark must never claim more than is durable, so it cannot share a flush with the entries that
//! it describes. It rides on the next one instead, in the first blocks of the same file: one flush
//! then serves both. When no entries follow, it gets a flush of its own.

use std::sync::Arc;

use super::Engine;
use super::spare::SegmentFile;
use crate::format::head;
use crate::{Notice, Position, Result, Ticket, Tier};

/// What one flush makes durable.
#[derive(Debug, Default)]
pub(crate) struct Batch {
    files: Vec<Arc<SegmentFile>>,
    pub last: Position,
    pub ticket: Ticket,
    pub entries: u64,
    pub bytes: u64,
}

impl Batch {
    pub(super) fn add_file(&mut self, file: &Arc<SegmentFile>) {
        if self.files.last().is_none_or(|last| last.id != file.id) {
            self.files.push(file.clone());
        }
    }

    pub fn absorb(&mut self, later: &Self) {
        later.files.iter().for_each(|file| self.add_file(file));
        (self.last, self.ticket) = (later.last, later.ticket);
        self.entries += later.entries;
        self.bytes += later.bytes;
    }
}

#[derive(Debug, Default)]
pub(crate) struct Flusher {
    /// The segment with the last durable entry, while it is open.
    marked: Option<Arc<SegmentFile>>,
    /// What its two blocks say.
    marks: [Position; 2],
    /// What they should say.
    durable: Position,
}

impl Flusher {
    /// Flushes what was handed over.
    pub fn flush(&mut self, engine: &Engine) -> Result<()> {
        // Another thread may have taken it, and failed.
        engine.check_running()?;
        self.take(engine).map_or(Ok(()), |batch| self.flush_batch(engine, &batch).map(drop))
    }

    /// The first half of a flush. The lock must be held until the second is done.
    #[expect(clippy::unused_self, reason = "it proves that the caller has the lock")]
    pub fn take(&mut self, engine: &Engine) -> Option<Batch> {
        engine.handed_over.lock().take()
    }

    /// The second half. It says whether there were entries to flush.
    pub fn flush_batch(&mut self, engine: &Engine, batch: &Batch) -> Result<bool> {
        engine.guarded(|| {
            if let Some(newest) = batch.files.last() {
                self.flush_entries(engine, batch, newest)?;
            }
            engine.notify(Notice::Durable { ticket: batch.ticket });
            Ok(!batch.files.is_empty())
        })
    }

    /// Whether a block is behind. At rest both are current, so that either may be damaged.
    pub fn owes_mark(&self) -> bool {
        self.marked.is_some() && self.marks != [self.durable; 2]
    }

    /// Brings the older block up to date, with a flush of its own.
    pub fn flush_mark(&mut self, engine: &Engine) -> Result<()> {
        let Some(file) = self.marked.clone().filter(|_| self.owes_mark()) else { return Ok(()) };
        engine.stats.lock().mark_flushes += 1;
        engine.guarded(|| {
            self.write_mark(&file)?;
            file.flush()
        })
    }

    /// The segment is about to be sealed, and the list will carry the mark.
    pub(super) fn forget_segment(&mut self) {
        *self = Self::default();
    }

    fn flush_entries(
        &mut self,
        engine: &Engine,
        batch: &Batch,
        newest: &Arc<SegmentFile>,
    ) -> Result<()> {
        if self.marked.as_ref().is_none_or(|marked| marked.id != newest.id) {
            (self.marked, self.marks) = (Some(newest.clone()), Default::default());
        }
        if !self.marks.contains(&self.durable) {
            self.write_mark(newest)?;
        }
        for file in &batch.files {
            file.flush()?;
        }
        self.durable = batch.last;
        if engine.config.tier == Tier::Strict {
            engine.runtime.lock().set_mark(batch.last)?;
        }
        let mut catalog = engine.catalog.lock();
        catalog.durable = batch.last;
        catalog.calls_keeper |= catalog.sealable() > 0;
        drop(catalog);
        let mut stats = engine.stats.lock();
        stats.flush_entries.record(batch.entries);
        stats.flush_bytes.record(batch.bytes);
        Ok(())
    }

    /// Overwrites the older block only: if this write is torn, the newer one stands.
    fn write_mark(&mut self, file: &SegmentFile) -> Result<()> {
        let older = usize::from(self.marks[1].index < self.marks[0].index);
        self.marks[older] = self.durable;
        file.write(head::MARK_OFFSETS[older], &head::encode_mark(file.id.salt, self.durable))
    }
}
