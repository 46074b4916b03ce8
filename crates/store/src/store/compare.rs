//! Compares the state's rows with other members', and says which are known to differ.

use std::path::Path;
use std::sync::Arc;

use super::Store;
use crate::StateRequest;
use crate::database::page::{LAST_END, Page};
use crate::database::view::StoreView;
use crate::error::StoreError;
use crate::repair::compare::{Compared, FIRST_ROW, Found, compare};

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

    /// About what share of the rows, in percent, lies before a key at which a pass goes on. This may wait for the disk.
    pub fn percent_before(&self, key: &[u8]) -> u64 {
        let ranges = [key, LAST_END].map(|end| rust_rocksdb::Range::new(FIRST_ROW, end));
        match self.database().rocks.db().get_approximate_sizes(&ranges).as_deref() {
            Ok(&[before, all]) => 100 * before / (all + 1),
            _ => 0,
        }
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
