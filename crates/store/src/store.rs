//! The public interface of the state. It knows which database is live, and can replace that.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use tidemark_kv::{History, Membership, Opening, Progress, View, Write, kind, writes_of};
use tidemark_log::{Entry, Index, Position, Reader};
use tidemark_mutant::mutant;

use crate::blobs::{BlobBuffer, BlobContext, BlobList, BlobStore, DamageReport, Peers};
use crate::config::StoreConfig;
use crate::database::{Database, DatabaseFactory, ReadOnlyDatabase, SnapshotGuard, create_empty};
use crate::deleter::FileDeleter;
use crate::directory::{Generation, StateDirectory};
use crate::error::{At, StoreError, read_from_disk};
use crate::format::{FormatFileStatus, check_state_format, write_format_file};
use crate::job::DatabaseJob;
use crate::renumbering::Renumbering;
use crate::rocks::layout::{Batch, FLOOR_KEY, RENUMBERING_KEY};
use crate::rocks::options::block_cache;
use crate::scrub::Scrub;
use crate::snapshot::{
    self, Backup, Checkpoints, Donors, FetchPlan, Held, Incoming, Listing, Mending,
    StagedCheckpoint, StateReceiver, StateReply, StateRequest, Summary,
};
use crate::space::FreeSpace;
use crate::stats::StoreStats;
use crate::view::StoreView;

/// How long a donor waits to have applied the index that is asked for, and how often it looks.
const CATCH_UP_WAIT_MAX: Duration = Duration::from_secs(2);
const CATCH_UP_POLL: Duration = Duration::from_millis(10);

/// A node's state. One thread applies, installs and polls. Any thread may read.
///
/// Dropping it takes no snapshot. To the state, that is the same as a crash.
pub struct Store {
    // Fields are dropped in order. The jobs come first, so that they end before the database closes.
    blob_flusher: DatabaseJob,
    table_flusher: DatabaseJob,
    collector: DatabaseJob,
    compactor: DatabaseJob,
    counter: DatabaseJob,
    warmer: DatabaseJob,
    /// The newest view, which also owns the live database.
    view: RwLock<StoreView>,
    stats: Mutex<StoreStats>,
    /// Whoever changes the state or replaces it holds this lock. The batch is reused by each write.
    writer: Mutex<Batch>,
    checkpoints: Checkpoints,
    receiver: StateReceiver,
    directory: StateDirectory,
    deleter: Arc<FileDeleter>,
    factory: DatabaseFactory,
    /// The file in `damaged/` that kept that database from opening, if the disk would not read it.
    unread_at_open: Option<PathBuf>,
}

impl Drop for Store {
    fn drop(&mut self) {
        self.database().close();
    }
}

/// Opening and closing.
impl Store {
    /// Opens the state in `path`, a node's `DIR/state`. If there is none, it is empty at index 0.
    pub fn open(
        path: &Path,
        config: StoreConfig,
        guard: SnapshotGuard,
    ) -> Result<Self, StoreError> {
        let format_file = check_state_format(path)?;
        let directory = StateDirectory::new(path);
        directory.create()?;
        if format_file != FormatFileStatus::Intact {
            write_format_file(path)?;
        }
        let cache = block_cache(&config);
        let mut generations = directory.generations()?;
        let live =
            generations.pop().map_or_else(|| create_empty(&directory, &config, &cache), Ok)?;

        let free_space = Arc::new(FreeSpace::default());
        let deleter = Arc::new(FileDeleter::start(&directory, free_space.clone())?);
        let context = Arc::new(BlobContext {
            config,
            directory: directory.clone(),
            free_space,
            deleter: Arc::downgrade(&deleter),
            log: OnceLock::new(),
            committed: 0.into(),
            peers: OnceLock::new(),
        });
        let factory = DatabaseFactory { context, cache, guard };
        let view = open_view(&factory, &live)?;
        generations.iter().try_for_each(|replaced| directory.throw_away(&replaced.path))?;
        directory.throw_away(&directory.new_database())?;
        deleter.link_tables(&live.path, view.database().table_names()?);

        Ok(Self {
            blob_flusher: DatabaseJob::start("state-blobs", |database| database.blobs.flush_due())
                .at(path)?,
            table_flusher: DatabaseJob::on_demand("state-tables", |it| it.rocks.flush_due()),
            collector: DatabaseJob::start("state-collector", Database::collect_and_backfill)
                .at(path)?,
            compactor: DatabaseJob::on_demand("state-compactor", Database::compact),
            counter: DatabaseJob::on_demand("state-counter", |database| {
                database.split_buckets();
                Ok(())
            }),
            warmer: DatabaseJob::on_demand("state-warmer", |database| {
                database.warm();
                Ok(())
            }),
            stats: Mutex::new(StoreStats { snapshot: view.applied(), ..StoreStats::default() }),
            view: RwLock::new(view),
            writer: Mutex::default(),
            checkpoints: Checkpoints::new(directory.clone(), deleter.clone())?,
            receiver: StateReceiver::new(directory.clone(), deleter.clone()),
            directory,
            deleter,
            factory,
            unread_at_open: None,
        })
    }

    /// Like [`Self::open`], but replaces a corrupt state by an empty one, and says what was wrong.
    ///
    /// The corrupt files stay in `damaged/` until the log or a peer has rebuilt the state. A
    /// [fetch](Self::fetch) keeps their values. If nothing can, they are all that an operator has left.
    ///
    /// Each call tries them again, and goes back to them if they are ahead of the state. Storage that five nodes
    /// share fails one read on each as they start. Otherwise none would ever have a state, although all are intact.
    pub fn open_or_discard(
        path: &Path,
        config: StoreConfig,
        guard: SnapshotGuard,
    ) -> Result<(Self, Option<StoreError>), StoreError> {
        let directory = StateDirectory::new(path);
        let open = move || Self::open(path, config.clone(), guard.clone());
        let (mut opened, mut unread) = (open(), None);
        if let Some(store) = opened.as_ref().ok().filter(|_| directory.damaged().exists()) {
            match open_view(&store.factory, &directory.damaged_generation()).map(|it| it.applied())
            {
                Ok(damaged) if damaged.index > store.progress().position.index => {
                    drop(opened);
                    directory.commit(&directory.damaged())?;
                    opened = open();
                }
                Ok(_) => {}
                Err(error) => {
                    tracing::warn!("{error}");
                    unread = error.unread_file_in(&directory.damaged());
                }
            }
        }
        let (mut store, damage) = match opened {
            Err(error) if error.is_damage() => {
                directory.keep_as_damaged(write_format_file)?;
                unread = error.unread_file_in(&directory.damaged());
                (open()?, Some(error))
            }
            opened => (opened?, None),
        };
        store.unread_at_open = unread;
        Ok((store, damage))
    }

    /// Whether the state failed, or did not open, for a file that the disk would not read and now does.
    /// Opening the state again then brings it back. This reads all of that file.
    pub fn is_readable_again(&self) -> bool {
        if let Err(StoreError::Unreadable { path, .. }) = self.database().rocks.check() {
            // A compaction may have replaced it since.
            let is_gone = |error: io::Error| error.kind() == io::ErrorKind::NotFound;
            return read_from_disk(&path).map_or_else(is_gone, |()| true);
        }
        self.unread_at_open.as_ref().is_some_and(|file| read_from_disk(file).is_ok())
    }

    /// The directory in which the state in `path` leaves files for the log to recycle as segments.
    pub fn spent_dir(path: &Path) -> PathBuf {
        StateDirectory::new(path).spent()
    }

    /// Whether a store replaces or deletes what has this name in its directory.
    pub fn is_own_name(name: &str) -> bool {
        StateDirectory::is_own_name(name)
    }

    /// Whether the state in `path` may keep a database that failed to open, and has not been replaced yet.
    pub fn keeps_damaged_state(path: &Path) -> bool {
        StateDirectory::new(path).has_damaged() != Ok(false)
    }

    /// Lets the state link sealed segments of `log` as blob files, instead of copying their values.
    pub fn share_segments_of(&self, log: Reader) {
        // If the log has the last entry that was applied, its earlier ones are those that were applied too.
        let Position { term, index } = self.progress().position;
        if log.term(index) == Some(term) {
            self.note_committed(index);
        }
        self.factory.context.log.get_or_init(|| log);
    }

    /// Closes the state, and moves its last snapshot into a new directory under its own. Returns that
    /// directory. The next open finds an empty state. A crash leaves the state in one of the two places.
    pub fn set_aside(self) -> Result<Option<PathBuf>, StoreError> {
        let path = self.directory.root().to_owned();
        drop(self);
        Self::set_aside_unopened(&path)
    }

    /// Like [`Self::set_aside`], for a state in `path` that nobody has open. It may be corrupt.
    pub fn set_aside_unopened(path: &Path) -> Result<Option<PathBuf>, StoreError> {
        if !path.try_exists().at(path)? {
            return Ok(None);
        }
        // Another release may open that directory years later, so it records its own format.
        StateDirectory::new(path).set_aside(write_format_file)
    }
}

/// Reading, applying and snapshots.
impl Store {
    /// The state as of the last [`Self::apply`]. This only clones a reference.
    pub fn view(&self) -> StoreView {
        self.view.read().clone()
    }

    /// The last entry applied and the running hash.
    pub fn progress(&self) -> Progress {
        self.view.read().progress()
    }

    /// The latest membership entry applied.
    pub fn membership(&self) -> Result<Option<Membership>, StoreError> {
        self.view().membership()
    }

    /// The first entry of the latest term applied.
    pub fn opening(&self) -> Result<Option<Opening>, StoreError> {
        self.view().opening()
    }

    /// The revision of the last `Compact` applied, or zero. This never waits for the disk.
    pub fn compacted(&self) -> Index {
        self.view.read().database().retention.lock().compacted
    }

    /// The last entry that would survive a crash, as of the last [`Self::poll`].
    pub fn snapshot_position(&self) -> Position {
        self.stats().snapshot
    }

    /// The measurements of the last [`Self::poll`]. This never waits for the disk.
    pub fn stats(&self) -> StoreStats {
        *self.stats.lock()
    }

    /// Applies the entries that follow the last one applied, all or none. It reads nothing.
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
        batch.end_seed();
        // The revisions before the new cluster's first may have been renumbered, or lost.
        self.database().retention.lock().raise_floor(index);
        self.write(&mut batch, before, &[entry], Some(renumbering))?;
        drop(batch);
        self.snapshot_and_wait().map(drop)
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
        if database.rocks.is_split_due() {
            self.counter.request(&database);
        }
        if database.wants_sweep.swap(false, std::sync::atomic::Ordering::Relaxed) {
            self.compactor.request(&database);
        }
        if database.blobs.horizon().has_moved()
            || database.blobs.is_repair_due()
            || database.is_backfill_due()
        {
            self.collector.request(&database);
        }
        let stats = before.refreshed(&database, snapshot, self.factory.cache.get_usage() as u64);
        if database.take_warming_turn(stats.table_bytes) {
            self.warmer.request(&database);
        }
        if stats.have_files_changed_since(&before) {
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
        let (mut compacted, mut undo_left_out) = (None, None);
        for entry in entries {
            let mut writes = writes_of(entry);
            for write in &mut writes {
                let write = write?;
                blobs.add_write(entry, &write);
                compacted = write.compaction().or(compacted);
                match write {
                    Write::Undo(_) if !keeps_undo => undo_left_out = Some(entry.index),
                    _ => batch.write(entry.index, &write),
                }
            }
            blobs.add_entry(entry);
            progress.advance(writes);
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
        let renumbering =
            renumbering.map_or_else(|| self.view.read().renumbering().clone(), Arc::new);
        // Every table gets a copy, so that one bad block seldom loses it.
        if !renumbering.is_empty() || !self.view.read().renumbering().is_empty() {
            batch.record(RENUMBERING_KEY, &renumbering.encode());
        }

        // The blobs go first, because a snapshot may start as soon as the rows are written.
        let is_flush_due = database.blobs.add(blobs).map_err(|error| database.rocks.fail(error))?;
        if is_flush_due {
            self.blob_flusher.request(&database);
        }
        database.rocks.write(batch, progress.position.index)?;
        if database.rocks.is_flush_due() {
            self.table_flusher.request(&database);
        }
        self.publish(StoreView::new(database, progress, renumbering));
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

    fn publish(&self, view: StoreView) {
        // Dropping a view may take RocksDB's mutex. That must happen outside the lock that readers need.
        let previous = std::mem::replace(&mut *self.view.write(), view);
        drop(previous);
    }

    fn database(&self) -> Arc<Database> {
        self.view.read().database().clone()
    }
}

/// Answering a peer or a backup.
impl Store {
    /// Identifies this state's tables. It changes when the state is replaced.
    pub fn source(&self) -> u64 {
        self.view.read().database().source
    }

    /// Answers a request. This blocks, at most for as long as a snapshot takes.
    pub fn answer(&self, request: &StateRequest) -> StateReply {
        self.try_to_answer(request).unwrap_or_else(|error| StateReply::Declined(error.to_string()))
    }

    fn try_to_answer(&self, request: &StateRequest) -> Result<StateReply, StoreError> {
        let given_up = || StoreError::donor("it has given up its checkpoint, or has restarted");
        Ok(match *request {
            // Values are given even if the rows have failed.
            StateRequest::Values(checkpoint, ref request) => {
                self.checkpoints.note_used(checkpoint);
                let view = self.view();
                let (database, applied) = (view.database(), view.applied().index);
                let reply = database.blobs.answer(request, applied, &database.rocks);
                StateReply::Values(reply.map_err(|error| database.fail_if_damage(error))?)
            }
            StateRequest::Summary { after, at_least } => {
                let database = self.database_to_give(at_least.unwrap_or_default())?;
                if at_least.is_some() {
                    database.rocks.flush_and_wait()?;
                }
                let snapshot = database.rocks.snapshot_progress();
                StateReply::Summary(Summary {
                    snapshot: snapshot
                        .map_err(|error| database.fail_if_damage(error))?
                        .position
                        .index,
                    value_bytes: database.blobs.live_bytes_after(Index(0)),
                    later_bytes: database.blobs.live_bytes_after(after),
                    table_bytes: database.rocks.property("rocksdb.live-sst-files-size"),
                    log_bytes: self.factory.context.log_bytes_after(after),
                })
            }
            StateRequest::Checkpoint(id, at_least) => {
                let database = self.database_to_give(at_least)?;
                StateReply::Checkpoint(self.checkpoints.create(id, &database, &self.factory)?)
            }
            StateRequest::Piece { checkpoint, file: place, offset } => {
                if let Some(piece) = self.checkpoints.read_raw(checkpoint, place, offset) {
                    return piece.map(StateReply::Piece);
                }
                let file = self.checkpoints.file(checkpoint, place).ok_or_else(given_up)?;
                let piece = self.checkpoints.read((checkpoint, place as usize), &file, offset);
                StateReply::Piece(piece.inspect_err(|_| self.check_file(checkpoint, file))?)
            }
            StateRequest::Rows(ref request) => {
                let check_table = |error: &StoreError| {
                    if let Some(file) = self.checkpoints.file_named_in(request.checkpoint(), error)
                    {
                        self.check_file(request.checkpoint(), file);
                    }
                };
                let reply = self
                    .checkpoints
                    .read_rows(request, &self.factory.context.config.scheduler)
                    .ok_or_else(given_up)?;
                StateReply::Rows(reply.inspect_err(check_table)?)
            }
            StateRequest::Page(ref from) => StateReply::Page(self.view().page(from)),
            StateRequest::RawFiles(id) => StateReply::RawFiles(self.checkpoints.create_raw(
                id,
                &self.database(),
                &self.factory,
            )?),
            StateRequest::Release(id, suspect) => {
                if let Some(file) = suspect.and_then(|place| self.checkpoints.file(id, place)) {
                    self.check_file(id, file);
                }
                self.checkpoints.release(id)?;
                StateReply::Released
            }
        })
    }

    #[cfg(test)]
    pub(crate) fn expire_checkpoints_at(&self, now: Instant) {
        self.checkpoints.expire(now, None).unwrap();
    }

    /// The live database, if it is sound, and has applied `at_least` or does so in a moment.
    fn database_to_give(&self, at_least: Index) -> Result<Arc<Database>, StoreError> {
        let began = Instant::now();
        let mut view = self.view();
        while view.applied().index < at_least {
            if began.elapsed() > CATCH_UP_WAIT_MAX {
                let applied = view.applied().index;
                return Err(StoreError::donor(format!(
                    "it has applied {applied} and {at_least} is needed"
                )));
            }
            std::thread::sleep(CATCH_UP_POLL);
            view = self.view();
        }
        view.database().rocks.check()?;
        Ok(view.database().clone())
    }

    /// Verifies the state's own link to a table that a checkpoint could not give, if it still has one.
    /// [`Self::poll`] then reports a bad one.
    ///
    /// If the state has been replaced since, its table of that name is another one, and would fail.
    fn check_file(&self, checkpoint: u64, file: crate::FileInfo) {
        let database = self.database();
        if !self.checkpoints.is_of(checkpoint, database.source) {
            return;
        }
        let mut scrub = Scrub::of_files(&database, vec![file]);
        while let Ok(Some(_)) = scrub.step() {}
    }
}

/// A store is the only donor of whoever has it at hand.
impl Donors for Store {
    fn ask(&self, _donor: usize, request: &StateRequest) -> Result<StateReply, String> {
        Ok(self.answer(request))
    }
}

/// Receiving a state, and replacing this one.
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
        let (database, path) = (self.database(), self.directory.damaged());
        let live = &*database.blobs;
        let list = BlobList::read(&**self.directory.disk(), &path);
        let damaged =
            list.and_then(|list| BlobStore::open_listed(&path, list, self.factory.context.clone()));
        let damaged = damaged.ok().filter(|it| it.flushed_through() > live.flushed_through());
        let rows = Some(&database.rocks).filter(|it| damaged.is_none() && it.check().is_ok());
        let held = Held { values: Some(damaged.as_ref().unwrap_or(live)), rows, backup: None };
        snapshot::fetch(&self.receiver, (donors, Some(self)), plan, held, &self.factory)
    }

    /// Whether the live database has failed because its files are damaged.
    pub fn is_damaged(&self) -> bool {
        self.database().rocks.check().is_err_and(|error| error.is_damage())
    }

    /// Replaces a damaged state by a sound one at the same index, with the rows that it cannot read from
    /// `members`. This blocks for as long as it takes to copy the tables, unless `is_wanted` says no.
    pub fn mend(
        &self,
        members: &dyn Donors,
        is_wanted: &dyn Fn() -> bool,
    ) -> Result<(), StoreError> {
        let (view, target) = (self.view(), self.directory.new_database());
        // Only a failed state stands still, and a fetch may replace that at any moment.
        let is_current = || {
            self.is_damaged()
                && Arc::ptr_eq(view.database(), &self.database())
                && view.progress() == self.progress()
        };
        let is_wanted = &|| is_wanted() && is_current();
        self.directory.throw_away(&target)?;
        let mending = Mending {
            view: &view,
            members,
            factory: &self.factory,
            is_wanted,
            last_giver: 0.into(),
        };
        let mended = mending.write(&target).and_then(|()| {
            let _writer = self.writer.lock();
            if !is_current() {
                return Err(StoreError::donor("the state has changed meanwhile"));
            }
            self.replace(self.directory.commit(&target))
        });
        self.deleter.delete(&target)?;
        mended
    }

    /// Makes a backup of the state of `donors` somewhere under `work`, from where the caller moves it.
    ///
    /// It fetches no value that `base` has, which must be of the same cluster. After an error or a
    /// crash, a call with the same `work` keeps what has arrived.
    pub fn back_up(
        donors: &dyn Donors,
        plan: FetchPlan,
        base: Option<&Backup>,
        work: &Path,
    ) -> Result<Backup, StoreError> {
        // This state is empty, and only receives. A try that was killed may have removed half of it.
        let (store, _) = Self::open_or_discard(work, StoreConfig::default(), Arc::new(|_| true))?;
        let open = |base: &Backup| BlobStore::of_backup(base.path(), store.factory.context.clone());
        let held = base.map(open).transpose()?;
        let staged = snapshot::fetch(
            &store.receiver,
            (donors, None),
            plan,
            Held { values: held.as_ref(), rows: None, backup: base },
            &store.factory,
        )?;
        Backup::of_database(&staged.files, staged.listing)
    }

    /// Takes a snapshot, closes the state, and turns its database into a backup, from where the caller moves it.
    pub fn into_backup(self) -> Result<Backup, StoreError> {
        self.snapshot_and_wait()?;
        let (path, source) = (self.database().path().to_owned(), self.source());
        drop(self);
        let config = StoreConfig::small();
        let database = ReadOnlyDatabase::open(&path, &config, &block_cache(&config))?;
        let (id, progress, files) = (fastrand::u64(1..), database.progress, database.all_files()?);
        drop(database);
        Backup::of_database(&path, Listing { id, source, progress, files })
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
            let aside = self.directory.move_aside(&self.directory.damaged(), write_format_file)?;
            tracing::warn!("the damaged state may hold more, and is kept in {}", aside.display());
        }
        self.delete_emptied_logs();
        self.abandon_transfer()
    }

    /// Deletes the emptied logs that the last snapshot covers. If that fails, a later call tries again.
    fn delete_emptied_logs(&self) {
        let Some(log) = self.factory.context.log.get() else { return };
        if let Err(error) = log.delete_emptied(self.snapshot_position().index) {
            tracing::warn!("{error}");
        }
    }

    /// Starts to copy in the backup of `listing`, keeping those of its files that are here already.
    pub fn receive(&self, listing: Listing) -> Result<Incoming, StoreError> {
        self.receiver.receive(listing)
    }

    /// Checks that the received files are a database, and the one that was announced. If they are
    /// not, they are deleted, so that the next transfer starts afresh.
    pub fn stage(&self, incoming: Incoming) -> Result<StagedCheckpoint, StoreError> {
        self.receiver.stage(incoming, &self.factory)
    }

    /// Makes `staged` the state, unless that would go backwards. Returns whether it did.
    pub fn install(&self, staged: StagedCheckpoint) -> Result<bool, StoreError> {
        let _writer = self.writer.lock();
        let is_accepted = self.may_be_replaced_by(&staged);
        if is_accepted {
            self.replace(self.directory.commit(&staged.files))?;
            self.delete_damaged_if_replaced()?;
            self.delete_emptied_logs();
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

/// Repairing values.
impl Store {
    /// Lets the state fetch the values that it cannot read from `peers`.
    pub fn repair_from(&self, peers: Arc<dyn Peers>) {
        self.factory.context.peers.get_or_init(|| peers);
    }

    #[cfg(test)]
    pub(crate) fn collect_garbage_now(&self) -> Result<(), StoreError> {
        self.database().collect_garbage()
    }

    /// Says how far the log is committed. Peers may then be given its values before they are applied.
    pub fn note_committed(&self, index: Index) {
        self.factory.context.committed.fetch_max(index.0, std::sync::atomic::Ordering::Release);
    }

    /// The known damage to the values. This never waits for the disk.
    pub fn damage(&self) -> DamageReport {
        let view = self.view.read();
        let mut report = view.database().blobs.damage_report();
        for revision in &mut report.revisions {
            *revision = view.renumbering().revision_of(*revision);
        }
        report
    }
}

/// Scrubbing, and free disk space.
impl Store {
    /// Checks the MANIFEST, and begins a pass over the other files.
    pub fn scrub(&self) -> Result<Scrub, StoreError> {
        Scrub::of_all_files(&self.database())
    }

    /// Tells the store how much of the disk is free, and whether that is so little that the store
    /// must free all that it can. This never waits for the disk.
    pub fn set_free_space(&self, free_bytes: u64, is_short: bool) {
        self.factory.context.free_space.set(free_bytes, is_short);
    }

    /// Whether the last call of [`Self::set_free_space`] said that space is short.
    pub fn is_short_of_space(&self) -> bool {
        self.factory.context.free_space.is_short()
    }

    /// Whether this many bytes could be written, by the last call of [`Self::set_free_space`].
    pub fn has_space_for(&self, bytes: u64) -> bool {
        self.factory.context.free_space.fits(bytes)
    }

    /// Pauses compactions while they would not fit. Deletes idle or costly checkpoints. If space
    /// is short, also starts to free the space of deleted keys. Call it about once a second.
    pub fn manage_space(&self) -> Result<(), StoreError> {
        let database = self.database();
        let config = &self.factory.context.config;
        database
            .rocks
            .set_table_file_bytes(config.grown_table_file_bytes(self.stats().table_bytes));
        database.rocks.pause_compactions(!self.has_space_for(self.stats().compaction_space_bytes));
        self.checkpoints.expire(Instant::now(), self.factory.context.free_space.room_bytes())?;
        if !self.is_short_of_space() {
            return Ok(());
        }
        self.collector.request(&database);
        self.compactor.request(&database);
        self.deleter.link_tables(database.path(), database.table_names()?);
        Ok(())
    }
}

/// Opens a database, and takes the first view of it.
fn open_view(factory: &DatabaseFactory, generation: &Generation) -> Result<StoreView, StoreError> {
    let database = factory.open(generation)?;
    let progress = database.rocks.snapshot_progress()?;
    let view = StoreView::first(Arc::new(database), progress)?;
    // Every start needs these, so any damage is found now, while the caller can still discard the state.
    view.membership()?;
    view.first_lost()?;
    Ok(view)
}
