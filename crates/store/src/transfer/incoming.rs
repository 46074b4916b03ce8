//! The receiver's directory, in which a state arrives from donors or from a backup.
//!
//! ```text
//! incoming/values-<history>/   the mirror: the values that have been fetched
//! incoming/LISTING             the checkpoint's files, which are copied whole
//! incoming/files/              those of them that are finished
//! incoming/part                the one that is being copied
//! incoming/database/           links to all that the new database needs, made afresh by each try
//! ```
//!
//! Every file in `files/` is durable and matched its entry in `LISTING`. Both steps keep that
//! true across a crash: a file is verified and synced before it is moved in, and files that a new
//! listing does not include are durably gone before it replaces the old. So a transfer keeps its
//! finished files.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use crc_fast::Digest;
use rustix::fs::{Advice, fadvise};
use tidemark_disk::RealDisk;
use tidemark_kv::Progress;
use tidemark_kv::fork::Evidence;
use tidemark_log::Index;

use super::listing::{LISTING, Listing};
use super::setbacks::Setbacks;
use crate::database::differences::Described;
use crate::error::{At, StoreError};
use crate::files::checksum::{FileInfo, digest};
use crate::files::deleter::FileDeleter;
use crate::files::directory::StateDirectory;
use crate::files::durable;

const FILES: &str = "files";
const DATABASE: &str = "database";
const MIRROR_PREFIX: &str = "values-";
/// How far a transfer may run ahead of the disk. An fsync for each piece would bind it to the
/// latency of fsync, and it could then be slower than the log.
const SYNC_BYTES: u64 = 8 << 20;

/// The exclusive right to use `incoming/`.
#[derive(Debug)]
pub(super) struct Claim(Arc<AtomicBool>);

impl Drop for Claim {
    fn drop(&mut self) {
        self.0.store(false, Ordering::Release);
    }
}

/// The directories of one try to fetch a state.
pub(super) struct Workplace {
    pub values: PathBuf,
    pub database: PathBuf,
    pub claim: Arc<Claim>,
}

/// Listed files that are being copied. Dropping this keeps the finished ones for the next try.
#[derive(Debug)]
pub(crate) struct Incoming {
    path: PathBuf,
    listing: Listing,
    missing: Vec<usize>,
    claim: Arc<Claim>,
}

/// A complete database, checked and durable, for [`Store::install`](crate::Store::install).
#[derive(Debug)]
pub struct StagedCheckpoint {
    pub(crate) files: PathBuf,
    pub(crate) listing: Listing,
    /// The rows of the old state that it has [dropped](super::dropped).
    pub(crate) dropped: Vec<Described>,
    /// The index of the old snapshot from whose rows it was made. That is 0 for a copy of the donor's tables.
    pub(crate) updated_from: Index,
    pub(crate) evidence: Evidence,
    _claim: Arc<Claim>,
}

impl StagedCheckpoint {
    /// What shows whether it descends from the state for which it was [fetched](crate::Store::fetch).
    pub fn evidence(&self) -> &Evidence {
        &self.evidence
    }

    /// What it has applied.
    pub fn progress(&self) -> Progress {
        self.listing.progress
    }
}

/// Where a try puts its database together.
pub(crate) fn database_in(directory: &StateDirectory) -> PathBuf {
    directory.incoming().join(DATABASE)
}

/// Manages `incoming/`, which holds at most one state.
pub(crate) struct StateReceiver {
    directory: StateDirectory,
    deleter: Arc<FileDeleter>,
    is_claimed: Arc<AtomicBool>,
    pub setbacks: Setbacks,
}

impl StateReceiver {
    pub fn new(directory: StateDirectory, deleter: Arc<FileDeleter>) -> Self {
        Self { directory, deleter, is_claimed: Arc::default(), setbacks: Setbacks::default() }
    }

    pub fn deleter(&self) -> &FileDeleter {
        &self.deleter
    }

    /// Starts to copy the files of `listing`, as a fetch does.
    #[cfg(test)]
    pub fn receive(&self, listing: Listing) -> Result<Incoming, StoreError> {
        self.begin(listing, self.claim()?)
    }

    /// Deletes what an unfinished transfer left, unless one is running.
    pub fn abandon_transfer(&self) -> Result<(), StoreError> {
        if !self.directory.incoming().exists() {
            return Ok(());
        }
        let _claim = self.claim()?;
        self.setbacks.forget();
        self.deleter.delete(&self.directory.incoming())
    }

    /// The size of the finished files that earlier tries have left.
    pub(super) fn kept_bytes(&self) -> u64 {
        let files = durable::list(&RealDisk, &self.directory.incoming().join(FILES));
        files.iter().flatten().filter_map(|file| Some(fs::metadata(file).ok()?.len())).sum()
    }

    /// Begins a try to fetch a state. It goes on with what earlier tries have left, if they had the same `history`.
    ///
    /// A backup deletes no values. A damaged node may not know its cluster, and the mirror may have the last
    /// copies of its values.
    pub(super) fn begin_fetch(
        &self,
        history: u64,
        is_backup: bool,
    ) -> Result<Workplace, StoreError> {
        let (claim, path) = (self.claim()?, self.directory.incoming());
        let values = path.join(format!("{MIRROR_PREFIX}{history:016x}"));
        let database = path.join(DATABASE);
        let goes_on = is_backup || durable::exists(&RealDisk, &values)?;
        self.deleter.delete(if goes_on { &database } else { &path })?;
        fs::create_dir_all(&values).at(&values)?;
        durable::sync_dir(&RealDisk, &path)?;
        durable::sync_dir(&RealDisk, self.directory.root())?;
        Ok(Workplace { values, database, claim })
    }

    /// Deletes what that try has put together so far.
    pub(super) fn clear_database(&self, place: &Workplace) -> Result<(), StoreError> {
        self.deleter.delete(&place.database)
    }

    /// Ends that try, with the files of the database that it has put together, or with its failure.
    pub(super) fn end_fetch(
        &self,
        place: Workplace,
        outcome: Result<Listing, StoreError>,
    ) -> Result<StagedCheckpoint, StoreError> {
        if let Err(error) = &outcome {
            // The links would keep the files that the old state goes on to drop.
            self.clear_database(&place)?;
            if error.is_damage() {
                self.deleter.delete(&self.directory.incoming().join(FILES))?;
            }
        }
        let (files, (dropped, updated_from, evidence)) = (place.database, Default::default());
        Ok(StagedCheckpoint {
            files,
            listing: outcome?,
            dropped,
            updated_from,
            evidence,
            _claim: place.claim,
        })
    }

    /// Starts to copy the files of `listing`, keeping those that are already here.
    pub(super) fn begin(
        &self,
        listing: Listing,
        claim: Arc<Claim>,
    ) -> Result<Incoming, StoreError> {
        let path = self.directory.incoming();
        let (files, listing_path) = (path.join(FILES), path.join(LISTING));
        fs::create_dir_all(&files).at(&files)?;
        let before = fs::read(&listing_path).ok().and_then(|it| Listing::decode(&it, &path).ok());
        let mut kept = listing.names_shared_with(before.as_ref());
        kept.retain(|name| files.join(name).exists());
        let is_kept = |path: &Path| {
            path.file_name().and_then(|it| it.to_str()).is_some_and(|it| kept.contains(it))
        };
        for stale in durable::list(&RealDisk, &files)?.iter().filter(|path| !is_kept(path)) {
            self.deleter.delete(stale)?;
        }

        let part = path.join("part");
        self.deleter.unlink(&part)?;
        durable::write(&RealDisk, &part, &listing.encode())?;
        durable::rename(&RealDisk, &part, &listing_path)?;
        durable::sync_dir(&RealDisk, self.directory.root())?;

        let is_missing = |number: &usize| !kept.contains(&*listing.files[*number].name);
        let missing = (0..listing.files.len()).filter(is_missing).collect();
        Ok(Incoming { path, listing, missing, claim })
    }

    fn claim(&self) -> Result<Arc<Claim>, StoreError> {
        if self.is_claimed.swap(true, Ordering::Acquire) {
            return Err(StoreError::Busy { path: self.directory.incoming() });
        }
        Ok(Arc::new(Claim(self.is_claimed.clone())))
    }
}

/// The mirrors that fetches have left in this state's directory.
pub(super) fn mirrors_in(directory: &StateDirectory) -> Vec<PathBuf> {
    let mut paths = durable::list(&RealDisk, &directory.incoming()).unwrap_or_default();
    let name_of = |path: &Path| path.file_name().unwrap_or_default().to_string_lossy().into_owned();
    paths.retain(|path| name_of(path).starts_with(MIRROR_PREFIX));
    paths
}

/// The finished files that fetches have left in this state's directory, apart from the values.
pub(super) fn files_in(directory: &StateDirectory) -> Vec<PathBuf> {
    durable::list(&RealDisk, &directory.incoming().join(FILES)).unwrap_or_default()
}

impl Listing {
    /// The names of those of its files that `other` has too, with the same contents.
    pub(super) fn names_shared_with(&self, other: Option<&Self>) -> HashSet<&str> {
        let others: HashSet<_> =
            other.iter().flat_map(|it| it.fingerprints()).map(|it| it.1).collect();
        let shared = self.fingerprints().filter(|(_, fingerprint)| others.contains(fingerprint));
        shared.map(|(file, _)| &*file.name).collect()
    }
}

impl Incoming {
    /// The files to copy.
    pub fn listing(&self) -> &Listing {
        &self.listing
    }

    /// The places in the listing of the files that were not here at the start.
    pub fn missing(&self) -> &[usize] {
        &self.missing
    }

    /// How many bytes were not here at the start.
    pub fn missing_bytes(&self) -> u64 {
        let sizes = self.missing.iter().map(|number| self.listing.files[*number].size);
        sizes.fold(0, u64::saturating_add)
    }

    /// Starts on the file at this place in the listing. Finish one before starting the next.
    pub fn create(&self, number: usize) -> Result<IncomingFile, StoreError> {
        let (info, part) = (self.listing.files[number].clone(), self.path.join("part"));
        let (file, path) = (File::create(&part).at(&part)?, self.path_of(&info));
        Ok(IncomingFile {
            file,
            part,
            path,
            info,
            size: 0,
            digest: digest(),
            _claim: self.claim.clone(),
        })
    }

    /// Where a finished file is.
    pub(super) fn path_of(&self, file: &FileInfo) -> PathBuf {
        self.path.join(FILES).join(&file.name)
    }
}

/// One of the [`Incoming`] files.
pub(crate) struct IncomingFile {
    file: File,
    part: PathBuf,
    path: PathBuf,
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
        self.info.verify(&self.part, self.size, &self.digest)?;
        self.file.sync_all().at(&self.part)?;
        let _ = fadvise(&self.file, 0, None, Advice::DontNeed);
        durable::rename(&RealDisk, &self.part, &self.path)
    }
}
