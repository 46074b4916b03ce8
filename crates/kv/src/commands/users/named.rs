//! Reads the rows that a command names.

use prost::Message;

use crate::auth::rows::{ROLE_PREFIX, RoleRow, SETTINGS_KEY, Settings, USER_PREFIX, UserRow};
use crate::refusal::Refusal;
use crate::rows::keys::Keys;
use crate::rows::span::Span;
use crate::rows::table::Table;

pub(super) const SETTINGS: (Table, Span<'static>) = (Table::Auth, Span::Key(SETTINGS_KEY));

pub(super) fn user_key(name: &str) -> String {
    [USER_PREFIX, name].concat()
}

pub(super) fn role_key(name: &str) -> String {
    [ROLE_PREFIX, name].concat()
}

/// The name in the key of a user or a role.
pub(super) fn name_in(key: &str) -> &str {
    key.split_once('/').unwrap_or_default().1
}

pub(super) fn row(key: &str) -> (Table, Span<'_>) {
    (Table::Auth, Span::Key(key.as_bytes()))
}

pub(super) fn decoded<M: Message + Default>(value: &[u8]) -> Result<M, Refusal> {
    M::decode(value).map_err(|_| Refusal::StateUnreadable)
}

pub(super) fn settings(keys: &impl Keys) -> Result<Settings, Refusal> {
    decoded(&keys.find_value(Table::Auth, SETTINGS_KEY)?.unwrap_or_default())
}

pub(super) fn user(keys: &impl Keys, key: &str) -> Result<UserRow, Refusal> {
    decoded(&keys.find_value(Table::Auth, key.as_bytes())?.ok_or(Refusal::UserNotFound)?)
}

pub(super) fn role(keys: &impl Keys, key: &str) -> Result<RoleRow, Refusal> {
    decoded(&keys.find_value(Table::Auth, key.as_bytes())?.ok_or(Refusal::RoleNotFound)?)
}
