//! Applies entries, takes snapshots, and starts the background work that is due.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use prost::Message;
use tidemark_formats::ClusterVersion;
use tidemark_kv::fork::landmark_changes;
use tidemark_kv::{History, Progress, Quarantine, Table, View, Write, kind};
use tidemark_log::{Entry, Index, Position};

use super::Store;
use super::swept::SweepSigns;
use crate::blobs::BlobBuffer;
use crate::database::reconciliation::RECONCILED_VERSION;
use crate::database::renumbering::Renumbering;
use crate::database::stats::StoreStats;
use crate::database::view::StoreView;
use crate::error::StoreError;
use crate::format::raise_format_file;
use crate::repair::loss::quarantine_of;
use crate::rows::rocks::layout::{
    Batch, ENDED_LEASES_KEY, FLOOR_KEY, HAD_USERS_KEY, RENUMBERING_KEY, cluster_version_of,
};
use crate::unreconciled::Unswept;

impl Store {
    /// Applies the entries that follow the last one applied, all or none. It reads only to check a sweep.
    /// Returns the progress at each [milestone](Progress::is_milestone) among them.
    pub fn apply(&self, entries: &[Entry]) -> Result<Vec<Progress>, StoreError> {
        let mut batch = self.writer.lock();
        batch.clear();
        self.write(&mut batch, self.progress(), entries, None)
    }

    /// Records that this is a seed's state, of which the revisions from `index` on may never have committed.
    /// The record is durable no later than any entry that is applied after it.
    ///
    /// Otherwise a seed that loses its log, and is recovered again, would take all of them for committed.
    ///
    /// From `contested` on, another leader may have given the same revisions to other writes. So
    /// [`Self::skip_to`] will give new revisions to ours.
    pub fn note_first_lost(&self, index: Index, contested: Index) -> Result<(), StoreError> {
        let mut batch = self.writer.lock();
        batch.clear();
        batch.first_lost(index);
        let mut renumbering = Renumbering::clone(self.view().renumbering());
        renumbering.plan(contested);
        self.write(&mut batch, self.progress(), &[], Some(renumbering)).map(drop)
    }

    /// What [`Self::note_first_lost`] has recorded, until [`Self::skip_to`] begins a new cluster.
    pub fn first_lost(&self) -> Result<Option<Index>, StoreError> {
        self.view().first_lost()
    }

    /// Records that this seed is about to apply entries which may never have committed, and which end these leases.
    /// The record is durable no later than those entries.
    pub fn note_ended_leases(&self, ended: &Quarantine) -> Result<(), StoreError> {
        let mut batch = self.writer.lock();
        batch.clear();
        batch.record(ENDED_LEASES_KEY, &self.view().ended_leases()?.union(ended).encode_to_vec());
        self.write(&mut batch, self.progress(), &[], None).map(drop)
    }

    /// The quarantine with which [`Self::skip_to`] would begin a cluster.
    pub fn planned_quarantine(&self) -> Result<Quarantine, StoreError> {
        let (view, policy) = (self.view(), self.policy());
        let added = quarantine_of(&view.gaps()?, &view.ended_leases()?);
        let quarantine = policy.quarantine().union(&added).with_standbys(policy.has_standbys());
        Ok(quarantine.with_users(policy.has_users_besides_root()))
    }

    /// Jumps ahead to a membership entry at `position`, as if no entries lay between, and takes a
    /// snapshot. A cluster that is made from a seed starts so, and never reuses a revision.
    pub fn skip_to(&self, position: Position, membership: Bytes) -> Result<(), StoreError> {
        let Position { term, index } = position;
        let mut before = self.progress();
        assert!(index > before.position.index, "the state never goes backwards");
        let mut renumbering = Renumbering::clone(self.view().renumbering());
        renumbering.begin_cluster(before.position.index, index);
        before.position.index = index - 1;
        let entry = Entry { index, term, kind: kind::MEMBERSHIP, payload: membership };
        let mut batch = self.writer.lock();
        batch.clear();
        if cluster_version_of(&entry.payload) >= ClusterVersion::SECOND {
            self.begin_quarantine(&mut batch, index)?;
        }
        if cluster_version_of(&entry.payload) >= ClusterVersion::THIRD
            && let Some((key, value)) = self.policy().barring_row()
        {
            self.seed_policy(&mut batch, index, &Write::of_seed(key, value, index));
        }
        batch.end_seed();
        // The revisions before the new cluster's first may have been renumbered, or lost.
        self.database().retention.lock().raise_floor(index);
        self.write(&mut batch, before, &[entry], Some(renumbering))?;
        drop(batch);
        self.snapshot_and_wait().map(drop)
    }

    /// Turns what a seed cannot know into the row by which its cluster, which begins at `index`, refuses that.
    fn begin_quarantine(&self, batch: &mut Batch, index: Index) -> Result<(), StoreError> {
        let quarantine = self.planned_quarantine()?;
        if quarantine != *self.policy().quarantine() {
            let value = quarantine.encode_to_vec().into();
            self.seed_policy(batch, index, &Write::of_seed(Quarantine::ROW.1, value, index));
        }
        Ok(())
    }

    /// Changes a seed's policy with the entry at `index`, by which its cluster begins.
    fn seed_policy(&self, batch: &mut Batch, index: Index, write: &Write) {
        let (view, mut policy) = (self.view(), self.policy());
        batch.write(index, write);
        write.apply_to(&mut policy);
        let (database, renumbering) = (view.database().clone(), view.renumbering().clone());
        self.publish(StoreView::new(
            database,
            view.progress(),
            renumbering,
            policy,
            view.known_range_tombstones(),
        ));
    }

    /// Starts a snapshot of everything applied. [`Self::poll`] shows when it is durable.
    pub fn start_snapshot(&self) -> Result<(), StoreError> {
        let database = self.database();
        database.rocks.start_flush()?;
        if self.table_flusher.request(&database) {
            return Ok(());
        }
        // The system refuses a thread. Applying had better wait than the log grow without end.
        database.rocks.flush_due()
    }

    /// Takes a snapshot of everything applied, and returns its position once it is durable.
    pub fn snapshot_and_wait(&self) -> Result<Position, StoreError> {
        self.database().rocks.flush_and_wait()?;
        Ok(self.poll()?.snapshot)
    }

    /// Refreshes the measurements and starts any collection or repair that is due. If any thread has
    /// met a failure, returns the first one instead.
    pub fn poll(&self) -> Result<StoreStats, StoreError> {
        let _not_replaced_meanwhile = self.writer.lock();
        let database = self.database();
        database.rocks.check()?;
        // Without a policy, no client's request gets as far as a row, so none would find the damage.
        self.view.read().check_opened_whole()?;
        let before = self.stats();
        let mut snapshot = before.snapshot;
        if let Some(progress) = database.rocks.take_new_snapshot()? {
            snapshot = progress.position;
            database.blobs.horizon().note_snapshot(snapshot.index);
        }
        self.advance_floor(Instant::now());
        if database.rocks.is_flush_due() {
            self.table_flusher.request(&database);
        }
        if database.rocks.is_split_due() || database.reconciliation.is_count_due() {
            self.counter.request(&database);
        }
        if database.wants_sweep.swap(false, std::sync::atomic::Ordering::Relaxed)
            || database.are_holes_due()
        {
            self.compactor.request(&database);
        }
        if database.blobs.horizon().has_moved()
            || database.blobs.is_repair_due()
            || database.is_backfill_due()
        {
            self.collector.request(&database);
        }
        let mut stats =
            before.refreshed(&database, snapshot, self.factory.cache.get_usage() as u64);
        let (context, table_bytes) = (&self.factory.context, stats.table_bytes);
        let (resident, have_changed) =
            (&database.rocks.resident, stats.have_files_changed_since(&before));
        let index_bytes = database.warming.index_bytes(table_bytes);
        self.block_cache.note_index_bytes(index_bytes.max(resident.needed_bytes() as u64));
        if !context.is_of_backup() && resident.is_upkeep_due(table_bytes, have_changed) {
            self.resident_keeper.request(&database);
        }
        // A tool has no use for warm tables.
        if !context.is_of_backup() && database.warming.take_turn(table_bytes, &context.config) {
            self.warmer.request(&database);
        }
        stats.is_cold = database.warming.is_cold(table_bytes, &context.config);
        if have_changed {
            self.deleter.link_tables(database.path(), database.table_names()?);
        }
        *self.stats.lock() = stats;
        Ok(stats)
    }

    /// Raises the floor as far as is due. The caller holds the writer's lock.
    pub(crate) fn advance_floor(&self, now: Instant) {
        let view = self.view();
        let (database, applied) = (view.database(), view.applied().index);
        let mut retention = database.retention.lock();
        retention.advance(applied, self.is_short_of_space(), now);
        retention.raise_floor(database.blobs.awaited_horizon().min(applied));
        let has_risen = retention.floor(applied) > view.floor();
        drop(retention);
        // On an idle node, nothing else would let go of the memtables that have been flushed.
        if has_risen || view.is_outdated() {
            self.publish(StoreView::new(
                database.clone(),
                view.progress(),
                view.renumbering().clone(),
                view.policy().clone(),
                view.known_range_tombstones(),
            ));
        }
    }

    /// Writes `entries` together with what is in `batch` already, and with a changed `renumbering`.
    fn write(
        &self,
        batch: &mut Batch,
        mut progress: Progress,
        entries: &[Entry],
        renumbering: Option<Renumbering>,
    ) -> Result<Vec<Progress>, StoreError> {
        let database = self.database();
        database.rocks.check()?;
        let mut blobs = BlobBuffer::default();
        let mut milestones = Vec::new();
        let keeps_undo = database.retention.lock().keeps_history() && self.has_space_for_undo();
        let mut policy = self.policy();
        let (mut compacted, mut undo_left_out) = (None, None);
        let mut range_tombstones = self.view.read().known_range_tombstones();
        let mut holes = database.holes.lock().clone();
        for entry in entries {
            if entry.kind == kind::MEMBERSHIP {
                let version = cluster_version_of(&entry.payload);
                self.check_may_reach(version, entry)
                    .and_then(|()| raise_format_file(self.directory.root(), version))
                    .map_err(|error| database.rocks.fail(error))?;
                database.note_cluster_version(version);
            }
            let (before, mut signs) = (progress, SweepSigns::default());
            progress.apply(entry, |write| {
                signs.note(entry.index, &write);
                blobs.add_write(entry, &write);
                compacted = write.compaction().or(compacted);
                write.apply_to(&mut policy);
                if let (Ok(range_tombstones), Write::Row(Table::RangeTombstones, ..)) =
                    (&mut range_tombstones, &write)
                {
                    let before = range_tombstones.clone();
                    write.update_range_tombstones(entry.index, range_tombstones)?;
                    if database.cluster_version() < RECONCILED_VERSION {
                        let mut unswept = Unswept { view: &self.view(), batch, holes: &holes };
                        unswept.delete(entry.index, [&before, range_tombstones])?;
                    }
                }
                holes.follow(entry.index, &write);
                match write {
                    Write::Undo(_) if !keeps_undo => undo_left_out = Some(entry.index),
                    _ => batch.write(entry.index, &write),
                }
                Ok::<_, StoreError>(())
            })?;
            if signs.is_sweep() {
                self.swept.lock().add(entry);
            }
            blobs.add_entry(entry);
            landmark_changes(before, progress, |change| {
                if database.cluster_version() >= ClusterVersion::THIRD {
                    batch.landmark(change);
                }
            });
            database.trail.lock().push(progress);
            if progress.is_milestone() {
                milestones.push(progress);
            }
        }
        let mut retention = database.retention.lock();
        retention.compacted = compacted.unwrap_or(retention.compacted);
        if let Some(index) = undo_left_out.filter(|_| retention.keeps_history()) {
            retention.note_undo_left_out(index);
        }
        if let Some(record) = retention.take_record() {
            batch.record(FLOOR_KEY, &record);
        }
        drop(retention);
        batch.progress(progress);
        // Every table with rows gets a copy, so that a rescue which finds any of them does not serve it to everybody.
        if policy.is_on()
            && policy.is_readable()
            && entries.iter().any(|it| it.kind == kind::EFFECTS)
        {
            batch.record(HAD_USERS_KEY, &[]);
        }
        let renumbering =
            renumbering.map_or_else(|| self.view.read().renumbering().clone(), Arc::new);
        // Every table gets a copy, so that one bad block seldom loses it.
        if !renumbering.is_empty() || !self.view.read().renumbering().is_empty() {
            batch.record(RENUMBERING_KEY, &renumbering.encode());
        }

        let write_rows = || database.rocks.write(batch, progress.position.index);
        if database.blobs.add(blobs, write_rows).map_err(|error| database.rocks.fail(error))? {
            self.blob_flusher.request(&database);
        }
        if database.rocks.is_flush_due() {
            self.table_flusher.request(&database);
        }
        *database.holes.lock() = holes;
        self.publish(StoreView::new(database, progress, renumbering, policy, range_tombstones));
        Ok(milestones)
    }

    /// An undo record is a second copy of its row. If those of many deletes filled the disk, there would be no room for
    /// the snapshot and the compaction that free both copies. Where most of the state is in blobs, deletes free more than that.
    fn has_space_for_undo(&self) -> bool {
        let StoreStats { table_bytes, disk_bytes, .. } = self.stats();
        !self.is_short_of_space()
            || 4 * table_bytes <= disk_bytes
            || self.has_space_for(3 * table_bytes)
    }

    pub(super) fn publish(&self, view: StoreView) {
        // Dropping a view may take RocksDB's mutex. That must happen outside the lock that readers need.
        let previous = std::mem::replace(&mut *self.view.write(), view);
        drop(previous);
    }
}
