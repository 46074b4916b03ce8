//! Fetches a state from donors: first the values that this node lacks, and last the rows.
//!
//! | Step | What the first donor keeps for us | How long it takes at 2 TB |
//! |---|---|---|
//! | 1. Copy the values up to the donor's last snapshot, again and again while that gains on it | Nothing | Hours for an empty disk |
//! | 2. Have it make a checkpoint, and [complete](Mirror::complete) the values for those rows | Its garbage, and the tables | Minutes |
//! | 3. Copy the tables | The tables that are still to come | Minutes |
//!
//! A node that has sound rows copies no table. It [updates](super::update) its own before it completes the values.
//! If they turn out to be damaged or of another history, it goes on as if it had none.
//! Only the size of a copy is known beforehand, so a node without room asks for that, and then makes one.
//!
//! The result is a new database, most of whose files are links. The old state is left as it is.
//! Each step goes on only while the disk has room for all that is still to come.

use std::fs::{self, File};
use std::io::{BufReader, BufWriter, Read, Write};
use std::path::{Path, PathBuf};
use std::time::Instant;

use tidemark_disk::RealDisk;
use tidemark_kv::ValueId;
use tidemark_log::Index;
use tidemark_mutant::mutant;

use super::backup::Backup;
use super::call::Summary;
use super::donors::{Donors, LiveValues, REQUESTS_MAX, Session};
use super::incoming::{Incoming, StagedCheckpoint, StateReceiver};
use super::listing::{Listing, is_of_blobs, is_table};
use super::setbacks::Setbacks;
use super::stall::Growth;
use super::update::Update;
use crate::blobs::{BlobContext, BlobStore, Mirror, Survey, WrittenFiles};
use crate::database::{DatabaseFactory, ReadOnlyDatabase};
use crate::error::{At, StoreError};
use crate::files::durable;
use crate::pass::Pass;
use crate::rows::rocks::scan::{replaced_blobs, table_bytes};
use crate::rows::rocks::{Rocks, link_snapshot, options};

/// Step 1 ends after a round that copies no more than this many full blob files.
const LAST_ROUND_FILES_MAX: u64 = 8;
/// Step 1 works on up to this many blob files at a time, if there is room and memory for that.
const FILES_AT_ONCE_MAX: u64 = 6;
/// Old rows are updated, however few they are, if the donor's take no more than this many full tables.
const UPDATED_TABLES_MAX: u64 = 16;

/// What to fetch.
#[derive(Clone, Copy, Debug, Default)]
pub struct FetchPlan {
    /// The index that the state must have applied.
    pub at_least: Index,
    /// What an earlier fetch has left is used only if its plan had the same number here. It must
    /// change whenever the same id could name another value, as it does in another cluster.
    pub history: u64,
    /// The disk's reserve. The fetch leaves a quarter of it free, so that the node can follow the log.
    pub reserve_bytes: u64,
    /// Whether a value that the donors cannot give is recorded as lost. Otherwise a node records it as
    /// missing and a backup fails, unless every member lacks that value.
    pub takes_what_there_is: bool,
}

impl FetchPlan {
    /// The free space that the fetch requires while `bytes` are still to come.
    pub fn room_for(&self, bytes: u64) -> u64 {
        bytes.saturating_add(self.reserve_bytes / 4)
    }
}

/// What the receiver has already.
#[derive(Clone, Copy)]
pub(crate) struct Held<'a> {
    /// The values of the old state, or of an earlier backup.
    pub values: Option<&'a BlobStore>,
    /// The rows of the old state, unless they are known to be damaged.
    pub rows: Option<&'a Rocks>,
    /// A backup whose tables may be the donor's, and may be linked.
    pub backup: Option<&'a Backup>,
}

/// Who fetches a state.
pub(crate) enum Fetcher<'a> {
    /// A node, with its own store, and the means to take a snapshot of that.
    Node(&'a dyn Donors, &'a dyn Fn()),
    /// A backup, which reads its files back as they are written.
    Backup(WrittenFiles),
    /// A backup whose blob files are [objects](crate::files::objects), and whose other files become objects next.
    Sink,
}

/// Fetches a state from `donors`, and uses what is `held` where it can.
pub(crate) fn fetch(
    receiver: &StateReceiver,
    (donors, fetcher): (&dyn Donors, Fetcher<'_>),
    plan: FetchPlan,
    held: Held<'_>,
    factory: &DatabaseFactory,
) -> Result<StagedCheckpoint, StoreError> {
    let is_sink = matches!(fetcher, Fetcher::Sink);
    let (own, take_snapshot, written) = match fetcher {
        Fetcher::Node(own, snapshot) => (Some(own), Some(snapshot), None),
        Fetcher::Backup(written) => (None, None, Some(written)),
        Fetcher::Sink => (None, None, None),
    };
    let place = receiver.begin_fetch(plan.history, own.is_none())?;
    let session = Session::new(donors, own, plan.takes_what_there_is);
    let mirror = Mirror::open(&place.values, &factory.context, written, is_sink)?;
    let (setbacks, kept_bytes) = (&receiver.setbacks, receiver.kept_bytes());
    let base = held.values.filter(|_| own.is_none());
    let fetch = Fetch { session, plan, factory, mirror, held, base, setbacks, kept_bytes };
    let summary = fetch.copy_values()?;
    // A node that has just started may have been applying its own log. An update proves only the rows of a snapshot,
    // and if the node had later ones, it would read both states again to look for a fork.
    if let Some(take_snapshot) = take_snapshot {
        take_snapshot();
    }

    let target = &place.database;
    let assembled = fetch.session.with_checkpoint(Some(plan.at_least), |listing| {
        refuse_names_of_blobs(&listing)?;
        if let Some(rows) = fetch.base_for(Summary { later_bytes: 0, ..summary }) {
            match fetch.update(rows, &listing, target) {
                Err(error) if is_of_base(&error) => {
                    tracing::warn!("copying all tables, since the old rows are of no use: {error}");
                    receiver.clear_database(&place)?;
                }
                updated => return updated.map(|(listing, base)| (listing, Some(base))),
            }
        }
        let incoming = receiver.begin(listing.clone(), place.claim.clone())?;
        fs::create_dir(target).at(target)?;
        let local = donors.local_checkpoint(fetch.session.checkpoint).filter(|_| is_sink);
        fetch.copy_tables(&incoming, local.as_deref(), target).map(|()| (listing, None))
    });
    let updated_from = assembled.as_ref().ok().and_then(|(_, base)| *base).unwrap_or_default();
    let checked = assembled.and_then(|(listing, base)| {
        // An update has shown that each of the new rows has its value.
        if base.is_some() {
            return Ok(listing);
        }
        let database = fetch.open_result(&listing, target)?;
        let report = |checked| donors.note_checking(checked);
        let pass = if own.is_some() { Pass::new } else { Pass::of_backup };
        database.check_rows_have_values(&pass(&factory.context.config, &report))?;
        Ok(Listing { files: database.all_files()?, ..listing })
    });
    drop(fetch);
    let mut staged = receiver.end_fetch(place, checked)?;
    staged.updated_from = updated_from;
    Ok(staged)
}

/// Whether an update may have failed because of the old rows, so that a copy of the tables could succeed.
fn is_of_base(error: &StoreError) -> bool {
    error.is_damage() || matches!(error, StoreError::Io { .. })
}

/// A checkpoint brings the rows, and none of the files that the receiver makes for the values.
///
/// A hostile node lists `000000.values`. In the new database that name is a hard link to a file of the
/// old state, or of every earlier backup. Writing the node's file there would destroy them all.
fn refuse_names_of_blobs(checkpoint: &Listing) -> Result<(), StoreError> {
    match checkpoint.files.iter().find(|file| is_of_blobs(&file.name)) {
        Some(file) => Err(StoreError::donor(format!("its checkpoint lists {}", file.name))),
        None => Ok(()),
    }
}

/// One try to fetch a state.
struct Fetch<'a> {
    session: Session<'a>,
    plan: FetchPlan,
    factory: &'a DatabaseFactory,
    mirror: Mirror,
    held: Held<'a>,
    /// The held values, if they are an earlier backup's. No collector frees their garbage.
    base: Option<&'a BlobStore>,
    setbacks: &'a Setbacks,
    /// The size of the tables that earlier tries have left. Each is used, or deleted before others arrive.
    kept_bytes: u64,
}

impl Fetch<'_> {
    /// Step 1. If the copy is slower than the writes, step 2 has to do the rest. Returns the last summary.
    fn copy_values(&self) -> Result<Summary, StoreError> {
        let source = LiveValues { session: &self.session, at: None };
        let config = &self.factory.context.config;
        let few_bytes = LAST_ROUND_FILES_MAX * config.blob_file_bytes_max();
        // A donor's summary lacks the values in its buffers, so a stretch has to be much larger than those.
        let stretch_bytes = few_bytes.max(4 * config.blob_buffer_bytes_max() as u64);
        let mut pace = Pace { stretch_bytes, ..Pace::default() };
        let mut through =
            self.held.values.map_or(Index(0), BlobStore::flushed_through).max(self.mirror.last());
        // A reply has about 1 MiB, and those that are under way may take an eighth of the memory.
        let reply_bytes = config.blob_file_bytes_max().min((REQUESTS_MAX as u64) << 20);
        let files_at_once_max =
            (config.memory_bytes as u64 / 8 / reply_bytes).clamp(1, FILES_AT_ONCE_MAX);
        if let Some(base) = self.base {
            let snapshot = self.session.summary(through, Some(self.plan.at_least))?.snapshot;
            self.mirror.thin_out(&source, base, (snapshot, files_at_once_max as usize))?;
        }
        let mut bytes_before = u64::MAX;
        loop {
            let summary = self.session.summary(through, Some(self.plan.at_least))?;
            self.begin_values(summary, 0)?;
            // A file that has been begun takes room that no later summary counts.
            let begun_bytes = (files_at_once_max - 1) * config.blob_file_bytes_max();
            let (files_at_once, begun_bytes) =
                match self.require_room(self.left_bytes(summary).saturating_add(2 * begun_bytes)) {
                    Ok(()) => (files_at_once_max as usize, begun_bytes),
                    Err(_) => (1, 0),
                };
            let mut before_file = |first: Index, file_bytes: u64| {
                let summary = self.session.summary(first - 1, None)?;
                if let Some(is_gaining) = pace.note_file(file_bytes, summary.later_bytes) {
                    self.session.donors.note_gaining(is_gaining);
                }
                self.begin_values(summary, begun_bytes)
            };
            let bytes = self.mirror.extend(
                &source,
                (through + 1..=summary.snapshot, files_at_once),
                &mut before_file,
            )?;
            through = through.max(summary.snapshot);
            if bytes <= few_bytes || bytes > bytes_before / 4 * 3 {
                return Ok(summary);
            }
            bytes_before = bytes;
        }
    }

    /// The old rows, if an update of them is cheaper than a copy of the donor's tables.
    ///
    /// Tables arrive faster than rows can be written, and a later try keeps them. That counts if there are many,
    /// and most of their rows are new anyway.
    ///
    /// An update writes a deletion for each row that is gone, which can be as large as the row. So a nearly full
    /// disk takes a copy if most rows are gone.
    fn base_for(&self, summary: Summary) -> Option<&Rocks> {
        let table_bytes = summary.table_bytes;
        let few_bytes = UPDATED_TABLES_MAX * self.factory.context.config.table_file_bytes();
        self.held.rows.filter(|rows| {
            let own_bytes = rows.property("rocksdb.live-sst-files-size");
            let needs_copy = (table_bytes < own_bytes / 2
                && self.require_room(2 * own_bytes).is_err())
                || (self.setbacks.has_lacked_room()
                    && self.require_room(self.copy_bytes(summary)).is_ok());
            own_bytes > 0 && !needs_copy && table_bytes <= few_bytes.max(4 * own_bytes)
        })
    }

    /// Steps 2 and 3 for a node that has old `rows`. Puts the database together in `target`, and lists it.
    /// Also returns the index of the snapshot that it began with.
    fn update(
        &self,
        rows: &Rocks,
        listing: &Listing,
        target: &Path,
    ) -> Result<(Listing, Index), StoreError> {
        let (session, index) = (&self.session, listing.progress.position.index);
        let BlobContext { config, free_space, .. } = &*self.factory.context;
        session.donors.note_progress(index, 0);
        let mut survey = self.mirror.survey(self.held.values, index);
        link_snapshot(rows.path(), target)?;
        let mut options =
            options::write_options(config, &options::scan_cache(config)).at(target)?;
        options::tune_for_scans(&mut options, target);
        let rocks = Rocks::open(target, options, Box::new(|_| Ok(())))?;
        // A compaction would write second copies of the tables that the old state still has.
        rocks.pause_compactions(!free_space.fits(self.plan.room_for(2 * listing.bytes())));

        let base = rocks.snapshot_progress()?.position.index;
        let report = |checked| session.donors.note_checking(checked);
        let pass = &Pass::new(config, &report);
        pass.expect(table_bytes(rocks.db()), survey.slot_bytes());
        let update = Update {
            session,
            pass,
            rocks: &rocks,
            indexes: base..index,
            config,
            require_room: &|bytes| self.require_room(bytes + rocks.unflushed_bytes()),
        };
        let (blobs, slots) = update.run(&survey).map_err(|error| match error {
            StoreError::NoRoom { .. } | StoreError::Full { .. } => {
                self.ask_for_room(listing.bytes())
            }
            error => error,
        })?;
        let replaced = |first, last| replaced_blobs(rocks.db(), first, last);
        survey.compare_with_rows(&slots, blobs, &replaced);
        let garbage = session.keeping_alive(|| true, || self.complete_values(survey, 0, target))?;
        drop(rocks);
        garbage.write_tombstones(self.factory, index, target)?;
        Ok((Listing { files: self.open_result(listing, target)?.all_files()?, ..*listing }, base))
    }

    /// Gives `target` the values of the checkpoint, and keeps room for the `table_bytes` that are still to come.
    fn complete_values(
        &self,
        survey: Survey<'_>,
        table_bytes: u64,
        target: &Path,
    ) -> Result<GarbageFile, StoreError> {
        let mut garbage = GarbageFile::create(target.join("GARBAGE"))?;
        let completed = self.mirror.complete(
            &LiveValues { session: &self.session, at: Some(survey.index()) },
            (survey, target),
            self.held.values,
            &|bytes| self.require_room(bytes.saturating_add(table_bytes)).is_ok(),
            &mut |id| garbage.push(id),
        );
        if let Err(StoreError::NoRoom { bytes }) = completed {
            return Err(StoreError::NoRoom { bytes: bytes.saturating_add(table_bytes) });
        }
        completed.map(|()| garbage)
    }

    fn open_result<'t>(
        &self,
        listing: &Listing,
        target: &'t Path,
    ) -> Result<ReadOnlyDatabase<'t>, StoreError> {
        let BlobContext { config, directory, .. } = &*self.factory.context;
        let database = ReadOnlyDatabase::open(
            (directory.disk().clone(), target),
            config,
            &self.factory.cache,
        )?;
        database.check_progress(listing.progress).map(|()| database)
    }

    /// Steps 2 and 3 for any other receiver. Puts the database together in `target`. It links the tables if it
    /// has the `local` directory of the checkpoint.
    fn copy_tables(
        &self,
        incoming: &Incoming,
        local: Option<&Path>,
        target: &Path,
    ) -> Result<(), StoreError> {
        let (index, base) = (incoming.listing().progress.position.index, self.held.backup);
        let mut table_bytes = incoming.missing_bytes();
        self.session.donors.note_progress(index, table_bytes);
        let survey = self.mirror.survey(self.held.values, index);
        let complete = || self.complete_values(survey, table_bytes, target);
        // A backup's base or its sink may be far away, so that one file takes minutes.
        let garbage = if self.base.is_some() || self.mirror.is_remote {
            let mut growth = Growth::of(self.factory.context.directory.incoming(), Instant::now());
            self.session.keeping_alive(|| growth.goes_on(Instant::now()), complete)
        } else {
            complete()
        }?;

        self.session.donors.note_progress(index, incoming.missing_bytes());
        let at_hand = local
            .map(|path| (path, incoming.listing()))
            .or(base.map(|it| (it.path(), it.listing())));
        let in_base = incoming.listing().names_shared_with(at_hand.map(|it| it.1));
        for &number in incoming.missing() {
            let info = &incoming.listing().files[number];
            if in_base.contains(&*info.name) {
                continue;
            }
            self.require_room(table_bytes)?;
            table_bytes = table_bytes.saturating_sub(info.size);
            let mut file = incoming.create(number)?;
            self.session.read_file((number, info), |piece| file.write(piece))?;
            file.finish()?;
        }
        // A base on another file system is copied only now, since the checkpoint would expire meanwhile.
        for file in &incoming.listing().files {
            let base = at_hand.filter(|_| in_base.contains(&*file.name));
            let from = base.map_or_else(|| incoming.path_of(file), |it| it.0.join(&file.name));
            let to = target.join(&file.name);
            if is_table(&file.name) {
                durable::link_or_copy(&RealDisk, &from, &to)?;
            } else {
                durable::write(&RealDisk, &to, &fs::read(&from).at(&from)?)?;
            }
        }
        durable::sync_dir(&RealDisk, target)?;
        garbage.write_tombstones(self.factory, index, target)
    }

    /// Reports how much is still to come, by the donor's `summary`. Requires room for that, and for `begun_bytes`.
    fn begin_values(&self, summary: Summary, begun_bytes: u64) -> Result<(), StoreError> {
        let left_bytes = self.left_bytes(summary);
        self.session.donors.note_progress(summary.snapshot, left_bytes);
        let bytes = self.copy_bytes(summary).max(left_bytes).saturating_add(begun_bytes);
        self.require_room(left_bytes.saturating_add(begun_bytes))
            .map_err(|_| self.ask_for_room(bytes))
    }

    /// Asks for the `bytes` of a copy. Later tries make one if it fits, since an update may need any multiple of that.
    fn ask_for_room(&self, bytes: u64) -> StoreError {
        self.setbacks.note_lack_of_room();
        StoreError::NoRoom { bytes }
    }

    fn left_bytes(&self, summary: Summary) -> u64 {
        match self.base_for(summary) {
            // This is a guess: a row seldom takes half as much as its blob.
            Some(_) => {
                summary.later_bytes.saturating_add(summary.table_bytes.min(summary.later_bytes / 2))
            }
            None => self.copy_bytes(summary),
        }
    }

    /// What is still to come if the donor's tables are copied.
    fn copy_bytes(&self, summary: Summary) -> u64 {
        summary.later_bytes.saturating_add(summary.table_bytes.saturating_sub(self.kept_bytes))
    }

    fn require_room(&self, bytes: u64) -> Result<(), StoreError> {
        let space = &self.factory.context.free_space;
        let fits = space.fits(self.plan.room_for(bytes));
        if fits { Ok(()) } else { Err(StoreError::NoRoom { bytes }) }
    }
}

/// Judges whether step 1 gains on the writes, each time that it has copied `stretch_bytes`.
#[derive(Default)]
#[expect(clippy::struct_field_names, reason = "every size names its unit")]
struct Pace {
    stretch_bytes: u64,
    /// What has been copied in this stretch, and what was left as it began.
    copied_bytes: u64,
    left_bytes: Option<u64>,
}

impl Pace {
    /// Call it before each file. At the end of a stretch, it returns whether what is left has shrunk by at
    /// least a quarter of what was copied.
    fn note_file(&mut self, file_bytes: u64, left_bytes: u64) -> Option<bool> {
        let left_before = *self.left_bytes.get_or_insert(left_bytes);
        if self.copied_bytes < self.stretch_bytes {
            self.copied_bytes += file_bytes;
            return None;
        }
        let is_gaining = left_before.saturating_sub(left_bytes) >= self.copied_bytes / 4;
        (self.copied_bytes, self.left_bytes) = (file_bytes, Some(left_bytes));
        Some(is_gaining)
    }
}

/// The ids of the garbage in the new database's blob files, until its rows are here to take their
/// tombstones. After a day away they would not fit in memory. Without the tombstones, the collector
/// would keep those values for ever.
struct GarbageFile {
    path: PathBuf,
    file: BufWriter<File>,
    count: u64,
}

impl GarbageFile {
    fn create(path: PathBuf) -> Result<Self, StoreError> {
        Ok(Self { file: BufWriter::new(File::create(&path).at(&path)?), path, count: 0 })
    }

    fn push(&mut self, id: ValueId) -> Result<(), StoreError> {
        mutant!(TransferLeaksGarbage => return Ok(()));
        self.count += 1;
        let bytes = [id.index.0, id.ordinal.into()].map(u64::to_le_bytes);
        self.file.write_all(bytes.as_flattened()).at(&self.path)
    }

    fn write_tombstones(
        mut self,
        factory: &DatabaseFactory,
        index: Index,
        database: &Path,
    ) -> Result<(), StoreError> {
        self.file.flush().at(&self.path)?;
        let mut file = BufReader::new(File::open(&self.path).at(&self.path)?);
        let next = |_| {
            let mut bytes = [[0; 8]; 2];
            file.read_exact(bytes.as_flattened_mut()).at(&self.path)?;
            let [index, ordinal] = bytes.map(u64::from_le_bytes);
            Ok(ValueId { index: Index(index), ordinal: ordinal as u32 })
        };
        if self.count > 0 {
            factory.add_tombstones(database, (0..self.count).map(next), index)?;
        }
        fs::remove_file(&self.path).at(&self.path)
    }
}
