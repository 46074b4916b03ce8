//! Finds a value in the entries of a log.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Acquire;

use bytes::Bytes;
use tidemark_kv::{Effects, ValueId};
use tidemark_log::{Entry, Error, Index, Reader};

use super::context::BlobContext;
use super::peers::Holding;
use crate::error::twice;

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

/// A stopped node's log, and the entries that it has turned out not to give.
///
/// A read of a damaged entry searches the rest of its segment. A segment is often a blob file too, so all its
/// thousands of values are sought in it, and that must not take a search for each.
pub(super) struct SearchedLog {
    log: Reader,
    /// The first entry of each damaged range, by its last.
    damaged: RefCell<BTreeMap<Index, Index>>,
}

impl SearchedLog {
    pub fn new(log: Reader) -> Self {
        Self { log, damaged: RefCell::default() }
    }

    /// A read finds out only where its damage ends, so ask in the order of the log.
    pub fn entries_at(&self, index: Index) -> tidemark_log::Result<Vec<Entry>> {
        let mut damaged = self.damaged.borrow_mut();
        if damaged.range(index..).next().is_some_and(|(_, first)| *first <= index) {
            return Ok(Vec::new());
        }
        twice(|| self.log.entries(index, index, 0)).inspect_err(|error| match *error {
            Error::Damaged { from, through, .. } if !error.is_read_error() => {
                damaged.insert(through, from);
            }
            _ => {}
        })
    }
}
