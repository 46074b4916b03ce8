//! The sender's side of a state transfer: hard links to the files of one snapshot.
//!
//! A checkpoint takes no space until compaction replaces the files that it links to. It outlives a
//! restart, so that a transfer can resume. Its `LISTING` is written last, so a directory without a
//! valid one is an unfinished checkpoint, and expires at once.
//!
//! Over hours, the state may replace most of its files. So each link is dropped once its file has
//! been sent, and a disk that is short of space gives up a checkpoint that costs it much.

use std::collections::HashMap;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use tidemark_disk::RealDisk;

use super::listing::{Listing, is_linked_from_state};
use crate::blobs::{DAMAGE_FILE, DamageReport, LIST_FILE, recorded_damage};
use crate::checksum::{CheckedFile, FileInfo, crc32c};
use crate::config::StoreConfig;
use crate::database::{Database, DatabaseFactory};
use crate::deleter::FileDeleter;
use crate::directory::StateDirectory;
use crate::durable;
use crate::error::{At, StoreError, is_bad_data};
use crate::rocks::options::block_cache;

pub(super) const LISTING: &str = Checkpoint::LISTING;

/// A copy of the state that no longer changes.
#[derive(Debug)]
pub struct Checkpoint {
    /// The directory does not expire while this reference exists.
    path: Arc<Path>,
    listing: Listing,
}

impl Checkpoint {
    /// The name of the file that holds the encoded [`Listing`].
    pub const LISTING: &str = "LISTING";

    /// What to tell the reader of a checkpoint that [was released](Self::is_released) under it.
    pub const GIVEN_UP: &str = "its disk is short of space, so it gave up the snapshot being sent";

    /// What to tell the reader of a checkpoint in which a file has turned out to be damaged.
    pub const MET_DAMAGE: &str = "it has met a damaged file, which it repairs before the next try";

    /// Opens a checkpoint's directory, or a copy of one. Its files are checked as they are read.
    pub fn load(path: &Path) -> Result<Self, StoreError> {
        let file = path.join(LISTING);
        let listing = Listing::decode(&fs::read(&file).at(&file)?, &file)?;
        Ok(Self { path: path.into(), listing })
    }

    /// Its position and its files.
    pub fn listing(&self) -> &Listing {
        &self.listing
    }

    /// Starts reading one of its files.
    pub fn open(&self, file: &FileInfo) -> Result<CheckedFile, StoreError> {
        CheckedFile::open(Arc::new(RealDisk), &self.path, file)
    }

    /// Checks that its files open as the database that it lists, as a restore will. It changes
    /// nothing. Files that each match their checksum need not belong together.
    pub fn check_opens(&self) -> Result<(), StoreError> {
        let config = StoreConfig::small();
        self.listing.check_database(&self.path, &config, &block_cache(&config))
    }

    /// The values in it that were lost when it was made.
    pub fn damage(&self) -> DamageReport {
        let is_listed = self.listing.files.iter().any(|file| file.name == DAMAGE_FILE);
        if is_listed { recorded_damage(&self.path) } else { DamageReport::default() }
    }

    /// Whether its directory is gone.
    pub fn is_released(&self) -> bool {
        !self.path.exists()
    }

    /// Notes that it is in use, which postpones its expiry.
    pub fn touch(&self) -> Result<(), StoreError> {
        let path = self.path.join(LISTING);
        let file = File::options().write(true).open(&path);
        file.and_then(|file| file.set_modified(SystemTime::now())).at(&path)
    }
}

/// The checkpoints in `outgoing/`.
pub(crate) struct Checkpoints {
    directory: StateDirectory,
    deleter: Arc<FileDeleter>,
    /// The checkpoints that are in use. This is locked while one is being made, so that it is not
    /// taken for an unfinished one and deleted.
    in_use: Mutex<Vec<Weak<Path>>>,
}

impl Checkpoints {
    pub fn new(directory: StateDirectory, deleter: Arc<FileDeleter>) -> Self {
        Self { directory, deleter, in_use: Mutex::default() }
    }

    /// Takes a snapshot of `database`, and links its files.
    pub fn create(
        &self,
        database: &Database,
        factory: &DatabaseFactory,
    ) -> Result<Checkpoint, StoreError> {
        database.rocks.flush_and_wait()?;
        let mut in_use = self.in_use.lock();
        let id = fastrand::u64(1..);
        let path = self.checkpoint_path(id);
        self.directory.ensure()?;
        fs::create_dir(&path).at(&path)?;

        let files = database.with_snapshot_files(|live, blob_list| {
            let damage = database.blobs.damage_of_copy(blob_list)?;
            let mut files = live.data;
            for file in &files {
                link(database, file, &path)?;
            }
            let current = format!("{}\n", live.manifest_name).into_bytes();
            for (name, bytes) in [
                (live.manifest_name, live.manifest),
                ("CURRENT".into(), current),
                (LIST_FILE.into(), live.blob_list),
            ]
            .into_iter()
            .chain(damage.map(|bytes| (DAMAGE_FILE.into(), bytes)))
            {
                durable::write(&RealDisk, &path.join(&name), &bytes)?;
                files.push(FileInfo { name, size: bytes.len() as u64, crc: crc32c(&bytes) });
            }
            Ok(files)
        });
        let files = files.inspect_err(|_| drop(self.deleter.delete(&path)))?;
        // Applying went on meanwhile, so only the files themselves know their position.
        let progress =
            factory.progress_of(&path).map_err(|error| database.fail_if_damage(error))?;
        let listing = Listing { id, source: database.source, progress, files };
        durable::sync_dir(&RealDisk, &path)?;
        durable::write(&RealDisk, &path.join(LISTING), &listing.encode())?;
        durable::sync_dir(&RealDisk, &path)?;
        durable::sync_dir(&RealDisk, &self.directory.outgoing())?;
        let path = Arc::from(path);
        in_use.push(Arc::downgrade(&path));
        Ok(Checkpoint { path, listing })
    }

    /// Finds a checkpoint that was made earlier, of the same `database`.
    pub fn find(&self, id: u64, database: &Database) -> Option<Checkpoint> {
        let mut in_use = self.in_use.lock();
        let checkpoint = Checkpoint::load(&self.checkpoint_path(id)).ok()?;
        in_use.push(Arc::downgrade(&checkpoint.path));
        (checkpoint.listing.source == database.source).then_some(checkpoint)
    }

    pub fn release(&self, checkpoint: &Checkpoint) -> Result<(), StoreError> {
        self.deleter.delete(&checkpoint.path)
    }

    /// Drops the links to the files at these places in the listing. They cannot be read afterwards.
    pub fn release_files(
        &self,
        checkpoint: &Checkpoint,
        numbers: &[usize],
    ) -> Result<(), StoreError> {
        for number in numbers {
            let path = checkpoint.path.join(&checkpoint.listing.files[*number].name);
            if pinned_bytes(&path) > 0 {
                self.deleter.delete(&path)?;
            } else {
                // This frees no blocks, so it is cheap. A link that stays goes with the directory.
                let _ = fs::remove_file(&path);
            }
        }
        Ok(())
    }

    /// Releases every checkpoint, even one in use, if the space that only they hold `is_too_much`.
    ///
    /// A donor that kept each replaced file until its transfer ended would fill its disk, and the
    /// receiver would then turn to the next donor and fill that one too.
    pub fn give_up_if(&self, is_too_much: impl Fn(u64) -> bool) -> Result<(), StoreError> {
        let _none_is_being_made = self.in_use.lock();
        let checkpoints = durable::list(&RealDisk, &self.directory.outgoing())?;
        let files =
            checkpoints.iter().flat_map(|path| durable::list(&RealDisk, path).unwrap_or_default());
        // Two checkpoints may hold the same file, so the links that are theirs are counted.
        let (mut links, mut bytes) = (HashMap::new(), 0);
        for file in files.filter(|path| is_linked_from_state(path)).flat_map(fs::metadata) {
            let seen: &mut u64 = links.entry(file.ino()).or_default();
            *seen += 1;
            bytes += if *seen == file.nlink() { file.len() } else { 0 };
        }
        if bytes > 0 && is_too_much(bytes) {
            tracing::warn!(bytes, "giving up the snapshots being sent, to free their old files");
            checkpoints.iter().try_for_each(|path| self.deleter.delete(path))?;
        }
        Ok(())
    }

    /// Releases the checkpoints that nobody has touched for `idle_max`, and the least recently
    /// touched beyond `count_max`, but none that is in use. Returns how many are left.
    pub fn expire(&self, idle_max: Duration, count_max: usize) -> Result<usize, StoreError> {
        let mut outgoing = self.in_use.lock();
        outgoing.retain(|path| path.strong_count() > 0);
        let in_use: Vec<_> = outgoing.iter().filter_map(Weak::upgrade).collect();
        let idle = |path: &Path| {
            let touched = fs::metadata(path.join(LISTING)).and_then(|file| file.modified());
            // A clock that was set back must not keep a checkpoint for ever.
            touched
                .map_or(Duration::MAX, |at| at.elapsed().unwrap_or_else(|ahead| ahead.duration()))
        };
        let (busy, paths): (Vec<_>, Vec<_>) = durable::list(&RealDisk, &self.directory.outgoing())?
            .into_iter()
            .partition(|path| in_use.iter().any(|it| **it == **path));
        let count_max = count_max.saturating_sub(busy.len());
        let mut checkpoints: Vec<_> = paths.into_iter().map(|path| (idle(&path), path)).collect();
        checkpoints.sort();
        let kept = checkpoints.partition_point(|(idle, _)| *idle < idle_max).min(count_max);
        checkpoints[kept..].iter().try_for_each(|(_, path)| self.deleter.delete(path))?;
        Ok(busy.len() + kept)
    }

    fn checkpoint_path(&self, id: u64) -> PathBuf {
        self.directory.outgoing().join(format!("{id:016x}"))
    }
}

/// Links a file of `database` into `checkpoint`. A blob file that is missing or short is noted as
/// damaged, and does not fail the database.
fn link(database: &Database, file: &FileInfo, checkpoint: &Path) -> Result<(), StoreError> {
    let original = database.path().join(&file.name);
    let is_incomplete =
        fs::metadata(&original).map_or_else(|error| is_bad_data(&error), |it| it.len() < file.size);
    if is_incomplete && database.blobs.note_damaged(&file.name) {
        return Err(StoreError::Unrepaired { path: original });
    }
    fs::hard_link(&original, checkpoint.join(&file.name)).at(&original)
}

/// The space that removing this link would free.
fn pinned_bytes(path: &Path) -> u64 {
    fs::metadata(path).ok().filter(|file| file.nlink() == 1).map_or(0, |file| file.len())
}
