//! What the failed tries of one transfer have met, so that the next try does not fail in the same way.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// A restart forgets these, which costs only those tries again.
#[derive(Default)]
pub(crate) struct Setbacks {
    has_lacked_room: AtomicBool,
}

impl Setbacks {
    /// Notes that a try has asked for the room of a copy.
    pub(super) fn note_lack_of_room(&self) {
        self.has_lacked_room.store(true, Relaxed);
    }

    pub(super) fn has_lacked_room(&self) -> bool {
        self.has_lacked_room.load(Relaxed)
    }

    /// Starts afresh, since the state has been replaced or has caught up.
    pub fn forget(&self) {
        self.has_lacked_room.store(false, Relaxed);
    }
}
