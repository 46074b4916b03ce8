//! etcd's `Cluster` service, which lists and changes the members.

use std::sync::Arc;

use tidemark_core::status::{MemberStatus, Role};
use tidemark_core::{CALL_TICKS_MAX, Failure, MemberError, Operation};
use tidemark_etcd::{method, pb};
use tidemark_formats::ClusterVersion;
use tidemark_replica::{Change, DiskId};

use crate::api::call::requester::Requester;
use crate::api::service::Service;
use crate::api::services::handler::Handler;
use crate::api::services::standbys::{change_standbys, withdraw_member};
use crate::config::Address;

pub(in crate::api) fn method(path: &str) -> Option<Handler> {
    Some(match path {
        method::MEMBER_LIST => Handler::unary(member_list).for_anyone(),
        method::MEMBER_ADD => Handler::unary_for(member_add).changing_cluster(),
        method::MEMBER_PROMOTE => Handler::unary_for(member_promote).changing_cluster(),
        method::MEMBER_REMOVE => Handler::unary_for(member_remove).changing_cluster(),
        method::MEMBER_UPDATE => Handler::unary_for(member_update).changing_cluster(),
        _ => return None,
    })
}

async fn member_list(
    service: Arc<Service>,
    request: pb::MemberListRequest,
) -> Result<pb::MemberListResponse, Failure> {
    if request.linearizable || !service.backend.status.has_replayed() {
        let revision = service.backend.latest_revision().await?;
        // A new disk may take hours to get that far, and stock clients ask another member.
        if service.backend.status.latest().role == Role::Joining {
            return Err(Failure::Unavailable("this node has not caught up yet".to_owned()));
        }
        await_status_at(&service, revision).await?;
    }
    let members = describe_all(&service, &MemberStatus::list(&service.backend.status.membership()));
    if members.is_empty() {
        return Err(Failure::Unavailable("this node has not joined a cluster yet".to_owned()));
    }
    Ok(pb::MemberListResponse { header: Some(service.header()), members })
}

/// Waits until the published status covers `revision`. The status is published once a tick, and
/// the leader may have served the read that returned that revision.
async fn await_status_at(service: &Service, revision: u64) -> Result<(), Failure> {
    for _ in 0..CALL_TICKS_MAX {
        if service.backend.status.latest().applied_index >= revision {
            return Ok(());
        }
        tokio::time::sleep(service.tick).await;
    }
    Err(Failure::Unavailable("this node has not caught up yet".to_owned()))
}

async fn member_add(
    service: Arc<Service>,
    who: Requester,
    request: pb::MemberAddRequest,
) -> Result<pb::MemberAddResponse, Failure> {
    let address = peer_address_in(&request.peer_urls, &service)?;
    let add = Change::Add { peer_address: address.clone(), learner: request.is_learner };
    let members = service.backend.admin(&who, Operation::Change(add)).await?;
    let added = members.iter().find(|member| member.peer_address == address).ok_or_else(|| {
        Failure::OutcomeUnknown("the new member is not in this node's list".to_owned())
    })?;
    Ok(pb::MemberAddResponse {
        header: Some(service.header()),
        member: Some(describe(&service, added)),
        members: describe_all(&service, &members),
    })
}

fn peer_address_in(urls: &[String], service: &Service) -> Result<String, Failure> {
    if urls.len() > 1 {
        return Err(Failure::Invalid("give exactly one peer URL".to_owned()));
    }
    let peer_address = urls.first().and_then(|url| url.parse::<Address>().ok());
    let peer_address = peer_address.ok_or(MemberError::BadUrls)?;
    if peer_address.is_unspecified() || peer_address.port == 0 {
        return Err(Failure::Invalid(format!("nobody can dial {peer_address}")));
    }
    if urls[0].starts_with("https://") && service.peer_scheme != "https" {
        let why = "the members do not use TLS: give an http:// URL, or set --peer-cert-file";
        return Err(Failure::Invalid(why.to_owned()));
    }
    Ok(peer_address.to_string())
}

async fn member_update(
    service: Arc<Service>,
    who: Requester,
    request: pb::MemberUpdateRequest,
) -> Result<pb::MemberUpdateResponse, Failure> {
    let peer_address = peer_address_in(&request.peer_urls, &service)?;
    // A leader of an earlier release could not decode the change.
    let membership = service.backend.status.membership();
    if membership.cluster.is_none() {
        return Err(Failure::Unavailable("this node has yet to find its cluster".to_owned()));
    }
    if membership.version < ClusterVersion::THIRD {
        return Err(Failure::Rejected(
            "MemberUpdate needs `tidemark upgrade finish` first".to_owned(),
        ));
    }
    let change = Operation::Change(Change::Move { id: DiskId(request.id), peer_address });
    let members = describe_all(&service, &service.backend.admin(&who, change).await?);
    Ok(pb::MemberUpdateResponse { header: Some(service.header()), members })
}

async fn member_promote(
    service: Arc<Service>,
    who: Requester,
    request: pb::MemberPromoteRequest,
) -> Result<pb::MemberPromoteResponse, Failure> {
    let promote = Operation::Change(Change::Promote(DiskId(request.id)));
    let members = describe_all(&service, &service.backend.admin(&who, promote).await?);
    Ok(pb::MemberPromoteResponse { header: Some(service.header()), members })
}

async fn member_remove(
    service: Arc<Service>,
    who: Requester,
    request: pb::MemberRemoveRequest,
) -> Result<pb::MemberRemoveResponse, Failure> {
    let (backend, id) = (&*service.backend, DiskId(request.id));
    let readmission = withdraw_member(backend, &who, id).await?;
    let removed = backend.admin(&who, Operation::Change(Change::Remove(id))).await;
    let stays = matches!(
        removed,
        Err(Failure::Member(MemberError::Unhealthy | MemberError::NotEnoughStarted)
            | Failure::Rejected(_))
    );
    if let Some(change) = readmission.filter(|_| stays) {
        drop(change_standbys(backend, &who, change).await);
    }
    let members = describe_all(&service, &removed?);
    Ok(pb::MemberRemoveResponse { header: Some(service.header()), members })
}

fn describe_all(service: &Service, members: &[MemberStatus]) -> Vec<pb::Member> {
    members.iter().map(|member| describe(service, member)).collect()
}

fn describe(service: &Service, member: &MemberStatus) -> pb::Member {
    let urls = |scheme, address: &str| {
        (!address.is_empty()).then(|| format!("{scheme}://{address}")).into_iter().collect()
    };
    pb::Member {
        id: member.id,
        name: member.name.clone(),
        peer_urls: urls(service.peer_scheme, &member.peer_address),
        client_urls: urls(service.client_scheme, &member.client_address),
        is_learner: member.learner,
    }
}
