//! What a node must read before it can create a watcher.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use tidemark_core::Failure;
use tidemark_etcd::pb;
use tokio::time::{Instant, timeout};

use crate::api::service::Service;

/// How long a watch waits to learn the compacted revision.
const COMPACTED_WAIT_MAX: Duration = Duration::from_secs(1);
/// For how long its stream then does not ask again.
const PAUSE: Duration = Duration::from_secs(5);

/// Bounds one stream's waits for the compacted revision. A client resumes its watches one after another, so
/// on a slow node a thousand of them would otherwise wait for a thousand seconds.
#[derive(Clone, Default)]
pub(super) struct Patience {
    last_timeout: Arc<Mutex<Option<Instant>>>,
}

impl Patience {
    async fn wait_for<T>(&self, read: impl Future<Output = T>) -> Option<T> {
        if self.last_timeout.lock().is_some_and(|at| at.elapsed() < PAUSE) {
            return None;
        }
        let answer = timeout(COMPACTED_WAIT_MAX, read).await.ok();
        *self.last_timeout.lock() = answer.is_none().then(Instant::now);
        answer
    }
}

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
    pub fn new(request: pb::WatchCreateRequest, service: Arc<Service>, patience: Patience) -> Self {
        let starts_now = request.start_revision == 0;
        let start = async move {
            if starts_now {
                present_revision(&service).await.map(Start::Now)
            } else {
                let compacted = compacted_revision(&service, &patience).await;
                let applied = || tidemark_kv::revision(service.backend.store.compacted());
                Ok(Start::Named { compacted: compacted.unwrap_or_else(applied) })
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

/// A node that cannot tell goes by what its store has applied. The log's events are right either way. So watches
/// resume during an overload or an election, and on a node that has restarted and has no leader yet.
async fn compacted_revision(service: &Service, patience: &Patience) -> Option<i64> {
    let status = &service.backend.status;
    if !status.has_replayed() && !status.has_leader() {
        return None;
    }
    patience.wait_for(service.compacted_revision()).await?.ok()
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn many_watches_on_a_slow_node_wait_once_and_later_ones_ask_again() {
        let (patience, began) = (Patience::default(), Instant::now());
        for _ in 0..1000 {
            assert_eq!(patience.wait_for(pending::<i64>()).await, None);
        }
        assert_eq!(began.elapsed(), COMPACTED_WAIT_MAX);
        tokio::time::advance(PAUSE).await;
        assert_eq!(patience.wait_for(ready(7)).await, Some(7));
    }
}
