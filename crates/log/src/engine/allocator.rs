//! Creates, seals, reuses and deletes segments, so that appends need not wait for that. In an open
//! log, only the allocator changes the segment list on disk. It keeps four rules:
//!
//! 1. A segment is in the list before its first entry is written.
//! 2. A segment is sealed only when its entries are durable.
//! 3. A file is shortened, reused or deleted only when both copies of the list allow it, and never
//!    while it is shared with the host or kept by a repair.
//! 4. Truncating the prefix needs neither free space nor a new file descriptor. All other work is
//!    postponed when it lacks one of them, and never stops the log for that reason.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tidemark_disk::{AlignedBuf, Disk, OpenMode};

use super::Engine;
use super::filling::{FillPolicy, PIECE_BYTES_MAX, Race};
use crate::cuts::Cuts;
use crate::error::{Context, unless_shortage};
use crate::format::list::{List, Segment, SegmentId};
use crate::format::{BLOCK, head};
use crate::layout::is_shared;
use crate::mirrored::MirroredFile;
use crate::spare::Spare;
use crate::{Config, Error, Index, Notice, Result, Terms, layout};

/// How many empty segments are kept ready: one for the writer to switch to, and one more in case it
/// switches again while the list is being saved.
const SPARES: usize = 2;
/// Long enough for a writer that waits for the allocator's lock to get it.
const LIST_PAUSE: Duration = Duration::from_micros(100);
/// Evicting a whole segment keeps a core in the kernel for 4 ms, and the writer may be woken on it.
const EVICTION_BYTES: u64 = 256 << 10;
const EVICTION_PAUSE: Duration = Duration::from_micros(200);
/// Deleting a whole segment can stall the disk for 12 ms. A busy log hardly needs to, because its
/// appends use the free files up, so it deletes a small piece after each pause and a quiet one
/// more.
const DELETION_PAUSE: Duration = Duration::from_millis(100);
const DELETION_BYTES_BUSY: u64 = 1 << 20;
const DELETION_BYTES_QUIET: u64 = 16 << 20;
/// This many entries in one such pause make a log busy.
const BUSY_ENTRIES: u64 = 100;
/// A segment that was sealed early gives back its unused space in pieces too. That must not take
/// long, because the space can no longer be given back once the host shares the segment.
const SHORTENING_PAUSE: Duration = Duration::from_millis(10);
const SHORTENING_BYTES: u64 = 2 << 20;

/// No zeroes are written while so many bytes of entries wait. The queue is looked at again after the pause.
const BACKLOG_BYTES: u64 = 8 << 20;
const BACKLOG_PAUSE: Duration = Duration::from_millis(2);

/// When the allocator wants its next step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum NextStep {
    /// When another worker wakes it.
    Idle,
    /// After this pause.
    After(Duration),
    /// When it is woken, or after a while, because a shortage has postponed some work.
    Postponed,
}

#[derive(Debug)]
pub(crate) struct SegmentAllocator {
    pub(super) list_files: MirroredFile,
    cuts: Cuts,
    /// Files that no list names, as (length, number), the longest last.
    free: Vec<(u64, u64)>,
    next_number: u64,
    /// Sealed segments that are in the page cache, as (number, how far), the oldest first.
    cached: VecDeque<(u64, u64)>,
    /// Segments that were sealed well before they were full, and still hold their unused space.
    oversized: VecDeque<SegmentId>,
    zeroes: AlignedBuf,
    fill_policy: FillPolicy,
    /// Whether a lack of bandwidth postponed the filling in this step.
    filling_is_postponed: bool,
    /// The durable index at the last deletion.
    deleted_at: u64,
    closed: bool,
    /// Whether a shortage or a change of the list has come since the spares' space was last reserved.
    reservation_is_due: bool,
    /// The number of a spare whose creation met a shortage. Its file may exist, and its name may
    /// not be durable.
    unfinished_spare: Option<u64>,
    /// The shortage that postponed some work in this step.
    shortage: Option<Error>,
    /// The log met a full disk when the next spare had this number. Until the writer has moved
    /// on to that spare, no space is spent on zeroes or on recycled segments.
    full_at_spare: Option<u64>,
}

impl SegmentAllocator {
    pub fn new(
        list_files: MirroredFile,
        cuts: Cuts,
        mut free: Vec<(u64, u64)>,
        next_number: u64,
    ) -> Self {
        free.sort_unstable();
        let zeroes = AlignedBuf::zeroed(PIECE_BYTES_MAX as usize);
        Self {
            list_files,
            cuts,
            free,
            next_number,
            cached: VecDeque::new(),
            oversized: VecDeque::new(),
            zeroes,
            fill_policy: FillPolicy::default(),
            filling_is_postponed: false,
            deleted_at: 0,
            closed: false,
            reservation_is_due: false,
            unfinished_spare: None,
            shortage: None,
            full_at_spare: None,
        }
    }

    /// Does the most urgent piece of work.
    pub fn step(&mut self, engine: &Engine) -> Result<NextStep> {
        self.shortage = None;
        self.filling_is_postponed = false;
        engine.guarded(|| {
            self.reserve_spares(engine)?;
            let next_step = if self.closed {
                NextStep::Idle
            } else if self.update_list(engine)? {
                NextStep::After(LIST_PAUSE)
            } else if self.evict(engine) {
                NextStep::After(EVICTION_PAUSE)
            } else if let Some(pause) = self.shorten_oversized(engine)? {
                NextStep::After(pause)
            } else if let Some(pause) = self.prepare(engine)? {
                NextStep::After(pause)
            } else if let Some(pause) = self.delete(engine)? {
                NextStep::After(pause)
            } else if self.shortage.is_some() || self.filling_is_postponed {
                NextStep::Postponed
            } else {
                NextStep::Idle
            };
            engine.catalog.lock().free_bytes = self.free.iter().map(|(len, _)| len).sum();
            Ok(next_step)
        })
    }

    /// Lists a spare for a writer that is waiting, unless one came while it waited for the lock.
    /// A shortage is returned, and does not stop the log.
    pub(super) fn provide_spare(&mut self, engine: &Engine) -> Result<()> {
        let has_spare = || !engine.catalog.lock().spares.is_empty();
        while !has_spare() {
            let changed = engine.guarded(|| self.update_list(engine))?;
            if !changed {
                return Err(self.shortage.take().expect("nothing else keeps a spare from coming"));
            }
        }
        Ok(())
    }

    /// Makes sure that every segment can be sealed, and one added, without any further space.
    pub(super) fn reserve_list(&mut self, engine: &Engine) -> Result<()> {
        let catalog = engine.catalog.lock();
        let (len_max, segments) =
            (catalog.list_len_max(0), catalog.sealed.len() + catalog.open.len());
        drop(catalog);
        self.list_files.reserve(len_max)?;
        self.cuts.reserve(segments + SPARES)
    }

    /// For a writer that met a full disk: carries out the prefix truncation that is due, deletes
    /// the free files, and shrinks the spares and the segments that were sealed early.
    /// Returns whether any space was freed.
    pub(super) fn make_room(&mut self, engine: &Engine) -> Result<bool> {
        engine.guarded(|| {
            let mut freed = self.give_up_zeroes(engine)?;
            self.update_list(engine)?;
            freed |= self.give_up_zeroes(engine)?;
            while !self.oversized.is_empty() {
                freed |= self.shorten_oldest(engine, u64::MAX)?;
            }
            while let Some((_, number)) = self.free.pop() {
                let path = layout::segment_path(&engine.config.dir, number);
                ignore_missing(engine.disk.remove_file(&path)).context("delete", &path)?;
                freed = true;
            }
            Ok(freed)
        })
    }

    /// Reserves the space of spares that were made or shrunk during a shortage, once it has passed.
    fn reserve_spares(&mut self, engine: &Engine) -> Result<()> {
        let is_short = self.is_short_of_space(engine);
        // A refused reservation is tried again only when something has changed.
        let is_due = std::mem::replace(&mut self.reservation_is_due, is_short);
        if self.closed || is_short || !is_due {
            return Ok(());
        }
        let spares = engine.catalog.lock().spares.clone();
        spares.iter().try_for_each(|spare| spare.reserve(engine.config.file_len()))
    }

    /// Shrinks the spares and stops filling them. Returns whether any space was freed.
    fn give_up_zeroes(&mut self, engine: &Engine) -> Result<bool> {
        let spares = engine.catalog.lock().spares.clone();
        self.full_at_spare = spares.front().map(|spare| spare.file.id.number);
        spares.iter().try_fold(false, |freed, spare| Ok(freed | spare.shrink()?))
    }

    /// Whether the host has asked for space, or the log itself has recently met a full disk.
    fn is_short_of_space(&self, engine: &Engine) -> bool {
        let next_spare = engine.catalog.lock().spares.front().map(|spare| spare.file.id.number);
        engine.shortage.host_needs_space()
            || matches!(self.shortage, Some(Error::Full { .. }))
            || (next_spare.is_some() && next_spare == self.full_at_spare)
    }

    /// Turns a shortage into `None`, and notes that the work must be tried again.
    fn postpone_on_shortage<T>(&mut self, outcome: Result<T>) -> Result<Option<T>> {
        if let Err(error) = &outcome {
            self.shortage = Some(error.clone());
        }
        unless_shortage(outcome)
    }

    /// Seals every segment, applies a suffix truncation or a reset to the terms, and drops the
    /// segments that no longer hold entries. Everything that was written must be durable.
    pub(super) fn rewind(
        &mut self,
        engine: &Engine,
        change: impl FnOnce(&mut Terms),
    ) -> Result<()> {
        engine.guarded(|| {
            let open = engine.catalog.lock().open.len();
            self.seal(engine, open)?;
            let mut catalog = engine.catalog.lock();
            let old_end = catalog.terms.last();
            change(&mut catalog.terms);
            let (base, end) = (catalog.terms.base(), catalog.terms.last());
            // A host whose snapshot is ahead of the repaired log resets the log to that snapshot.
            // That gives up none of the entries behind the snapshot.
            let mut cut =
                if end.index <= old_end.index { catalog.abandon_kept() } else { Vec::new() };
            if end.index <= old_end.index {
                catalog.cut_at_open.clear();
            }
            let last = if base == end { Index(0) } else { end.index };
            cut.extend(catalog.sealed.iter().filter(|it| it.last > last).map(|it| it.id));
            let kept = catalog.sealed.partition_point(|s| base != end && s.first <= end.index);
            let dropped = catalog.sealed.split_off(kept);
            if let Some(segment) = catalog.sealed.back_mut() {
                segment.last = end.index;
            }
            catalog.durable = end;
            catalog.epoch += 1;
            catalog.prefix_truncation =
                catalog.prefix_truncation.map(|(through, bytes)| (through.min(end.index), bytes));
            let (through, bytes) = catalog.synced_prefix_truncation;
            catalog.synced_prefix_truncation = (through.min(end.index), bytes);
            let list = catalog.to_list(&engine.config);
            drop(catalog);
            self.cuts.record(&cut, last)?;
            self.list_files.save(&list.encode())?;
            self.set_free(&dropped, &list);
            Ok(())
        })
    }

    /// Records that the log goes on without the entries that repairs have cut off. It needs no
    /// space, since the list does not grow.
    ///
    /// A repair cuts off entries 92 to 2,000, and the host appends others, up to 300. A salvage that
    /// did not know this would put the old entries from 301 on behind them.
    pub(super) fn abandon_kept(&mut self, engine: &Engine) -> Result<()> {
        engine.guarded(|| {
            let mut catalog = engine.catalog.lock();
            let cut = catalog.abandon_kept();
            let list = catalog.to_list(&engine.config);
            drop(catalog);
            self.cuts.record(&cut, list.terms.last().index)?;
            self.list_files.save(&list.encode())
        })
    }

    /// Seals every segment, and records that the ack mark is exact.
    pub(super) fn close(&mut self, engine: &Engine) -> Result<()> {
        engine.guarded(|| {
            let open = engine.catalog.lock().open.len();
            self.seal(engine, open)?;
            let mut list = engine.catalog.lock().to_list(&engine.config);
            (list.closed, self.closed) = (true, true);
            list.open.clear();
            self.list_files.save(&list.encode())
        })
    }

    /// Seals, truncations and lists a spare, as far as each is due, in one change of the list.
    fn update_list(&mut self, engine: &Engine) -> Result<bool> {
        let catalog = engine.catalog.lock();
        let (mut sealable, mut wants_spare) = (catalog.sealable(), catalog.spares.len() < SPARES);
        drop(catalog);
        // Sealing and a new spare lengthen the list. A prefix truncation shortens it, and must not
        // wait for them.
        if sealable > 0 || wants_spare {
            let reserved = self.reserve_list(engine);
            if self.postpone_on_shortage(reserved)?.is_none() {
                (sealable, wants_spare) = (0, false);
            }
        }
        let created = wants_spare.then(|| self.create_spare(engine)).transpose();
        let spare = self.postpone_on_shortage(created)?.flatten();
        self.seal(engine, sealable)?;

        // Holding the queue's lock prevents a suffix truncation from being accepted for entries
        // that are being removed here.
        let mut queue = engine.queue.lock();
        let mut catalog = engine.catalog.lock();
        let removable_segments =
            if queue.pending_rewinds == 0 { catalog.removable_segments() } else { 0 };
        let dropped: VecDeque<Segment> = catalog.sealed.drain(..removable_segments).collect();
        if let Some(last) = dropped.back() {
            catalog.terms.truncate_prefix(last.last);
            queue.terms.truncate_prefix(last.last);
        }
        drop(queue);
        if spare.is_none() && sealable == 0 && dropped.is_empty() {
            return Ok(false);
        }
        let mut list = catalog.to_list(&engine.config);
        drop(catalog);
        list.open.extend(spare.iter().map(|spare| spare.file.id));
        self.list_files.save(&list.encode())?;

        engine.catalog.lock().spares.extend(spare.map(Arc::new));
        self.reservation_is_due = true;
        if !dropped.is_empty() {
            engine.notify(Notice::PrefixTruncated { base: list.terms.base() });
            self.set_free(&dropped, &list);
        }
        Ok(true)
    }

    fn create_spare(&mut self, engine: &Engine) -> Result<Spare> {
        let (disk, config) = (&*engine.disk, &engine.config);
        // A free file comes first, since it needs no space.
        let number = match self.pop_free(engine)? {
            Some(number) => number,
            None => self.prepare_new_number(disk, config)?,
        };
        self.cached.retain(|&(cached, _)| cached != number);
        let created = Spare::create(disk, config, number, !self.is_short_of_space(engine));
        if self.unfinished_spare == Some(number) {
            self.unfinished_spare.take_if(|_| created.is_ok());
        } else if created.is_err() {
            self.free.push((head::LEN, number));
            self.free.sort_unstable();
        }
        created
    }

    /// Picks a number that no free file has. If a file has it on return, its name is durable.
    fn prepare_new_number(&mut self, disk: &dyn Disk, config: &Config) -> Result<u64> {
        if let Some(number) = self.unfinished_spare {
            // The last attempt may have left a name that a power loss would take. Start afresh.
            let path = layout::segment_path(&config.dir, number);
            ignore_missing(disk.remove_file(&path)).context("delete", &path)?;
        }
        let number = self.next_number;
        self.next_number += 1;
        self.unfinished_spare = Some(number);
        take_spent(disk, config, number)?;
        Ok(number)
    }

    /// Takes the longest free file that is not shared with the host.
    fn pop_free(&mut self, engine: &Engine) -> Result<Option<u64>> {
        while let Some((_, number)) = self.free.pop() {
            let path = layout::segment_path(&engine.config.dir, number);
            if !is_shared(&*engine.disk, &path) {
                return Ok(Some(number));
            }
            ignore_missing(engine.disk.remove_file(&path)).context("delete", &path)?;
        }
        Ok(None)
    }

    /// Writes the indexes of the first `count` open segments, and seals them in memory. An index
    /// needs no sync: one that a power loss takes is rebuilt.
    fn seal(&mut self, engine: &Engine, count: usize) -> Result<()> {
        for _ in 0..count {
            let catalog = engine.catalog.lock();
            let open = catalog.open[0].clone();
            assert!(open.segment.last <= catalog.durable.index, "only a synced segment is sealed");
            drop(catalog);
            open.file.write(head::INDEX_OFFSET, &open.points.encode(open.file.id.salt))?;
            self.cached.push_back((open.file.id.number, open.segment.end));
            if is_oversized(&engine.config, &open.segment, engine.config.file_len()) {
                self.oversized.push_back(open.file.id);
            }
            let mut catalog = engine.catalog.lock();
            catalog.open.pop_front();
            catalog.sealed.push_back(open.segment);
        }
        Ok(())
    }

    fn set_free(&mut self, segments: &VecDeque<Segment>, list: &List) {
        let is_free = |it: &&Segment| list.kept_in_place().all(|number| number != it.id.number);
        // The end offset approximates the file's length, which would cost a system call for each
        // file.
        self.free.extend(segments.iter().filter(is_free).map(|it| (it.end, it.id.number)));
        self.free.sort_unstable();
    }

    /// Drops a piece of the oldest segment that is still in the page cache, from its end.
    fn evict(&mut self, engine: &Engine) -> bool {
        let excess = self.cached.len().saturating_sub(engine.config.cached_segments_max) as u64;
        let Some((number, end)) = self.cached.front_mut().filter(|_| excess > 0) else {
            return false;
        };
        // The further behind, the larger the piece.
        *end = end.saturating_sub(EVICTION_BYTES * excess);
        // Only advice, and the file may be gone by now.
        let file =
            engine.disk.open(&layout::segment_path(&engine.config.dir, *number), OpenMode::Read);
        match file {
            // The host has linked it, and knows better whether it will be read.
            Ok(file) if file.stat().is_ok_and(|stat| stat.links > 1) => *end = 0,
            file => _ = file.and_then(|file| file.evict_from(*end)),
        }
        if *end == 0 {
            self.cached.pop_front();
        }
        true
    }

    /// Writes one piece of zeroes to the next spare, and returns how long to pause.
    fn prepare(&mut self, engine: &Engine) -> Result<Option<Duration>> {
        let (config, file_len) = (&engine.config, engine.config.file_len());
        let catalog = engine.catalog.lock();
        let spare = catalog.spares.front().filter(|spare| spare.prepared() < file_len).cloned();
        let (entries, is_awaited) = catalog
            .open
            .back()
            .map_or((head::LEN, false), |tail| (tail.segment.end, tail.prepared < file_len));
        drop(catalog);
        let is_wanted = config.prepare_bytes_per_second > 0 && !self.is_short_of_space(engine);
        let Some(spare) = spare.filter(|_| is_wanted) else {
            return Ok(None);
        };
        // Whole batches are waiting, so the log needs bandwidth more than it needs short fsyncs.
        if engine.queued_bytes() > BACKLOG_BYTES {
            self.fill_policy.note_backlog();
            return Ok(Some(BACKLOG_PAUSE));
        }
        let (zeroes, has_turn) = (spare.prepared(), engine.turn.lock().is_now);
        let race = Race { spare: spare.file.id, zeroes, entries, is_awaited, has_turn };
        let now = engine.disk.uptime();
        let Some(pause) = self.fill_policy.next_piece(race, config.prepare_bytes_per_second, now)
        else {
            self.filling_is_postponed = true;
            return Ok(None);
        };
        let zeroes = &self.zeroes[..self.fill_policy.piece_bytes() as usize];
        if unless_shortage(spare.prepare(zeroes, file_len))?.is_none() {
            self.give_up_zeroes(engine)?;
            return Ok(None);
        }
        let took = engine.disk.uptime().saturating_sub(now);
        self.fill_policy.note_piece(took);
        if spare.prepared() == file_len {
            self.fill_policy.note_filled();
        }
        Ok(Some(pause.saturating_sub(took)))
    }

    /// Gives back a piece of a segment that was sealed early, and says how long to pause. Freeing
    /// it all at once would stall the disk just when a new leader's first entries arrive.
    fn shorten_oversized(&mut self, engine: &Engine) -> Result<Option<Duration>> {
        if self.oversized.is_empty() {
            return Ok(None);
        }
        let is_urgent = self.is_short_of_space(engine);
        self.shorten_oldest(engine, if is_urgent { u64::MAX } else { SHORTENING_BYTES })?;
        Ok(Some(if is_urgent { LIST_PAUSE } else { SHORTENING_PAUSE }))
    }

    /// Takes up to `bytes` off the oldest oversized segment. Returns whether any space was freed.
    ///
    /// The segment must still be in the catalog under the same salt. Otherwise its file may have
    /// been reused since, and shortening it would cut off newer entries.
    fn shorten_oldest(&mut self, engine: &Engine, bytes: u64) -> Result<bool> {
        let Some(id) = self.oversized.pop_front() else { return Ok(false) };
        let sealed = engine.catalog.lock().sealed.iter().rfind(|it| it.id == id).copied();
        let Some(segment) = sealed else { return Ok(false) };
        let freed = shorten(&*engine.disk, &engine.config, &segment, bytes)?;
        if freed {
            self.oversized.push_front(id);
        }
        Ok(freed)
    }

    /// Deletes a piece of a file that is not worth keeping. If a power loss undoes that, it is
    /// free again. Says how long to pause.
    fn delete(&mut self, engine: &Engine) -> Result<Option<Duration>> {
        let is_urgent = self.is_short_of_space(engine);
        if self.free.len() <= if is_urgent { 0 } else { engine.config.recycled_segments_max } {
            return Ok(None);
        }
        let (len, number) = &mut self.free[0];
        let path = layout::segment_path(&engine.config.dir, *number);
        let durable = engine.catalog.lock().durable.index.0;
        let busy =
            durable.abs_diff(std::mem::replace(&mut self.deleted_at, durable)) >= BUSY_ENTRIES;
        *len = len.saturating_sub(if busy { DELETION_BYTES_BUSY } else { DELETION_BYTES_QUIET });
        // Removing one name of several frees nothing, and so stalls nothing.
        let shared = is_shared(&*engine.disk, &path);
        let deleted = if *len > 0 && !shared && !is_urgent {
            engine.disk.open(&path, OpenMode::Write).and_then(|file| file.set_len(*len))
        } else {
            self.free.remove(0);
            engine.disk.remove_file(&path)
        };
        self.postpone_on_shortage(ignore_missing(deleted).context("delete", &path))?;
        Ok(Some(if shared || is_urgent { LIST_PAUSE } else { DELETION_PAUSE }))
    }
}

/// Moves a file that the host is done with into the log as segment `number`, if there is one.
fn take_spent(disk: &dyn Disk, config: &Config, number: u64) -> Result<()> {
    let Some(dir) = &config.spent_dir else { return Ok(()) };
    let to = layout::segment_path(&config.dir, number);
    let mut spent = disk.list(dir).unwrap_or_default().into_iter().map(|name| dir.join(name));
    if spent.any(|from| !is_shared(disk, &from) && disk.rename(&from, &to).is_ok()) {
        // If a power loss brings the old name back as well, the file counts as shared.
        disk.sync_dir(&config.dir).context("sync", &config.dir)?;
    }
    Ok(())
}

/// Whether a file of `file_len` bytes has enough unused space behind `segment` to be worth shortening.
pub(crate) fn is_oversized(config: &Config, segment: &Segment, file_len: u64) -> bool {
    file_len > segment.end.next_multiple_of(BLOCK) + config.segment_size / 8
}

/// Gives back up to `bytes` of the unused part of a segment that was sealed early. Otherwise every
/// restart and every suffix truncation would hold on to a whole segment's space. Returns whether
/// any space was freed.
pub(crate) fn shorten(
    disk: &dyn Disk,
    config: &Config,
    segment: &Segment,
    bytes: u64,
) -> Result<bool> {
    let path = layout::segment_path(&config.dir, segment.id.number);
    if is_shared(disk, &path) {
        return Ok(false);
    }
    let used_len = segment.end.next_multiple_of(BLOCK);
    let mut freed = false;
    let shortened = disk.open(&path, OpenMode::Write).and_then(|file| {
        let len = file.stat()?.len;
        // Once a piece is gone, the rest follows, however little it is.
        let has_begun = used_len < len && len < config.file_len();
        if has_begun || is_oversized(config, segment, len) {
            file.set_len(used_len.max(len.saturating_sub(bytes)))?;
            freed = true;
        }
        Ok(())
    });
    unless_shortage(ignore_missing(shortened).context("shorten", &path))?;
    Ok(freed)
}

fn ignore_missing(outcome: io::Result<()>) -> io::Result<()> {
    outcome
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
