//! The blobs of one database, as the rest of the crate sees them.

use std::collections::HashSet;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use tidemark_disk::{OnMiss, OpenMode, RealDisk};
use tidemark_kv::ValueId;
use tidemark_log::Index;

use super::buffer::BlobBuffer;
use super::catalog::{BlobCatalog, Location};
use super::collect::{Collector, Run};
use super::context::BlobContext;
use super::damage::{DAMAGE_FILE, DamageReport, Fate, KnownDamage};
use super::donor::{Donor, LISTED_FILES_MAX};
use super::file::{BlobFile, BlobRead, CheckInRow, OpenFiles};
use super::flush::BlobFlusher;
use super::horizon::Horizon;
use super::list::{self, BlobList, BlobRecord, LIST_FILE};
use super::peers::{ValueReply, ValueRequest};
use super::repair::Repair;
use super::tombstones::BlobTombstones;
use crate::error::{At, StoreError};
use crate::files::checksum::FileInfo;
use crate::files::durable;
use crate::slot::SlotChecker;

/// A blob that takes longer has probably waited for the disk, and so will the request's next ones.
const CACHED_READ_TIME_MAX: Duration = Duration::from_micros(60);
const READS_AHEAD_MAX: usize = 16;

/// The blobs of one database. It starts no thread: its owner calls [`Self::flush_due`] and
/// [`Self::collect_garbage`] in the background.
pub(crate) struct BlobStore {
    catalog: Arc<BlobCatalog>,
    flusher: BlobFlusher,
    horizon: Horizon,
    open_files: OpenFiles,
    /// One request at a time reads ahead. Many fill the disk's queue anyway, and the log's fsyncs wait behind that.
    reading_ahead: Mutex<()>,
    replaced_bytes: AtomicU64,
    /// Is held by whoever removes files from the catalog.
    collecting: Mutex<Run>,
}

impl BlobStore {
    /// Opens the blob files of `list` in `path`. Any others, such as one that a crash left half
    /// written, go to the trash. One that is missing or short is damaged.
    pub fn open_listed(
        path: &Path,
        list: BlobList,
        context: Arc<BlobContext>,
    ) -> Result<Self, StoreError> {
        let incomplete = list.incomplete_files(&**context.disk(), path)?;
        Self::open_checked(path, list, incomplete, context)
    }

    /// Like [`Self::open_listed`], for a caller that has found the `incomplete` files among these
    /// and perhaps others.
    pub fn open_checked(
        path: &Path,
        mut list: BlobList,
        incomplete: Vec<(u64, StoreError)>,
        context: Arc<BlobContext>,
    ) -> Result<Self, StoreError> {
        let disk = &**context.disk();
        let listed: HashSet<_> = list.records.iter().map(|record| record.number).collect();
        for file in durable::list(disk, path)? {
            if let Some(number) = list::number_of(&file).filter(|number| !listed.contains(number)) {
                list.next_number = list.next_number.max(number.saturating_add(1));
                context.directory.throw_away(&file)?;
            }
        }
        let mut damage = KnownDamage::load(disk, path);
        damage.files.retain(|number| listed.contains(number));
        for (number, error) in incomplete.into_iter().filter(|(number, _)| listed.contains(number))
        {
            tracing::error!("{error}");
            damage.files.insert(number);
        }
        Ok(Self::new(path, list, damage, context))
    }

    /// Opens the blobs of a backup, which must not be changed.
    pub fn of_backup(path: &Path, context: Arc<BlobContext>) -> Result<Self, StoreError> {
        let disk = &**context.disk();
        Ok(Self::new(path, BlobList::read(disk, path)?, KnownDamage::load(disk, path), context))
    }

    /// Whether this value is known to have no intact copy here.
    pub fn is_recorded_as_missing(&self, id: ValueId) -> bool {
        self.catalog.damage().fate(id).is_some()
    }

    /// Reads the first files with some of these `ids` again, to name the one that could not give them, and why.
    pub fn find_fault(&self, ids: &RangeInclusive<ValueId>) -> Option<StoreError> {
        let files = self.catalog.files();
        let files = &files[files.partition_point(|file| file.last() < ids.start().index)..];
        let listed = files.iter().take_while(|file| file.first() <= ids.end().index);
        let of_slots = listed.take(LISTED_FILES_MAX).find_map(|file| file.slots().err());
        of_slots.or_else(|| files.first()?.read_whole().err())
    }

    fn new(path: &Path, list: BlobList, damage: KnownDamage, context: Arc<BlobContext>) -> Self {
        let open_files = OpenFiles::new(context.config.open_blob_files_max);
        let through = list.through;
        let catalog = Arc::new(BlobCatalog::new(path, list, damage, context));
        Self {
            flusher: BlobFlusher::new(catalog.clone()),
            catalog,
            horizon: Horizon::new(through),
            open_files,
            reading_ahead: Mutex::default(),
            replaced_bytes: 0.into(),
            collecting: Mutex::default(),
        }
    }

    /// Converts the files that an earlier version wrote, which reads all of their values. Call it first.
    pub fn upgrade(&self) -> Result<(), StoreError> {
        super::convert::convert_all(&self.catalog)
    }

    /// Takes the blobs of the next entries, and then has their rows and tombstones written. The blobs go
    /// first, because a snapshot may start as soon as the rows are there.
    ///
    /// Returns whether [`Self::flush_due`] has work to do. It blocks only if flushing has fallen so
    /// far behind that the buffers take twice their limit.
    pub fn add(
        &self,
        buffer: BlobBuffer,
        write_rows: impl FnOnce() -> Result<(), StoreError>,
    ) -> Result<bool, StoreError> {
        self.replaced_bytes.fetch_add(buffer.replaced.iter().map(|(_, len)| len).sum(), Relaxed);
        let (last, adding) = (buffer.last, self.catalog.adding.lock());
        let buffered_bytes = self.catalog.add_buffer(buffer);
        if buffered_bytes >= 2 * self.context().config.blob_buffer_bytes_max() {
            self.flusher.flush_due()?;
        }
        write_rows()?;
        MutexGuard::unlock_fair(adding);
        Ok(self.flusher.is_due(last))
    }

    /// Reads blobs that the rows of an open view refer to. Blobs that were written together are read
    /// together. One that is bad is fetched from a peer, which blocks.
    pub fn read(
        &self,
        mut wanted: &mut [BlobRead<'_>],
        check_in_row: CheckInRow<'_>,
    ) -> Result<(), StoreError> {
        wanted.sort_unstable_by_key(|wanted| wanted.id);
        let mut started = 0_usize;
        while let Some(id) = wanted.first().map(|wanted| wanted.id) {
            let began = (wanted.len() > 2 && started == 0).then(Instant::now);
            let missing = || StoreError::damaged(self.catalog.path(), format!("{id:?} is missing"));
            let done = match self.catalog.locate(id).ok_or_else(missing)? {
                Location::Buffered(blob) => {
                    // The peers are asked once it has been flushed.
                    let corrupt = || StoreError::Unrepaired { path: self.catalog.path().into() };
                    *wanted[0].value = blob.verified(self.context()).ok_or_else(corrupt)?;
                    1
                }
                Location::InFile(file) => {
                    let count = wanted.partition_point(|wanted| wanted.id.index <= file.last());
                    let wanted = &mut wanted[..count];
                    if self.open_files.keep_open(&file).and_then(|()| file.read(wanted)).is_err() {
                        tidemark_disk::may_wait().at(self.catalog.path())?;
                        Repair { catalog: &self.catalog }.read(&file, wanted, check_in_row)?;
                    }
                    self.catalog.file_reads.fetch_add(count as u64, Relaxed);
                    count
                }
            };
            wanted = &mut wanted[done..];
            started = started.saturating_sub(done);
            if began.is_some_and(|it| it.elapsed() > CACHED_READ_TIME_MAX * done as u32) {
                started = wanted.len().min(READS_AHEAD_MAX);
                self.start_reads(&wanted[..started]);
            }
        }
        Ok(())
    }

    /// Has the disk read the slots of these blobs all at once, and then the blobs. In turn, each would wait for it twice.
    pub fn start_reads(&self, wanted: &[BlobRead<'_>]) {
        let turn = tidemark_disk::on_miss().is_none().then(|| self.reading_ahead.try_lock());
        let Some(_turn) = turn.flatten() else { return };
        let in_file = |wanted: &BlobRead<'_>| match self.catalog.locate(wanted.id)? {
            Location::InFile(file) => {
                self.open_files.keep_open(&file).ok().map(|()| (file, wanted.id))
            }
            Location::Buffered(_) => None,
        };
        let mut blobs: Vec<_> = wanted.iter().filter_map(in_file).collect();
        // The others of a file may be its neighbours, which share a read.
        blobs.dedup_by(|(file, _), (earlier, _)| Arc::ptr_eq(file, earlier));
        for (file, id) in &blobs {
            tidemark_disk::without_waiting(OnMiss::StartRead, || file.start_read(*id));
        }
        for (file, id) in &blobs {
            file.start_read(*id);
        }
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

    /// Repairs damaged files, and collects garbage until no rewrite is worth its cost.
    pub fn collect_garbage(&self, tombstones: &impl BlobTombstones) -> Result<(), StoreError> {
        Collector { catalog: &self.catalog, horizon: &self.horizon, tombstones }
            .run(&mut self.collecting.lock())
    }

    /// What was replaced up to this entry may be gone.
    pub fn collected(&self) -> Index {
        self.catalog.collected()
    }

    /// The highest horizon that a repair has had to wait for.
    pub fn awaited_horizon(&self) -> Index {
        Index(self.catalog.awaited_horizon.load(Relaxed))
    }

    /// The last entry whose blobs have been added.
    pub fn buffered_through(&self) -> Index {
        self.catalog.buffered_through()
    }

    /// Runs `task` on the present list. None of its files is deleted before `task` returns.
    pub fn with_list<T>(&self, task: impl FnOnce(&BlobList) -> T) -> T {
        self.catalog.with_list(task)
    }

    /// Reads the list of files and the record of damage from the disk, and has either written again if it is damaged.
    /// Otherwise an idle node would find that at its next start, when the copy in its memory is gone.
    pub fn scrub_lists(&self) {
        let (disk, directory) = (&**self.context().disk(), self.catalog.path());
        for name in [LIST_FILE, DAMAGE_FILE] {
            let _ = disk.open(&directory.join(name), OpenMode::Read).and_then(|file| file.evict());
        }
        self.catalog.damage().scrub_file(disk, directory);
        self.with_list(|list| {
            if let Err(error) = BlobList::read(disk, directory)
                && !error.is_shortage()
                && !self.is_closed()
            {
                tracing::error!("the list of values is damaged, and is written again: {error}");
                let _ = list.save(disk, directory).inspect_err(|error| tracing::warn!("{error}"));
            }
        });
    }

    /// Gives the database in `target` every blob so far, as links, with what is known of their damage.
    pub fn link_into(&self, target: &Path) -> Result<(), StoreError> {
        let (disk, _files_stay) = (&**self.context().disk(), self.collecting.lock());
        self.flusher.flush_all()?;
        self.catalog.damage().known().save(disk, target)?;
        self.with_list(|list| {
            for file in list.files() {
                let from = self.catalog.path().join(&file.name);
                match durable::link_or_copy(disk, &from, &target.join(&file.name)) {
                    // The new database finds it missing too, and repairs it.
                    Err(error) if error.is_damage() && disk.stat(&from).is_err() => {}
                    linked => linked?,
                }
            }
            list.save(disk, target)
        })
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

    /// Checks the blobs in the file `name` that are not known to be lost. It checks nothing unless that
    /// is a `.values` file whose slots can be read.
    pub fn slot_checker(&self, name: &str) -> SlotChecker {
        let files = self.catalog.files();
        let file = files.iter().find(|file| file.values_path().ends_with(name));
        let mut slots = file.and_then(|file| file.slots().ok()).unwrap_or_default();
        slots.retain(|slot| self.catalog.damage().fate(slot.id) != Some(Fate::Lost));
        SlotChecker::new(slots)
    }

    /// If `name` is a part of a blob file, notes that it could not be read, and returns true.
    pub fn note_damaged(&self, name: &str) -> bool {
        let number = list::number_of(Path::new(name));
        let path = self.catalog.path().join(name);
        number.inspect(|number| self.catalog.damage().note_damaged(*number, &path)).is_some()
    }

    /// The last entry and the parts of the first blob file with any entries after `after` and up to `through`.
    pub fn first_file_between(
        &self,
        after: Index,
        through: Index,
    ) -> Option<(Index, [FileInfo; 2])> {
        let files = self.catalog.files();
        let file = files.get(files.partition_point(|file| file.last() <= after))?;
        (after < through && file.first() <= through).then(|| (file.last(), file.record().files()))
    }

    /// The first entry, and the size of the values, of the first file with such entries that is known to be damaged.
    pub fn first_damaged_between(&self, after: Index, through: Index) -> Option<(Index, u64)> {
        let mut records = self.records_between(after, through).into_iter();
        let damaged = records.find(|it| self.catalog.damage().is_damaged(it.number))?;
        Some((damaged.first, damaged.value_bytes))
    }

    /// Whether one of those files is known to be damaged, or a value of those entries is missing.
    pub fn has_damage_between(&self, after: Index, through: Index) -> bool {
        let ids =
            ValueId { index: after + 1, ordinal: 0 }..=ValueId { index: through, ordinal: !0 };
        // A rewrite notes its missing values before it forgets its file, so the files are looked at first.
        self.first_damaged_between(after, through).is_some()
            || (after < through && !self.catalog.damage().missing_among(ids).is_empty())
    }

    fn records_between(&self, after: Index, through: Index) -> Vec<BlobRecord> {
        let files = self.catalog.files();
        let later = files[files.partition_point(|file| file.last() <= after)..].iter();
        later.take_while(|file| file.first() <= through).map(|file| file.record()).collect()
    }

    /// Whether [`Self::collect_garbage`] has a repair to try.
    pub fn is_repair_due(&self) -> bool {
        self.catalog.damage().is_repair_due()
    }

    #[cfg(test)]
    pub(super) fn make_repair_due(&self) {
        self.catalog.damage().retry_now();
    }

    pub fn damage_report(&self) -> DamageReport {
        self.catalog.damage().report()
    }

    /// Takes `file` off the list, and deletes it. No collector may be running.
    pub(super) fn remove_file(&self, file: &BlobFile) -> Result<(), StoreError> {
        let at = self.catalog.files().partition_point(|it| it.last() < file.first());
        self.catalog.replace_files(at..at + 1, Index(0), || None);
        self.catalog.save_list()?;
        file.retire(
            self.context().directory.trash(),
            self.catalog.damage().is_damaged(file.record().number),
        );
        Ok(())
    }

    #[cfg(test)]
    pub fn drop_first_file(&self) {
        let _no_collector = self.collecting.lock();
        self.remove_file(&self.catalog.files()[0]).unwrap();
    }

    pub(super) fn catalog(&self) -> &BlobCatalog {
        &self.catalog
    }

    /// The blobs of the entries up to this index are in files.
    pub fn flushed_through(&self) -> Index {
        self.catalog.flushed_through()
    }

    /// About how large a copy of the live blobs of the entries after `index` would be, with their slots.
    pub fn live_bytes_after(&self, index: Index) -> u64 {
        let bytes = |file: &Arc<BlobFile>| {
            let record = file.record();
            let later = record.last.0.saturating_sub(index.0.max(record.first.0 - 1));
            let later_share = later as f64 / (record.last.0 - record.first.0 + 1) as f64;
            let live_share = record.live_bytes() as f64 / record.value_bytes.max(1) as f64;
            ((record.value_bytes + record.slots.size) as f64 * live_share * later_share) as u64
        };
        self.catalog.files().iter().map(bytes).sum()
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

    /// Whether its flushes have to copy values that are in sealed segments of the log.
    pub fn copies_values(&self) -> bool {
        self.flusher.is_sharing_refused()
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
        self.catalog.disk_bytes()
    }

    pub fn is_closed(&self) -> bool {
        self.catalog.is_closed()
    }

    /// Makes flushing and collection finish soon.
    pub fn close(&self) {
        self.catalog.close();
    }
}

/// The damage that is on record in the database or backup in `path`, which nobody has open.
pub(crate) fn recorded_damage(path: &Path) -> DamageReport {
    KnownDamage::load(&RealDisk, path).report(0)
}
