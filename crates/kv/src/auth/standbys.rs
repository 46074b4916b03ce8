//! The standbys that root has admitted. They are two rows of [`Table::Auth`](crate::Table::Auth), and so a part of the policy.
//!
//! The first row has the list. The second says whose each key is. A program of cluster version 12 may lead, and rewrites
//! the first without any field that it does not know. It never touches the second.

use bytes::Bytes;
use prost::Message;

/// The admitted standbys, in the order of their names.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct Standbys {
    /// Field 1 is for the header of a reply.
    #[prost(message, repeated, tag = "2")]
    pub list: Vec<Admitted>,
    /// Every key that has been admitted as a standby's own, the latest last. A removal leaves it here.
    #[prost(message, repeated, tag = "3")]
    pub reserved: Vec<ReservedKey>,
    /// The admitted keys that members have too.
    #[prost(bytes = "bytes", repeated, tag = "4")]
    pub shared: Vec<Bytes>,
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
    /// The keys of their rows.
    pub const ROWS: [&[u8]; 2] = [b"standbys", b"standby-keys"];
    /// The most that may be admitted.
    pub const COUNT_MAX: usize = 256;
    /// The most keys that stay reserved. It is twice as many as can be admitted at once.
    pub const RESERVED_MAX: usize = 2 * Self::COUNT_MAX * Admitted::KEYS_MAX;

    /// Takes the value of one of [their rows](Self::ROWS). One that cannot be decoded counts as empty.
    pub(crate) fn set_row(&mut self, key: &[u8], value: Option<&[u8]>) {
        let row = Self::decode(value.unwrap_or_default()).unwrap_or_default();
        if key == Self::ROWS[0] {
            self.list = row.list;
        } else {
            self.reserved = row.reserved;
            self.shared = row.shared;
        }
    }

    /// The values of those rows.
    pub(crate) fn to_rows(&self) -> [Bytes; 2] {
        let list = Self { list: self.list.clone(), ..Self::default() };
        let keys = Self { list: Vec::new(), ..self.clone() };
        [list, keys].map(|row| row.encode_to_vec().into())
    }

    /// The admitted keys that are neither reserved nor shared. A program that knows of neither has admitted them.
    pub fn unsettled(&self) -> Vec<ReservedKey> {
        let admitted = self.list.iter().flat_map(Admitted::named_keys);
        admitted
            .filter(|it| !self.shared.contains(&it.key) && !self.reserved.contains(it))
            .collect()
    }

    /// The one with this name.
    pub fn get(&self, name: &str) -> Option<&Admitted> {
        self.list.iter().find(|it| it.name == name)
    }

    /// Whether that standby is still admitted with that key.
    pub fn admits(&self, reserved: &ReservedKey) -> bool {
        self.get(&reserved.name).is_some_and(|it| it.keys.contains(&reserved.key))
    }

    /// Binds a key to no name.
    pub(crate) fn share(&mut self, key: &Bytes) {
        self.reserved.retain(|it| it.key != key);
        if !self.shared.contains(key) {
            self.shared.push(key.clone());
        }
    }

    /// Reserves a key for a name. Beyond the limit, the oldest that are no longer admitted make room.
    pub fn reserve(&mut self, new: ReservedKey) {
        self.shared.retain(|key| *key != new.key);
        self.reserved.retain(|it| *it != new);
        self.reserved.push(new);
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

    /// Each of its keys, with its name.
    pub(crate) fn named_keys(&self) -> impl Iterator<Item = ReservedKey> {
        self.keys.iter().map(|key| ReservedKey { name: self.name.clone(), key: key.clone() })
    }
}
