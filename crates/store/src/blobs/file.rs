//! Reads from one pair of files. Nothing about a single value is kept in memory.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::fs::{Advice, fadvise};
use tidemark_kv::ValueId;
use tidemark_log::Index;

use super::BlobRead;
use super::list::{BlobRecord, SLOTS, VALUES, file_name};
use super::slot::{SLOT_BYTES, Slot, runs};
use crate::StoreError;
use crate::checksum::crc32c;
use crate::error::At;

/// How many slots a search reads at a time: about a page.
const WINDOW_SLOTS: u64 = 160;
/// Entries are spread evenly enough that the first guess or the second hits. After this many, halve.
const GUESSES_MAX: usize = 3;

pub(super) struct BlobFile {
    record: BlobRecord,
    pub dead_bytes: AtomicU64,
    pub values_path: PathBuf,
    slots_path: PathBuf,
    files: Mutex<Option<Arc<Files>>>,
    /// Where its files go once its last reader is done.
    trash: OnceLock<PathBuf>,
}

struct Files {
    values: File,
    slots: File,
}

impl BlobFile {
    pub fn new(directory: &Path, record: BlobRecord) -> Arc<Self> {
        Arc::new(Self {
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

    /// The first entry and the last.
    pub fn entries(&self) -> (Index, Index) {
        (self.record.first, self.record.last)
    }

    /// Keeps its files open until `close`. Returns whether they were not.
    pub fn open(&self) -> Result<bool, StoreError> {
        if self.files.lock().is_some() {
            return Ok(false);
        }
        let files = self.files()?;
        Ok(self.files.lock().replace(files).is_none())
    }

    pub fn close(&self) {
        let files = self.files.lock().take();
        drop(files);
    }

    fn files(&self) -> Result<Arc<Files>, StoreError> {
        if let Some(files) = self.files.lock().clone() {
            return Ok(files);
        }
        let open = |path| {
            let file = File::open(path).at(path)?;
            let _ = fadvise(&file, 0, None, Advice::Random);
            Ok::<_, StoreError>(file)
        };
        Ok(Arc::new(Files { values: open(&self.values_path)?, slots: open(&self.slots_path)? }))
    }

    /// `wanted` is sorted by id.
    pub fn read(&self, wanted: &mut [BlobRead<'_>]) -> Result<(), StoreError> {
        let (files, mut window) = (self.files()?, Vec::new());
        let find = |&BlobRead { id, len, .. }: &BlobRead<'_>| {
            let slot = self.find(&files.slots, id, &mut window)?;
            let missing = || StoreError::damaged(&self.slots_path, format!("{id:?} is missing"));
            slot.filter(|slot| slot.len as usize == len).ok_or_else(missing)
        };
        let slots: Vec<_> = wanted.iter().map(find).collect::<Result<_, _>>()?;
        let mut wanted = wanted.iter_mut();
        for near in runs(&slots) {
            for (value, wanted) in self.read_run(&files.values, near)?.zip(&mut wanted) {
                // A slice would keep the whole run in memory.
                *wanted.value = if near.len() > 1 { Bytes::copy_from_slice(&value) } else { value };
            }
        }
        Ok(())
    }

    /// The values of one of the [`runs`], checked, from one read of its `file`.
    pub fn read_run(
        &self,
        file: &File,
        near: &[Slot],
    ) -> Result<impl Iterator<Item = Bytes>, StoreError> {
        let start = u64::from(near[0].offset);
        let mut piece = vec![0; (near[near.len() - 1].end() - start) as usize];
        file.read_exact_at(&mut piece, start).at(&self.values_path)?;
        let place = move |slot: &Slot| {
            (u64::from(slot.offset) - start) as usize..(slot.end() - start) as usize
        };
        if let Some(slot) = near.iter().find(|slot| !slot.matches(&piece[place(slot)])) {
            let detail = format!("the value at {} fails its checksum", slot.offset);
            return Err(StoreError::damaged(&self.values_path, detail));
        }
        let piece = Bytes::from(piece);
        Ok(near.iter().map(move |slot| piece.slice(place(slot))))
    }

    /// An interpolation search, unless the slot is in the `window` that the last search left.
    fn find(
        &self,
        file: &File,
        id: ValueId,
        window: &mut Vec<[u8; SLOT_BYTES]>,
    ) -> Result<Option<Slot>, StoreError> {
        let search = |window: &[_]| {
            let at = window.binary_search_by_key(&id, |slot| Slot::decode(slot).id);
            at.map(|at| Slot::decode(&window[at]))
        };
        if let Ok(slot) = search(window) {
            return Ok(Some(slot));
        }
        // Each bound is a place in the file, with about the index of the slot there.
        let mut low = (0, self.record.first.0 as f64);
        let mut high = (self.record.slots.size / SLOT_BYTES as u64, self.record.last.0 as f64);
        let mut guesses = 0..GUESSES_MAX;
        while low.0 < high.0 {
            let guess = |_| (id.index.0 as f64 - low.1) / (high.1 - low.1).max(1.0);
            let share = guesses.next().map_or(0.5, guess).clamp(0.0, 1.0);
            let middle = low.0 + (share * (high.0 - low.0) as f64) as u64;
            let start = middle.saturating_sub(WINDOW_SLOTS / 2).max(low.0);
            let end = high.0.min(start + WINDOW_SLOTS);
            window.resize((end - start) as usize, [0; SLOT_BYTES]);
            let offset = start * SLOT_BYTES as u64;
            file.read_exact_at(window.as_flattened_mut(), offset).at(&self.slots_path)?;

            let near = |at: usize| Slot::decode(&window[at]).id.index.0 as f64;
            match search(window) {
                Ok(slot) => return Ok(Some(slot)),
                Err(0) => high = (start, near(0)),
                Err(at) if at == window.len() => low = (end, near(at - 1)),
                Err(_) => break,
            }
        }
        Ok(None)
    }

    /// All of its slots, checked.
    pub fn slots(&self) -> Result<Vec<Slot>, StoreError> {
        let bytes = fs::read(&self.slots_path).at(&self.slots_path)?;
        if crc32c(&bytes) != self.record.slots.crc {
            return Err(StoreError::damaged(&self.slots_path, "it fails its checksum"));
        }
        let slots = bytes.as_chunks().0.iter().map(Slot::decode);
        Ok(slots.filter(|slot| slot.id.index <= self.record.last).collect())
    }

    /// No list on disk names it any more.
    pub fn retire(&self, trash: PathBuf) {
        self.trash.get_or_init(|| trash);
    }
}

impl Drop for BlobFile {
    fn drop(&mut self) {
        let Some(trash) = self.trash.get() else { return };
        // What is left here goes after the next open.
        for (path, extension) in [(&self.values_path, VALUES), (&self.slots_path, SLOTS)] {
            let _ = fs::rename(path, trash.join(file_name(fastrand::u64(..), extension)));
        }
    }
}
