//! Moves a prepared *blind put* behind a later change to its key.
//!
//! Such a put sets one key whatever that holds. Only its previous row, its version and its `create_revision` depend on the
//! writes before it. So a hot key costs the sequencer one short list for each put: it neither reads the request again, nor
//! copies or hashes the value.

use tidemark_log::Index;
use tidemark_mutant::mutant;

use crate::entry::encode_list_alone;
use crate::state::changed_rows::{Change, ChangedRows, Found};
use crate::{Effect, Meta, Previous, Row, Table};

/// Overwrites `list` with that of the put in `effects`, as the entry at `index`, and returns its change. Returns `None` if the
/// request must be evaluated again. It was prepared against a view at `at`.
pub(super) fn follow_overlay(
    (effects, change): (&[u8], Change),
    overlay: &ChangedRows,
    (at, index): (Index, Index),
    list: &mut Vec<u8>,
) -> Option<Change> {
    let (Effect { key, content, .. }, body_hash) = change.place.effect_and_hash_in(index, effects);
    let (prepared, value) = content.expect("a put has a value");
    let old = overlay.latest(Table::Keys, key).filter(|it| may_follow(it, at))?.effect.content;
    let meta = Meta::of_put(old.map(|(meta, _)| meta), prepared.value_id(), value.len());
    let row = old.map(|(meta, value)| Row::new(Table::Keys, key, meta, value));
    let previous = row.map(|row| Previous::of(row, None, |it| it));
    let effect = Effect { table: Table::Keys, key, content: Some((meta, value)), previous };
    list.clear();
    encode_list_alone(&effect, index, body_hash, list);
    Some(change.moved_to(list))
}

/// The replaced row must be later than the view, whose range tombstones then cannot hide it. It must have no lease either.
///
/// Ada holds a slot under a lease, and then confirms it with a plain put. If that put only replaced the row, the key would stay
/// attached, and the end of the lease would delete her booking.
fn may_follow(replaced: &Found<'_>, at: Index) -> bool {
    mutant!(FollowLeasedRow => return replaced.index() > at);
    replaced.index() > at && replaced.effect.content.is_none_or(|(meta, _)| meta.lease == 0)
}
