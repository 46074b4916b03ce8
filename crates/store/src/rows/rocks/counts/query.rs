//! Adds up the number of keys in a span.

use std::ops::Range;

use tidemark_kv::{Meter, Refusal, Span, Table};
use tidemark_log::Index;
use tidemark_mutant::mutant;

use super::buckets::Counts;
use super::lists::{list_index_of, page_key, read_page};
use crate::error::StoreError;
use crate::rows::memtable::Presence;
use crate::rows::rocks::layout::{LIST, ROW, row_key, table_end};
use crate::rows::rocks::view::{Cursor, Purpose, RecordView, Step};

/// Stepping over this many rows without decoding them costs about as much as visiting one.
const STEPS_PER_ROW: usize = 4;
/// A seek, or the decoding of a page, costs about as much as visiting this many rows.
const ROWS_PER_PAGE: usize = 8;

/// The number of keys that were in `span` at the entry `at`, unless the counts cannot tell. `records` must have applied
/// that entry, and it must be no lower than their floor. A failed read is turned into a refusal by `fail`.
pub(crate) fn count(
    (records, counts, empty): (&RecordView, &Counts, &[Range<Vec<u8>>]),
    (span, at): (Span<'_>, Index),
    meter: &Meter<'_>,
    fail: &dyn Fn(StoreError) -> Refusal,
) -> Result<Option<u64>, Refusal> {
    let end = match span {
        Span::Key(_) => return Ok(None),
        Span::Between(_, end) => Some(end),
        Span::From(_) => None,
    };
    let query =
        Query { tables: &records.tables_alone(), counts, empty, span, end, at, meter, fail };
    let Some(in_tables) = query.in_tables()? else { return Ok(None) };
    let mut sum = in_tables - query.listed_since()?;
    for (key, change) in records.changes_of_presence() {
        if change.index <= at && span.contains(&key[1..]) {
            debug_assert_eq!(key[0], ROW);
            sum += change.step;
        }
    }
    Ok(sum.try_into().ok())
}

struct Query<'a> {
    tables: &'a RecordView,
    counts: &'a Counts,
    /// Ranges in which the tables have tombstones and no records.
    empty: &'a [Range<Vec<u8>>],
    span: Span<'a>,
    end: Option<&'a [u8]>,
    at: Index,
    meter: &'a Meter<'a>,
    fail: &'a dyn Fn(StoreError) -> Refusal,
}

impl Query<'_> {
    /// The keys of the span in the tables.
    fn in_tables(&self) -> Result<Option<i64>, Refusal> {
        let (buckets, start) = (&self.counts.buckets, self.span.start());
        let first = self.counts.place_of(start);
        let last = self.end.map_or(buckets.len() - 1, |end| self.counts.place_of(end));
        let whole: Option<u64> = buckets[first..=last].iter().map(|bucket| bucket.count).sum();
        let Some(whole) = whole.filter(|_| self.are_lists_complete()) else { return Ok(None) };
        let (before, _) = self.divide(first, start)?;
        let after = self.end.map(|end| self.divide(last, end)).transpose()?.map_or(0, |it| it.1);
        Ok(Some(whole.cast_signed() - before - after))
    }

    /// A past count needs the lists of all flushes since.
    ///
    /// A node is upgraded at entry 10, and keeps its history. It has no list of entry 8, which sold a slot, and would
    /// count that booking at revision 5.
    fn are_lists_complete(&self) -> bool {
        mutant!(CountWithoutLists => return true);
        self.at >= self.counts.listed_after
    }

    /// How many keys of the bucket at `place` are before `key`, and how many are not.
    ///
    /// It counts both sides at once, until either ends. So the end of a span is quickly found even in a bucket that
    /// a flush has just filled with ascending keys.
    fn divide(&self, place: usize, key: &[u8]) -> Result<(i64, i64), Refusal> {
        let (bucket, next) = (&self.counts.buckets[place], self.counts.buckets.get(place + 1));
        let total = bucket.count.expect("it is known").cast_signed();
        let [first, middle] = [&bucket.first, key].map(|key| row_key(Table::Keys, key));
        let end = next.map_or_else(|| table_end(Table::Keys), |it| row_key(Table::Keys, &it.first));
        let [mut before, mut after] = [(&first, &middle), (&middle, &end)].map(|(first, end)| {
            self.tables
                .cursor(first, end, Purpose::MeteredRequest)
                .around(self.empty.iter().cloned())
        });
        let mut count = 0;
        loop {
            if !self.has_next(&mut before)? {
                return Ok((count, total - count));
            }
            if !self.has_next(&mut after)? {
                return Ok((total - count, count));
            }
            count += 1;
            if (count as usize).is_multiple_of(STEPS_PER_ROW) {
                self.meter.charge(2, 0)?;
            }
        }
    }

    fn has_next(&self, rows: &mut Cursor<'_>) -> Result<bool, Refusal> {
        loop {
            match rows.step().map_err(self.fail)? {
                Step::Record => return Ok(true),
                Step::Skipping(skips) => self.meter.charge(skips / STEPS_PER_ROW, 0)?,
                Step::End => return Ok(false),
            }
        }
    }

    /// The sum of the span's changes of presence that the tables have and that came after `at`.
    fn listed_since(&self) -> Result<i64, Refusal> {
        let (mut sum, mut after) = (0, self.at);
        let mut pages = self.tables.cursor(&[LIST], &[LIST + 1], Purpose::Request);
        while let Some((key, _)) = pages.seek(&page_key(after + 1, Some(&[]))).map_err(self.fail)? {
            let last = list_index_of(key).ok_or_else(|| self.corrupt())?;
            // Only the first of these lists can also have changes that came before.
            sum += if after == self.at {
                self.later_in_list(&mut pages, last)?
            } else {
                let before_start = self.sum_before(&mut pages, last, Some(self.span.start()))?;
                self.sum_before(&mut pages, last, self.end)? - before_start
            };
            after = last;
        }
        Ok(sum)
    }

    /// The sum of the span's changes after `at` in one list. It reads all of the span's pages.
    fn later_in_list(&self, pages: &mut Cursor<'_>, last: Index) -> Result<i64, Refusal> {
        let (end, mut sum) = (page_key(last, self.end), 0);
        let mut page = pages.seek(&page_key(last, Some(self.span.start()))).map_err(self.fail)?;
        loop {
            let (key, bytes) = page.ok_or_else(|| self.corrupt())?;
            self.read(bytes, last, |key, change| {
                if change.index > self.at && self.span.contains(key) {
                    sum += change.step;
                }
            })?;
            if *key >= *end {
                return Ok(sum);
            }
            page = pages.next().map_err(self.fail)?;
        }
    }

    /// The sum of one list's changes to the keys before `end`, or else to all keys.
    fn sum_before(
        &self,
        pages: &mut Cursor<'_>,
        last: Index,
        end: Option<&[u8]>,
    ) -> Result<i64, Refusal> {
        let page = pages.seek(&page_key(last, end)).map_err(self.fail)?;
        let ((_, bytes), mut sum) = (page.ok_or_else(|| self.corrupt())?, 0);
        let earlier = self.read(bytes, last, |key, change| {
            if end.is_none_or(|end| key < end) {
                sum += change.step;
            }
        })?;
        Ok(earlier + sum)
    }

    fn read(
        &self,
        page: &[u8],
        last: Index,
        visit: impl FnMut(&[u8], Presence),
    ) -> Result<i64, Refusal> {
        self.meter.charge(ROWS_PER_PAGE, 0)?;
        read_page(page, last, visit).ok_or_else(|| self.corrupt())
    }

    fn corrupt(&self) -> Refusal {
        (self.fail)(StoreError::damaged(self.tables.path(), "a list of changes is corrupt"))
    }
}
