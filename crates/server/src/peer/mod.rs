//! Connections between members.
//!
//! Each node dials each other twice, and sends only on what it dialled. One connection carries
//! entries and forwarded calls, the other everything small, so a heartbeat never queues behind
//! bulk data. A state transfer has a third, for as long as it lasts.
//!
//! Nothing is ever resent. When messages may have been lost, the core is told.

pub(crate) mod catch_up;
mod frame;
mod handshake;
mod inbound;
mod occupants;
mod outbound;
mod roster;
pub mod transfer;

use std::sync::Arc;

use tidemark_core::PeerMessage;
use tidemark_replica::Name;

pub(crate) use self::handshake::{Handshake, Purpose};
pub(crate) use self::inbound::PeerListener;
pub(crate) use self::outbound::Links;
pub(crate) use self::roster::{Peer, RosterPublisher};

/// What the connections tell the core.
#[derive(Debug)]
pub(crate) enum PeerEvent {
    Messages(Arc<Peer>, Vec<PeerMessage>),
    /// Both of our connections to that name are up.
    Up(Name),
    /// They are not any more.
    Down(Name),
    /// It has dialled us, so it is worth dialling.
    InboundOpened(Name),
    /// One of its connections to us has ended.
    InboundClosed(Name),
}
