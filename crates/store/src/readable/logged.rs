//! Looks in a stopped node's logs for the values that its state lacks.

use std::cell::RefCell;
use std::collections::BTreeMap;

use bytes::Bytes;
use tidemark_kv::{Effects, ValueId};
use tidemark_log::{Error, Index, Reader};

use crate::error::twice;

/// One log, and the entries that it has turned out not to give.
///
/// A read of a damaged entry searches the rest of its segment. A segment is often a blob file too, so all its
/// thousands of values are sought in it, and that must not take a search for each.
pub(super) struct LoggedValues {
    log: Reader,
    /// The first entry of each damaged range, by its last.
    damaged: RefCell<BTreeMap<Index, Index>>,
}

impl LoggedValues {
    pub fn new(log: Reader) -> Self {
        Self { log, damaged: RefCell::default() }
    }

    /// The value with this id, if the log gives its entry. That may not be committed.
    pub fn get(&self, ValueId { index, ordinal }: ValueId) -> Option<Bytes> {
        let mut damaged = self.damaged.borrow_mut();
        if damaged.range(index..).next().is_some_and(|(_, first)| *first <= index) {
            return None;
        }
        match twice(|| self.log.entries(index, index, 0)) {
            Ok(entries) => {
                Some(Effects::of(entries.first()?).nth(ordinal as usize)?.ok()?.content?.1)
            }
            Err(ref error @ Error::Damaged { from, through, .. }) if !error.is_read_error() => {
                damaged.insert(through, from);
                None
            }
            Err(_) => None,
        }
    }
}
