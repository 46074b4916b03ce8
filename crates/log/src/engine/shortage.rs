//! What the writer does when the disk is full, or the process has no free file descriptor.
//!
//! Both conditions pass, and neither harms what is already written, so the refused call can be
//! repeated. A failed fsync is different: it is never repeated, and never counts as a shortage.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use super::Engine;
use crate::{Error, Result};

/// The pause between two attempts at a call that was refused.
const RETRY_PAUSE: Duration = Duration::from_millis(10);
/// No segment is ended for its growth before it has this size, since each costs a head and a save of the list.
const GROWTH_BYTES_MIN: u64 = 128 << 10;

/// The switches by which a log's owner steers its response to a shortage.
#[derive(Debug, Default)]
pub(crate) struct ShortagePolicy {
    writer_may_wait: AtomicBool,
    host_needs_space: AtomicBool,
    /// How far a segment may grow if its space is not reserved. It is 0 until the host sets a limit.
    growth_bytes_max: AtomicU64,
    limits_reserved_segments: AtomicBool,
}

impl ShortagePolicy {
    /// Only a log that runs on threads, and is not closing, can wait for a shortage to pass.
    pub fn set_writer_may_wait(&self, may_wait: bool) {
        self.writer_may_wait.store(may_wait, Ordering::SeqCst);
    }

    pub fn set_host_needs_space(&self, needs_space: bool) {
        self.host_needs_space.store(needs_space, Ordering::SeqCst);
    }

    pub fn limit_growth(&self, bytes: u64) {
        self.growth_bytes_max.store(bytes.max(GROWTH_BYTES_MIN), Ordering::Relaxed);
    }

    pub fn limit_reserved_segments(&self, limits: bool) {
        self.limits_reserved_segments.store(limits, Ordering::Relaxed);
    }

    /// Whether a segment of this size ends now.
    pub fn has_grown_enough(&self, bytes: u64, is_reserved: bool) -> bool {
        (!is_reserved || self.limits_reserved_segments.load(Ordering::Relaxed))
            && (1..=bytes).contains(&self.growth_bytes_max.load(Ordering::Relaxed))
    }

    pub fn host_needs_space(&self) -> bool {
        self.host_needs_space.load(Ordering::SeqCst)
    }
}

/// Whether prefix truncations that are queued or not yet synced may be carried out to make room.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum QueuedPrefixTruncations {
    /// The writer is appending, so they may if the host has allowed it. Otherwise the entry that
    /// waits may be the one that replaces the truncated ones, and a kill would leave neither.
    MayOvertake,
    /// The writer is saving, cutting or resetting. A later prefix truncation may depend on it: the
    /// record being saved can name the snapshot that replaces the truncated entries.
    MustWait,
}

impl Engine {
    /// Repeats `attempt` while a shortage refuses it, until the log closes or a full disk has
    /// lasted for `full_disk_wait`.
    ///
    /// On a full disk the log first frees all the space that it does not need. The caller must hold
    /// no lock, and a refused attempt must leave nothing half done.
    pub(super) fn retry_on_shortage<T>(
        &self,
        truncations: QueuedPrefixTruncations,
        mut attempt: impl FnMut() -> Result<T>,
    ) -> Result<T> {
        let mut full_since = None;
        loop {
            let error = match attempt() {
                Err(error) if error.is_shortage() => error,
                outcome => return outcome,
            };
            self.disk_wait.lock().note_answer(self.disk.uptime());
            let is_full = matches!(error, Error::Full { .. });
            self.stats.lock().refused_writes += u64::from(is_full);
            if is_full && self.make_room(truncations)? {
                continue;
            }
            let timed_out = |since: &mut Option<Instant>| {
                since.get_or_insert_with(Instant::now).elapsed() >= self.config.full_disk_wait
            };
            let may_wait = self.shortage.writer_may_wait.load(Ordering::SeqCst);
            if !may_wait || (is_full && timed_out(&mut full_since)) {
                return Err(error);
            }
            std::thread::sleep(RETRY_PAUSE);
            self.check_running()?;
        }
    }

    /// Returns whether any space was freed.
    fn make_room(&self, truncations: QueuedPrefixTruncations) -> Result<bool> {
        let queued_request = self.queue.lock().prefix_truncation_before_any_barrier();
        if truncations == QueuedPrefixTruncations::MayOvertake
            && self.config.truncations_may_overtake
        {
            let mut catalog = self.catalog.lock();
            catalog.prefix_truncation = queued_request.or(catalog.prefix_truncation);
            if let Some(request) = catalog.prefix_truncation {
                catalog.allow_removal(request);
            }
        }
        self.allocator.lock().make_room(self)
    }
}
