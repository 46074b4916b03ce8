//! Turns a copy of the receiver's own rows, the *base*, into those of a donor's checkpoint.
//!
//! Both ends read all of their rows, a range at a time and on several threads. Only the [changes](super::changes)
//! are sent. One rule makes the result right: *a range is written only once the records that it will then hold
//! add up to the donor's hash of that range.* The ranges cover every record that members share, the position
//! among them. So nothing is assumed of the base. If it is damaged, or of another history, the update fails.

use std::ops::{ControlFlow, Range};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use foldhash::{HashSet, HashSetExt};
use parking_lot::Mutex;
use tidemark_log::Index;
use tidemark_mutant::mutant;
use tidemark_scheduler::Class;

use super::changes::{Changes, RECORDS_MAX, RowReply, RowRequest};
use super::donors::{Session, unexpected};
use super::sketch;
use crate::blobs::{Slot, SlotSums, Survey, Tally, UpdatedBlobs};
use crate::config::StoreConfig;
use crate::error::StoreError;
use crate::parallel::both;
use crate::pass::Pass;
use crate::rows::rocks::layout::{Batch, SHARED_KEYS, decode_row_and_check};
use crate::rows::rocks::merge::{Merge, Tables};
use crate::rows::rocks::scan::{KeyRange, blob_of, scan, split_at_tables};
use crate::rows::rocks::{Record, Rocks};

/// One try to update a base.
pub(super) struct Update<'a> {
    pub session: &'a Session<'a>,
    pub pass: &'a Pass<'a>,
    /// The base, which nobody else has open.
    pub rocks: &'a Rocks,
    /// What the base and the checkpoint have applied.
    pub indexes: Range<Index>,
    pub config: &'a StoreConfig,
    /// Fails unless the disk has room for this many more bytes of rows.
    pub require_room: &'a (dyn Fn(u64) -> Result<(), StoreError> + Sync),
}

/// Where one thread adds up the [`UpdatedBlobs`]. Few are replaced, so all threads share that tally.
struct Tallies<'a> {
    referenced: &'a mut Tally,
    replaced: &'a Mutex<Tally>,
}

/// A record of the base.
struct Own {
    /// Where its key is in [`Buffer::keys`].
    key: Range<usize>,
    hash: u64,
    blob: Option<Slot>,
}

/// The next records of the base.
#[derive(Default)]
struct Buffer {
    keys: Vec<u8>,
    records: Vec<Own>,
}

impl Buffer {
    fn key(&self, record: &Own) -> &[u8] {
        &self.keys[record.key.clone()]
    }

    /// The place of the first record from `key` on.
    fn place_of(&self, key: &[u8]) -> usize {
        self.records.partition_point(|record| self.key(record) < key)
    }

    /// Those of our `own` records that have the key of a `changed` one, and the others. Both lists are in order.
    fn split<'a>(&self, mut own: &'a [Own], changed: &[Record]) -> (Vec<&'a Own>, Vec<&'a Own>) {
        let (mut replaced, mut others) = (Vec::new(), Vec::with_capacity(own.len()));
        for (key, _) in changed {
            let (before, rest) = own.split_at(own.partition_point(|it| self.key(it) < &key[..]));
            others.extend(before);
            own = rest;
            if own.first().is_some_and(|it| self.key(it) == &key[..]) {
                replaced.extend(own.split_off_first());
            }
        }
        others.extend(own);
        (replaced, others)
    }
}

impl Update<'_> {
    /// Updates the rows, and meanwhile adds up the slots of the `survey`.
    pub fn run(&self, survey: &Survey<'_>) -> Result<(UpdatedBlobs, SlotSums), StoreError> {
        let (before, has_failed, sums) =
            (self.rocks.view(), AtomicBool::new(false), OnceLock::new());
        let replaced = |first, last| {
            let tombstones = self.rocks.blob_tombstones_in(&before, first, last)?;
            Ok(tombstones.into_iter().map(|(id, _)| id).collect())
        };
        let add_up = || survey.add_up_slots(&replaced, self.pass, &|| !has_failed.load(Relaxed));
        let slots = || sums.get_or_init(add_up).clone();
        let update = || {
            let blobs = self.update_rows(&survey.tally());
            has_failed.store(blobs.is_err(), Relaxed);
            Ok((blobs?, self.session.keeping_alive(|| true, slots)?))
        };
        both(slots, update).1
    }

    /// Writes the changes, and a tombstone for each blob that they replace. Its tallies have the spans of the
    /// `empty` one.
    fn update_rows(&self, empty: &Tally) -> Result<UpdatedBlobs, StoreError> {
        // It would give tombstones to the values of the later entries, which are yet to be applied.
        if self.indexes.start > self.indexes.end {
            return Err(StoreError::damaged(self.rocks.path(), "they are ahead of the donor's"));
        }
        let shared = SHARED_KEYS.start.into()..SHARED_KEYS.end.into();
        let parts = split_at_tables(self.rocks.db(), shared, Vec::new())?;
        let (tables, replaced) = (Tables::of(self.rocks), Mutex::new(empty.clone()));
        let update = |referenced: &mut Tally, keys: &KeyRange| {
            self.update_part(&tables, keys, &mut Tallies { referenced, replaced: &replaced })
        };
        let tallies = self.pass.over_rows(&parts, || empty.clone(), update)?;
        self.drop_caches()?;
        self.rocks.flush_and_wait()?;
        Ok(UpdatedBlobs { referenced: empty.plus(tallies), replaced: replaced.into_inner() })
    }

    /// The records beyond the shared ones describe the old rows.
    fn drop_caches(&self) -> Result<(), StoreError> {
        let mut batch = Batch::default();
        scan(self.rocks.db(), &(SHARED_KEYS.end.into()..vec![u8::MAX]), |key, _| {
            batch.remove_record(key);
            Ok(ControlFlow::Continue(()))
        })?;
        self.rocks.write(&batch, self.indexes.end)
    }

    /// Our buffer limits each request, and the donor's reply may cover less. So neither end ever holds much,
    /// however many keys have been added or deleted in one place.
    fn update_part(
        &self,
        tables: &Tables<'_>,
        keys: &KeyRange,
        tallies: &mut Tallies<'_>,
    ) -> Result<(), StoreError> {
        let (checkpoint, since) = (self.session.checkpoint, self.indexes.start);
        let mut request = RowRequest { checkpoint, since, keys: keys.clone(), cells: 0 };
        // RocksDB checks more of a table than the merge does, as it opens it. Each table begins a part, so this opens all.
        scan(self.rocks.db(), keys, |_, _| Ok(ControlFlow::Break(())))?;
        let (mut buffer, mut base) = (Buffer::default(), tables.merge(keys)?);
        while !request.keys.is_empty() {
            request.keys.end = self.fill(&mut buffer, &mut base, &request)?;
            while !request.keys.is_empty() {
                request.keys.start = self.update_range(&request, &buffer, tallies)?;
            }
            request.keys.end.clone_from(&keys.end);
        }
        Ok(())
    }

    /// Reads the next records of the `base`, which are the first among the keys of `request`. Returns where they end.
    fn fill(
        &self,
        buffer: &mut Buffer,
        base: &mut Merge<'_>,
        request: &RowRequest,
    ) -> Result<Vec<u8>, StoreError> {
        let (Buffer { keys, records }, mut record_bytes) = (buffer, 0);
        let bytes_max = self.config.memtable_bytes() / 16;
        keys.clear();
        records.clear();
        let end = base.go_on(|key, value| {
            // Half of a reply is left for the donor's new rows, so that most buffers take one request.
            if record_bytes >= bytes_max || records.len() == RECORDS_MAX / 2 {
                return ControlFlow::Break(());
            }
            record_bytes += key.len() + value.len();
            let (hash, blob) = (request.hash(key, value), blob_in(key, value));
            records.push(Own { key: keys.len()..keys.len() + key.len(), hash, blob });
            keys.extend_from_slice(key);
            ControlFlow::Continue(())
        })?;
        self.config.scheduler.take(Class::Proof, base.take_read_bytes());
        Ok(end)
    }

    /// Updates as many of the keys of `request` as one reply covers, and returns where those end.
    fn update_range(
        &self,
        request: &RowRequest,
        buffer: &Buffer,
        tallies: &mut Tallies<'_>,
    ) -> Result<Vec<u8>, StoreError> {
        let changes = match self.session.rows(request)? {
            RowReply::Changes(changes) if changes.fits(&request.keys) => changes,
            _ => return Err(unexpected()),
        };
        let own =
            &buffer.records[buffer.place_of(&request.keys.start)..buffer.place_of(&changes.end)];
        let (replaced, mut kept) = buffer.split(own, &changes.changed);
        let deleted = self.find_deleted(request, &changes, &kept)?;
        let deleted: Vec<_> = kept.extract_if(.., |it| deleted.contains(&it.hash)).collect();

        tallies.referenced.extend(kept.iter().filter_map(|record| record.blob));
        tallies
            .referenced
            .extend(changes.changed.iter().filter_map(|(key, value)| blob_in(key, value)));
        let mut batch = Batch::default();
        changes.changed.iter().for_each(|(key, value)| batch.record(key, value));
        for record in &deleted {
            batch.remove_record(buffer.key(record));
        }
        let garbage = replaced.iter().chain(&deleted).filter_map(|record| record.blob);
        garbage.clone().for_each(|blob| batch.blob_tombstone(blob.id, self.indexes.end));
        tallies.replaced.lock().extend(garbage);
        if !(changes.changed.is_empty() && deleted.is_empty()) {
            let sizes = changes.changed.iter().map(|(key, value)| (key.len() + value.len()) as u64);
            (self.require_room)(sizes.sum())?;
            self.rocks.write(&batch, self.indexes.end)?;
        }
        Ok(changes.end)
    }

    /// The hashes of those of our `unreplaced` records without which the range is the donor's.
    ///
    /// This node has Alice's booking from a history that was rolled back, and the donor has Bob's at the same
    /// revision. If rows up to our index were taken to be equal, the two would show different owners for good.
    fn find_deleted(
        &self,
        request: &RowRequest,
        changes: &Changes,
        unreplaced: &[&Own],
    ) -> Result<HashSet<u64>, StoreError> {
        let hashes: Vec<_> = unreplaced.iter().map(|record| record.hash).collect();
        let changed = changes.changed.iter().map(|(key, value)| request.hash(key, value));
        let ends = request.hash(&request.keys.start, &changes.end);
        let surplus =
            sum(changed.chain(hashes.iter().copied()).chain([ends])).wrapping_sub(changes.hash);
        let count = changes.unchanged_count;
        let deleted_count = (hashes.len() as u64).saturating_sub(count);
        mutant!(UpdateKeepsDeletedRows => return Ok(HashSet::new()));
        mutant!(UpdateTrustsBase => if deleted_count == 0 { return Ok(HashSet::new()) });

        let keys = request.keys.start.clone()..changes.end.clone();
        let mut request = RowRequest { keys, cells: sketch::cells_for(deleted_count), ..*request };
        let mut deleted =
            if count == 0 { hashes.iter().copied().collect() } else { HashSet::new() };
        let mut could_learn_more = count > 0 && deleted_count > 0;
        while sum(deleted.iter().copied()) != surplus {
            if !could_learn_more {
                let detail = "rows that should not have changed differ from the donor's";
                return Err(StoreError::damaged(self.rocks.path(), detail));
            }
            let RowReply::Sketch(cells) = self.session.rows(&request)? else {
                return Err(unexpected());
            };
            deleted = sketch::deleted(&hashes, cells, count);
            could_learn_more = request.cells < count;
            request.cells *= 2;
        }
        Ok(deleted)
    }
}

fn blob_in(key: &[u8], value: &[u8]) -> Option<Slot> {
    decode_row_and_check(key, value).and_then(blob_of)
}

fn sum(hashes: impl Iterator<Item = u64>) -> u64 {
    hashes.fold(0, u64::wrapping_add)
}
