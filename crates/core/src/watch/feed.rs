//! Turns log entries into watch events. Recent reads are cached, so that a thousand watchers at the
//! end of the log cost one read and not a thousand.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_kv::{Effects, View};
use tidemark_log::{Error, Index, Reader};
use tidemark_replica::WatchLimit;

use super::events::{Events, Scope};
use super::previous::{PreviousRows, Unserved};
use super::reading::{BATCH_BYTES, unreadable};
use crate::failure::Failure;

/// Void entries have no bytes, so a read is bounded in entries too.
const READ_ENTRIES_MAX: u64 = 4096;
/// The number of reads that are cached.
const KEPT_READS_MAX: usize = 256;

/// A read of the feed that some watcher needs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Wanted {
    /// The first index.
    pub from: u64,
    /// If it is set, only these events are wanted, but with their previous rows.
    pub(super) previous_in: Option<Scope>,
}

/// The events of the entries from `first` to `last`, in order.
pub struct Changes {
    pub(super) first: u64,
    pub(super) last: u64,
    pub(super) events: Events,
    /// See [`Wanted::previous_in`].
    pub(super) previous_in: Option<Scope>,
}

/// What a read of the feed found.
pub enum Read {
    /// These changes include the entry that was asked for, and may begin before it.
    Changes(Arc<Changes>),
    /// The entry asked for is no longer in the log, or its previous rows cannot be had.
    Compacted {
        /// The first entry that can still be read.
        first: u64,
    },
    /// The entry asked for is not in memory, and has yet to be read from the log.
    Uncached,
}

/// One node's source of events, shared by all its streams.
pub struct Feed {
    kept: Mutex<VecDeque<Arc<Changes>>>,
    kept_bytes_max: usize,
}

impl Feed {
    /// A feed that keeps about this many bytes of recent reads.
    pub fn new(kept_bytes_max: usize) -> Self {
        Self { kept: Mutex::default(), kept_bytes_max }
    }

    /// Returns the wanted changes if a recent read has them. It never waits for the disk.
    pub fn read_cached(&self, wanted: &Wanted) -> Read {
        let kept = self.kept.lock();
        let found = kept.iter().rfind(|it| {
            (it.first..=it.last).contains(&wanted.from) && it.previous_in == wanted.previous_in
        });
        found.map_or(Read::Uncached, |changes| Read::Changes(Arc::clone(changes)))
    }

    /// Reads what is wanted, and may block. What is read far behind `limit` is background work: it
    /// bypasses the page cache, and its size is added to `old_bytes` for the caller to throttle.
    pub fn read<V: View>(
        &self,
        log: &Reader,
        state: impl FnOnce() -> V,
        wanted: &Wanted,
        limit: WatchLimit,
        old_bytes: &mut usize,
    ) -> Result<Read, Failure> {
        let (from, limit) = (wanted.from, limit.position().index.0);
        assert!(from <= limit, "the log may hold uncommitted entries beyond the limit");
        if let cached @ Read::Changes(_) = self.read_cached(wanted) {
            return Ok(cached);
        }
        let through = limit.min(from + READ_ENTRIES_MAX);
        let is_old = through < limit;
        let log = if is_old { &log.bulk() } else { log };
        let entries = match log.entries(Index(from), Index(through), BATCH_BYTES) {
            Ok(entries) => entries,
            Err(Error::PrefixTruncated { base, .. }) => {
                return Ok(Read::Compacted { first: base.index.0 + 1 });
            }
            Err(why) => return Err(unreadable(why)),
        };
        let payload_bytes: usize = entries.iter().map(|entry| entry.payload.len()).sum();
        *old_bytes += if is_old { payload_bytes } else { 0 };
        let (count, events) = if let Some(scope) = &wanted.previous_in {
            match (PreviousRows { log, state: &state() }).events(&entries, scope) {
                Ok((count, events)) => {
                    *old_bytes += if is_old { events.bytes() } else { 0 };
                    (count, events)
                }
                Err(Unserved::Before(first)) => return Ok(Read::Compacted { first: first.0 }),
                Err(Unserved::Failed(why)) => return Err(why),
            }
        } else {
            let events = entries.iter().flat_map(|entry| Effects::of(entry).events());
            (entries.len(), events.collect::<Result<Events, _>>().map_err(unreadable)?)
        };
        let (last, previous_in) = (from + count as u64 - 1, wanted.previous_in.clone());
        let changes = Arc::new(Changes { first: from, last, events, previous_in });

        let mut kept = self.kept.lock();
        kept.push_back(Arc::clone(&changes));
        let mut kept_bytes: usize = kept.iter().map(|changes| changes.events.bytes()).sum();
        while kept.len() > KEPT_READS_MAX || (kept.len() > 1 && kept_bytes > self.kept_bytes_max) {
            kept_bytes -= kept.pop_front().map_or(0, |oldest| oldest.events.bytes());
        }
        Ok(Read::Changes(changes))
    }
}
