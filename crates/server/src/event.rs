//! Everything that the driver's thread is told.
//!
//! The channel has no bound of its own, because each sender has one: the door for calls, the
//! core's window for prefetches, one read at a time for sockets and for old entries.

use std::time::Instant;

use tidemark_core::{Answer, Drafting, Evaluation, Operation, Origin};
use tidemark_kv::{Draft, Prefetched};
use tidemark_log::{Entry, Index, Notice};
use tidemark_store::StagedCheckpoint;
use tokio::sync::{mpsc, oneshot};

use crate::api::admission::Caller;
use crate::peer::PeerEvent;
use crate::workers::apply::Report;

pub(crate) enum Event {
    Call(Caller, Operation),
    Peer(PeerEvent),
    Log(Notice),
    State(Report),
    /// Writes that are ready to be judged, and when the first of them was handed out.
    Prefetched(Instant, Vec<(Evaluation<Caller>, Prefetched)>),
    /// The answer to a peer's call is ready to be sent.
    Served(Origin<Caller>, Answer),
    /// A costly write has been evaluated.
    Drafted(Drafting<Caller>, Box<Draft>),
    /// Old entries from that index, for a follower.
    LogRead(Index, Vec<Entry>),
    /// The log is unreadable up to that index.
    Rot(Index),
    /// A peer's checkpoint is here. Dropping it keeps its files for the next fetch.
    Fetched(StagedCheckpoint),
    FetchFailed,
    /// The state is waiting for the log to be durable.
    FlushWanted,
    /// The node was exhausted, and now has the space and the file descriptors to start again.
    RoomFound,
    /// Stop leading, and say when another does.
    HandOver(oneshot::Sender<()>),
    Stop,
}

/// The way to the driver, from any thread.
#[derive(Clone)]
pub(crate) struct Inbox(mpsc::UnboundedSender<Event>);

impl Inbox {
    pub fn new() -> (Self, mpsc::UnboundedReceiver<Event>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Self(sender), receiver)
    }

    /// Once the driver has stopped, the event is dropped.
    pub fn post(&self, event: Event) {
        drop(self.0.send(event));
    }
}
