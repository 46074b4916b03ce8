//! Keeps the log from dropping entries whose copies in the state may be damaged. [`crate::database::recheck`] says why.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;

use tidemark_disk::Stat;
use tidemark_log::{Emptied, Index, Op, Reader};
use tidemark_mutant::mutant;
use tidemark_scheduler::Class;

use super::Store;
use crate::database::Database;
use crate::database::recheck::Extent;
use crate::error::StoreError;
use crate::files::checksum::FileInfo;
use crate::files::space::FreeSpace;
use crate::repair::scrub::Scrub;
use crate::rows::rocks::table_checksums;

impl Store {
    /// If `op` trims the log, cuts it back to what [may be dropped](Self::droppable_through). It must then be
    /// repeated later. This never waits for the disk. A corrupt entry stays with its neighbours.
    pub fn limit_trim(&self, op: Op) -> Op {
        let Op::TruncatePrefix { through, retain_bytes } = op else {
            return op;
        };
        let Some(log) = self.factory.context.log.get() else { return op };
        let is_kept_whole = self.keeps_log_whole.get().is_some() && !self.is_short_of_space();
        if is_kept_whole && log.terms().base().index == Index(0) {
            return Op::TruncatePrefix { through: Index(0), retain_bytes: 0 };
        }
        let wanted = log.base_after_truncation(through, retain_bytes);
        let limit = self.droppable_through(log.terms().base().index, wanted);
        if limit < wanted { Op::TruncatePrefix { through: limit, retain_bytes: 0 } } else { op }
    }

    /// From now on, a log that has every entry is trimmed only if the disk is short of space. `warning` tells the operator why.
    pub fn keep_log_whole(&self, warning: String) {
        self.keeps_log_whole.get_or_init(|| warning);
    }

    /// How far up to `wanted` the state is known to need no entry of a log that begins after `base`. It starts to
    /// check the rest, and never waits for the disk.
    pub fn droppable_through(&self, base: Index, wanted: Index) -> Index {
        if wanted <= base {
            return wanted;
        }
        mutant!(TrimUnchecked => return wanted);
        let database = self.database();
        let checked = database.recheck.ask(base, wanted);
        if checked < wanted {
            self.rechecker.request(&database);
        }
        mutant!(TrimDamaged => return checked);
        let first_damaged = database.blobs.first_damaged_between(base, checked);
        first_damaged.map_or(checked, |(first, _)| first - 1)
    }

    /// Starts to check the state's copies of what is in the emptied logs that its snapshot covers. Those logs are
    /// then deleted, unless a copy is damaged. Call it again until they are gone.
    pub fn release_emptied_logs(&self) {
        let (log, snapshot) = (self.factory.context.log.get(), self.snapshot_position().index);
        if log.is_some_and(|log| !covered_by(snapshot, log).is_empty()) {
            let database = self.database();
            database.recheck.ask_for_emptied(snapshot);
            self.rechecker.request(&database);
        }
    }

    /// The free space that the next repair needs, if a log is waiting for that. Until then no trim gives any back.
    pub fn held_log_repair_bytes(&self) -> u64 {
        let Some(log) = self.factory.context.log.get() else { return 0 };
        let database = self.database();
        let after = database.recheck.emptied_held().map_or(log.terms().base().index, |it| it.0);
        let damaged = database.blobs.first_damaged_between(after, self.snapshot_position().index);
        damaged.map_or(0, |(_, bytes)| FreeSpace::needed_for(bytes))
    }

    /// What an operator should know, if old entries take the room of a disk that is short of it, or the log is kept whole.
    pub fn held_log_warning(&self) -> Option<String> {
        self.damage_holds_log().or_else(|| self.keeps_log_whole.get().cloned())
    }

    fn damage_holds_log(&self) -> Option<String> {
        let log = self.factory.context.log.get().filter(|_| self.is_short_of_space())?;
        let (database, base) = (self.database(), log.terms().base().index);
        let damaged = database.blobs.first_damaged_between(base, self.snapshot_position().index);
        let held = database.recheck.emptied_held().map(|(after, _)| after + 1);
        let first = held.or(damaged.map(|(first, _)| first))?;
        Some(format!(
            "its disk is short of space, but it keeps its log from entry {first} on, because that may \
             have the last copies of damaged values. Make room, or end that damage"
        ))
    }
}

/// If the emptied logs cannot be listed, none is deleted for now.
fn covered_by(snapshot: Index, log: &Reader) -> Vec<Emptied> {
    let logs = log.list_emptied().inspect_err(|error| tracing::warn!("{error}"));
    logs.into_iter().flatten().filter(|it| it.last.index <= snapshot).collect()
}

/// Reads the files that the log and the emptied logs are waiting for.
pub(super) fn recheck(database: &Arc<Database>) -> Result<(), StoreError> {
    let Some(log) = database.blobs.context().log.get() else { return Ok(()) };
    if let Some(extent) = database.recheck.due(log.terms().base().index) {
        let segments = log.files().segments.into_iter().map(|(path, _)| path);
        read_copies(database, extent, segments, &|through| database.recheck.note_checked(through))?;
    }
    let snapshot = database.recheck.take_emptied_wanted();
    snapshot.map_or(Ok(()), |snapshot| delete_emptied_unless_needed(database, log, snapshot))
}

fn delete_emptied_unless_needed(
    database: &Arc<Database>,
    log: &Reader,
    snapshot: Index,
) -> Result<(), StoreError> {
    let logs = covered_by(snapshot, log);
    let (bases, lasts) = (logs.iter().map(|it| it.base.index), logs.iter().map(|it| it.last.index));
    let Some(extent @ (after, through)) = bases.min().zip(lasts.max()) else { return Ok(()) };
    let disk = database.blobs.context().disk();
    let segments = logs
        .iter()
        .flat_map(|log| disk.list(&log.path).into_iter().flatten().map(|name| log.path.join(name)));
    let is_read = database.recheck.emptied_held() == Some(extent)
        || read_copies(database, extent, segments, &drop)?;
    if !is_read {
        return Ok(());
    }
    mutant!(DeleteNeededLog => drop(log.delete_emptied(through)));
    let is_needed = database.blobs.has_damage_between(after, through);
    database.recheck.set_emptied_held(is_needed.then_some(extent));
    if !is_needed && let Err(error) = log.delete_emptied(through) {
        tracing::warn!("{error}");
    }
    Ok(())
}

/// Reads the state's copies of some entries, which a log has in those `segments`, and notes any damage. After each
/// file it tells `on_progress` how far it has come, so that a full disk gets its room bit by bit. Returns whether it
/// got through them all.
///
/// Only a log that has every entry makes up for a damaged table. And no log makes up for a file of values that is
/// its own segment under another name, so most of a long log costs only the reading of its slots.
fn read_copies(
    database: &Arc<Database>,
    (mut after, through): Extent,
    segments: impl Iterator<Item = PathBuf>,
    on_progress: &dyn Fn(Index),
) -> Result<bool, StoreError> {
    if after == Index(0) {
        let has_failed = database.rocks.check().is_err_and(|error| error.is_damage());
        if has_failed
            || !read_files(database, table_checksums(database.rocks.db(), database.path())?)?
        {
            return Ok(false);
        }
    }
    let disk = database.blobs.context().disk();
    let segments: HashMap<u64, Stat> =
        segments.flat_map(|path| disk.stat(&path)).map(|stat| (stat.inode, stat)).collect();
    let is_segment = |file: &FileInfo| {
        let stat = disk.stat(&database.path().join(&file.name));
        stat.is_ok_and(|it| it.links > 1 && segments.get(&it.inode) == Some(&it))
    };
    while let Some((last, files)) = database.blobs.first_file_between(after, through) {
        if !read_files(database, files.into_iter().filter(|it| !is_segment(it)).collect())? {
            return Ok(false);
        }
        after = last;
        on_progress(after);
    }
    on_progress(after.max(through));
    Ok(true)
}

/// Notes any damage in these `files`. Returns whether it got through them before the database was closed.
fn read_files(database: &Arc<Database>, files: Vec<FileInfo>) -> Result<bool, StoreError> {
    let (mut scrub, context) = (Scrub::of_files(database, files), database.blobs.context());
    while let Some(piece_bytes) = scrub.step()? {
        if database.blobs.is_closed() {
            return Ok(false);
        }
        context.config.scheduler.set_urgency(Class::Recheck, context.free_space.is_short().into());
        context.config.scheduler.take(Class::Recheck, piece_bytes);
    }
    Ok(true)
}
