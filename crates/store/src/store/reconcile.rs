//! What a store does until it is [reconciled](crate::database::reconciliation).

use std::path::PathBuf;

use tidemark_formats::ClusterVersion;
use tidemark_log::Entry;

use super::Store;
use crate::database::reconciliation::RECONCILED_VERSION;
use crate::database::{Database, open_rows};
use crate::error::{At, StoreError};
use crate::format::format_like;
use crate::rows::rocks::link_snapshot;
use crate::transfer::{Donors, StagedCheckpoint};
use crate::unreconciled::Search;

/// Says whether an encoded membership has this node's disk.
pub(super) type MembershipTest = Box<dyn Fn(&[u8]) -> bool + Send + Sync>;

impl Store {
    /// Whether this state is known to have the same rows as every other member's. This never waits for the disk.
    pub fn is_reconciled(&self) -> bool {
        !self.view.read().database().reconciliation.is_awaited()
    }

    /// Says that all rows of the state with this [source](Self::source) have been compared with every member's, and none differs.
    pub fn note_reconciled(&self, source: u64) {
        let database = self.database();
        if database.source == source {
            database.reconciliation.end();
        }
    }

    /// Adds hashes to old rows for a moment, at full speed. Returns whether it should be called again.
    pub fn hurry_backfill(&self) -> bool {
        self.database().hurry_backfill()
    }

    /// Lets the state tell the memberships that have this node's disk from those that do not.
    pub fn recognise_own_memberships(&self, test: impl Fn(&[u8]) -> bool + Send + Sync + 'static) {
        self.is_own_membership.get_or_init(|| Box::new(test));
    }

    /// A state that an earlier process has left becomes reconciled by a `membership` only if that has its disk. Otherwise it
    /// fails, and so is replaced by a member's.
    ///
    /// C lacks a sale and is down, so the operator removes it, and the others reach version 12. C is added again. If it
    /// caught up from the log, nobody would have compared its rows.
    pub(super) fn check_may_reach(
        &self,
        version: ClusterVersion,
        membership: &Entry,
    ) -> Result<(), StoreError> {
        let was_left_out = version >= RECONCILED_VERSION
            && !self.is_reconciled()
            && self.found_at_open == Some(self.source())
            && self.is_own_membership.get().is_some_and(|is_own| !is_own(&membership.payload));
        if was_left_out {
            let why = "the members compared their rows without this node's, so it takes theirs";
            return Err(StoreError::damaged(self.database().path(), why));
        }
        Ok(())
    }

    /// Sets a state that is not reconciled aside, unless `staged` accounts for all its rows. The installation lists as
    /// differing those that `staged` has wrongly dropped.
    ///
    /// Only C has a sale, which A and B have missed. C returns from A. If it just took A's state, nobody would have that sale.
    ///
    /// A state whose rows the donors [have had](Donors::have_had_rows_of) has no last copy, and is kept only if one is
    /// wrongly dropped. Otherwise every return would leave another state on the disk for as long as one member is down.
    pub(super) fn keep_dropped_rows(
        &self,
        staged: &mut StagedCheckpoint,
        donors: &dyn Donors,
    ) -> Result<(), StoreError> {
        let (old, config) = (self.view(), &self.factory.context.config);
        let (database, applied) = (old.database(), old.progress().position.index);
        if !database.reconciliation.is_awaited() {
            return Ok(());
        }
        let is_shared = donors.have_had_rows_of(database.source);
        let aside = if database.rocks.check().is_err() {
            if is_shared {
                return Ok(());
            }
            // Damage must not hold up its own repair.
            let failed = |error: &_| tracing::warn!("cannot keep the failed state: {error}");
            let Ok(aside) = self.link_aside(database).inspect_err(failed) else { return Ok(()) };
            aside
        } else if applied < staged.progress().position.index {
            let fetched = open_rows(&staged.files, config, &self.factory.cache)?;
            let search = Search::new(&old, (&fetched, &staged.listing), donors, &config.scheduler);
            let findings = search.run()?;
            if findings.accounts_for_all_rows() || (is_shared && findings.dropped.is_empty()) {
                return Ok(());
            }
            staged.dropped = findings.dropped;
            database.rocks.flush_and_wait()?;
            self.link_aside(database)?
        } else {
            return Ok(());
        };
        tracing::error!(
            "the old state had not been compared with the members', and may have rows that the \
             donor has missed, so it is kept in {}",
            aside.display()
        );
        Ok(())
    }

    /// Makes a state of hard links to the last snapshot of `database`, and returns where it is.
    fn link_aside(&self, database: &Database) -> Result<PathBuf, StoreError> {
        let links = self.directory.new_database();
        self.directory.throw_away(&links)?;
        for file in link_snapshot(database.path(), &links)? {
            let path = links.join(file.name);
            std::fs::File::open(&path).and_then(|file| file.sync_all()).at(&path)?;
        }
        database.blobs.link_into(&links)?;
        self.directory.move_aside(&links, format_like(self.directory.root()))
    }
}
