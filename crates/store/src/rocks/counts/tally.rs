//! Works out the counts of a new snapshot, from those of the last and the changes in one memtable.

use tidemark_log::Index;

use super::buckets::Counts;
use super::lists::ListWriter;
use crate::memtable::Presence;
use crate::rocks::layout::COUNTS_KEY;
use crate::rocks::records::Record;

pub(crate) struct Tally {
    counts: Counts,
    /// The bucket of the last change.
    place: usize,
    list: Option<ListWriter>,
}

impl Tally {
    /// Begins the flush of a memtable whose last entry is `last`. It writes a list only if it `keeps_history`.
    pub fn new(mut counts: Counts, last: Index, keeps_history: bool) -> Self {
        if !keeps_history {
            counts.listed_after = counts.listed_after.max(last);
        }
        Self { counts, place: 0, list: keeps_history.then(|| ListWriter::new(last)) }
    }

    /// Takes the changes to one key, which is higher than the last.
    pub fn add(&mut self, key: &[u8], changes: impl Iterator<Item = Presence>) {
        let mut sum = 0;
        for change in changes {
            sum += change.step;
            self.list.iter_mut().for_each(|list| list.add(key, change));
        }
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
        let mut records = self.list.map(ListWriter::finish).unwrap_or_default();
        records.push((COUNTS_KEY.into(), self.counts.encode().into()));
        (self.counts, records)
    }
}
