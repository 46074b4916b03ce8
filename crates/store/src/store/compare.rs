//! Compares the state's rows with other members', and says which are known to differ.

use std::path::Path;
use std::sync::Arc;

use super::Store;
use crate::StateRequest;
use crate::database::open_rows;
use crate::database::page::Page;
use crate::database::view::StoreView;
use crate::error::{At, StoreError};
use crate::format::format_like;
use crate::repair::compare::{Compared, Found, compare};
use crate::rows::rocks::link_snapshot;
use crate::transfer::{Donors, Search, StagedCheckpoint};

/// The most that a number takes in a request.
const LENGTH_BYTES_MAX: usize = 10;

impl Store {
    /// Why a state is neither given nor replaced. Members recognise these words in each other's replies.
    pub const ROWS_DIFFER: &str = "the members' rows differ, and an operator has yet to decide";

    /// Compares the `page` that `member` has sent of its records `from` a key. The caller took the `earlier` view
    /// before it asked for that. Rows that differ are refused from now on. An error fails nothing.
    pub fn compare(
        &self,
        member: &str,
        earlier: &StoreView,
        from: &[u8],
        page: &Page,
    ) -> Result<Compared, StoreError> {
        let (later, mut found) = (self.view(), Found::new());
        if !Arc::ptr_eq(earlier.database(), later.database()) {
            return Ok(Compared::Unrelated);
        }
        let compared = compare([earlier, &later], from, page, &mut found);
        if !found.is_empty() {
            self.factory.differences.add(member, found)?;
        }
        compared
    }

    /// Sets this state aside if it has rows that `staged` has wrongly dropped. The installation lists them as differing.
    ///
    /// Only C has a sale, which A has lost. C returns from A. If it just took A's state, the slot would be sold again.
    pub(super) fn keep_dropped_rows(
        &self,
        staged: &mut StagedCheckpoint,
        donors: &dyn Donors,
    ) -> Result<(), StoreError> {
        let (old, config) = (self.view(), &self.factory.context.config);
        let (database, applied) = (old.database(), old.progress().position.index);
        let is_earlier = (1..staged.progress().position.index.0).contains(&applied.0);
        if !is_earlier || database.rocks.check().is_err() {
            return Ok(());
        }
        let fetched = open_rows(&staged.files, config, &self.factory.cache)?;
        staged.dropped =
            Search::new(&old, (&fetched, &staged.listing), donors, &config.scheduler).run()?;
        if staged.dropped.is_empty() {
            return Ok(());
        }
        let links = self.directory.new_database();
        self.directory.throw_away(&links)?;
        database.rocks.flush_and_wait()?;
        for file in link_snapshot(database.path(), &links)? {
            let path = links.join(file.name);
            std::fs::File::open(&path).and_then(|file| file.sync_all()).at(&path)?;
        }
        database.blobs.link_into(&links)?;
        let aside = self.directory.move_aside(&links, format_like(self.directory.root()))?;
        tracing::error!(
            "the donor lacks rows that this node has, so its old state is kept in {}",
            aside.display()
        );
        Ok(())
    }

    /// The cluster version of the last membership that was applied.
    pub fn cluster_version(&self) -> tidemark_formats::ClusterVersion {
        self.view.read().database().cluster_version()
    }

    /// How many rows, or ranges of them, are known to differ from another member's. This never waits for the disk.
    pub fn differing_rows(&self) -> u64 {
        self.factory.differences.count()
    }

    /// The requests that tell another member of those rows.
    pub fn reports_of_differences(&self) -> Vec<StateRequest> {
        let (mut reports, mut room) = (Vec::<Vec<_>>::new(), 0);
        for range in self.factory.differences.all() {
            let bytes = range[0].len() + range[1].len() + 2 * LENGTH_BYTES_MAX;
            if bytes > room {
                reports.push(Vec::new());
                room = StateRequest::BYTES_MAX - 2 * LENGTH_BYTES_MAX;
            }
            room = room.saturating_sub(bytes);
            reports.last_mut().expect("the first range has begun one").push(range);
        }
        reports.into_iter().map(StateRequest::Differences).collect()
    }

    /// The file that lists those rows.
    pub fn differences_file(&self) -> &Path {
        self.factory.differences.path()
    }

    /// Serves those rows again if the operator has deleted that file, and returns whether that has just happened.
    pub fn follow_differences_file(&self) -> Result<bool, StoreError> {
        self.factory.differences.follow_file()
    }

    /// A state whose rows differ from a member's is neither replaced nor given to another.
    ///
    /// Only C has a sale, which A and B have lost. If C fetched their state, nobody would have it.
    pub fn check_rows_agree(&self) -> Result<(), StoreError> {
        if self.differing_rows() == 0 {
            return Ok(());
        }
        Err(StoreError::donor(Self::ROWS_DIFFER))
    }
}
