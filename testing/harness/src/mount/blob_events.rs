//! Counts what happens to blob files, so that a test can show that it exercised their whole life.
//!
//! A blob file holds large values outside RocksDB. It often begins as a log segment that the state
//! hard-links. Once its values are garbage, the log may reuse it for a new segment.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// A step in the life of a blob file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlobEvent {
    /// The state hard-linked a segment of the log.
    Linked,
    /// The garbage collector discarded the file.
    Collected,
    /// The log reused the file for a new segment.
    Reused,
}

impl BlobEvent {
    /// All the events.
    pub const ALL: [Self; 3] = [Self::Linked, Self::Collected, Self::Reused];

    /// The event's name in a report.
    pub fn name(self) -> &'static str {
        match self {
            Self::Linked => "segments linked by the state",
            Self::Collected => "blob files collected",
            Self::Reused => "blob files reused by the log",
        }
    }
}

#[derive(Default)]
pub(super) struct BlobEventCounts([AtomicU64; BlobEvent::ALL.len()]);

impl BlobEventCounts {
    pub(super) fn note_link(&self, to: &Path) {
        if is_blob_file(to) && is_in(to, "db-") {
            self.note(BlobEvent::Linked);
        }
    }

    pub(super) fn note_rename(&self, from: &Path, to: &Path) {
        // A file that is discarded while the store opens loses its extension, and so is not
        // counted.
        if is_blob_file(to) && is_in(to, "trash") {
            self.note(BlobEvent::Collected);
        } else if is_in(from, "spent") && is_in(to, "log") {
            self.note(BlobEvent::Reused);
        }
    }

    pub(super) fn count(&self, event: BlobEvent) -> u64 {
        self.0[event as usize].load(Relaxed)
    }

    fn note(&self, event: BlobEvent) {
        self.0[event as usize].fetch_add(1, Relaxed);
    }
}

fn is_blob_file(path: &Path) -> bool {
    path.extension().is_some_and(|it| it == "values")
}

fn is_in(path: &Path, directory_prefix: &str) -> bool {
    let directory = path.parent().and_then(Path::file_name);
    directory.is_some_and(|it| it.to_string_lossy().starts_with(directory_prefix))
}
