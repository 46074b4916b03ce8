//! The bytes of the *list* that a flush writes: its changes of presence, in the order of their keys.
//!
//! ```text
//! '{' last 0x00 last_key    sum_before (shared suffix_len suffix age_and_kind)*     a page
//! '{' last 0x01             sum                                                     the end
//! ```
//!
//! `last` is the last entry of the flush, in 8 big-endian bytes. A sum counts 1 for each creation and -1 for each
//! deletion on the earlier pages, in zigzag form. `age_and_kind` is twice the distance of the change's entry from
//! `last`, plus one for a deletion. A list expires like an [undo record](crate::rows::rocks::undo) of the entry `last`.

use tidemark_log::Index;

use super::buckets::{put_key, take_key};
use crate::rows::memtable::Presence;
use crate::rows::rocks::layout::LIST;
use crate::rows::rocks::records::Record;
use crate::varint::{self, numbers};

/// A page ends with the first key that takes it beyond this size.
const PAGE_BYTES: usize = if cfg!(test) { 64 } else { 2 << 10 };

/// The key from which on the page with `key` is the next record. Without a key, that is the list's end.
pub(super) fn page_key(last: Index, key: Option<&[u8]>) -> Vec<u8> {
    [&[LIST][..], &last.0.to_be_bytes(), &[key.is_none().into()], key.unwrap_or_default()].concat()
}

/// The last entry of the flush, if this is the key of a record in a list.
pub(crate) fn list_index_of(record_key: &[u8]) -> Option<Index> {
    Some(Index(u64::from_be_bytes(*record_key.strip_prefix(&[LIST])?.first_chunk()?)))
}

/// Shows `visit` each change on a page of the list `last`. Returns the sum of those on its earlier pages.
pub(super) fn read_page(
    mut page: &[u8],
    last: Index,
    mut visit: impl FnMut(&[u8], Presence),
) -> Option<i64> {
    let ([sum], mut key) = (numbers(&mut page)?, Vec::new());
    while !page.is_empty() {
        take_key(&mut page, &mut key)?;
        let [age_and_kind] = numbers(&mut page)?;
        let index = Index(last.0.checked_sub(age_and_kind / 2)?);
        visit(&key, Presence { index, step: if age_and_kind % 2 == 0 { 1 } else { -1 } });
    }
    Some((sum >> 1).cast_signed() ^ -(sum & 1).cast_signed())
}

/// Makes the records of one list.
pub(super) struct ListWriter {
    last: Index,
    records: Vec<Record>,
    /// The size of those records.
    bytes: usize,
    page: Vec<u8>,
    /// The key of the last change.
    key: Vec<u8>,
    sum: i64,
}

impl ListWriter {
    pub fn new(last: Index) -> Self {
        Self { last, records: Vec::new(), bytes: 0, page: Vec::new(), key: Vec::new(), sum: 0 }
    }

    /// Adds a change, whose key is no lower than the last.
    pub fn add(&mut self, key: &[u8], Presence { index, step }: Presence) {
        if self.page.len() >= PAGE_BYTES && key != self.key {
            self.end_page();
        }
        if self.page.is_empty() {
            self.begin_page();
        }
        put_key(key, &self.key, &mut self.page);
        varint::put(&mut self.page, &[2 * (self.last.0 - index.0) + u64::from(step < 0)]);
        key.clone_into(&mut self.key);
        self.sum += step;
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The keys and values of the records, in order. A list without changes has none.
    pub fn finish(mut self) -> Vec<Record> {
        if !self.page.is_empty() {
            self.end_page();
            self.begin_page();
            self.records.push((page_key(self.last, None).into(), self.page.into()));
        }
        self.records
    }

    fn begin_page(&mut self) {
        varint::put(&mut self.page, &[(self.sum << 1 ^ self.sum >> 63).cast_unsigned()]);
        self.key.clear();
    }

    fn end_page(&mut self) {
        self.records.push((page_key(self.last, Some(&self.key)).into(), self.page[..].into()));
        self.bytes += self.key.len() + self.page.len();
        self.page.clear();
    }
}
