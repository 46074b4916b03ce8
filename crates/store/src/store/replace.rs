//! Fetches or mends another state, and puts it in the place of this one.

use std::sync::Arc;

use tidemark_kv::View;
use tidemark_mutant::mutant;

use super::Store;
use super::open::open_view;
use crate::blobs::{BlobList, BlobStore};
use crate::database::create_empty;
use crate::database::stats::StoreStats;
use crate::error::StoreError;
use crate::files::directory::Generation;
use crate::format::{format_like, raise_format_file};
use crate::transfer::{
    Damaged, Donors, FetchPlan, Fetcher, Held, Mending, StagedCheckpoint, Unopened, fetch,
};

impl Store {
    /// Fetches a state from `donors`, for [`Self::install`]. This blocks, for hours if need be.
    ///
    /// It fetches no row and no value that this state has. Its values serve even if its rows are corrupt.
    /// After an error or a crash,
    /// the next call keeps what has arrived, from whichever donors.
    pub fn fetch(
        &self,
        donors: &dyn Donors,
        plan: FetchPlan,
    ) -> Result<StagedCheckpoint, StoreError> {
        self.check_rows_agree()?;
        self.save_evidence();
        let (database, path) = (self.database(), self.directory.damaged());
        let live = &*database.blobs;
        let list = BlobList::read(&**self.directory.disk(), &path);
        let damaged =
            list.and_then(|list| BlobStore::open_listed(&path, list, self.factory.context.clone()));
        let damaged = damaged.ok().filter(|it| it.flushed_through() > live.flushed_through());
        let rows = Some(&database.rocks).filter(|it| damaged.is_none() && it.check().is_ok());
        let held = Held { values: Some(damaged.as_ref().unwrap_or(live)), rows, backup: None };
        let fetcher = Fetcher::Node(self, &|| self.save_evidence());
        let mut staged = fetch(&self.receiver, (donors, fetcher), plan, held, &self.factory)?;
        staged.evidence = self.gather_evidence(&staged)?;
        self.keep_dropped_rows(&mut staged, donors)?;
        Ok(staged)
    }

    /// Whether the live database has failed because its files are damaged.
    pub fn is_damaged(&self) -> bool {
        self.database().rocks.check().is_err_and(|error| error.is_damage())
    }

    /// Whether a database that failed to open is kept, and a mend may get more from it than the state has. This reads the disk.
    pub fn may_mend_unopened(&self) -> bool {
        (self.unopened.get().is_none() || self.unopened().is_some())
            && self.directory.has_damaged() == Ok(true)
    }

    /// That database, if a mend has read it, and it is ahead of the state.
    pub(super) fn unopened(&self) -> Option<&Unopened> {
        self.unopened
            .get()?
            .as_ref()
            .filter(|it| it.progress.position.index > self.progress().position.index)
    }

    /// Replaces a damaged state by a sound one at the same index, with the rows that it cannot read from
    /// `members`. This blocks for as long as it takes to copy the tables, unless `is_wanted` says no.
    ///
    /// If it mends a database that had failed to open, that becomes the state at the next open.
    pub fn mend(
        &self,
        members: &dyn Donors,
        is_wanted: &dyn Fn() -> bool,
    ) -> Result<(), StoreError> {
        self.check_rows_agree()?;
        let (view, target) = (self.view(), self.directory.new_database());
        if self.unopened.get().is_none() && self.directory.has_damaged()? {
            let read = Unopened::read(&self.directory.damaged())?;
            self.unopened.get_or_init(|| read);
        }
        let unopened = self.unopened();
        // Only a failed state stands still, and a fetch may replace that at any moment.
        let is_current = || {
            if unopened.is_some() {
                return self.unopened().is_some();
            }
            self.is_damaged()
                && Arc::ptr_eq(view.database(), &self.database())
                && view.progress() == self.progress()
        };
        let is_wanted = &|| is_wanted() && is_current();
        self.directory.throw_away(&target)?;
        let mending = Mending {
            own: unopened.map_or(Damaged::Live(&view), Damaged::Unopened),
            members,
            factory: &self.factory,
            is_wanted,
            last_giver: 0.into(),
            met: Vec::new().into(),
        };
        let mended = mending.write(&target).and_then(|()| {
            let _writer = self.writer.lock();
            if !is_current() {
                return Err(StoreError::donor("the state has changed meanwhile"));
            }
            let committed = self.directory.commit(&target);
            // A sound live state may be given its next entries at any moment.
            if unopened.is_some() { committed.map(drop) } else { self.replace(committed) }
        });
        self.deleter.delete(&target)?;
        mended
    }

    /// Leaves the trace by which `verify` tells a node that is about to fetch a state from one that has lost its own.
    pub fn expect_fetch(&self) -> Result<(), StoreError> {
        let (disk, path) = (self.directory.disk(), self.directory.incoming());
        disk.create_dir_all(&path).map_err(|error| StoreError::io(&path, &error))?;
        crate::files::durable::sync_dir(&**disk, self.directory.root())
    }

    /// Deletes what an unfinished transfer has left. It fails if a transfer is running.
    pub fn abandon_transfer(&self) -> Result<(), StoreError> {
        self.receiver.abandon_transfer()
    }

    /// Deletes `damaged/` unless it may hold something that the state lacks. Returns whether it is gone.
    fn delete_damaged_if_replaced(&self) -> Result<bool, StoreError> {
        let damaged = self.directory.damaged();
        let is_replaced = match BlobList::read(&**self.directory.disk(), &damaged) {
            Ok(list) => list.through() <= self.progress().position.index,
            // Without their list, its values have been neither used nor offered to the peers.
            Err(StoreError::Damaged { .. }) => self.damage().missing_values == 0,
            Err(_) => false,
        };
        if is_replaced {
            self.deleter.delete(&damaged)?;
        }
        Ok(!damaged.exists())
    }

    /// Deletes what was kept for a rebuild. Call it only once the state has caught up with a leader.
    pub fn delete_leftovers(&self) -> Result<(), StoreError> {
        if !self.delete_damaged_if_replaced()? {
            let aside = self
                .directory
                .move_aside(&self.directory.damaged(), format_like(self.directory.root()))?;
            tracing::warn!("the damaged state may hold more, and is kept in {}", aside.display());
        }
        self.abandon_transfer()
    }

    /// Makes `staged` the state, unless that would go backwards. Returns whether it did.
    pub fn install(&self, staged: StagedCheckpoint) -> Result<bool, StoreError> {
        let _writer = self.writer.lock();
        let is_accepted = self.may_be_replaced_by(&staged) && self.check_rows_agree().is_ok();
        if is_accepted {
            self.factory.differences.extend(staged.dropped.iter().cloned())?;
            raise_format_file(self.directory.root(), staged.listing.cluster_version)?;
            self.replace(self.directory.commit(&staged.files))?;
            self.delete_damaged_if_replaced()?;
            self.release_emptied_logs();
        }
        self.deleter.delete(&self.directory.incoming())?;
        drop(staged);
        Ok(is_accepted)
    }

    /// Replaces the state by an empty one at index 0. A crash leaves the old state or the empty one.
    pub fn discard(&self) -> Result<(), StoreError> {
        let _writer = self.writer.lock();
        self.replace(create_empty(
            &self.directory,
            &self.factory.context.config,
            &self.factory.cache,
        ))
    }

    /// A checkpoint never takes the state backwards. One at the same index replaces only a database
    /// that has failed.
    ///
    /// The log may have overtaken a slow transfer. Installing its checkpoint would then undo writes
    /// that this node has already shown to clients.
    fn may_be_replaced_by(&self, staged: &StagedCheckpoint) -> bool {
        mutant!(InstallOlderState => return true);
        let offered = staged.progress().position.index;
        let applied = self.progress().position.index;
        offered > applied || (offered == applied && self.database().rocks.check().is_err())
    }

    /// Switches to a newly committed generation. If this fails, a restart may find either database,
    /// so the old one is marked as failed and is not written again.
    fn replace(&self, committed: Result<Generation, StoreError>) -> Result<(), StoreError> {
        self.receiver.setbacks.forget();
        let old = self.database();
        let opened = committed.and_then(|live| open_view(&self.factory, &live));
        let view = opened.inspect_err(|error| drop(old.rocks.fail(error.clone())))?;
        let cache_bytes = self.factory.cache.get_usage() as u64;
        let stats = StoreStats::default().refreshed(view.database(), view.applied(), cache_bytes);
        *self.stats.lock() = stats;
        self.deleter.link_tables(view.database().path(), view.database().table_names()?);
        self.publish(view);
        old.close();
        self.deleter.retire(old.path().to_owned(), old);
        Ok(())
    }
}
