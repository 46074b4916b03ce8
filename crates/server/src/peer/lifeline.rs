//! Notices within a millisecond that the leader's process has been killed.
//!
//! A follower keeps a *lifeline* to its leader: a connection that carries nothing, and whose other end the
//! leader's [acceptor](super::acceptor) holds. If it ends and the leader's port then refuses connections, the
//! core is told what the other connections will show some tens of milliseconds later. A proxy may close a
//! lifeline at any time, so its end alone shows nothing.

use std::convert::Infallible;
use std::io::ErrorKind;
use std::time::Duration;

use futures_util::future::OptionFuture;
use tidemark_replica::Name;
use tokio::io::AsyncReadExt;

use super::{Handshake, PeerEvent, Purpose};
use crate::mailbox::Mailbox;

/// The pause after a lifeline could not be made, or has ended.
const PAUSE: Duration = Duration::from_secs(1);

/// Keeps a lifeline to whichever other node leads.
pub(crate) async fn keep(handshake: Handshake, events: Mailbox<PeerEvent>) {
    let mut roster = handshake.roster.clone();
    loop {
        let leader = roster.borrow().leader();
        let other = leader.as_ref().filter(|(name, _)| *name != handshake.name);
        let watching = other.map(|(name, address)| watch(&handshake, &events, name, address));
        tokio::select! {
            Some(never) = OptionFuture::from(watching.map(Box::pin)) => match never {},
            changed = roster.wait_for(|it| it.leader() != leader) => if changed.is_err() {
                return;
            },
        }
    }
}

async fn watch(
    handshake: &Handshake,
    events: &Mailbox<PeerEvent>,
    name: &Name,
    address: &str,
) -> Infallible {
    let dial = || async { handshake.dial(name, address, Purpose::Lifeline, &mut None).await };
    let mut dialled = dial().await;
    loop {
        if let Ok((mut lifeline, _)) = dialled {
            let _ = lifeline.read(&mut [0]).await;
            dialled = dial().await;
            // A call that reaches the port just before it closes is reset, and not refused.
            if dialled.as_ref().is_err_and(|it| it.kind() != ErrorKind::ConnectionRefused) {
                dialled = dial().await;
            }
            if let Err(error) = &dialled
                && error.kind() == ErrorKind::ConnectionRefused
            {
                events.post(PeerEvent::InboundClosed(name.clone()));
                events.post(PeerEvent::Unreachable(name.clone(), error.to_string()));
            }
        }
        tokio::time::sleep(PAUSE).await;
        if dialled.is_err() {
            dialled = dial().await;
        }
    }
}
