//! Finds a value in the entries of a log.

use std::sync::atomic::Ordering::Acquire;

use bytes::Bytes;
use tidemark_kv::{Effects, ValueId};
use tidemark_log::Entry;

use super::context::BlobContext;
use super::peers::Holding;

/// Tells a value from others that have its id and length.
pub(super) type IsWanted<'a> = &'a dyn Fn(&[u8]) -> bool;

/// What the node's log has of the value with this id and length. It is intact if its entry is committed.
pub(super) fn logged_value(context: &BlobContext, id: ValueId, len: u32) -> Holding<Bytes> {
    // This is read first, since an entry that is not committed may be replaced at any moment.
    let is_committed = id.index.0 <= context.committed.load(Acquire);
    let Some(log) = context.log.get() else { return Holding::Lacking };
    match value_among(log.entries(id.index, id.index, 0), (id, len), &|_| true) {
        Holding::Unconfirmed(value) if is_committed => Holding::Intact(value),
        holding => holding,
    }
}

/// Of several entries at one index, that of the latest term is the likeliest to have committed.
pub(super) fn value_among(
    entries: tidemark_log::Result<Vec<Entry>>,
    (id, len): (ValueId, u32),
    is_wanted: IsWanted<'_>,
) -> Holding<Bytes> {
    let value_of = |entry: &Entry| Effects::of(entry).intact_value(id.ordinal);
    match entries {
        Ok(mut entries) => {
            entries.sort_by_key(|entry| entry.term);
            let mut values = entries.iter().rev().filter_map(value_of);
            let value = values.find(|it| it.len() == len as usize && is_wanted(it));
            value.map_or(Holding::Lacking, Holding::Unconfirmed)
        }
        Err(error) if error.is_read_error() => Holding::Unreadable,
        Err(_) => Holding::Lacking,
    }
}
