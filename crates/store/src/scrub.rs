//! One pass over the state's files, a piece at a time, to find rot before a read does.

use std::path::Path;
use std::sync::{Arc, Weak};

use rust_rocksdb::DB;
use tempfile::TempDir;
use tidemark_kv::Progress;

use crate::blobs::BlobList;
use crate::database::{Database, check_files, flushed_progress};
use crate::directory::{Generation, StateDirectory};
use crate::error::At;
use crate::rocks::repair::ManifestRepair;
use crate::snapshot::listing::LiveFiles;
use crate::{CheckedFile, FileInfo, Store, StoreConfig, StoreError};

/// A pass over the files that were live when it began. It pins nothing, so it may take days.
pub struct Scrub {
    database: Weak<Database>,
    files: Vec<FileInfo>,
    current: Option<CheckedFile>,
}

impl Store {
    /// Checks the MANIFEST and begins a pass over the other files.
    pub fn scrub(&self) -> Result<Scrub, StoreError> {
        let database = self.database();
        let mut files = LiveFiles::pinned(&database, |live| Ok(live.data))?;
        // A restart begins a new pass. In a fixed order, the last files might never have their turn.
        fastrand::shuffle(&mut files);
        Ok(Scrub { database: Arc::downgrade(&database), files, current: None })
    }

    /// Checks the state's own link to a `file` that a checkpoint could not read, if it still has
    /// one. Rot comes out of [`Store::poll`].
    pub fn check_file(&self, file: &FileInfo) {
        let database = Arc::downgrade(&self.database());
        let mut scrub = Scrub { database, files: vec![file.clone()], current: None };
        while let Ok(Some(_)) = scrub.step() {}
    }
}

impl Scrub {
    /// Reads one piece and returns its length, or `None` at the end of the pass. Rot also comes
    /// out of [`Store::poll`].
    pub fn step(&mut self) -> Result<Option<usize>, StoreError> {
        let Some(database) = self.database.upgrade() else { return Ok(None) };
        if let Some(file) = &mut self.current {
            match file.next_piece() {
                Ok(Some(piece)) => return Ok(Some(piece.len())),
                Ok(None) => {}
                Err(error) => blame(&database, file.info(), error)?,
            }
            self.current = None;
        }
        let Some(file) = self.files.pop() else { return Ok(None) };
        match CheckedFile::open(&database.path, &file) {
            Ok(opened) => self.current = Some(opened),
            Err(error) => blame(&database, &file, error)?,
        }
        Ok(Some(0))
    }
}

/// Checks every byte of a stopped node's state in `path`, at full speed, and changes nothing.
/// `on_bytes` hears of each piece read. No state at all is a sound, empty one.
pub fn verify_state(path: &Path, mut on_bytes: impl FnMut(usize)) -> Result<Progress, StoreError> {
    let generations =
        if path.exists() { StateDirectory(path.to_owned()).generations()? } else { vec![] };
    let Some(Generation { path, .. }) = generations.last() else { return Ok(Progress::default()) };
    let mended = ManifestRepair::needed(path)?.map(|mend| mend.preview(path)).transpose()?;
    let (path, config) = (mended.as_ref().map_or(&**path, TempDir::path), StoreConfig::small());
    let db = DB::open_for_read_only(&config.read_options(&config.cache()), path, false).at(path)?;
    check_files(&db, path)?;
    let progress = flushed_progress(&db, path)?;
    let values = BlobList::load(path, progress.position.index)?;
    for file in LiveFiles::read(&db, path)?.with_values(&values).data {
        let mut file = CheckedFile::open(path, &file)?;
        while let Some(piece) = file.next_piece()? {
            on_bytes(piece.len());
        }
    }
    Ok(progress)
}

/// A file that compaction has replaced may be gone or cut short, and that is nobody's fault.
fn blame(database: &Database, file: &FileInfo, error: StoreError) -> Result<(), StoreError> {
    let live = LiveFiles::pinned(database, |live| Ok(live.data.contains(file)))?;
    if live { Err(database.fail_read(error)) } else { Ok(()) }
}
