//! Turns queued operations into written bytes, in order.
//!
//! The writer also decides what each sync covers, because only it can pad the last block first.

use std::sync::Arc;

use super::Engine;
use super::queue::Queued;
use super::shortage::QueuedPrefixTruncations;
use super::syncer::Batch;
use super::tail::Tail;
use crate::format::meta::MetaRecord;
use crate::format::{head, record};
use crate::mirrored::MirroredFile;
use crate::{Entry, Index, Meta, Mode, Notice, Op, Position, Result, Terms, Ticket};

/// A large batch goes out in pieces that stay in the processor's cache between encoding and
/// copying.
const WRITE_BYTES_MAX: usize = 1 << 20;

#[derive(Debug)]
pub(crate) struct Writer {
    meta_files: MirroredFile,
    meta: MetaRecord,
    /// The segment being appended to. There is none after an open, a suffix truncation or a reset,
    /// because each of them seals the last segment.
    tail: Option<Tail>,
    /// The last entry of each term among those that readers cannot see yet.
    unpublished: Vec<Position>,
    /// What has been written since the last hand-over.
    unsynced: Option<Batch>,
    taken: Vec<Queued>,
    /// Whether a segment has been ended early for the sake of [`Turn::offset`](crate::Turn::offset).
    is_offset: bool,
    /// The files of the list have room for a list of this length.
    list_room: usize,
}

impl Writer {
    pub fn new(meta_files: MirroredFile, meta: MetaRecord) -> Self {
        let (unpublished, taken) = (Vec::new(), Vec::new());
        Self {
            meta_files,
            meta,
            tail: None,
            unpublished,
            unsynced: None,
            taken,
            is_offset: false,
            list_room: MirroredFile::room_for(0),
        }
    }

    pub fn has_unsynced(&self) -> bool {
        self.unsynced.is_some()
    }

    /// Writes the next batch, and hands it to the syncer if an fsync is due. The caller handles
    /// relaxed mode's timer.
    pub fn step(&mut self, engine: &Engine) -> Result<()> {
        self.release();
        let mut taken = std::mem::take(&mut self.taken);
        let ends_batch = |queued: &Queued| frees_space_once_synced(engine, queued);
        engine.queue.lock().take(engine.config.batch_bytes_max, ends_batch, &mut taken);
        let Some(Queued { op, ticket, .. }) = taken.last() else { return Ok(()) };
        match op {
            Op::TruncateSuffix { from } => {
                self.barrier(engine, *ticket, |w| w.truncate_suffix(engine, *from))?;
            }
            Op::Reset(base) => self.barrier(engine, *ticket, |w| w.reset(engine, *base))?,
            Op::Save(meta) | Op::Overrule(meta) => {
                self.barrier(engine, *ticket, |w| w.save(engine, meta))?;
            }
            _ => self.write_batch(engine, &taken, *ticket)?,
        }
        self.taken = taken;
        Ok(())
    }

    /// Frees the payloads of the last batch. It can wait until their sync is done.
    pub fn release(&mut self) {
        self.taken.clear();
    }

    /// Starts to send what is written to the disk. That makes nothing durable.
    pub fn start_writeback(&self) {
        if let Some(tail) = &self.tail {
            tail.open.file.handle.start_writeback(head::LEN);
        }
    }

    /// Gives the syncer all that is written.
    pub fn hand_over(&mut self, engine: &Engine) {
        let Some(batch) = self.unsynced.take() else { return };
        if let Some(tail) = &mut self.tail {
            tail.pad();
        }
        let mut handed_over = engine.handed_over.lock();
        match &mut *handed_over {
            Some(earlier) => earlier.absorb(&batch),
            None => *handed_over = Some(batch),
        }
    }

    /// Makes all that is written durable, seals it, and records that nothing will follow.
    pub fn close(&mut self, engine: &Engine) -> Result<()> {
        self.sync(engine)?;
        engine.allocator.lock().close(engine)?;
        engine.syncer.lock().report_marked(engine);
        Ok(())
    }

    fn sync(&mut self, engine: &Engine) -> Result<()> {
        self.hand_over(engine);
        engine.syncer.lock().sync(engine)
    }

    fn write_batch(&mut self, engine: &Engine, ops: &[Queued], ticket: Ticket) -> Result<()> {
        let config = &engine.config;
        let bytes = ops.iter().map(|queued| queued.bytes).sum();
        // A request is noted first, because on a full disk the batch's appends may need the room.
        let truncation = ops.iter().rev().find_map(Queued::prefix_truncation);
        if truncation.is_some() {
            engine.catalog.lock().prefix_truncation = truncation;
        }
        self.leave_tail_early(engine, bytes)?;
        self.send_mark_ahead(engine, ops, bytes)?;
        let mut is_urgent = false;
        for queued in ops {
            match &queued.op {
                Op::Append(entries) => entries.iter().try_for_each(|e| self.append(engine, e))?,
                Op::TruncatePrefix { .. } => {}
                Op::Sync => is_urgent = true,
                Op::TruncateSuffix { .. } | Op::Reset(_) | Op::Save(_) | Op::Overrule(_) => {
                    unreachable!("a barrier is alone")
                }
            }
        }
        self.publish(engine)?;
        let last = engine.catalog.lock().terms.last();
        if config.mode == Mode::Relaxed {
            engine.runtime.lock().set_mark(last)?;
        }
        engine.queue.lock().bytes -= bytes;
        engine.notify(Notice::Written { ticket });

        let batch = self.unsynced.get_or_insert_default();
        (batch.last, batch.ticket) = (last, ticket);
        batch.is_urgent |= is_urgent;
        batch.is_in_new_blocks = self.tail.as_ref().is_some_and(Tail::is_in_unwritten_blocks);
        batch.prefix_truncation = truncation.or(batch.prefix_truncation);
        if is_urgent
            || ops.last().is_some_and(|last| frees_space_once_synced(engine, last))
            || config.mode == Mode::Strict
            || batch.entries == 0
            || batch.entries >= config.unsynced_entries_max / 2
            || batch.bytes >= config.unsynced_bytes_max / 2
        {
            self.hand_over(engine);
        }
        Ok(())
    }

    /// Lets the ack mark travel while these operations are encoded, if they fit the tail and no sync is due or under way.
    fn send_mark_ahead(&self, engine: &Engine, ops: &[Queued], bytes: u64) -> Result<()> {
        if engine.config.waits_for_two_syncs()
            && let Some(last) = ops.iter().rev().find_map(Queued::last_entry)
            && let Some(tail) = self.tail.as_ref().filter(|tail| bytes <= tail.room())
            && let Some(mut syncer) = engine.syncer.try_lock()
            && !engine.has_handed_over()
        {
            assert!(self.unsynced.is_none(), "a strict log hands over every batch");
            syncer.send_mark_ahead(engine, &tail.open.file, last)?;
        }
        Ok(())
    }

    /// Switches to the next segment before this batch, if that makes its fsync cheaper, offsets the log, or lets a
    /// truncation free a nearly full disk.
    fn leave_tail_early(&mut self, engine: &Engine, batch_bytes: u64) -> Result<()> {
        let Some(tail) = self.tail.as_ref().filter(|_| batch_bytes > 0) else { return Ok(()) };
        let config = &engine.config;
        // A batch in two files needs two syncs.
        let straddles = batch_bytes > tail.room() && tail.room() < config.segment_size / 16;
        // A busy log gets new and recycled files in turn. If it left each new one for the next
        // recycled one, it would reserve and give back a whole segment every time.
        let next_is_better = || {
            engine.catalog.lock().spares.front().is_some_and(|spare| {
                spare.prepared() == config.file_len()
                    && !(spare.is_recycled && tail.open.is_reserved)
            })
        };
        let offsets = !self.is_offset
            && (tail.room() as f64) < config.segment_size as f64 * engine.turn.lock().offset;
        self.is_offset |= offsets;
        let is_outgrown =
            engine.shortage.has_grown_enough(tail.open.segment.end, tail.open.is_reserved);
        if straddles
            || offsets
            || is_outgrown
            || (tail.is_in_unwritten_blocks() && next_is_better())
        {
            self.roll(engine, tail.open.segment.last + 1)?;
        }
        Ok(())
    }

    fn append(&mut self, engine: &Engine, entry: &Entry) -> Result<()> {
        let len = record::len(entry) as u64;
        if self.tail.as_ref().is_none_or(|tail| !tail.can_take(len)) {
            self.roll(engine, entry.index)?;
        }
        let tail = self.tail.as_mut().expect("rolled");
        tail.push(entry);
        self.unpublished.pop_if(|last| last.term == entry.term);
        self.unpublished.push(entry.position());
        let batch = self.unsynced.get_or_insert_default();
        batch.entries += 1;
        batch.bytes += len;
        if tail.unwritten_bytes() >= WRITE_BYTES_MAX { self.publish(engine) } else { Ok(()) }
    }

    /// Writes the buffered entries to the file, and makes them visible to readers.
    fn publish(&mut self, engine: &Engine) -> Result<()> {
        self.reserve_terms(engine)?;
        let Some(tail) = self.tail.as_mut().filter(|tail| tail.unwritten_bytes() > 0) else {
            return Ok(());
        };
        engine.retry_on_shortage(QueuedPrefixTruncations::MayOvertake, || tail.write())?;
        self.unsynced.get_or_insert_default().add_file(&tail.open.file);
        let mut catalog = engine.catalog.lock();
        let open = catalog.open.back_mut().expect("the tail is the last open segment");
        open.segment = tail.open.segment;
        open.points.catch_up(&tail.open.points);
        self.unpublished.drain(..).for_each(|last| catalog.terms.push(last));
        Ok(())
    }

    /// Makes room in the list for the terms that are about to be written. An open must list them, even
    /// on a full disk.
    fn reserve_terms(&mut self, engine: &Engine) -> Result<()> {
        if self.unpublished.is_empty() {
            return Ok(());
        }
        let len = engine.catalog.lock().list_len_max(self.unpublished.len());
        if len > self.list_room {
            let reserve = || engine.allocator.lock().list_files.reserve(len);
            engine.retry_on_shortage(QueuedPrefixTruncations::MayOvertake, reserve)?;
            self.list_room = MirroredFile::room_for(len);
        }
        Ok(())
    }

    /// Starts the next segment. It is listed already, unless the allocator has fallen behind.
    fn roll(&mut self, engine: &Engine, first: Index) -> Result<()> {
        self.publish(engine)?;
        // The first append after an open comes through here.
        if engine.catalog.lock().has_salvageable_suffix() {
            engine.allocator.lock().abandon_kept(engine)?;
        }
        let next_spare = || engine.catalog.lock().spares.front().map(Arc::clone);
        if next_spare().is_none() {
            engine.stats.lock().segment_waits += 1;
            let provide = || engine.allocator.lock().provide_spare(engine);
            engine.retry_on_shortage(QueuedPrefixTruncations::MayOvertake, provide)?;
        }
        let spare = next_spare().expect("only the writer takes spares");
        let tail = Tail::new(&spare, first, engine.config.file_len(), self.tail.take());
        if tail.open.prepared < engine.config.file_len() {
            engine.stats.lock().unprepared_segments += 1;
        }
        let mut catalog = engine.catalog.lock();
        catalog.lost_end = None;
        catalog.spares.pop_front();
        catalog.open.push_back(tail.open.clone());
        catalog.allocator_has_work = true;
        self.tail = Some(tail);
        Ok(())
    }

    fn barrier(
        &mut self,
        engine: &Engine,
        ticket: Ticket,
        apply: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        self.sync(engine)?;
        apply(self)?;
        // Each of these operations saves the list or the meta record, and both repeat the ack mark.
        engine.syncer.lock().report_marked(engine);
        engine.notify(Notice::Written { ticket });
        engine.notify(Notice::Durable { ticket });
        Ok(())
    }

    fn truncate_suffix(&mut self, engine: &Engine, from: Index) -> Result<()> {
        let mut terms = engine.catalog.lock().terms.clone();
        terms.truncate_suffix(from);
        self.rewind(engine, terms.last(), |terms| terms.truncate_suffix(from))
    }

    fn reset(&mut self, engine: &Engine, base: Position) -> Result<()> {
        engine.catalog.lock().prefix_truncation = None;
        self.rewind(engine, base, |terms| *terms = Terms::new(base))
    }

    /// Makes the log end at `last`, with one atomic save of the segment list. That also lowers the
    /// ack mark on disk, because it seals the segments whose ack marks are too high.
    fn rewind(
        &mut self,
        engine: &Engine,
        last: Position,
        change: impl FnOnce(&mut Terms),
    ) -> Result<()> {
        let reserve = || engine.allocator.lock().reserve_list(engine);
        engine.retry_on_shortage(QueuedPrefixTruncations::MustWait, reserve)?;
        self.tail = None;
        engine.syncer.lock().forget_segment();
        // Whichever list a crash leaves, the runtime mark must not be beyond its end.
        if last.index < engine.catalog.lock().durable.index {
            engine.runtime.lock().set_mark(last)?;
        }
        engine.allocator.lock().rewind(engine, change)?;
        engine.queue.lock().pending_rewinds -= 1;
        engine.catalog.lock().allocator_has_work = true;
        let epoch = engine.catalog.lock().epoch;
        engine.runtime.lock().set_epoch(epoch, last)
    }

    fn save(&mut self, engine: &Engine, meta: &Meta) -> Result<()> {
        let catalog = engine.catalog.lock();
        (self.meta.epoch, self.meta.mark) = (catalog.epoch, catalog.durable);
        drop(catalog);
        self.meta.meta = meta.clone();
        let record = self.meta.encode();
        engine.retry_on_shortage(QueuedPrefixTruncations::MustWait, || {
            self.meta_files.reserve(record.len())
        })?;
        self.meta_files.save(&record)?;
        engine.runtime.lock().set_meta_saves(self.meta_files.saves)
    }
}

/// Whether this is a prefix truncation that removes a segment once all before it is synced. It must
/// not share that sync with a later append, which on a full disk waits for the space.
fn frees_space_once_synced(engine: &Engine, queued: &Queued) -> bool {
    let removes = |request| engine.catalog.lock().removable_by(request) > 0;
    !engine.config.truncations_may_overtake && queued.prefix_truncation().is_some_and(removes)
}
