//! The receiver's side of a state transfer: a checkpoint that arrives file by file.
//!
//! ```text
//! incoming/LISTING    the checkpoint being received
//! incoming/part       the file being received
//! incoming/files/     finished files
//! ```
//!
//! Every file in `files/` is durable and matched its entry in `LISTING`. Both steps keep that
//! true across a crash: a file is verified and synced before it is moved in, and files that a new
//! listing does not include are durably gone before it replaces the old. So a transfer resumes
//! at the file that it was in.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use crc_fast::Digest;
use rustix::fs::{Advice, fadvise};
use tidemark_disk::RealDisk;
use tidemark_kv::Progress;

use super::checkpoint::LISTING;
use super::listing::Listing;
use crate::checksum::{FileInfo, digest};
use crate::database::DatabaseFactory;
use crate::deleter::FileDeleter;
use crate::directory::StateDirectory;
use crate::durable;
use crate::error::{At, StoreError};

const FILES: &str = "files";
/// How far a transfer may run ahead of the disk. An fsync for each piece would bind it to the
/// latency of fsync, and it could then be slower than the log.
const SYNC_BYTES: u64 = 8 << 20;

/// The exclusive right to use `incoming/`.
#[derive(Debug)]
struct Claim(Arc<AtomicBool>);

impl Drop for Claim {
    fn drop(&mut self) {
        self.0.store(false, Ordering::Release);
    }
}

/// A checkpoint that is being received. Dropping it keeps the finished files for the next try.
#[derive(Debug)]
pub struct Incoming {
    path: PathBuf,
    listing: Listing,
    missing: Vec<usize>,
    claim: Arc<Claim>,
}

/// A complete checkpoint, checked and durable, for [`Store::install`](crate::Store::install).
#[derive(Debug)]
pub struct StagedCheckpoint {
    pub(crate) files: PathBuf,
    progress: Progress,
    _claim: Arc<Claim>,
}

impl StagedCheckpoint {
    /// What the checkpoint has applied.
    pub fn progress(&self) -> Progress {
        self.progress
    }
}

/// Manages `incoming/`, which holds at most one checkpoint.
pub(crate) struct CheckpointReceiver {
    directory: StateDirectory,
    deleter: Arc<FileDeleter>,
    is_claimed: Arc<AtomicBool>,
}

impl CheckpointReceiver {
    pub fn new(directory: StateDirectory, deleter: Arc<FileDeleter>) -> Self {
        Self { directory, deleter, is_claimed: Arc::default() }
    }

    /// The checkpoint of a transfer that did not finish.
    pub fn unfinished_transfer(&self) -> Option<Listing> {
        let path = self.directory.incoming().join(LISTING);
        Listing::decode(&fs::read(&path).ok()?, &path).ok()
    }

    /// Deletes what an unfinished transfer left, unless one is running.
    pub fn abandon_transfer(&self) -> Result<(), StoreError> {
        let _claim = self.claim()?;
        self.deleter.delete(&self.directory.incoming())
    }

    /// Starts to receive `listing`, keeping the files that are already here.
    pub fn receive(&self, listing: Listing) -> Result<Incoming, StoreError> {
        let claim = self.claim()?;
        let path = self.directory.incoming();
        self.deleter.delete(&self.directory.damaged())?;

        let before = self.unfinished_transfer().filter(|before| before.source == listing.source);
        if before.is_none() {
            self.deleter.delete(&path)?;
        }
        let files = path.join(FILES);
        fs::create_dir_all(&files).at(&files)?;

        let before: HashSet<_> = before.iter().flat_map(|before| &before.files).collect();
        let (mut kept, mut missing) = (HashSet::new(), Vec::new());
        for (number, file) in listing.files.iter().enumerate() {
            let path = files.join(&file.name);
            if before.contains(file) && fs::metadata(&path).is_ok_and(|had| had.len() == file.size)
            {
                kept.insert(path);
            } else {
                missing.push(number);
            }
        }
        for stale in durable::list(&RealDisk, &files)?.iter().filter(|path| !kept.contains(*path)) {
            self.deleter.delete(stale)?;
        }

        let part = path.join("part");
        durable::write(&RealDisk, &part, &listing.encode())?;
        durable::rename(&RealDisk, &part, &path.join(LISTING))?;
        durable::sync_dir(&RealDisk, self.directory.root())?;
        Ok(Incoming { path, listing, missing, claim })
    }

    /// Makes sure that the files received are a database, and the one that was promised. If they
    /// are not, they are deleted, so that the next try starts afresh.
    pub fn stage(
        &self,
        incoming: Incoming,
        factory: &DatabaseFactory,
    ) -> Result<StagedCheckpoint, StoreError> {
        let Incoming { path, listing, claim, .. } = incoming;
        let files = path.join(FILES);
        let checked = factory.progress_of(&files).and_then(|progress| {
            if progress != listing.progress {
                return Err(StoreError::damaged(&files, "it is not at the position announced"));
            }
            Ok(progress)
        });
        if checked.as_ref().is_err_and(StoreError::is_damage) {
            self.deleter.delete(&path)?;
        }
        Ok(StagedCheckpoint { files, progress: checked?, _claim: claim })
    }

    fn claim(&self) -> Result<Arc<Claim>, StoreError> {
        if self.is_claimed.swap(true, Ordering::Acquire) {
            return Err(StoreError::Busy { path: self.directory.incoming() });
        }
        Ok(Arc::new(Claim(self.is_claimed.clone())))
    }
}

impl Incoming {
    /// The files of the checkpoint.
    pub fn listing(&self) -> &Listing {
        &self.listing
    }

    /// The places in the listing of the files that were not here at the start.
    pub fn missing(&self) -> &[usize] {
        &self.missing
    }

    /// Starts on the file at this place in the listing. Finish one before starting the next.
    pub fn create(&self, number: usize) -> Result<IncomingFile, StoreError> {
        let (part, info) = (self.path.join("part"), self.listing.files[number].clone());
        let file = File::create(&part).at(&part)?;
        let (files, claim) = (self.path.join(FILES), self.claim.clone());
        Ok(IncomingFile { file, part, files, info, size: 0, digest: digest(), _claim: claim })
    }
}

/// One file of an [`Incoming`] checkpoint.
pub struct IncomingFile {
    file: File,
    part: PathBuf,
    files: PathBuf,
    info: FileInfo,
    size: u64,
    digest: Digest,
    _claim: Arc<Claim>,
}

impl IncomingFile {
    /// Appends a piece and starts its writeback, without waiting for that. So dirty pages never pile
    /// up in front of an fsync of the log, and a large transfer evicts nothing from the page cache.
    pub fn write(&mut self, piece: &[u8]) -> Result<(), StoreError> {
        self.file.write_all(piece).at(&self.part)?;
        if (self.size + piece.len() as u64) / SYNC_BYTES > self.size / SYNC_BYTES {
            self.file.sync_data().at(&self.part)?;
        }
        // This starts to write the pages that are dirty, and drops the rest. It is only advice.
        let _ = fadvise(&self.file, self.size.saturating_sub(SYNC_BYTES), None, Advice::DontNeed);
        self.digest.update(piece);
        self.size += piece.len() as u64;
        Ok(())
    }

    /// Checks the file against the listing and keeps it.
    pub fn finish(self) -> Result<(), StoreError> {
        let path = self.files.join(&self.info.name);
        self.info.verify(&path, self.size, &self.digest)?;
        self.file.sync_all().at(&self.part)?;
        let _ = fadvise(&self.file, 0, None, Advice::DontNeed);
        durable::rename(&RealDisk, &self.part, &path)
    }
}
