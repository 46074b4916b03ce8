//! The records that one flush writes: the latest version of each key in a sealed memtable, then the new counts,
//! and last any [mark](super::contents).

use std::sync::{Arc, OnceLock};

use super::contents::Contents;
use super::counts::{Counts, Tally};
use super::handover::SortedRecords;
use super::layout::{LIST, PROGRESS_KEY, ROW};
use super::records::Record;
use crate::rows::memtable::{MemtableView, Merge, merge_from};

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
    /// What has been given so far, until the mark has.
    contents: Option<Contents>,
}

impl SealedRecords {
    /// Also returns the place that gets the result of the `tally`, once all records have been read.
    pub fn of(memtable: MemtableView, tally: Option<Tally>) -> (Self, Arc<OnceLock<Counts>>) {
        let versions = Versions::new([memtable], |memtables| merge_from(memtables, &[]));
        let counts = Arc::new(OnceLock::new());
        let (appendix, contents) = (Vec::new(), Some(Contents::NoRows));
        (Self { versions, tally, appendix, given: 0, counts: counts.clone(), contents }, counts)
    }
}

impl SortedRecords for SealedRecords {
    fn next(&mut self) -> Option<(&[u8], Option<&[u8]>)> {
        let Self { versions, tally, appendix, given, counts, contents } = self;
        let version = versions.with_dependent_mut(|[memtable], merge| {
            let version = merge.next()?;
            *contents = Some(Contents::of_record(version.key)).max(*contents);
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
            let Some((key, value)) = appendix.get(*given) else {
                return Some((contents.take()?.mark()?, None));
            };
            *given += 1;
            Some((key, Some(value)))
        })
    }
}
