//! Tracks which files of a database have been read since it was opened. The log drops no entry before that.
//!
//! A stopped node's `.slots` files are damaged, and its log still has their values. The node took a snapshot as it
//! stopped, so its next start trims that log at once, long before a scrub. On a last disk, the values would be gone.
//!
//! So the log waits until those files have been read, and keeps the entries of a damaged one until it is repaired.
//! A reset cannot wait, so it leaves those entries in an emptied log, which waits in the same way. Neither a long
//! log nor a full disk is an exception.

use parking_lot::Mutex;
use tidemark_log::Index;

/// How far the recheck of one database has come.
pub(crate) struct Recheck {
    /// The files of later entries were written by this process.
    opened_at: Index,
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    wanted: Index,
    checked: Index,
    /// The snapshot that covers the emptied logs which are to be deleted next.
    emptied_wanted: Option<Index>,
    /// The emptied logs that stay because damage was found.
    emptied_held: Option<Extent>,
}

/// The entries after the first index, through the second.
pub(crate) type Extent = (Index, Index);

impl Recheck {
    pub fn new(opened_at: Index) -> Self {
        Self { opened_at, progress: Mutex::default() }
    }

    /// Returns how far a log that begins after `base` may be trimmed for now, and asks for the rest up to `wanted`.
    pub fn ask(&self, base: Index, wanted: Index) -> Index {
        let mut progress = self.progress.lock();
        let checked = progress.checked.max(base);
        if checked >= self.opened_at {
            return wanted;
        }
        progress.wanted = progress.wanted.max(wanted.min(self.opened_at));
        checked.min(wanted)
    }

    /// The entries whose files are to be read next, if there are any.
    pub fn due(&self, base: Index) -> Option<Extent> {
        let progress = self.progress.lock();
        Some((progress.checked.max(base), progress.wanted))
            .filter(|(after, through)| after < through)
    }

    pub fn note_checked(&self, through: Index) {
        let mut progress = self.progress.lock();
        assert!(through >= progress.checked, "files are rechecked in the order of their entries");
        progress.checked = through;
    }

    /// Asks for the deletion of the emptied logs that `snapshot` covers.
    pub fn ask_for_emptied(&self, snapshot: Index) {
        self.progress.lock().emptied_wanted = Some(snapshot);
    }

    pub fn take_emptied_wanted(&self) -> Option<Index> {
        self.progress.lock().emptied_wanted.take()
    }

    /// The emptied logs whose files have been read, and which stay for the damage in those.
    pub fn emptied_held(&self) -> Option<Extent> {
        self.progress.lock().emptied_held
    }

    pub fn set_emptied_held(&self, extent: Option<Extent>) {
        self.progress.lock().emptied_held = extent;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_log_follows_the_recheck_until_that_has_reached_the_open() {
        let (recheck, base) = (Recheck::new(Index(100)), Index(10));
        assert_eq!(recheck.due(base), None);
        assert_eq!(recheck.ask(base, Index(150)), base);
        assert_eq!(recheck.due(base), Some((base, Index(100))));
        recheck.note_checked(Index(99));
        assert_eq!(recheck.ask(base, Index(50)), Index(50));
        assert_eq!(recheck.ask(base, Index(150)), Index(99));
        recheck.note_checked(Index(100));
        assert_eq!((recheck.ask(base, Index(150)), recheck.due(base)), (Index(150), None));
    }
}
