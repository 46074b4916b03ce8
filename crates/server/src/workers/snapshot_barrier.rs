//! Holds a flush of the state back until the log under it is durable (rule 5).

use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::{Condvar, Mutex};
use tidemark_log::Index;

use crate::mailbox::Mailbox;

pub(crate) struct SnapshotBarrier {
    sync_wanted: Mailbox<()>,
    /// What may be flushed. The driver raises it after every round, so it takes no lock.
    open_through: AtomicU64,
    waiters: AtomicU64,
    /// Whether the log has stopped, so that the barrier will never open further.
    shut: Mutex<bool>,
    changed: Condvar,
}

impl SnapshotBarrier {
    pub fn new(sync_wanted: Mailbox<()>) -> Self {
        Self {
            sync_wanted,
            open_through: AtomicU64::new(0),
            waiters: AtomicU64::new(0),
            shut: Mutex::new(false),
            changed: Condvar::new(),
        }
    }

    /// Blocks until the log is durable through `index`. Returns `false` if it never will be.
    pub fn wait_until_durable(&self, index: Index) -> bool {
        let is_open = || self.open_through.load(Ordering::SeqCst) >= index.0;
        let mut shut = self.shut.lock();
        self.waiters.fetch_add(1, Ordering::SeqCst);
        if !is_open() {
            self.sync_wanted.post(());
        }
        self.changed.wait_while(&mut shut, |shut| !*shut && !is_open());
        self.waiters.fetch_sub(1, Ordering::SeqCst);
        is_open()
    }

    pub fn open_through(&self, index: Index) {
        if self.open_through.fetch_max(index.0, Ordering::SeqCst) < index.0
            && self.waiters.load(Ordering::SeqCst) > 0
        {
            let _no_waiter_is_between_check_and_sleep = self.shut.lock();
            self.changed.notify_all();
        }
    }

    pub fn shut(&self) {
        *self.shut.lock() = true;
        self.changed.notify_all();
    }
}
