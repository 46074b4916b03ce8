//! Cuts buckets that are too large, or of unknown size, into smaller ones, and checks the others. It counts their keys in the tables.

use std::sync::Arc;

use tidemark_kv::Table;

use super::buckets::{Bucket, Counts, shared_len};
use crate::error::StoreError;
use crate::rows::rocks::layout::{row_key, table_end};
use crate::rows::rocks::view::{Cursor, Purpose, RecordView};

/// A step ends with the first cut after it has read this much.
const STEP_BYTES: usize = if cfg!(test) { 4 << 10 } else { 1 << 20 };

/// Cuts buckets off the front of the one at `place`. `tables` are those that `counts` are of. Returns the new counts,
/// and how many bytes it has read.
pub(crate) fn split_step(
    tables: &RecordView,
    counts: &Counts,
    place: usize,
) -> Result<(Counts, usize), StoreError> {
    let Bucket { first, count: mut left } = counts.buckets[place].clone();
    let mut rows = rows_of(tables, counts, place);

    let (keys_max, mut bytes) = (counts.bucket_keys(), 0);
    let (mut pieces, mut first, mut count, mut last_key) = (Vec::new(), first, 0, Vec::new());
    let last_count = loop {
        let Some((record_key, row)) = rows.next()? else { break Some(count) };
        let key = &record_key[1..];
        tidemark_task::give_way_sometimes();
        bytes += record_key.len() + row.len();
        if count == keys_max {
            // The shortest key that lies after the one row, and not after the other.
            let cut = key[..=shared_len(key, &last_key)].into();
            pieces.push(Bucket { first: std::mem::replace(&mut first, cut), count: Some(count) });
            left = left.and_then(|left| left.checked_sub(count));
            count = 0;
            if bytes >= STEP_BYTES || left.is_some_and(|left| left <= keys_max) {
                break left;
            }
        }
        count += 1;
        if count == keys_max {
            key.clone_into(&mut last_key);
        }
    };
    pieces.push(Bucket { first, count: last_count });
    let mut counts = counts.clone();
    counts.buckets.splice(place..=place, pieces);
    Ok((counts, bytes))
}

/// What a second count of one bucket has found.
pub(crate) struct Recounted {
    /// The right counts, if that bucket's was wrong.
    pub corrected: Option<Counts>,
    /// Where the next bucket begins, if there is one.
    pub next: Option<Arc<[u8]>>,
    pub read_bytes: usize,
}

/// Counts the bucket of `key` again. A change of presence is false on a node whose row differed from the leader's.
pub(crate) fn recount(
    tables: &RecordView,
    counts: &Counts,
    key: &[u8],
) -> Result<Recounted, StoreError> {
    let place = counts.place_of(key);
    let (mut rows, mut count, mut read_bytes) = (rows_of(tables, counts, place), 0, 0);
    while let Some((key, row)) = rows.next()? {
        tidemark_task::give_way_sometimes();
        count += 1;
        read_bytes += key.len() + row.len();
    }
    let corrected = (counts.buckets[place].count != Some(count)).then(|| {
        // The lists have the same false changes.
        let mut corrected = Counts { listed_after: counts.applied(), ..counts.clone() };
        corrected.buckets[place].count = Some(count);
        corrected
    });
    let next = counts.buckets.get(place + 1).map(|next| next.first.clone());
    Ok(Recounted { corrected, next, read_bytes })
}

fn rows_of<'a>(tables: &'a RecordView, counts: &Counts, place: usize) -> Cursor<'a> {
    let next = counts.buckets.get(place + 1);
    let end = next.map_or_else(|| table_end(Table::Keys), |it| row_key(Table::Keys, &it.first));
    tables.cursor(&row_key(Table::Keys, &counts.buckets[place].first), &end, Purpose::Background)
}
