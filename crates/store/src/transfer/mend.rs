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
//!   The hash proves the entries too, so those that our log has trimmed may come from any member's.
//!
//! RocksDB's iterator stops at a bad block of any table, and never passes over it. So a page lacks no key,
//! and has no version that a bad block has replaced. A database that does not even open gives [such pages](super::unopened) too.

use std::cell::{Cell, RefCell};
use std::ops::RangeInclusive;
use std::path::Path;

use tidemark_kv::{Progress, writes_of};
use tidemark_log::{Entry, Index, Reader};
use tidemark_mutant::mutant;

use super::call::{StateReply, StateRequest};
use super::donors::Donors;
use super::unopened::Unopened;
use crate::blobs::{BlobList, BlobStore};
use crate::database::page::{LAST_END, Page};
use crate::database::view::StoreView;
use crate::database::{DatabaseFactory, create_rows};
use crate::error::{At, StoreError};
use crate::rows::rocks::layout::Batch;
use crate::rows::rocks::{Rocks, options};

/// How much of the log is read at a time.
const LOG_BYTES_MAX: usize = if cfg!(test) { 1 << 10 } else { 1 << 20 };
/// A reply has at most so many entries, however short they are.
const ENTRIES_MAX: usize = 1 << 15;

/// A damaged state, which applies nothing more.
#[derive(Clone, Copy)]
pub(crate) enum Damaged<'a> {
    Live(&'a StoreView),
    Unopened(&'a Unopened),
}

impl Damaged<'_> {
    fn progress(self) -> Progress {
        match self {
            Self::Live(view) => view.progress(),
            Self::Unopened(it) => it.progress,
        }
    }

    fn page(self, from: &[u8]) -> Page {
        match self {
            Self::Live(view) => view.page(from),
            Self::Unopened(it) => it.page(from),
        }
    }
}

/// One try to mend a state.
pub(crate) struct Mending<'a> {
    pub own: Damaged<'a>,
    pub members: &'a dyn Donors,
    pub factory: &'a DatabaseFactory,
    /// Is asked before each page whether to go on.
    pub is_wanted: &'a dyn Fn() -> bool,
    /// The number of the member that was asked last.
    pub last_giver: Cell<usize>,
    /// The members' states that have been met. Each that leads to ours has the member to ask first for the entries.
    pub met: RefCell<Vec<(Progress, Option<usize>)>>,
}

impl Mending<'_> {
    /// Writes the mended database into the new directory `target`.
    pub fn write(&self, target: &Path) -> Result<(), StoreError> {
        let (config, cache) = (&self.factory.context.config, &self.factory.cache);
        let index = self.own.progress().position.index;
        self.check_that_it_could_work()?;
        // The new state is durable further than the old one, so the log must be too.
        if matches!(self.own, Damaged::Live(_)) && !(self.factory.guard)(index) {
            return Err(StoreError::donor("the log cannot be made durable"));
        }

        create_rows(target, config, cache)?;
        let options = options::write_options(config, cache).at(target)?;
        let rocks = Rocks::open(target, options, Box::new(|_| Ok(())))?;
        let earlier = self.copy_records(&rocks)?;
        self.write_entries_again(&rocks, &earlier)?;
        rocks.flush_and_wait()?;
        drop(rocks);

        if let Damaged::Live(view) = self.own {
            view.database().blobs.link_into(target)?;
        } else {
            let (context, path) = (&self.factory.context, self.factory.context.directory.damaged());
            let list = BlobList::load(&**context.disk(), &path, index)?;
            BlobStore::open_listed(&path, list, context.clone())?.link_into(target)?;
        }
        // A member deletes the tombstones of the values that it has collected, which may still be here.
        let orphans = self.factory.orphans_of(target)?;
        self.factory.add_tombstones(target, orphans.into_iter().map(Ok), index)
    }

    /// A try can take as long as the tables are large, so a hopeless one is not begun.
    fn check_that_it_could_work(&self) -> Result<(), StoreError> {
        let bytes = match self.own {
            Damaged::Live(view) => view.database().rocks.property("rocksdb.live-sst-files-size"),
            Damaged::Unopened(it) => it.table_bytes(),
        };
        if !self.factory.context.free_space.fits(bytes) {
            return Err(StoreError::NoRoom { bytes });
        }
        if matches!(self.own, Damaged::Unopened(it) if it.is_whole()) {
            return Ok(());
        }
        // This page is beyond all records, so it only says how far its member is.
        self.page_from_members(&[u8::MAX], |_| true).map(drop)
    }

    /// Returns the progress of each earlier state from which a page was taken.
    fn copy_records(&self, rocks: &Rocks) -> Result<Vec<Progress>, StoreError> {
        let own = self.own.progress();
        let (mut from, mut earlier, mut batch) = (Vec::new(), Vec::new(), Batch::default());
        while (self.is_wanted)() {
            let mut page = self.own.page(&from);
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

    /// Whether the members' logs can take a state from `progress` to ours.
    ///
    /// B has applied entry 11, which deletes a key, and this node only entry 10. If it took B's page, its
    /// state at index 10 would lack that key.
    fn can_follow(&self, progress: Progress) -> bool {
        mutant!(MendFromLaterState => return true);
        self.member_with_entries_after(progress).is_some()
    }

    /// A log may have entries that never committed, so each member gets a turn at being asked first.
    fn member_with_entries_after(&self, progress: Progress) -> Option<usize> {
        if let Some((_, member)) = self.met.borrow().iter().find(|(it, _)| *it == progress) {
            return *member;
        }
        let leads_here = |member: &usize| self.replay(progress, *member, |_| Ok(())).is_ok();
        let member = (0..self.members.count()).find(leads_here);
        self.met.borrow_mut().push((progress, member));
        member
    }

    /// Applies the entries after the `earlier` states, and last writes our own progress.
    fn write_entries_again(&self, rocks: &Rocks, earlier: &[Progress]) -> Result<(), StoreError> {
        let (own, mut batch) = (self.own.progress(), Batch::default());
        let write = |batch: &Batch| rocks.write(batch, own.position.index);
        let behind = earlier.iter().filter(|it| it.position.index < own.position.index);
        if let Some(&earliest) = behind.min_by_key(|it| it.position.index) {
            let member = self.member_with_entries_after(earliest).unwrap_or_default();
            self.replay(earliest, member, write)?;
        }
        batch.progress(own);
        write(&batch)
    }

    /// Passes the writes of the entries after `progress` to `take`. It fails unless they lead to our state.
    fn replay(
        &self,
        mut progress: Progress,
        member: usize,
        take: impl Fn(&Batch) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let (own, mut batch, mut member) = (self.own.progress(), Batch::default(), member);
        while progress.position.index < own.position.index && (self.is_wanted)() {
            let entries = self.entries_from(progress.position.index + 1, &mut member)?;
            let mut all_writes = Vec::new();
            for entry in &entries {
                let mut writes = writes_of(entry);
                for write in &mut writes {
                    all_writes.push((entry.index, write?));
                }
                progress.advance(writes);
            }
            batch.clear();
            batch.writes(&all_writes);
            take(&batch)?;
        }
        if progress != own {
            return Err(StoreError::donor("a member's state does not lead to ours"));
        }
        Ok(())
    }

    /// Some of the entries from `first` on that we have applied. `member` is asked first, and is then the one that gave them.
    fn entries_from(&self, first: Index, member: &mut usize) -> Result<Vec<Entry>, StoreError> {
        let last = self.own.progress().position.index;
        let own = logged_entries(self.factory, first..=last, false);
        if own.is_ok() {
            return own;
        }
        let are_wanted = |entries: &[Entry]| {
            entries.last().is_some_and(|it| it.index <= last)
                && entries.iter().zip(first.0..).all(|(it, index)| it.index.0 == index)
        };
        for _ in 0..self.members.count() {
            match self
                .members
                .ask(*member, &StateRequest::Entries { first, last, with_cut_off: false })
            {
                Ok(StateReply::Entries(entries)) if are_wanted(&entries) => return Ok(entries),
                _ => *member = (*member + 1) % self.members.count(),
            }
        }
        Err(StoreError::donor(format!("no member's log has entry {first}")))
    }
}

/// The first of the `wanted` entries in this node's log.
pub(crate) fn logged_entries(
    factory: &DatabaseFactory,
    wanted: RangeInclusive<Index>,
    with_cut_off: bool,
) -> Result<Vec<Entry>, StoreError> {
    let log = factory.context.log.get().ok_or_else(|| StoreError::donor("there is no log"))?;
    let read = if with_cut_off { Reader::held_entries } else { Reader::entries };
    let mut entries = read(&log.bulk(), *wanted.start(), *wanted.end(), LOG_BYTES_MAX)
        .map_err(StoreError::donor)?;
    entries.truncate(ENTRIES_MAX);
    Ok(entries)
}
