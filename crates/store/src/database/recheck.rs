//! Reads the files that a database had when it was opened, before the log drops its copy of what they hold.
//!
//! A stopped node's `.slots` files are damaged, and its log still has their values. The node took a snapshot as it
//! stopped, so its next start trims that log at once, long before a scrub. On a last disk, the values would be gone.
//!
//! So the log waits until those files have been read, and keeps the entries of a damaged one until it is repaired.
//! A reset cannot wait, so it leaves those entries in an emptied log, which waits in the same way.

use parking_lot::Mutex;
use tidemark_log::Index;

/// The recheck ends after this much, which is more than a start trims. A log can hold hundreds of times as much.
pub(crate) const BYTES_MAX: u64 = 1 << 30;

/// How far the recheck of one database has come.
pub(crate) struct Recheck {
    pub opened_at: Index,
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    wanted: Index,
    checked: Index,
    read_bytes: u64,
    emptied_wanted: Option<Extent>,
    emptied_checked: Option<Extent>,
}

/// The entries after the first index, through the second.
type Extent = (Index, Index);

impl Recheck {
    pub fn new(opened_at: Index) -> Self {
        Self { opened_at, progress: Mutex::default() }
    }

    /// Returns how far a log that begins after `base` may be trimmed for now, and asks for the rest up to `wanted`.
    pub fn ask(&self, base: Index, wanted: Index) -> Index {
        let mut progress = self.progress.lock();
        let checked = progress.checked.max(base);
        if checked >= self.opened_at || progress.read_bytes >= BYTES_MAX {
            return wanted;
        }
        progress.wanted = progress.wanted.max(wanted.min(self.opened_at));
        checked.min(wanted)
    }

    /// The entries whose files are to be read next: those after the first index, through the second.
    pub fn due(&self, base: Index) -> (Index, Index) {
        let progress = self.progress.lock();
        (progress.checked.max(base), progress.wanted)
    }

    pub fn note_checked(&self, through: Index, bytes: u64) {
        let mut progress = self.progress.lock();
        progress.checked = through;
        progress.read_bytes += bytes;
    }

    /// Returns whether the files of the emptied logs' entries have been read, and otherwise asks for that.
    pub fn ask_for_emptied(&self, extent: Extent) -> bool {
        let mut progress = self.progress.lock();
        progress.emptied_wanted = Some(extent);
        progress.emptied_checked == Some(extent)
    }

    pub fn due_for_emptied(&self) -> Option<Extent> {
        let progress = self.progress.lock();
        progress.emptied_wanted.filter(|it| progress.emptied_checked != Some(*it))
    }

    pub fn note_emptied_checked(&self, extent: Extent) {
        self.progress.lock().emptied_checked = Some(extent);
    }
}
