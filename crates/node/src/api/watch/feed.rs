//! The log as events. Recent reads are kept, so that a thousand watchers at the end of the log cost
//! one read and not a thousand.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_etcd::pb::Event;
use tidemark_ledger::Effects;
use tidemark_log::{Error, Index, Reader};
use tokio::sync::watch;

use super::watchers::BATCH_BYTES;
use crate::backend::Backend;
use crate::failure::Failure;

/// Void entries have no bytes, so a read is bounded in entries too.
const READ_ENTRIES_MAX: u64 = 4096;
/// Under load, watchers get what came in this long in one response.
const RELAY_PAUSE: Duration = Duration::from_millis(1);
const KEPT_READS_MAX: usize = 256;

/// The events of the entries from `first` to `last`, in order.
pub(super) struct Changes {
    pub(super) first: u64,
    pub(super) last: u64,
    pub(super) events: Vec<Event>,
    /// The memory that they hold.
    pub(super) bytes: usize,
}

pub(super) enum Read {
    /// They include the entry asked for, and may begin before it.
    Changes(Arc<Changes>),
    /// The log now begins at `first`.
    Trimmed { first: u64 },
    /// A majority of others committed it, and this node has yet to write it.
    NotYet,
}

pub(in crate::api) struct Feed {
    kept: Mutex<VecDeque<Arc<Changes>>>,
    kept_bytes_max: usize,
    relay: Mutex<watch::Sender<u64>>,
}

impl Feed {
    pub(in crate::api) fn new(kept_bytes_max: usize) -> Self {
        Self { kept: Mutex::default(), kept_bytes_max, relay: Mutex::default() }
    }

    /// The applied index, at second hand: the driver then wakes one task however many streams
    /// there are, and none if there are none. Call it on the streams' thread.
    pub(super) fn applied(&self, backend: &impl Backend) -> watch::Receiver<u64> {
        let mut relay = self.relay.lock();
        if relay.is_closed() {
            let mut source = backend.applied();
            *relay = watch::Sender::new(*source.borrow_and_update());
            let relay = relay.clone();
            tokio::spawn(async move {
                loop {
                    tokio::select! {
                        Ok(()) = source.changed() => relay.send_replace(*source.borrow()),
                        () = relay.closed() => return,
                    };
                    tokio::time::sleep(RELAY_PAUSE).await;
                }
            });
        }
        relay.subscribe()
    }

    /// Reads on from `from`, blocking. What is read far behind `applied` is background work: it
    /// bypasses the page cache, and its size is added to `old_bytes` for the caller to pace.
    pub(super) fn read(
        &self,
        log: &Reader,
        from: u64,
        applied: u64,
        old_bytes: &mut usize,
    ) -> Result<Read, Failure> {
        let mut kept = self.kept.lock();
        if let Some(changes) = kept.iter().rfind(|it| (it.first..=it.last).contains(&from)) {
            return Ok(Read::Changes(Arc::clone(changes)));
        }
        let through = applied.min(from + READ_ENTRIES_MAX);
        let is_old = through < applied;
        let log = if is_old { &log.bulk() } else { log };
        let entries = match log.entries(Index(from), Index(through), BATCH_BYTES) {
            Ok(entries) => entries,
            Err(Error::Trimmed { base, .. }) => {
                return Ok(Read::Trimmed { first: base.index.0 + 1 });
            }
            Err(Error::NotThere { .. }) => return Ok(Read::NotYet),
            Err(why) => return Err(unreadable(why)),
        };
        let events = entries.iter().flat_map(|entry| Effects::of(entry).events());
        let events: Vec<_> = events.collect::<Result<_, _>>().map_err(unreadable)?;
        let payload_bytes: usize = entries.iter().map(|entry| entry.payload.len()).sum();
        *old_bytes += if is_old { payload_bytes } else { 0 };
        let bytes = payload_bytes + events.len() * size_of::<Event>();
        let last = from + entries.len() as u64 - 1;
        let changes = Arc::new(Changes { first: from, last, events, bytes });

        kept.push_back(Arc::clone(&changes));
        let mut kept_bytes: usize = kept.iter().map(|changes| changes.bytes).sum();
        while kept.len() > KEPT_READS_MAX || (kept.len() > 1 && kept_bytes > self.kept_bytes_max) {
            kept_bytes -= kept.pop_front().map_or(0, |oldest| oldest.bytes);
        }
        Ok(Read::Changes(changes))
    }
}

/// Clients resume such a watch on another member, from where it had come.
fn unreadable(why: impl std::fmt::Display) -> Failure {
    Failure::Unavailable(format!("this node cannot read its log: {why}"))
}
