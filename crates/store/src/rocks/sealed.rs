//! The records that one flush writes: the latest version of each key in a sealed memtable, and then the new counts.

use std::sync::{Arc, OnceLock};

use super::counts::{Counts, Tally};
use super::handover::SortedRecords;
use super::layout::{LIST, PROGRESS_KEY, ROW};
use super::records::Record;
use crate::memtable::{MemtableView, Merge, merge_from};

self_cell::self_cell!(
    struct Versions {
        owner: [MemtableView; 1],
        #[covariant]
        dependent: Merge,
    }
);

pub(super) struct SealedRecords {
    versions: Versions,
    tally: Option<Tally>,
    /// The records of the counts, once the versions have ended, and how many of those have been given.
    appendix: Vec<Record>,
    given: usize,
    counts: Arc<OnceLock<Counts>>,
}

impl SealedRecords {
    /// Also returns the place that gets the result of the `tally`, once all records have been read.
    pub fn of(memtable: MemtableView, tally: Option<Tally>) -> (Self, Arc<OnceLock<Counts>>) {
        let versions = Versions::new([memtable], |memtables| merge_from(memtables, &[]));
        let counts = Arc::new(OnceLock::new());
        (Self { versions, tally, appendix: Vec::new(), given: 0, counts: counts.clone() }, counts)
    }
}

impl SortedRecords for SealedRecords {
    fn next(&mut self) -> Option<(&[u8], Option<&[u8]>)> {
        let Self { versions, tally, appendix, given, counts } = self;
        let version = versions.with_dependent_mut(|[memtable], merge| {
            let version = merge.next()?;
            match (version.key, tally.as_mut()) {
                ([ROW, key @ ..], Some(tally)) => tally.add(key, memtable.changes_up_to(version)),
                (PROGRESS_KEY, Some(tally)) => {
                    tally.note_progress(version.value().unwrap_or_default());
                }
                ([LIST..=u8::MAX, ..], Some(_)) => {
                    unreachable!("only a flush writes the records of counts")
                }
                _ => {}
            }
            Some((version.key, version.value()))
        });
        version.or_else(|| {
            if let Some((new, records)) = tally.take().map(Tally::finish) {
                counts.get_or_init(|| new);
                *appendix = records;
            }
            let (key, value) = appendix.get(*given)?;
            *given += 1;
            Some((key, Some(value)))
        })
    }
}
