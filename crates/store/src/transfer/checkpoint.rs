//! The donor's side of a transfer's last steps: hard links to the tables of one snapshot.
//!
//! A checkpoint takes no space until compaction replaces the tables that it links to. It also keeps the
//! collector from dropping the values that its rows refer to, until the receiver has them. Both last
//! for minutes, so a checkpoint does not outlive a restart.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_disk::RealDisk;
use tidemark_kv::Progress;
use tidemark_log::{Index, Position};
use tidemark_scheduler::Scheduler;

use super::changes::{RowDonor, RowReply, RowRequest};
use super::listing::Listing;
use super::raw::{self, Source};
use crate::blobs::BlobStore;
use crate::config::StoreConfig;
use crate::database::{Database, DatabaseFactory, open_rows_to_scan};
use crate::error::StoreError;
use crate::files::checksum::{CheckedFile, FileInfo};
use crate::files::deleter::FileDeleter;
use crate::files::directory::StateDirectory;
use crate::files::durable;
use crate::rows::rocks::{link_snapshot, snapshot_progress};

/// How many checkpoints a donor keeps at a time. A further one replaces the least recently used.
const CHECKPOINTS_MAX: usize = 8;
/// A running transfer uses its checkpoint more often than this.
const IDLE_MAX: Duration = Duration::from_mins(1);
/// Its rows are read in order, so they need few of the node's file descriptors: a table of each level for each
/// request that is under way. It takes an eighth of the state's, within these bounds.
const OPEN_FILES: (usize, usize) = (32, 256);

struct Checkpoint {
    listing: Listing,
    whole: Option<Whole>,
    /// The source of each listed file, if these are the node's [raw files](raw). It is empty otherwise.
    sources: Vec<Source>,
    /// The links to the files before this place in the listing have been dropped.
    kept_from: usize,
    used_at: Instant,
    /// The most that has been free while it existed and space was short.
    free_bytes_max: u64,
}

/// What a checkpoint has until the first piece of a file is asked for.
struct Whole {
    rows: Arc<RowDonor>,
    _pin: Pin,
}

/// Keeps the values that are live at an index from being collected.
struct Pin(Arc<BlobStore>, Index);

impl Pin {
    fn new(blobs: &Arc<BlobStore>) -> Self {
        Self(blobs.clone(), blobs.horizon().pin_snapshot())
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        self.0.horizon().unpin(self.1);
    }
}

/// The checkpoints in `outgoing/`, by the names that their receivers gave them.
pub(crate) struct Checkpoints {
    directory: StateDirectory,
    deleter: Arc<FileDeleter>,
    all: Mutex<HashMap<u64, Checkpoint>>,
    /// Is held while one is being made, since a repeated request must not make it twice.
    making: Mutex<()>,
}

impl Checkpoints {
    /// Deletes those that the last process left.
    pub fn new(directory: StateDirectory, deleter: Arc<FileDeleter>) -> Result<Self, StoreError> {
        for path in durable::list(&RealDisk, &directory.outgoing())? {
            deleter.delete(&path)?;
        }
        Ok(Self { directory, deleter, all: Mutex::default(), making: Mutex::default() })
    }

    /// Takes a snapshot of `database` and links its tables, unless that checkpoint exists already.
    pub fn create(
        &self,
        id: u64,
        database: &Database,
        factory: &DatabaseFactory,
    ) -> Result<Listing, StoreError> {
        let _making = self.making.lock();
        if let Some(made) = self.all.lock().get(&id) {
            return Ok(made.listing.clone());
        }
        let pin = Pin::new(&database.blobs);
        database.rocks.flush_and_wait()?;
        self.directory.ensure()?;
        let path = self.path(id);
        // Applying goes on meanwhile, so only the files themselves know their position.
        let made = link_snapshot(database.path(), &path).and_then(|files| {
            let config = &factory.context.config;
            let open_files_max = (config.open_files_max / 8).clamp(OPEN_FILES.0, OPEN_FILES.1);
            let rows = open_rows_to_scan(&path, &StoreConfig { open_files_max, ..config.clone() })?;
            Ok((files, snapshot_progress(&rows, &path)?, Arc::new(RowDonor::new(rows, config))))
        });
        let (files, progress, rows) = made.map_err(|error| {
            drop(self.deleter.delete(&path));
            database.fail_if_damage(error)
        })?;

        let listing = Listing {
            id,
            source: database.source,
            cluster_version: database.cluster_version(),
            progress,
            files,
        };
        self.insert(listing, Some(Whole { rows, _pin: pin }), Vec::new())
    }

    /// Links and lists the node's [raw files](raw), unless that checkpoint exists already.
    pub fn create_raw(
        &self,
        id: u64,
        database: &Database,
        factory: &DatabaseFactory,
    ) -> Result<Listing, StoreError> {
        let _making = self.making.lock();
        if let Some(made) = self.all.lock().get(&id) {
            return Ok(made.listing.clone());
        }
        let _until_the_blobs_are_linked = Pin::new(&database.blobs);
        // A database that has failed takes no snapshot. Its later entries are in the log.
        let _ = database.rocks.flush_and_wait();
        self.directory.ensure()?;
        let listed = raw::list(database, &factory.context, &self.path(id));
        let (files, index) = listed.inspect_err(|_| drop(self.deleter.delete(&self.path(id))))?;
        let (files, sources) = files.into_iter().unzip();
        let progress = Progress { position: Position { index, ..Position::default() }, hash: 0 };
        self.insert(
            Listing {
                id,
                source: database.source,
                cluster_version: database.cluster_version(),
                progress,
                files,
            },
            None,
            sources,
        )
    }

    /// Reads a piece of the file at this `place`, if the checkpoint has raw files.
    pub fn read_raw(&self, id: u64, place: u64, offset: u64) -> Option<Result<Bytes, StoreError>> {
        self.note_used(id);
        let (size, place) = (self.file(id, place)?.size, usize::try_from(place).ok()?);
        let source = self.all.lock().get(&id)?.sources.get(place)?.clone();
        Some(source.read(size, offset))
    }

    fn insert(
        &self,
        listing: Listing,
        whole: Option<Whole>,
        sources: Vec<Source>,
    ) -> Result<Listing, StoreError> {
        let (id, used_at) = (listing.id, Instant::now());
        let made = Checkpoint {
            listing: listing.clone(),
            whole,
            sources,
            kept_from: 0,
            used_at,
            free_bytes_max: 0,
        };
        let mut all = self.all.lock();
        all.insert(id, made);
        let oldest = all.iter().min_by_key(|(_, it)| it.used_at).map(|(id, _)| *id);
        let surplus = oldest.filter(|_| all.len() > CHECKPOINTS_MAX);
        drop(all);
        surplus.map(|id| self.release(id)).transpose()?;
        Ok(listing)
    }

    /// Answers a request for rows, unless that checkpoint is gone, or has begun to give its files.
    pub fn read_rows(
        &self,
        request: &RowRequest,
        scheduler: &Scheduler,
    ) -> Option<Result<RowReply, StoreError>> {
        self.note_used(request.checkpoint);
        let rows = self.all.lock().get(&request.checkpoint)?.whole.as_ref()?.rows.clone();
        Some(rows.answer(request, scheduler))
    }

    /// The file of a checkpoint that `error` speaks of.
    pub fn file_named_in(&self, id: u64, error: &StoreError) -> Option<FileInfo> {
        let (all, message) = (self.all.lock(), error.to_string());
        let mut files = all.get(&id)?.listing.files.iter();
        files.find(|file| message.contains(&format!("/{}", file.name))).cloned()
    }

    /// Postpones the expiry of a checkpoint, if it exists.
    pub fn note_used(&self, id: u64) {
        if let Some(checkpoint) = self.all.lock().get_mut(&id) {
            checkpoint.used_at = Instant::now();
        }
    }

    /// The file at this place in a checkpoint's listing.
    pub fn file(&self, id: u64, place: u64) -> Option<FileInfo> {
        self.all.lock().get(&id)?.listing.files.get(usize::try_from(place).ok()?).cloned()
    }

    pub fn has(&self, id: u64) -> bool {
        self.all.lock().contains_key(&id)
    }

    /// Whether a checkpoint is of the database with this `source`.
    pub fn is_of(&self, id: u64, source: u64) -> bool {
        self.all.lock().get(&id).is_some_and(|checkpoint| checkpoint.listing.source == source)
    }

    /// Reads a piece of `file`, which is at this `place` in the listing. The receiver now has the values
    /// and the earlier files, so the checkpoint lets go of those.
    pub fn read(
        &self,
        (id, place): (u64, usize),
        file: &FileInfo,
        offset: u64,
    ) -> Result<Bytes, StoreError> {
        let (path, mut passed, mut whole) = (self.path(id), Vec::new(), None);
        if let Some(checkpoint) = self.all.lock().get_mut(&id) {
            checkpoint.used_at = Instant::now();
            whole = checkpoint.whole.take();
            passed =
                checkpoint.listing.files.get(checkpoint.kept_from..place).unwrap_or(&[]).to_vec();
            checkpoint.kept_from = checkpoint.kept_from.max(place);
        }
        drop(whole);
        passed.iter().try_for_each(|file| self.deleter.unlink(&path.join(&file.name)))?;
        let file = CheckedFile::open(Arc::new(RealDisk), &path, file)?;
        Ok(file.starting_at(offset).next_piece()?.map(Bytes::copy_from_slice).unwrap_or_default())
    }

    pub fn release(&self, id: u64) -> Result<(), StoreError> {
        let released = self.all.lock().remove(&id);
        released.map_or(Ok(()), |_| self.deleter.delete(&self.path(id)))
    }

    /// Releases the checkpoints that are not in use. While space is short, `free_bytes` says how much is
    /// left, and a checkpoint is also given up once a quarter of that has gone during its life.
    ///
    /// A donor that kept what it has replaced until its transfer ended could fill its disk, and the
    /// receiver would then turn to the next donor and fill that one too. If it gave up as soon as space
    /// was short, a cluster of nearly full disks could never replace a node.
    pub fn expire(&self, now: Instant, free_bytes: Option<u64>) -> Result<(), StoreError> {
        let mut expired = Vec::new();
        for (id, checkpoint) in &mut *self.all.lock() {
            checkpoint.free_bytes_max = checkpoint.free_bytes_max.max(free_bytes.unwrap_or(0));
            if free_bytes.is_some_and(|free| free < checkpoint.free_bytes_max / 4 * 3) {
                tracing::warn!("giving up a checkpoint that is being sent, to free its old files");
                expired.push(*id);
            } else if now - checkpoint.used_at > IDLE_MAX {
                expired.push(*id);
            }
        }
        expired.into_iter().try_for_each(|id| self.release(id))
    }

    pub fn path(&self, id: u64) -> PathBuf {
        self.directory.outgoing().join(format!("{id:016x}"))
    }
}
