//! etcd's `Maintenance` service.

use std::future::ready;
use std::sync::Arc;

use tidemark_core::status::{Role, Status};
use tidemark_core::{Failure, Operation};
use tidemark_etcd::pb::alarm_request::AlarmAction;
use tidemark_etcd::{method, pb};
use tidemark_replica::DiskId;

use crate::api::handler::Handler;
use crate::api::hash;
use crate::api::own::Empty;
use crate::api::requester::Requester;
use crate::api::service::{Service, header};

/// Clients choose what to send by the server's version, so we give that of the API that we follow.
///
/// From this one on, Kubernetes relies on requested reports of progress, which must never overtake an event or
/// precede a watcher's start. It then serves consistent lists from its caches.
pub(in crate::api) const API_VERSION: &str = "3.5.13";

pub(in crate::api) fn method(path: &str) -> Option<Handler> {
    Some(match path {
        method::STATUS => {
            Handler::unary(|service, Empty {}| ready(Ok(status(&service)))).for_anyone()
        }
        method::ALARM => {
            Handler::unary(|service, request| ready(alarm(&service, request))).for_anyone()
        }
        // Space is reclaimed all the time, so there is nothing to do.
        method::DEFRAGMENT => Handler::unary(|service, pb::DefragmentRequest {}| {
            ready(Ok(pb::DefragmentResponse { header: Some(service.header()) }))
        }),
        method::HASH_KV => Handler::new(hash::serve),
        method::MOVE_LEADER => Handler::unary_for(move_leader).changing_cluster(),
        _ => return None,
    })
}

fn status(service: &Service) -> pb::StatusResponse {
    let status = service.backend.status.latest();
    // These are etcd's words, which scripts look for.
    let alarms = alarmed(&status).map(|id| format!("memberID:{id} alarm:NOSPACE "));
    let errors = status.waiting.iter().cloned().chain(alarms).collect();
    pb::StatusResponse {
        header: Some(header(&status)),
        version: API_VERSION.to_owned(),
        db_size: (status.state_bytes + status.state_unwritten_bytes).cast_signed(),
        db_size_in_use: (status.state_bytes + status.state_unwritten_bytes).cast_signed(),
        leader: status.leader.unwrap_or(0),
        raft_index: status.committed_index,
        raft_term: status.term,
        raft_applied_index: status.applied_index,
        is_learner: matches!(status.role, Role::Learner | Role::Joining),
        errors,
    }
}

/// Lists the members whose disks are nearly full. An alarm ends by itself once there is room,
/// and not before, so a request to disarm succeeds and disarms nothing.
fn alarm(service: &Service, request: pb::AlarmRequest) -> Result<pb::AlarmResponse, Failure> {
    let status = service.backend.status.latest();
    let alarm = |member_id| pb::AlarmMember { member_id, alarm: pb::AlarmType::Nospace.into() };
    let alarms = match request.action() {
        AlarmAction::Get if request.alarm() != pb::AlarmType::Corrupt => {
            alarmed(&status).map(alarm).collect()
        }
        AlarmAction::Get | AlarmAction::Deactivate => Vec::new(),
        AlarmAction::Activate => {
            return Err(Failure::NotServed("alarms cannot be raised".to_owned()));
        }
    };
    Ok(pb::AlarmResponse { header: Some(header(&status)), alarms })
}

async fn move_leader(
    service: Arc<Service>,
    who: Requester,
    request: pb::MoveLeaderRequest,
) -> Result<pb::MoveLeaderResponse, Failure> {
    service.backend.admin(&who, Operation::MoveLeader(DiskId(request.target_id))).await?;
    Ok(pb::MoveLeaderResponse { header: Some(service.header()) })
}

/// The ids of the members that have raised the `NOSPACE` alarm.
fn alarmed(status: &Status) -> impl Iterator<Item = u64> {
    status.members.iter().filter(|member| member.nospace_alarm).map(|member| member.id)
}
