//! The keys and values that the state stores in RocksDB. Numbers are LEB128.
//!
//! ```text
//! 'k' key            create_revision mod_revision ordinal version value_len (value | hash) lease?   a row
//! 't' table key      the same, but always with its value     a row of another table
//! 'A'                nothing             users have been on at some time
//! 'a'                index               the undo records up to this entry may be gone
//! 'b' key index      an old row          an [undo record](super::undo_record)
//! 'c' ...            anything            only version 0.1 writes or reads these
//! 'd' index ordinal  index               a blob tombstone
//! 'p'                term index hash     the progress, written with every batch
//! 'm'                index payload       the latest membership entry
//! 'o'                term hash           the first entry of the latest term; earlier builds wrote none
//! 'q'                source floor mark*  how far back [history](crate::database::history) reaches
//! 'r'                (first last by)*    after a recovery: the revisions that are shown higher
//! 's'                index               in a seed only: the first revision that may be lost
//! 'u'                (len first len last)*   in a seed only: the keys among which a rescue could not read
//! 'u' 'e'            a quarantine        in a seed only: the leases and keys whose ends may not have committed
//! 'v' index kind     term index hash     from cluster version 12: a [landmark](tidemark_kv::fork), whose index is big-endian
//! 'z'                'k' key | 'l'       where the backfill of hashes goes on, or that it has finished
//! '{' index ...      creations and deletions     a page of a list that serves [counts](super::counts)
//! '|'                buckets             the counts of the keys
//! '~' contents       only ever deleted   [what kinds of rows](super::contents) one flush has written
//! ```
//!
//! What every start writes sorts after the rows. A table that has nothing else then does not span them, and a
//! rescue that cannot read it knows that no row is missing.
//!
//! A row contains its value only if that is short. A longer value is a *blob*, and is kept in a
//! [blob file](crate::blobs). Its row has the same hash as its slot, in 8 bytes, so that a copy can be recognised
//! although every member has lost that slot. An old row has none until the [backfill](crate::database::backfill) reaches it.
//! A row with a lease ends with that, in 8 bytes. Its length shows whether it does.
//!
//! A *blob tombstone* says that a blob is garbage, and which entry
//! replaced it. Its key is big-endian, so that the tombstones of one blob file are one range of keys.

use std::ops::Deref;

use bytes::{Buf, Bytes};
use prost::encoding::encode_varint;
use tidemark_formats::{ClusterVersion, STATE, made_up};
use tidemark_kv::fork::LandmarkChange;
use tidemark_kv::{
    Content, Membership, Meta, Opening, Progress, Quarantine, RangeTombstone, Row, Table, ValueId,
    Write,
};
use tidemark_log::{Index, Position, Term};

use super::undo_record;
use crate::blobs::{NO_CHECK, is_blob};
use crate::rows::memtable::Changes;
use crate::varint::{self, numbers};

/// It is the lowest key of all. So the MANIFEST shows whether a table has it, even if none of that can be read.
pub(crate) const HAD_USERS_KEY: &[u8] = b"A";
pub(crate) const EXPIRED_KEY: &[u8] = b"a";
pub(crate) const ROW: u8 = b'k';
pub(crate) const OTHER_ROW: u8 = b't';
pub(crate) const BLOB_TOMBSTONE: u8 = b'd';
pub(crate) const PROGRESS_KEY: &[u8] = b"p";
pub(crate) const MEMBERSHIP_KEY: &[u8] = b"m";
pub(crate) const OPENING_KEY: &[u8] = b"o";
pub(crate) const FLOOR_KEY: &[u8] = b"q";
pub(crate) const RENUMBERING_KEY: &[u8] = b"r";
pub(crate) const FIRST_LOST_KEY: &[u8] = b"s";
pub(crate) const GAPS_KEY: &[u8] = b"u";
pub(crate) const ENDED_LEASES_KEY: &[u8] = b"ue";
pub(crate) const LANDMARK: u8 = b'v';
pub(crate) const BACKFILL_KEY: &[u8] = b"z";
/// The records from here on serve counts. They follow from the rows, and a state without them loses only speed.
pub(crate) const LIST: u8 = b'{';
pub(crate) const COUNTS_KEY: &[u8] = b"|";
/// A transfer makes these records equal to the donor's. Those below are each node's own, and
/// those above are caches.
pub(crate) const SHARED_KEYS: std::ops::Range<[u8; 1]> =
    [BLOB_TOMBSTONE + 1]..[BACKFILL_KEY[0] + 1];

/// A key and its value.
pub(crate) type Record = (Box<[u8]>, Box<[u8]>);

/// The first and the last key of some records that could not be read.
pub(crate) type Gap = (Box<[u8]>, Box<[u8]>);

/// Whether a record may be asked for by its key. Undo records and blob tombstones are only scanned.
pub(crate) fn is_looked_up(record_key: &[u8]) -> bool {
    !matches!(record_key.first(), Some(&(undo_record::UNDO | BLOB_TOMBSTONE)))
}

/// Whether any of the records from `first` to `last` may be.
pub(crate) fn may_be_looked_up(first: &[u8], last: &[u8]) -> bool {
    *first < [undo_record::UNDO][..] || *last >= [BLOB_TOMBSTONE + 1][..]
}

pub(crate) fn blob_tombstone_key(ValueId { index, ordinal }: ValueId) -> [u8; 13] {
    let mut key = [BLOB_TOMBSTONE; 13];
    key[1..9].copy_from_slice(&index.0.to_be_bytes());
    key[9..].copy_from_slice(&ordinal.to_be_bytes());
    key
}

/// Returns a blob, and the entry that replaced it.
pub(crate) fn decode_blob_tombstone(key: &[u8], mut bytes: &[u8]) -> Option<(ValueId, Index)> {
    let (index, ordinal) = key.strip_prefix(&[BLOB_TOMBSTONE])?.split_first_chunk()?;
    let (index, ordinal) =
        (u64::from_be_bytes(*index), u32::from_be_bytes(ordinal.try_into().ok()?));
    let [by] = numbers(&mut bytes)?;
    Some((ValueId { index: Index(index), ordinal }, Index(by)))
}

/// The key of the record that holds a row.
pub(crate) fn row_key(table: Table, key: &[u8]) -> Vec<u8> {
    let mut out = Vec::with_capacity(2 + key.len());
    put_row_key(table, key, &mut out);
    out
}

/// The keys of the records that hold a range of the clients' keys.
pub(crate) fn row_keys(keys: &std::ops::Range<Bytes>) -> std::ops::Range<Vec<u8>> {
    row_key(Table::Keys, &keys.start)..row_key(Table::Keys, &keys.end)
}

pub(crate) fn put_row_key(table: Table, key: &[u8], out: &mut Vec<u8>) {
    match table {
        Table::Keys => out.push(ROW),
        _ => out.extend([OTHER_ROW, table as u8]),
    }
    out.extend_from_slice(key);
}

/// The reverse of [`row_key`]. It gives `None` for a record that is no row.
#[inline]
pub(crate) fn split_row_key(record_key: &[u8]) -> Option<(Table, &[u8])> {
    match record_key {
        [ROW, key @ ..] => Some((Table::Keys, key)),
        [OTHER_ROW, table, key @ ..] => Some((Table::from_byte(*table)?, key)),
        _ => None,
    }
}

/// The lowest key of a record that is beyond all rows of `table`.
pub(crate) fn table_end(table: Table) -> Vec<u8> {
    let mut end = row_key(table, &[]);
    *end.last_mut().expect("every table has a prefix") += 1;
    end
}

/// The keys of the records that hold [range tombstones](RangeTombstone).
pub(crate) fn range_tombstone_keys() -> std::ops::Range<Box<[u8]>> {
    let key = |name| row_key(Table::RangeTombstones, name).into();
    key(RangeTombstone::NAMES.start)..key(RangeTombstone::NAMES.end)
}

/// The keys of the records that list missing spans: a cluster's, and the two of a seed.
pub(crate) fn span_list_keys() -> [Box<[u8]>; 3] {
    let (table, key) = Quarantine::ROW;
    [row_key(table, key).into(), GAPS_KEY.into(), ENDED_LEASES_KEY.into()]
}

/// The keys of the *far-reaching* records, in order. Each decides what clients are shown of any number of rows.
pub(crate) fn far_reaching_keys() -> [std::ops::Range<Box<[u8]>>; 6] {
    let only = |key: &[u8]| key.into()..[key, b"\0"].concat().into();
    let [of_cluster, gaps, ended] = span_list_keys().map(|key| only(&key));
    [only(RENUMBERING_KEY), only(FIRST_LOST_KEY), range_tombstone_keys(), of_cluster, gaps, ended]
}

/// Whether `gap` may hold the record with this `key`.
pub(crate) fn may_hold((first, last): &Gap, key: &[u8]) -> bool {
    (&**first..=&**last).contains(&key)
}

/// Whether `gap` may hold rows of `table`.
pub(crate) fn may_hold_rows_of(table: Table, (first, last): &Gap) -> bool {
    **first < *table_end(table) && *row_key(table, &[]) <= **last
}

/// Whether `gap` may hold a range tombstone. None has the first of [`range_tombstone_keys`].
pub(crate) fn may_hold_range_tombstones((first, last): &Gap) -> bool {
    let keys = range_tombstone_keys();
    *first < keys.end && keys.start < *last
}

/// What is left of `gap` once the range tombstones are known.
pub(crate) fn parts_around_range_tombstones(gap @ (first, last): &Gap) -> Vec<Gap> {
    if !may_hold_range_tombstones(gap) {
        return vec![gap.clone()];
    }
    let keys = range_tombstone_keys();
    let parts = [(first.clone(), keys.start), (keys.end, last.clone())];
    parts.into_iter().filter(|(first, last)| first <= last).collect()
}

/// Decodes the record of a row. Also returns the hash of its blob, or else [`NO_CHECK`].
#[inline]
pub(crate) fn decode_row_and_check<'a>(
    record_key: &'a [u8],
    mut bytes: &'a [u8],
) -> Option<(Row<'a>, u64)> {
    let (table, key) = split_row_key(record_key)?;
    let [create_revision, mod_revision, ordinal, version, value_len] = numbers(&mut bytes)?;
    let value_len = value_len as usize;
    let (value, check) = if table != Table::Keys || !is_blob(value_len) {
        (Some(bytes.split_off(..value_len)?), NO_CHECK)
    } else if bytes.is_empty() {
        (None, NO_CHECK)
    } else {
        (None, bytes.try_get_u64_le().ok()?)
    };
    let meta = Meta {
        create_revision: create_revision.cast_signed(),
        mod_revision: mod_revision.cast_signed(),
        ordinal: ordinal.try_into().ok()?,
        version: version.cast_signed(),
        value_len,
        renumbered_by: 0,
        lease: if bytes.is_empty() { 0 } else { i64::from_le_bytes(bytes.try_into().ok()?) },
    };
    Some((Row { key, meta, value }, check))
}

/// Appends the value of a row's record.
pub(crate) fn encode_row(
    Content { meta, value, blob_check }: &Content<impl Deref<Target = [u8]>>,
    out: &mut Vec<u8>,
) {
    let (created, version) = (meta.create_revision.cast_unsigned(), meta.version.cast_unsigned());
    let ValueId { index, ordinal } = meta.value_id();
    varint::put(out, &[created, index.0, ordinal.into(), version, value.len() as u64]);
    match blob_check {
        Some(check) => out.extend(check.to_le_bytes()),
        None => out.extend_from_slice(value),
    }
    if meta.lease != 0 {
        out.extend(meta.lease.to_le_bytes());
    }
}

pub(crate) fn decode_index(mut bytes: &[u8]) -> Option<Index> {
    numbers(&mut bytes).map(|[index]| Index(index))
}

pub(crate) fn decode_gaps(mut bytes: &[u8]) -> Option<Vec<Gap>> {
    let key = |bytes: &mut &[u8]| {
        let [len] = numbers(bytes)?;
        bytes.split_off(..len as usize).map(Box::from)
    };
    let mut gaps = Vec::new();
    while !bytes.is_empty() {
        gaps.push((key(&mut bytes)?, key(&mut bytes)?));
    }
    Some(gaps)
}

pub(crate) fn decode_progress(mut bytes: &[u8]) -> Option<Progress> {
    let [term, index, hash] = numbers(&mut bytes)?;
    Some(Progress { position: Position { term: Term(term), index: Index(index) }, hash })
}

/// Comes before a membership in the [made-up](made_up) version.
const MADE_UP_TAG: &[u8] = &[0x7f];

/// The version in the payload of a membership entry.
pub(crate) fn cluster_version_of(payload: &[u8]) -> ClusterVersion {
    ClusterVersion::of_membership(tidemark_kv::link::split(payload).1)
}

pub(crate) fn decode_membership(mut bytes: &[u8]) -> Option<Membership> {
    let [index] = numbers(&mut bytes)?;
    let bytes = bytes.strip_prefix(MADE_UP_TAG).filter(|_| made_up::IS_BUILT).unwrap_or(bytes);
    Some(Membership { index: Index(index), payload: Bytes::copy_from_slice(bytes) })
}

pub(crate) fn decode_opening(mut bytes: &[u8]) -> Option<Opening> {
    numbers(&mut bytes).map(|[term, hash]| Opening { term: Term(term), hash })
}

/// One atomic write. Its buffers are reused, so applying allocates nothing.
#[derive(Default)]
pub(crate) struct Batch {
    changes: Changes,
    key: Vec<u8>,
    value: Vec<u8>,
}

impl Batch {
    pub fn clear(&mut self) {
        self.changes.clear();
    }

    pub fn changes(&self) -> &Changes {
        &self.changes
    }

    /// Adds writes, which are in the order of the log and come with their entries' indexes.
    pub fn writes(&mut self, writes: &[(Index, Write)]) {
        for (index, write) in writes {
            self.write(*index, write);
            tidemark_task::give_way_sometimes();
        }
    }

    /// Adds a write of the entry at `index`. It takes the place of any earlier one to the same record.
    pub fn write(&mut self, index: Index, write: &Write<impl Deref<Target = [u8]>>) {
        match write {
            Write::Row(table, key, content) => self.row(index, *table, key, content.as_ref()),
            Write::Undo(record) => {
                self.key.clear();
                self.value.clear();
                undo_record::put_key(&record.key, record.replaced_at, &mut self.key);
                undo_record::put_value(&record.previous, &mut self.value);
                self.changes.put(&self.key, &self.value);
            }
            Write::Garbage(id, _) => self.blob_tombstone(*id, index),
            Write::Membership(Membership { index, payload }) => self.membership(*index, payload),
            Write::Opening(opening) => self.opening(*opening),
        }
    }

    /// Notes that the entry at `index` has replaced a blob.
    pub fn blob_tombstone(&mut self, id: ValueId, index: Index) {
        self.fill(&[index.0], &[]);
        self.changes.put(&blob_tombstone_key(id), &self.value);
    }

    fn row(
        &mut self,
        index: Index,
        table: Table,
        key: &[u8],
        content: Option<&Content<impl Deref<Target = [u8]>>>,
    ) {
        self.key.clear();
        self.value.clear();
        put_row_key(table, key, &mut self.key);
        if let Some(content) = content {
            encode_row(content, &mut self.value);
        }
        // An effect deletes only a key that exists, and gives the version 1 only to one that does not.
        let changes_presence =
            table == Table::Keys && content.is_none_or(|it| it.meta.version == 1);
        let value = content.map(|_| &self.value[..]);
        self.changes.push(&self.key, value, changes_presence.then_some(index));
    }

    /// Adds a record of another database as it is.
    pub fn record(&mut self, key: &[u8], value: &[u8]) {
        self.changes.put(key, value);
    }

    pub fn remove_record(&mut self, key: &[u8]) {
        self.changes.delete(key);
    }

    pub fn first_lost(&mut self, index: Index) {
        self.fill(&[index.0], &[]);
        self.changes.put(FIRST_LOST_KEY, &self.value);
    }

    pub fn gaps<'a>(&mut self, gaps: impl IntoIterator<Item = &'a Gap>) {
        self.value.clear();
        for key in gaps.into_iter().flat_map(|(first, last)| [first, last]) {
            encode_varint(key.len() as u64, &mut self.value);
            self.value.extend_from_slice(key);
        }
        self.changes.put(GAPS_KEY, &self.value);
    }

    /// Deletes the records that only a seed has.
    pub fn end_seed(&mut self) {
        self.changes.delete(FIRST_LOST_KEY);
        self.changes.delete(GAPS_KEY);
        self.changes.delete(ENDED_LEASES_KEY);
    }

    fn membership(&mut self, index: Index, payload: &[u8]) {
        if made_up::is_in(STATE, STATE.written_at(cluster_version_of(payload))) {
            self.fill(&[index.0], &[MADE_UP_TAG, payload].concat());
        } else {
            self.fill(&[index.0], payload);
        }
        self.changes.put(MEMBERSHIP_KEY, &self.value);
    }

    fn opening(&mut self, Opening { term, hash }: Opening) {
        self.fill(&[term.0, hash], &[]);
        self.changes.put(OPENING_KEY, &self.value);
    }

    pub fn progress(&mut self, progress: Progress) {
        self.put_progress(PROGRESS_KEY, progress);
    }

    pub fn landmark(&mut self, (index, kind, progress): LandmarkChange) {
        let key = [&[LANDMARK][..], &index.0.to_be_bytes(), &[kind as u8]].concat();
        match progress {
            Some(progress) => self.put_progress(&key, progress),
            None => self.changes.delete(&key),
        }
    }

    fn put_progress(&mut self, key: &[u8], Progress { position, hash }: Progress) {
        self.fill(&[position.term.0, position.index.0, hash], &[]);
        self.changes.put(key, &self.value);
    }

    fn fill(&mut self, numbers: &[u64], tail: &[u8]) {
        self.value.clear();
        for &number in numbers {
            encode_varint(number, &mut self.value);
        }
        self.value.extend_from_slice(tail);
    }
}
