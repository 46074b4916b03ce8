//! The *policy* is all users and roles at one revision, in the form in which requests are checked.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use rpds::RedBlackTreeMapSync;

use super::principal::{Principal, Proof};
use super::rights::{Rights, Role, Use};
use super::rows::{ROLE_PREFIX, ROOT, RoleRow, SETTINGS_KEY, Settings, USER_PREFIX, UserRow};
use super::standbys::Standbys;
use super::token::Key;
use crate::ops::quarantine::Quarantine;
use crate::refusal::{POLICY_MIB_MAX, Refusal};
use crate::rows::span::Span;

/// The memory that a user or a role takes besides its row.
const ROW_OVERHEAD_BYTES: usize = 320;
/// Likewise for each permission of a role, and for each role of a user.
const PERMISSION_BYTES: usize = 160;
const MEMBERSHIP_BYTES: usize = 64;

/// The rows of [`Table::Auth`](crate::Table::Auth). A clone is a snapshot. The default has no rows, so users are off.
#[derive(Clone, Default)]
pub struct Policy(Arc<Rows>);

#[derive(Clone, Default, PartialEq)]
struct Rows {
    are_unreadable: bool,
    settings: Settings,
    users: ByName<User>,
    roles: ByName<Role>,
    quarantine: Quarantine,
    standbys: Arc<Standbys>,
}

/// Users or roles, each with about the memory that it takes. A clone shares all that is not changed afterwards.
#[derive(PartialEq)]
struct ByName<T> {
    rows: RedBlackTreeMapSync<Box<[u8]>, (T, usize)>,
    bytes: usize,
}

struct User {
    row: UserRow,
    key: Option<Key>,
}

impl Policy {
    /// The policy of a state whose users are in a bad block. They may be on, so it lets only the operator in.
    /// They may be off, so it tells all others to try another node, and not that they lack a right.
    pub fn unreadable() -> Self {
        Self(Arc::new(Rows { are_unreadable: true, settings: Settings::LOCKED, ..Rows::default() }))
    }

    /// Whether it is other than [`Self::unreadable`].
    pub fn is_readable(&self) -> bool {
        !self.0.are_unreadable
    }

    /// Sets or removes one row. One that cannot be decoded gives no rights.
    pub fn apply(&mut self, key: &[u8], value: Option<&[u8]>) {
        if !self.is_readable() {
            return;
        }
        let rows = Arc::make_mut(&mut self.0);
        let bytes = ROW_OVERHEAD_BYTES + key.len() + value.map_or(0, <[u8]>::len);
        if let Some(name) = key.strip_prefix(USER_PREFIX.as_bytes()) {
            let row = value.and_then(|it| UserRow::decode(it).ok());
            let bytes = bytes + row.as_ref().map_or(0, |it| MEMBERSHIP_BYTES * it.roles.len());
            rows.users.set(name, row.map(|row| (User { key: Key::of(&row.hash), row }, bytes)));
        } else if let Some(name) = key.strip_prefix(ROLE_PREFIX.as_bytes()) {
            // The permissions share this one copy.
            let row = value.and_then(|it| RoleRow::decode(Bytes::copy_from_slice(it)).ok());
            let sized = |row: RoleRow| {
                // The end of a single key is a copy of it, for each use.
                let each = row.permissions.iter().map(|it| PERMISSION_BYTES + 2 * it.key.len());
                (Role::of(&row), bytes + each.sum::<usize>())
            };
            rows.roles.set(name, row.map(sized));
        } else if key == Quarantine::ROW.1 {
            rows.quarantine = Quarantine::of_row(value);
        } else if Standbys::ROWS.contains(&key) {
            Arc::make_mut(&mut rows.standbys).set_row(key, value);
        } else if key == SETTINGS_KEY {
            rows.settings = Settings::decode(value.unwrap_or_default()).unwrap_or(Settings::LOCKED);
        }
    }

    /// Whether users are on. Otherwise every client may use every key.
    pub fn is_on(&self) -> bool {
        self.0.settings.is_on()
    }

    /// Whether the users and roles take so much of each node's memory that they may not grow.
    pub(crate) fn is_full(&self) -> bool {
        self.0.users.bytes + self.0.roles.bytes >= POLICY_MIB_MAX << 20
    }

    /// What is refused because the cluster's seed could not know it.
    pub fn quarantine(&self) -> &Quarantine {
        &self.0.quarantine
    }

    /// The standbys that root has admitted.
    pub fn standbys(&self) -> &Arc<Standbys> {
        &self.0.standbys
    }

    /// Whether root has admitted any standby.
    pub fn has_standbys(&self) -> bool {
        !self.0.standbys.list.is_empty()
    }

    /// Whether users are on, and root is not the only one.
    pub fn has_users_besides_root(&self) -> bool {
        self.is_on() && self.0.users.rows.keys().any(|name| **name != *ROOT.as_bytes())
    }

    /// Whether it lets in somebody whom the `later` one keeps out, and whom no [quarantine](Self::quarantine) would stop.
    pub fn is_more_open_than(&self, later: &Self) -> bool {
        let password =
            |it: &Self| it.0.users.rows.get(ROOT.as_bytes()).map(|(root, _)| root.row.hash.clone());
        later.is_on() && (!self.is_on() || password(self) != password(later))
    }

    /// How many entries have changed it.
    pub fn changes(&self) -> u64 {
        self.0.settings.changes
    }

    /// Whether any user's row stores a hash, and not yet its [verifier](super::verifier).
    pub fn has_bare_hashes(&self) -> bool {
        self.0.users.values().any(|it| super::verifier::is_bare_hash(&it.row.hash))
    }

    /// Whether tokens can still be made from the hashes in old files: see [`Action::BarExposed`](crate::users::Action::BarExposed).
    pub fn admits_exposed(&self) -> bool {
        !self.0.settings.bars_exposed && self.0.users.values().any(|it| it.row.is_exposed())
    }

    /// The key and the value of the row that bars those tokens in a seed, if it needs that.
    pub fn barring_row(&self) -> Option<(&'static [u8], Bytes)> {
        let settings = Settings { bars_exposed: true, ..self.0.settings };
        self.admits_exposed().then(|| (SETTINGS_KEY, settings.encode_to_vec().into()))
    }

    /// Whether no token counts for this user until its password has a new salt.
    pub fn needs_new_salt(&self, name: &[u8]) -> bool {
        self.0.users.get(name).is_some_and(|it| self.bars(&it.row))
    }

    fn bars(&self, user: &UserRow) -> bool {
        self.0.settings.bars_exposed && user.is_exposed()
    }

    /// The names of the users that have a role.
    pub fn users_with(&self, role: &str) -> impl Iterator<Item = &str> {
        let holders =
            self.0.users.rows.iter().filter(move |(_, (user, _))| user.row.has_role(role));
        holders.filter_map(|(name, _)| str::from_utf8(name).ok())
    }

    /// The hash of a user's password, or an empty one, and the epoch.
    pub(crate) fn secrets(&self, name: &str) -> (&str, u64) {
        (self.0.users.get(name.as_bytes()).map_or("", |it| &it.row.hash), self.0.settings.epoch)
    }

    /// Finds out who a principal is, or refuses it as anonymous or for its token.
    pub fn identify(&self, principal: &Principal) -> Result<Holder<'_>, Refusal> {
        let Rows { are_unreadable, settings, users, roles, .. } = &*self.0;
        let user = match principal.proof() {
            _ if !settings.is_on() => return Ok(Holder { roles, user: None, is_root: true }),
            Proof::Operator => return Ok(Holder { roles, user: None, is_root: true }),
            _ if *are_unreadable => return Err(Refusal::StateUnreadable),
            Proof::Nothing => return Err(Refusal::UserEmpty),
            Proof::Name(name) => users.get(name),
            Proof::Token(token) => {
                let signer = token.and_then(|token| {
                    let user = users.get(token.name()).filter(|it| !self.bars(&it.row))?;
                    (token.is_signed_by(user.key.as_ref()?, settings.epoch)
                        || token.is_among(&user.row.earlier_tokens, settings.epoch))
                    .then_some(user)
                });
                Some(signer.ok_or(Refusal::InvalidToken)?)
            }
        };
        self.check_not_quarantined(principal)?;
        let user = user.map(|user| &user.row);
        Ok(Holder { roles, user, is_root: user.is_some_and(|it| it.has_role(ROOT)) })
    }

    /// Until the release, a seed's users admit only the one whose name is root.
    ///
    /// A backup is taken, Eve's rights are revoked, and the backup is restored. She would have them again. If her role
    /// `root` were enough, she could also release the quarantine herself.
    fn check_not_quarantined(&self, principal: &Principal) -> Result<(), Refusal> {
        let is_refused = self.0.quarantine.has_users() && principal.name() != Some(ROOT.as_bytes());
        if is_refused { Err(Refusal::UsersInDoubt) } else { Ok(()) }
    }
}

impl<T> ByName<T> {
    fn get(&self, name: &[u8]) -> Option<&T> {
        self.rows.get(name).map(|(it, _)| it)
    }

    fn values(&self) -> impl Iterator<Item = &T> {
        self.rows.values().map(|(it, _)| it)
    }

    fn set(&mut self, name: &[u8], sized: Option<(T, usize)>) {
        self.bytes -= self.rows.get(name).map_or(0, |(_, bytes)| *bytes);
        self.bytes += sized.as_ref().map_or(0, |(_, bytes)| *bytes);
        match sized {
            Some(sized) => self.rows.insert_mut(name.into(), sized),
            None => _ = self.rows.remove_mut(name),
        }
    }
}

impl<T> Clone for ByName<T> {
    fn clone(&self) -> Self {
        Self { rows: self.rows.clone(), bytes: self.bytes }
    }
}

impl<T> Default for ByName<T> {
    fn default() -> Self {
        Self { rows: RedBlackTreeMapSync::default(), bytes: 0 }
    }
}

/// The rights of one principal under one policy.
#[derive(Clone, Copy)]
pub struct Holder<'a> {
    roles: &'a ByName<Role>,
    user: Option<&'a UserRow>,
    is_root: bool,
}

impl<'a> Holder<'a> {
    /// Whether it may do everything, as everybody may while users are off.
    pub fn is_root(self) -> bool {
        self.is_root
    }

    /// Whether it is a user. A certificate's name need not be one.
    pub fn is_user(self) -> bool {
        self.user.is_some()
    }

    pub(crate) fn has_role(self, role: &str) -> bool {
        self.user.is_some_and(|user| user.has_role(role))
    }

    /// Whether it may so use all of `span`.
    pub fn may(self, used: Use, span: Span<'_>) -> bool {
        self.is_root || self.rights(used).cover(span)
    }

    /// The keys that its roles may so use.
    pub(crate) fn rights(self, used: Use) -> Rights<'a> {
        let names = self.user.into_iter().flat_map(|user| &user.roles);
        Rights::new(names.filter_map(|name| self.roles.get(name.as_bytes())), used)
    }
}

impl PartialEq for User {
    fn eq(&self, other: &Self) -> bool {
        self.row == other.row
    }
}

impl PartialEq for Policy {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.0 == other.0
    }
}

impl Eq for Policy {}

/// It never shows a hash.
impl fmt::Debug for Policy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Policy").field("changes", &self.changes()).finish_non_exhaustive()
    }
}
