//! Looks for rows of the old state that a fetched one lacks, although no entry has replaced them.
//!
//! Version 0.1 could leave a member without some writes. A row is a *suspect* if the fetched state has nothing under
//! its key, or an earlier row. Nearly all suspects were simply deleted, so one counts as *dropped* only on proof.
//!
//! | Proof | Why no entry has replaced the row |
//! |---|---|
//! | A *witness*, which is any other member, has the same row after it has applied as much under the same leader | A row that is replaced never comes back with the same revision |
//! | The donor's history reaches back to the old state, and has no undo record of the key | Each replacement leaves one |
//!
//! A member that is silent or slow proves nothing, and nor does a block that cannot be read. Neither fails the fetch.

use std::ops::ControlFlow;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rust_rocksdb::DB;
use tidemark_kv::{Table, View};
use tidemark_log::Index;
use tidemark_scheduler::{Class, Scheduler};

use super::call::{StateReply, StateRequest};
use super::donors::Donors;
use super::listing::Listing;
use crate::database::differences::{Described, name_of};
use crate::database::history::floor_in;
use crate::database::page::{PAGE_BYTES, Page};
use crate::database::view::StoreView;
use crate::error::StoreError;
use crate::parallel::fold_in_parallel;
use crate::repair::compare::{are_same, describe};
use crate::rows::rocks::Purpose;
use crate::rows::rocks::layout::{
    EXPIRED_KEY, FLOOR_KEY, OPENING_KEY, SHARED_KEYS, decode_index, decode_row_and_check,
    split_row_key,
};
use crate::rows::rocks::scan::{KeyRange, scan, split_at_tables};
use crate::rows::rocks::undo::keys_of_records_after;

/// A member that has yet to reach the fetched state's index is asked this often, with this pause.
const CATCH_UP_TRIES: usize = 20;
const CATCH_UP_PAUSE: Duration = Duration::from_millis(50);
/// A witness is given up once its pages have taken this much longer than they would at this many bytes a second.
const WITNESS_DELAY_MAX: Duration = Duration::from_secs(15);
const WITNESS_RATE: f64 = 8e6;
/// Beyond so many dropped rows in about one table, the rest are listed as one range.
const NAMED_ROWS_MAX: usize = if cfg!(test) { 5 } else { 1000 };

/// One search for dropped rows.
pub(crate) struct Search<'a> {
    old: &'a StoreView,
    fetched: &'a DB,
    listing: &'a Listing,
    donors: &'a dyn Donors,
    scheduler: &'a Scheduler,
    /// The donor comes first.
    members: Vec<Member>,
}

#[derive(Default)]
struct Member {
    /// Whether what it says can be a proof.
    is_competent: OnceLock<bool>,
    has_failed: AtomicBool,
    delay: Mutex<Duration>,
}

impl Member {
    /// A node with a fast donor must not return at the speed of the slowest member.
    fn give_up_if_slow(&self, page_bytes: usize, took: Duration) {
        let mut delay = self.delay.lock();
        *delay = (*delay + took)
            .saturating_sub(Duration::from_secs_f64(page_bytes as f64 / WITNESS_RATE));
        self.has_failed.fetch_or(*delay > WITNESS_DELAY_MAX, Relaxed);
    }
}

/// What the donor's history says of a key during the absence.
#[derive(PartialEq, Eq)]
enum Past {
    Replaced,
    Untouched,
    Unknown,
}

/// What one thread has of one part of the keys.
struct Part {
    /// The last page of each member.
    pages: Vec<Option<(Vec<u8>, Page)>>,
    by_witness: Vec<Described>,
    by_history: Vec<Described>,
}

impl<'a> Search<'a> {
    pub fn new(
        old: &'a StoreView,
        (fetched, listing): (&'a DB, &'a Listing),
        donors: &'a dyn Donors,
        scheduler: &'a Scheduler,
    ) -> Self {
        let members = (0..=donors.witness_count()).map(|_| Member::default()).collect();
        Self { old, fetched, listing, donors, scheduler, members }
    }

    /// Returns the dropped rows. It reads all rows of both states.
    pub fn run(&self) -> Result<Vec<Described>, StoreError> {
        let shared = SHARED_KEYS.start.into()..SHARED_KEYS.end.into();
        let parts = split_at_tables(self.fetched, shared, Vec::new())?;
        let search = |dropped: &mut Vec<_>, keys: &KeyRange| {
            let pages = vec![None; self.members.len()];
            let mut part = Part { pages, by_witness: Vec::new(), by_history: Vec::new() };
            if let Err(error) = self.search(keys, &mut part) {
                tracing::warn!("some old rows cannot be compared with the fetched ones: {error}");
            }
            dropped.extend(part.by_witness);
            // The history may have been shortened while it was read.
            if !part.by_history.is_empty() && self.history_reaches_back() == Some(true) {
                dropped.extend(part.by_history);
            }
            Ok(())
        };
        Ok(fold_in_parallel(&parts, Vec::new, search)?.concat())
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
                self.scheduler.take(Class::Member, std::mem::take(&mut read_bytes));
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
        let past = self.past_of(key, part);
        if past == Past::Replaced {
            return;
        }
        let has_it = |witness: usize| {
            let is_competent = &self.members[witness].is_competent;
            *is_competent.get_or_init(|| self.has_same_leader(witness))
                && (self.first(witness, &only(key), &mut part.pages[witness]).ok().flatten())
                    .and_then(|value| decode_row_and_check(key, value))
                    .is_some_and(|row| are_same(&row, &old))
        };
        let dropped = if (1..self.members.len()).any(has_it) {
            &mut part.by_witness
        } else if past == Past::Untouched {
            &mut part.by_history
        } else {
            return;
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

    /// The undo record of a hidden row is as old as its clear, and so may be gone.
    fn past_of(&self, record_key: &[u8], part: &mut Part) -> Past {
        let Some((Table::Keys, key)) = split_row_key(record_key) else { return Past::Unknown };
        let is_competent = || {
            self.old.known_clears().is_ok_and(|clears| clears.is_empty())
                && self.history_reaches_back() == Some(true)
        };
        let records = keys_of_records_after(key, self.old.applied().index);
        if !*self.members[0].is_competent.get_or_init(is_competent) {
            return Past::Unknown;
        }
        match self.first(0, &records, &mut part.pages[0]) {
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
        let expired = self.first(0, &only(EXPIRED_KEY), page).ok()?;
        let expired = expired.map_or(Some(Index(0)), decode_index)?;
        let floor = floor_in(self.first(0, &only(FLOOR_KEY), page).ok()??, self.listing.source)?;
        Some(floor.max(expired) <= self.old.applied().index)
    }

    /// A term's first entry has a random number, so no other history has the same.
    fn has_same_leader(&self, witness: usize) -> bool {
        let Ok(fetched) = self.fetched.get(OPENING_KEY) else { return false };
        self.first(witness, &only(OPENING_KEY), &mut None).is_ok_and(|it| it == fetched.as_deref())
    }

    /// The value of a member's first record among `keys`. It asks for a page unless the `last` one covers them.
    fn first<'p>(
        &self,
        member: usize,
        keys: &KeyRange,
        last: &'p mut Option<(Vec<u8>, Page)>,
    ) -> Result<Option<&'p [u8]>, NoAnswer> {
        let covers = |(from, page): &(Vec<u8>, Page)| *from <= keys.start && keys.end <= page.end;
        let (_, page) = match last.take().filter(covers) {
            Some(kept) => last.insert(kept),
            None => last.insert((keys.start.clone(), self.page(member, &keys.start)?)),
        };
        let next = page.records.get(page.records.partition_point(|(key, _)| **key < *keys.start));
        match next {
            Some((key, value)) if **key < *keys.end => Ok(Some(value)),
            _ if keys.end <= page.end => Ok(None),
            _ => Err(NoAnswer),
        }
    }

    /// A page that is at least as late as the fetched state, and of the same term.
    fn page(&self, member: usize, from: &[u8]) -> Result<Page, NoAnswer> {
        let (has_failed, fetched) =
            (&self.members[member].has_failed, self.listing.progress.position);
        let request = StateRequest::Page(from.to_vec().into());
        let number = if member == 0 { 0 } else { self.donors.count() + member - 1 };
        for _ in (0..CATCH_UP_TRIES).take_while(|_| !has_failed.load(Relaxed)) {
            let began = Instant::now();
            let Ok(StateReply::Page(page)) = self.donors.ask(number, &request) else { break };
            if member > 0 {
                let bytes = page.records.iter().map(|(key, value)| key.len() + value.len()).sum();
                self.members[member].give_up_if_slow(bytes, began.elapsed());
            }
            if page.progress.position.index < fetched.index {
                std::thread::sleep(CATCH_UP_PAUSE);
            } else if page.progress.position.term == fetched.term && page.goes_on_from(from) {
                return Ok(page);
            } else {
                break;
            }
        }
        has_failed.store(true, Relaxed);
        Err(NoAnswer)
    }
}

/// A member has not said what it has.
struct NoAnswer;

fn only(key: &[u8]) -> KeyRange {
    key.to_vec()..[key, &[0]].concat()
}

#[test]
fn a_slow_witness_is_given_up_and_a_fast_one_never() {
    for (millis, pages, is_given_up) in [(400, 50, true), (20, 100_000, false)] {
        let witness = Member::default();
        (0..pages).for_each(|_| witness.give_up_if_slow(256 << 10, Duration::from_millis(millis)));
        assert_eq!(witness.has_failed.load(Relaxed), is_given_up);
    }
}
