//! The commands that grant, renew and show leases.

use bytes::{Buf, Bytes};
use prost::Message;
use prost::encoding::{bytes as bytes_field, message as message_field};
use tidemark_etcd::pb::{
    LeaseGrantRequest, LeaseGrantResponse, LeaseLeasesRequest, LeaseLeasesResponse, LeaseStatus,
    LeaseTimeToLiveRequest, LeaseTimeToLiveResponse,
};
use tidemark_formats::ClusterVersion;

use super::clock::{self, Clock};
use super::rows::{Lease, check_open};
use crate::auth::Use;
use crate::commands::{Access, Kind, Right, Rows};
use crate::refusal::Refusal;
use crate::rows::attachments::{Named, OfLease};
use crate::rows::budget::{ByteBudget, RESPONSE_BYTES_MAX};
use crate::rows::keys::Keys;
use crate::rows::span::Span;
use crate::rows::table::Table;

/// etcd's bounds on a TTL, at its default election timeout. A lower one is raised.
const TTL_SECONDS_MIN: i64 = 2;
pub(super) const TTL_SECONDS_MAX: i64 = 9_000_000_000;

/// The most leases that one [`Renew`] should name. The prefetch of an ordinary write can read so many.
pub const RENEWALS_MAX: usize = 256;

/// The node that receives a grant without an id chooses one before it passes the request on.
impl Kind for LeaseGrantRequest {
    const SINCE: ClusterVersion = ClusterVersion(10);
    const ACCESS: Access = Access::Put;
    type Reply = LeaseGrantResponse;

    fn right(&self) -> Right<'_> {
        Right::User
    }

    fn validate(&self) -> Result<(), Refusal> {
        if self.ttl > TTL_SECONDS_MAX {
            return Err(Refusal::LeaseTtlTooLarge);
        }
        if self.id == 0 { Err(Refusal::Malformed) } else { Ok(()) }
    }

    fn needs(&self) -> Vec<(Table, Span<'_>)> {
        vec![clock::ROW]
    }

    fn leases(&self) -> Vec<Named> {
        vec![Named::alone(self.id)]
    }

    fn evaluate(&self, rows: &mut Rows<'_, impl Keys>) -> Result<Self::Reply, Refusal> {
        if Lease::find(rows.before, self.id)?.is_some() {
            return Err(Refusal::LeaseExists);
        }
        let (clock, ttl) = (Clock::read(rows)?, self.ttl.max(TTL_SECONDS_MIN));
        let is_held_by_root = rows.context.are_users_locked_out;
        let lease = Lease { ttl, renewed_at: clock.now, is_held_by_root, ..Lease::default() };
        lease.write_due_at(rows, self.id, lease.ends_at(&clock));
        Ok(LeaseGrantResponse { id: self.id, ttl, ..LeaseGrantResponse::default() })
    }
}

/// Restarts the TTLs of some leases. A node gathers these from all its `LeaseKeepAlive` streams.
#[derive(Clone, PartialEq, Message)]
pub struct Renew {
    /// Their ids.
    #[prost(sfixed64, repeated, tag = "1")]
    pub ids: Vec<i64>,
}

/// The answer to [`Renew`].
#[derive(Clone, PartialEq, Message)]
pub struct Renewed {
    /// The TTL of each lease in turn, or 0 for one that has ended.
    #[prost(int64, repeated, tag = "2")]
    pub ttls: Vec<i64>,
}

impl Kind for Renew {
    const SINCE: ClusterVersion = ClusterVersion(10);
    const ACCESS: Access = Access::UrgentWrite;
    type Reply = Renewed;

    fn right(&self) -> Right<'_> {
        Right::KeysOfLeases(Use::Write)
    }

    fn needs(&self) -> Vec<(Table, Span<'_>)> {
        vec![clock::ROW]
    }

    fn leases(&self) -> Vec<Named> {
        self.ids.iter().copied().map(Named::alone).collect()
    }

    fn evaluate(&self, rows: &mut Rows<'_, impl Keys>) -> Result<Renewed, Refusal> {
        let (clock, mut ttls) = (Clock::read(rows)?, Vec::with_capacity(self.ids.len()));
        let is_held_by_root = rows.context.are_users_locked_out;
        for &id in &self.ids {
            let lease = Lease::find_open(rows.before, id)?;
            if let Some(lease) = lease.filter(|lease| lease.renewed_at < clock.now) {
                Lease { renewed_at: clock.now, is_held_by_root, ..lease }.write(rows, id);
            }
            ttls.push(lease.map_or(0, |lease| lease.ttl));
        }
        Ok(Renewed { ttls })
    }
}

impl Kind for LeaseTimeToLiveRequest {
    const SINCE: ClusterVersion = ClusterVersion(10);
    const ACCESS: Access = Access::Read;
    type Reply = LeaseTimeToLiveResponse;

    fn right(&self) -> Right<'_> {
        if self.keys { Right::KeysOfLeases(Use::Read) } else { Right::User }
    }

    fn needs(&self) -> Vec<(Table, Span<'_>)> {
        vec![clock::ROW]
    }

    fn leases(&self) -> Vec<Named> {
        vec![if self.keys { Named::with_keys(self.id) } else { Named::alone(self.id) }]
    }

    /// Any node answers this, from the stored clock.
    fn evaluate(&self, rows: &mut Rows<'_, impl Keys>) -> Result<Self::Reply, Refusal> {
        let mut reply = LeaseTimeToLiveResponse { id: self.id, ttl: -1, ..Default::default() };
        let Some(lease) = Lease::find(rows.before, self.id)? else { return Ok(reply) };
        let clock = Clock::at_latest(rows)?;
        let left = lease.ends_at(&clock).saturating_sub(clock.now) / 1000;
        reply.ttl = if lease.is_closed { 0 } else { left.cast_signed().min(lease.ttl - 1) };
        reply.granted_ttl = lease.ttl;
        if self.keys {
            let mut budget = ByteBudget::new(RESPONSE_BYTES_MAX);
            // An attachment alone proves nothing, since version 0.1 may have missed its key's row.
            let of_lease = OfLease { keys: rows.before, lease: self.id };
            of_lease.scan(Table::Keys, Span::From(b""), &mut |row| {
                if row.hidden_at(of_lease.range_tombstones()).is_some() {
                    return Ok(());
                }
                let key = Bytes::copy_from_slice(row.key);
                budget.take(size_of::<Bytes>() + bytes_field::encoded_len(1, &key))?;
                reply.keys.push(key);
                Ok(())
            })?;
        }
        Ok(reply)
    }
}

/// Is refused unless a lease could take a key. Its time to live does not tell: that is 0 both just before and after its closing.
#[derive(Clone, PartialEq, Message)]
pub struct CheckOpen {
    /// The lease.
    #[prost(sfixed64, tag = "1")]
    pub id: i64,
}

impl Kind for CheckOpen {
    const SINCE: ClusterVersion = ClusterVersion::SECOND;
    const ACCESS: Access = Access::Read;
    type Reply = ();

    fn right(&self) -> Right<'_> {
        Right::User
    }

    fn needs(&self) -> Vec<(Table, Span<'_>)> {
        Vec::new()
    }

    fn leases(&self) -> Vec<Named> {
        vec![Named::alone(self.id)]
    }

    fn evaluate(&self, rows: &mut Rows<'_, impl Keys>) -> Result<(), Refusal> {
        check_open(rows.before, self.id)
    }
}

impl Kind for LeaseLeasesRequest {
    const SINCE: ClusterVersion = ClusterVersion(10);
    const ACCESS: Access = Access::Read;
    type Reply = LeaseLeasesResponse;

    fn right(&self) -> Right<'_> {
        Right::User
    }

    fn needs(&self) -> Vec<(Table, Span<'_>)> {
        vec![(Table::Leases, Span::From(&[]))]
    }

    fn evaluate(&self, rows: &mut Rows<'_, impl Keys>) -> Result<Self::Reply, Refusal> {
        let (mut leases, mut budget) = (Vec::new(), ByteBudget::new(RESPONSE_BYTES_MAX));
        rows.before.scan(Table::Leases, Span::From(&[]), &mut |mut row| {
            let id = row.key.try_get_i64().map_err(|_| Refusal::StateUnreadable)?;
            leases.push(LeaseStatus { id });
            budget.take(message_field::encoded_len(1, &LeaseStatus { id }))
        })?;
        Ok(LeaseLeasesResponse { header: None, leases })
    }
}
