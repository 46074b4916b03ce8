//! Everything that other threads tell the driver, which turns most of it into the core's inputs.
//!
//! The channel has no bound of its own, because each sender has one. The API server's budget bounds the calls,
//! the core's window bounds the prefetches, and a socket or a read of old entries has a few events in
//! the channel at most.

use tidemark_core::NewCall;
use tidemark_core::archive::Claim;
use tidemark_log::{Index, Notice};
use tokio::sync::{mpsc, oneshot, watch};

use crate::api::call::caller::Caller;
use crate::mailbox::Mailbox;
use crate::peer::PeerEvent;
use crate::peer::catch_up::CatchUpEvent;
use crate::workers::apply::Report;
use crate::workers::readers::ReaderEvent;
use crate::workers::space::SpaceEvent;

pub(crate) enum Event {
    /// A client has made a call.
    Call(NewCall<Caller>),
    /// From the connections to other nodes.
    Peer(PeerEvent),
    /// From the log's threads.
    Log(Notice),
    /// From the thread that applies entries.
    State(Report),
    /// From the threads that read the state.
    Reader(ReaderEvent),
    /// From a read of old entries, or the transfer of a checkpoint.
    CatchUp(CatchUpEvent),
    /// The log is unreadable up to that index.
    LogCorrupted(Index),
    /// A snapshot of the state is waiting for the log to be durable.
    SyncWanted,
    Space(SpaceEvent),
    /// A promotion has made this cluster, which may have replaced this node's.
    Promoted(Claim),
    /// The bytes of the trail that end at this index.
    TrailRead((tidemark_log::Index, tidemark_replica::TrailBytes)),
    /// The archive's last commit, if it has any and could be read.
    ArchiveAnswered(Option<tidemark_replica::KnownCommit>),
    /// The node must start again, as a standby.
    Restart,
    /// The node is about to stop.
    StepDown {
        /// It is dropped once the leadership has been passed on.
        done: oneshot::Sender<()>,
        /// It is told whether open calls are still worth waiting for, until the driver ends.
        may_finish_calls: watch::Sender<bool>,
    },
    /// The driver must end, once the open calls have been answered.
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
