//! Cuts the power at every step of flushing, snapshots and garbage collection, on a [`FaultDisk`].
//!
//! RocksDB cannot run on that disk, so a model stands in for the rows. Like RocksDB, it makes them
//! durable only after [`BlobStore::prepare_snapshot`] has returned.

mod collector;
pub(crate) mod repair;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use fastrand::Rng;
use parking_lot::Mutex;
use tidemark_disk::{Disk, FaultDisk};
use tidemark_kv::testing::{Serial, put};
use tidemark_kv::{Content, Keys, MemoryState, Meta, Span, Table, ValueId, View, Write, writes_of};
use tidemark_log::{Config, Entry, Index, Log, Op, SteppedLog};

use super::{BlobBuffer, BlobContext, BlobList, BlobRead, BlobStore, BlobTombstones, is_blob};
use crate::config::StoreConfig;
use crate::error::StoreError;
use crate::files::checksum::CheckedFile;
use crate::files::directory::StateDirectory;

const DATABASE: &str = "/state/db";
const ROUNDS: usize = 6;
const ENTRIES_PER_ROUND: usize = 120;
/// A power cut keeps a random part of what was not synced, so each step is cut this many times.
const POWER_CUTS_PER_STEP: usize = 8;

/// Where the blob files come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Source {
    Copied,
    SharedWithLog,
}

#[derive(Clone, Default)]
struct MemoryTombstones {
    replaced_by: RefCell<BTreeMap<ValueId, Index>>,
    /// The length and the hash of each blob that was ever applied and has not been replaced.
    live: RefCell<BTreeMap<ValueId, (u32, u64)>>,
    /// Without this, the rows are like those that an earlier build wrote.
    have_rows_hashes: bool,
    copied_bytes: Cell<u64>,
    is_snapshot_requested: Cell<bool>,
    /// While this is set, a scan acts as if the tombstones of later entries had yet to be written.
    written_through: Arc<Mutex<Option<Index>>>,
}

impl MemoryTombstones {
    fn check_in_row(&self, id: ValueId) -> u64 {
        let row = self.live.borrow().get(&id).copied().filter(|_| self.have_rows_hashes);
        row.map_or(super::NO_CHECK, |(_, check)| check)
    }
}

impl BlobTombstones for MemoryTombstones {
    fn scan(&self, first: Index, last: Index) -> Result<Vec<(ValueId, Index)>, StoreError> {
        let written = self.written_through.lock().unwrap_or(Index(u64::MAX));
        let all = self.replaced_by.borrow().clone().into_iter().filter(|(_, by)| *by <= written);
        Ok(all.filter(|(id, _)| (first..=last).contains(&id.index)).collect())
    }

    fn referenced(
        &self,
        ids: &RangeInclusive<ValueId>,
    ) -> Result<Vec<(ValueId, u32, u64)>, StoreError> {
        let blob = |(&id, &(len, _)): (&ValueId, &(u32, u64))| (id, len, self.check_in_row(id));
        Ok(self.live.borrow().range(ids.clone()).map(blob).collect())
    }

    fn delete(&self, ids: &[ValueId]) -> Result<(), StoreError> {
        self.replaced_by.borrow_mut().retain(|id, _| !ids.contains(id));
        Ok(())
    }

    fn has_failed(&self) -> bool {
        false
    }

    fn note_rewrite(&self, copied_bytes: u64) {
        self.copied_bytes.update(|total| total + copied_bytes);
    }

    fn request_snapshot(&self) {
        self.is_snapshot_requested.set(true);
    }
}

/// Mostly overwrites of a few keys. Some keys are put only once, so that collection has to copy.
fn history(seed: u64) -> Vec<Entry> {
    let mut rng = Rng::with_seed(seed);
    let mut model = Serial::default();
    for number in 0..ROUNDS * ENTRIES_PER_ROUND {
        let key = if number % 25 == 0 { format!("once{number}") } else { rng.u8(..10).to_string() };
        let mut value = vec![0; rng.usize(..3000)];
        rng.fill(&mut value);
        model.run(&put(key, value)).unwrap();
    }
    model.log
}

/// No crash may leave a file that would have to be repaired.
fn open_blobs(disk: &FaultDisk, rows: &MemoryState) -> Result<BlobStore, StoreError> {
    let blobs = open_blobs_in(disk, Path::new(DATABASE), rows, StoreConfig::small())?;
    let is_sound = blobs.damage_report().damaged_files == 0;
    if is_sound { Ok(blobs) } else { Err(StoreError::Unrepaired { path: DATABASE.into() }) }
}

fn open_blobs_in(
    disk: &FaultDisk,
    path: &Path,
    rows: &MemoryState,
    config: StoreConfig,
) -> Result<BlobStore, StoreError> {
    let context = BlobContext {
        config,
        directory: StateDirectory::on(Arc::new(disk.clone()), Path::new("/state")),
        free_space: Arc::default(),
        deleter: Weak::new(),
        log: OnceLock::new(),
        committed: 0.into(),
        peers: OnceLock::new(),
    };
    let list = super::BlobList::load(&**context.disk(), path, rows.applied().index)?;
    BlobStore::open_listed(path, list, Arc::new(context))
}

fn create_database(disk: &FaultDisk) {
    for directory in [DATABASE, "/state/trash", "/state/outgoing"] {
        disk.create_dir_all(Path::new(directory)).unwrap();
    }
    for directory in ["/", "/state"] {
        disk.sync_dir(Path::new(directory)).unwrap();
    }
    BlobList::default().save(disk, Path::new(DATABASE)).unwrap();
}

fn write_log(disk: &FaultDisk, entries: &[Entry], segment_size: u64) -> SteppedLog {
    let mut config = Config::new("/log", "/run");
    config.segment_size = segment_size;
    let found = Log::examine(Arc::new(disk.clone()), config).unwrap();
    let meta = found.meta.clone();
    let mut log = found.accept_stepped(meta).unwrap();
    for batch in entries.chunks(10) {
        log.submit(Op::Append(batch.to_vec())).unwrap();
        log.run_until_idle();
    }
    log
}

fn blobs_of(rows: &MemoryState) -> Vec<(Meta, Bytes)> {
    let mut expected = Vec::new();
    let scanned = rows.scan(Table::Keys, Span::From(b""), &mut |row| {
        expected.push((row.meta, rows.value(row.key, row.meta)?));
        Ok(())
    });
    scanned.unwrap();
    expected.retain(|(meta, _)| is_blob(meta.value_len));
    expected
}

/// Reads each blob of `rows`, which must be right.
fn verify_blobs(blobs: &BlobStore, rows: &MemoryState) -> Result<(), StoreError> {
    for (meta, expected) in blobs_of(rows) {
        let mut value = Bytes::new();
        let wanted = BlobRead { id: meta.value_id(), len: meta.value_len, value: &mut value };
        blobs.read(&mut [wanted], &|_| Ok(super::NO_CHECK))?;
        assert!(value == expected, "a wrong blob passed its checksum: {meta:?}");
    }
    Ok(())
}

/// Opens the blobs for `rows`. Each blob of those rows must be right, and each file must pass a scrub.
fn recover(disk: &FaultDisk, rows: &MemoryState) -> Result<(), StoreError> {
    let blobs = open_blobs(disk, rows)?;
    verify_blobs(&blobs, rows)?;
    for info in blobs.with_list(|list| list.files().collect::<Vec<_>>()) {
        let mut file = CheckedFile::open(Arc::new(disk.clone()), Path::new(DATABASE), &info)?;
        while file.next_piece()?.is_some() {}
    }
    Ok(())
}

/// Crashes at each step since the last call, and at the present one. `snapshot` must survive that,
/// and also a second power cut that follows the recovery.
fn crash_at_every_step(disk: &FaultDisk, snapshot: &MemoryState) -> Result<(), StoreError> {
    for step in disk.take_forks().into_iter().chain([disk.fork()]) {
        for attempt in 0..=POWER_CUTS_PER_STEP {
            let crashed = step.fork();
            if attempt == 0 {
                crashed.crash();
            } else {
                crashed.power_loss();
            }
            recover(&crashed, snapshot)?;
            crashed.power_loss();
            open_blobs(&crashed, snapshot)?;
        }
    }
    Ok(())
}

/// Applies a history in rounds, each with a snapshot and a collection, and crashes at every step.
/// `before_rounds` is called once the empty database is durable.
fn run(
    seed: u64,
    source: Source,
    before_rounds: impl FnOnce(&FaultDisk),
) -> Result<(), StoreError> {
    let disk = FaultDisk::new(seed);
    let entries = history(seed);
    create_database(&disk);
    let mut rows = MemoryState::default();
    let blobs = open_blobs(&disk, &rows).unwrap();
    let log = (source == Source::SharedWithLog).then(|| write_log(&disk, &entries, 64 << 10));
    if let Some(log) = &log {
        blobs.context().log.get_or_init(|| log.reader());
    }
    before_rounds(&disk);
    disk.record_forks(true);

    let tombstones = MemoryTombstones::default();
    let mut snapshot = rows.clone();
    let mut shared_files = 0;
    for (number, round) in entries.chunks(ENTRIES_PER_ROUND).enumerate() {
        for batch in round.chunks(20) {
            apply(&blobs, &tombstones, batch);
            rows.apply(batch).unwrap();
        }
        // This runs while blobs of the last snapshot have been replaced in memory only.
        blobs.collect_garbage(&tombstones).unwrap();
        blobs.prepare_snapshot().unwrap();
        crash_at_every_step(&disk, &snapshot)?;
        shared_files += count_shared_files(&disk);

        snapshot = rows.clone();
        blobs.horizon().note_snapshot(snapshot.applied().index);
        // Every other round leaves its garbage to the collection in the middle of the next.
        if number % 2 == 1 {
            blobs.collect_garbage(&tombstones).unwrap();
        }
        crash_at_every_step(&disk, &snapshot)?;
    }
    assert!(tombstones.copied_bytes.get() > 0, "collection never copied a blob");
    assert!(!disk.list(Path::new("/state/trash")).unwrap().is_empty(), "no file was deleted");
    assert_eq!(shared_files > 0, source == Source::SharedWithLog);
    Ok(())
}

fn apply(blobs: &BlobStore, tombstones: &MemoryTombstones, entries: &[Entry]) {
    if blobs.add(buffer_of(tombstones, entries), || Ok(())).unwrap() {
        blobs.flush_due().unwrap();
    }
}

/// Also adds the tombstones of these entries.
fn buffer_of(tombstones: &MemoryTombstones, entries: &[Entry]) -> BlobBuffer {
    let mut buffer = BlobBuffer::default();
    for entry in entries {
        for write in writes_of(entry).map(Result::unwrap) {
            if let Write::Garbage(id, _) = write {
                tombstones.replaced_by.borrow_mut().insert(id, entry.index);
                tombstones.live.borrow_mut().remove(&id);
            }
            if let Write::Row(_, _, Some(Content { meta, blob_check: Some(check), .. })) = write {
                tombstones
                    .live
                    .borrow_mut()
                    .insert(meta.value_id(), (meta.value_len as u32, check));
            }
            buffer.add_write(entry, &write);
        }
        buffer.add_entry(entry);
    }
    buffer
}

fn count_shared_files(disk: &FaultDisk) -> usize {
    let links = |name: &String| disk.stat(&Path::new(DATABASE).join(name)).unwrap().links;
    disk.list(Path::new(DATABASE)).unwrap().iter().filter(|name| links(name) > 1).count()
}

#[test]
fn the_blobs_of_the_last_snapshot_survive_a_crash_at_any_step() {
    for seed in 0..3 {
        for source in [Source::Copied, Source::SharedWithLog] {
            assert_eq!(run(seed, source, |_| {}), Ok(()), "seed {seed}, {source:?}");
        }
    }
}

/// The sync of a shared segment is not among these. The log has synced its bytes already, and a
/// [`FaultDisk`] does not model the count of links that the sync makes durable.
#[test]
fn the_crash_test_fails_without_any_one_of_the_syncs() {
    // A sync is identified by its line in the source, and by the extension of its file.
    let identify = |line: &std::panic::Location, path: &Path| {
        (line.to_string(), path.extension().map(ToOwned::to_owned))
    };
    let syncs = Arc::new(Mutex::new(BTreeSet::new()));
    let seen = syncs.clone();
    let record = move |disk: &FaultDisk| {
        disk.filter_syncs(move |line, path| {
            seen.lock().insert(identify(line, path));
            true
        });
    };
    run(0, Source::Copied, record).unwrap();

    // Recovery syncs its move of an unlisted file to the trash. Nothing depends on that: if a power
    // cut undoes the move, the next recovery repeats it.
    let (of_trash, syncs): (Vec<_>, Vec<_>) =
        syncs.lock().iter().cloned().partition(|(line, _)| line.contains("directory.rs"));
    assert_eq!(of_trash.len(), 1, "{of_trash:?}");
    // The others are of the `.values` file, the `.slots` file, the list, and the directory twice.
    assert_eq!(syncs.len(), 5, "{syncs:?}");
    for sync in syncs {
        let omitted = sync.clone();
        let omit = move |disk: &FaultDisk| {
            disk.filter_syncs(move |line, path| identify(line, path) != omitted);
        };
        assert!(run(0, Source::Copied, omit).is_err(), "nothing depends on {sync:?}");
    }
}
