//! A consistent view of the keys, and the rows that it holds.

use bytes::Bytes;
use tidemark_etcd::pb::KeyValue;
use tidemark_log::{Index, Position};

use crate::{Meter, Refusal, Span};

/// Identifies a value by the effect that put it. It stays the same when the store moves the value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ValueId {
    /// The entry.
    pub index: Index,
    /// Which of its effects, from 0.
    pub ordinal: u32,
}

/// Everything about a key but its value.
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
}

impl Meta {
    /// Identifies the key's present value.
    pub fn value_id(self) -> ValueId {
        let index = Index((self.mod_revision - self.renumbered_by).cast_unsigned());
        ValueId { index, ordinal: self.ordinal }
    }

    pub(crate) fn key_value(self, key: Bytes, value: Bytes) -> KeyValue {
        let Self { create_revision, mod_revision, version, .. } = self;
        KeyValue { key, create_revision, mod_revision, version, value, lease: 0 }
    }
}

/// One key, as a scan passes it.
#[derive(Clone, Copy, Debug)]
pub struct Row<'a> {
    /// The key.
    pub key: &'a [u8],
    /// Its revisions and version.
    pub meta: Meta,
    /// Its value, if that came with the row. Otherwise [`Keys::value`] has it.
    pub value: Option<&'a [u8]>,
}

impl Row<'_> {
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

/// Keys that do not change while they are read.
pub trait Keys {
    /// Shows `visit` every key of `span`, in ascending order.
    fn scan(&self, span: Span<'_>, visit: &mut Visitor<'_>) -> Result<(), Refusal>;

    /// Like [`Self::scan`], and charges `meter` for the work that `visit` does not see, such as
    /// stepping over tombstones.
    fn scan_charging_skips(
        &self,
        span: Span<'_>,
        _meter: &Meter<'_>,
        visit: &mut Visitor<'_>,
    ) -> Result<(), Refusal> {
        self.scan(span, visit)
    }

    /// The value of a key that a scan has shown with `meta`.
    fn value(&self, key: &[u8], meta: Meta) -> Result<Bytes, Refusal>;

    /// The values of several such keys, in the same order. That may take fewer reads.
    fn values(&self, rows: &[(&[u8], Meta)]) -> Result<Vec<Bytes>, Refusal> {
        rows.iter().map(|&(key, meta)| self.value(key, meta)).collect()
    }
}

impl<K: Keys> Keys for &K {
    fn scan(&self, span: Span<'_>, visit: &mut Visitor<'_>) -> Result<(), Refusal> {
        K::scan(self, span, visit)
    }

    fn scan_charging_skips(
        &self,
        span: Span<'_>,
        meter: &Meter<'_>,
        visit: &mut Visitor<'_>,
    ) -> Result<(), Refusal> {
        K::scan_charging_skips(self, span, meter, visit)
    }

    fn value(&self, key: &[u8], meta: Meta) -> Result<Bytes, Refusal> {
        K::value(self, key, meta)
    }

    fn values(&self, rows: &[(&[u8], Meta)]) -> Result<Vec<Bytes>, Refusal> {
        K::values(self, rows)
    }
}

/// The state as it was when one entry had been applied, and no later one.
pub trait View: Keys {
    /// The last entry that this view reflects.
    fn applied(&self) -> Position;
}
