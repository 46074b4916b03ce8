//! Fetches a state from donors: first the values that this node lacks, and last the tables.
//!
//! | Step | What the first donor keeps for us | How long it takes at 2 TB |
//! |---|---|---|
//! | 1. Copy the values up to the donor's last snapshot, again and again while that gains on it | Nothing | Hours for an empty disk |
//! | 2. Have it make a checkpoint, and [complete](Mirror::complete) the values for those rows | Its garbage, and the tables | Minutes |
//! | 3. Copy the tables | The tables that are still to come | Minutes |
//!
//! The result is a new database, most of whose files are links. The old state is left as it is, unless
//! the disk has no room for its old values beside the new ones. It is then [pruned](prune).

use std::cell::Cell;
use std::fs::{self, File};
use std::io::{BufReader, BufWriter, Read, Write};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use tidemark_disk::RealDisk;
use tidemark_kv::ValueId;
use tidemark_log::Index;

use super::backup::Backup;
use super::call::Summary;
use super::donors::{Donors, LiveValues, Session};
use super::incoming::{Incoming, StagedCheckpoint, StateReceiver};
use super::listing::{Listing, is_of_blobs, is_table};
use crate::blobs::{BlobStore, Mirror, prune};
use crate::database::{DatabaseFactory, ReadOnlyDatabase};
use crate::durable;
use crate::error::{At, StoreError};

/// Step 1 ends after a round that copies no more than this many full blob files.
const LAST_ROUND_FILES_MAX: u64 = 8;
/// Pruning reads every list, so it is repeated only after this fraction of the state has arrived.
const SHARE_BETWEEN_PRUNINGS: u64 = 32;
/// Freed space is measured a moment later. It is looked for this often, with this pause.
const ROOM_TRIES: usize = 50;
const ROOM_PAUSE: Duration = Duration::from_millis(100);

/// What to fetch.
#[derive(Clone, Copy, Debug, Default)]
pub struct FetchPlan {
    /// The index that the state must have applied.
    pub at_least: Index,
    /// What an earlier fetch has left is used only if its plan had the same number here. It must
    /// change whenever the same id could name another value, as it does in another cluster.
    pub history: u64,
    /// Old values are pruned to keep this much of the disk free. The fetch stops at a quarter of it,
    /// or at the size of two blob files if that is more.
    pub reserve_bytes: u64,
    /// Whether a value that the donors cannot give is recorded as lost. Otherwise the fetch fails, unless
    /// every member lacks that value.
    pub takes_what_there_is: bool,
}

/// Fetches a state from `donors`. It uses the `held` values, and the tables of `base`, where it can.
pub(crate) fn fetch(
    receiver: &StateReceiver,
    donors: &dyn Donors,
    plan: FetchPlan,
    (held, base): (Option<&BlobStore>, Option<&Backup>),
    factory: &DatabaseFactory,
) -> Result<StagedCheckpoint, StoreError> {
    let place = receiver.begin_fetch(plan.history)?;
    let (session, mirror) = (
        Session::new(donors, plan.takes_what_there_is),
        Mirror::open(&place.values, &factory.context)?,
    );
    let fetch = Fetch { session, plan, factory, mirror, held, bytes_until_pruning: 0.into() };
    fetch.copy_values()?;

    let target = &place.database;
    let assembled = fetch.session.with_checkpoint(plan.at_least, |listing| {
        refuse_names_of_blobs(&listing)?;
        let incoming = receiver.begin(listing.clone(), place.claim.clone())?;
        fs::create_dir(target).at(target)?;
        fetch.assemble(&incoming, base, target).map(|()| listing)
    });
    let checked = assembled.and_then(|listing| {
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
    /// How many more bytes must arrive before pruning is worth another try.
    bytes_until_pruning: Cell<u64>,
}

impl Fetch<'_> {
    /// Step 1. If the copy is slower than the writes, step 2 has to do the rest.
    fn copy_values(&self) -> Result<(), StoreError> {
        let source = LiveValues { session: &self.session, at: None };
        let few_bytes = LAST_ROUND_FILES_MAX * self.factory.context.config.blob_file_bytes_max();
        let mut through =
            self.held.map_or(Index(0), BlobStore::flushed_through).max(self.mirror.last());
        let mut bytes_before = u64::MAX;
        loop {
            let summary = self.session.summary(through, Some(self.plan.at_least))?;
            self.report(summary);
            self.check_that_it_could_fit(summary)?;
            let mut before_file = |first: Index, bytes| {
                let summary = self.session.summary(first - 1, None)?;
                self.report(summary);
                self.make_room(bytes, summary)
            };
            let bytes =
                self.mirror.extend(&source, through + 1..=summary.snapshot, &mut before_file)?;
            through = through.max(summary.snapshot);
            if bytes <= few_bytes || bytes > bytes_before / 4 * 3 {
                // Step 2 links the files, after which pruning them would free nothing.
                let summary = self.session.summary(through, None)?;
                return self.make_room(summary.later_bytes + summary.table_bytes, summary);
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
        self.mirror.complete(
            &LiveValues { session: &self.session, at: Some(index) },
            (index, target),
            self.held,
            &mut |_, bytes| self.require_room(bytes),
            &mut |id| garbage.push(id),
        )?;

        self.session.donors.note_progress(index, incoming.missing_bytes());
        let in_base = incoming.listing().names_shared_with(base.map(Backup::listing));
        for &number in incoming.missing() {
            let info = &incoming.listing().files[number];
            if in_base.contains(&*info.name) {
                continue;
            }
            self.require_room(info.size)?;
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

    fn report(&self, summary: Summary) {
        self.session
            .donors
            .note_progress(summary.snapshot, summary.later_bytes + summary.table_bytes);
    }

    /// A state that would not fit even if every old value went is not begun, and nothing is pruned for it.
    fn check_that_it_could_fit(&self, summary: Summary) -> Result<(), StoreError> {
        let here = self.held.into_iter().chain([self.mirror.blobs()]).map(BlobStore::disk_bytes);
        match summary.value_bytes.saturating_add(summary.table_bytes).saturating_sub(here.sum()) {
            0 => Ok(()),
            bytes => self.require_room(bytes),
        }
    }

    /// Prunes the mirror if `bytes` would take from the reserve, and the old state only if they still would.
    fn make_room(&self, bytes: u64, summary: Summary) -> Result<(), StoreError> {
        let (space, wanted_bytes) =
            (&self.factory.context.free_space, bytes + self.plan.reserve_bytes);
        self.bytes_until_pruning.update(|left| left.saturating_sub(bytes));
        if space.fits(wanted_bytes) || self.bytes_until_pruning.get() > 0 {
            return self.require_room(bytes);
        }
        let source = LiveValues { session: &self.session, at: None };
        let short_bytes = space.shortfall(wanted_bytes);
        let mut freed_bytes = prune(self.mirror.blobs(), &source, summary.snapshot)?;
        if let Some(held) =
            self.held.filter(|held| freed_bytes < short_bytes && held.disk_bytes() > 0)
        {
            if !held.was_pruned() {
                self.verify_donors_rows()?;
            }
            freed_bytes += prune(held, &source, summary.snapshot)?;
        }
        self.bytes_until_pruning.set(summary.value_bytes / SHARE_BETWEEN_PRUNINGS);
        if freed_bytes > 0 {
            tracing::warn!(
                freed_bytes,
                "made room by dropping values that have been replaced since"
            );
            for _ in (0..ROOM_TRIES).take_while(|_| self.require_room(bytes).is_err()) {
                thread::sleep(ROOM_PAUSE);
            }
        }
        self.require_room(bytes)
    }

    /// A whole state is not pruned before the donor's tables have been read and found sound.
    ///
    /// A donor learns of a flipped bit only when it reads that file. If every donor had one, this node
    /// would spoil the last whole state for a checkpoint that can never arrive.
    fn verify_donors_rows(&self) -> Result<(), StoreError> {
        self.session.with_checkpoint(self.plan.at_least, |listing| {
            listing
                .files
                .iter()
                .enumerate()
                .try_for_each(|file| self.session.read_file(file, |_| Ok(())))
        })
    }

    /// A fetch leaves some room, so that the node can still follow the log. Pruning must be able to
    /// rewrite a file in it, or a fetch that has filled the disk with garbage could never go on.
    fn require_room(&self, bytes: u64) -> Result<(), StoreError> {
        let (context, reserve_bytes) = (&self.factory.context, self.plan.reserve_bytes);
        let left_bytes =
            (2 * context.config.blob_file_bytes_max()).clamp(reserve_bytes / 4, reserve_bytes);
        let fits = context.free_space.fits(bytes.saturating_add(left_bytes));
        if fits { Ok(()) } else { Err(StoreError::NoRoom { bytes }) }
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
