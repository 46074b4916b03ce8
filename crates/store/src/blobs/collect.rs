//! Gives back the space of replaced values, by writing shelves again without them.
//!
//! No row is read or changed. Each effect that replaces a value records a *death* in RocksDB, and
//! the deaths of one shelf are one range of keys there.

use std::collections::HashSet;
use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rust_rocksdb::{ReadOptions, WriteBatch, WriteOptions};
use rustix::fs::{Advice, fadvise};
use tidemark_kv::ValueId;
use tidemark_log::Index;

use super::BlobStore;
use super::file::BlobFile;
use super::list::BlobRecord;
use super::slot::{GAP_BYTES_MAX, Slot, runs};
use super::writer::BlobWriter;
use crate::database::Database;
use crate::error::At;
use crate::rocks::layout::{blob_tombstone_key, decode_blob_tombstone};
use crate::{StoreConfig, StoreError};

/// Small shelves are merged this many at a time or more, so that their number follows their bytes.
const MERGED_MIN: usize = 8;
const MERGED_MAX: usize = 64;
/// The list is saved once for this many jobs.
const JOBS_PER_SAVE_MAX: usize = 8;
/// Applying waits behind each batch of deletions.
const DELETIONS_PER_WRITE: usize = 128;
const DELETION_PAUSE: Duration = Duration::from_micros(200);

/// Neighbours that become one shelf, or none.
#[derive(Debug, PartialEq, Eq)]
struct Job {
    /// Their places among the shelves.
    run: std::ops::Range<usize>,
    /// If more than this turns out to be alive, it is not worth it.
    kept_bytes_max: u64,
    /// There is so much garbage that the job must not pause.
    hurry: bool,
}

/// What one shelf still needs.
struct Survey {
    kept: Vec<Slot>,
    /// Those among `kept` that were replaced too recently to go.
    dying_bytes: u64,
    /// The deaths that are of no more use once the shelf is gone.
    buried: Vec<ValueId>,
    /// The shelf's estimate of its garbage, before the survey.
    estimate: u64,
}

/// Collects until nothing more is worth it.
pub(crate) fn collect(database: &Database) -> Result<(), StoreError> {
    let values = &database.values;
    let mut put_off = HashSet::new();
    loop {
        let (horizon, mut gone, mut buried) = (values.horizon(), Vec::new(), Vec::new());
        let (mut jobs, mut hurry) = (0, false);
        // A shelf's space comes back only after a save, and the next job may need it.
        let is_short = values.setting.room.is_short();
        let jobs_max = if is_short { 1 } else { JOBS_PER_SAVE_MAX };
        while jobs < jobs_max && !values.closed.load(Relaxed) && database.check().is_ok() {
            let shelves = values.shelves();
            let settled = &shelves[..shelves.partition_point(|it| it.entries().1 <= horizon)];
            let records: Vec<_> = settled.iter().map(|shelf| shelf.record()).collect();
            let Some(job) = choose(&records, &put_off, &values.setting.config, is_short) else {
                break;
            };
            let run = &shelves[job.run.clone()];
            if let Some(deaths) = rewrite(database, run, &job, horizon)? {
                gone.extend_from_slice(run);
                buried.extend(deaths);
                (jobs, hurry) = (jobs + 1, job.hurry);
            } else {
                put_off.insert(records[job.run.start].number);
            }
        }
        if gone.is_empty() {
            return Ok(());
        }
        values.pinned(|list| list.save(&values.path))?;
        for shelf in gone {
            shelf.retire(values.setting.directory.trash());
        }
        values.janitor().inspect(|janitor| janitor.empty_trash());
        forget(database, &buried, hurry)?;
    }
}

/// The emptiest shelf, if it is nearly empty or there is too much garbage; or else small neighbours.
/// On a disk that is short of room, any garbage is too much, and merging is not worth its space.
fn choose(
    records: &[BlobRecord],
    put_off: &HashSet<u64>,
    config: &StoreConfig,
    is_short_of_space: bool,
) -> Option<Job> {
    let live: u64 = records.iter().map(BlobRecord::live_bytes).sum();
    let garbage = records.iter().map(|it| it.value_bytes).sum::<u64>() - live;
    let allowed = config.garbage_bytes_max(live);
    let (share_max, hurry) = if is_short_of_space {
        (0.9, true)
    } else {
        (if garbage > allowed { 0.8 } else { 0.125 }, garbage > 2 * allowed)
    };

    let share = |record: &BlobRecord| record.live_bytes() as f64 / record.value_bytes as f64;
    let open = records.iter().enumerate().filter(|(_, it)| !put_off.contains(&it.number));
    if let Some((at, emptiest)) = open.min_by(|(_, a), (_, b)| share(a).total_cmp(&share(b)))
        && share(emptiest) <= share_max
    {
        let kept_bytes_max = (emptiest.value_bytes as f64 * (share_max + 0.05)) as u64;
        return Some(Job { run: at..at + 1, kept_bytes_max, hurry });
    }
    if is_short_of_space {
        return None;
    }
    let bytes_max = config.blob_file_bytes_max();
    (0..records.len()).find_map(|start| {
        let (mut total, mut largest, mut job) = (0, 0, None);
        for (count, record) in (1..=MERGED_MAX).zip(&records[start..]) {
            (total, largest) = (total + record.value_bytes, record.value_bytes.max(largest));
            if total > bytes_max {
                break;
            }
            // A value is copied only if its shelf at least doubles, and so only a few times.
            if count >= MERGED_MIN && total >= 2 * largest {
                job = Some(Job { run: start..start + count, kept_bytes_max: total, hurry });
            }
        }
        job
    })
}

/// Replaces `run` in memory, and returns the deaths that it had. `None` if that is not worth it.
fn rewrite(
    database: &Database,
    run: &[Arc<BlobFile>],
    job: &Job,
    horizon: Index,
) -> Result<Option<Vec<ValueId>>, StoreError> {
    let values = &database.values;
    let surveys: Vec<_> =
        run.iter().map(|shelf| survey(database, shelf, horizon)).collect::<Result<_, _>>()?;
    let kept_bytes: u64 = surveys.iter().flat_map(|it| &it.kept).map(|it| u64::from(it.len)).sum();
    let dying_bytes: u64 = surveys.iter().map(|survey| survey.dying_bytes).sum();
    if kept_bytes > job.kept_bytes_max {
        let dead_bytes = run[0].record().value_bytes - kept_bytes + dying_bytes;
        run[0].dead_bytes.store(dead_bytes, Relaxed);
        return Ok(None);
    }

    if kept_bytes > 0 && values.setting.room.is_short() && !values.setting.room.fits(kept_bytes) {
        return Ok(None);
    }

    let mut record = None;
    if kept_bytes > 0 {
        let hurry = || job.hurry || values.closed.load(Relaxed);
        let number = values.next_number.fetch_add(1, Relaxed);
        let mut writer = BlobWriter::create(&values.path, number, &hurry)?;
        for (shelf, survey) in run.iter().zip(&surveys) {
            copy(shelf, &survey.kept, &mut writer)?;
        }
        record = Some(writer.finish((run[0].entries().0, run[run.len() - 1].entries().1), None)?);
    }
    tracing::debug!(shelves = run.len(), kept_bytes, "collected");
    // It counts even when nothing was copied: it is how the store learns that the files changed.
    database.signals.compacted_bytes.fetch_add(kept_bytes.max(1), Relaxed);

    let mut collected = values.listing.lock();
    let counted = run.iter().map(|shelf| shelf.record().dead_bytes).sum::<u64>();
    let meanwhile = counted - surveys.iter().map(|survey| survey.estimate).sum::<u64>();
    let dead_bytes = dying_bytes + meanwhile;
    let shelf =
        record.map(|record| BlobFile::new(&values.path, BlobRecord { dead_bytes, ..record }));
    values.splice(job, shelf);
    *collected = horizon.max(*collected);
    Ok(Some(surveys.into_iter().flat_map(|survey| survey.buried).collect()))
}

impl BlobStore {
    /// Only the collector removes shelves, and new ones go last, so the job's places still hold.
    fn splice(&self, job: &Job, shelf: Option<Arc<BlobFile>>) {
        let mut shelves = self.shelves().to_vec();
        shelves.splice(job.run.clone(), shelf);
        let shelves = shelves.into();
        let before = std::mem::replace(&mut self.contents.write().shelves, shelves);
        drop(before);
    }
}

fn survey(database: &Database, shelf: &BlobFile, horizon: Index) -> Result<Survey, StoreError> {
    let (estimate, (first, last)) = (shelf.record().dead_bytes, shelf.entries());
    let mut options = ReadOptions::default();
    options.set_iterate_upper_bound(blob_tombstone_key(ValueId { index: last + 1, ordinal: 0 }));
    options.fill_cache(false);
    let (mut rows, mut deaths) = (database.db.raw_iterator_opt(options), Vec::new());
    rows.seek(blob_tombstone_key(ValueId { index: first, ordinal: 0 }));
    while let Some((key, bytes)) = rows.item() {
        let garbled = || StoreError::damaged(&database.path, "a death is garbled");
        deaths.push(decode_blob_tombstone(key, bytes).ok_or_else(garbled)?);
        rows.next();
    }
    rows.status().at(&database.path)?;

    let (mut kept, mut dying_bytes) = (shelf.slots()?, 0);
    kept.retain(|slot| match deaths.binary_search_by_key(&slot.id, |(id, _)| *id) {
        Ok(at) if deaths[at].1 <= horizon => false,
        found => {
            dying_bytes += found.map_or(0, |_| u64::from(slot.len));
            true
        }
    });
    let buried = deaths.into_iter().filter(|(_, by)| *by <= horizon).map(|(id, _)| id).collect();
    Ok(Survey { kept, dying_bytes, buried, estimate })
}

fn copy(shelf: &BlobFile, slots: &[Slot], writer: &mut BlobWriter<'_>) -> Result<(), StoreError> {
    let file = File::open(&shelf.values_path).at(&shelf.values_path)?;
    let _ = fadvise(&file, 0, None, Advice::Random);
    for near in runs(slots) {
        let span = near[near.len() - 1].end() - u64::from(near[0].offset);
        writer.note_read((span + GAP_BYTES_MAX) as usize);
        for (slot, value) in near.iter().zip(shelf.read_run(&file, near)?) {
            writer.copy(slot.id, &value)?;
        }
    }
    Ok(())
}

/// If a crash undoes this, the deaths stay behind and do no harm.
fn forget(database: &Database, deaths: &[ValueId], hurry: bool) -> Result<(), StoreError> {
    let (mut batch, mut options) = (WriteBatch::default(), WriteOptions::new());
    options.disable_wal(true);
    for ids in deaths.chunks(DELETIONS_PER_WRITE) {
        if database.values.closed.load(Relaxed) {
            break;
        }
        batch.clear();
        for id in ids {
            batch.delete(blob_tombstone_key(*id));
        }
        database.db.write_opt(&batch, &options).at(&database.path)?;
        if !hurry {
            std::thread::sleep(DELETION_PAUSE);
        }
    }
    Ok(())
}
