//! The slow work of bringing a member up to date: reading old entries for a follower, and sending
//! or fetching the state. It runs on the background runtime under the I/O throttle, and never on
//! the driver's thread.

use std::io;
use std::sync::Arc;

use tidemark_log::{Entry, Index, Reader};
use tidemark_replica::{DiskId, Name};
use tidemark_store::StagedCheckpoint;
use tokio::runtime::Handle;

use crate::mailbox::Mailbox;
use crate::net::tls::Stream;
use crate::peer::transfer::{Transfer, TransferError};
use crate::peer::values::ValueServer;
use crate::peer::{Handshake, Peer, Purpose};
use crate::workers::throttle::IoThrottle;

/// The most that is read for one append. New entries wait behind it, on the sender thread and on
/// the disk.
const READ_BYTES_MAX: usize = 128 << 10;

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
    /// The fetch has ended without a checkpoint, but has made progress or lacks only room.
    FetchInterrupted,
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
    pub values: ValueServer,
}

impl CatchUp {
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

    /// Fetches a checkpoint that has applied `at_least` from the donor, which is given by its name,
    /// its address and its disk.
    pub fn fetch(&self, donor: (Name, String, DiskId), at_least: Index) {
        let this = self.clone();
        self.runtime.spawn(async move {
            let (name, address, disk) = donor;
            tracing::info!("fetching the state from {name}, as of index {at_least} or later");
            let before = this.transfer.progress();
            let fetched = async {
                let (stream, found) =
                    this.handshake.dial(&name, &address, Purpose::Transfer, &mut None).await?;
                if found.disk != disk {
                    return Err(TransferError::Declined("it has another disk now".to_owned()));
                }
                // Whatever a donor sends after its removal must not become our state.
                tokio::select! {
                    biased;
                    refusal = this.handshake.not_a_member(&name, disk) => Err(refusal.into()),
                    fetched = this.transfer.fetch(stream, disk.0, at_least) => fetched,
                }
            };
            match fetched.await {
                Ok(staged) => this.events.post(CatchUpEvent::Fetched(staged)),
                Err(error) => {
                    tracing::warn!("cannot fetch the state from {name}: {error}");
                    this.events.post(
                        if this.transfer.progress().is_worth_resuming(&before, &error) {
                            CatchUpEvent::FetchInterrupted
                        } else {
                            CatchUpEvent::FetchFailed
                        },
                    );
                }
            }
        });
    }

    /// Sends the state to a peer that has asked for it, for as long as that peer is a member.
    pub async fn donate(&self, stream: Stream, peer: &Peer) -> io::Result<()> {
        let serve = async {
            tracing::info!("sending the state to {}", peer.name);
            if let Err(error) = self.transfer.serve(stream).await {
                tracing::warn!("stopped sending the state: {error}");
            }
        };
        tokio::select! {
            biased;
            refusal = self.handshake.not_a_member(&peer.name, peer.disk) => Err(refusal),
            () = serve => Ok(()),
        }
    }
}
