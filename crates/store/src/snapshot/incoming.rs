//! The receiver's side of a state transfer: a checkpoint that arrives file by file.
//!
//! ```text
//! incoming/LISTING    the checkpoint being received
//! incoming/partial/   the file being received
//! incoming/files/     finished files
//! ```
//!
//! Every file in `files/` is durable and matched its entry in `LISTING`. Both steps keep that
//! true across a crash: a file is verified and synced before it is moved in, and files that a new
//! listing does not include are durably gone before it replaces the old. So a transfer keeps its
//! finished files. It also keeps the partial one, but trusts nothing about it: a file that was
//! resumed is read back whole before it counts as finished.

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
use crate::checksum::{CheckedFile, FileInfo, PIECE_BYTES, digest};
use crate::database::DatabaseFactory;
use crate::deleter::FileDeleter;
use crate::directory::StateDirectory;
use crate::durable;
use crate::error::{At, StoreError};

const FILES: &str = "files";
const PARTIAL: &str = "partial";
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
    partial: Option<(usize, u64)>,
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

        let before = before.iter().flat_map(Listing::fingerprints);
        let before: HashSet<_> = before.map(|(_, fingerprint)| fingerprint).collect();
        let (mut kept, mut missing, mut unchanged) = (HashSet::new(), Vec::new(), Vec::new());
        for (number, (file, fingerprint)) in listing.fingerprints().enumerate() {
            let path = files.join(&file.name);
            if !before.contains(&fingerprint) {
                missing.push(number);
            } else if fs::metadata(&path).is_ok_and(|had| had.len() == file.size) {
                kept.insert(path);
            } else {
                missing.push(number);
                unchanged.push(number);
            }
        }
        for stale in durable::list(&RealDisk, &files)?.iter().filter(|path| !kept.contains(*path)) {
            self.deleter.delete(stale)?;
        }

        let partial = self.find_partial(&listing, &unchanged)?;

        let part = path.join("part");
        durable::write(&RealDisk, &part, &listing.encode())?;
        durable::rename(&RealDisk, &part, &path.join(LISTING))?;
        durable::sync_dir(&RealDisk, self.directory.root())?;
        Ok(Incoming { path, listing, missing, partial, claim })
    }

    /// Finds the partial file among `candidates`, which are places in `listing`. Returns its place
    /// and the offset to resume at. Any other partial file is deleted.
    fn find_partial(
        &self,
        listing: &Listing,
        candidates: &[usize],
    ) -> Result<Option<(usize, u64)>, StoreError> {
        let directory = self.directory.incoming().join(PARTIAL);
        fs::create_dir_all(&directory).at(&directory)?;
        let mut partial = None;
        for path in durable::list(&RealDisk, &directory)? {
            match candidates.iter().find(|number| path.ends_with(&listing.files[**number].name)) {
                Some(&number) if partial.is_none() => {
                    let last_byte = listing.files[number].size.saturating_sub(1);
                    let bytes = fs::metadata(&path).at(&path)?.len().min(last_byte);
                    partial = Some((number, bytes - bytes % PIECE_BYTES as u64));
                }
                _ => self.deleter.delete(&path)?,
            }
        }
        Ok(partial)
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
        let checked = listing.check_database(&files, &factory.context.config, &factory.cache);
        if checked.as_ref().is_err_and(StoreError::is_damage) {
            self.deleter.delete(&path)?;
        }
        checked.map(|()| StagedCheckpoint { files, progress: listing.progress, _claim: claim })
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

    /// The place of the missing file that an earlier try had begun, and how much of it is here.
    pub fn partial(&self) -> Option<(usize, u64)> {
        self.partial
    }

    /// How many bytes were not here at the start.
    pub fn missing_bytes(&self) -> u64 {
        let sizes = self.missing.iter().map(|number| self.listing.files[*number].size);
        sizes.fold(0, u64::saturating_add) - self.partial.map_or(0, |(_, bytes)| bytes)
    }

    /// Starts on the file at this place in the listing. Finish one before starting the next.
    pub fn create(&self, number: usize) -> Result<IncomingFile, StoreError> {
        self.resume(number, 0)
    }

    /// Like [`Self::create`], but keeps `offset` bytes of the [partial](Self::partial) file.
    pub fn resume(&self, number: usize, offset: u64) -> Result<IncomingFile, StoreError> {
        assert!(offset == 0 || self.partial == Some((number, offset)), "only that file is begun");
        let info = self.listing.files[number].clone();
        let part = self.path.join(PARTIAL).join(&info.name);
        let file = if offset == 0 {
            File::create(&part).at(&part)?
        } else {
            let file = File::options().append(true).open(&part).at(&part)?;
            file.set_len(offset).at(&part)?;
            file
        };
        let (files, claim) = (self.path.join(FILES), self.claim.clone());
        let digest = (offset == 0).then(digest);
        Ok(IncomingFile { file, part, files, info, size: offset, digest, _claim: claim })
    }
}

/// One file of an [`Incoming`] checkpoint.
pub struct IncomingFile {
    file: File,
    part: PathBuf,
    files: PathBuf,
    info: FileInfo,
    size: u64,
    /// The checksum of what has been written, unless the file was resumed.
    digest: Option<Digest>,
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
        if let Some(digest) = &mut self.digest {
            digest.update(piece);
        }
        self.size += piece.len() as u64;
        Ok(())
    }

    /// Checks the file against the listing and keeps it. One that fails is never resumed.
    pub fn finish(self) -> Result<(), StoreError> {
        let path = self.files.join(&self.info.name);
        self.verify().and_then(|()| self.file.sync_all().at(&self.part)).inspect_err(|_| {
            let _ = fs::remove_file(&self.part);
        })?;
        let _ = fadvise(&self.file, 0, None, Advice::DontNeed);
        durable::rename(&RealDisk, &self.part, &path)
    }

    /// A power cut or a failed write may have left anything in the part that was not synced, so a
    /// resumed file is read back from the disk.
    fn verify(&self) -> Result<(), StoreError> {
        if let Some(digest) = &self.digest {
            return self.info.verify(&self.part, self.size, digest);
        }
        self.file.sync_data().at(&self.part)?;
        let directory = self.part.parent().expect("a partial file is in a directory");
        let mut file = CheckedFile::open(Arc::new(RealDisk), directory, &self.info)?;
        while file.next_piece()?.is_some() {}
        Ok(())
    }
}
