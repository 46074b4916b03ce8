//! Counts what happens to files of values, so that a test can show that it got that far.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// A step in the life of a file of values.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Passage {
    /// The state gave a segment of the log a second name.
    Borrowed,
    /// The collector was done with it.
    Collected,
    /// The log took it for a new segment.
    Reused,
}

impl Passage {
    /// Each of them.
    pub const ALL: [Self; 3] = [Self::Borrowed, Self::Collected, Self::Reused];

    /// What a report calls it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Borrowed => "segments borrowed by the state",
            Self::Collected => "files of values collected",
            Self::Reused => "spent files taken by the log",
        }
    }
}

#[derive(Default)]
pub(super) struct Tally([AtomicU64; Passage::ALL.len()]);

impl Tally {
    pub(super) fn note_link(&self, to: &Path) {
        if is_values(to) && is_in(to, "db-") {
            self.note(Passage::Borrowed);
        }
    }

    pub(super) fn note_rename(&self, from: &Path, to: &Path) {
        // What an open throws away loses its extension.
        if is_values(to) && is_in(to, "trash") {
            self.note(Passage::Collected);
        } else if is_in(from, "spent") && is_in(to, "log") {
            self.note(Passage::Reused);
        }
    }

    pub(super) fn count(&self, passage: Passage) -> u64 {
        self.0[passage as usize].load(Relaxed)
    }

    fn note(&self, passage: Passage) {
        self.0[passage as usize].fetch_add(1, Relaxed);
    }
}

fn is_values(path: &Path) -> bool {
    path.extension().is_some_and(|it| it == "values")
}

fn is_in(path: &Path, directory_prefix: &str) -> bool {
    let directory = path.parent().and_then(Path::file_name);
    directory.is_some_and(|it| it.to_string_lossy().starts_with(directory_prefix))
}
