//! The methods of the `Election` service. An election is a lock whose holder publishes a value.

use bytes::Bytes;
use prost::Message;
use tidemark_core::{Failure, LockError};
use tidemark_etcd::election::{
    CampaignRequest, CampaignResponse, LeaderRequest, LeaderResponse, ProclaimRequest,
    ProclaimResponse, ResignRequest, ResignResponse,
};
use tidemark_etcd::pb::{RangeRequest, ResponseHeader, TxnRequest, WatchCreateRequest};
use tidemark_kv::Refusal;

use super::queue::{self, if_then, is_queued, is_written_at};
use super::session::Session;
use crate::api::budget::Pool;

pub(super) async fn campaign(
    session: &mut Session,
    request: CampaignRequest,
) -> Result<CampaignResponse, Failure> {
    let CampaignRequest { name, lease, value } = request;
    match queue::acquire(session, name, lease, Some(value)).await {
        Ok((place, header)) => Ok(CampaignResponse { header, leader: Some(place) }),
        Err(Failure::Lock(LockError::SessionExpired)) => Err(LockError::NotLeader.into()),
        Err(why) => Err(why),
    }
}

/// Like a `Campaign`, it writes only over a row that it saw before its client [proved](Session::prove_wanted) to be still
/// there. Over JSON nothing can prove that, so it may land late, as any put may.
pub(super) async fn proclaim(
    session: &mut Session,
    request: ProclaimRequest,
) -> Result<ProclaimResponse, Failure> {
    let place = request.leader.ok_or(LockError::MissingLeaderKey)?;
    let put = vec![queue::put(&place, request.value)];
    if session.can_ping() {
        let look = if_then(is_queued(&place), vec![queue::get(&place)]);
        while let Some(own) = queue::row(&session.txn(look.clone()).await?, 0) {
            session.prove_wanted().await?;
            let is_unchanged = is_written_at(&place, own.mod_revision);
            let reply = session.txn(if_then(is_unchanged, put.clone())).await?;
            if reply.succeeded {
                return Ok(ProclaimResponse { header: reply.header });
            }
        }
        return Err(LockError::NotLeader.into());
    }
    let reply = session.txn(if_then(is_queued(&place), put)).await?;
    if reply.succeeded {
        Ok(ProclaimResponse { header: reply.header })
    } else {
        Err(LockError::NotLeader.into())
    }
}

pub(super) async fn resign(
    session: &mut Session,
    request: ResignRequest,
) -> Result<ResignResponse, Failure> {
    let place = request.leader.ok_or(LockError::MissingLeaderKey)?;
    let reply = session.txn(if_then(is_queued(&place), vec![queue::delete(place.key)])).await?;
    Ok(ResignResponse { header: reply.header })
}

pub(super) async fn leader(
    session: &mut Session,
    request: LeaderRequest,
) -> Result<LeaderResponse, Failure> {
    let reply = leader_at(session, &request.name, None).await?;
    session.try_reserve(Pool::Calls, reply.encoded_len())?;
    if reply.kv.is_some() { Ok(reply) } else { Err(LockError::NoLeader.into()) }
}

/// Sends the leader's row now and after each change, until the call fails. Changes that have been compacted are skipped.
pub(super) async fn observe(session: &mut Session, request: LeaderRequest) -> Result<(), Failure> {
    let (mut changed_at, mut sent, mut lacking_bytes) = (None, None, 0);
    loop {
        session.await_room(std::mem::take(&mut lacking_bytes)).await?;
        let reply = match leader_at(session, &request.name, changed_at).await {
            Err(Failure::Refused(Refusal::PastRevision | Refusal::BelowFloor)) => {
                changed_at = None;
                continue;
            }
            outcome => outcome?,
        };
        let RangeRequest { mut key, mut range_end, .. } = queue::oldest(&request.name);
        if let Some(row) = &reply.kv {
            key = Bytes::copy_from_slice(&row.key);
            range_end = Bytes::new();
            if sent != Some(row.mod_revision) {
                if session.try_reserve(Pool::Batches, reply.encoded_len()).is_err() {
                    // The row is dropped, and read again once there is room for it.
                    lacking_bytes = reply.encoded_len();
                    continue;
                }
                sent = Some(row.mod_revision);
                session.send(&reply).await?;
            }
        }
        let start_revision = reply.header.unwrap_or_default().revision + 1;
        // The value may be large, and nothing is charged for it during the wait.
        drop(reply);
        let change = WatchCreateRequest { key, range_end, start_revision, ..Default::default() };
        changed_at = session.first_event(&[change]).await?;
    }
}

/// Like [`observe`], for a client that wants to be told when this node has lost the cluster's leader.
pub(super) async fn observe_with_leader(
    session: &mut Session,
    request: LeaderRequest,
) -> Result<(), Failure> {
    tokio::select! {
        why = session.until_leaderless() => Err(why),
        outcome = observe(session, request) => outcome,
    }
}

/// The leader at a revision, or else now. The header names the revision that is shown.
async fn leader_at(
    session: &mut Session,
    name: &[u8],
    revision: Option<i64>,
) -> Result<LeaderResponse, Failure> {
    let read =
        queue::range(RangeRequest { revision: revision.unwrap_or(0), ..queue::oldest(name) });
    let reply = session.txn(TxnRequest { success: vec![read], ..Default::default() }).await?;
    let header =
        reply.header.map(|it| ResponseHeader { revision: revision.unwrap_or(it.revision), ..it });
    Ok(LeaderResponse { header, kv: queue::row(&reply, 0).cloned() })
}
