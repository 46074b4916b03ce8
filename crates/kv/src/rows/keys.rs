//! Tables of rows, and how they are read.

use bytes::Bytes;
use tidemark_etcd::pb::KeyValue;
use tidemark_log::Index;
use twox_hash::XxHash3_64;

use crate::{Cost, Meter, RangeTombstones, Refusal, Span, Table};

/// Whether a key or a value of this length is *long*. This is a part of the stored formats.
///
/// An entry has the long ones in its body, and the store keeps a key's long value outside its row. A
/// shorter one costs less where it is than a reference to it would.
pub fn is_long(len: usize) -> bool {
    len > 128
}

/// A log index as an etcd revision.
pub fn revision(index: Index) -> i64 {
    index.0.cast_signed()
}

/// Identifies a value by the effect that put it. It stays the same when the store moves the value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ValueId {
    /// The entry.
    pub index: Index,
    /// Which of its effects, from 0.
    pub ordinal: u32,
}

impl ValueId {
    /// The hash by which the store recognises this value: its XXH3, seeded with this id.
    ///
    /// It is never below 2^32, where the CRCs of old states are, and never `u64::MAX`, which means none.
    pub fn check_of(self, value: &[u8]) -> u64 {
        let number = u128::from(self.index.0) << 32 | u128::from(self.ordinal);
        let hash = XxHash3_64::oneshot_with_seed(XxHash3_64::oneshot(&number.to_le_bytes()), value);
        if hash >> 32 == 0 || hash == u64::MAX { hash ^ 1 << 32 } else { hash }
    }
}

/// Everything about a row but its key and its value. Outside [`Table::Keys`], `create_revision`,
/// `version` and `lease` are 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Meta {
    /// The index of the entry that created the key.
    pub create_revision: i64,
    /// The index of the entry that last put it.
    pub mod_revision: i64,
    /// Which of that entry's effects did, from 0.
    pub ordinal: u32,
    /// How many times it was put since it was created.
    pub version: i64,
    /// The length of its value.
    pub value_len: usize,
    /// How far recoveries have moved `mod_revision` beyond that entry's index. It is usually 0.
    pub renumbered_by: i64,
    /// The id of its lease, or 0 if it has none.
    pub lease: i64,
}

impl Meta {
    /// That of a row whose value has this id and length, with every other number 0.
    pub fn of_value(ValueId { index, ordinal }: ValueId, value_len: usize) -> Self {
        Self { mod_revision: revision(index), ordinal, value_len, ..Self::default() }
    }

    /// That of a key which is put with this value and no lease, and was `old` before.
    pub(crate) fn of_put(old: Option<Self>, id: ValueId, value_len: usize) -> Self {
        Self {
            create_revision: old.map_or(revision(id.index), |old| old.create_revision),
            version: old.map_or(1, |old| old.version + 1),
            ..Self::of_value(id, value_len)
        }
    }

    /// Identifies the key's present value.
    pub fn value_id(self) -> ValueId {
        let index = Index((self.mod_revision - self.renumbered_by).cast_unsigned());
        ValueId { index, ordinal: self.ordinal }
    }

    /// The row as a client is shown it.
    pub fn key_value(self, key: Bytes, value: Bytes) -> KeyValue {
        let Self { create_revision, mod_revision, version, lease, .. } = self;
        KeyValue { key, create_revision, mod_revision, version, value, lease }
    }
}

/// One row, as a scan passes it.
#[derive(Clone, Copy, Debug)]
pub struct Row<'a> {
    /// The key.
    pub key: &'a [u8],
    /// Its revisions and version.
    pub meta: Meta,
    /// Its value, if that came with the row. Otherwise [`Keys::value`] has it. A state gives every value
    /// with its row, except for the [long](is_long) ones of [`Table::Keys`].
    pub value: Option<&'a [u8]>,
}

impl<'a> Row<'a> {
    /// A row whose value is in memory, as the store would show it.
    pub(crate) fn new(table: Table, key: &'a [u8], meta: Meta, value: &'a [u8]) -> Self {
        let is_blob = table == Table::Keys && is_long(value.len());
        Self { key, meta, value: (!is_blob).then_some(value) }
    }

    /// The entry of the large delete that has hidden this row of [`Table::Keys`], if one has.
    pub fn hidden_at(&self, range_tombstones: &RangeTombstones) -> Option<Index> {
        range_tombstones.hidden_at(self.key, self.meta.value_id().index, self.meta.lease)
    }

    /// The value of this row of `keys`.
    pub(crate) fn load(&self, keys: &impl Keys) -> Result<Bytes, Refusal> {
        match self.value {
            Some(value) => Ok(Bytes::copy_from_slice(value)),
            None => keys.value(self.key, self.meta),
        }
    }
}

/// A function that is called with each row of a scan. An error ends the scan.
pub type Visitor<'v> = dyn FnMut(Row<'_>) -> Result<(), Refusal> + 'v;

/// Tables of rows that do not change while they are read.
pub trait Keys {
    /// Shows `visit` every row of `table` in `span`, in ascending order.
    fn scan(&self, table: Table, span: Span<'_>, visit: &mut Visitor<'_>) -> Result<(), Refusal>;

    /// The large deletes that hide some of these rows. Scans and counts include such rows, unless they go through
    /// [`Visible`](crate::Visible). The range tombstones may lag behind the sweeps, whose rows are gone anyway.
    fn range_tombstones(&self) -> &RangeTombstones;

    /// Like [`Self::scan`], and charges `meter` for the work that `visit` does not see, such as
    /// stepping over tombstones.
    fn scan_charging_skips(
        &self,
        table: Table,
        span: Span<'_>,
        _meter: &Meter<'_>,
        visit: &mut Visitor<'_>,
    ) -> Result<(), Refusal> {
        self.scan(table, span, visit)
    }

    /// How many rows of [`Table::Keys`] are in `span`, if that can be told without a scan of them all.
    fn count(&self, span: Span<'_>) -> Result<Option<u64>, Refusal> {
        self.count_charging(span, &Meter::new(Cost::UNLIMITED))
    }

    /// Like [`Self::count`], and charges `meter` for the work.
    fn count_charging(&self, _: Span<'_>, _: &Meter<'_>) -> Result<Option<u64>, Refusal> {
        Ok(None)
    }

    /// The value of one row, if that exists.
    fn find_value(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, Refusal>
    where
        Self: Sized,
    {
        let mut found = None;
        self.scan(table, Span::Key(key), &mut |row| {
            found = Some(row.load(self)?);
            Ok(())
        })?;
        Ok(found)
    }

    /// The value of a key that a scan of [`Table::Keys`] has shown with `meta`.
    fn value(&self, key: &[u8], meta: Meta) -> Result<Bytes, Refusal>;

    /// The values of several such keys, in the same order. That may take fewer reads.
    fn values(&self, rows: &[(&[u8], Meta)]) -> Result<Vec<Bytes>, Refusal> {
        rows.iter().map(|&(key, meta)| self.value(key, meta)).collect()
    }
}

/// Shows `visit` the rows of `span` for as long as it returns true. Returns whether it always did.
pub fn scan_while(
    keys: &impl Keys,
    (table, span): (Table, Span<'_>),
    mut visit: impl FnMut(Row<'_>) -> Result<bool, Refusal>,
) -> Result<bool, Refusal> {
    let mut goes_on = true;
    let scanned = keys.scan(table, span, &mut |row| {
        goes_on = visit(row)?;
        // Only an error ends a scan. This one goes no further.
        if goes_on { Ok(()) } else { Err(Refusal::Cancelled) }
    });
    if goes_on { scanned.map(|()| true) } else { Ok(false) }
}

impl<K: Keys> Keys for &K {
    fn scan(&self, table: Table, span: Span<'_>, visit: &mut Visitor<'_>) -> Result<(), Refusal> {
        K::scan(self, table, span, visit)
    }

    fn scan_charging_skips(
        &self,
        table: Table,
        span: Span<'_>,
        meter: &Meter<'_>,
        visit: &mut Visitor<'_>,
    ) -> Result<(), Refusal> {
        K::scan_charging_skips(self, table, span, meter, visit)
    }

    fn range_tombstones(&self) -> &RangeTombstones {
        K::range_tombstones(self)
    }

    fn count(&self, span: Span<'_>) -> Result<Option<u64>, Refusal> {
        K::count(self, span)
    }

    fn count_charging(&self, span: Span<'_>, meter: &Meter<'_>) -> Result<Option<u64>, Refusal> {
        K::count_charging(self, span, meter)
    }

    fn value(&self, key: &[u8], meta: Meta) -> Result<Bytes, Refusal> {
        K::value(self, key, meta)
    }

    fn values(&self, rows: &[(&[u8], Meta)]) -> Result<Vec<Bytes>, Refusal> {
        K::values(self, rows)
    }
}
