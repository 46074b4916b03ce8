//! Reads long runs of records without copying them or filling the block cache.

use std::ops::{ControlFlow, Range};

use rust_rocksdb::{DB, ReadOptions};
use tidemark_kv::{Row, ValueId};
use tidemark_log::Index;

use super::counts::Counts;
use super::layout::{
    COUNTS_KEY, ROW, blob_tombstone_key, decode_blob_tombstone, decode_row_and_check,
};
use crate::blobs::{Slot, Tally};
use crate::error::{At, StoreError};
use crate::parallel::THREADS_MAX;
use crate::pass::Pass;

/// The keys of some records. The end is not one of them.
pub(crate) type KeyRange = Range<Vec<u8>>;

/// Shows `visit` the records among `keys`, until it breaks. Returns the key at which it did, or else the end.
pub(crate) fn scan(
    db: &DB,
    keys: &KeyRange,
    mut visit: impl FnMut(&[u8], &[u8]) -> Result<ControlFlow<()>, StoreError>,
) -> Result<Vec<u8>, StoreError> {
    let mut options = ReadOptions::default();
    options.set_iterate_upper_bound(keys.end.clone());
    options.fill_cache(false);
    let mut records = db.raw_iterator_opt(options);
    records.seek(&keys.start);
    while let Some((key, value)) = records.item() {
        if visit(key, value)?.is_break() {
            return Ok(key.to_vec());
        }
        records.next();
        tidemark_task::give_way_sometimes();
    }
    // A damaged block ends the iteration just as the last record does.
    records.status().at(db.path()).map(|()| keys.end.clone())
}

/// The size of all tables.
pub(crate) fn table_bytes(db: &DB) -> u64 {
    db.property_int_value("rocksdb.live-sst-files-size").ok().flatten().unwrap_or(0)
}

/// Cuts `keys` where tables begin, so that each part has about one table's records, and at any `more` keys.
pub(crate) fn split_at_tables(
    db: &DB,
    keys: KeyRange,
    more: Vec<Vec<u8>>,
) -> Result<Vec<KeyRange>, StoreError> {
    let starts = db.live_files().at(db.path())?.into_iter().filter_map(|table| table.start_key);
    let mut bounds: Vec<_> = starts.chain(more).filter(|start| keys.contains(start)).collect();
    bounds.extend([keys.start, keys.end]);
    bounds.sort_unstable();
    bounds.dedup();
    Ok(bounds.array_windows().map(|[start, end]| start.clone()..end.clone()).collect())
}

/// The blobs of the entries from `first` to `last` that have tombstones, in order.
pub(crate) fn replaced_blobs(
    db: &DB,
    first: Index,
    last: Index,
) -> Result<Vec<ValueId>, StoreError> {
    let key = |index| blob_tombstone_key(ValueId { index, ordinal: 0 }).to_vec();
    let mut ids = Vec::new();
    scan(db, &(key(first)..key(last + 1)), |key, value| {
        ids.push(decode_blob_tombstone(key, value).ok_or_else(|| corrupt(db))?.0);
        Ok(ControlFlow::Continue(()))
    })?;
    Ok(ids)
}

/// The id, the length and the check of the blob that a decoded row refers to, if it has one.
#[inline]
pub(crate) fn blob_of((Row { meta, value, .. }, check): (Row<'_>, u64)) -> Option<Slot> {
    value.is_none().then(|| Slot::with_check(meta.value_id(), 0, meta.value_len as u32, check))
}

/// Adds the blobs of all rows to an `empty` tally, on several threads.
pub(crate) fn tally_rows(db: &DB, empty: &Tally, pass: &Pass<'_>) -> Result<Tally, StoreError> {
    let add_rows = |tally: &mut Tally, keys: &KeyRange| {
        let add_row = |key: &[u8], value: &[u8]| {
            tally.extend(blob_of(decode_row_and_check(key, value).ok_or_else(|| corrupt(db))?));
            Ok(ControlFlow::Continue(()))
        };
        scan(db, keys, add_row).map(drop)
    };
    // A few tables may all begin before the first row.
    let counts = db.get(COUNTS_KEY).ok().flatten().unwrap_or_default();
    let bounds = Counts::bounds_in(&counts, 2 * THREADS_MAX);
    let bounds = bounds.iter().map(|key| [&[ROW], &key[..]].concat()).collect();
    let parts = split_at_tables(db, vec![ROW]..vec![ROW + 1], bounds)?;
    Ok(empty.plus(pass.over_rows(&parts, || empty.clone(), add_rows)?))
}

pub(crate) fn corrupt(db: &DB) -> StoreError {
    StoreError::damaged(db.path(), "a record is corrupt or incomplete")
}
