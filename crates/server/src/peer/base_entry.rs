//! Fetches the entry just before this node's log, for a watcher that starts there.
//!
//! A fetched state comes with an empty log, and a read names that state's revision. Some clients, such as Patroni, then
//! watch from that very revision, and not from the next.

use std::io;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidemark_kv::has_corrupt_effects;
use tidemark_log::{Entry, Position};
use tidemark_store::{StateReply, StateRequest};
use tokio::time::timeout;

use super::handshake::{Handshake, Purpose};
use super::state_call::{Link, framed};

/// Other watchers that are behind wait meanwhile.
const WAIT_MAX: Duration = Duration::from_secs(2);

/// Asks all other members for the entry at `base`. Returns `None` if each that has
/// answered lacks it, and fails if none has answered.
pub(crate) async fn fetch(handshake: &Handshake, base: Position) -> io::Result<Option<Entry>> {
    let partners = handshake.roster.borrow().value_partners(handshake.disk).unwrap_or_default();
    let request = &framed(
        &StateRequest::Entries { first: base.index, last: base.index, with_cut_off: false }
            .encode(),
    );
    let ask = |member| async move {
        timeout(WAIT_MAX, Link::new(member, Purpose::Values).call(handshake, request)).await?
    };
    let mut replies: FuturesUnordered<_> = partners.into_iter().map(ask).collect();
    let is_wanted =
        |it: &Entry| it.position() == base && !has_corrupt_effects(it.kind, &it.payload);
    let mut outcome = None;
    while let Some(reply) = replies.next().await {
        match reply {
            Ok((StateReply::Entries(mut entries), _)) if entries.last().is_some_and(is_wanted) => {
                return Ok(entries.pop());
            }
            Ok(_) => outcome = Some(Ok(None)),
            Err(why) => outcome = outcome.or(Some(Err(why))),
        }
    }
    outcome.unwrap_or(Ok(None))
}
