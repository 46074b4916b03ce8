//! The slow work of bringing a member up to date: reading old entries for a follower, and sending
//! or fetching the state. It runs on the background runtime under the I/O throttle, and never on
//! the driver's thread.

use std::sync::Arc;
use std::time::Duration;

use tidemark_log::{Entry, Index, Reader};
use tidemark_replica::DiskId;
use tidemark_store::{StagedCheckpoint, Store};
use tokio::runtime::Handle;

use crate::config::Config;
use crate::mailbox::Mailbox;
use crate::peer::Handshake;
use crate::peer::state_call::StateServer;
use crate::peer::transfer::Transfer;
use crate::peer::values::ValueClient;
use crate::workers::throttle::IoThrottle;

/// The most that is read for one append. New entries wait behind it, on the sender thread and on
/// the disk.
const READ_BYTES_MAX: usize = 128 << 10;
/// The log waits no longer than this for its values to be kept, since the state's disk may hang.
const KEEPING_TIME_MAX: Duration = Duration::from_mins(1);

/// The results of [`CatchUp`]'s work.
pub(crate) enum CatchUpEvent {
    /// Old entries for a follower, starting at this index. There are none if the read failed.
    LogRead(Index, Vec<Entry>),
    /// The log is unreadable up to this index.
    LogCorrupted(Index),
    /// A peer's checkpoint has arrived. Dropping it keeps its files for the next fetch.
    Fetched(StagedCheckpoint),
    /// The fetch has ended without a checkpoint.
    FetchFailed,
    /// The checkpoint that is being fetched will have applied at least this index.
    Expected(Index),
    /// [`CatchUp::keep_logged_values`] has ended, so the log may be emptied.
    LoggedValuesKept,
    /// The state failed for an I/O error that has passed, so a restart brings it back.
    StateIsReadable,
    /// The damaged state has been replaced by a sound one, which a restart takes up.
    StateIsMended,
}

/// Starts catch-up work, whose results arrive as [`CatchUpEvent`]s.
#[derive(Clone)]
pub(crate) struct CatchUp {
    pub runtime: Handle,
    pub events: Mailbox<CatchUpEvent>,
    pub handshake: Handshake,
    pub log: Reader,
    pub throttle: Arc<IoThrottle>,
    pub transfer: Arc<Transfer>,
    pub state_server: StateServer,
}

impl CatchUp {
    /// Also lets the store fetch from the other members the values that it cannot read.
    pub fn start(
        config: &Config,
        handshake: &Handshake,
        (log, store): (&Reader, &Arc<Store>),
        throttle: &Arc<IoThrottle>,
        events: Mailbox<CatchUpEvent>,
        runtime: &Handle,
    ) -> Self {
        store.repair_from(Arc::new(ValueClient::new(config, handshake.clone(), runtime)));
        let transfer = Transfer::start(handshake, store, throttle, runtime);
        let (watched, readable) = (transfer.clone(), events.clone());
        runtime.spawn(async move {
            watched.until_state_is_readable_again().await;
            readable.post(CatchUpEvent::StateIsReadable);
        });
        let (mending, mended) = (transfer.clone().until_state_is_mended(), events.clone());
        runtime.spawn(async move {
            mending.await;
            mended.post(CatchUpEvent::StateIsMended);
        });
        Self {
            runtime: runtime.clone(),
            events,
            handshake: handshake.clone(),
            log: log.clone(),
            throttle: throttle.clone(),
            transfer,
            state_server: StateServer {
                handshake: handshake.clone(),
                store: store.clone(),
                throttle: throttle.clone(),
            },
        }
    }

    /// Reads entries from index `from` for a follower, as many up to `through` as fit in one
    /// append.
    pub fn read_log(&self, from: Index, through: Index) {
        let (log, throttle, events) = (self.log.bulk(), self.throttle.clone(), self.events.clone());
        self.runtime.spawn_blocking(move || {
            // Many tiny entries are bounded by their number, as an append is.
            let through = through.min(from + READ_BYTES_MAX as u64 / 64);
            let entries = log.entries(from, through, READ_BYTES_MAX).unwrap_or_else(|error| {
                if let tidemark_log::Error::Damaged { through, .. } = error {
                    tracing::error!("{error}");
                    events.post(CatchUpEvent::LogCorrupted(through));
                }
                Vec::new()
            });
            throttle.take(entries.iter().map(|entry| entry.payload.len()).sum());
            events.post(CatchUpEvent::LogRead(from, entries));
        });
    }

    /// Starts to keep the values that only the log has, if there may be any. Returns whether it did.
    pub fn keep_logged_values(&self) -> bool {
        let (store, events) = (self.state_server.store.clone(), self.events.clone());
        let terms = self.log.terms();
        if terms.last().index <= store.snapshot_position().index.max(terms.base().index) {
            return false;
        }
        let kept = self.runtime.spawn_blocking(move || store.keep_logged_values());
        self.runtime.spawn(async move {
            match tokio::time::timeout(KEEPING_TIME_MAX, kept).await {
                Ok(Ok(Ok(()))) => {}
                Ok(Ok(Err(error))) => tracing::warn!("cannot keep the old log's values: {error}"),
                Ok(Err(_)) | Err(_) => tracing::warn!("cannot keep the old log's values in time"),
            }
            events.post(CatchUpEvent::LoggedValuesKept);
        });
        true
    }

    /// Fetches a checkpoint that has applied `at_least` from the members with these disks.
    pub fn fetch(&self, donors: Vec<DiskId>, at_least: Index) {
        let (events, expected) = (self.events.clone(), self.events.clone());
        let expect = move |index| expected.post(CatchUpEvent::Expected(index));
        let fetched = self.transfer.clone().fetch(donors, at_least, expect);
        self.runtime.spawn(async move {
            let fetched =
                fetched.await.inspect_err(|error| tracing::warn!("cannot fetch the state {error}"));
            events.post(fetched.map_or(CatchUpEvent::FetchFailed, CatchUpEvent::Fetched));
        });
    }
}
