//! Reads pages from a database that RocksDB does not open, so that it can be [mended](super::mend), and help others to be.
//!
//! Outside its gaps, a [salvage](SalvagedRecords) has exactly the records of the last snapshot. That is of use only
//! if the snapshot's progress can be read too.

use std::path::Path;

use parking_lot::Mutex;
use tidemark_disk::RealDisk;
use tidemark_kv::Progress;

use crate::blobs::BlobList;
use crate::database::page::{LAST_END, PAGE_BYTES, Page};
use crate::error::StoreError;
use crate::rows::rocks::layout::{PROGRESS_KEY, decode_progress};
use crate::rows::rocks::{Records, SalvagedRecords};

/// What can be read of the database in `damaged/`.
pub(crate) struct Unopened {
    records: Mutex<SalvagedRecords>,
    pub progress: Progress,
}

impl Unopened {
    /// Reads all tables in `path`. It is `None` if they do not say how far they have applied.
    pub fn read(path: &Path) -> Result<Option<Self>, StoreError> {
        let records = SalvagedRecords::read(path)?;
        let progress = records.find(PROGRESS_KEY)?.filter(|_| records.has_latest_progress());
        let progress = progress.as_deref().and_then(decode_progress);
        Ok(progress.map(|progress| Self { records: records.into(), progress }))
    }

    /// Whether the database in `path` is known to have applied as much as the `other`. Neither opens.
    ///
    /// A list of values may be ahead of its rows, and a mend shortens it. So if the lists do not show this,
    /// all tables of both are read. The list then stands in for a progress that is lost.
    pub fn is_as_far(path: &Path, other: &Path) -> bool {
        let listed = |path| BlobList::read(&RealDisk, path).ok().map(|list| list.through());
        let applied = |path| {
            let read = Self::read(path).ok().flatten();
            read.map(|it| it.progress.position.index).or_else(|| listed(path))
        };
        listed(path).zip(listed(other)).is_some_and(|(own, other)| own >= other)
            || applied(path).is_some_and(|own| Some(own) >= applied(other))
    }

    pub fn table_bytes(&self) -> u64 {
        self.records.lock().table_bytes()
    }

    /// Whether every record can be read, so that it needs no member's help.
    pub fn is_whole(&self) -> bool {
        self.records.lock().gaps().is_empty()
    }

    /// The records from the key `from` on, up to the next gap at most.
    pub fn page(&self, from: &[u8]) -> Page {
        let through_last = |records| Page::through_last_record(self.progress, records);
        let (salvaged, mut records, mut bytes) = (self.records.lock(), Vec::new(), 0);
        let mut end = Box::<[u8]>::from(LAST_END);
        for record in salvaged.within(from.into()..end.clone()) {
            let Ok((key, value)) = record else { return through_last(Vec::new()) };
            if bytes >= PAGE_BYTES {
                end = key;
                break;
            }
            bytes += key.len() + value.len();
            records.push((key, value));
        }
        // These come last, since that read may have met a new one.
        let gap = salvaged.gaps().into_iter().find(|(first, last)| *from <= **last && *first < end);
        let Some((end, _)) = gap else {
            let is_last = *end == *LAST_END;
            return if is_last {
                Page { end: end.into(), ..through_last(records) }
            } else {
                through_last(records)
            };
        };
        records.retain(|(key, _)| *key < end);
        if *from < *end {
            Page { end: end.into(), ..through_last(records) }
        } else {
            through_last(records)
        }
    }
}
