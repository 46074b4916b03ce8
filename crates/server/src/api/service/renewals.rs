//! Gathers the renewals of all of a node's streams, so that hundreds share one entry.
//!
//! The core never refuses a renewal for overload, and lets it pass the other writes. So the bounds on
//! their number and rate are here.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{BoxFuture, join_all};
use tidemark_core::Failure;
use tidemark_kv::auth::Principal;
use tidemark_kv::lease::{RENEWALS_MAX, Renew, Renewed};
use tidemark_kv::{Command, Refusal};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc, oneshot};

use crate::api::backend::Backend;
use crate::api::call::requester::Requester;
use crate::api::call::shutting_down;

const BATCHES_OPEN_MAX: usize = 16;
/// A node sends one batch in this time at most, which makes 64,000 renewals a second.
const BATCH_INTERVAL: Duration = Duration::from_millis(4);

/// A stream is not read while it has this many renewals open.
const STREAM_OPEN_MAX: usize = 1024;
/// That is lowered to this while more are open than the batches hold, so that streams which flood the node
/// delay the others' renewals only briefly.
const CROWDED_STREAM_OPEN_MAX: usize = 8;

/// A lease's TTL, which is 0 if it has ended, and the revision of that answer.
type Outcome = Result<(i64, i64), Failure>;
type Renewal = (i64, Principal, oneshot::Sender<Outcome>);

pub(in crate::api) struct Renewals {
    queue: mpsc::UnboundedSender<Renewal>,
    /// Each open renewal holds a clone.
    open: Arc<()>,
}

impl Renewals {
    pub fn start(backend: Arc<Backend>, runtime: &Handle) -> Self {
        let (queue, waiting) = mpsc::unbounded_channel();
        runtime.spawn(send_batches(backend, waiting));
        Self { queue, open: Arc::default() }
    }

    /// How many renewals one stream may have open now.
    pub fn stream_share(&self) -> usize {
        let is_crowded = Arc::strong_count(&self.open) > BATCHES_OPEN_MAX * RENEWALS_MAX;
        if is_crowded { CROWDED_STREAM_OPEN_MAX } else { STREAM_OPEN_MAX }
    }

    /// Queues a renewal at once. The caller accounts for its memory.
    pub fn renew(&self, id: i64, principal: &Principal) -> impl Future<Output = Outcome> + use<> {
        let (answer, answered) = oneshot::channel();
        drop(self.queue.send((id, principal.clone(), answer)));
        let open = Arc::clone(&self.open);
        async move {
            let answer = answered.await;
            drop(open);
            answer.unwrap_or_else(|_| Err(shutting_down()))
        }
    }
}

async fn send_batches(backend: Arc<Backend>, mut waiting: mpsc::UnboundedReceiver<Renewal>) {
    let places = Arc::new(Semaphore::new(BATCHES_OPEN_MAX));
    let mut next = tokio::time::Instant::now();
    while let Ok(place) = Arc::clone(&places).acquire_owned().await {
        let (backend, mut batch) = (Arc::clone(&backend), Vec::new());
        if waiting.recv_many(&mut batch, RENEWALS_MAX).await == 0 {
            return;
        }
        // Only full batches make up for lost time, so that a short pause does not lower the rate.
        let credit = if batch.len() == RENEWALS_MAX { BATCHES_OPEN_MAX as u32 } else { 0 };
        next = next.max(tokio::time::Instant::now() - credit * BATCH_INTERVAL) + BATCH_INTERVAL;
        tokio::spawn(async move {
            send(&backend, batch).await;
            drop(place);
        });
        tokio::time::sleep_until(next).await;
    }
}

/// One request has one principal. While users are off, the renewals of all can go as anonymous ones.
async fn send(backend: &Backend, batch: Vec<Renewal>) {
    if backend.store.policy().is_on() {
        send_by_principal(backend, batch).await;
    } else {
        send_as(backend, Principal::anonymous(), batch).await;
    }
}

async fn send_by_principal(backend: &Backend, batch: Vec<Renewal>) {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for renewal in batch {
        groups.entry(renewal.1.clone()).or_default().push(renewal);
    }
    join_all(groups.into_iter().map(|(principal, group)| send_as(backend, principal, group))).await;
}

/// A request that is denied, or names a lease in doubt, is split, so that a renewal fails only for its own lease and principal.
fn send_as(backend: &Backend, principal: Principal, mut batch: Vec<Renewal>) -> BoxFuture<'_, ()> {
    Box::pin(async move {
        let (ids, requester) = (
            batch.iter().map(|it| it.0).collect(),
            Requester::new(principal, Backend::itself().connection(), None),
        );
        match backend.command(&requester, Command::Renew(Renew { ids })).await {
            Ok((Renewed { ttls }, revision)) => {
                batch
                    .into_iter()
                    .zip(ttls)
                    .for_each(|(it, ttl)| drop(it.2.send(Ok((ttl, revision)))));
            }
            Err(Failure::Refused(Refusal::UserEmpty))
                if batch.iter().any(|it| it.1 != *requester.principal()) =>
            {
                send_by_principal(backend, batch).await;
            }
            Err(Failure::Refused(Refusal::PermissionDenied | Refusal::LeaseInDoubt))
                if batch.iter().any(|it| it.0 != batch[0].0) =>
            {
                let halves = [batch.split_off(batch.len() / 2), batch];
                join_all(halves.map(|half| send_as(backend, requester.principal().clone(), half)))
                    .await;
            }
            Err(why) => batch.into_iter().for_each(|it| drop(it.2.send(Err(why.clone())))),
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hundred_greedy_streams_queue_a_tenth_of_a_second_of_renewals() {
        let renewals = Renewals { queue: mpsc::unbounded_channel().0, open: Arc::default() };
        let greedy = |_| {
            (0..)
                .take_while(|open| *open < renewals.stream_share())
                .map(|_| renewals.renew(1, &Principal::anonymous()))
        };
        let open: Vec<_> = (0..100).flat_map(greedy).collect();
        assert!((4096..6400).contains(&open.len()));
        drop(open);
        assert_eq!(renewals.stream_share(), STREAM_OPEN_MAX);
    }
}
