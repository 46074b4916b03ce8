//! The records that one flush writes: the latest version of each key in a sealed memtable.

use super::handover::SortedRecords;
use crate::memtable::{MemtableView, Merge, merge_from};

self_cell::self_cell!(
    pub(super) struct SealedRecords {
        owner: [MemtableView; 1],
        #[covariant]
        dependent: Merge,
    }
);

impl SealedRecords {
    pub fn of(memtable: MemtableView) -> Self {
        Self::new([memtable], |memtables| merge_from(memtables, &[]))
    }
}

impl SortedRecords for SealedRecords {
    fn next(&mut self) -> Option<(&[u8], Option<&[u8]>)> {
        self.with_dependent_mut(|_, merge| merge.next().map(|it| (it.key, it.value())))
    }
}
