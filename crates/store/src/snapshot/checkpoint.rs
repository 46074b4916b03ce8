//! The sender's side of a state transfer: hard links to the files of one flush.
//!
//! A checkpoint costs no space until compaction replaces the files that it links to. It outlives
//! a restart, so that a transfer can go on, and its `LISTING` is written last: a directory
//! without a good one is rubbish.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use rust_rocksdb::DB;
use tidemark_kv::Progress;

use crate::checksum::crc32c;
use crate::database::{check_files, flushed_progress};
use crate::directory::{self, list};
use crate::error::At;
use crate::snapshot::listing::LiveFiles;
use crate::{CheckedFile, FileInfo, Listing, Store, StoreError, blobs};

pub(crate) const LISTING: &str = Checkpoint::LISTING;

/// A copy of the state that no longer changes.
#[derive(Debug)]
pub struct Checkpoint {
    /// The store spares the directory for as long as this lives.
    path: Arc<Path>,
    listing: Listing,
}

impl Checkpoint {
    /// The name of the file that holds the encoded [`Listing`].
    pub const LISTING: &str = "LISTING";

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
        CheckedFile::open(&self.path, file)
    }

    /// Notes that it is in use, which puts off its expiry.
    pub fn touch(&self) -> Result<(), StoreError> {
        let path = self.path.join(LISTING);
        let file = File::options().write(true).open(&path);
        file.and_then(|file| file.set_modified(SystemTime::now())).at(&path)
    }
}

impl Store {
    /// Flushes, and links the files of the result. Blocks for as long as the flush takes.
    pub fn checkpoint(&self) -> Result<Checkpoint, StoreError> {
        let database = self.database();
        database.flush(true)?;
        let mut in_use = self.outgoing.lock();
        let id = fastrand::u64(1..);
        let path = self.checkpoint_path(id);
        self.directory.ensure()?;
        fs::create_dir(&path).at(&path)?;

        let files = LiveFiles::pinned(&database, |live| {
            let mut files = live.data;
            for file in &files {
                let original = database.path.join(&file.name);
                fs::hard_link(&original, path.join(&file.name)).at(&original)?;
            }
            let current = format!("{}\n", live.manifest_name).into_bytes();
            for (name, bytes) in [
                (live.manifest_name, live.manifest),
                ("CURRENT".into(), current),
                (blobs::LIST_FILE.into(), live.values),
            ] {
                directory::write(&path.join(&name), &bytes)?;
                files.push(FileInfo { name, size: bytes.len() as u64, crc: crc32c(&bytes) });
            }
            Ok(files)
        })?;
        // Applying went on meanwhile, so only the files themselves know their position.
        let progress = self
            .progress_of(&path)
            .map_err(|error| if error.is_damage() { database.fail(error) } else { error })?;
        let listing = Listing { id, source: database.source, progress, files };
        directory::sync(&path)?;
        directory::write(&path.join(LISTING), &listing.encode())?;
        directory::sync(&path)?;
        directory::sync(&self.directory.outgoing())?;
        let path = Arc::from(path);
        in_use.push(Arc::downgrade(&path));
        Ok(Checkpoint { path, listing })
    }

    /// A checkpoint made earlier, if it is still there and the state has not been replaced since.
    pub fn find_checkpoint(&self, id: u64) -> Option<Checkpoint> {
        let mut in_use = self.outgoing.lock();
        let checkpoint = Checkpoint::load(&self.checkpoint_path(id)).ok()?;
        in_use.push(Arc::downgrade(&checkpoint.path));
        (checkpoint.listing.source == self.database().source).then_some(checkpoint)
    }

    /// Lets go of a checkpoint's files.
    pub fn release_checkpoint(&self, checkpoint: &Checkpoint) -> Result<(), StoreError> {
        self.throw_away(&checkpoint.path)
    }

    /// Releases the checkpoints that nobody has touched for `idle_max`, and the least recently
    /// touched beyond `count_max`, but none that is in use. Returns how many are left.
    pub fn expire_checkpoints(
        &self,
        idle_max: Duration,
        count_max: usize,
    ) -> Result<usize, StoreError> {
        let mut outgoing = self.outgoing.lock();
        outgoing.retain(|path| path.strong_count() > 0);
        let in_use: Vec<_> = outgoing.iter().filter_map(Weak::upgrade).collect();
        let idle = |path: &Path| {
            let touched = fs::metadata(path.join(LISTING)).and_then(|file| file.modified());
            // A clock that was set back must not keep a checkpoint for ever.
            touched
                .map_or(Duration::MAX, |at| at.elapsed().unwrap_or_else(|ahead| ahead.duration()))
        };
        let (busy, paths): (Vec<_>, Vec<_>) = list(&self.directory.outgoing())?
            .into_iter()
            .partition(|path| in_use.iter().any(|it| **it == **path));
        let count_max = count_max.saturating_sub(busy.len());
        let mut checkpoints: Vec<_> = paths.into_iter().map(|path| (idle(&path), path)).collect();
        checkpoints.sort();
        let kept = checkpoints.partition_point(|(idle, _)| *idle < idle_max).min(count_max);
        checkpoints[kept..].iter().try_for_each(|(_, path)| self.throw_away(path))?;
        Ok(busy.len() + kept)
    }

    /// The progress of a database that nobody has open. It changes nothing there.
    pub(crate) fn progress_of(&self, path: &Path) -> Result<Progress, StoreError> {
        let options = self.config.read_options(&self.cache);
        let db = DB::open_for_read_only(&options, path, false).at(path)?;
        check_files(&db, path)?;
        let progress = flushed_progress(&db, path)?;
        blobs::BlobList::load(path, progress.position.index)?;
        Ok(progress)
    }

    fn checkpoint_path(&self, id: u64) -> PathBuf {
        self.directory.outgoing().join(format!("{id:016x}"))
    }
}
