//! The connections between members.
//!
//! Each node dials every other node twice, and sends only on the connections that it dialled. The
//! *bulk* connection carries entries and forwarded calls. The *control* connection carries
//! everything small, so that a heartbeat never queues behind bulk data. A state transfer has a
//! third connection for as long as it lasts, and so has the call that fetches single [`values`].
//!
//! No message is ever resent here. When messages may have been lost, the core is told. An empty frame
//! is no message, and only keeps its connection from looking idle.
//!
//! `outbound` dials and `inbound` accepts. Both begin with a `handshake`, in which `roster` checks
//! the peer's certificate and `occupants` checks that the peer is not a copy of a member.
//! If a handshake fails, a `challenge` finds out whether a recovered cluster answers there.
//! `receiver` says which thread reads. `catch_up` and `transfer` help a member that has fallen behind.
//! `comparison` looks for rows that differ between members, and `tail` for the bad entries of a log that was cut.
//! `lifeline` and `acceptor` show a follower at once that its leader has been killed.
//! `standby_link` is the connection of a standby, which is no member.

mod acceptor;
pub(crate) mod base_entry;
pub(crate) mod catch_up;
mod challenge;
pub(crate) mod comparison;
mod frame;
mod handshake;
mod inbound;
mod invitations;
mod lifeline;
mod occupants;
mod outbound;
mod piggyback;
mod protocol;
pub(crate) mod read_threads;
mod receiver;
mod redial;
mod resend_check;
mod roster;
mod standby_keys;
pub(crate) mod standby_link;
pub(crate) mod state_call;
pub(crate) mod state_server;
mod tail;
pub(crate) mod transfer;
pub(crate) mod values;

use std::sync::Arc;

use tidemark_core::PeerMessage;
use tidemark_core::archive::Claim;
use tidemark_replica::{Invitation, Name, RefusedCaller, SeededNode};
use tokio::sync::OwnedSemaphorePermit;

pub(crate) use self::handshake::{Handshake, Purpose};
pub(crate) use self::inbound::PeerListener;
pub(crate) use self::outbound::Links;
pub(crate) use self::receiver::Receiver;
pub(crate) use self::roster::{Peer, Roster, RosterPublisher};

/// A connection to the peer port that has said no more than what a standby wants it for, and its origin.
pub(crate) type StandbyCaller = (std::net::TcpStream, std::net::SocketAddr, Purpose);

/// Bytes from the kernel's generator. TLS cannot work without that either.
pub(crate) fn unpredictable<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the kernel gives random numbers");
    bytes
}

/// What the connections report to the driver.
#[derive(Debug)]
pub(crate) enum PeerEvent {
    /// Messages have arrived from this peer, in the order in which it sent them. The permit is one of the
    /// few reads that their connection may be ahead of the driver.
    Messages(Arc<Peer>, occupants::Admission, Vec<PeerMessage>, OwnedSemaphorePermit),
    /// An attempt to connect to that name, at that address, has ended.
    Dialled(Name, String, Option<SeededNode>),
    /// That attempt, which began at this time, has found nothing listening at its address.
    Closed(String, std::time::Instant),
    /// A caller of that name was refused, and may belong to a live cluster. Or that name has refused this node.
    Refused(Name, RefusedCaller),
    /// A member of a live cluster has called this node, which belongs to none.
    Invited(Name, Invitation),
    /// A caller that has the cluster's secret says that a promotion has made this cluster.
    Announced(Claim),
    /// Both of our connections to that name are up.
    Up(Name),
    /// One of our connections to that name has ended, so messages to it may have been lost.
    Down(Name),
    /// That name could not be dialled, for this reason. Or the process whose connection has just ended
    /// did not answer again at once.
    Unreachable(Name, String),
    /// That name has dialled us, so it is running and worth dialling at once.
    InboundOpened(Name),
    /// A connection on which that name had sent something has ended, so messages from it may have been lost.
    InboundClosed(Name),
    /// An entry that this node was about to send fails its own hashes.
    CorruptEntry,
}
