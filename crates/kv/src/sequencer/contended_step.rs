//! Saves the draft of a closed lease's step, although other writes have taken some of its keys.
//!
//! Clients confirm or delete single holds while their lease ends. If each such write spoiled the draft, a hundred a second
//! would keep all the other holds alive. The work here is bounded by one entry, and is done only after such a conflict.

use prost::Message;
use tidemark_log::Index;

use crate::lease::Revoked;
use crate::request::request_ref::RequestRef;
use crate::rows::table::attachment_key;
use crate::sequencer::conflicts::Conflicts;
use crate::sequencer::draft::{DraftEffects, closed_lease_of};
use crate::state::layer::Layer;
use crate::{Draft, DraftReply, Effects, EncodedResponse, Response, Table, revision};

/// Makes the draft of a step hide its lease's keys, if too much has changed to list them. Returns whether it may then be
/// adopted as it is.
///
/// A range tombstone takes whichever keys have the lease when it begins. A closed lease gains none, so the drafted span still has them all.
pub(crate) fn resort_to_hiding(
    request: &RequestRef<'_>,
    draft: &mut Draft,
    conflicts: &Conflicts,
) -> bool {
    if closed_lease_of(request).is_none()
        || !conflicts.none_to_leases_since(draft.at)
        || conflicts.changes_since(draft.at).is_some()
    {
        return false;
    }
    if let Some(hiding) = &mut draft.hiding
        && let Ok(listing) = &mut draft.outcome
    {
        // The long one is dropped with the draft, on another thread.
        std::mem::swap(hiding, listing);
    }
    draft.outcome.as_ref().is_ok_and(|(effects, _)| effects.keys.hides_rows())
}

/// The draft's outcome after the entry `saw`, without the keys that `changes` have detached. Returns `None` if the
/// request is no such step, or its lease has changed.
///
/// A closed lease gains no key, and none of its keys can be updated. So any change to an attachment is its removal.
pub(crate) fn without_detached_keys(
    request: &RequestRef<'_>,
    draft: &Draft,
    changes: &Layer,
    saw: Index,
) -> Option<(DraftEffects, DraftReply)> {
    let id = closed_lease_of(request)?;
    if changes.get(Table::Leases, &id.to_be_bytes()).is_some() {
        return None;
    }
    let (drafted, reply) = draft.outcome.as_ref().ok()?;
    let Response::Command(reply) = reply.clone().finish() else { return None };
    let mut revoked: Revoked = reply.decode_body()?;
    let mut effects = Vec::new();
    for effect in Effects::new(saw + 1, drafted.payload.clone()) {
        let effect = effect.expect("the draft encoded these");
        let change = match effect.table {
            Table::Keys => changes.get(Table::Attachments, &attachment_key(id, &effect.key)),
            table => changes.get(table, &effect.key),
        };
        match change {
            None => effects.push(effect.copied(|it| &*request.arena.alloc_slice_copy(it))),
            Some((_, it)) if it.content.is_none() => {
                revoked.deleted -= i64::from(effect.table == Table::Keys);
            }
            Some(_) => return None,
        }
    }
    let revision = revision(if effects.is_empty() { saw } else { saw + 1 });
    let reply = EncodedResponse { revision, body: vec![revoked.encode_to_vec().into()] };
    let effects = DraftEffects::new(&effects, saw, drafted.payload.len()).ok()?;
    Some((effects, DraftReply::new(Response::Command(reply), saw)))
}
