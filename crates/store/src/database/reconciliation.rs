//! Whether a database is known to have the same rows as every other member's. It is then *reconciled*.
//!
//! Version 0.1 could leave a member without some writes, and cluster version 11 could be reached before anyone had looked.
//! Version 12 is reached only once every member has compared all its rows with every other's. So a database of that version
//! is reconciled, and an earlier one is not until its node [says so](crate::Store::note_reconciled). Until then:
//!
//! - It keeps no counts. An effect says whether it creates its key on the leader, which need not be so here.
//! - A state that replaces it must [account for its rows](crate::unreconciled::Search), or it is set aside.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};

use tidemark_formats::ClusterVersion;

use crate::error::StoreError;
use crate::rows::rocks::Rocks;

/// The first cluster version that no member reaches unless it is reconciled.
pub const RECONCILED_VERSION: ClusterVersion = ClusterVersion::THIRD;

/// A database that has been given no membership counts as reconciled, since it has no rows of any cluster.
#[derive(Default)]
pub(crate) struct Reconciliation {
    /// The latest version among the memberships that it has been given, or zero.
    cluster_version: AtomicU32,
    is_awaited: AtomicBool,
    /// Whether it has been reconciled, and has yet to count its keys.
    is_count_due: AtomicBool,
}

impl Reconciliation {
    pub fn cluster_version(&self) -> ClusterVersion {
        ClusterVersion(self.cluster_version.load(SeqCst)).max(ClusterVersion::OLDEST)
    }

    /// Takes the version of a membership, before `rocks` is given that.
    pub fn note_cluster_version(&self, version: ClusterVersion, rocks: &Rocks) {
        let is_first = self.cluster_version.fetch_max(version.0, SeqCst) == 0;
        if version >= RECONCILED_VERSION {
            self.end();
        } else if is_first {
            self.is_awaited.store(true, SeqCst);
            rocks.forget_counts();
        }
    }

    pub fn is_awaited(&self) -> bool {
        self.is_awaited.load(SeqCst)
    }

    /// The database is reconciled.
    pub fn end(&self) {
        self.is_count_due.fetch_or(self.is_awaited.swap(false, SeqCst), SeqCst);
    }

    pub fn is_count_due(&self) -> bool {
        self.is_count_due.load(SeqCst)
    }

    /// Begins the count that is due. It takes a snapshot.
    pub fn begin_count(&self, rocks: &Rocks) -> Result<(), StoreError> {
        rocks.count_afresh()?;
        self.is_count_due.store(false, SeqCst);
        Ok(())
    }
}
