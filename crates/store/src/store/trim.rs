//! Keeps the log from dropping entries whose copies in the state may be damaged. [`crate::database::recheck`] says why.

use std::sync::Arc;

use tidemark_log::{Index, Op};
use tidemark_scheduler::Class;

use super::Store;
use crate::database::Database;
use crate::database::recheck::BYTES_MAX;
use crate::error::StoreError;
use crate::files::checksum::FileInfo;
use crate::repair::scrub::Scrub;
use crate::rows::rocks::table_checksums;

impl Store {
    /// If `op` trims the log, cuts it back to the entries that the state is known not to need. It must then be
    /// repeated later. This never waits for the disk.
    ///
    /// Only a disk that is short of space does not wait. A corrupt entry stays with its neighbours.
    pub fn limit_trim(&self, op: Op) -> Op {
        let Op::TruncatePrefix { through, retain_bytes } = op else {
            return op;
        };
        let Some(log) = self.factory.context.log.get() else { return op };
        let (base, wanted) =
            (log.terms().base().index, log.base_after_truncation(through, retain_bytes));
        if wanted <= base || self.is_short_of_space() {
            return op;
        }
        let database = self.database();
        let checked = database.recheck.ask(base, wanted);
        if checked < wanted {
            self.rechecker.request(&database);
        }
        let first_damaged = database.blobs.first_damaged_between(base, checked);
        let limit = first_damaged.map_or(checked, |first| first - 1);
        if limit < wanted { Op::TruncatePrefix { through: limit, retain_bytes: 0 } } else { op }
    }

    /// Whether the emptied logs that the snapshot covers may have the last copy of a value. If so, ask again later.
    pub(super) fn may_need_emptied_logs(&self) -> bool {
        let Some(log) = self.factory.context.log.get() else { return false };
        let (database, snapshot) = (self.database(), self.snapshot_position().index);
        let extent = match log.emptied() {
            Ok(logs) => {
                let covered = logs.iter().filter(|log| log.terms.last().index <= snapshot);
                let bases = covered.clone().map(|log| log.terms.base().index);
                bases.min().zip(covered.map(|log| log.terms.last().index).max())
            }
            // One that has lost its list may have any entry.
            Err(_) => Some((Index(0), database.recheck.opened_at)),
        };
        let Some(extent) = extent.filter(|_| !self.is_short_of_space()) else { return false };
        if !database.recheck.ask_for_emptied(extent) {
            self.rechecker.request(&database);
            return true;
        }
        database.blobs.has_damage_between(extent.0, extent.1)
    }
}

/// Reads the files that the log is waiting for. Only a log that has every entry makes up for a damaged table.
pub(super) fn recheck(database: &Arc<Database>) -> Result<(), StoreError> {
    recheck_emptied(database)?;
    let context = database.blobs.context();
    let base = context.log.get().map(|log| log.terms().base().index);
    let (after, through) = database.recheck.due(base.unwrap_or_default());
    if through <= after || database.rocks.check().is_err() {
        return Ok(());
    }
    let mut files = database.blobs.files_between(after, through);
    if after == Index(0) {
        files.extend(table_checksums(database.rocks.db(), database.path())?);
    }
    let bytes = files.iter().map(|file| file.size).sum();
    if read_files(database, files)? {
        database.recheck.note_checked(through, bytes);
    }
    Ok(())
}

/// Reads the blob files that the emptied logs are waiting for, from the newest back.
fn recheck_emptied(database: &Arc<Database>) -> Result<(), StoreError> {
    let Some(extent) = database.recheck.due_for_emptied() else { return Ok(()) };
    let mut bytes = 0;
    let files = database.blobs.files_between(extent.0, extent.1).into_iter().rev();
    let files = files.take_while(|file| {
        let has_room = bytes < BYTES_MAX;
        bytes += file.size;
        has_room
    });
    if read_files(database, files.collect())? {
        database.recheck.note_emptied_checked(extent);
    }
    Ok(())
}

/// Notes any damage in these `files`. Returns whether it got through them before the database was closed.
fn read_files(database: &Arc<Database>, files: Vec<FileInfo>) -> Result<bool, StoreError> {
    let mut scrub = Scrub::of_files(database, files);
    while let Some(piece_bytes) = scrub.step()? {
        if database.blobs.is_closed() {
            return Ok(false);
        }
        database.blobs.context().config.scheduler.take(Class::Scrub, piece_bytes);
    }
    Ok(true)
}
