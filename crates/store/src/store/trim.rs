//! Keeps the log from dropping entries whose copies in the state may be damaged. [`crate::recheck`] says why.

use std::sync::Arc;

use tidemark_log::{Index, Op};
use tidemark_scheduler::Class;

use super::Store;
use crate::database::Database;
use crate::error::StoreError;
use crate::rocks::table_checksums;
use crate::scrub::Scrub;

impl Store {
    /// If `op` trims the log, cuts it back to the entries that the state is known not to need. It must then be
    /// repeated later. This never waits for the disk.
    ///
    /// A trim that retains nothing is left alone. It makes room on a full disk, or drops corrupt entries.
    pub fn limit_trim(&self, op: Op) -> Op {
        let Op::TruncatePrefix { through, retain_bytes: retain_bytes @ 1.. } = op else {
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
}

/// Reads the files that the log is waiting for. Only a log that has every entry makes up for a damaged table.
pub(super) fn recheck(database: &Arc<Database>) -> Result<(), StoreError> {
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
    let mut scrub = Scrub::of_files(database, files);
    while let Some(piece_bytes) = scrub.step()? {
        if database.blobs.is_closed() {
            return Ok(());
        }
        context.config.scheduler.take(Class::Scrub, piece_bytes);
    }
    database.recheck.note_checked(through, bytes);
    Ok(())
}
