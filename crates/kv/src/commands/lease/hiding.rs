//! Deletes all keys of a large lease with one small entry, as a [`RangeTombstone`].

use bytes::Bytes;
use prost::Message;

use crate::commands::Rows;
use crate::refusal::Refusal;
use crate::rows::attachments::{Named, attached_key, is_of_hidden_key};
use crate::rows::keys::{Keys, scan_while};
use crate::rows::range_tombstones::{NAME_PREFIX, RangeTombstone};
use crate::rows::table::Table;

/// The search for a lease's last key is given up after so many. Clients that keep taking keys would spoil a longer draft.
const COUNTED_MAX: i64 = 100_000;
/// The bounds of the range tombstone are cut to this length, since each round of its sweep writes them again.
const BOUND_BYTES_MAX: usize = if cfg!(test) { 1 } else { 128 };

/// Hides the keys of a lease that has some. Returns their number, up to [`COUNTED_MAX`].
pub(super) fn hide_keys(rows: &mut Rows<'_, impl Keys>, id: i64) -> Result<i64, Refusal> {
    let (keys, named) = (rows.before, Named::alone(id));
    if rows.context.listed_weight_max.is_none() {
        return Err(Refusal::TooCostly);
    }
    if keys.range_tombstones().is_full() {
        return Err(Refusal::TooManyRangeTombstones);
    }
    let (mut first, mut last, mut count) = (None, Vec::new(), 0);
    let is_whole = scan_while(keys, (Table::Attachments, named.attachments()), |attachment| {
        if !is_of_hidden_key(attachment, keys.range_tombstones()) {
            let key = attached_key(attachment.key);
            key[..key.len().min(BOUND_BYTES_MAX)].clone_into(&mut last);
            first.get_or_insert_with(|| Bytes::copy_from_slice(&last));
            count += 1;
        }
        Ok(count < COUNTED_MAX)
    })?;
    let range_tombstone = RangeTombstone {
        key: first.expect("the lease has keys"),
        range_end: end_of_prefix(if is_whole { &last } else { &[] }),
        lease: Some(id),
        ..RangeTombstone::default()
    };
    // No delete has this ordinal, so no other draft after the same entry takes this name.
    let name = [NAME_PREFIX, &rows.at.0.to_be_bytes(), &u32::MAX.to_be_bytes(), &id.to_be_bytes()];
    rows.set(Table::RangeTombstones, name.concat().into(), range_tombstone.encode_to_vec().into());
    Ok(count)
}

/// The `range_end` after all keys that begin with `prefix`.
fn end_of_prefix(prefix: &[u8]) -> Bytes {
    match prefix.iter().rposition(|byte| *byte < u8::MAX) {
        Some(place) => [&prefix[..place], &[prefix[place] + 1]].concat().into(),
        None => Bytes::from_static(&[0]),
    }
}
