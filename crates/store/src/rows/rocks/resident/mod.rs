//! Looks a key up in the tables, without RocksDB.
//!
//! RocksDB finds each piece of a filter or an index through its cache, with a lock, a hash chain and a list. At 2 TB
//! nearly every step of that misses the processor's caches. A *resident* table has its filter and its index in two arrays
//! instead, in memory that the block cache lends. Its records are read from the page cache each time.
//! That is cheaper even while RocksDB's cache could hold them all: see journal/decisions/650-the-longest-wait-at-the-peak.md.
//!
//! Whatever is unusual is left to RocksDB: a table that is not resident, a bad block, or a key at the edge of a block.
//! So only RocksDB reports damage. See journal/decisions/500-resident-tables.md.
//!
//! **A listing serves a snapshot only if it was made after that snapshot's flush.** It then has all that the snapshot shows,
//! since compactions keep that for as long as the snapshot lives. Its tables stay open, so it may be as old as it likes.

mod table;

use std::collections::{HashMap, HashSet};
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use rust_rocksdb::{DB, LiveFile};
use tidemark_mutant::mutant;

pub(super) use self::table::Answer;
use self::table::{Obstacle, ResidentTable, sizes_of};
use super::block::is_shown;
use super::cache::Cache;
use super::layout::may_be_looked_up;
use crate::parallel::{THREADS_MAX, fold_on_threads};

/// Tables that do not fit, or cannot be read, are tried again after this long.
const RETRY_PAUSE: Duration = Duration::from_mins(5);
/// While the cache is only short of room for some, they are tried this often.
const UPKEEP_PAUSE: Duration = Duration::from_millis(250);
/// A replaced listing waits so long for its last lookup, whose thread would otherwise have to close and free its tables.
const LAST_LOOKUP_TIME: Duration = Duration::from_millis(20);

/// When tables are resident.
#[derive(Clone, Copy)]
pub(crate) struct ResidentLimits {
    /// Each takes a descriptor.
    pub tables_max: usize,
    /// The most that their filters and indexes may take.
    pub bytes_max: usize,
}

impl ResidentLimits {
    /// These are a little stricter, so that a state near a limit does not go back and forth.
    fn for_a_start(self) -> Self {
        Self {
            tables_max: self.tables_max - self.tables_max / 16,
            bytes_max: self.bytes_max - self.bytes_max / 64,
        }
    }
}

/// The resident tables of one database. It has none until [`Self::keep_up`] is called.
#[derive(Default)]
pub(crate) struct Resident {
    listing: RwLock<Option<Arc<Listing>>>,
    /// The sequence number of the last flush. It is held while a listing is made.
    flushed_through: Mutex<u64>,
    /// The memory that all tables need, or 0 if they are not resident.
    needed_bytes: AtomicUsize,
    /// It is held during upkeep.
    upkeep: Mutex<()>,
    paused_until: Mutex<Option<Instant>>,
}

/// The tables that the database had at one moment.
struct Listing {
    flushed_through: u64,
    /// From the newest to the oldest: each table of level 0 alone, and then each level in the order of its keys.
    runs: Vec<Vec<Arc<Listed>>>,
    cache: Cache,
}

struct Listed {
    first_key: Box<[u8]>,
    last_key: Box<[u8]>,
    first_sequence: u64,
    resident: OnceLock<ResidentTable>,
    path: PathBuf,
    size: u64,
    /// The sizes of its filter and its index.
    sizes: OnceLock<[usize; 2]>,
    failed_at: Mutex<Option<Instant>>,
}

impl Resident {
    /// Looks `key` up in the snapshot with this `sequence` number, which the caller keeps alive. It fails only if it would have
    /// to wait, and must not.
    pub(super) fn get(&self, key: &[u8], sequence: u64) -> io::Result<Answer> {
        let listing = self.listing.read().clone();
        let Some(listing) = listing.filter(|it| it.serves(sequence)) else {
            return Ok(Answer::Unknown);
        };
        for table in listing.tables_around(key).filter(|it| is_shown(it.first_sequence, sequence)) {
            let answer = match table.resident.get() {
                Some(table) => table.get(key, sequence)?,
                None => Answer::Unknown,
            };
            mutant!(LookupPassesUnknownTable => if answer == Answer::Unknown {
                continue;
            });
            if answer != Answer::Nothing {
                return Ok(answer);
            }
        }
        Ok(Answer::Nothing)
    }

    /// Call this after each flush, before any view has the snapshot with this `sequence` number.
    pub(super) fn note_flush(&self, db: &DB, sequence: u64) {
        let mut flushed_through = self.flushed_through.lock();
        *flushed_through = sequence;
        self.list_again(db, sequence);
    }

    /// The memory that the tables need, or 0 if they are not resident.
    pub fn needed_bytes(&self) -> usize {
        self.needed_bytes.load(Relaxed)
    }

    /// Whether to call [`Self::keep_up`], now that the tables take `table_bytes` and perhaps `have_changed`.
    pub fn is_upkeep_due(&self, table_bytes: u64, have_changed: bool) -> bool {
        let is_paused = self.paused_until.lock().is_some_and(|it| Instant::now() < it);
        match &*self.listing.read() {
            Some(listing) => have_changed || listing.cache.spare_bytes() < 0 || !is_paused,
            None => table_bytes > 0 && !is_paused,
        }
    }

    /// Makes the present tables resident, as far as they should be and `cache` has room, and lets go of all others.
    /// Flushes go on meanwhile.
    pub fn keep_up(
        &self,
        (db, cache): (&DB, &Cache),
        limits: ResidentLimits,
        is_wanted: &(dyn Fn() -> bool + Sync),
    ) {
        let (_alone, flushed_through) = (self.upkeep.lock(), self.flushed_through.lock());
        let was_resident = self.list_again(db, *flushed_through);
        if !was_resident {
            self.publish(Listing::of(db, *flushed_through, &[], cache));
        }
        drop(flushed_through);
        let Some(listing) = self.listing.read().clone() else { return };

        let limits = if was_resident { limits } else { limits.for_a_start() };
        let is_suited = listing.tables().count() <= limits.tables_max;
        let needed_bytes = is_suited.then(|| {
            listing.read_each(|it| it.sizes.get().is_none(), |it| _ = it.sizes(), is_wanted);
            listing.tables().filter_map(|it| it.sizes.get()).flatten().sum()
        });
        tracing::debug!(?needed_bytes, "the resident tables' filters and indexes");
        let needed_bytes = needed_bytes.filter(|it| *it <= limits.bytes_max);
        self.needed_bytes.store(needed_bytes.unwrap_or(0), Relaxed);
        if needed_bytes.is_some() {
            listing.read_each(|_| true, |it| it.read(cache), is_wanted);
        }
        let lacks_room = needed_bytes.is_some() && listing.tables().any(|it| it.is_due());
        drop(listing);
        if needed_bytes.is_none() {
            let _no_flush = self.flushed_through.lock();
            self.publish(None);
        }
        let pause = if lacks_room { UPKEEP_PAUSE } else { RETRY_PAUSE };
        *self.paused_until.lock() = Some(Instant::now() + pause);
    }

    /// Replaces the listing, if there is one, and says whether there was. The tables that are new to it have just been
    /// written, so it reads them at once. If the cache has shrunk, it leaves out the last.
    fn list_again(&self, db: &DB, flushed_through: u64) -> bool {
        let Some(old) = self.listing.read().clone() else { return false };
        let (mut known, mut excess) = (Vec::new(), -old.cache.spare_bytes());
        for table in old.tables().rev() {
            let freed = table.resident.get().filter(|_| excess > 0).map(|it| it.loan.bytes());
            excess -= freed.unwrap_or(0).cast_signed();
            known.push(if freed.is_some() { table.without_memory() } else { table.clone() });
        }
        let new = Listing::of(db, flushed_through, &known, &old.cache);
        let seen: HashSet<_> = known.iter().map(Arc::as_ptr).collect();
        let tables = new.iter().flat_map(Listing::tables);
        tables.filter(|it| !seen.contains(&Arc::as_ptr(it))).for_each(|it| it.read(&old.cache));
        drop((old, known));
        self.publish(new);
        true
    }

    fn publish(&self, listing: Option<Listing>) {
        let old = std::mem::replace(&mut *self.listing.write(), listing.map(Arc::new));
        let began = Instant::now();
        while old.as_ref().is_some_and(|it| Arc::strong_count(it) > 1)
            && began.elapsed() < LAST_LOOKUP_TIME
        {
            std::thread::sleep(LAST_LOOKUP_TIME / 100);
        }
    }
}

impl Listing {
    /// Lists the present tables. Those that are `known` keep what has been read of them.
    fn of(db: &DB, flushed_through: u64, known: &[Arc<Listed>], cache: &Cache) -> Option<Self> {
        let known: HashMap<_, _> = known.iter().map(|it| (it.path.as_os_str(), it)).collect();
        // RocksDB lists them in the order in which it searches them.
        let files = db.live_files().ok()?;
        let listed = |file: &LiveFile| {
            let path = db.path().join(file.name.trim_start_matches('/'));
            let known = known.get(path.as_os_str()).map(|it| Arc::clone(it));
            known.unwrap_or_else(|| Listed::new(path, file))
        };
        let runs = files.chunk_by(|one, next| one.level > 0 && one.level == next.level);
        let runs = runs.map(|run| run.iter().map(listed).collect()).collect();
        Some(Self { flushed_through, runs, cache: cache.clone() })
    }

    /// Entry 10 sells a slot, and is flushed. A listing from before that would show the slot as free.
    fn serves(&self, sequence: u64) -> bool {
        sequence <= self.flushed_through
    }

    fn tables(&self) -> impl DoubleEndedIterator<Item = &Arc<Listed>> {
        self.runs.iter().flatten()
    }

    /// Those between whose ends `key` lies, from the newest to the oldest.
    ///
    /// A level may have several, since a compaction ends a table even between two versions of a key. If the first has only
    /// Bob's later booking, an old view must find Alice's in the next.
    fn tables_around<'a>(&'a self, key: &'a [u8]) -> impl Iterator<Item = &'a Arc<Listed>> {
        self.runs.iter().flat_map(move |run| {
            let rest = &run[run.partition_point(|table| *table.last_key < *key)..];
            rest.iter().take_while(move |table| *table.first_key <= *key)
        })
    }

    /// Does `work` for those of the tables that are due which it `chooses`, from the top down.
    fn read_each(
        &self,
        chooses: impl Fn(&Listed) -> bool,
        work: impl Fn(&Listed) + Sync,
        is_wanted: &(dyn Fn() -> bool + Sync),
    ) {
        let tables: Vec<_> = self.tables().filter(|it| it.is_due() && chooses(it)).collect();
        let threads = (tables.len() / 16).clamp(1, THREADS_MAX);
        let work = |(): &mut (), table: &Arc<Listed>| {
            work(table);
            Ok(())
        };
        let _ =
            fold_on_threads(threads, tables.into_iter().take_while(|_| is_wanted()), || (), work);
    }
}

impl Listed {
    fn new(path: PathBuf, file: &LiveFile) -> Arc<Self> {
        let [first_key, last_key] =
            [&file.start_key, &file.end_key].map(|it| it.as_deref().unwrap_or_default().into());
        Arc::new(Self {
            first_key,
            last_key,
            first_sequence: file.smallest_seqno,
            resident: OnceLock::new(),
            path,
            size: file.size as u64,
            sizes: OnceLock::new(),
            failed_at: Mutex::default(),
        })
    }

    fn without_memory(&self) -> Arc<Self> {
        Arc::new(Self {
            first_key: self.first_key.clone(),
            last_key: self.last_key.clone(),
            resident: OnceLock::new(),
            path: self.path.clone(),
            sizes: self.sizes.clone(),
            failed_at: Mutex::default(),
            ..*self
        })
    }

    /// Whether it should be read. A table of undo records and blob tombstones never is.
    fn is_due(&self) -> bool {
        self.resident.get().is_none()
            && may_be_looked_up(&self.first_key, &self.last_key)
            && self.failed_at.lock().is_none_or(|it| it.elapsed() >= RETRY_PAUSE)
    }

    fn sizes(&self) -> Option<[usize; 2]> {
        let sizes = self.sizes.get().copied().or_else(|| sizes_of(&self.path, self.size));
        *self.failed_at.lock() = sizes.is_none().then(Instant::now);
        sizes.map(|sizes| *self.sizes.get_or_init(|| sizes))
    }

    fn read(&self, cache: &Cache) {
        let Some(sizes) = self.is_due().then(|| self.sizes()).flatten() else { return };
        let keys = [&*self.first_key, &self.last_key];
        match ResidentTable::read((&self.path, self.size), keys, sizes, cache) {
            Ok(table) => drop(self.resident.set(table)),
            Err(Obstacle::NoRoom) => {}
            Err(Obstacle::Unreadable) => *self.failed_at.lock() = Some(Instant::now()),
        }
    }
}
