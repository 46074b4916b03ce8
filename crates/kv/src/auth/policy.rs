//! The *policy* is all users and roles at one revision, in the form in which requests are checked.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use prost::Message;
use tidemark_etcd::pb::permission::Type;
use tidemark_mutant::mutant;

use super::principal::{Principal, Proof};
use super::rows::{ROLE_PREFIX, ROOT, RoleRow, SETTINGS_KEY, Settings, USER_PREFIX, UserRow};
use super::token::Key;
use crate::key_set::{End, KeyRanges};
use crate::missing_spans::MissingSpans;
use crate::refusal::Refusal;
use crate::span::Span;

/// The rows of [`Table::Auth`](crate::Table::Auth). A clone is a snapshot. The default has no rows, so users are off.
#[derive(Clone, Default)]
pub struct Policy(Arc<Rows>);

#[derive(Clone, Default, PartialEq)]
struct Rows {
    are_unreadable: bool,
    settings: Settings,
    users: ByName<User>,
    roles: ByName<Role>,
    missing_spans: MissingSpans,
}

type ByName<T> = Arc<BTreeMap<Arc<[u8]>, Arc<T>>>;

struct User {
    row: UserRow,
    key: Option<Key>,
}

/// The keys that a role may read, and those that it may write.
#[derive(Default, PartialEq)]
struct Role([KeyRanges; 2]);

/// What a request does with a key.
#[derive(Clone, Copy)]
#[expect(missing_docs, reason = "they are etcd's two kinds of permission")]
pub enum Use {
    Read,
    Write,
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
        if let Some(name) = key.strip_prefix(USER_PREFIX.as_bytes()) {
            let row = value.and_then(|it| UserRow::decode(it).ok());
            set(&mut rows.users, name, row.map(|row| User { key: Key::of(&row.hash), row }));
        } else if let Some(name) = key.strip_prefix(ROLE_PREFIX.as_bytes()) {
            let row = value.and_then(|it| RoleRow::decode(it).ok());
            set(&mut rows.roles, name, row.as_ref().map(Role::of));
        } else if key == MissingSpans::ROW.1 {
            rows.missing_spans = MissingSpans::of_row(value);
        } else if key == SETTINGS_KEY {
            rows.settings = Settings::decode(value.unwrap_or_default()).unwrap_or(Settings::LOCKED);
        }
    }

    /// Whether users are on. Otherwise every client may use every key.
    pub fn is_on(&self) -> bool {
        self.0.settings.is_on()
    }

    /// The spans of keys that nobody may read.
    pub fn missing_spans(&self) -> &MissingSpans {
        &self.0.missing_spans
    }

    /// How many entries have changed it.
    pub fn changes(&self) -> u64 {
        self.0.settings.changes
    }

    /// Whether any user's row stores a hash, and not yet its [verifier](super::verifier).
    pub fn has_bare_hashes(&self) -> bool {
        self.0.users.values().any(|it| super::verifier::is_bare_hash(&it.row.hash))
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
                    let user = users.get(token.name())?;
                    (token.is_signed_by(user.key.as_ref()?, settings.epoch)
                        || token.is_among(&user.row.earlier_tokens, settings.epoch))
                    .then_some(user)
                });
                Some(signer.ok_or(Refusal::InvalidToken)?)
            }
        };
        let user = user.map(|user| &user.row);
        Ok(Holder { roles, user, is_root: user.is_some_and(|it| it.has_role(ROOT)) })
    }
}

fn set<T>(map: &mut ByName<T>, name: &[u8], value: Option<T>) {
    match value {
        Some(value) => Arc::make_mut(map).insert(name.into(), value.into()),
        None => Arc::make_mut(map).remove(name),
    };
}

impl Role {
    fn of(row: &RoleRow) -> Self {
        let mut role = Self::default();
        for permission in &row.permissions {
            let uses: &[Use] = match Type::try_from(permission.perm_type) {
                Ok(Type::Read) => &[Use::Read],
                Ok(Type::Write) => &[Use::Write],
                Ok(Type::Readwrite) => &[Use::Read, Use::Write],
                Err(_) => &[],
            };
            for &used in uses {
                role.0[used as usize].insert(Span::new(&permission.key, &permission.range_end));
            }
        }
        role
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

    /// A span may be used only if its roles' permissions together cover all of it, whichever keys exist.
    ///
    /// Otherwise the right to one voyage's prefix would allow a delete from there to the last key.
    pub fn may(self, used: Use, span: Span<'_>) -> bool {
        let mut from = span.start();
        while let Some(end) = self.end_of_right(used, from) {
            mutant!(CheckOnlyFirstKey => return true);
            match (end, span) {
                (End::Open, _) | (_, Span::Key(_)) => return true,
                (End::Before(end), Span::Between(_, wanted)) if wanted <= &end[..] => return true,
                (End::Before(end), _) => from = end,
            }
        }
        self.is_root
    }

    /// The end of the permission that covers `key` and reaches furthest.
    pub(crate) fn end_of_right(self, used: Use, key: &[u8]) -> Option<&'a End> {
        self.rights(used).filter_map(|it| it.end_of_range_with(key)).max()
    }

    /// The start of the first permission that begins at `key` or later.
    pub(crate) fn start_of_next_right(self, used: Use, key: &[u8]) -> Option<&'a [u8]> {
        self.rights(used).filter_map(|it| it.first_start_from(key)).min()
    }

    /// The keys that each of its roles may use.
    fn rights(self, used: Use) -> impl Iterator<Item = &'a KeyRanges> {
        let names = self.user.into_iter().flat_map(|user| &user.roles);
        names.filter_map(move |name| Some(&self.roles.get(name.as_bytes())?.0[used as usize]))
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
