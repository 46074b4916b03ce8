//! Refuses a data directory that this build cannot read, before anything in it is changed.
//!
//! Opening a directory repairs it: a torn tail is dropped, and a state that does not open is set aside.
//! None of that may happen to data that is merely in another version, because the release that
//! wrote it must still be able to serve it. So every command checks all parts of the directory
//! here first. Damage is no concern of this check, and is left to whoever opens the directory.

use std::path::Path;
use std::sync::Arc;

use tidemark_formats::UnknownFormat;
use tidemark_kv::{Effects, UnreadableEffects, kind};
use tidemark_log::{Entry, Index, Inspection, Log, RealDisk};
use tidemark_replica::{Identity, Membership};
use tidemark_store::{Backup, StoreError, check_state_format};

/// [`Entries::Newest`] reads back from the end of the log, until it reaches either of these limits.
const NEWEST_ENTRIES_MAX: u64 = 1024;
const NEWEST_BYTES_MAX: usize = 1 << 20;

/// Which entries of the log to decode.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Entries {
    /// Those at the end, so that a restart stays quick however long the log is. The identity
    /// record vouches for the others, and applying stops at any entry that it cannot decode.
    Newest,
    /// All of them.
    All,
}

/// Some part of a data directory is intact, and in a format that this build cannot read.
#[derive(Debug, thiserror::Error)]
pub enum FormatError {
    /// The state, the identity record, or the entries that it vouches for.
    #[error(transparent)]
    Version(#[from] UnknownFormat),
    /// One entry.
    #[error(transparent)]
    Entry(#[from] UnreadableEffects),
    /// The log's own files.
    #[error(transparent)]
    Log(tidemark_log::Error),
}

/// Checks the versions of the state, the log, the identity record and the entries. It only reads.
pub fn check_data_dir(data_dir: &Path, entries: Entries) -> Result<(), FormatError> {
    if let Err(StoreError::Format(unknown)) = check_state_format(&data_dir.join("state")) {
        return Err(unknown.into());
    }
    // A backup that is to be rescued is put there, and has its version in its listing.
    if let Err(StoreError::Format(unknown)) = Backup::load(&data_dir.join("state/damaged")) {
        return Err(unknown.into());
    }
    let log_dir = data_dir.join("log");
    let log = match Log::inspect(Arc::new(RealDisk), &log_dir) {
        Ok(log) => log,
        Err(error @ tidemark_log::Error::Newer { .. }) => return Err(FormatError::Log(error)),
        Err(_) => return Ok(()),
    };
    if let Some(meta) = &log.meta {
        Identity::check_format(&meta.host, &log_dir)?;
    }
    match entries {
        Entries::Newest => check_newest_entries(&log),
        Entries::All => log.entries().flatten().try_for_each(|entry| check_entry(&entry)),
    }
}

/// Refuses an entry whose kind or payload this build cannot decode.
pub fn check_entry(entry: &Entry) -> Result<(), FormatError> {
    if entry.kind == kind::MEMBERSHIP && Membership::decode(&entry.payload).is_err() {
        return Err(UnreadableEffects(entry.index).into());
    }
    Ok(Effects::of(entry).try_for_each(|effect| effect.map(drop))?)
}

fn check_newest_entries(log: &Inspection) -> Result<(), FormatError> {
    let mut last = log.terms.last().index.0;
    let floor = log.terms.base().index.0.max(last.saturating_sub(NEWEST_ENTRIES_MAX));
    // Each read also scans the entries before its first, so the steps grow to be few.
    let (mut bytes, mut step) = (0, 1);
    while last > floor && bytes < NEWEST_BYTES_MAX {
        let before = floor.max(last.saturating_sub(step));
        let read = log.reader.entries(Index(before + 1), Index(last), NEWEST_BYTES_MAX - bytes);
        for entry in read.unwrap_or_default() {
            check_entry(&entry)?;
            bytes += entry.payload.len();
        }
        last = before;
        step *= 8;
    }
    Ok(())
}
