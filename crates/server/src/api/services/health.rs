//! gRPC's standard health service, `grpc.health.v1.Health`. It says what `/readyz` says.
//!
//! As in etcd, the only service name that it knows is the empty one, which stands for the whole server.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use tidemark_core::Failure;
use tidemark_etcd::method;

use crate::api::call::decode;
use crate::api::call::{Call, Replies, shutting_down};
use crate::api::service::Service;
use crate::api::services::handler::Handler;

/// How often a `Watch` looks for a change.
const WATCH_INTERVAL: Duration = Duration::from_millis(100);

#[derive(prost::Message)]
struct CheckRequest {
    #[prost(string, tag = "1")]
    service: String,
}

#[derive(prost::Message)]
struct CheckResponse {
    #[prost(enumeration = "ServingStatus", tag = "1")]
    status: i32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
enum ServingStatus {
    Unknown = 0,
    Serving = 1,
    NotServing = 2,
    ServiceUnknown = 3,
}

pub(in crate::api) fn method(path: &str) -> Option<Handler> {
    Some(match path {
        method::HEALTH_CHECK => {
            Handler::unary(|service, request| ready(check(&service, &request))).for_anyone()
        }
        method::HEALTH_WATCH => Handler::new(watch).for_anyone(),
        _ => return None,
    })
}

fn status(service: &Service, request: &CheckRequest) -> ServingStatus {
    if !request.service.is_empty() {
        ServingStatus::ServiceUnknown
    } else if service.readiness().is_ok() {
        ServingStatus::Serving
    } else {
        ServingStatus::NotServing
    }
}

fn check(service: &Service, request: &CheckRequest) -> Result<CheckResponse, Failure> {
    match status(service, request) {
        ServingStatus::ServiceUnknown => Err(Failure::NoSuchService),
        status => Ok(CheckResponse { status: status.into() }),
    }
}

async fn watch(service: Arc<Service>, mut call: Call) {
    let request = match call.request().await.and_then(decode::small) {
        Ok(request) => request,
        Err(why) => return call.fail(&why, &service.metrics),
    };
    let Some((_, mut replies)) = call.into_stream() else { return };
    let outcome = report_changes(&service, &request, &mut replies).await;
    replies.end(&outcome);
}

/// Sends the status at once and after each change, until the client leaves or the node stops.
async fn report_changes(
    service: &Service,
    request: &CheckRequest,
    replies: &mut Replies,
) -> Result<(), Failure> {
    replies.charge.settle(0)?;
    let mut stopping = service.stopping.subscribe();
    let mut sent = ServingStatus::Unknown;
    loop {
        let is_stopping = *stopping.borrow_and_update();
        let status = status(service, request);
        if status != sent {
            replies.send(&CheckResponse { status: status.into() })?;
            sent = status;
        }
        if is_stopping {
            return Err(shutting_down());
        }
        tokio::select! {
            () = tokio::time::sleep(WATCH_INTERVAL) => {}
            _ = stopping.changed() => {}
            () = replies.abandoned() => return Ok(()),
        }
    }
}
