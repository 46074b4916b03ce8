//! Lists the keys that have been put or deleted since some moment, without reading the older rows.
//!
//! RocksDB numbers its flushes and its tables, and a [`Bookmark`] has both numbers at one moment. A table that existed
//! then is *old*. A later write to a key stays above any old table that spans that key, until a compaction replaces
//! that table. While it is above, RocksDB keeps its number, and keeps it even if it is a deletion. So where an old
//! table is left, the newer tables show every later write. Nothing is known of any other key.
//!
//! This relies on rows being deleted one by one, and never by a range deletion or a compaction filter.
#![expect(unsafe_code, reason = "it calls bookmark.cc")]

use std::ffi::c_void;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rust_rocksdb::{DB, LiveFile};
use tidemark_mutant::mutant;

use super::scan::KeyRange;
use crate::error::{At, StoreError};

/// A moment in the life of one RocksDB. The default is before its first table.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Bookmark {
    /// Every later flush has a higher sequence number.
    pub sequence: u64,
    /// Every table that is added later has a higher number.
    pub table: u64,
}

impl Bookmark {
    /// A running compaction has numbered tables that it has yet to add, so those do not count as old.
    ///
    /// One of them will span Alice's key, which lies between two of its inputs. Another compaction may first drop her
    /// booking together with its deletion. If that table were old, nothing would show that she has cancelled.
    pub(super) fn now(db: &DB) -> Self {
        let tables = db.live_files().unwrap_or_default();
        let unadded = db.property_int_value("rocksdb.min-obsolete-sst-number-to-keep");
        let added_through = unadded.ok().flatten().unwrap_or(0).saturating_sub(1);
        Self {
            sequence: tables.iter().map(|table| table.largest_seqno).max().unwrap_or(0),
            table: tables.iter().filter_map(number_of).max().unwrap_or(0).min(added_through),
        }
    }
}

/// The writes since a bookmark, in a database that nobody is writing.
pub(crate) struct LaterWrites {
    path: PathBuf,
    sequence: u64,
    old: Vec<LiveFile>,
    /// The tables that have such writes, with the lowest levels first, since those have the most.
    new: Vec<LiveFile>,
}

impl LaterWrites {
    pub fn since(bookmark: Bookmark, db: &DB) -> Result<Self, StoreError> {
        let is_old = |table: &LiveFile| number_of(table).is_some_and(|it| it <= bookmark.table);
        let (old, mut new): (_, Vec<_>) =
            db.live_files().at(db.path())?.into_iter().partition(is_old);
        new.retain(|table| table.largest_seqno > bookmark.sequence);
        new.sort_by_key(|table| -table.level);
        Ok(Self { path: db.path().to_owned(), sequence: bookmark.sequence, old, new })
    }

    /// Lists those of the first `keys` that have been written, in order, until they have `bytes_max`.
    /// Also returns the key before which that list is complete. It is their start if nothing is known.
    pub fn among(&self, keys: &KeyRange, bytes_max: usize) -> (Vec<Vec<u8>>, Vec<u8>) {
        let (start, mut written) = (&keys.start[..], Vec::new());
        let mut end = self.spanned_until(keys).min(&keys.end[..]).to_vec();
        for table in &self.new {
            let (first, last) = ends_of(table);
            if &end[..] <= start.max(first) || last < start {
                continue;
            }
            let (path, mut room) =
                (self.path.join(table.name.trim_start_matches('/')), room_for(bytes_max));
            let mut add = |key: &[u8]| {
                written.push(key.to_vec());
                room(key)
            };
            if !visit_late_writes(&path, start..&end, self.sequence, &mut add) {
                // Whoever then reads these rows meets the damage, and reports it.
                return (Vec::new(), start.into());
            }
            written.sort();
            written.dedup();
            // A key that had no room among those of its own table has none among all.
            let mut room = room_for(bytes_max);
            let count = written.iter().take_while(|key| room(key)).count();
            end = written.drain(count..).next().unwrap_or(end);
        }
        (written, end)
    }

    /// How far one old table reaches from the start of `keys`.
    ///
    /// Alice cancels, and a compaction of the lowest table drops both her row and its deletion. No table shows a write
    /// to her key, so only the lack of an old one tells a returning node to compare it.
    fn spanned_until<'a>(&'a self, keys: &'a KeyRange) -> &'a [u8] {
        mutant!(SkipCompactedRows => return &keys.end);
        let start = &keys.start[..];
        let begun = self.old.iter().map(ends_of).filter(|(first, _)| *first <= start);
        begun.map(|(_, last)| last).fold(start, Ord::max)
    }
}

/// Says of each further key whether those before it have less than `bytes_max`.
fn room_for(bytes_max: usize) -> impl FnMut(&[u8]) -> bool {
    let mut bytes = 0;
    move |key| {
        let has_room = bytes < bytes_max;
        bytes += key.len();
        has_room
    }
}

fn number_of(table: &LiveFile) -> Option<u64> {
    Path::new(&table.name).file_stem()?.to_str()?.parse().ok()
}

fn ends_of(table: &LiveFile) -> (&[u8], &[u8]) {
    (table.start_key.as_deref().unwrap_or_default(), table.end_key.as_deref().unwrap_or_default())
}

#[repr(C)]
struct Raw(*const u8, usize);

unsafe extern "C" {
    fn tidemark_late_writes(
        path: Raw,
        start: Raw,
        end: Raw,
        sequence: u64,
        visitor: *mut c_void,
        visit: unsafe extern "C" fn(*mut c_void, Raw) -> bool,
    ) -> bool;
}

type Visitor<'a> = &'a mut dyn FnMut(&[u8]) -> bool;

/// Shows `visitor` those of `keys` that a table has got after `sequence`, while it returns true. Returns whether the
/// table could be read.
fn visit_late_writes(
    table: &Path,
    keys: std::ops::Range<&[u8]>,
    sequence: u64,
    mut visitor: Visitor<'_>,
) -> bool {
    unsafe extern "C" fn visit(visitor: *mut c_void, Raw(key, len): Raw) -> bool {
        // SAFETY: this is the visitor below, and the key is valid during the call.
        unsafe { (*visitor.cast::<Visitor<'_>>())(std::slice::from_raw_parts(key, len)) }
    }
    let [path, start, end] =
        [table.as_os_str().as_bytes(), keys.start, keys.end].map(|it| Raw(it.as_ptr(), it.len()));
    // SAFETY: it keeps none of the pointers.
    unsafe { tidemark_late_writes(path, start, end, sequence, (&raw mut visitor).cast(), visit) }
}
