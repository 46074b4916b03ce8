//! State transfer: copies the state of one member, the *donor*, to a member that needs entries
//! which are no longer in any log.
//!
//! The receiver pulls a checkpoint from any peer, over a connection of its own. It stores the new
//! log entries meanwhile, so one checkpoint is enough however long the copy takes.
//!
//! - On the receiver, [`Transfer::fetch`] returns a checkpoint for
//!   [`Applier::install`](crate::workers::apply::Applier::install). Only one fetch may run at a
//!   time, and its future may be dropped. After an error, the bytes that have arrived are kept,
//!   even across a restart, as long as the donor stays the same. So the receiver should turn to
//!   another peer only if that one declines or stays away.
//! - On the donor, [`Transfer::serve`] takes the connection. If one of the donor's own files is
//!   corrupted, it declines. It repairs a blob file before the next try, and reports a table.
//! - Every node runs [`Transfer::expire`].
//!
//! Both ends are throttled, hold two pieces in memory, and do their disk work on blocking threads.

mod fetch;
mod serve;
#[cfg(test)]
mod tests;
mod want;
mod wire;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidemark_log::Index;
use tidemark_store::{Store, StoreError};
use tokio::sync::Semaphore;

use crate::workers::throttle::IoThrottle;

/// How many peers a donor serves at once, and how many checkpoints it keeps for them.
const RECEIVERS_MAX: usize = 4;

/// The timeouts of both ends.
#[derive(Clone, Copy, Debug)]
pub struct TransferConfig {
    /// How long a donor waits to have applied the index asked for, before it declines.
    pub catch_up_wait: Duration,
    /// A peer that neither sends nor reads for this long is given up.
    pub silence_max: Duration,
    /// How long the files of an interrupted transfer are kept, on either end.
    pub expiry: Duration,
}

impl Default for TransferConfig {
    fn default() -> Self {
        Self {
            catch_up_wait: Duration::from_secs(2),
            silence_max: Duration::from_secs(10),
            expiry: Duration::from_mins(5),
        }
    }
}

/// Why a transfer stopped. None of these harms the state of either end.
#[derive(Debug, thiserror::Error)]
pub enum TransferError {
    /// The donor cannot help now. Ask another.
    #[error("the donor declined: {0}")]
    Declined(String),
    /// The connection broke.
    #[error("the connection failed: {0}")]
    Connection(#[from] io::Error),
    /// The peer is paused or cut off.
    #[error("the peer fell silent")]
    Silent,
    /// The peer does not follow the protocol.
    #[error("the peer sent {0}")]
    Protocol(&'static str),
    /// The rest of the checkpoint would fill this node's disk.
    #[error("this node's disk has no room for the {bytes} bytes still to come: make room")]
    NoRoom {
        /// What has yet to arrive.
        bytes: u64,
    },
    /// This end's disk failed, or what was read or received does not match its checksum.
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// What transfers have done since the node started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TransferProgress {
    /// The fetch that is running, if one is past its listing.
    pub fetching: Option<Fetching>,
    /// Bytes of files received.
    pub received_bytes: u64,
    /// Bytes of files sent.
    pub sent_bytes: u64,
    /// How often a fetch has ended with less to come than ever before from the same donor.
    pub advances: u64,
    /// What was still to come of a checkpoint that did not fit, until one does.
    pub unfit_bytes: Option<u64>,
}

impl TransferProgress {
    /// Whether the fetch that began at `before` and ended with `error` is worth resuming.
    ///
    /// A broken connection loses nothing that has arrived. A donor that declines has dropped its
    /// checkpoint, and the next one has new files. Sending those again and again is no progress.
    pub fn is_worth_resuming(&self, before: &Self, error: &TransferError) -> bool {
        match error {
            TransferError::Connection(_) | TransferError::Silent => {
                self.received_bytes > before.received_bytes
            }
            TransferError::NoRoom { .. } => true,
            _ => self.advances > before.advances,
        }
    }
}

/// How far a fetch has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fetching {
    /// The donor's disk id.
    pub donor: u64,
    /// The checkpoint's index.
    pub index: Index,
    /// What is here, including what an earlier try left.
    pub done_bytes: u64,
    /// The checkpoint's size.
    pub total_bytes: u64,
    /// When this try began, and what was here then.
    began: (Instant, u64),
}

impl Fetching {
    /// How long the rest would take at this try's rate so far, once anything has arrived.
    pub fn time_left(&self) -> Option<Duration> {
        let (began_at, began_with) = self.began;
        let ratio = self.left_bytes() as f64 / (self.done_bytes - began_with) as f64;
        Duration::try_from_secs_f64(began_at.elapsed().as_secs_f64() * ratio).ok()
    }

    fn left_bytes(&self) -> u64 {
        self.total_bytes.saturating_sub(self.done_bytes)
    }
}

/// Both ends of state transfer for one node.
pub struct Transfer {
    store: Arc<Store>,
    throttle: Arc<IoThrottle>,
    config: TransferConfig,
    receivers: Semaphore,
    progress: Mutex<TransferProgress>,
    last_fetch: Mutex<Instant>,
    margin_bytes: AtomicU64,
    /// The last donor, and the least that any fetch from it has had still to come.
    least_left: Mutex<Option<(u64, u64)>>,
}

impl Transfer {
    /// Creates both ends. No work starts until one of the methods is called.
    pub fn new(store: Arc<Store>, throttle: Arc<IoThrottle>, config: TransferConfig) -> Self {
        let (receivers, last_fetch) = (Semaphore::new(RECEIVERS_MAX), Mutex::new(Instant::now()));
        let (progress, margin_bytes, least_left) = Default::default();
        Self { store, throttle, config, receivers, progress, last_fetch, margin_bytes, least_left }
    }

    /// Returns the progress of the current fetch, and the totals so far.
    pub fn progress(&self) -> TransferProgress {
        *self.progress.lock()
    }

    /// Sets how much of the disk a fetch must leave free.
    pub fn keep_free(&self, bytes: u64) {
        self.margin_bytes.store(bytes, Relaxed);
    }

    /// Whether `bytes` would fit. The answer is kept for the node's status.
    fn has_room_for(&self, bytes: u64) -> bool {
        let fits = self.store.has_space_for(bytes.saturating_add(self.margin_bytes.load(Relaxed)));
        self.progress.lock().unfit_bytes = (!fits).then_some(bytes);
        fits
    }

    /// Deletes what abandoned transfers left on either end. It never returns.
    pub async fn expire(&self) {
        let expiry = self.config.expiry;
        loop {
            let max_age = if self.store.is_short_of_space() { expiry / 10 } else { expiry };
            let fetch_is_stale = self.last_fetch.lock().elapsed() > max_age;
            let expired = self.on_disk(move |store| {
                store.expire_checkpoints(expiry, RECEIVERS_MAX)?;
                if fetch_is_stale && store.unfinished_transfer().is_some() {
                    store.abandon_transfer()?;
                }
                Ok(())
            });
            match expired.await {
                Ok(()) | Err(TransferError::Store(StoreError::Busy { .. })) => {}
                Err(error) => tracing::warn!(%error, "cannot clear away an abandoned transfer"),
            }
            tokio::time::sleep(expiry / 10).await;
        }
    }

    /// Starts `task` at once, so that the caller can use the connection before it awaits the result.
    fn on_disk<T: Send + 'static>(
        &self,
        task: impl FnOnce(&Store) -> Result<T, StoreError> + Send + 'static,
    ) -> impl Future<Output = Result<T, TransferError>> {
        let store = self.store.clone();
        let running = tokio::task::spawn_blocking(move || task(&store));
        async move { Ok(running.await.map_err(io::Error::other)??) }
    }
}
