//! Knows where each blob of a database is: in which buffer, or in which blob file.

use std::collections::VecDeque;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use parking_lot::{Mutex, RwLock};
use tidemark_kv::ValueId;
use tidemark_log::Index;

use super::buffer::{Blob, BlobBuffer};
use super::context::BlobContext;
use super::damage::{Damage, KnownDamage};
use super::debt::CollectionDebt;
use super::file::BlobFile;
use super::list::{BlobList, BlobRecord, SLOTS, VALUES, file_name};
use crate::error::StoreError;

/// The buffers and blob files of one database. Readers, the flusher and the collector share it.
///
/// `collected` is locked before `contents`, and only `collected` is held across I/O. A snapshot
/// needs that lock, so it is never held across a call to RocksDB, which may wait for a snapshot.
pub(super) struct BlobCatalog {
    path: PathBuf,
    context: Arc<BlobContext>,
    /// Blobs that were replaced up to this index may be gone. Whoever changes the set of files, or
    /// needs it to stay the same, holds this lock.
    collected: Mutex<Index>,
    contents: RwLock<Contents>,
    /// Is held from before a batch's blobs are added until its tombstones are written. It is taken first.
    pub adding: Mutex<()>,
    damage: Damage,
    debt: CollectionDebt,
    next_number: AtomicU64,
    /// The highest horizon that a repair has had to wait for.
    pub awaited_horizon: AtomicU64,
    /// How many values requests have read from the files.
    pub file_reads: AtomicU64,
    is_closed: AtomicBool,
}

struct Contents {
    /// These are in the order of their entries. The slice is replaced whole, so that no reader
    /// waits while it is copied.
    files: Arc<[Arc<BlobFile>]>,
    /// The blobs of the entries up to this index are in `files`.
    flushed_through: Index,
    /// The blobs of later entries. The oldest buffer may also hold some that are flushed already.
    buffers: VecDeque<Arc<BlobBuffer>>,
    buffered_through: Index,
    buffered_bytes: usize,
}

/// Where a blob was found.
pub(super) enum Location {
    Buffered(Blob),
    InFile(Arc<BlobFile>),
}

impl BlobCatalog {
    /// Starts with the files of `list`, which are in the directory `path`, and with no buffers.
    pub fn new(
        path: &Path,
        list: BlobList,
        damage: KnownDamage,
        context: Arc<BlobContext>,
    ) -> Self {
        let file = |record| BlobFile::new(context.disk().clone(), path, record);
        let contents = Contents {
            files: list.records.into_iter().map(file).collect(),
            flushed_through: list.through,
            buffers: VecDeque::new(),
            buffered_through: list.through,
            buffered_bytes: 0,
        };
        Self {
            path: path.to_owned(),
            damage: Damage::new(damage),
            debt: CollectionDebt::new(&context.config),
            context,
            collected: Mutex::new(list.collected),
            contents: RwLock::new(contents),
            adding: Mutex::default(),
            next_number: list.next_number.into(),
            awaited_horizon: 0.into(),
            file_reads: 0.into(),
            is_closed: false.into(),
        }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn context(&self) -> &Arc<BlobContext> {
        &self.context
    }

    pub fn damage(&self) -> &Damage {
        &self.damage
    }

    /// Makes what is known of the damage durable. Only the collector may call this.
    pub fn save_damage(&self) -> Result<(), StoreError> {
        self.damage.save(&**self.context.disk(), &self.path)
    }

    /// Blobs that were replaced up to this index may be gone from the files as they were until now.
    pub fn collected(&self) -> Index {
        *self.collected.lock()
    }

    /// Makes it durable that blobs which were replaced up to `horizon` may be gone, if the disk has room.
    pub fn save_collected(&self, horizon: Index) -> Result<(), StoreError> {
        if horizon <= self.collected() {
            return Ok(());
        }
        self.replace_files(0..0, horizon, || None);
        self.save_list().or_else(|error| if error.is_shortage() { Ok(()) } else { Err(error) })
    }

    /// Gives up the history before `index`, because a repair cannot go on until the horizon is there.
    pub fn await_horizon(&self, index: Index) {
        self.awaited_horizon.fetch_max(index.0, Relaxed);
    }

    pub fn debt(&self) -> &CollectionDebt {
        &self.debt
    }

    /// Makes flushing and collection finish soon, without their pauses.
    pub fn close(&self) {
        self.is_closed.store(true, Relaxed);
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Relaxed)
    }

    /// Reserves the number of a new blob file.
    pub fn take_number(&self) -> u64 {
        self.next_number.fetch_add(1, Relaxed)
    }

    /// Deletes at once whatever exists of a blob file that no list on disk names.
    pub fn remove_unlisted(&self, number: u64) {
        // If this fails, the next open finds the file and throws it away.
        for extension in [VALUES, SLOTS] {
            let _ = self.context.disk().remove_file(&self.path.join(file_name(number, extension)));
        }
    }

    /// Makes the handle for a blob file that has been written. It is not yet in the catalog.
    pub fn file_for(&self, record: BlobRecord) -> Arc<BlobFile> {
        BlobFile::new(self.context.disk().clone(), &self.path, record)
    }

    pub fn files(&self) -> Arc<[Arc<BlobFile>]> {
        self.contents.read().files.clone()
    }

    /// The size of all blob files.
    pub fn disk_bytes(&self) -> u64 {
        self.files().iter().map(|it| it.record().disk_bytes()).sum()
    }

    pub fn buffers(&self) -> Vec<Arc<BlobBuffer>> {
        self.contents.read().buffers.iter().cloned().collect()
    }

    pub fn flushed_through(&self) -> Index {
        self.contents.read().flushed_through
    }

    pub fn buffered_through(&self) -> Index {
        self.contents.read().buffered_through
    }

    pub fn buffered_bytes(&self) -> usize {
        self.contents.read().buffered_bytes
    }

    pub fn locate(&self, id: ValueId) -> Option<Location> {
        let contents = self.contents.read();
        if id.index <= contents.flushed_through {
            return file_of(&contents.files, id.index).cloned().map(Location::InFile);
        }
        let place = contents.buffers.partition_point(|buffer| buffer.last < id.index);
        contents.buffers.get(place)?.find(id).map(Location::Buffered)
    }

    /// Adds the blobs of the next entries. Returns the size of all buffers together.
    pub fn add_buffer(&self, buffer: BlobBuffer) -> usize {
        let last = buffer.last;
        let buffer = (!buffer.is_empty()).then(|| Arc::new(buffer));
        let mut contents = self.contents.write();
        contents.buffered_through = contents.buffered_through.max(last);
        if let Some(buffer) = buffer {
            contents.buffered_bytes += buffer.bytes;
            contents.buffers.push_back(buffer);
        }
        contents.buffered_bytes
    }

    /// Records that the blobs up to `last` are now in `new` files. `done` are the oldest buffers,
    /// which hold nothing later than that.
    pub fn finish_flush(&self, new: Vec<Arc<BlobFile>>, last: Index, done: &[Arc<BlobBuffer>]) {
        let size = |files: &[Arc<BlobFile>]| files.iter().map(|it| it.record().values.size).sum();
        self.debt.charge(size(&new));
        let _files_stay_the_same = self.collected.lock();
        let files: Arc<[_]> = self.files().iter().cloned().chain(new).collect();
        self.debt.set_limit(size(&files), self.context.free_space.bytes());
        for (index, len) in done.iter().flat_map(|buffer| &buffer.replaced) {
            if let Some(file) = file_of(&files, *index) {
                file.add_dead_bytes(*len);
            }
        }
        let bytes: usize = done.iter().map(|buffer| buffer.bytes).sum();
        let mut contents = self.contents.write();
        let before = std::mem::replace(&mut contents.files, files);
        contents.flushed_through = last;
        // The caller refers to these buffers too, so no memory is freed under the lock.
        contents.buffers.drain(..done.len());
        contents.buffered_bytes -= bytes;
        drop(contents);
        drop(before);
    }

    /// Replaces the files at `places` by one file or none, which lacks the blobs that were replaced
    /// up to `horizon`. `replacement` is called while no flush can add to the old files' garbage.
    ///
    /// Only the collector removes files, and a flush adds its own at the end. So places that the
    /// collector noted earlier are still right, unless it has replaced files before them.
    pub fn replace_files(
        &self,
        places: Range<usize>,
        horizon: Index,
        replacement: impl FnOnce() -> Option<BlobRecord>,
    ) {
        let mut collected = self.collected.lock();
        let mut files = self.files().to_vec();
        files.splice(places, replacement().map(|record| self.file_for(record)));
        let files = files.into();
        let before = std::mem::replace(&mut self.contents.write().files, files);
        drop(before);
        *collected = horizon.max(*collected);
    }

    /// Runs `task` on the present list. None of its files is deleted before `task` returns.
    pub fn with_list<T>(&self, task: impl FnOnce(&BlobList) -> T) -> T {
        let collected = self.collected.lock();
        let contents = self.contents.read();
        let files = contents.files.clone();
        let through = contents.flushed_through;
        drop(contents);
        let records = files.iter().map(|file| file.record()).collect();
        let next_number = self.next_number.load(Relaxed);
        task(&BlobList { through, collected: *collected, next_number, records })
    }

    /// Makes the present list durable.
    pub fn save_list(&self) -> Result<(), StoreError> {
        self.with_list(|list| list.save(&**self.context.disk(), &self.path))
    }
}

/// The file that holds the blobs of the entry at `index`.
fn file_of(files: &[Arc<BlobFile>], index: Index) -> Option<&Arc<BlobFile>> {
    let file = files.get(files.partition_point(|file| file.last() < index))?;
    (file.first() <= index).then_some(file)
}
