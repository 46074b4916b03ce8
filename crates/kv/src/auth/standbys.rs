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
    /// Every key that has been admitted as a standby's own, the latest last. A removal leaves it here.
    #[prost(message, repeated, tag = "3")]
    pub reserved: Vec<ReservedKey>,
}

/// A key with which a peer may use only the names that it is reserved for.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct ReservedKey {
    /// The standby that it was admitted for.
    #[prost(string, tag = "1")]
    pub name: String,
    /// The SHA-256 of the public key.
    #[prost(bytes = "bytes", tag = "2")]
    pub key: Bytes,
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
    /// The most keys that stay reserved. It is twice as many as can be admitted at once.
    pub const RESERVED_MAX: usize = 2 * Self::COUNT_MAX * Admitted::KEYS_MAX;

    /// A row that cannot be decoded admits nobody.
    pub(crate) fn of_row(value: Option<&[u8]>) -> Self {
        Self::decode(value.unwrap_or_default()).unwrap_or_default()
    }

    /// The one with this name.
    pub fn get(&self, name: &str) -> Option<&Admitted> {
        self.list.iter().find(|it| it.name == name)
    }

    /// Whether that standby is still admitted with that key.
    pub fn admits(&self, reserved: &ReservedKey) -> bool {
        self.get(&reserved.name).is_some_and(|it| it.keys.contains(&reserved.key))
    }

    /// Reserves the keys of a standby for its name. Beyond the limit, the oldest that are no longer admitted make room.
    pub(crate) fn reserve(&mut self, standby: &Admitted) {
        for key in &standby.keys {
            let new = ReservedKey { name: standby.name.clone(), key: key.clone() };
            self.reserved.retain(|it| *it != new);
            self.reserved.push(new);
        }
        while self.reserved.len() > Self::RESERVED_MAX
            && let Some(oldest) = self.reserved.iter().position(|it| !self.admits(it))
        {
            self.reserved.remove(oldest);
        }
    }
}

impl Admitted {
    /// The longest name.
    pub const NAME_BYTES_MAX: usize = 128;
    /// The most keys for one name. Two are enough to replace one.
    pub const KEYS_MAX: usize = 4;
}
