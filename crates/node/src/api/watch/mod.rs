//! etcd's Watch, served from the log.
//!
//! A watcher is only a cursor. Nothing is pushed to it and nothing queues for it: when its client
//! has room, its stream reads on from the cursor. So a slow watcher costs a commit nothing and holds
//! two batches at most, and one that falls behind the retained log is told "compacted".
//!
//! Every stream runs on one thread, which bounds the CPU and the disk that watchers can take.

mod feed;
#[cfg(test)]
mod tests;
mod watchers;

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
pub(super) use feed::Feed;
use tidemark_etcd::pb;
use tidemark_etcd::pb::watch_request::RequestUnion;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};
use watchers::Watchers;

use super::call::{Call, Replies, Requests, Room};
use super::decode;
use super::service::{Service, header};
use crate::backend::Backend;
use crate::failure::Failure;
use crate::status::Role;

/// How often a quiet watcher that asked for it is told how far it has come.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
/// A client that asked for it is sent away when there has been no leader for this long.
const LEADERLESS_TIME_MAX: Duration = Duration::from_secs(2);
const TICK: Duration = Duration::from_secs(1);
/// The pause when memory is short, or when the log has yet to show an applied entry.
const RETRY_PAUSE: Duration = Duration::from_millis(5);

/// Hands a call to the thread that reads files.
pub(super) fn start<B: Backend>(service: &Arc<Service<B>>, call: Call<'_>, needs_leader: bool) {
    if service.backend.status().role == Role::Joining {
        return call.fail(&Failure::Unavailable("this node has not caught up yet".to_owned()));
    }
    let Some((requests, replies)) = call.into_stream() else { return };
    let mut stream = Stream {
        service: Arc::clone(service),
        header: header(&service.backend.status()),
        watchers: Watchers::default(),
        replies,
        needs_leader,
    };
    let mut stopping = service.stopping.subscribe();
    service.readers.spawn(async move {
        let outcome = tokio::select! {
            outcome = stream.run(requests) => outcome,
            _ = stopping.wait_for(|stopping| *stopping) => {
                Err(Failure::Unavailable("this node is shutting down".to_owned()))
            }
        };
        stream.replies.end(&outcome);
    });
}

/// One call of `Watch`, which carries any number of watchers.
struct Stream<B> {
    service: Arc<Service<B>>,
    header: pb::ResponseHeader,
    watchers: Watchers,
    replies: Replies,
    needs_leader: bool,
}

impl<B: Backend> Stream<B> {
    async fn run(&mut self, mut requests: Requests) -> Result<(), Failure> {
        let mut applied = self.service.feed.applied(&*self.service.backend);
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut leader_seen, mut progress_sent) = (Instant::now(), Instant::now());
        // `None` once the client has no more to ask. It still listens.
        let mut arriving = Some(self.replies.account.overdraw(0));
        loop {
            let (room, wanted) = (self.replies.room(), self.watchers.wanted_index());
            let work = async {
                applied.wait_for(|applied| *applied >= wanted).await.ok()?;
                Some(room.await)
            };
            tokio::select! {
                Some(request) = async { Some(requests.next(arriving.as_mut()?).await) } => {
                    arriving = None;
                    if let Some(request) = request? {
                        arriving = Some(self.replies.account.overdraw(0));
                        self.handle(decode::small(request)?).await?;
                    }
                }
                Some(room) = work => {
                    let applied = *applied.borrow();
                    self.deliver(applied, room).await?;
                }
                _ = ticks.tick() => {
                    let status = self.service.backend.status();
                    self.header = header(&status);
                    if status.leader.is_some() {
                        leader_seen = Instant::now();
                    } else if self.needs_leader && leader_seen.elapsed() > LEADERLESS_TIME_MAX {
                        return Err(Failure::NoLeader);
                    }
                    if progress_sent.elapsed() >= PROGRESS_INTERVAL {
                        progress_sent = Instant::now();
                        self.watchers.owe_periodic_progress();
                    }
                }
                () = self.replies.abandoned() => return Ok(()),
            }
        }
    }

    async fn handle(&mut self, request: pb::WatchRequest) -> Result<(), Failure> {
        let reply = match request.request_union {
            Some(RequestUnion::CreateRequest(create)) => {
                let now = self.now(create.start_revision == 0).await;
                let header = pb::ResponseHeader { revision: now.cast_signed(), ..self.header };
                Some(self.watchers.create(&create, header, &self.replies.account))
            }
            Some(RequestUnion::CancelRequest(cancel)) => {
                self.watchers.cancel(cancel.watch_id, self.header)
            }
            Some(RequestUnion::ProgressRequest(_)) => {
                self.watchers.owe_progress();
                None
            }
            None => None,
        };
        reply.map_or(Ok(()), |reply| self.replies.send(&reply))
    }

    /// A write is acknowledged before it is applied here, and a watch that starts "now" should not
    /// show it. Without a majority we settle for what is applied, which shows more and skips nothing.
    async fn now(&self, exact: bool) -> u64 {
        let applied = *self.service.backend.applied().borrow();
        if !exact {
            return applied;
        }
        match timeout(TICK, self.service.latest_revision()).await {
            Ok(Ok(revision)) => applied.max(revision),
            _ => applied,
        }
    }

    async fn deliver(&mut self, applied: u64, room: Room) -> Result<(), Failure> {
        if !self.replies.account.affords(watchers::BATCH_BYTES) {
            sleep(RETRY_PAUSE).await;
            return Ok(());
        }
        let (mut frames, mut old_bytes) = (Vec::new(), 0);
        let Service { backend, feed, .. } = &*self.service;
        let read = |from| feed.read(backend.log(), from, applied, &mut old_bytes);
        let advanced = self.watchers.advance(applied, self.header, read, &mut frames)?;
        if !frames.is_empty() {
            self.replies.send_batch(Bytes::from(frames), room)?;
        }
        if old_bytes > 0 {
            backend.pace().take_async(old_bytes).await;
        }
        if advanced {
            tokio::task::yield_now().await;
        } else {
            sleep(RETRY_PAUSE).await;
        }
        Ok(())
    }
}
