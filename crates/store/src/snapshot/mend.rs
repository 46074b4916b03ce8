//! Mends a state whose tables are damaged, with rows from members that may be damaged too.
//!
//! A node with a bad table normally fetches a whole state. If every member has one, nobody has a whole state
//! to give, although nearly every row has several good copies. So a node copies its own records into a new
//! database for as far as it can read them, and asks the others for the *pages* that it cannot.
//!
//! The result is exactly this node's state, at the index that it has applied. So the replica needs no new
//! rule, and the node is a donor for the others afterwards. Two rules make it exact.
//!
//! - A page is used only if its member has applied no more than this node. Effects read nothing, so writing
//!   the entries in between once more makes every record current. A damaged node applies nothing, so one
//!   of them stays the furthest.
//! - That member's running hash must lead to ours through those entries. Otherwise it has another history.
//!
//! RocksDB's iterator stops at a bad block of any table, and never passes over it. So a page lacks no key,
//! and has no version that a bad block has replaced.

use std::cell::Cell;
use std::path::Path;

use tidemark_kv::{Progress, writes_of};
use tidemark_log::Reader;
use tidemark_mutant::mutant;

use super::call::{StateReply, StateRequest};
use super::donors::Donors;
use crate::database::{Database, DatabaseFactory, create_rows};
use crate::error::{At, StoreError};
use crate::page::{LAST_END, Page};
use crate::rocks::layout::Batch;
use crate::rocks::{Rocks, options};
use crate::view::StoreView;

/// How much of the log is read at a time.
const LOG_BYTES_MAX: usize = 4 << 20;

/// One try to mend a state.
pub(crate) struct Mending<'a> {
    /// The damaged state, which applies nothing more.
    pub view: &'a StoreView,
    pub members: &'a dyn Donors,
    pub factory: &'a DatabaseFactory,
    /// Is asked before each page whether to go on.
    pub is_wanted: &'a dyn Fn() -> bool,
    /// The number of the member that was asked last.
    pub last_giver: Cell<usize>,
}

impl Mending<'_> {
    /// Writes the mended database into the new directory `target`.
    pub fn write(&self, target: &Path) -> Result<(), StoreError> {
        let (database, progress) = (self.view.database(), self.view.progress());
        let (config, cache) = (&self.factory.context.config, &self.factory.cache);
        let index = progress.position.index;
        self.check_that_it_could_work(database)?;
        // The new state is durable further than the old one, so the log must be too.
        if !(self.factory.guard)(index) {
            return Err(StoreError::donor("the log cannot be made durable"));
        }

        create_rows(target, config, cache)?;
        let options = options::write_options(config, cache).at(target)?;
        let rocks = Rocks::open(target, options, Box::new(|_| Ok(())))?;
        let earlier = self.copy_records(&rocks)?;
        self.write_entries_again(&rocks, &earlier)?;
        rocks.flush_and_wait()?;
        drop(rocks);

        database.blobs.link_into(target)?;
        // A member deletes the tombstones of the values that it has collected, which may still be here.
        let orphans = self.factory.orphans_of(target)?;
        self.factory.add_tombstones(target, orphans.into_iter().map(Ok), index)
    }

    /// A try can take as long as the tables are large, so a hopeless one is not begun.
    fn check_that_it_could_work(&self, database: &Database) -> Result<(), StoreError> {
        let bytes = database.rocks.property("rocksdb.live-sst-files-size");
        if !self.factory.context.free_space.fits(bytes) {
            return Err(StoreError::NoRoom { bytes });
        }
        // This page is beyond all records, so it only says how far its member is.
        self.page_from_members(&[u8::MAX], |_| true).map(drop)
    }

    /// Returns the progress of each earlier state from which a page was taken.
    fn copy_records(&self, rocks: &Rocks) -> Result<Vec<Progress>, StoreError> {
        let own = self.view.progress();
        let (mut from, mut earlier, mut batch) = (Vec::new(), Vec::new(), Batch::default());
        while (self.is_wanted)() {
            let mut page = self.view.page(&from);
            if !page.goes_on_from(&from) {
                page = self.page_from_members(&from, |page| page.goes_on_from(&from))?;
            }
            if page.progress != own && !earlier.contains(&page.progress) {
                earlier.push(page.progress);
            }
            batch.clear();
            for (key, value) in &page.records {
                batch.record(key, value);
            }
            rocks.write(&batch, own.position.index)?;
            if page.end == LAST_END {
                return Ok(earlier);
            }
            from = page.end;
        }
        Err(StoreError::donor("it is no longer needed"))
    }

    fn page_from_members(
        &self,
        from: &[u8],
        is_useful: impl Fn(&Page) -> bool,
    ) -> Result<Page, StoreError> {
        let request = StateRequest::Page(from.to_vec().into());
        let ask = |member| match self.members.ask(member, &request) {
            Ok(StateReply::Page(page)) => Some(page),
            _ => None,
        };
        // The member that gave the last page goes first, so that a dead one is not awaited each time.
        let (first, count) = (self.last_giver.get(), self.members.count());
        let members = (first..first + count).map(|member| member % count);
        let mut pages = members.inspect(|member| self.last_giver.set(*member)).filter_map(ask);
        let page = pages.find(|page| is_useful(page) && self.can_follow(page.progress));
        page.ok_or_else(|| {
            StoreError::donor("no member that is as far or behind can read its rows")
        })
    }

    /// Whether the log can take a state from `progress` to ours.
    ///
    /// B has applied entry 11, which deletes a key, and this node only entry 10. If it took B's page, its
    /// state at index 10 would lack that key.
    fn can_follow(&self, progress: Progress) -> bool {
        mutant!(MendFromLaterState => return true);
        let (own, at) = (self.view.progress(), progress.position);
        let is_in_log = self.log().is_ok_and(|log| log.term(at.index) == Some(at.term));
        progress == own || (at.index < own.position.index && is_in_log)
    }

    /// Applies the entries after the `earlier` states, and last writes our own progress.
    fn write_entries_again(&self, rocks: &Rocks, earlier: &[Progress]) -> Result<(), StoreError> {
        let (own, mut batch) = (self.view.progress(), Batch::default());
        let last = own.position.index;
        let mut progress =
            earlier.iter().copied().min_by_key(|it| it.position.index).unwrap_or(own);
        let is_contradicted = |progress: Progress| {
            let is_there = |it: &&Progress| it.position.index == progress.position.index;
            earlier.iter().chain([&own]).filter(is_there).any(|it| *it != progress)
        };
        while progress.position.index < last && !is_contradicted(progress) {
            let entries = self.log()?.entries(progress.position.index + 1, last, LOG_BYTES_MAX);
            let mut all_writes = Vec::new();
            batch.clear();
            for entry in entries.map_err(StoreError::donor)? {
                let mut writes = writes_of(&entry);
                for write in &mut writes {
                    all_writes.push((entry.index, write?));
                }
                progress.advance(writes);
                if is_contradicted(progress) {
                    break;
                }
            }
            batch.writes(&all_writes);
            rocks.write(&batch, last)?;
        }
        if is_contradicted(progress) {
            return Err(StoreError::donor("a member's state has another history"));
        }
        batch.clear();
        batch.progress(own);
        rocks.write(&batch, last)
    }

    fn log(&self) -> Result<Reader, StoreError> {
        let log = self.factory.context.log.get().map(Reader::bulk);
        log.ok_or_else(|| StoreError::donor("there is no log"))
    }
}
