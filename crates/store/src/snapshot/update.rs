//! Turns a copy of the receiver's own rows, the *base*, into those of a donor's checkpoint.
//!
//! Both ends read their rows, a range at a time and on several threads. Only the [changes](super::changes)
//! are sent. One rule makes the result right: *a range is written only once the records that it will then hold
//! add up to the donor's hash of that range.* The ranges cover every record that members share, the position
//! among them, apart from the rows that a [`Shortcut`] knows to be equal. If the base is of another history, or is
//! damaged in those ranges, the update fails.

use std::collections::{BTreeSet, HashSet};
use std::ops::{ControlFlow, Range};

use tidemark_log::Index;
use tidemark_mutant::mutant;
use tidemark_scheduler::Class;

use super::changes::{Changes, RECORDS_MAX, RowReply, RowRequest, Wanted};
use super::donors::{Session, unexpected};
use super::shortcut::Shortcut;
use super::sketch;
use crate::backfill;
use crate::blobs::{RowSums, Slot, Tally};
use crate::config::StoreConfig;
use crate::error::{At, StoreError};
use crate::parallel::fold_in_parallel;
use crate::rocks::Rocks;
use crate::rocks::layout::{BACKFILL_KEY, Batch, SHARED_KEYS, decode_row_and_check};
use crate::rocks::scan::{KeyRange, blob_of, scan, split_at_tables};

/// So many records are compared at first, and more with each further buffer. That takes about as long as a round trip.
const RECORDS_MIN: usize = 512;
/// A row that is looked up is charged half a block, since some share theirs.
const FOUND_ROW_BYTES: usize = 2 << 10;

/// One try to update a base.
pub(super) struct Update<'a> {
    pub session: &'a Session<'a>,
    /// The base, which nobody else has open.
    pub rocks: &'a Rocks,
    /// What the base and the checkpoint have applied.
    pub indexes: Range<Index>,
    pub shortcut: Option<&'a Shortcut>,
    pub config: &'a StoreConfig,
    /// Fails unless the disk has room for this many more bytes of rows.
    pub require_room: &'a (dyn Fn(u64) -> Result<(), StoreError> + Sync),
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
    fn push(&mut self, request: &RowRequest, key: &[u8], value: &[u8]) {
        let (hash, blob, start) = (request.hash(key, value), blob_in(key, value), self.keys.len());
        self.keys.extend_from_slice(key);
        self.records.push(Own { key: start..self.keys.len(), hash, blob });
    }

    fn key(&self, record: &Own) -> &[u8] {
        &self.keys[record.key.clone()]
    }

    /// The place of the first record from `key` on.
    fn place_of(&self, key: &[u8]) -> usize {
        self.records.partition_point(|record| self.key(record) < key)
    }
}

impl Update<'_> {
    /// Writes the changes, and a tombstone for each blob that they replace. Adds up the blobs of the rows that it
    /// compares, in the spans of an `empty` tally.
    pub fn run(&self, empty: &Tally) -> Result<RowSums, StoreError> {
        // It would give tombstones to the values of the later entries, which are yet to be applied.
        if self.indexes.start > self.indexes.end {
            return Err(StoreError::damaged(self.rocks.path(), "they are ahead of the donor's"));
        }
        let parts = split_at_tables(
            self.rocks.db(),
            SHARED_KEYS.start.into()..SHARED_KEYS.end.into(),
            Vec::new(),
        )?;
        // The donor's backfill has not passed the rows that are skipped here.
        let restarts_backfill =
            self.shortcut.is_some() && !backfill::is_recorded_as_finished(self.rocks)?;
        let update = |sums: &mut RowSums, keys: &KeyRange| self.update_part(keys, sums);
        let start = || RowSums { referenced: empty.clone(), replaced: empty.clone() };
        let sums = fold_in_parallel(&parts, start, update)?;
        self.drop_caches(restarts_backfill)?;
        self.rocks.flush_and_wait()?;
        let (referenced, replaced) =
            sums.into_iter().map(|it| (it.referenced, it.replaced)).unzip();
        Ok(RowSums { referenced: empty.plus(referenced), replaced: empty.plus(replaced) })
    }

    /// The records beyond the shared ones describe the old rows.
    fn drop_caches(&self, restarts_backfill: bool) -> Result<(), StoreError> {
        let mut batch = Batch::default();
        if restarts_backfill {
            batch.remove_record(BACKFILL_KEY);
        }
        scan(self.rocks.db(), &(SHARED_KEYS.end.into()..vec![u8::MAX]), |key, _| {
            batch.remove_record(key);
            Ok(ControlFlow::Continue(()))
        })?;
        self.rocks.write(&batch, self.indexes.end)
    }

    /// Our buffer limits each request, and the donor's reply may cover less. So neither end ever holds much,
    /// however many keys have been added or deleted in one place.
    fn update_part(&self, keys: &KeyRange, sums: &mut RowSums) -> Result<(), StoreError> {
        let (checkpoint, since) = (self.session.checkpoint, self.indexes.start);
        let mut request =
            RowRequest { checkpoint, since, keys: keys.clone(), wanted: Wanted::Changes };
        let (mut buffer, mut count) = (Buffer::default(), RECORDS_MIN);
        while !request.keys.is_empty() {
            if let Some(narrow) = self.shortcut.and_then(|it| it.narrow(&request))
                && let end = self.update_written(&narrow, sums)?
                && end > request.keys.start
            {
                request.keys.start = end;
                count = RECORDS_MIN;
                continue;
            }
            request.keys.end = self.fill(&mut buffer, &request, count)?;
            while !request.keys.is_empty() {
                let changes = self.session.changes(&request)?;
                request.keys.start = self.update_range(&request, changes, &buffer, sums)?;
            }
            request.keys.end.clone_from(&keys.end);
            // Half of a reply is left for the donor's new rows, so that most buffers take one request.
            count = (4 * count).min(RECORDS_MAX / 2);
        }
        Ok(())
    }

    /// Updates the keys that either end has written, as if the range had no others. Returns where those end.
    fn update_written(
        &self,
        request: &RowRequest,
        sums: &mut RowSums,
    ) -> Result<Vec<u8>, StoreError> {
        let changes = self.session.changes(request)?;
        let mut keys: BTreeSet<_> = changes.changed.iter().map(|(key, _)| &key[..]).collect();
        if let Wanted::Written { keys: own, .. } = &request.wanted {
            keys.extend(own.iter().filter(|key| **key < changes.end).map(Vec::as_slice));
        }
        let mut buffer = Buffer::default();
        for key in keys {
            if let Some(value) = self.rocks.db().get_pinned(key).at(self.rocks.path())? {
                buffer.push(request, key, &value);
            }
        }
        self.config.scheduler.take(Class::Member, buffer.records.len() * FOUND_ROW_BYTES);
        self.update_range(request, changes, &buffer, sums)
    }

    /// Reads up to `count` records among the keys of `request`, and returns where they end.
    fn fill(
        &self,
        buffer: &mut Buffer,
        request: &RowRequest,
        count: usize,
    ) -> Result<Vec<u8>, StoreError> {
        let mut read_bytes = 0;
        let bytes_max = self.config.memtable_bytes() / 16;
        buffer.keys.clear();
        buffer.records.clear();
        let end = scan(self.rocks.db(), &request.keys, |key, value| {
            if read_bytes >= bytes_max || buffer.records.len() == count {
                return Ok(ControlFlow::Break(()));
            }
            read_bytes += key.len() + value.len();
            buffer.push(request, key, value);
            Ok(ControlFlow::Continue(()))
        })?;
        self.config.scheduler.take(Class::Member, read_bytes);
        Ok(end)
    }

    /// Updates as many of the keys of `request` as `changes` cover, and returns where those end.
    fn update_range(
        &self,
        request: &RowRequest,
        changes: Changes,
        buffer: &Buffer,
        sums: &mut RowSums,
    ) -> Result<Vec<u8>, StoreError> {
        let own =
            &buffer.records[buffer.place_of(&request.keys.start)..buffer.place_of(&changes.end)];
        let mut changed_keys = changes.changed.iter().map(|(key, _)| &key[..]).peekable();
        let (replaced, unreplaced): (Vec<_>, Vec<_>) = own.iter().partition(|record| {
            while changed_keys.next_if(|key| *key < buffer.key(record)).is_some() {}
            changed_keys.peek() == Some(&buffer.key(record))
        });
        let deleted = self.find_deleted(request, &changes, &unreplaced)?;
        let (deleted, kept): (Vec<&Own>, Vec<_>) = unreplaced
            .into_iter()
            .partition(|it| !deleted.is_empty() && deleted.contains(&it.hash));

        sums.referenced.extend(kept.iter().filter_map(|record| record.blob));
        sums.referenced
            .extend(changes.changed.iter().filter_map(|(key, value)| blob_in(key, value)));
        let mut batch = Batch::default();
        for (key, value) in &changes.changed {
            if value.is_empty() && request.wanted != Wanted::Changes {
                batch.remove_record(key);
            } else {
                batch.record(key, value);
            }
        }
        for record in &deleted {
            batch.remove_record(buffer.key(record));
        }
        for blob in replaced.iter().chain(&deleted).filter_map(|record| record.blob) {
            batch.blob_tombstone(blob.id, self.indexes.end);
            sums.replaced.extend([blob]);
        }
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
        let surplus = sum(hashes.iter().copied()).wrapping_sub(request.unchanged_hash(changes));
        let count = changes.unchanged_count;
        let deleted_count = (hashes.len() as u64).saturating_sub(count);
        mutant!(UpdateKeepsDeletedRows => return Ok(HashSet::new()));
        mutant!(UpdateTrustsBase => if deleted_count == 0 { return Ok(HashSet::new()) });

        // A reply about the written keys names each deletion.
        if request.wanted != Wanted::Changes {
            return if surplus == 0 { Ok(HashSet::new()) } else { Err(self.other_history()) };
        }
        let keys = request.keys.start.clone()..changes.end.clone();
        let mut cell_count = sketch::cells_for(deleted_count);
        let mut deleted =
            if count == 0 { hashes.iter().copied().collect() } else { HashSet::new() };
        let mut could_learn_more = count > 0 && deleted_count > 0;
        while sum(deleted.iter().copied()) != surplus {
            if !could_learn_more {
                return Err(self.other_history());
            }
            let request =
                RowRequest { keys: keys.clone(), wanted: Wanted::Sketch(cell_count), ..*request };
            let RowReply::Sketch(cells) = self.session.rows(&request)? else {
                return Err(unexpected());
            };
            deleted = sketch::deleted(&hashes, cells, count);
            could_learn_more = cell_count < count;
            cell_count *= 2;
        }
        Ok(deleted)
    }

    fn other_history(&self) -> StoreError {
        let detail = "rows that should not have changed differ from the donor's";
        StoreError::damaged(self.rocks.path(), detail)
    }
}

fn blob_in(key: &[u8], value: &[u8]) -> Option<Slot> {
    decode_row_and_check(key, value).and_then(blob_of)
}

fn sum(hashes: impl Iterator<Item = u64>) -> u64 {
    hashes.fold(0, u64::wrapping_add)
}
