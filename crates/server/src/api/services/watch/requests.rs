//! Takes a stream's requests in order, and as many at once as have arrived, so that they share one read.

use std::future::pending;
use std::sync::Arc;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tidemark_core::Failure;
use tidemark_etcd::pb::watch_request::RequestUnion;

use crate::api::budget::{Account, Charge, Pool};
use crate::api::call::Requests;
use crate::api::call::decode;
use crate::api::watch_hub::WatchHub;

/// The most that are answered before other streams get their turns.
const AT_ONCE_MAX: usize = 256;

/// Requests that are ready to be answered.
pub(super) struct Asked {
    pub requests: Vec<(RequestUnion, Charge)>,
    pub revisions: Revisions,
}

/// What new watchers must know of the cluster.
#[derive(Clone, Copy)]
pub(super) struct Revisions {
    /// The present revision, if any of them starts "now".
    pub present: Option<u64>,
    /// That of the last `Compact`, or zero if none of them names its start.
    pub compacted: u64,
}

/// The requests of one stream.
pub(super) struct Asking<'a> {
    hub: &'a WatchHub,
    /// It is `None` once the client has closed its side of the stream, after which it still receives events.
    requests: Option<Requests>,
    /// It covers the request that is arriving.
    arriving: Charge,
    arrived: Vec<(RequestUnion, Charge)>,
    /// No further request is taken while those that have arrived wait for this.
    reading: Option<BoxFuture<'a, Result<Revisions, Failure>>>,
    /// What was wrong with the request after those, which are answered first.
    failure: Option<Failure>,
}

impl<'a> Asking<'a> {
    pub fn new(requests: Requests, hub: &'a WatchHub, account: &Arc<Account>) -> Self {
        let requests = Some(requests.up_to(decode::WATCH_BYTES_MAX));
        let arriving = account.empty(Pool::Calls);
        Self { hub, requests, arriving, arrived: Vec::new(), reading: None, failure: None }
    }

    /// Waits for the next requests. Cancelling this loses nothing.
    ///
    /// A watch that starts "now" shows no earlier write, so it waits for a majority to say when that is.
    /// A follower is cut off while a slot is freed and sold again. If a watch began at what that node has
    /// applied, it would show the slot being freed, as if that had happened after the watch began.
    ///
    /// Unless users are known to be off, every new watch waits for that, so that it is judged by the present policy.
    pub async fn next(&mut self) -> Result<Asked, Failure> {
        if self.reading.is_none() {
            self.failure.take().map_or(Ok(()), Err)?;
            self.receive().await?;
            for _ in 1..AT_ONCE_MAX {
                let Some(received) = self.receive().now_or_never() else { break };
                self.failure = received.err();
                if self.failure.is_some() {
                    break;
                }
            }
            self.reading = Some(self.read_revisions());
        }
        let revisions = self.reading.as_mut().expect("it was just set").await?;
        self.reading = None;
        Ok(Asked { requests: std::mem::take(&mut self.arrived), revisions })
    }

    fn read_revisions(&self) -> BoxFuture<'a, Result<Revisions, Failure>> {
        let mut starts = self.arrived.iter().filter_map(|(request, _)| match request {
            RequestUnion::CreateRequest(create) => Some(create.start_revision),
            _ => None,
        });
        let hub = self.hub;
        let needs_majority = starts.clone().any(|start| start == 0 || hub.may_have_users());
        let names_start = starts.any(|start| start > 0);
        Box::pin(async move {
            Ok(Revisions {
                present: if needs_majority { Some(hub.present_revision().await?) } else { None },
                compacted: if names_start { hub.compacted_revision().await } else { 0 },
            })
        })
    }

    async fn receive(&mut self) -> Result<(), Failure> {
        let Some(requests) = &mut self.requests else { return pending().await };
        match requests.next(&mut self.arriving).await? {
            Some(request) => {
                let next = self.arriving.another();
                let charge = std::mem::replace(&mut self.arriving, next);
                self.arrived.extend(decode::watch(request)?.map(|request| (request, charge)));
            }
            None => self.requests = None,
        }
        Ok(())
    }
}
