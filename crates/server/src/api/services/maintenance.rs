//! etcd's `Maintenance` service.

use std::future::ready;
use std::sync::Arc;

use tidemark_core::status::{Role, Status};
use tidemark_core::{Failure, Operation};
use tidemark_etcd::pb::alarm_request::AlarmAction;
use tidemark_etcd::{method, pb};
use tidemark_replica::DiskId;

use crate::api::call::requester::Requester;
use crate::api::own::Empty;
use crate::api::service::Service;
use crate::api::services::handler::Handler;
use crate::api::services::{hash, snapshot};

/// Clients choose what to send by the server's version, so we give that of the API that we follow.
///
/// kubeadm refuses an earlier one. From 3.5.13 on, Kubernetes relies on requested reports of progress, which must never overtake an event or
/// precede a watcher's start. It then serves consistent lists from its caches.
pub(in crate::api) const API_VERSION: &str = "3.5.24";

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
        method::SNAPSHOT => Handler::new(snapshot::serve).for_backups(),
        method::MOVE_LEADER => Handler::unary_for(move_leader).changing_cluster(),
        _ => return None,
    })
}

fn status(service: &Service) -> pb::StatusResponse {
    let status = service.backend.status.latest();
    // These are etcd's words, which scripts look for.
    let alarms = alarms(&status)
        .map(|it| format!("memberID:{} alarm:{} ", it.member_id, it.alarm().as_str_name()));
    let errors = status.waiting.iter().cloned().chain(alarms).collect();
    pb::StatusResponse {
        header: Some(service.backend.status.present_header(&status)),
        version: API_VERSION.to_owned(),
        db_size: (status.state_bytes + status.state_unwritten_bytes).cast_signed(),
        db_size_in_use: (status.state_bytes + status.state_unwritten_bytes).cast_signed(),
        leader: status.leader_of_term().unwrap_or(0),
        raft_index: status.committed_index,
        raft_term: status.term,
        raft_applied_index: status.applied_index,
        is_learner: matches!(status.role, Role::Learner | Role::Joining | Role::Standby),
        errors,
    }
}

/// The members whose disks are nearly full, and this one if its rows differ from another's.
fn alarms(status: &tidemark_core::status::Status) -> impl Iterator<Item = pb::AlarmMember> {
    let full = alarmed(status).map(|id| (id, pb::AlarmType::Nospace));
    let corrupt = (status.differing_rows > 0).then_some((status.member_id, pb::AlarmType::Corrupt));
    full.chain(corrupt).map(|(member_id, alarm)| pb::AlarmMember { member_id, alarm: alarm.into() })
}

/// Lists the alarms. An alarm ends when its cause does,
/// and not before, so a request to disarm succeeds and disarms nothing.
fn alarm(service: &Service, request: pb::AlarmRequest) -> Result<pb::AlarmResponse, Failure> {
    let status = service.backend.status.latest();
    let is_wanted =
        |it: &pb::AlarmMember| [pb::AlarmType::None, it.alarm()].contains(&request.alarm());
    let alarms = match request.action() {
        AlarmAction::Get => alarms(&status).filter(is_wanted).collect(),
        AlarmAction::Deactivate => Vec::new(),
        AlarmAction::Activate => {
            return Err(Failure::NotServed("alarms cannot be raised".to_owned()));
        }
    };
    Ok(pb::AlarmResponse { header: Some(service.backend.status.present_header(&status)), alarms })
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
