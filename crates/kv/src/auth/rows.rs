//! The rows of [`Table::Auth`](crate::Table::Auth).
//!
//! | Key | Value |
//! |---|---|
//! | `settings` | [`Settings`]. It is the first effect of every entry that changes users or roles |
//! | `role/` and a name | [`RoleRow`] |
//! | `standbys`, `standby-keys` | [`Standbys`](super::Standbys) |
//! | `user/` and a name | [`UserRow`] |

use bytes::Bytes;
use prost::Message;
use tidemark_etcd::pb::Permission;

use super::verifier;
use crate::rows::span::Span;

/// The name of the role that may do everything, and of the user who must have it.
pub const ROOT: &str = "root";

pub(crate) const SETTINGS_KEY: &[u8] = b"settings";
pub(crate) const USER_PREFIX: &str = "user/";
pub(crate) const ROLE_PREFIX: &str = "role/";
pub(crate) const USERS: Span<'static> = Span::Between(b"user/", b"user0");
pub(crate) const ROLES: Span<'static> = Span::Between(b"role/", b"role0");

#[derive(Clone, Copy, PartialEq, Eq, Message)]
pub(crate) struct Settings {
    /// How many entries have changed this table.
    #[prost(uint64, tag = "1")]
    pub changes: u64,
    /// While users are on, a secret number that is new each time they are turned on. Otherwise it is zero.
    #[prost(uint64, tag = "2")]
    pub epoch: u64,
    /// Whether no token counts for an [exposed](UserRow::is_exposed) row. It is set from cluster version 12.
    #[prost(bool, tag = "9")]
    pub bars_exposed: bool,
}

impl Settings {
    /// Users are on, whether or not there are any.
    pub const LOCKED: Self = Self { changes: 1, epoch: 1, bars_exposed: false };

    pub fn is_on(self) -> bool {
        self.epoch != 0
    }
}

/// The key and the value of the one row of a table that refuses everybody but the operator.
pub fn locked_row() -> (&'static [u8], Bytes) {
    (SETTINGS_KEY, Settings::LOCKED.encode_to_vec().into())
}

#[derive(Clone, PartialEq, Eq, Message)]
#[prost(skip_debug)]
pub(crate) struct UserRow {
    /// The verifier of its password, or before cluster version 11 the bcrypt hash.
    /// It is empty for a user who has only a certificate.
    #[prost(string, tag = "1")]
    pub hash: String,
    /// In order.
    #[prost(string, repeated, tag = "2")]
    pub roles: Vec<String>,
    /// The fingerprints of the tokens that were valid when a verifier replaced its hash. That always leaves some.
    #[prost(bytes = "vec", tag = "3")]
    pub earlier_tokens: Vec<u8>,
}

impl UserRow {
    /// Whether the hash of its password has ever been stored, as it was before cluster version 11.
    ///
    /// Old files and backups keep that hash, and a verifier follows from it. So their reader could make tokens until
    /// the password has a new salt.
    pub fn is_exposed(&self) -> bool {
        verifier::is_bare_hash(&self.hash) || !self.earlier_tokens.is_empty()
    }

    pub fn has_role(&self, role: &str) -> bool {
        self.roles.iter().any(|it| it == role)
    }
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct RoleRow {
    /// In the order of their first keys.
    #[prost(message, repeated, tag = "1")]
    pub permissions: Vec<Permission>,
}
