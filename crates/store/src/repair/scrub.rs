//! Reads all of the state's files, a piece at a time, to find corruption before a client's read does.

use std::cmp::Reverse;
use std::fs;
use std::io;
use std::path::Path;
use std::sync::{Arc, Weak};

use tidemark_disk::{Disk, OpenMode, RealDisk};
use xxhash_rust::xxh3::xxh3_64;

use crate::blobs::{DamageReport, SlotChecker, recorded_damage};
use crate::database::Database;
use crate::error::StoreError;
use crate::files::checksum::{CheckedFile, FileInfo};
use crate::files::directory::StateDirectory;
use crate::rows::rocks::table_checksums;

/// The file in a database's directory that says where the next pass begins. It is only advice, so it
/// is never synced, and any eight bytes are valid.
const PLACE: &str = "SCRUB";

/// A pass over the files that were live when it began. It keeps no file from being deleted, so it
/// may take hours.
///
/// The files lie on a circle, each at the hash of its name. A pass goes once around it, and begins where
/// the last one had come to. So every file has its turn, however often the node restarts.
pub struct Scrub {
    database: Weak<Database>,
    files: Vec<FileInfo>,
    /// A file's CRC misses a misdirected write of values that end with their own, so each is checked too.
    current: Option<(CheckedFile, SlotChecker)>,
    /// Whether it is a pass over all files, which the next one continues.
    saves_place: bool,
}

impl Scrub {
    /// Checks the MANIFEST and the lists of values and of damage, and begins a pass over the other files.
    pub(crate) fn of_all_files(database: &Arc<Database>) -> Result<Self, StoreError> {
        let tables = table_checksums(database.rocks.db(), database.path());
        let mut files = tables.map_err(|error| database.fail_if_damage(error))?;
        database.blobs.scrub_lists();
        database.blobs.with_list(|list| files.extend(list.files()));
        let saved = fs::read(database.path().join(PLACE)).ok().and_then(|it| it.try_into().ok());
        let start = saved.map_or_else(|| fastrand::u64(..), u64::from_le_bytes);
        files.sort_by_cached_key(|file| Reverse(place_of(file).wrapping_sub(start)));
        Ok(Self { saves_place: true, ..Self::of_files(database, files) })
    }

    pub(crate) fn of_files(database: &Arc<Database>, files: Vec<FileInfo>) -> Self {
        Self { database: Arc::downgrade(database), files, current: None, saves_place: false }
    }

    /// Reads one piece and returns its length, or `None` at the end of the pass. A bad blob file
    /// is left to be repaired. A bad table is an error, which [`Store::poll`](crate::Store::poll) reports too.
    pub fn step(&mut self) -> Result<Option<usize>, StoreError> {
        let Some(database) = self.database.upgrade() else { return Ok(None) };
        if let Some((file, values)) = &mut self.current {
            match file.next_piece() {
                Ok(Some(piece)) if values.accepts(piece) => return Ok(Some(piece.len())),
                Ok(Some(_)) => {
                    let path = database.path().join(&file.info().name);
                    let error = StoreError::damaged(&path, "a value fails its checksum");
                    report_if_live(&database, file.info(), error)?;
                }
                Ok(None) => {}
                Err(error) => report_if_live(&database, file.info(), error)?,
            }
            if self.saves_place {
                let _ = save_place(database.path(), place_of(file.info()).wrapping_add(1));
            }
            self.current = None;
        }
        let Some(file) = self.files.pop() else { return Ok(None) };
        match CheckedFile::open(database.blobs.context().disk().clone(), database.path(), &file) {
            Ok(opened) => self.current = Some((opened, database.blobs.slot_checker(&file.name))),
            Err(error) => report_if_live(&database, &file, error)?,
        }
        Ok(Some(0))
    }
}

fn place_of(file: &FileInfo) -> u64 {
    xxh3_64(file.name.as_bytes())
}

/// It overwrites the file, because ext4 would write one that had been truncated to the disk at once.
fn save_place(database: &Path, place: u64) -> io::Result<()> {
    RealDisk.open(&database.join(PLACE), OpenMode::Create)?.write_at(0, &place.to_le_bytes())
}

/// A read error counts only if the file is still part of the state. Compaction may have replaced it
/// since the pass began, and it is then deleted or truncated on purpose.
fn report_if_live(
    database: &Database,
    file: &FileInfo,
    error: StoreError,
) -> Result<(), StoreError> {
    if !database.has_file(&file.name)?
        || (!error.is_shortage() && database.blobs.note_damaged(&file.name))
    {
        return Ok(());
    }
    Err(database.rocks.fail_read(error))
}

/// The damage to its values that a stopped node had on record in its state in `path`.
pub fn damage_in_state(path: &Path) -> DamageReport {
    let live = StateDirectory::new(path).generations().unwrap_or_default().pop();
    live.map(|live| recorded_damage(&live.path)).unwrap_or_default()
}
