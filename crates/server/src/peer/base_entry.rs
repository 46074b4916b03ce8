//! Fetches the entry just before this node's log, for a watcher that starts there.
//!
//! A fetched state comes with an empty log, and a read names that state's revision. Some clients, such as Patroni, then
//! watch from that very revision, and not from the next.

use std::io;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidemark_core::status::Status;
use tidemark_kv::has_corrupt_effects;
use tidemark_log::{Entry, Position};
use tidemark_store::{StateReply, StateRequest};
use tokio::time::timeout;

use super::handshake::{Handshake, Purpose};
use super::standby_link::StandbyLink;
use super::state_call::{Link, framed};

/// Other watchers that are behind wait meanwhile.
const WAIT_MAX: Duration = Duration::from_secs(2);

/// Asks all other members for the entry at `base`. Returns `None` if each that has
/// answered lacks it, and fails if none has answered.
pub(crate) async fn fetch(handshake: &Handshake, base: Position) -> io::Result<Option<Entry>> {
    let partners = handshake.roster.borrow().value_partners(handshake.disk).unwrap_or_default();
    let request = &framed(&request_for(base).encode());
    let ask = |member| async move {
        timeout(WAIT_MAX, Link::new(member, Purpose::Values).call(handshake, request)).await?
    };
    let mut replies: FuturesUnordered<_> = partners.into_iter().map(ask).collect();
    let mut outcome = None;
    while let Some(reply) = replies.next().await {
        match reply.map(|(reply, _)| entry_in(reply, base)) {
            Ok(Some(entry)) => return Ok(Some(entry)),
            Ok(None) => outcome = Some(Ok(None)),
            Err(why) => outcome = outcome.or(Some(Err(why))),
        }
    }
    outcome.unwrap_or(Ok(None))
}

/// The same for a standby, which has this status, and asks its source.
pub(crate) async fn fetch_as_standby(
    handshake: &Handshake,
    status: &Status,
    base: Position,
) -> io::Result<Option<Entry>> {
    // It names a leader only once its source's log has met its own.
    let source = status.leader.and(status.standby.as_ref()).and_then(|it| it.source.as_ref());
    let source = source.and_then(|it| it.parse().ok());
    let source = source.ok_or_else(|| io::Error::other("this standby has no source"))?;
    let ask = async {
        let (mut link, standing) =
            StandbyLink::dial(handshake, &source, Purpose::StandbyState).await?;
        let (reply, _) = link.ask(&request_for(base)).await?;
        Ok(entry_in(reply, base).filter(|_| standing.cluster_id == status.cluster_id))
    };
    timeout(WAIT_MAX, ask).await?
}

fn request_for(base: Position) -> StateRequest {
    StateRequest::Entries { first: base.index, last: base.index, with_cut_off: false }
}

fn entry_in(reply: StateReply, base: Position) -> Option<Entry> {
    let StateReply::Entries(mut entries) = reply else { return None };
    entries.pop().filter(|it| it.position() == base && !has_corrupt_effects(it.kind, &it.payload))
}
