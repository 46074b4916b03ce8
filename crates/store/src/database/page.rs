//! Reads a state's records in pages, for as far as its tables are sound. Mends and comparisons use them.

use tidemark_kv::Progress;

use crate::database::view::StoreView;
use crate::rows::rocks::layout::LIST;
use crate::rows::rocks::{Purpose, Record};

/// A page ends once it is this large.
pub(crate) const PAGE_BYTES: usize = if cfg!(test) { 2 << 10 } else { 256 << 10 };
/// Where the last page ends. That leaves out the counts, which are of the tables alone.
pub(crate) const LAST_END: &[u8] = &[LIST];
/// The search for a bad block ends at a bound of this length. The key of an undo record can have half as much.
const END_BYTES_MAX: usize = 64 << 10;

/// All the records that a state has from the key that was asked for, and before `end`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    /// What that state had applied.
    pub(crate) progress: Progress,
    pub(crate) records: Vec<Record>,
    /// Where the next page begins. It is empty if nothing could be read.
    pub(crate) end: Vec<u8>,
}

impl Page {
    /// A page that says nothing of the keys after its last record.
    pub(crate) fn through_last_record(progress: Progress, records: Vec<Record>) -> Self {
        let end = records.last().map(|(key, _)| [key, &[0][..]].concat()).unwrap_or_default();
        Self { progress, records, end }
    }

    /// Whether it can be the answer to a request for the records from `key` on, and says anything about them.
    pub(crate) fn goes_on_from(&self, key: &[u8]) -> bool {
        key < &self.end[..]
            && &self.end[..] <= LAST_END
            && self.records.iter().all(|(it, _)| (key..&self.end[..]).contains(&&it[..]))
            && self.records.is_sorted_by(|one, next| one.0 < next.0)
    }
}

impl StoreView {
    /// The records from the key `from` on, as far as they can be read. An error fails nothing.
    pub(crate) fn page(&self, from: &[u8]) -> Page {
        let page = self.page_between(from, LAST_END);
        if page.end.is_empty() { self.page_up_to_bad_block(from).unwrap_or(page) } else { page }
    }

    /// RocksDB does not say how many deletions it has passed before a bad block. So this searches for the highest
    /// bound at which it stops in time, one byte of that key after the other.
    ///
    /// Each member has a different bad block among the same deleted rows. If a page ended at its last record,
    /// each would begin before those rows, and none could get across.
    fn page_up_to_bad_block(&self, from: &[u8]) -> Option<Page> {
        let mut page = self.page_between(from, &[from, &[0]].concat());
        let mut prefix = Vec::new();
        if page.end.is_empty() {
            return None;
        }
        // The end that is known begins with `prefix`, and so does the one that is sought.
        while page.end.starts_with(&prefix) && prefix.len() < END_BYTES_MAX {
            let lowest = page.end.get(prefix.len()).map_or(0, |byte| u16::from(*byte) + 1);
            let mut untried = lowest..if prefix.is_empty() { LIST.into() } else { 256 };
            while !untried.is_empty() && page.records.is_empty() {
                let byte = untried.start.midpoint(untried.end);
                let further = self.page_between(&page.end, &[&prefix[..], &[byte as u8]].concat());
                if further.end.is_empty() {
                    untried.end = byte;
                } else {
                    untried.start = byte + 1;
                    page = further;
                }
            }
            prefix.push(page.end.get(prefix.len()).copied().unwrap_or(0));
        }
        Some(page)
    }

    fn page_between(&self, from: &[u8], end: &[u8]) -> Page {
        let mut cursor = self.records().cursor(from, end, Purpose::Background);
        let (progress, mut records, mut bytes) = (self.progress(), Vec::new(), 0);
        loop {
            match cursor.next() {
                Ok(Some((key, value))) if bytes < PAGE_BYTES => {
                    bytes += key.len() + value.len();
                    records.push((key.into(), value.into()));
                }
                Ok(None) => return Page { progress, records, end: end.to_vec() },
                Ok(Some(_)) | Err(_) => return Page::through_last_record(progress, records),
            }
        }
    }
}
