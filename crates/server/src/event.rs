//! Everything that the driver's thread is told.
//!
//! The channel has no bound of its own, because each sender has one: the door for calls, the
//! core's window for prefetches, one read at a time for sockets and for old entries.

use tidemark_core::Operation;
use tidemark_log::{Index, Notice};
use tokio::sync::{mpsc, oneshot};

use crate::admission::Caller;
use crate::mailbox::Mailbox;
use crate::peer::PeerEvent;
use crate::peer::catch_up::CatchUpEvent;
use crate::workers::apply::Report;
use crate::workers::readers::ReaderEvent;

pub(crate) enum Event {
    Call(Caller, Operation),
    Peer(PeerEvent),
    Log(Notice),
    State(Report),
    Reader(ReaderEvent),
    CatchUp(CatchUpEvent),
    /// The log is unreadable up to that index.
    LogCorrupted(Index),
    /// The state is waiting for the log to be durable.
    SyncWanted,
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

    /// Returns a mailbox whose events reach the driver wrapped by `wrap`.
    pub fn mailbox<T>(&self, wrap: impl Fn(T) -> Event + Send + Sync + 'static) -> Mailbox<T> {
        let inbox = self.clone();
        Mailbox::new(move |event| inbox.post(wrap(event)))
    }

    /// Once the driver has stopped, the event is dropped.
    pub fn post(&self, event: Event) {
        drop(self.0.send(event));
    }
}
