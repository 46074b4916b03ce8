//! Works out the counts of a new snapshot, from those of the last and the changes in one memtable.

use tidemark_log::Index;

use super::buckets::Counts;
use super::lists::ListWriter;
use crate::rows::memtable::Presence;
use crate::rows::rocks::layout::COUNTS_KEY;
use crate::rows::rocks::records::Record;

/// A list may take this much, and half as much as its memtable.
///
/// Long keys that share no prefix make a list over twice as large as their rows. It would take the room that a small disk
/// keeps for the snapshot, and then that for the compaction which drops it.
const LIST_BYTES_MIN: usize = 256 << 10;

pub(crate) struct Tally {
    counts: Counts,
    last: Index,
    /// The bucket of the last change.
    place: usize,
    list: Option<ListWriter>,
    list_bytes_max: usize,
}

impl Tally {
    /// Begins the flush of a memtable of `bytes`, whose last entry is `last`.
    pub fn new(counts: Counts, (last, bytes): (Index, usize), is_list_wanted: bool) -> Self {
        let list = is_list_wanted.then(|| ListWriter::new(last));
        Self { counts, last, place: 0, list, list_bytes_max: LIST_BYTES_MIN + bytes / 2 }
    }

    /// Takes the changes to one key, which is higher than the last.
    pub fn add(&mut self, key: &[u8], changes: impl Iterator<Item = Presence>) {
        let mut sum = 0;
        for change in changes {
            sum += change.step;
            self.list.iter_mut().for_each(|list| list.add(key, change));
        }
        self.list.take_if(|list| list.bytes() > self.list_bytes_max);
        if sum != 0 {
            let buckets = &mut self.counts.buckets;
            while buckets.get(self.place + 1).is_some_and(|next| *next.first <= *key) {
                self.place += 1;
            }
            let count = &mut buckets[self.place].count;
            *count = count.and_then(|count| count.checked_add_signed(sum));
        }
    }

    /// Takes the value of the memtable's record of its progress.
    pub fn note_progress(&mut self, progress: &[u8]) {
        progress.clone_into(&mut self.counts.progress);
    }

    /// Returns the new counts, and the records that hold them, in the order of their keys.
    pub fn finish(mut self) -> (Counts, Vec<Record>) {
        self.counts.join_small_buckets();
        if self.list.is_none() {
            self.counts.listed_after = self.counts.listed_after.max(self.last);
        }
        let mut records = self.list.map(ListWriter::finish).unwrap_or_default();
        records.push((COUNTS_KEY.into(), self.counts.encode().into()));
        (self.counts, records)
    }
}
