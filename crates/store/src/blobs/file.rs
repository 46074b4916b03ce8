//! Reads blobs from one blob file. Nothing about a single blob is kept in memory.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::io;
use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_disk::{AlignedBuf, BLOCK, Disk, File, OnMiss, OpenMode};
use tidemark_kv::ValueId;
use tidemark_log::Index;
use tidemark_mutant::mutant;

use super::list::{BlobRecord, SLOTS, VALUES, file_name};
use crate::error::{At, StoreError};
use crate::files::checksum::{CheckedFile, crc32c};
use crate::files::durable::read_exact;
use crate::migration::translate_slots;
use crate::slot::{SLOT_BYTES, Slot, runs, runs_within};

/// How many slots a search reads around its guess: about a page. It also takes the rest of the pages that those touch.
const WINDOW_SLOTS: u64 = 140;
/// Entries are spread evenly enough that the first or second guess usually finds a slot. After this
/// many guesses, the search halves its range instead.
const GUESSES_MAX: usize = 3;
const UNCACHED_RUN_BYTES_MAX: u64 = 1 << 20;

/// A blob to read, and where to put it.
pub(crate) struct BlobRead<'a> {
    pub id: ValueId,
    pub len: usize,
    pub value: &'a mut Bytes,
}

/// Gives the hash that a blob's row has of it, or else [`NO_CHECK`](crate::slot::NO_CHECK).
pub(crate) type CheckInRow<'a> = &'a dyn Fn(ValueId) -> Result<u64, StoreError>;

/// A `.values` file and its `.slots` file. Neither changes once it has been written.
pub(super) struct BlobFile {
    disk: Arc<dyn Disk>,
    record: BlobRecord,
    /// The present estimate of its garbage. The one in `record` is that of its creation.
    dead_bytes: AtomicU64,
    values_path: PathBuf,
    slots_path: PathBuf,
    files: Mutex<Option<Arc<Files>>>,
    /// Where its files go once its last reader is done, and the extension that `.values` gets there.
    trash: OnceLock<(PathBuf, &'static str)>,
}

struct Files {
    values: Arc<dyn File>,
    slots: Arc<dyn File>,
}

impl BlobFile {
    pub fn new(disk: Arc<dyn Disk>, directory: &Path, record: BlobRecord) -> Arc<Self> {
        Arc::new(Self {
            disk,
            record,
            dead_bytes: record.dead_bytes.into(),
            values_path: directory.join(file_name(record.number, VALUES)),
            slots_path: directory.join(file_name(record.number, SLOTS)),
            files: Mutex::default(),
            trash: OnceLock::new(),
        })
    }

    pub fn record(&self) -> BlobRecord {
        BlobRecord { dead_bytes: self.dead_bytes.load(Relaxed), ..self.record }
    }

    /// The first entry whose blobs belong in this file.
    pub fn first(&self) -> Index {
        self.record.first
    }

    /// The last entry whose blobs belong in this file.
    pub fn last(&self) -> Index {
        self.record.last
    }

    /// The ids of all blobs that belong in this file.
    pub fn ids(&self) -> RangeInclusive<ValueId> {
        ValueId { index: self.first(), ordinal: 0 }..=ValueId {
            index: self.last(),
            ordinal: u32::MAX,
        }
    }

    /// Whether the blob of `slot` lies within the file. A shared segment goes on beyond that.
    pub fn reaches(&self, slot: &Slot) -> bool {
        slot.end() <= self.record.values.size
    }

    pub fn disk(&self) -> &dyn Disk {
        &*self.disk
    }

    pub fn slots_path(&self) -> &Path {
        &self.slots_path
    }

    pub fn values_path(&self) -> &Path {
        &self.values_path
    }

    pub fn add_dead_bytes(&self, bytes: u64) {
        self.dead_bytes.fetch_add(bytes, Relaxed);
    }

    /// Replaces an earlier `estimate` by what was `found`, and keeps what flushes have added since.
    pub fn correct_dead_bytes(&self, estimate: u64, found: u64) {
        self.dead_bytes.fetch_add(found.wrapping_sub(estimate), Relaxed);
    }

    /// Opens the `.values` file for a caller that reads much of it once.
    pub fn open_values(&self) -> Result<Arc<dyn File>, StoreError> {
        self.disk.open(&self.values_path, OpenMode::Read).at(&self.values_path)
    }

    /// Keeps its files open until `close`. Returns whether they were closed before.
    fn open(&self) -> Result<bool, StoreError> {
        if self.files.lock().is_some() {
            return Ok(false);
        }
        let files = self.files()?;
        Ok(self.files.lock().replace(files).is_none())
    }

    fn close(&self) {
        let files = self.files.lock().take();
        drop(files);
    }

    fn files(&self) -> Result<Arc<Files>, StoreError> {
        if let Some(files) = self.files.lock().clone() {
            return Ok(files);
        }
        let values = self.open_values()?;
        let slots = self.disk.open(&self.slots_path, OpenMode::Read).at(&self.slots_path)?;
        Ok(Arc::new(Files { values, slots }))
    }

    /// Reads the `wanted` blobs, which are sorted by id. Neighbours share one read.
    pub fn read(&self, wanted: &mut [BlobRead<'_>]) -> Result<(), StoreError> {
        let files = self.files()?;
        let slots = self.find_all(&*files.slots, wanted)?;
        let mut wanted = wanted.iter_mut();
        for near in runs(&slots) {
            for (value, wanted) in self.read_run(&*files.values, near)?.zip(&mut wanted) {
                // A slice would keep the whole run in memory.
                *wanted.value = if near.len() > 1 { Bytes::copy_from_slice(&value) } else { value };
            }
        }
        Ok(())
    }

    /// Finds a blob, and has the kernel begin to read it. Any fault is left to [`Self::read`].
    pub fn start_read(&self, id: ValueId) {
        let Ok(files) = self.files() else { return };
        let Ok(Some(slot)) = self.find(&*files.slots, id, &mut Vec::new()) else { return };
        let read = || self.read_run(&*files.values, &[slot]).is_ok();
        tidemark_disk::without_waiting(OnMiss::StartRead, read);
    }

    /// Like [`Self::read`], with few large reads that bypass the page cache. A transfer would otherwise push out
    /// the rows, which every write reads. It fails where the file system has no direct reads.
    pub fn read_uncached(&self, wanted: &mut [BlobRead<'_>]) -> Result<(), StoreError> {
        let slots = self.find_all(&*self.files()?.slots, wanted)?;
        let (mut values, mut wanted) = (self.open_uncached()?, wanted.iter_mut());
        for near in runs_within(&slots, UNCACHED_RUN_BYTES_MAX) {
            for (value, wanted) in values.read_run(near)?.zip(&mut wanted) {
                *wanted.value = Bytes::copy_from_slice(value);
            }
        }
        Ok(())
    }

    /// Opens the `.values` file for large reads that bypass the page cache.
    pub fn open_uncached(&self) -> Result<UncachedValues<'_>, StoreError> {
        let path = &self.values_path;
        let values = self.disk.open(path, OpenMode::ReadDirect).at(path)?;
        Ok(UncachedValues { file: self, values, buffer: AlignedBuf::zeroed(0) })
    }

    fn find_all(&self, slots: &dyn File, wanted: &[BlobRead<'_>]) -> Result<Vec<Slot>, StoreError> {
        let mut window = Vec::new();
        let find = |&BlobRead { id, len, .. }: &BlobRead<'_>| {
            let slot = self.find(slots, id, &mut window)?;
            let missing =
                || StoreError::damaged(&self.slots_path, format!("{id:?} has no sound slot"));
            let mut found = [slot.filter(|slot| slot.len as usize == len).ok_or_else(missing)?];
            translate_slots(&mut found, self.disk(), &self.values_path).at(&self.values_path)?;
            Ok(found[0])
        };
        wanted.iter().map(find).collect()
    }

    /// Reads the blobs of one of the [`runs`] from `file` in one call, and verifies each.
    pub fn read_run(
        &self,
        file: &dyn File,
        near: &[Slot],
    ) -> Result<impl Iterator<Item = Bytes>, StoreError> {
        let (start, len) = self.span_of(near)?;
        let mut piece = vec![0; len];
        read_exact(file, start, &mut piece).at(&self.values_path)?;
        let (places, piece) = (self.verified(&piece, near)?, Bytes::from(piece));
        Ok(places.map(move |place| piece.slice(place)))
    }

    /// Where a run begins, and its length.
    fn span_of(&self, near: &[Slot]) -> Result<(u64, usize), StoreError> {
        let (start, last) = (u64::from(near[0].offset), &near[near.len() - 1]);
        if !self.reaches(last) {
            return Err(StoreError::damaged(&self.slots_path, "a slot lies beyond the values"));
        }
        Ok((start, (last.end() - start) as usize))
    }

    /// Where each blob of a run is in the `piece` that the run spans, if all match their slots.
    fn verified<'s>(
        &self,
        piece: &[u8],
        near: &'s [Slot],
    ) -> Result<impl Iterator<Item = Range<usize>> + use<'s>, StoreError> {
        let start = u64::from(near[0].offset);
        let place = move |slot: &Slot| {
            (u64::from(slot.offset) - start) as usize..(slot.end() - start) as usize
        };
        let is_corrupt = |slot: &&Slot| {
            mutant!(ServeUncheckedValue => return false);
            !slot.matches(&piece[place(slot)])
        };
        if let Some(slot) = near.iter().find(is_corrupt) {
            let detail = format!("the value at {} fails its checksum", slot.offset);
            return Err(StoreError::damaged(&self.values_path, detail));
        }
        Ok(near.iter().map(place))
    }

    /// Finds a slot by interpolation search, unless it is in the `window` that the last search read.
    /// A window has one more slot at each end, which serves only as a neighbour.
    fn find(
        &self,
        file: &dyn File,
        id: ValueId,
        window: &mut Vec<u8>,
    ) -> Result<Option<Slot>, StoreError> {
        let (count, slot_bytes) = (self.record.slot_count(), self.record.slot_bytes);
        let slot_at =
            |window: &[u8], at: usize| Slot::decode(&window[at * slot_bytes..][..slot_bytes]);
        // It decodes only the slots that it looks at.
        let search = |window: &[u8]| {
            let (mut low, mut high) = (0, (window.len() / slot_bytes).saturating_sub(2));
            while low < high {
                let at = low.midpoint(high);
                let slot = slot_at(window, at + 1);
                match slot.id.cmp(&id) {
                    Ordering::Less => low = at + 1,
                    Ordering::Greater => high = at,
                    Ordering::Equal => {
                        let [before, after] = [at, at + 2].map(|at| slot_at(window, at));
                        return Ok(slot.lies_between(before, after).then_some(slot));
                    }
                }
            }
            Err(low)
        };
        if let Ok(slot) = search(window) {
            return Ok(slot);
        }
        // Each bound is a place in the file, with about the index of the slot there.
        let mut low = (0, self.record.first.0 as f64);
        let mut high = (count, self.record.last.0 as f64);
        let mut guesses = 0..GUESSES_MAX;
        while low.0 < high.0 {
            let guess = |_| (id.index.0 as f64 - low.1) / (high.1 - low.1).max(1.0);
            let share = guesses.next().map_or(0.5, guess).clamp(0.0, 1.0);
            let middle = low.0 + (share * (high.0 - low.0) as f64) as u64;
            let start = middle.saturating_sub(WINDOW_SLOTS / 2).max(low.0);
            let pages = whole_pages(start..start + WINDOW_SLOTS, slot_bytes as u64);
            let (start, end) = (pages.start.max(low.0), pages.end.min(high.0));
            let len = (end - start) as usize;
            *window = vec![0; (len + 2) * slot_bytes];
            let (from, to) = (usize::from(start == 0), len + 1 + usize::from(end < count));
            let stored = &mut window[from * slot_bytes..to * slot_bytes];
            let offset = start.saturating_sub(1) * slot_bytes as u64;
            read_exact(file, offset, stored).at(&self.slots_path)?;

            let near = |at: usize| slot_at(window, at + 1).id.index.0 as f64;
            match search(window) {
                Ok(slot) => return Ok(slot),
                Err(0) => high = (start, near(0)),
                Err(at) if at == len => low = (end, near(at - 1)),
                Err(_) => break,
            }
        }
        Ok(None)
    }

    /// Reads all of its slots, and verifies them.
    pub fn slots(&self) -> Result<Vec<Slot>, StoreError> {
        self.slots_among(&(ValueId { index: Index(0), ordinal: 0 }..=*self.ids().end()))
    }

    /// The same, but it decodes only those with these `ids`. A file of short values has a dozen lists' worth.
    pub fn slots_among(&self, ids: &RangeInclusive<ValueId>) -> Result<Vec<Slot>, StoreError> {
        let bytes = self.disk.read(&self.slots_path).at(&self.slots_path)?;
        if crc32c(&bytes) != self.record.slots.crc {
            return Err(StoreError::damaged(&self.slots_path, "it fails its checksum"));
        }
        // An old slot is judged by its neighbours, so one more is decoded at each end.
        let wanted = match bytes.as_chunks::<SLOT_BYTES>().0 {
            all if self.record.is_converted() => {
                let start = all.partition_point(|it| Slot::decode(it).id < *ids.start());
                let end = all.partition_point(|it| Slot::decode(it).id <= *ids.end());
                all[start.min(end).saturating_sub(1)..all.len().min(end + 1)].as_flattened()
            }
            _ => &bytes,
        };
        let (mut slots, translated) = self.decode_slots(wanted);
        translated.at(&self.values_path)?;
        slots.retain(|slot| ids.contains(&slot.id) && slot.id.index <= self.record.last);
        Ok(slots)
    }

    /// Reads all of it once, against its checksum, and returns the slots whose values match.
    pub fn read_whole(&self) -> Result<Vec<Slot>, StoreError> {
        let [values, _] = self.record().files();
        let directory = self.values_path.parent().expect("a blob file is in a directory");
        let mut values = CheckedFile::open(self.disk.clone(), directory, &values)?;
        let mut unchecked = self.slots()?.into_iter().peekable();
        // `window` has the bytes from `start` on, which are those of the slots that are still unchecked.
        let (mut start, mut window, mut intact) = (0, Vec::new(), Vec::new());
        while let Some(piece) = values.next_piece()? {
            window.extend_from_slice(piece);
            let end = start + window.len();
            while let Some(slot) = unchecked.next_if(|slot| slot.end() as usize <= end) {
                let from = (slot.offset as usize).checked_sub(start);
                let value = from.map(|from| &window[from..][..slot.len as usize]);
                intact.extend(value.is_some_and(|value| slot.matches(value)).then_some(slot));
            }
            let needed =
                unchecked.peek().map_or(end, |slot| (slot.offset as usize).clamp(start, end));
            window.drain(..needed - start);
            start = needed;
        }
        intact.retain(|slot| self.ids().contains(&slot.id));
        Ok(intact)
    }

    /// Decodes the contents of its `.slots` file. An error says that some slots lack the checks that they may have.
    pub fn decode_slots(&self, bytes: &[u8]) -> (Vec<Slot>, io::Result<()>) {
        let mut slots: Vec<_> =
            bytes.chunks_exact(self.record.slot_bytes).map(Slot::decode).collect();
        let translated = translate_slots(&mut slots, self.disk(), &self.values_path);
        (slots, translated)
    }

    /// Has its files moved to `trash` once its last reader is done. No list on disk may name it.
    /// A damaged file may have a bad sector, so it loses the extension that gets it recycled.
    pub fn retire(&self, trash: PathBuf, is_damaged: bool) {
        self.trash.get_or_init(|| (trash, if is_damaged { "damaged" } else { VALUES }));
    }
}

/// Widens a window to all the slots that lie, with their neighbours, in the pages that it needs anyway.
fn whole_pages(window: Range<u64>, slot_bytes: u64) -> Range<u64> {
    let page = BLOCK as u64;
    let from = window.start.saturating_sub(1) * slot_bytes / page * page;
    let to = ((window.end + 1) * slot_bytes).next_multiple_of(page);
    window.start.min(from.div_ceil(slot_bytes) + 1)..to / slot_bytes - 1
}

/// A `.values` file that is read past the page cache, into one buffer.
pub(super) struct UncachedValues<'a> {
    file: &'a BlobFile,
    values: Arc<dyn File>,
    buffer: AlignedBuf,
}

impl UncachedValues<'_> {
    /// See [`BlobFile::read_run`].
    pub fn read_run(&mut self, near: &[Slot]) -> Result<impl Iterator<Item = &[u8]>, StoreError> {
        let ((start, len), path) = (self.file.span_of(near)?, &self.file.values_path);
        let skipped = start as usize % BLOCK;
        let blocks_len = (skipped + len).next_multiple_of(BLOCK);
        if self.buffer.len() < blocks_len {
            self.buffer = AlignedBuf::zeroed(blocks_len + blocks_len / 8);
        }
        let read = self.values.read_at(start - skipped as u64, &mut self.buffer[..blocks_len]);
        if read.at(path)? < skipped + len {
            return Err(io::Error::from(io::ErrorKind::UnexpectedEof)).at(path);
        }
        let piece = &self.buffer[skipped..][..len];
        Ok(self.file.verified(piece, near)?.map(|place| &piece[place]))
    }
}

impl Drop for BlobFile {
    fn drop(&mut self) {
        let Some((trash, values)) = self.trash.get() else { return };
        // An operator may have removed the trash. If both fail, the next open throws the file away.
        for (path, extension) in [(&self.values_path, *values), (&self.slots_path, SLOTS)] {
            let to = trash.join(file_name(fastrand::u64(..), extension));
            let _ = self.disk.rename(path, &to).or_else(|_| self.disk.remove_file(path));
        }
    }
}

/// Limits how many blob files are kept open. The one that was opened first is closed first.
pub(super) struct OpenFiles {
    count_max: usize,
    files: Mutex<VecDeque<Weak<BlobFile>>>,
}

impl OpenFiles {
    pub fn new(count_max: usize) -> Self {
        Self { count_max, files: Mutex::default() }
    }

    /// Opens `file` unless it is open, and closes another if there are then too many.
    pub fn keep_open(&self, file: &Arc<BlobFile>) -> Result<(), StoreError> {
        if !file.open()? {
            return Ok(());
        }
        let mut files = self.files.lock();
        files.push_back(Arc::downgrade(file));
        let is_over = files.len() > self.count_max;
        let oldest = files.pop_front_if(|_| is_over);
        drop(files);
        if let Some(oldest) = oldest.as_ref().and_then(Weak::upgrade) {
            oldest.close();
        }
        Ok(())
    }
}
