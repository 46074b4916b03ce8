//! The standbys that root has admitted. They are one row of [`Table::Auth`], and so a part of the policy.

use bytes::Bytes;
use prost::Message;

use crate::rows::table::Table;

/// The admitted standbys, in the order of their names.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct Standbys {
    /// Field 1 is for the header of a reply.
    #[prost(message, repeated, tag = "2")]
    pub list: Vec<Admitted>,
}

/// One of them.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct Admitted {
    /// Its `--name`.
    #[prost(string, tag = "1")]
    pub name: String,
    /// The SHA-256 of each public key that its certificate may have.
    #[prost(bytes = "bytes", repeated, tag = "2")]
    pub keys: Vec<Bytes>,
}

impl Standbys {
    /// The table and the key of their row.
    pub const ROW: (Table, &[u8]) = (Table::Auth, b"standbys");
    /// The most that may be admitted.
    pub const COUNT_MAX: usize = 256;

    /// A row that cannot be decoded admits nobody.
    pub(crate) fn of_row(value: Option<&[u8]>) -> Self {
        Self::decode(value.unwrap_or_default()).unwrap_or_default()
    }

    /// The one with this name.
    pub fn get(&self, name: &str) -> Option<&Admitted> {
        self.list.iter().find(|it| it.name == name)
    }
}

impl Admitted {
    /// The longest name.
    pub const NAME_BYTES_MAX: usize = 128;
    /// The most keys for one name. Two are enough to replace one.
    pub const KEYS_MAX: usize = 4;
}
