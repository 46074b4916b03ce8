//! Gives the hash of its value to each row that has none, while the node serves.
//!
//! With that hash, a copy of the value is recognised even if every member has lost its slot. Each member does
//! this by itself, since the hash follows from the value and changes no answer.
//!
//! It goes through the rows in short steps, and keeps its place in the record [`BACKFILL_KEY`]. That is written
//! after the rows that it covers, and travels with them, so a crash or a transfer skips none. A pass that ends
//! in its first step leaves no record, and is made again at the next start.

use std::time::Instant;

use bytes::Bytes;
use tidemark_kv::Content;

use crate::blobs::{BlobRead, BlobStore};
use crate::error::StoreError;
use crate::rows::rocks::layout;
use crate::rows::rocks::layout::{BACKFILL_KEY, ROW};
use crate::rows::rocks::{Purpose, Rocks};
use crate::slot::NO_CHECK;

const FIRST: &[u8] = &[ROW];
const END: &[u8] = &[ROW + 1];

/// How far the backfill of a database has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Backfill {
    Unfinished,
    Finished,
}

/// Goes on from its place until the `deadline`, and for at least one row.
///
/// It stops at a value that a peer may yet supply, and passes over one that is lost.
pub(crate) fn take_step(
    rocks: &Rocks,
    blobs: &BlobStore,
    deadline: Instant,
) -> Result<Backfill, StoreError> {
    let view = rocks.view();
    let place = view.get(BACKFILL_KEY)?;
    if place.as_deref() == Some(END) {
        return Ok(Backfill::Finished);
    }
    let mut rows = view.cursor(place.as_deref().unwrap_or(FIRST), END, Purpose::Background);
    rows.next()?;
    while let Some((key, row)) = rows.record() {
        tidemark_task::give_way_sometimes();
        match add_hash(rocks, blobs, key, row) {
            Ok(()) | Err(StoreError::ValueLost { .. }) => rows.next()?,
            Err(error) => return Err(error),
        };
        if Instant::now() >= deadline {
            break;
        }
    }
    let next = rows.record().map(|(key, _)| key);
    if place.is_some() || next.is_some() {
        rocks.replace_if_unchanged(BACKFILL_KEY, place.as_deref(), next.unwrap_or(END))?;
    }
    if place.is_some() && next.is_none() {
        tracing::info!("the backfill of hashes into old rows has finished");
    }
    Ok(if next.is_some() { Backfill::Unfinished } else { Backfill::Finished })
}

/// The hash is taken from the verified value, since a slot alone may be damaged.
fn add_hash(rocks: &Rocks, blobs: &BlobStore, key: &[u8], old: &[u8]) -> Result<(), StoreError> {
    let Some((row, NO_CHECK)) = layout::decode_row_and_check(key, old) else { return Ok(()) };
    if row.value.is_some() {
        return Ok(());
    }
    let (meta, mut value) = (row.meta, Bytes::new());
    let wanted = BlobRead { id: meta.value_id(), len: meta.value_len, value: &mut value };
    blobs.read(&mut [wanted], &|_| Ok(NO_CHECK))?;
    let (blob_check, mut new) = (Some(meta.value_id().check_of(&value)), Vec::new());
    layout::encode_row(&Content { meta, value, blob_check }, &mut new);
    rocks.replace_if_unchanged(key, Some(old), &new)
}
