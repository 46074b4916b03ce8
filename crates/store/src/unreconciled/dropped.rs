//! Looks for rows of the old state that a fetched one lacks, although no entry has replaced them.
//!
//! Version 0.1 could leave a member without some writes. A row is a *suspect* if the fetched state has nothing under
//! its key, or an earlier row. Nearly all suspects were simply deleted, and only the donor's history can tell, since each
//! replacement of a key's row leaves an undo record.
//!
//! | The donor's history | The suspect |
//! |---|---|
//! | Has such a record from after the old state | Was replaced |
//! | Reaches back to the old state, and has none | Was *dropped* |
//! | Is too short, or is not given. Or the row is not a key's | May be either |

use std::ops::ControlFlow;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rust_rocksdb::DB;
use tidemark_kv::{Table, View};
use tidemark_log::Index;
use tidemark_scheduler::{Class, Scheduler};

use crate::database::differences::{Described, name_of};
use crate::database::history::floor_in;
use crate::database::page::{PAGE_BYTES, Page};
use crate::database::view::StoreView;
use crate::error::StoreError;
use crate::parallel::fold_in_parallel;
use crate::repair::compare::describe;
use crate::rows::rocks::Purpose;
use crate::rows::rocks::layout::{
    EXPIRED_KEY, FLOOR_KEY, SHARED_KEYS, decode_index, decode_row_and_check, split_row_key,
};
use crate::rows::rocks::scan::{KeyRange, scan, split_at_tables};
use crate::rows::rocks::undo::keys_of_records_after;
use crate::transfer::{Donors, Listing, StateReply, StateRequest};

/// Beyond so many dropped rows in about one table, the rest are listed as one range.
const NAMED_ROWS_MAX: usize = if cfg!(test) { 5 } else { 1000 };

/// One search for dropped rows.
pub(crate) struct Search<'a> {
    old: &'a StoreView,
    fetched: &'a DB,
    listing: &'a Listing,
    donors: &'a dyn Donors,
    scheduler: &'a Scheduler,
    /// Whether the donor's history can be a proof.
    is_history_whole: OnceLock<bool>,
    has_donor_failed: AtomicBool,
}

/// What a search has found.
#[derive(Default)]
pub(crate) struct Findings {
    pub dropped: Vec<Described>,
    /// Whether some row may have been either replaced or dropped.
    is_incomplete: bool,
}

impl Findings {
    /// Whether the old state has nothing that is worth keeping.
    pub fn accounts_for_all_rows(&self) -> bool {
        self.dropped.is_empty() && !self.is_incomplete
    }

    fn add(&mut self, other: Self) {
        self.dropped.extend(other.dropped);
        self.is_incomplete |= other.is_incomplete;
    }
}

/// What the donor's history says of a key during the absence.
enum Past {
    Replaced,
    Untouched,
    Unknown,
}

/// What one thread has of one part of the keys.
#[derive(Default)]
struct Part {
    /// The donor's last page, with the key from which that was asked for.
    page: Option<(Vec<u8>, Page)>,
    findings: Findings,
}

impl<'a> Search<'a> {
    pub fn new(
        old: &'a StoreView,
        (fetched, listing): (&'a DB, &'a Listing),
        donors: &'a dyn Donors,
        scheduler: &'a Scheduler,
    ) -> Self {
        let (is_history_whole, has_donor_failed) = Default::default();
        Self { old, fetched, listing, donors, scheduler, is_history_whole, has_donor_failed }
    }

    /// Reads all rows of both states.
    pub fn run(&self) -> Result<Findings, StoreError> {
        let shared = SHARED_KEYS.start.into()..SHARED_KEYS.end.into();
        let parts = split_at_tables(self.fetched, shared, Vec::new())?;
        let search = |findings: &mut Findings, keys: &KeyRange| {
            let mut part = Part::default();
            if let Err(error) = self.search(keys, &mut part) {
                tracing::warn!("some old rows cannot be compared with the fetched ones: {error}");
                part.findings.is_incomplete = true;
            }
            // The history may have been shortened while it was read.
            if !part.findings.dropped.is_empty() && self.history_reaches_back() != Some(true) {
                part.findings = Findings { dropped: Vec::new(), is_incomplete: true };
            }
            findings.add(part.findings);
            Ok(())
        };
        let mut all = Findings::default();
        fold_in_parallel(&parts, Findings::default, search)?.into_iter().for_each(|it| all.add(it));
        Ok(all)
    }

    fn search(&self, keys: &KeyRange, part: &mut Part) -> Result<(), StoreError> {
        let mut old = self.old.records().cursor(&keys.start, &keys.end, Purpose::Background);
        let mut read_bytes = 0;
        old.next()?;
        scan(self.fetched, keys, |key, value| {
            while let Some((old_key, old_value)) = old.record().filter(|(it, _)| *it <= key) {
                self.examine(old_key, old_value, (old_key == key).then_some(value), part);
                old.next()?;
            }
            read_bytes += 2 * (key.len() + value.len());
            if read_bytes >= PAGE_BYTES {
                self.scheduler.take(Class::Proof, std::mem::take(&mut read_bytes));
            }
            Ok(ControlFlow::Continue(()))
        })?;
        while let Some((key, value)) = old.record() {
            self.examine(key, value, None, part);
            old.next()?;
        }
        Ok(())
    }

    fn examine(&self, key: &[u8], old: &[u8], fetched: Option<&[u8]>, part: &mut Part) {
        if fetched == Some(old) {
            return;
        }
        let Some(old) = decode_row_and_check(key, old) else { return };
        let fetched = fetched.and_then(|value| decode_row_and_check(key, value));
        if fetched.is_some_and(|(row, _)| row.meta.value_id() >= old.0.meta.value_id()) {
            return;
        }
        tidemark_task::give_way_sometimes();
        let dropped = match self.past_of(key, part) {
            Past::Replaced => return,
            Past::Unknown => return part.findings.is_incomplete = true,
            Past::Untouched => &mut part.findings.dropped,
        };
        if let Some(([first, last], description)) = dropped.get_mut(NAMED_ROWS_MAX) {
            *description = format!("some from {} on, here before a return", name_of(first));
            *last = key.to_vec();
        } else {
            let [old, fetched] = [Some(&old), fetched.as_ref()].map(describe);
            let name = name_of(key);
            let description =
                format!("{name}: {old} here before a return, and {fetched} on its donor");
            dropped.push(([key.to_vec(), key.to_vec()], description));
        }
    }

    /// The undo record of a hidden row is as old as its range tombstone, and so may be gone.
    fn past_of(&self, record_key: &[u8], part: &mut Part) -> Past {
        let Some((Table::Keys, key)) = split_row_key(record_key) else { return Past::Unknown };
        let is_whole = || {
            self.old
                .known_range_tombstones()
                .is_ok_and(|range_tombstones| range_tombstones.is_empty())
                && self.history_reaches_back() == Some(true)
        };
        let records = keys_of_records_after(key, self.old.applied().index);
        if !*self.is_history_whole.get_or_init(is_whole) {
            return Past::Unknown;
        }
        match self.first(&records, &mut part.page) {
            Ok(Some(_)) => Past::Replaced,
            Ok(None) => Past::Untouched,
            Err(NoAnswer) => Past::Unknown,
        }
    }

    /// Whether the database that gave the checkpoint has the undo records of all entries after the old state.
    ///
    /// A learner applies a sale, which the relaxed voters then lose. Their history does not lead on from its state.
    fn history_reaches_back(&self) -> Option<bool> {
        if self.donors.may_have_lost(self.old.applied().index) {
            return Some(false);
        }
        let page = &mut None;
        let expired = self.first(&only(EXPIRED_KEY), page).ok()?;
        let expired = expired.map_or(Some(Index(0)), decode_index)?;
        let floor = floor_in(self.first(&only(FLOOR_KEY), page).ok()??, self.listing.source)?;
        Some(floor.max(expired) <= self.old.applied().index)
    }

    /// The value of the donor's first record among `keys`. It asks for a page unless the `last` one covers them.
    fn first<'p>(
        &self,
        keys: &KeyRange,
        last: &'p mut Option<(Vec<u8>, Page)>,
    ) -> Result<Option<&'p [u8]>, NoAnswer> {
        let covers = |(from, page): &(Vec<u8>, Page)| *from <= keys.start && keys.end <= page.end;
        let (_, page) = match last.take().filter(covers) {
            Some(kept) => last.insert(kept),
            None => last.insert((keys.start.clone(), self.page(&keys.start)?)),
        };
        let next = page.records.get(page.records.partition_point(|(key, _)| **key < *keys.start));
        match next {
            Some((key, value)) if **key < *keys.end => Ok(Some(value)),
            _ if keys.end <= page.end => Ok(None),
            _ => Err(NoAnswer),
        }
    }

    /// A page that is at least as late as the fetched state, and of the same term.
    fn page(&self, from: &[u8]) -> Result<Page, NoAnswer> {
        let fetched = self.listing.progress.position;
        if !self.has_donor_failed.load(Relaxed)
            && let Ok(StateReply::Page(page)) =
                self.donors.ask(0, &StateRequest::Page(from.to_vec().into()))
            && page.progress.position.index >= fetched.index
            && page.progress.position.term == fetched.term
            && page.goes_on_from(from)
        {
            return Ok(page);
        }
        self.has_donor_failed.store(true, Relaxed);
        Err(NoAnswer)
    }
}

/// The donor has not said what it has.
struct NoAnswer;

fn only(key: &[u8]) -> KeyRange {
    key.to_vec()..[key, &[0]].concat()
}
