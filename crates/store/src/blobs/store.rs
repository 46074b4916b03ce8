//! The blobs of one database, as the rest of the crate sees them.

use std::collections::HashSet;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tidemark_disk::RealDisk;
use tidemark_log::Index;

use super::buffer::BlobBuffer;
use super::catalog::{BlobCatalog, Location};
use super::collect::Collector;
use super::context::BlobContext;
use super::damage::{DamageReport, Fate, KnownDamage};
use super::donor::Donor;
use super::file::{BlobRead, OpenFiles};
use super::flush::BlobFlusher;
use super::horizon::Horizon;
use super::list::{self, BlobList};
use super::peers::{ValueReply, ValueRequest};
use super::repair::Repair;
use super::tombstones::BlobTombstones;
use crate::durable;
use crate::error::StoreError;

/// The blobs of one database. It starts no thread: its owner calls [`Self::flush_due`] and
/// [`Self::collect_garbage`] in the background.
pub(crate) struct BlobStore {
    catalog: Arc<BlobCatalog>,
    flusher: BlobFlusher,
    horizon: Horizon,
    open_files: OpenFiles,
    replaced_bytes: AtomicU64,
}

impl BlobStore {
    /// Opens the blobs in `path` for the rows of `snapshot`. Files that those rows do not need, such
    /// as one that a crash left half written, go to the trash. One that is missing or short is damaged.
    pub fn open(
        path: &Path,
        snapshot: Index,
        context: Arc<BlobContext>,
    ) -> Result<Self, StoreError> {
        let disk = &**context.disk();
        let mut list = BlobList::load(disk, path, snapshot)?;
        let listed: HashSet<_> = list.records.iter().map(|record| record.number).collect();
        for file in durable::list(disk, path)? {
            if let Some(number) = list::number_of(&file).filter(|number| !listed.contains(number)) {
                list.next_number = list.next_number.max(number.saturating_add(1));
                context.directory.throw_away(&file)?;
            }
        }
        let mut damage = KnownDamage::load(disk, path);
        damage.files.retain(|number| listed.contains(number));
        for (number, error) in list.incomplete_files(disk, path)? {
            tracing::error!("{error}");
            damage.files.insert(number);
        }
        // RocksDB gets half of the descriptors, and each blob file takes two.
        let open_files = OpenFiles::new(context.config.open_files_max / 4);
        let catalog = Arc::new(BlobCatalog::new(path, list, damage, context));
        Ok(Self {
            flusher: BlobFlusher::new(catalog.clone()),
            catalog,
            horizon: Horizon::new(snapshot),
            open_files,
            replaced_bytes: 0.into(),
        })
    }

    /// Takes the blobs of the next entries. Call it before their rows are written.
    ///
    /// Returns whether [`Self::flush_due`] has work to do. It blocks only if flushing has fallen so
    /// far behind that the buffers take twice their limit.
    pub fn add(&self, buffer: BlobBuffer) -> Result<bool, StoreError> {
        self.replaced_bytes.fetch_add(buffer.replaced.iter().map(|(_, len)| len).sum(), Relaxed);
        let last = buffer.last;
        let buffered_bytes = self.catalog.add_buffer(buffer);
        if buffered_bytes >= 2 * self.context().config.blob_buffer_bytes_max() {
            self.flusher.flush_due()?;
        }
        Ok(self.flusher.is_due(last))
    }

    /// Reads blobs that the rows of an open view refer to. Blobs that were written together are read
    /// together. One that is bad is fetched from a peer, which blocks.
    pub fn read(&self, mut wanted: &mut [BlobRead<'_>]) -> Result<(), StoreError> {
        wanted.sort_unstable_by_key(|wanted| wanted.id);
        while let Some(id) = wanted.first().map(|wanted| wanted.id) {
            let missing = || StoreError::damaged(self.catalog.path(), format!("{id:?} is missing"));
            let done = match self.catalog.locate(id).ok_or_else(missing)? {
                Location::Buffered(bytes) => {
                    *wanted[0].value = bytes;
                    1
                }
                Location::InFile(file) => {
                    let count = wanted.partition_point(|wanted| wanted.id.index <= file.last());
                    let wanted = &mut wanted[..count];
                    if self.open_files.keep_open(&file).and_then(|()| file.read(wanted)).is_err() {
                        Repair { catalog: &self.catalog }.read(&file, wanted)?;
                    }
                    count
                }
            };
            wanted = &mut wanted[done..];
        }
        Ok(())
    }

    /// Flushes the blobs of sealed segments, and the others too if they take too much memory.
    pub fn flush_due(&self) -> Result<(), StoreError> {
        self.flusher.flush_due()
    }

    /// Makes every blob so far durable, and the list that names it. Rows must not become durable
    /// before this has returned: a crash would leave keys whose values are gone.
    pub fn prepare_snapshot(&self) -> Result<(), StoreError> {
        self.replaced_bytes.store(0, Relaxed);
        self.flusher.flush_all()?;
        self.catalog.save_list()
    }

    /// Repairs damaged files, and collects garbage until no rewrite is worth its cost. Only one thread may call this.
    pub fn collect_garbage(&self, tombstones: &impl BlobTombstones) -> Result<(), StoreError> {
        Collector { catalog: &self.catalog, horizon: &self.horizon, tombstones }.run()
    }

    /// Runs `task` on the present list. None of its files is deleted before `task` returns.
    pub fn with_list<T>(&self, task: impl FnOnce(&BlobList) -> T) -> T {
        self.catalog.with_list(task)
    }

    /// Answers another member. The rows must have been written up to `applied`.
    pub fn answer(
        &self,
        request: &ValueRequest,
        applied: Index,
        tombstones: &impl BlobTombstones,
    ) -> Result<ValueReply, StoreError> {
        Donor { catalog: &self.catalog, tombstones, applied }.answer(request)
    }

    /// If `name` is a part of a blob file, notes that it could not be read, and returns true.
    pub fn note_damaged(&self, name: &str) -> bool {
        let number = list::number_of(Path::new(name));
        let path = self.catalog.path().join(name);
        number.inspect(|number| self.catalog.damage().note_damaged(*number, &path)).is_some()
    }

    /// Whether [`Self::collect_garbage`] has a repair to try.
    pub fn is_repair_due(&self) -> bool {
        self.catalog.damage().is_repair_due()
    }

    #[cfg(test)]
    pub(super) fn make_repair_due(&self) {
        self.catalog.damage().retry_now();
    }

    /// Whether some damage has been found that no finished repair has tried to mend.
    pub fn has_untried_damage(&self) -> bool {
        self.catalog.damage().has_untried_files()
    }

    pub fn damage_report(&self) -> DamageReport {
        self.catalog.damage().report()
    }

    /// The file `DAMAGE` for a copy of the files of `list`, if they hold any lost value. It is an
    /// error if one of them is damaged, because its copy would fail its checksum.
    pub fn damage_of_copy(&self, list: &BlobList) -> Result<Option<Vec<u8>>, StoreError> {
        let mut known = self.catalog.damage().known();
        if let Some(record) = list.records.iter().find(|it| known.files.contains(&it.number)) {
            let path = self.catalog.path().join(list::file_name(record.number, list::VALUES));
            return Err(StoreError::Unrepaired { path });
        }
        known.files.clear();
        known.missing.retain(|_, (_, fate)| *fate == Fate::Lost);
        Ok((!known.is_empty()).then(|| known.encode()))
    }

    /// Whether `name` is one of the two files of a blob file that has not been collected.
    pub fn has_file(&self, name: &str) -> bool {
        let number = super::list::number_of(Path::new(name));
        self.catalog.files().iter().any(|file| Some(file.record().number) == number)
    }

    /// The file that holds a flushed blob, as a read finds it.
    #[cfg(test)]
    pub(super) fn file_of(&self, id: tidemark_kv::ValueId) -> Arc<super::file::BlobFile> {
        let Some(Location::InFile(file)) = self.catalog.locate(id) else {
            panic!("{id:?} is in no file")
        };
        file
    }

    pub fn horizon(&self) -> &Horizon {
        &self.horizon
    }

    pub fn context(&self) -> &BlobContext {
        self.catalog.context()
    }

    /// The memory that the buffers take.
    pub fn buffered_bytes(&self) -> u64 {
        self.catalog.buffered_bytes() as u64
    }

    /// The size of the blobs that have been replaced since the last snapshot began.
    pub fn replaced_bytes(&self) -> u64 {
        self.replaced_bytes.load(Relaxed)
    }

    /// How far garbage collection has fallen behind the writes.
    pub fn collection_debt_bytes(&self) -> u64 {
        self.catalog.debt().bytes()
    }

    /// How much to slow the clients so that garbage collection keeps up, from 0 to 1.
    pub fn pressure(&self) -> f32 {
        self.catalog.debt().pressure()
    }

    /// The size of all blob files.
    pub fn disk_bytes(&self) -> u64 {
        self.catalog.files().iter().map(|file| file.record().disk_bytes()).sum()
    }

    /// Makes flushing and collection finish soon.
    pub fn close(&self) {
        self.catalog.close();
    }
}

/// The damage that is on record in the database or checkpoint in `path`, which nobody has open.
pub(crate) fn recorded_damage(path: &Path) -> DamageReport {
    KnownDamage::load(&RealDisk, path).report(0)
}
