//! Looks in a stopped node's logs for the values that its state lacks.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeMap;

use bytes::Bytes;
use tidemark_kv::{Effects, ValueId};
use tidemark_log::{Entry, Error, Index, KeptLog, Reader};

use crate::error::twice;
use crate::slot::Slot;

/// One log, and the entries that it has turned out not to give.
///
/// A read of a damaged entry searches the rest of its segment. A segment is often a blob file too, so all its
/// thousands of values are sought in it, and that must not take a search for each.
pub(super) struct LoggedValues {
    log: Reader,
    /// The first entry of each damaged range, by its last.
    damaged: RefCell<BTreeMap<Index, Index>>,
    cut_off: OnceCell<[KeptLog; 2]>,
}

impl LoggedValues {
    pub fn new(log: Reader) -> Self {
        Self { log, damaged: RefCell::default(), cut_off: OnceCell::new() }
    }

    /// The value with this id, if the log gives its entry. That may not be committed.
    pub fn get(&self, id @ ValueId { index, .. }: ValueId) -> Option<Bytes> {
        let mut damaged = self.damaged.borrow_mut();
        if damaged.range(index..).next().is_some_and(|(_, first)| *first <= index) {
            return None;
        }
        match twice(|| self.log.entries(index, index, 0)) {
            Ok(entries) => value_in(entries.first()?, id),
            Err(ref error @ Error::Damaged { from, through, .. }) if !error.is_read_error() => {
                damaged.insert(through, from);
                None
            }
            Err(_) => None,
        }
    }

    /// The value with the hash in `slot`, if it lies behind a bad record that has ended the log.
    pub fn cut_off(&self, slot: Slot) -> Option<Bytes> {
        let is_in_log = slot.id.index <= self.log.terms().last().index;
        let logs = self.cut_off.get_or_init(|| self.log.logs_cut_off());
        let entries = logs[usize::from(is_in_log)..]
            .iter()
            .flat_map(|log| log.entries_at(slot.id.index))
            .flatten();
        entries.filter_map(|entry| value_in(&entry, slot.id)).find(|value| slot.matches(value))
    }
}

fn value_in(entry: &Entry, id: ValueId) -> Option<Bytes> {
    Effects::of(entry).intact_value(id.ordinal)
}
