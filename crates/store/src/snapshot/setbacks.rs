//! What the failed tries of one transfer have met, so that the next try does not fail in the same way.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

/// A disk's error may pass, so it may fail this many tries. Each waits 10 s for the donors to repair that value.
const UNREAD_TRIES_MAX: u32 = 2;

/// A restart forgets these, which costs only those tries again.
#[derive(Default)]
pub(crate) struct Setbacks {
    has_lacked_room: AtomicBool,
    unread_tries: AtomicU32,
    is_old_state_aside: AtomicBool,
}

impl Setbacks {
    /// Notes that a try has asked for the room of a copy.
    pub(super) fn note_lack_of_room(&self) {
        self.has_lacked_room.store(true, Relaxed);
    }

    pub(super) fn has_lacked_room(&self) -> bool {
        self.has_lacked_room.load(Relaxed)
    }

    /// Notes that a try has failed for a value that no donor gives, and that the old state cannot read.
    pub(super) fn note_unread_copy(&self) {
        self.unread_tries.fetch_add(1, Relaxed);
    }

    /// Calls `set_aside` once that has failed enough tries, until it succeeds. Returns whether it has.
    pub(super) fn keep_old_state<E>(
        &self,
        set_aside: impl FnOnce() -> Result<(), E>,
    ) -> Result<bool, E> {
        let is_due = self.unread_tries.load(Relaxed) >= UNREAD_TRIES_MAX;
        if is_due && !self.is_old_state_aside.load(Relaxed) {
            set_aside()?;
            self.is_old_state_aside.store(true, Relaxed);
        }
        Ok(is_due)
    }

    /// Starts afresh, since the state has been replaced or has caught up.
    pub fn forget(&self) {
        self.has_lacked_room.store(false, Relaxed);
        self.unread_tries.store(0, Relaxed);
        self.is_old_state_aside.store(false, Relaxed);
    }
}
