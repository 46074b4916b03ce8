//! The values that are too long for their rows, in the order of the log.
//!
//! A row names its value by the effect that put it, so a value can move without its row changing.
//! It is first *held* in memory, and then *shelved* in a pair of files. The file with its bytes is
//! usually the log's own segment under a second name, so that a value is written to disk once.
//!
//! Invariants:
//! - Every value up to `through` is on a shelf, and every later one is held.
//! - Before rows are flushed, the list on disk covers every value that they name.
//! - A value is dropped only once it is replaced in the flushed rows and in every view. The list
//!   records how far that has gone, so rows that are older than that count as damage.
//! - A file is deleted only when the list on disk no longer names it.

mod buffer;
mod collect;
mod file;
mod flush;
mod list;
mod slot;
mod writer;

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use tidemark_kv::ValueId;
use tidemark_log::{Index, Reader};

pub(crate) use self::buffer::BlobBuffer;
pub(crate) use self::collect::collect;
use self::file::BlobFile;
pub(crate) use self::list::{BlobList, LIST_FILE};
use crate::deleter::FileDeleter;
use crate::directory::{self, StateDirectory};
use crate::space::FreeSpace;
use crate::{StoreConfig, StoreError};

/// What the values of all of a store's databases share.
pub(crate) struct BlobContext {
    pub config: StoreConfig,
    pub directory: StateDirectory,
    pub janitor: OnceLock<Weak<FileDeleter>>,
    pub log: OnceLock<Reader>,
    pub room: Arc<FreeSpace>,
}

/// A value to read, and where to put it.
pub(crate) struct BlobRead<'a> {
    pub id: ValueId,
    pub len: usize,
    pub value: &'a mut Bytes,
}

/// Locks are taken in the order of the fields. Only the first two are held across I/O. A flush
/// needs those, so neither is held across a call to RocksDB, which may wait for one.
pub(crate) struct BlobStore {
    /// Held by whoever moves `through`. It has the newest files that are left in the page cache.
    shelving: Mutex<VecDeque<(PathBuf, u64)>>,
    /// Held by whoever changes the shelves, or needs them to stay. It has the list's `collected`.
    listing: Mutex<Index>,
    contents: RwLock<Contents>,
    /// How many views there are at each index.
    views: Mutex<BTreeMap<Index, usize>>,
    /// The shelves whose files are open, the first opened first.
    opened: Mutex<VecDeque<Weak<BlobFile>>>,
    path: PathBuf,
    setting: Arc<BlobContext>,
    next_number: AtomicU64,
    flushed: AtomicU64,
    horizon_seen: AtomicU64,
    replaced_bytes: AtomicU64,
    closed: AtomicBool,
}

struct Contents {
    /// In the order of their entries. It is replaced whole, so that no reader waits for a copy.
    shelves: Arc<[Arc<BlobFile>]>,
    through: Index,
    /// The oldest may begin at or before `through`.
    held: VecDeque<Arc<BlobBuffer>>,
    held_through: Index,
    held_bytes: usize,
}

impl BlobStore {
    /// Opens the values for rows at `flushed`, and throws away those that are further on.
    pub fn open(
        path: &Path,
        flushed: Index,
        setting: Arc<BlobContext>,
    ) -> Result<Self, StoreError> {
        let list = BlobList::load(path, flushed)?;
        let named: HashSet<_> = list.records.iter().map(|record| record.number).collect();
        let mut next_number = list.next_number;
        for file in directory::list(path)? {
            if let Some(number) = list::number_of(&file).filter(|it| !named.contains(it)) {
                next_number = next_number.max(number.saturating_add(1));
                setting.directory.throw_away(&file)?;
            }
        }
        let shelves = list.records.into_iter().map(|record| BlobFile::new(path, record)).collect();
        let (through, held) = (flushed, VecDeque::new());
        let contents = Contents { shelves, through, held, held_through: flushed, held_bytes: 0 };
        Ok(Self {
            shelving: Mutex::default(),
            listing: Mutex::new(list.collected),
            contents: RwLock::new(contents),
            views: Mutex::default(),
            opened: Mutex::default(),
            path: path.to_owned(),
            setting,
            next_number: next_number.into(),
            flushed: flushed.0.into(),
            horizon_seen: 0.into(),
            replaced_bytes: 0.into(),
            closed: false.into(),
        })
    }

    /// Takes the values of the next entries, before their rows are written. Returns whether
    /// [`shelve`](Self::shelve) has work. It blocks only if that has fallen far behind.
    pub fn hold(&self, held: BlobBuffer) -> Result<bool, StoreError> {
        self.replaced_bytes.fetch_add(held.replaced.iter().map(|(_, len)| len).sum(), Relaxed);
        let (last, bytes) = (held.last, held.bytes);
        let held = (!held.is_empty()).then(|| Arc::new(held));
        let mut contents = self.contents.write();
        contents.held_through = contents.held_through.max(last);
        contents.held_bytes += if held.is_some() { bytes } else { 0 };
        contents.held.extend(held);
        let is_full = contents.held_bytes >= 2 * self.setting.config.blob_buffer_bytes_max();
        drop(contents);
        if is_full {
            self.shelve()?;
        }
        Ok(self.due(last).is_some())
    }

    /// Reads values that the rows of some view name. Those that were written together are read
    /// together.
    pub fn read(&self, mut wanted: &mut [BlobRead<'_>]) -> Result<(), StoreError> {
        wanted.sort_unstable_by_key(|wanted| wanted.id);
        while let Some(id) = wanted.first().map(|wanted| wanted.id) {
            let missing = || StoreError::damaged(&self.path, format!("{id:?} is missing"));
            let contents = self.contents.read();
            if id.index > contents.through {
                let held = &contents.held;
                let held = held.get(held.partition_point(|it| it.last < id.index));
                *wanted[0].value = held.and_then(|held| held.find(id)).ok_or_else(missing)?;
                wanted = &mut wanted[1..];
                continue;
            }
            let shelf = shelf_of(&contents.shelves, id.index).ok_or_else(missing)?.clone();
            drop(contents);
            if shelf.open()? {
                self.note_opened(&shelf);
            }
            let count = wanted.partition_point(|wanted| wanted.id.index <= shelf.entries().1);
            let shelved;
            (shelved, wanted) = wanted.split_at_mut(count);
            shelf.read(shelved)?;
        }
        Ok(())
    }

    fn note_opened(&self, shelf: &Arc<BlobFile>) {
        let mut opened = self.opened.lock();
        opened.push_back(Arc::downgrade(shelf));
        // Two files each, of the half that RocksDB leaves.
        let is_over = opened.len() > self.setting.config.open_files_max / 4;
        let oldest = opened.pop_front_if(|_| is_over);
        drop(opened);
        if let Some(oldest) = oldest.as_ref().and_then(Weak::upgrade) {
            oldest.close();
        }
    }

    /// Makes every value so far durable, and listed.
    pub fn persist(&self) -> Result<(), StoreError> {
        self.replaced_bytes.store(0, Relaxed);
        self.shelve_all()?;
        self.pinned(|list| list.save(&self.path))
    }

    /// Runs `task` on a list, all of whose files stay until it returns.
    pub fn pinned<T>(&self, task: impl FnOnce(&BlobList) -> T) -> T {
        let collected = self.listing.lock();
        let contents = self.contents.read();
        let (shelves, through) = (contents.shelves.clone(), contents.through);
        drop(contents);
        let records = shelves.iter().map(|shelf| shelf.record()).collect();
        let next_number = self.next_number.load(Relaxed);
        task(&BlobList { through, collected: *collected, next_number, records })
    }

    /// Keeps the values that the rows at `index` name, until as many calls of `unpin`.
    pub fn pin(&self, index: Index) {
        *self.views.lock().entry(index).or_default() += 1;
    }

    pub fn unpin(&self, index: Index) {
        let mut views = self.views.lock();
        let count = views.get_mut(&index).expect("it was pinned");
        *count -= 1;
        if *count == 0 {
            views.remove(&index);
        }
    }

    pub fn note_flushed(&self, index: Index) {
        self.flushed.fetch_max(index.0, Relaxed);
    }

    /// Whether more may be collected than when this last said so: after a flush, an open, or the
    /// end of an old view.
    pub fn has_horizon_moved(&self) -> bool {
        let horizon = self.horizon().0;
        self.horizon_seen.fetch_max(horizon, Relaxed) < horizon
    }

    /// Nobody will ask again for a value that this entry or an earlier one replaced.
    pub fn horizon(&self) -> Index {
        let flushed = Index(self.flushed.load(Relaxed));
        self.views.lock().first_key_value().map_or(flushed, |(oldest, _)| flushed.min(*oldest))
    }

    /// The size of what is held, and of the values that were replaced since the last flush began.
    pub fn unflushed_bytes(&self) -> (u64, u64) {
        (self.contents.read().held_bytes as u64, self.replaced_bytes.load(Relaxed))
    }

    pub fn disk_bytes(&self) -> u64 {
        self.shelves().iter().map(|shelf| shelf.record().disk_bytes()).sum()
    }

    /// Makes work in the background end soon.
    pub fn close(&self) {
        self.closed.store(true, Relaxed);
    }

    pub fn setting(&self) -> &BlobContext {
        &self.setting
    }

    fn shelves(&self) -> Arc<[Arc<BlobFile>]> {
        self.contents.read().shelves.clone()
    }

    fn janitor(&self) -> Option<Arc<FileDeleter>> {
        self.setting.janitor.get()?.upgrade()
    }
}

fn shelf_of(shelves: &[Arc<BlobFile>], index: Index) -> Option<&Arc<BlobFile>> {
    let shelf = shelves.get(shelves.partition_point(|shelf| shelf.entries().1 < index))?;
    (shelf.entries().0 <= index).then_some(shelf)
}
