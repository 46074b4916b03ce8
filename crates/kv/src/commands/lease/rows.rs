//! The rows of one lease.

use bytes::Bytes;
use prost::Message;
use tidemark_mutant::mutant;

use super::clock::{Clock, GRACE_MILLIS};
use crate::commands::Rows;
use crate::refusal::Refusal;
use crate::rows::effect::Effect;
use crate::rows::keys::Keys;
use crate::rows::table::Table;

/// A row of `Leases`.
#[derive(Clone, Copy, Message)]
pub(super) struct Lease {
    /// In seconds.
    #[prost(int64, tag = "1")]
    pub ttl: i64,
    #[prost(uint64, tag = "2")]
    pub renewed_at: u64,
    /// The time in its row of `Deadlines`.
    #[prost(uint64, tag = "3")]
    pub due_at: u64,
    #[prost(bool, tag = "4")]
    pub is_closed: bool,
    /// Whether it was last granted or renewed while the users were locked out. It exists since cluster version 12.
    #[prost(bool, tag = "5")]
    pub is_held_by_root: bool,
}

impl Lease {
    pub fn find(keys: &impl Keys, id: i64) -> Result<Option<Self>, Refusal> {
        let value = keys.find_value(Table::Leases, &id.to_be_bytes())?;
        value.map(|it| Self::decode(it).map_err(|_| Refusal::StateUnreadable)).transpose()
    }

    pub fn find_open(keys: &impl Keys, id: i64) -> Result<Option<Self>, Refusal> {
        Ok(Self::find(keys, id)?.filter(|lease| !lease.is_closed))
    }

    /// The last time at which it has not expired.
    pub fn ends_at(&self, clock: &Clock) -> u64 {
        self.renewed_at.max(clock.all_renewed_at) + 1000 * self.ttl.cast_unsigned() + GRACE_MILLIS
    }

    pub fn write(&self, rows: &mut Rows<'_, impl Keys>, id: i64) {
        rows.set(Table::Leases, lease_key(id), self.encode_to_vec().into());
    }

    /// Writes it with a new row of `Deadlines`. The caller removes the old one.
    pub fn write_due_at(self, rows: &mut Rows<'_, impl Keys>, id: i64, due_at: u64) {
        rows.set(Table::Deadlines, deadline_key(due_at, id), Bytes::new());
        Self { due_at, ..self }.write(rows, id);
    }
}

pub(super) fn lease_key(id: i64) -> Bytes {
    Bytes::copy_from_slice(&id.to_be_bytes())
}

pub(super) fn deadline_key(at: u64, id: i64) -> Bytes {
    [at.to_be_bytes(), id.to_be_bytes()].concat().into()
}

/// Refuses a put that names a lease which can take no keys.
pub(crate) fn check_open(keys: &impl Keys, id: i64) -> Result<(), Refusal> {
    mutant!(AttachToEndedLease => return Ok(()));
    if id != 0 && Lease::find_open(keys, id)?.is_none() {
        return Err(Refusal::LeaseNotFound);
    }
    Ok(())
}

/// Refuses a put that keeps the lease of its key, if that lease is closed.
///
/// Each such put would spoil the draft that deletes the lease's keys, so that a busy key kept all of them alive.
///
/// A lease that `keys` lacks is open. The key was attached to it after `keys` was read, and its closing would show.
pub(crate) fn check_not_closed(keys: &impl Keys, id: i64) -> Result<(), Refusal> {
    if id != 0 && Lease::find(keys, id)?.is_some_and(|lease| lease.is_closed) {
        return Err(Refusal::LeaseNotFound);
    }
    Ok(())
}

/// Whether an effect writes the row of a closed lease.
pub(crate) fn is_closing(effect: &Effect) -> bool {
    let row = effect.content.as_ref().filter(|_| effect.table == Table::Leases);
    row.is_some_and(|(_, value)| Lease::decode(&value[..]).is_ok_and(|lease| lease.is_closed))
}
