//! The commands that read users and roles.

use std::fmt;

use prost::Message;
use tidemark_etcd::pb::permission::Type;
use tidemark_etcd::pb::{
    AuthRoleGetResponse, AuthStatusResponse, AuthUserGetResponse, AuthUserListResponse, Permission,
};
use tidemark_formats::ClusterVersion;

use super::named::{SETTINGS, name_in, role, role_key, row, settings, user, user_key};
use crate::auth::Policy;
use crate::auth::rows::{ROLES, ROOT, Settings, USERS, UserRow};
use crate::commands::kind::{Access, Kind, Right, Rows};
use crate::refusal::Refusal;
use crate::rows::keys::Keys;
use crate::rows::span::Span;
use crate::rows::table::Table;

/// etcd's `Auth.AuthStatus`. It is linearizable if its principal is [confirmed](crate::auth::Principal::confirmed).
#[derive(Clone, PartialEq, Message)]
pub struct GetStatus {}

impl Kind for GetStatus {
    const SINCE: ClusterVersion = ClusterVersion(10);
    const ACCESS: Access = Access::LocalRead;
    type Reply = AuthStatusResponse;

    fn right(&self) -> Right<'_> {
        Right::Anyone
    }

    fn needs(&self) -> Vec<(Table, Span<'_>)> {
        vec![SETTINGS]
    }

    fn evaluate(&self, rows: &mut Rows<'_, impl Keys>) -> Result<Self::Reply, Refusal> {
        let settings = settings(rows.before)?;
        // etcd counts from 1.
        let (enabled, auth_revision) = (settings.is_on(), settings.changes + 1);
        Ok(AuthStatusResponse { header: None, enabled, auth_revision })
    }
}

/// Its name has a prefix, so that no role of an older cluster gains the right to read everything by an upgrade.
const BACKUP_ROLE: &str = "tidemark-backup";

/// Does nothing, and needs root's right for that. A node sends it before a call that is no request.
#[derive(Clone, PartialEq, Message)]
pub struct CheckRoot {
    /// Whether the call needs the operator's certificate while users are off.
    #[prost(bool, tag = "1")]
    pub is_for_operators: bool,
    /// Whether it is a part of a backup, for which a user with the role `tidemark-backup` is as good as root.
    #[prost(bool, tag = "2")]
    pub is_for_backups: bool,
}

impl Kind for CheckRoot {
    const SINCE: ClusterVersion = ClusterVersion(10);
    const ACCESS: Access = Access::Read;
    type Reply = ();

    fn right(&self) -> Right<'_> {
        match (self.is_for_backups, self.is_for_operators) {
            (true, _) => Right::OperatorOr(BACKUP_ROLE),
            (false, true) => Right::Operator,
            (false, false) => Right::Root,
        }
    }

    fn needs(&self) -> Vec<(Table, Span<'_>)> {
        Vec::new()
    }

    fn evaluate(&self, _: &mut Rows<'_, impl Keys>) -> Result<(), Refusal> {
        Ok(())
    }
}

/// etcd's `Auth.UserGet`.
#[derive(Clone, PartialEq, Message)]
pub struct GetUser {
    #[prost(string, tag = "1")]
    key: String,
}

impl GetUser {
    /// Asks for the roles of this user.
    pub fn new(name: &str) -> Self {
        Self { key: user_key(name) }
    }
}

impl Kind for GetUser {
    const SINCE: ClusterVersion = ClusterVersion(10);
    const ACCESS: Access = Access::Read;
    type Reply = AuthUserGetResponse;

    fn right(&self) -> Right<'_> {
        Right::OwnUser(name_in(&self.key))
    }

    fn needs(&self) -> Vec<(Table, Span<'_>)> {
        vec![row(&self.key)]
    }

    fn evaluate(&self, rows: &mut Rows<'_, impl Keys>) -> Result<Self::Reply, Refusal> {
        Ok(AuthUserGetResponse { header: None, roles: user(rows.before, &self.key)?.roles })
    }
}

/// etcd's `Auth.RoleGet`.
#[derive(Clone, PartialEq, Message)]
pub struct GetRole {
    #[prost(string, tag = "1")]
    key: String,
}

impl GetRole {
    /// Asks for the permissions of this role.
    pub fn new(name: &str) -> Self {
        Self { key: role_key(name) }
    }
}

impl Kind for GetRole {
    const SINCE: ClusterVersion = ClusterVersion(10);
    const ACCESS: Access = Access::Read;
    type Reply = AuthRoleGetResponse;

    fn right(&self) -> Right<'_> {
        Right::OwnRole(name_in(&self.key))
    }

    fn needs(&self) -> Vec<(Table, Span<'_>)> {
        vec![row(&self.key)]
    }

    fn evaluate(&self, rows: &mut Rows<'_, impl Keys>) -> Result<Self::Reply, Refusal> {
        let mut perm = role(rows.before, &self.key)?.permissions;
        if name_in(&self.key) == ROOT {
            let (perm_type, range_end) = (Type::Readwrite.into(), "\0".into());
            perm = vec![Permission { perm_type, range_end, ..Permission::default() }];
        }
        Ok(AuthRoleGetResponse { header: None, perm })
    }
}

/// etcd's `Auth.UserList` or `Auth.RoleList`, whose answers have one form.
#[derive(Clone, PartialEq, Message)]
pub struct ListNames {
    /// Whether it lists the roles.
    #[prost(bool, tag = "1")]
    pub of_roles: bool,
}

impl ListNames {
    fn span(&self) -> Span<'static> {
        if self.of_roles { ROLES } else { USERS }
    }
}

impl Kind for ListNames {
    const SINCE: ClusterVersion = ClusterVersion(10);
    const ACCESS: Access = Access::Read;
    type Reply = AuthUserListResponse;

    fn needs(&self) -> Vec<(Table, Span<'_>)> {
        vec![(Table::Auth, self.span())]
    }

    fn evaluate(&self, rows: &mut Rows<'_, impl Keys>) -> Result<Self::Reply, Refusal> {
        let mut users = Vec::new();
        rows.before.scan(Table::Auth, self.span(), &mut |row| {
            users.push(name_in(&String::from_utf8_lossy(row.key)).to_owned());
            Ok(())
        })?;
        Ok(AuthUserListResponse { header: None, users })
    }
}

/// Asks for what a login is checked against. A node sends this for itself, and no client sees the answer.
#[derive(Clone, PartialEq, Message)]
pub struct GetLogin {
    #[prost(string, tag = "1")]
    key: String,
}

impl GetLogin {
    /// Asks for that of this user.
    pub fn new(name: &str) -> Self {
        Self { key: user_key(name) }
    }
}

/// The answer to [`GetLogin`].
#[derive(Clone, PartialEq, Message)]
#[prost(skip_debug)]
pub struct Login {
    /// The hash of the password. It is empty if there is no such user, or it has no password.
    #[prost(string, tag = "2")]
    pub hash: String,
    /// The epoch in which to [issue](crate::auth::Token::issue) a token.
    #[prost(uint64, tag = "3")]
    pub epoch: u64,
    /// Whether no token counts until the password [has a new salt](super::Action::ReplaceSalt).
    #[prost(bool, tag = "4")]
    pub needs_new_salt: bool,
}

impl Login {
    /// What [`GetLogin`] would answer under this policy.
    pub fn under(policy: &Policy, name: &str) -> Result<Self, Refusal> {
        let (hash, epoch) = policy.secrets(name);
        let needs_new_salt = policy.needs_new_salt(name.as_bytes());
        let login = Self { hash: hash.to_owned(), epoch, needs_new_salt };
        policy.is_on().then_some(login).ok_or(Refusal::AuthNotEnabled)
    }
}

impl fmt::Debug for Login {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Login").finish_non_exhaustive()
    }
}

impl Kind for GetLogin {
    const SINCE: ClusterVersion = ClusterVersion(10);
    const ACCESS: Access = Access::Read;
    type Reply = Login;

    fn needs(&self) -> Vec<(Table, Span<'_>)> {
        vec![SETTINGS, row(&self.key)]
    }

    fn evaluate(&self, rows: &mut Rows<'_, impl Keys>) -> Result<Login, Refusal> {
        let settings = Some(settings(rows.before)?).filter(|it| it.is_on());
        let Settings { epoch, bars_exposed, .. } = settings.ok_or(Refusal::AuthNotEnabled)?;
        let user = match user(rows.before, &self.key) {
            Err(Refusal::UserNotFound) => UserRow::default(),
            user => user?,
        };
        Ok(Login { needs_new_salt: bars_exposed && user.is_exposed(), hash: user.hash, epoch })
    }
}
