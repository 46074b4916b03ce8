//! A consistent view of the keys, and the rows that it holds.

use bytes::Bytes;
use tidemark_etcd::pb::KeyValue;
use tidemark_log::Position;

use crate::{Refusal, Span};

/// Everything about a key but its value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Meta {
    /// The index of the entry that created the key.
    pub create_revision: i64,
    /// The index of the entry that last put it.
    pub mod_revision: i64,
    /// How many times it was put since it was created.
    pub version: i64,
    /// The length of its value.
    pub value_len: usize,
}

impl Meta {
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
        self.value.map_or_else(|| keys.value(self.key), |value| Ok(Bytes::copy_from_slice(value)))
    }
}

/// Is shown each row of a scan. An error ends the scan.
pub type Visitor<'v> = dyn FnMut(Row<'_>) -> Result<(), Refusal> + 'v;

/// Keys that do not change while they are read.
pub trait Keys {
    /// Shows `visit` every key of `span`, in ascending order.
    fn scan(&self, span: Span<'_>, visit: &mut Visitor<'_>) -> Result<(), Refusal>;

    /// The value of a key that a scan has shown.
    fn value(&self, key: &[u8]) -> Result<Bytes, Refusal>;
}

/// The state as it was when one entry had been applied, and no later one.
pub trait View: Keys {
    /// That entry.
    fn applied(&self) -> Position;
}
