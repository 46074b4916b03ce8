//! Fetches a state from donors: first the values that this node lacks, and last the tables.
//!
//! | Step | What the first donor keeps for us | How long it takes at 2 TB |
//! |---|---|---|
//! | 1. Copy the values up to the donor's last snapshot, again and again while that gains on it | Nothing | Hours for an empty disk |
//! | 2. Have it make a checkpoint, and [complete](Mirror::complete) the values for those rows | Its garbage, and the tables | Minutes |
//! | 3. Copy the tables | The tables that are still to come | Minutes |
//!
//! The result is a new database, most of whose files are links. The old state is left as it is.
//! Each step goes on only while the disk has room for all that is still to come.

use std::fs::{self, File};
use std::io::{BufReader, BufWriter, Read, Write};
use std::path::{Path, PathBuf};

use tidemark_disk::RealDisk;
use tidemark_kv::ValueId;
use tidemark_log::Index;
use tidemark_mutant::mutant;

use super::backup::Backup;
use super::call::Summary;
use super::donors::{Donors, LiveValues, Session};
use super::incoming::{Incoming, StagedCheckpoint, StateReceiver};
use super::listing::{Listing, is_of_blobs, is_table};
use crate::blobs::{BlobStore, Mirror};
use crate::database::{DatabaseFactory, ReadOnlyDatabase};
use crate::durable;
use crate::error::{At, StoreError};

/// Step 1 ends after a round that copies no more than this many full blob files.
const LAST_ROUND_FILES_MAX: u64 = 8;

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

/// Fetches a state from `donors`. It uses the `held` values, and the tables of `base`, where it can.
/// A node also passes its `own` store.
pub(crate) fn fetch(
    receiver: &StateReceiver,
    (donors, own): (&dyn Donors, Option<&dyn Donors>),
    plan: FetchPlan,
    (held, base): (Option<&BlobStore>, Option<&Backup>),
    factory: &DatabaseFactory,
) -> Result<StagedCheckpoint, StoreError> {
    let place = receiver.begin_fetch(plan.history, own.is_none())?;
    let session = Session::new(donors, own, plan.takes_what_there_is);
    let mirror = Mirror::open(&place.values, &factory.context)?;
    let fetch = Fetch { session, plan, factory, mirror, held, kept_bytes: receiver.kept_bytes() };
    fetch.copy_values()?;

    let target = &place.database;
    let assembled = fetch.session.with_checkpoint(plan.at_least, |listing| {
        refuse_names_of_blobs(&listing)?;
        let incoming = receiver.begin(listing.clone(), place.claim.clone())?;
        fs::create_dir(target).at(target)?;
        fetch.assemble(&incoming, base, target).map(|()| listing)
    });
    let checked = assembled.and_then(|listing| {
        donors.note_checking();
        let database = ReadOnlyDatabase::open(target, &factory.context.config, &factory.cache)?;
        if database.progress != listing.progress {
            return Err(StoreError::damaged(target, "it is not at the position announced"));
        }
        database.check_rows_have_values()?;
        Ok(Listing { files: database.all_files()?, ..listing })
    });
    receiver.end_fetch(place, checked)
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
    /// The values that were here before: those of the old state, or of an earlier backup.
    held: Option<&'a BlobStore>,
    /// The size of the tables that earlier tries have left. Each is used, or deleted before others arrive.
    kept_bytes: u64,
}

impl Fetch<'_> {
    /// Step 1. If the copy is slower than the writes, step 2 has to do the rest.
    fn copy_values(&self) -> Result<(), StoreError> {
        let source = LiveValues { session: &self.session, at: None };
        let config = &self.factory.context.config;
        let few_bytes = LAST_ROUND_FILES_MAX * config.blob_file_bytes_max();
        // A donor's summary lacks the values in its buffers, so a stretch has to be much larger than those.
        let stretch_bytes = few_bytes.max(4 * config.blob_buffer_bytes_max() as u64);
        let mut pace = Pace { stretch_bytes, ..Pace::default() };
        let mut through =
            self.held.map_or(Index(0), BlobStore::flushed_through).max(self.mirror.last());
        let mut bytes_before = u64::MAX;
        loop {
            let summary = self.session.summary(through, Some(self.plan.at_least))?;
            self.begin_values(summary)?;
            let mut before_file = |first: Index, file_bytes: u64| {
                let summary = self.session.summary(first - 1, None)?;
                if let Some(is_gaining) = pace.note_file(file_bytes, summary.later_bytes) {
                    self.session.donors.note_gaining(is_gaining);
                }
                self.begin_values(summary)
            };
            let bytes =
                self.mirror.extend(&source, through + 1..=summary.snapshot, &mut before_file)?;
            through = through.max(summary.snapshot);
            if bytes <= few_bytes || bytes > bytes_before / 4 * 3 {
                return Ok(());
            }
            bytes_before = bytes;
        }
    }

    /// Steps 2 and 3. Puts the database together in `target`.
    fn assemble(
        &self,
        incoming: &Incoming,
        base: Option<&Backup>,
        target: &Path,
    ) -> Result<(), StoreError> {
        let index = incoming.listing().progress.position.index;
        self.session.donors.note_progress(index, incoming.missing_bytes());
        let mut garbage = GarbageFile::create(target.join("GARBAGE"))?;
        let mut table_bytes = incoming.missing_bytes();
        let mut complete = || {
            self.mirror.complete(
                &LiveValues { session: &self.session, at: Some(index) },
                (index, target),
                self.held,
                &|bytes| self.require_room(bytes.saturating_add(table_bytes)).is_ok(),
                &mut |id| garbage.push(id),
            )
        };
        // A backup's base may be on another file system, so that each link is a slow copy.
        let completed =
            if base.is_some() { self.session.keeping_alive(complete) } else { complete() };
        if let Err(StoreError::NoRoom { bytes }) = completed {
            return Err(StoreError::NoRoom { bytes: bytes.saturating_add(table_bytes) });
        }
        completed?;

        self.session.donors.note_progress(index, incoming.missing_bytes());
        let in_base = incoming.listing().names_shared_with(base.map(Backup::listing));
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
            let base = base.filter(|_| in_base.contains(&*file.name));
            let from = base.map_or_else(|| incoming.path_of(file), |it| it.path().join(&file.name));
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

    /// Reports how much is still to come, by the donor's `summary`, and requires room for all of it.
    fn begin_values(&self, summary: Summary) -> Result<(), StoreError> {
        let table_bytes = summary.table_bytes.saturating_sub(self.kept_bytes);
        let left_bytes = summary.later_bytes.saturating_add(table_bytes);
        self.session.donors.note_progress(summary.snapshot, left_bytes);
        self.require_room(left_bytes)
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
