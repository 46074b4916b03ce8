//! What a node must read before it can create a watcher.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use tidemark_core::Failure;
use tidemark_etcd::pb;
use tokio::time::timeout;

use crate::api::service::Service;

/// How long a watch waits to learn the compacted revision.
const COMPACTED_WAIT_MAX: Duration = Duration::from_secs(1);

/// Where a watcher starts.
#[derive(Clone, Copy)]
pub(super) enum Start {
    /// After this revision, which is the present one.
    Now(u64),
    /// At the revision that it names, unless that is before this one.
    Named { compacted: i64 },
}

/// A request for a watcher that waits for its read.
pub(super) struct Starting {
    pub request: pb::WatchCreateRequest,
    pub start: BoxFuture<'static, Result<Start, Failure>>,
}

impl Starting {
    pub fn new(request: pb::WatchCreateRequest, service: Arc<Service>) -> Self {
        let starts_now = request.start_revision == 0;
        let start = async move {
            if starts_now {
                present_revision(&service).await.map(Start::Now)
            } else {
                Ok(Start::Named { compacted: compacted_revision(&service).await.unwrap_or(0) })
            }
        };
        Self { request, start: Box::pin(start) }
    }
}

/// A watch that starts "now" shows no earlier write, so it waits for a majority to say when that is.
///
/// A follower is cut off while a slot is freed and sold again. If a watch began at what that node has
/// applied, it would show the slot being freed, as if that had happened after the watch began.
async fn present_revision(service: &Service) -> Result<u64, Failure> {
    // Whatever the reason, the client should try again, and stock clients do on `UNAVAILABLE`.
    service.latest_revision().await.map_err(|why| match why {
        Failure::Unavailable(_) => why,
        _ => Failure::Unavailable("this node cannot find the present revision".to_owned()),
    })
}

/// A node that cannot tell serves the watch from its log, whose events are right either way. So watches
/// resume during an overload or an election, and on a node that has restarted and has no leader yet.
async fn compacted_revision(service: &Service) -> Option<i64> {
    let status = &service.backend.status;
    if !status.has_replayed() && !status.has_leader() {
        return None;
    }
    timeout(COMPACTED_WAIT_MAX, service.compacted_revision()).await.ok()?.ok()
}
