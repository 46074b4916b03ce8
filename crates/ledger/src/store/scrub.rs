//! One pass over the state's files, a piece at a time, to find rot before a read does.

use std::sync::{Arc, Weak};

use super::database::Database;
use super::listing::LiveFiles;
use super::{CheckedFile, FileInfo, Store, StoreError};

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
        let files = LiveFiles::pinned(&database, |live| Ok(live.data))?;
        Ok(Scrub { database: Arc::downgrade(&database), files, current: None })
    }

    /// Checks the state's own link to a `file` that a checkpoint could not read, if it still has
    /// one. Rot comes out of [`Store::poll`].
    pub fn suspect(&self, file: &FileInfo) {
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

/// A file that compaction has replaced may be gone or cut short, and that is nobody's fault.
fn blame(database: &Database, file: &FileInfo, error: StoreError) -> Result<(), StoreError> {
    let live = LiveFiles::pinned(database, |live| Ok(live.data.contains(file)))?;
    if live { Err(database.fail(error)) } else { Ok(()) }
}
