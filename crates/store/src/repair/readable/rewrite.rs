//! Writes a sound database with all that can be read of a damaged one, and with the entries that follow it.
//!
//! 1. Copy the records that can be read.
//! 2. Write the entries of the log's *tail* over them, as plain rows.
//! 3. Derive all that depends on the rows: attachments, deadlines, lost values, garbage, and the lock on the users.
//!
//! Step 3 must be last, because the tail's effects were computed for the undamaged rows. A lease has lost its row
//! and its deadline, and gets new ones. If a renewal in the tail then wrote the old row back, that would name a
//! deadline which does not exist, and the lease would never end.

use std::collections::BTreeMap;
use std::path::Path;

use bytes::Bytes;
use prost::Message;
use tidemark_formats::ClusterVersion;
use tidemark_kv::auth::locked_row;
use tidemark_kv::lease::{Age, Repair};
use tidemark_kv::{
    Content, Meta, Progress, Quarantine, Row, Table, ValueId, Write, attachment_key, writes_of,
};
use tidemark_log::{Entry, Index};

use super::{ReadableState, range_tombstones_in};
use crate::blobs::NewBlobs;
use crate::config::StoreConfig;
use crate::database::{ReadOnlyDatabase, create_rows};
use crate::error::{At, StoreError};
use crate::pass::Pass;
use crate::rows::rocks::layout;
use crate::rows::rocks::layout::{Batch, OTHER_ROW, ROW, row_key};
use crate::rows::rocks::{Records, Rocks, options};

const RECORDS_PER_WRITE: usize = 4096;

/// The entries that follow a state, a few megabytes at a time.
pub type Tail<'a> = &'a mut dyn Iterator<Item = Result<Vec<Entry>, tidemark_log::Error>>;

/// Fills the new directory `target`. Returns the latest cluster version in `tail`.
pub(super) fn rewrite(
    state: &ReadableState,
    tail: Tail<'_>,
    target: &Path,
) -> Result<ClusterVersion, StoreError> {
    let config = StoreConfig::for_tool();
    let cache = options::block_cache(&config);
    create_rows(target, &config, &cache)?;
    let options = options::write_options(&config, &cache).at(target)?;
    let rocks = Rocks::open(target, options, Box::new(|_| Ok(())))?;
    let rewrite = Rewrite {
        state,
        rocks: &rocks,
        batch: Batch::default(),
        batched_records: 0,
        progress: state.progress,
        loses_users: state.loses_users()?,
        leases_in_tail: BTreeMap::new(),
    };
    let version = rewrite.run(tail, state.blobs.begin_copy(target))?;
    drop(rocks);
    // A failing disk may give less at each pass. What is lost must be what has been named.
    if state.records.gaps() != state.gaps {
        return Err(StoreError::damaged(state.records().path(), "it does not read the same twice"));
    }
    let database = ReadOnlyDatabase::open((state.context.disk().clone(), target), &config, &cache)?;
    database.check_rows_have_values(&Pass::unwatched()).map(|()| version)
}

struct Rewrite<'a> {
    state: &'a ReadableState,
    rocks: &'a Rocks,
    batch: Batch,
    batched_records: usize,
    progress: Progress,
    loses_users: bool,
    /// The keys of the leases whose rows the tail has written, each with the last entry that ended it, or 0.
    leases_in_tail: BTreeMap<Vec<u8>, Index>,
}

impl Rewrite<'_> {
    fn run(
        mut self,
        tail: Tail<'_>,
        mut blobs: NewBlobs<'_>,
    ) -> Result<ClusterVersion, StoreError> {
        let (state, mut version) = (self.state, ClusterVersion::OLDEST);
        self.copy_records()?;
        for entries in tail {
            let unread = |error| StoreError::io(self.rocks.path(), &std::io::Error::other(error));
            version = version.max(self.write_entries(&entries.map_err(unread)?, &mut blobs)?);
        }
        self.flush()?;

        if state.may_lack_rows {
            self.repair_leases()?;
            self.flush()?;
        }
        if self.loses_users {
            let (key, value) = locked_row();
            self.set_row(self.index(), (Table::Auth, key.into(), value))?;
            self.batch.record(layout::HAD_USERS_KEY, &[]);
        }
        for orphan in state.blobs.finish_copy(blobs, (&self.rocks.db(), self.index()))? {
            self.batch.blob_tombstone(orphan, self.index());
            self.count_record()?;
        }
        if let Some(first_lost) = state.first_lost()? {
            self.batch.first_lost(first_lost);
            self.batch.gaps(&state.all_gaps());
        }
        if !state.ended_leases.is_empty() {
            self.batch.record(layout::ENDED_LEASES_KEY, &state.ended_leases.encode_to_vec());
        }
        if !state.renumbering.is_empty() {
            self.batch.record(layout::RENUMBERING_KEY, &state.renumbering.encode());
        }
        self.flush().map(|()| version)
    }

    /// Copies every record that there is no reason to drop, whatever its kind.
    fn copy_records(&mut self) -> Result<(), StoreError> {
        // The backfill starts again, since a gap may have brought back rows that it had passed.
        const WRITTEN_ANEW: [&[u8]; 6] = [
            layout::BACKFILL_KEY,
            layout::ENDED_LEASES_KEY,
            layout::FIRST_LOST_KEY,
            layout::GAPS_KEY,
            layout::RENUMBERING_KEY,
            layout::PROGRESS_KEY,
        ];
        let (state, index) = (self.state, self.index());
        let may_have_row =
            |id: ValueId| id.index > index || state.blobs.lacking().contains_key(&id);
        // The counts may be of rows that are lost.
        for record in state.records().with_prefixes(0..layout::LIST) {
            let (key, bytes) = record?;
            let replaced = layout::decode_blob_tombstone(&key, &bytes);
            if !WRITTEN_ANEW.contains(&&*key)
                && layout::split_row_key(&key).is_none_or(|(table, key)| self.keeps(table, key))
                && replaced.is_none_or(|(id, _)| !may_have_row(id))
            {
                self.record(&key, Some(&bytes))?;
            }
        }
        Ok(())
    }

    fn keeps(&self, table: Table, key: &[u8]) -> bool {
        match table {
            Table::Auth => !self.loses_users || (table, key) == Quarantine::ROW,
            Table::Attachments => !self.state.may_lack_rows,
            _ => true,
        }
    }

    /// Returns the latest cluster version among `entries`.
    fn write_entries(
        &mut self,
        entries: &[Entry],
        blobs: &mut NewBlobs<'_>,
    ) -> Result<ClusterVersion, StoreError> {
        let (mut version, mut values) = (ClusterVersion::OLDEST, Vec::new());
        for entry in entries {
            let mut writes = writes_of(entry);
            for write in &mut writes {
                match write? {
                    Write::Row(table, key, content) if self.keeps(table, &key) => {
                        if table == Table::Leases {
                            let ended_at = self.leases_in_tail.entry(key.to_vec()).or_default();
                            *ended_at = if content.is_some() { *ended_at } else { entry.index };
                        }
                        self.row(table, &key, content.as_ref())?;
                        let blob = content.filter(|it| it.blob_check.is_some());
                        values.extend(blob.map(|it| (it.meta.value_id(), it.value)));
                    }
                    // A rescued state has no history.
                    Write::Row(..) | Write::Undo(_) => {}
                    write @ (Write::Garbage(..) | Write::Membership(_) | Write::Opening(_)) => {
                        if let Write::Membership(membership) = &write {
                            version = layout::cluster_version_of(&membership.payload);
                        }
                        self.batch.write(entry.index, &write);
                    }
                }
            }
            self.progress.advance(writes);
        }
        blobs.add(values).map(|()| version)
    }

    /// Gives each key its attachment and its lease, and each lease its deadline.
    fn repair_leases(&mut self) -> Result<(), StoreError> {
        let (rows, mut repair) = (self.rocks.db(), Repair::default());
        let range_tombstones = range_tombstones_in(rows)?;
        for record in rows.with_prefix(ROW).chain(rows.with_prefix(OTHER_ROW)) {
            let record = record?;
            let Some((table, _)) = layout::split_row_key(&record.0) else { continue };
            let row = rows.row(&record)?;
            if table != Table::Keys {
                if let Some(needed) = repair.note(table, row, self.age_of(table, row.key)) {
                    self.set_row(self.index(), needed)?;
                }
            } else if row.meta.lease != 0 && self.has_gone_with_its_lease(row)? {
                self.record(&record.0, None)?;
            } else if row.meta.lease != 0 {
                // A large delete hides an attachment by its age, which must therefore be that of its key.
                let attachment = attachment_key(row.meta.lease, row.key).into();
                let put_at = row.meta.value_id().index;
                self.set_row(put_at, (Table::Attachments, attachment, Bytes::new()))?;
                if row.hidden_at(&range_tombstones).is_none() {
                    repair.note_key_of(row.meta.lease);
                }
            }
        }
        let may_lack_deadlines = self.state.may_lack_rows_of(Table::Deadlines);
        let rows = repair.finish(if may_lack_deadlines { Age::Unknown } else { Age::Latest });
        rows.into_iter().try_for_each(|row| self.set_row(self.index(), row))
    }

    /// Whether a gap has brought back this row of a key, although its lease is known to have ended since.
    fn has_gone_with_its_lease(&self, row: Row<'_>) -> Result<bool, StoreError> {
        let lease = row.meta.lease.to_be_bytes();
        if self.age_of(Table::Keys, row.key) == Age::Latest
            || self.age_of(Table::Leases, &lease) == Age::Unknown
        {
            return Ok(false);
        }
        let found = self.rocks.db().get(row_key(Table::Leases, &lease)).at(self.rocks.path())?;
        Ok(found.is_none()
            || self.leases_in_tail.get(&lease[..]) > Some(&row.meta.value_id().index))
    }

    fn age_of(&self, table: Table, key: &[u8]) -> Age {
        let is_from_tail = table == Table::Leases && self.leases_in_tail.contains_key(key);
        if is_from_tail { Age::Latest } else { self.state.age_of(&row_key(table, key)) }
    }

    fn index(&self) -> Index {
        self.progress.position.index
    }

    /// Sets a row as if the entry at `index` had.
    fn set_row(
        &mut self,
        index: Index,
        (table, key, value): (Table, Bytes, Bytes),
    ) -> Result<(), StoreError> {
        let meta = Meta::of_value(ValueId { index, ordinal: 0 }, value.len());
        self.row(table, &key, Some(&Content { meta, value, blob_check: None }))
    }

    /// A row is written as a bare record. What its effect says of the key's presence may be false here, and must not be counted.
    fn row(
        &mut self,
        table: Table,
        key: &[u8],
        content: Option<&Content>,
    ) -> Result<(), StoreError> {
        let mut bytes = Vec::new();
        if let Some(content) = content {
            layout::encode_row(content, &mut bytes);
        }
        self.record(&row_key(table, key), content.map(|_| &bytes[..]))
    }

    fn record(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), StoreError> {
        match value {
            Some(value) => self.batch.record(key, value),
            None => self.batch.remove_record(key),
        }
        self.count_record()
    }

    fn count_record(&mut self) -> Result<(), StoreError> {
        self.batched_records += 1;
        if self.batched_records < RECORDS_PER_WRITE { Ok(()) } else { self.write_batch() }
    }

    fn write_batch(&mut self) -> Result<(), StoreError> {
        self.rocks.write(&self.batch, self.index())?;
        self.batch.clear();
        self.batched_records = 0;
        Ok(())
    }

    fn flush(&mut self) -> Result<(), StoreError> {
        self.batch.progress(self.progress);
        self.write_batch()?;
        self.rocks.flush_and_wait()
    }
}
