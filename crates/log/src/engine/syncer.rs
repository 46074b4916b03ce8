//! Makes written entries durable, and maintains the ack mark on disk.
//!
//! The *ack mark* is the last entry that may have been acknowledged. It must never claim more than
//! is durable, so it cannot share an fsync with the entries that it describes. It is written with
//! the next batch instead, into one of the first two blocks of the same file. When no entries
//! follow, it gets an fsync of its own.
//!
//! By default, entries are reported as durable only once the ack mark covers them. Otherwise damage
//! to the last batch would look like a write that a power loss had interrupted. After their own
//! fsync they are reported as synced. That fsync also records the *intent*, which is the last entry
//! that it was meant to cover.
//!
//! Where [flushes are free](super::flush_cost), the block with the ack mark is *sent ahead*: it leaves for the disk before the
//! next batch is even encoded, and is synced by itself while that batch is on its way. The same blocks are written
//! as otherwise. A power loss could always keep the mark's block without the batch, so the open meets nothing new.
//!
//! Either way, **a block is written only once all that the other block intends is synced**, because the open
//! takes that intent for the ack mark if a power loss tears the write.

use std::sync::Arc;
use std::time::Duration;

use super::Engine;
use super::flush_cost::{FlushCost, SyncTimes};
use crate::format::head::{self, MarkBlock};
use crate::spare::SegmentFile;
use crate::{Index, Mode, Notice, Position, Result, Ticket};

/// What one sync makes durable.
#[derive(Debug, Default)]
pub(crate) struct Batch {
    files: Vec<Arc<SegmentFile>>,
    pub last: Position,
    pub ticket: Ticket,
    pub entries: u64,
    pub bytes: u64,
    /// The host asked for this sync, so its mark must not wait for a timer.
    pub is_urgent: bool,
    /// It ends in blocks that were never written, so the next fsync of entries must record metadata.
    pub is_in_new_blocks: bool,
    /// Its last request to truncate the prefix: through which entry, and how many bytes to retain.
    pub prefix_truncation: Option<(Index, u64)>,
}

impl Batch {
    pub(super) fn add_file(&mut self, file: &Arc<SegmentFile>) {
        if self.files.last().is_none_or(|last| last.id != file.id) {
            self.files.push(file.clone());
        }
    }

    /// Syncs its files. That is timed if it is known when the first block `left` for the disk.
    fn sync(&self, engine: &Engine, left: Option<Duration>) -> Result<Option<SyncTimes>> {
        if left.is_some() {
            self.files.iter().try_for_each(|file| file.write_back())?;
        }
        let way = left.map(|left| (left, engine.disk.uptime()));
        self.files.iter().try_for_each(|file| file.sync())?;
        Ok(way.map(|(left, arrived)| SyncTimes {
            writeback: arrived.saturating_sub(left),
            flush: engine.disk.uptime().saturating_sub(arrived),
        }))
    }

    pub fn absorb(&mut self, later: &Self) {
        later.files.iter().for_each(|file| self.add_file(file));
        (self.last, self.ticket) = (later.last, later.ticket);
        self.entries += later.entries;
        self.bytes += later.bytes;
        self.is_urgent |= later.is_urgent;
        self.is_in_new_blocks = later.is_in_new_blocks;
        self.prefix_truncation = later.prefix_truncation.or(self.prefix_truncation);
    }
}

/// What the host has said about the next ack marks.
#[derive(Debug, Default)]
pub(crate) struct Advice {
    pub commit: Position,
    pub skips_mark_copy: bool,
}

/// A block that was sent ahead of entries which are not synced yet.
#[derive(Debug)]
struct SentAhead {
    intent: Position,
    /// The disk's uptime then.
    at: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct Syncer {
    /// The segment with the last durable entry, while it is open.
    marked: Option<Arc<SegmentFile>>,
    /// The contents of that segment's two ack mark blocks.
    blocks: [MarkBlock; 2],
    /// The older of them, which is written next.
    older: usize,
    /// The last entry that has been synced.
    durable: Position,
    /// The last operation that is synced and waits for the ack mark.
    unmarked: Option<Ticket>,
    /// The host has asked for those operations to be made durable without delay.
    is_urgent: bool,
    /// The host has asked for a sync, and neither block has its commit.
    owes_commit: bool,
    sent_ahead: Option<SentAhead>,
    flush_cost: FlushCost,
}

impl Syncer {
    /// Sends the ack mark ahead of a batch that ends with `last`, if anything waits for the mark. All earlier batches
    /// must have been synced, and this one must go wholly into `file`.
    pub(super) fn send_mark_ahead(
        &mut self,
        engine: &Engine,
        file: &SegmentFile,
        last: Position,
    ) -> Result<()> {
        let is_marked = self.marked.as_ref().is_some_and(|marked| marked.id == file.id);
        if !(is_marked && self.unmarked.is_some() && self.flush_cost.is_free()) {
            return Ok(());
        }
        engine.guarded(|| {
            self.write_mark(engine, file, last)?;
            self.sent_ahead = Some(SentAhead { intent: last, at: engine.disk.uptime() });
            file.handle.start_writeback(0);
            engine.stats.lock().marks_ahead += 1;
            Ok(())
        })
    }

    /// Syncs an ack mark that was sent ahead, and reports the operations that waited for it.
    pub fn sync_mark_ahead(&mut self, engine: &Engine) -> Result<()> {
        let is_awaited = self.sent_ahead.is_some() && self.unmarked.is_some();
        let Some(file) = self.marked.clone().filter(|_| is_awaited) else { return Ok(()) };
        engine.guarded(|| {
            self.copy_mark_during(engine, || {
                file.handle.start_writeback(head::LEN);
                file.sync_marks()
            })?;
            self.report_marked(engine);
            Ok(())
        })
    }

    /// Syncs what was handed over.
    pub fn sync(&mut self, engine: &Engine) -> Result<()> {
        // Another thread may have taken it, and failed.
        engine.check_running()?;
        self.take(engine).map_or(Ok(()), |batch| self.sync_batch(engine, &batch).map(drop))
    }

    /// Takes the batch that the writer has handed over. The syncer's lock must be held until
    /// `sync_batch` has returned.
    #[expect(clippy::unused_self, reason = "it proves that the caller has the lock")]
    pub fn take(&mut self, engine: &Engine) -> Option<Batch> {
        engine.handed_over.lock().take()
    }

    /// Syncs a batch and reports it. Returns whether it had any entries.
    pub fn sync_batch(&mut self, engine: &Engine, batch: &Batch) -> Result<bool> {
        engine.guarded(|| {
            let has_entries = !batch.files.is_empty();
            if let Some(newest) = batch.files.last() {
                self.sync_entries(engine, batch, newest)?;
                self.report_marked(engine);
            }
            if let Some(request) = batch.prefix_truncation {
                engine.catalog.lock().allow_removal(request);
            }
            if batch.is_urgent && self.marked.is_some() {
                let commit = engine.advice.lock().commit;
                self.owes_commit = self.blocks.iter().all(|block| block.commit != commit);
            }
            if engine.config.wait_for_ack_mark && (has_entries || self.unmarked.is_some()) {
                self.unmarked = Some(batch.ticket);
                self.is_urgent |= batch.is_urgent || engine.config.mark_delay.is_zero();
                engine.notify(Notice::Synced { ticket: batch.ticket });
            } else {
                engine.notify(Notice::Durable { ticket: batch.ticket });
            }
            Ok(has_entries)
        })
    }

    /// Whether the ack mark on disk is behind the last synced entry.
    ///
    /// One current block is enough. The other was written with the last fsync of entries, and names
    /// the same entry as its intent. If the current block is damaged, recovery takes that intent as
    /// the ack mark, so either block alone shows how far the log had reached.
    pub fn mark_is_stale(&self) -> bool {
        if self.sent_ahead.is_some() {
            return self.unmarked.is_some();
        }
        let is_behind = self.blocks.iter().all(|block| block.mark != self.durable);
        self.marked.is_some() && (is_behind || self.owes_commit)
    }

    /// Whether the ack mark should get a sync of its own at once, unless entries are about to
    /// follow.
    pub fn mark_is_urgent(&self) -> bool {
        self.is_urgent || self.owes_commit
    }

    /// Brings the older block up to date, with a sync of its own.
    pub fn sync_mark(&mut self, engine: &Engine) -> Result<()> {
        if self.sent_ahead.is_some() {
            return self.sync_mark_ahead(engine);
        }
        let Some(file) = self.marked.clone().filter(|_| self.mark_is_stale()) else {
            return Ok(());
        };
        engine.stats.lock().mark_syncs += 1;
        engine.guarded(|| {
            self.write_mark(engine, &file, self.durable)?;
            self.copy_mark_during(engine, || file.sync())?;
            self.report_marked(engine);
            Ok(())
        })
    }

    /// Reports the operations that waited for the ack mark. An ack mark that covers the last sync
    /// must be on the disk: in a segment, the list or the meta record.
    pub(super) fn report_marked(&mut self, engine: &Engine) {
        self.is_urgent = false;
        if let Some(ticket) = self.unmarked.take() {
            engine.notify(Notice::Durable { ticket });
        }
    }

    /// The segment is about to be sealed, and the list will carry the ack mark.
    pub(super) fn forget_segment(&mut self) {
        *self = Self { flush_cost: std::mem::take(&mut self.flush_cost), ..Self::default() };
    }

    fn sync_entries(
        &mut self,
        engine: &Engine,
        batch: &Batch,
        newest: &Arc<SegmentFile>,
    ) -> Result<()> {
        // Later batches have joined the one that the mark was sent ahead of. They need a block of their own.
        if let Some(sent) = self.sent_ahead.take_if(|sent| sent.intent != batch.last) {
            self.marked.as_ref().expect("a mark was sent to it").sync()?;
            self.durable = sent.intent;
        }
        if self.marked.as_ref().is_none_or(|marked| marked.id != newest.id) {
            self.marked = Some(newest.clone());
            self.blocks = Default::default();
            self.older = 0;
        }
        assert!(batch.last.index > self.durable.index, "a synced entry is never written again");
        let sent_at = self.sent_ahead.take().map(|sent| sent.at);
        if sent_at.is_none() {
            self.write_mark(engine, newest, batch.last)?;
        }
        let is_timed = engine.config.waits_for_two_syncs() && self.flush_cost.wants_timing();
        let left = is_timed.then(|| sent_at.unwrap_or_else(|| engine.disk.uptime()));
        let times = self.copy_mark_during(engine, || batch.sync(engine, left))?;
        self.flush_cost.note(times);
        self.durable = batch.last;
        if engine.config.mode == Mode::Strict {
            engine.runtime.lock().set_mark(batch.last)?;
        }
        let mut catalog = engine.catalog.lock();
        catalog.durable = batch.last;
        catalog.allocator_has_work |= catalog.sealable() > 0;
        drop(catalog);
        let mut stats = engine.stats.lock();
        stats.sync_entries.record(batch.entries);
        stats.sync_bytes.record(batch.bytes);
        Ok(())
    }

    /// Runs `sync`, and saves the copy of the ack mark if any operation waits for that mark.
    fn copy_mark_during<T>(&self, engine: &Engine, sync: impl FnOnce() -> Result<T>) -> Result<T> {
        let is_needed = self.unmarked.is_some() && !engine.advice.lock().skips_mark_copy;
        let Some(copy) = engine.mark_copy.as_ref().filter(|_| is_needed) else {
            return sync();
        };
        let epoch = engine.catalog.lock().epoch;
        copy.save_during(epoch, self.durable, sync)
    }

    /// Writes the ack mark to the older block only, so that a torn write leaves the newer one
    /// intact.
    fn write_mark(&mut self, engine: &Engine, file: &SegmentFile, intent: Position) -> Result<()> {
        let other_intent = self.blocks[1 - self.older].intent;
        assert!(
            other_intent.index <= self.durable.index,
            "the other block intends only what is synced"
        );
        let commit = engine.advice.lock().commit;
        let (older, block) = (self.older, MarkBlock { mark: self.durable, intent, commit });
        self.owes_commit = false;
        self.blocks[older] = block;
        self.older = 1 - older;
        file.write(head::MARK_OFFSETS[older], &block.encode(file.id.salt))
    }
}
