//! Holds a snapshot of the state back until the log entries that it contains are durable.
//!
//! In relaxed mode an entry is applied before it is synced. A power cut may then erase it from
//! every log, and the cluster may commit another entry at that index. A snapshot that contained the
//! first entry would make this node differ from the others for ever.

use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::{Condvar, Mutex};
use tidemark_log::Index;

use crate::mailbox::Mailbox;

/// The driver opens the barrier as the log becomes durable, and snapshots wait at it.
pub(crate) struct SnapshotBarrier {
    /// Asks the driver to sync the log now, because a snapshot is waiting.
    sync_wanted: Mailbox<()>,
    /// The last index that a snapshot may contain. The driver raises it after every round, so it is
    /// not behind a lock.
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

    /// Lets snapshots up to `index` pass. This takes no lock unless a snapshot is waiting.
    pub fn open_through(&self, index: Index) {
        if self.open_through.fetch_max(index.0, Ordering::SeqCst) < index.0
            && self.waiters.load(Ordering::SeqCst) > 0
        {
            let _no_waiter_is_between_check_and_sleep = self.shut.lock();
            self.changed.notify_all();
        }
    }

    /// Makes every snapshot that still waits fail, now and from now on.
    pub fn shut(&self) {
        *self.shut.lock() = true;
        self.changed.notify_all();
    }
}
