//! The one command that changes users and roles. If a request has several faults, it reports the same one as etcd.

use std::fmt;

use bytes::Bytes;
use prost::{Enumeration, Message};
use tidemark_etcd::pb::Permission;
use tidemark_etcd::pb::permission::Type;
use tidemark_formats::ClusterVersion;

use super::named::{SETTINGS, decoded, name_in, role, role_key, row, settings, user, user_key};
use crate::auth::rows::{
    ROLE_PREFIX, ROOT, RoleRow, SETTINGS_KEY, Settings, USER_PREFIX, USERS, UserRow,
};
use crate::auth::{Token, verifier};
use crate::commands::kind::{Access, Kind, Right, Rows};
use crate::refusal::{NAME_BYTES_MAX, Refusal};
use crate::rows::keys::Keys;
use crate::rows::span::Span;
use crate::rows::table::Table;

/// How many hashes one entry replaces.
const REPLACED_MAX: usize = 128;
/// How many bytes of rows it rewrites, unless its first row has more.
const REPLACED_BYTES_MAX: usize = 256 << 10;

/// What a [`Change`] does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Enumeration)]
#[expect(missing_docs, reason = "the variants are etcd's methods")]
pub enum Action {
    AuthEnable = 0,
    AuthDisable = 1,
    UserAdd = 2,
    UserDelete = 3,
    UserChangePassword = 4,
    UserGrantRole = 5,
    UserRevokeRole = 6,
    RoleAdd = 7,
    RoleDelete = 8,
    RoleGrantPermission = 9,
    RoleRevokePermission = 10,
    /// Replaces some stored hashes by their verifiers. A leader sends it for itself, from cluster version 11.
    ReplaceHashes = 11,
    /// Ends the tokens of every password whose hash has ever been stored, until that has a new salt. A leader sends it
    /// for itself, from cluster version 12.
    BarExposed = 12,
    /// Gives such a password a new salt, unless its row has changed. A node sends it at a login.
    ReplaceSalt = 13,
}

/// Any call of the `Auth` service that writes. It never has a password, but only its hash.
#[derive(Clone, PartialEq, Message)]
#[prost(skip_debug)]
pub struct Change {
    #[prost(enumeration = "Action", tag = "1")]
    action: i32,
    #[prost(string, tag = "2")]
    user_key: String,
    #[prost(string, tag = "3")]
    role_key: String,
    #[prost(string, tag = "4")]
    hash: String,
    #[prost(message, optional, boxed, tag = "5")]
    permission: Option<Box<Permission>>,
    #[prost(fixed64, tag = "6")]
    salt: u64,
    #[prost(uint64, repeated, tag = "7")]
    expiries: Vec<u64>,
    #[prost(string, tag = "8")]
    replaced: String,
}

/// A row's key, and its new value unless it is removed.
type Edit = (Bytes, Option<Vec<u8>>);

fn set(key: &str, row: &impl Message) -> Vec<Edit> {
    vec![(key.to_owned().into(), Some(row.encode_to_vec()))]
}

fn remove(key: &str) -> Vec<Edit> {
    vec![(key.to_owned().into(), None)]
}

fn replace_hashes(keys: &impl Keys, epoch: u64, expiries: &[u64]) -> Result<Vec<Edit>, Refusal> {
    let (mut edits, mut bytes) = (Vec::new(), 0);
    keys.scan(Table::Auth, USERS, &mut |row| {
        let mut user: UserRow = decoded(&row.load(keys)?)?;
        if verifier::is_bare_hash(&user.hash) && edits.len() < REPLACED_MAX {
            let key = String::from_utf8_lossy(row.key);
            let fingerprint = |expiry: &u64| {
                let token = Token::issue(name_in(&key), &user.hash, epoch, *expiry)?;
                Some(Token::parse(&token)?.fingerprint(epoch))
            };
            user.earlier_tokens = expiries.iter().filter_map(fingerprint).flatten().collect();
            user.hash = verifier::of(&user.hash);
            bytes += row.key.len() + user.encoded_len();
            if edits.is_empty() || bytes <= REPLACED_BYTES_MAX {
                edits.push((Bytes::copy_from_slice(row.key), Some(user.encode_to_vec())));
            }
        }
        Ok(())
    })?;
    Ok(edits)
}

impl Change {
    /// A change to this user and this role. Leave a name empty if the action has no use for it.
    pub fn new(action: Action, user: &str, role: &str) -> Self {
        let user = if action == Action::AuthEnable { ROOT } else { user };
        let (user_key, role_key) = (user_key(user), role_key(role));
        Self { action: action.into(), user_key, role_key, ..Self::default() }
    }

    /// Adds the hash of the user's new password.
    #[must_use]
    pub fn with_hash(self, hash: String) -> Self {
        Self { hash, ..self }
    }

    /// Adds the permission that is granted or revoked.
    #[must_use]
    pub fn with_permission(self, permission: Option<Permission>) -> Self {
        Self { permission: permission.map(Box::new), ..self }
    }

    /// Adds a random number to the epoch in which users are turned on. So nobody who has seen the hashes
    /// before then can make a token.
    #[must_use]
    pub fn with_salt(self, salt: u64) -> Self {
        Self { salt, ..self }
    }

    /// Adds the expiries of the tokens that outlast the hashes which it replaces.
    #[must_use]
    pub fn with_expiries(self, expiries: Vec<u64>) -> Self {
        Self { expiries, ..self }
    }

    /// Adds the verifier whose salt it replaces.
    #[must_use]
    pub fn replacing(self, verifier: String) -> Self {
        Self { replaced: verifier, ..self }
    }

    /// The name of its user.
    pub fn user(&self) -> &str {
        name_in(&self.user_key)
    }

    /// The name of its role.
    pub fn role(&self) -> &str {
        name_in(&self.role_key)
    }

    /// Whether it may add a user, a role or a right.
    pub(crate) fn adds(&self) -> bool {
        use Action::{RoleAdd, RoleGrantPermission, UserAdd, UserGrantRole};
        matches!(self.action(), UserAdd | UserGrantRole | RoleAdd | RoleGrantPermission)
    }

    /// While users are on, somebody must be able to manage them.
    fn would_depose_root(&self) -> bool {
        match self.action() {
            Action::UserDelete => self.user() == ROOT,
            Action::RoleDelete => self.role() == ROOT,
            Action::UserRevokeRole => self.user() == ROOT && self.role() == ROOT,
            _ => false,
        }
    }

    fn edits(&self, keys: &impl Keys, settings: &mut Settings) -> Result<Vec<Edit>, Refusal> {
        let Self { user_key, role_key, .. } = self;
        let exists =
            |key: &str| keys.find_value(Table::Auth, key.as_bytes()).map(|it| it.is_some());
        Ok(match self.action() {
            _ if settings.is_on() && self.would_depose_root() => Err(Refusal::InvalidManagement)?,
            Action::AuthEnable if settings.is_on() => Vec::new(),
            Action::AuthEnable if !exists(user_key)? => Err(Refusal::NoRootUser)?,
            Action::AuthEnable if !user(keys, user_key)?.has_role(ROOT) => {
                Err(Refusal::NoRootRole)?
            }
            action @ (Action::AuthEnable | Action::AuthDisable) => {
                settings.epoch = if action == Action::AuthEnable {
                    ((settings.changes + 1) ^ self.salt).max(1)
                } else {
                    0
                };
                Vec::new()
            }
            Action::UserAdd if self.user().is_empty() => Err(Refusal::UserEmpty)?,
            Action::UserAdd if exists(user_key)? => Err(Refusal::UserExists)?,
            Action::UserAdd => {
                set(user_key, &UserRow { hash: self.hash.clone(), ..UserRow::default() })
            }
            Action::UserDelete => user(keys, user_key).map(|_| remove(user_key))?,
            Action::UserChangePassword => match user(keys, user_key)? {
                UserRow { hash, .. } if hash.is_empty() => Err(Refusal::InvalidManagement)?,
                UserRow { roles, .. } => {
                    set(user_key, &UserRow { hash: self.hash.clone(), roles, ..UserRow::default() })
                }
            },
            Action::UserGrantRole | Action::UserRevokeRole => self.edit_roles(keys)?,
            Action::RoleAdd if self.role().is_empty() => Err(Refusal::RoleEmpty)?,
            Action::RoleAdd if exists(role_key)? => Err(Refusal::RoleExists)?,
            Action::RoleAdd => set(role_key, &RoleRow::default()),
            Action::RoleDelete => self.delete_role(keys)?,
            Action::ReplaceHashes => replace_hashes(keys, settings.epoch, &self.expiries)?,
            Action::BarExposed => {
                settings.bars_exposed = true;
                Vec::new()
            }
            Action::ReplaceSalt => self.replace_salt(keys)?,
            Action::RoleGrantPermission | Action::RoleRevokePermission => {
                self.edit_permissions(keys)?
            }
        })
    }

    /// Root sets a stolen password anew while its thief logs in. If that login's write were not conditional, it could
    /// bring the stolen password back.
    fn replace_salt(&self, keys: &impl Keys) -> Result<Vec<Edit>, Refusal> {
        let UserRow { hash, roles, .. } = user(keys, &self.user_key)?;
        if verifier::of(&hash) != self.replaced {
            return Ok(Vec::new());
        }
        Ok(set(&self.user_key, &UserRow { hash: self.hash.clone(), roles, ..UserRow::default() }))
    }

    fn edit_roles(&self, keys: &impl Keys) -> Result<Vec<Edit>, Refusal> {
        let (mut user, grants) =
            (user(keys, &self.user_key)?, self.action() == Action::UserGrantRole);
        // As in etcd, the role `root` needs no row.
        if grants && self.role() != ROOT {
            role(keys, &self.role_key)?;
        }
        match user.roles.binary_search_by(|it| it.as_str().cmp(self.role())) {
            Ok(_) if grants => return Ok(Vec::new()),
            Err(at) if grants => user.roles.insert(at, self.role().to_owned()),
            Ok(at) => drop(user.roles.remove(at)),
            Err(_) => return Err(Refusal::RoleNotGranted),
        }
        Ok(set(&self.user_key, &user))
    }

    /// Its users lose it too. Otherwise they would have any later role of that name.
    fn delete_role(&self, keys: &impl Keys) -> Result<Vec<Edit>, Refusal> {
        let mut edits = role(keys, &self.role_key).map(|_| remove(&self.role_key))?;
        keys.scan(Table::Auth, USERS, &mut |row| {
            let mut user: UserRow = decoded(&row.load(keys)?)?;
            if user.has_role(self.role()) {
                user.roles.retain(|it| it != self.role());
                edits.push((Bytes::copy_from_slice(row.key), Some(user.encode_to_vec())));
            }
            Ok(())
        })?;
        Ok(edits)
    }

    fn edit_permissions(&self, keys: &impl Keys) -> Result<Vec<Edit>, Refusal> {
        let named = self.permission.as_deref().ok_or(Refusal::PermissionNotGiven)?;
        let grants = self.action() == Action::RoleGrantPermission;
        let has_keys = Span::new(&named.key, &named.range_end).contains(&named.key);
        if grants && (named.key.is_empty() || !has_keys || Type::try_from(named.perm_type).is_err())
        {
            return Err(Refusal::InvalidManagement);
        }
        let RoleRow { mut permissions } = role(keys, &self.role_key)?;
        let is_same = |it: &Permission| it.key == named.key && it.range_end == named.range_end;
        match permissions.iter().position(is_same) {
            Some(at) if grants => permissions[at].perm_type = named.perm_type,
            None if grants => {
                let at = permissions.partition_point(|it| it.key <= named.key);
                permissions.insert(at, named.clone());
            }
            Some(at) => drop(permissions.remove(at)),
            None => return Err(Refusal::PermissionNotGranted),
        }
        Ok(set(&self.role_key, &RoleRow { permissions }))
    }
}

/// Like a delete, it is served on a full disk: that may be when a right has to be revoked.
impl Kind for Change {
    const SINCE: ClusterVersion = ClusterVersion(10);
    const ACCESS: Access = Access::Write;
    type Reply = ();

    fn right(&self) -> Right<'_> {
        Right::Operator
    }

    fn validate(&self) -> Result<(), Refusal> {
        let has_keys =
            self.user_key.starts_with(USER_PREFIX) && self.role_key.starts_with(ROLE_PREFIX);
        if !has_keys || !Action::is_valid(self.action) {
            return Err(Refusal::Malformed);
        }
        let is_short = self.user().len().max(self.role().len()) <= NAME_BYTES_MAX;
        if is_short { Ok(()) } else { Err(Refusal::NameTooLong) }
    }

    fn needs(&self) -> Vec<(Table, Span<'_>)> {
        let is_of_all = matches!(self.action(), Action::RoleDelete | Action::ReplaceHashes);
        let users = if is_of_all { (Table::Auth, USERS) } else { row(&self.user_key) };
        vec![SETTINGS, users, row(&self.role_key)]
    }

    fn evaluate(&self, rows: &mut Rows<'_, impl Keys>) -> Result<(), Refusal> {
        let before = settings(rows.before)?;
        let mut after = before;
        let edits = self.edits(rows.before, &mut after)?;
        if edits.is_empty() && after == before {
            return Ok(());
        }
        after.changes += 1;
        assert!(rows.effects.is_empty(), "an entry that changes the policy begins with this row");
        rows.set(Table::Auth, SETTINGS_KEY.into(), after.encode_to_vec().into());
        for (key, value) in edits {
            match value {
                Some(value) => rows.set(Table::Auth, key, value.into()),
                None => rows.remove(Table::Auth, key),
            }
        }
        Ok(())
    }
}

/// This is what the log says of it. It never shows the hash, and escapes what a client has chosen.
impl fmt::Debug for Change {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}", self.action())?;
        for (kind, name) in [("user", self.user()), ("role", self.role())] {
            if !name.is_empty() && self.action() != Action::AuthEnable {
                write!(f, " {kind} {name:?}")?;
            }
        }
        let Some(permission) = &self.permission else { return Ok(()) };
        if self.action() == Action::RoleGrantPermission {
            write!(f, " {}", permission.perm_type().as_str_name())?;
        }
        write!(f, " {}", Span::new(&permission.key, &permission.range_end))
    }
}
