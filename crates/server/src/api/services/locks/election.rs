//! The methods of the `Election` service. An election is a lock whose holder publishes a value.

use bytes::Bytes;
use prost::Message;
use tidemark_core::locks::{self, Session as _};
use tidemark_core::{Failure, LockError};
use tidemark_etcd::election::{
    CampaignRequest, CampaignResponse, LeaderRequest, LeaderResponse, ProclaimRequest,
    ProclaimResponse, ResignRequest, ResignResponse,
};
use tidemark_etcd::pb::{RangeRequest, WatchCreateRequest};
use tidemark_kv::Refusal;

use super::session::Session;
use crate::api::budget::Pool;

pub(super) async fn campaign(
    session: &mut Session,
    request: CampaignRequest,
) -> Result<CampaignResponse, Failure> {
    let CampaignRequest { name, lease, value } = request;
    let lease = session.begin_contending(lease).await?;
    match locks::acquire(session, name, lease, Some(value)).await {
        Ok((place, header)) => Ok(CampaignResponse { header, leader: Some(place) }),
        Err(Failure::Lock(LockError::SessionExpired)) => Err(LockError::NotLeader.into()),
        Err(why) => Err(why),
    }
}

pub(super) async fn proclaim(
    session: &mut Session,
    request: ProclaimRequest,
) -> Result<ProclaimResponse, Failure> {
    let place = request.leader.ok_or(LockError::MissingLeaderKey)?;
    Ok(ProclaimResponse { header: locks::proclaim(session, &place, request.value).await? })
}

pub(super) async fn resign(
    session: &mut Session,
    request: ResignRequest,
) -> Result<ResignResponse, Failure> {
    let place = request.leader.ok_or(LockError::MissingLeaderKey)?;
    Ok(ResignResponse { header: locks::resign(session, &place).await? })
}

pub(super) async fn leader(
    session: &mut Session,
    request: LeaderRequest,
) -> Result<LeaderResponse, Failure> {
    let reply = locks::leader_at(session, &request.name, None).await?;
    session.try_reserve(Pool::Calls, reply.encoded_len())?;
    if reply.kv.is_some() { Ok(reply) } else { Err(LockError::NoLeader.into()) }
}

/// Sends the leader's row now and after each change, until the call fails. Changes that have been compacted are skipped.
pub(super) async fn observe(session: &mut Session, request: LeaderRequest) -> Result<(), Failure> {
    session.end_at_stop();
    let (mut changed_at, mut sent, mut lacking_bytes) = (None, None, 0);
    loop {
        session.await_room(std::mem::take(&mut lacking_bytes)).await?;
        let reply = match locks::leader_at(session, &request.name, changed_at).await {
            Err(Failure::Refused(Refusal::PastRevision | Refusal::BelowFloor)) => {
                changed_at = None;
                continue;
            }
            outcome => outcome?,
        };
        let RangeRequest { mut key, mut range_end, .. } = locks::oldest(&request.name);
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
        changed_at = session.first_event(vec![change]).await?;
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
