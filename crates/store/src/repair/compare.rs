//! Compares the rows that this state stores with those of another member.
//!
//! The running hash proves only what a state has applied. A state can have the right hash and still lack a row.
//!
//! The two states need not be at the same index, because each row names the entry that wrote it, and has not changed
//! since. So if one state has a row of entry 5 at index 9, every state must have that row at the indexes 5 to 9.
//! The member sends a [`Page`]. Its rows are looked for in an earlier view of ours, and the rows of a later view
//! are looked for in the page. A row that was written in between is left to the next pass.

use std::collections::BTreeMap;

use tidemark_kv::{Progress, Row};
use tidemark_log::Index;

use crate::blobs::NO_CHECK;
use crate::database::page::{LAST_END, Page};
use crate::database::view::StoreView;
use crate::error::StoreError;
use crate::rows::rocks::Purpose;
use crate::rows::rocks::layout::{ROW, decode_row_and_check};

/// Where a pass over the rows begins.
pub const FIRST_ROW: &[u8] = &[ROW];
/// A comparison ends early once the differing keys are this large. A short page may lack millions of our rows.
const FOUND_BYTES_MAX: usize = if cfg!(test) { 1 << 10 } else { 256 << 10 };

/// What became of a [comparison](crate::Store::compare).
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Compared {
    /// The rows before this key have been compared. The next page begins with it.
    Before(Vec<u8>),
    /// All remaining rows have been compared.
    ToTheEnd,
    /// The page is older than the view. Ask for it again.
    PageIsEarly,
    /// The state has yet to reach the page's index. Try the same page again.
    PageIsLate,
    /// The page proves nothing. It is empty for a bad block, or is not known to be of this state's history.
    Unrelated,
}

/// The keys of the records that differ, each with what we have and what the member has, in words.
pub(crate) type Found = BTreeMap<Vec<u8>, [String; 2]>;

/// A row, and the hash of its long value.
type Stored<'a> = (Row<'a>, u64);

/// Compares a member's `page` of the records `from` a key with two views of one database.
pub(crate) fn compare(
    [earlier, later]: [&StoreView; 2],
    from: &[u8],
    page: &Page,
    found: &mut Found,
) -> Result<Compared, StoreError> {
    let index = |progress: Progress| progress.position.index;
    if index(page.progress) < index(earlier.progress()) {
        return Ok(Compared::PageIsEarly);
    }
    if index(page.progress) > index(later.progress()) {
        return Ok(Compared::PageIsLate);
    }
    if !(page.goes_on_from(from) && is_of_our_history(page, earlier)) {
        return Ok(Compared::Unrelated);
    }
    let mut end = page.end.clone();
    let rows = page
        .records
        .iter()
        .filter_map(|(key, value)| decode_row_and_check(key, value).map(|row| (&key[..], row)));
    let mut unmatched: BTreeMap<&[u8], Stored<'_>> = rows.collect();

    let mut found_bytes = 0;
    let mut records = later.records().cursor(from, &end, Purpose::Background);
    while let Some((key, value)) = records.next()? {
        if found_bytes >= FOUND_BYTES_MAX {
            end = key.to_vec();
            break;
        }
        let ours = decode_row_and_check(key, value);
        let Some(ours) = ours.filter(|it| was_written_by(it, index(page.progress))) else {
            continue;
        };
        let theirs = unmatched.remove(key);
        if !theirs.as_ref().is_some_and(|theirs| are_same(&ours, theirs)) {
            found_bytes += key.len();
            found.insert(key.to_vec(), [Some(&ours), theirs.as_ref()].map(describe));
        }
    }

    for (key, theirs) in unmatched.range(..&end[..]) {
        if !was_written_by(theirs, index(earlier.progress())) {
            continue;
        }
        let value = earlier.records().get(key)?;
        let ours = value.as_deref().and_then(|value| decode_row_and_check(key, value));
        if !ours.as_ref().is_some_and(|ours| are_same(ours, theirs)) {
            found.insert(key.to_vec(), [ours.as_ref(), Some(theirs)].map(describe));
        }
    }
    Ok(if end == LAST_END { Compared::ToTheEnd } else { Compared::Before(end) })
}

/// Only states that have applied the same entries must have the same rows.
///
/// A relaxed cluster loses entry 10, which C has applied, and puts another there. Until C learns of that, its rows
/// differ, and nothing is wrong with ours.
fn is_of_our_history(page: &Page, earlier: &StoreView) -> bool {
    page.progress == earlier.progress() || earlier.database().trail.lock().has(page.progress)
}

/// A row says nothing about the indexes before the entry that wrote it.
fn was_written_by((row, _): &Stored<'_>, index: Index) -> bool {
    row.meta.value_id().index <= index
}

/// Each member's [backfill](crate::database::backfill) adds the hashes in its own time.
pub(crate) fn are_same((one, check): &Stored<'_>, (other, other_check): &Stored<'_>) -> bool {
    (one.meta, one.value) == (other.meta, other.value)
        && (check == other_check || [check, other_check].contains(&&NO_CHECK))
}

pub(crate) fn describe(row: Option<&Stored<'_>>) -> String {
    row.map_or("nothing".to_owned(), |(row, _)| format!("revision {}", row.meta.mod_revision))
}
