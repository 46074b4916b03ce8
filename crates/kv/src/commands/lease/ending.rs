//! The commands that end leases, and the read that finds those which may have expired.
//!
//! [`Revoke`] is the only one that may be costly. It does not read the clock, whose next entry would
//! otherwise spoil its draft.

use bytes::{Buf, Bytes};
use prost::Message;
use tidemark_formats::ClusterVersion;
use tidemark_mutant::mutant;

use super::clock::{self, Clock};
use super::hiding::hide_keys;
use super::rows::{Lease, deadline_key, lease_key};
use crate::auth::Use;
use crate::commands::{Access, Kind, Right, Rows};
use crate::refusal::Refusal;
use crate::rows::attachments::{Named, attached_key, is_of_hidden_key};
use crate::rows::budget::ByteBudget;
use crate::rows::effect::{Effect, remove_key};
use crate::rows::keys::{Keys, is_long, scan_while};
use crate::rows::span::Span;
use crate::rows::table::Table;

/// How much of an entry the deletions of one lease's keys may take.
const DELETION_BYTES_MAX: usize = 1792 << 10;
/// The most that a key's deletion and detachment take, besides the two copies of the key.
const DELETION_OVERHEAD_BYTES: usize = 64;
/// The most that it takes to describe a deleted row, besides its short value.
const DESCRIPTION_BYTES: usize = 32;
/// The leader looks at a closed lease after this long, in case its revocation has been given up.
const CLOSED_MILLIS: u64 = 1000;
/// Leases share an entry only if they have no more keys than this. `etcdctl make-mirror` copies each revision as one
/// transaction, which may have no more operations.
const SHARED_DELETIONS_MAX: usize = 128;
/// Nor may their keys and values be larger than this. A watcher of `prev_kv` gets a revision as one message, and gRPC's
/// clients take 4 MiB by default.
const SHARED_BYTES_MAX: usize = 1 << 20;
/// The most deadlines in one answer to [`FindDue`].
const DUE_MAX: usize = 4000;

/// Deletes a lease and its keys, and returns whether that fits one entry. Otherwise the caller must drop the effects.
///
/// It leaves room to describe the deleted rows, without which they would lose their history, and watchers of `prev_kv`
/// would be cancelled.
fn remove(rows: &mut Rows<'_, impl Keys>, id: i64, lease: Lease) -> Result<bool, Refusal> {
    let (keys, named) = (rows.before, Named::with_keys(id));
    let weight_max = rows.context.listed_weight_max.unwrap_or(usize::MAX);
    let mut budget = ByteBudget::new(DELETION_BYTES_MAX.min(weight_max));
    let is_whole = scan_while(keys, (Table::Attachments, named.attachments()), |attachment| {
        if is_of_hidden_key(attachment, keys.range_tombstones()) {
            return Ok(true);
        }
        let (key, effects_before) = (attached_key(attachment.key), rows.effects.len());
        let mut bytes = 2 * key.len() + DELETION_OVERHEAD_BYTES;
        // After a rescue with gaps, an attachment may name a key that has another lease or none.
        keys.scan(Table::Keys, Span::Key(key), &mut |row| {
            if row.meta.lease == id {
                rows.effects.extend(remove_key(row, None));
                bytes += DESCRIPTION_BYTES
                    + if is_long(row.meta.value_len) { 0 } else { row.meta.value_len };
            }
            Ok(())
        })?;
        if rows.effects.len() == effects_before {
            rows.effects
                .push(Effect::remove(Table::Attachments, Bytes::copy_from_slice(attachment.key)));
        }
        Ok(budget.take(bytes).is_ok())
    })?;
    remove_own_rows(rows, id, lease);
    Ok(is_whole)
}

fn remove_own_rows(rows: &mut Rows<'_, impl Keys>, id: i64, lease: Lease) {
    rows.remove(Table::Deadlines, deadline_key(lease.due_at, id));
    rows.remove(Table::Leases, lease_key(id));
}

/// The size of each key that `effects` delete, with its value.
fn deleted_sizes(effects: &[Effect]) -> impl Iterator<Item = usize> {
    effects.iter().filter_map(|it| Some(it.key.len() + it.previous.as_ref()?.value().1))
}

fn postpone(rows: &mut Rows<'_, impl Keys>, id: i64, lease: Lease, until: u64) {
    if until == lease.due_at {
        return lease.write(rows, id);
    }
    rows.remove(Table::Deadlines, deadline_key(lease.due_at, id));
    lease.write_due_at(rows, id, until);
}

/// A row of `Deadlines`.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Deadline {
    /// When the lease would have ended without any later renewal.
    #[prost(uint64, tag = "1")]
    pub at: u64,
    /// The lease.
    #[prost(sfixed64, tag = "2")]
    pub id: i64,
}

impl Deadline {
    fn of(mut key: &[u8]) -> Result<Self, Refusal> {
        let (at, id) = (key.try_get_u64().ok(), key.try_get_i64().ok());
        at.zip(id).map(|(at, id)| Self { at, id }).ok_or(Refusal::StateUnreadable)
    }

    /// Returns the lease if its time is up. Otherwise this moves the deadline, or removes one without a lease.
    ///
    /// The leader finds a deadline due, and a renewal is then sequenced before its [`Expire`]. If the lease
    /// were not judged here, it would end just after its holder had been promised a whole TTL.
    ///
    /// A lease whose holder may be locked out counts as renewed. Otherwise every hold of a restored cluster
    /// would end while its operator checked the users.
    fn judge(
        self,
        rows: &mut Rows<'_, impl Keys>,
        clock: &Clock,
    ) -> Result<Option<Lease>, Refusal> {
        let Some(lease) = Lease::find(rows.before, self.id)?.filter(|it| it.due_at == self.at)
        else {
            rows.remove(Table::Deadlines, deadline_key(self.at, self.id));
            return Ok(None);
        };
        mutant!(ExpireRenewedLease => return Ok(Some(lease)));
        let is_excused = rows.context.are_users_locked_out && !lease.is_held_by_root;
        let lease = if is_excused { Lease { renewed_at: clock.now, ..lease } } else { lease };
        if lease.is_closed || lease.ends_at(clock) < clock.now {
            return Ok(Some(lease));
        }
        postpone(rows, self.id, lease, lease.ends_at(clock));
        Ok(None)
    }
}

/// Ends a lease, and deletes its keys. If writes to those keep spoiling this, the lease must first be [closed](Close).
#[derive(Clone, PartialEq, Message)]
pub struct Revoke {
    /// The lease.
    #[prost(sfixed64, tag = "1")]
    pub id: i64,
    /// Whether this goes on with a lease that was closed. An open lease of that id is then a new one, and
    /// is left alone.
    #[prost(bool, tag = "2")]
    pub is_closed: bool,
}

/// The answer to [`Revoke`].
#[derive(Clone, PartialEq, Message)]
pub struct Revoked {
    /// How many keys it has deleted. Only the first 100,000 are counted.
    #[prost(int64, tag = "3")]
    pub deleted: i64,
    /// Whether the lease had been closed before.
    #[prost(bool, tag = "5")]
    pub was_closed: bool,
}

impl Kind for Revoke {
    const SINCE: ClusterVersion = ClusterVersion(10);
    const ACCESS: Access = Access::Write;
    type Reply = Revoked;

    fn right(&self) -> Right<'_> {
        Right::KeysOfLeases(Use::Write)
    }

    fn needs(&self) -> Vec<(Table, Span<'_>)> {
        Vec::new()
    }

    fn leases(&self) -> Vec<Named> {
        vec![Named::with_keys(self.id)]
    }

    fn evaluate(&self, rows: &mut Rows<'_, impl Keys>) -> Result<Revoked, Refusal> {
        let lease = Lease::find(rows.before, self.id)?;
        if self.is_closed && lease.is_none_or(|lease| !lease.is_closed) {
            return Ok(Revoked::default());
        }
        let lease = lease.ok_or(Refusal::LeaseNotFound)?;
        let was_closed = lease.is_closed;
        if remove(rows, self.id, lease)? {
            let deleted = (deleted_sizes(rows.effects).count() as u64).cast_signed();
            return Ok(Revoked { deleted, was_closed });
        }
        rows.effects.clear();
        let deleted = hide_keys(rows, self.id)?;
        remove_own_rows(rows, self.id, lease);
        Ok(Revoked { deleted, was_closed })
    }
}

/// Closes a lease, which is cheap however many keys it has.
#[derive(Clone, PartialEq, Message)]
pub struct Close {
    /// The lease.
    #[prost(sfixed64, tag = "1")]
    pub id: i64,
    /// The time of its deadline, if it is to be closed only if it has expired.
    #[prost(uint64, optional, tag = "2")]
    pub if_due_at: Option<u64>,
}

/// The answer to [`Close`].
#[derive(Clone, PartialEq, Message)]
pub struct Closed {
    /// Whether the lease is closed now.
    #[prost(bool, tag = "2")]
    pub is_closed: bool,
    /// Whether it had been closed before.
    #[prost(bool, tag = "3")]
    pub was_closed: bool,
}

impl Kind for Close {
    const SINCE: ClusterVersion = ClusterVersion(10);
    const ACCESS: Access = Access::Write;
    type Reply = Closed;

    fn right(&self) -> Right<'_> {
        Right::KeysOfLeases(Use::Write)
    }

    fn needs(&self) -> Vec<(Table, Span<'_>)> {
        vec![clock::ROW]
    }

    fn leases(&self) -> Vec<Named> {
        vec![Named::alone(self.id)]
    }

    fn evaluate(&self, rows: &mut Rows<'_, impl Keys>) -> Result<Closed, Refusal> {
        let (clock, id) = (Clock::read(rows)?, self.id);
        let lease = match self.if_due_at {
            Some(at) => Deadline { at, id }.judge(rows, &clock)?,
            None => Some(Lease::find(rows.before, id)?.ok_or(Refusal::LeaseNotFound)?),
        };
        if let Some(lease) = lease {
            postpone(rows, id, Lease { is_closed: true, ..lease }, clock.now + CLOSED_MILLIS);
        }
        Ok(Closed { is_closed: lease.is_some(), was_closed: lease.is_some_and(|it| it.is_closed) })
    }
}

/// Ends those of some leases that have expired, and moves the deadlines of the others.
#[derive(Clone, PartialEq, Message)]
pub struct Expire {
    /// Distinct deadlines that [`FindDue`] has found.
    #[prost(message, repeated, tag = "1")]
    pub deadlines: Vec<Deadline>,
}

/// The answer to [`Expire`].
#[derive(Clone, PartialEq, Message)]
pub struct Expired {
    /// How many deadlines like these one batch could have. It is absent if they had no keys.
    #[prost(uint64, optional, tag = "2")]
    pub fitting: Option<u64>,
}

impl Kind for Expire {
    const SINCE: ClusterVersion = ClusterVersion(10);
    const ACCESS: Access = Access::Write;
    type Reply = Expired;

    fn needs(&self) -> Vec<(Table, Span<'_>)> {
        vec![clock::ROW]
    }

    fn leases(&self) -> Vec<Named> {
        self.deadlines.iter().map(|deadline| Named::with_keys(deadline.id)).collect()
    }

    fn evaluate(&self, rows: &mut Rows<'_, impl Keys>) -> Result<Expired, Refusal> {
        let clock = Clock::read(rows)?;
        let (mut ended, mut deleted, mut bytes) = (0, 0, 0);
        for deadline in &self.deadlines {
            let Some(lease) = deadline.judge(rows, &clock)? else { continue };
            let effects_before = rows.effects.len();
            let is_whole = remove(rows, deadline.id, lease)?;
            ended += 1;
            for size in deleted_sizes(&rows.effects[effects_before..]) {
                deleted += 1;
                bytes += size;
            }
            let may_share = deleted <= SHARED_DELETIONS_MAX && bytes <= SHARED_BYTES_MAX;
            if !is_whole || (ended > 1 && !may_share) {
                return Err(Refusal::TooCostly);
            }
        }
        let fitting = [(SHARED_DELETIONS_MAX, deleted), (SHARED_BYTES_MAX, bytes)]
            .map(|(limit, used)| (limit * self.deadlines.len()).checked_div(used));
        Ok(Expired { fitting: fitting.into_iter().flatten().min().map(|it| it as u64) })
    }
}

/// Finds the deadlines that the stored clock has passed.
///
/// No later entry can add one among those, since every new deadline is at or after the stored clock.
#[derive(Clone, PartialEq, Message)]
pub struct FindDue {
    /// The caller has seen to every deadline before this time.
    #[prost(uint64, tag = "1")]
    pub swept: u64,
}

/// The answer to [`FindDue`].
#[derive(Clone, PartialEq, Message)]
pub struct Due {
    /// The earliest of them, in order.
    #[prost(message, repeated, tag = "2")]
    pub deadlines: Vec<Deadline>,
    /// There is no other before this time.
    #[prost(uint64, tag = "3")]
    pub swept: u64,
    /// The milliseconds until the next one, or `u64::MAX` if that is not known. It is absent if there are
    /// no leases at all.
    #[prost(uint64, optional, tag = "4")]
    pub next_in: Option<u64>,
}

impl Kind for FindDue {
    const SINCE: ClusterVersion = ClusterVersion(10);
    const ACCESS: Access = Access::LocalRead;
    type Reply = Due;

    fn needs(&self) -> Vec<(Table, Span<'_>)> {
        vec![clock::ROW, (Table::Deadlines, Span::From(&[]))]
    }

    fn evaluate(&self, rows: &mut Rows<'_, impl Keys>) -> Result<Due, Refusal> {
        let (keys, clock) = (rows.before, Clock::stored(rows.before)?);
        let from = self.swept.max(clock.swept).min(clock.now).to_be_bytes();
        let now = clock.now.to_be_bytes();
        let mut due = Due { deadlines: Vec::new(), swept: clock.now, next_in: Some(0) };
        let is_whole = scan_while(keys, (Table::Deadlines, Span::Between(&from, &now)), |row| {
            due.deadlines.push(Deadline::of(row.key)?);
            Ok(due.deadlines.len() < DUE_MAX)
        })?;
        match due.deadlines.last() {
            Some(last) if !is_whole => due.swept = last.at,
            Some(_) => {}
            None => due.next_in = millis_to_next(keys, clock.now)?,
        }
        Ok(due)
    }
}

fn millis_to_next(keys: &impl Keys, now: u64) -> Result<Option<u64>, Refusal> {
    let mut millis = None;
    let scanned = scan_while(keys, (Table::Deadlines, Span::From(&now.to_be_bytes())), |row| {
        millis = Some(Deadline::of(row.key)?.at - now);
        Ok(false)
    });
    match scanned {
        // Revoked leases have left many tombstones, and it is not worth looking behind them.
        Err(Refusal::TooCostly) => Ok(Some(u64::MAX)),
        scanned => scanned.map(|_| millis),
    }
}
