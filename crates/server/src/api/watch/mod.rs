//! etcd's Watch, served from the log.
//!
//! A watcher is only a cursor. Nothing is pushed to it and nothing queues for it: when its client
//! has room, its stream reads on from the cursor. So a slow watcher costs a commit nothing and holds
//! two batches at most, and one that falls behind the retained log is told "compacted".
//!
//! The replica decides how far the log may be read, and whether this node serves watchers at all:
//! see [`WatchLimit`]. The feed and the [`Watchers`] use no socket and no clock, so they live in
//! `tidemark-core`, where the simulator runs them too.
//!
//! Every stream runs on one thread, which bounds the CPU that watchers can take. That thread never
//! waits for the disk: see `log_reads`.

mod progress;
mod starting;

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tidemark_core::Failure;
use tidemark_core::watch::{BATCH_BYTES, Read, Wanted, Watchers};
use tidemark_etcd::pb;
use tidemark_etcd::pb::watch_request::RequestUnion;
use tidemark_replica::WatchLimit;
use tidemark_scheduler::Class;
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};

use self::progress::{Confirmations, Due};
use self::starting::{Patience, Start, Starting};
use super::budget::Charge;
use super::call::{BatchPermit, Call, Replies, Requests, shutting_down};
use super::service::{Service, header};
use super::watch_relay::Access;
use super::{decode, watch_relay};

/// How often a quiet watcher that asked for it is told how far it has come.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
/// A client that asked for it is sent away when there has been no leader for this long.
const LEADERLESS_TIME_MAX: Duration = Duration::from_secs(2);
const TICK: Duration = Duration::from_secs(1);
/// The pause when memory is short.
const RETRY_PAUSE: Duration = Duration::from_millis(5);

/// Accepts a `Watch` call, and hands it to the thread that runs every stream.
pub(super) fn start(service: &Arc<Service>, call: Call, needs_leader: bool) {
    let access = watch_relay::access(*service.backend.watch_limit.borrow());
    let limit = match access {
        Ok(limit) => limit,
        Err(refusal) => return call.fail(&refusal, &service.metrics),
    };
    let Some((requests, replies)) = call.into_stream() else { return };
    let mut stream = Stream {
        service: Arc::clone(service),
        header: header(&service.backend.status.latest()),
        watchers: Watchers::default(),
        confirmations: Confirmations::default(),
        starting: None,
        patience: Patience::default(),
        past_limits: [limit.position().index.0; 2],
        replies,
        needs_leader,
    };
    let mut stopping = service.stopping.subscribe();
    service.readers.spawn(async move {
        let outcome = tokio::select! {
            outcome = stream.run(requests) => outcome,
            _ = stopping.wait_for(|stopping| *stopping) => Err(shutting_down()),
        };
        stream.replies.end(&outcome);
    });
}

/// One call of `Watch`, which carries any number of watchers.
struct Stream {
    service: Arc<Service>,
    /// As of the last tick, so each response replaces its revision.
    header: pb::ResponseHeader,
    watchers: Watchers<Charge>,
    confirmations: Confirmations,
    /// Requests are answered in order, so no other is read while there is one of these.
    starting: Option<Starting>,
    patience: Patience,
    /// The node's watch limit at the last two ticks. Entries beyond the first are recent.
    past_limits: [u64; 2],
    replies: Replies,
    needs_leader: bool,
}

impl Stream {
    async fn run(&mut self, mut requests: Requests) -> Result<(), Failure> {
        let mut access = self.service.relay.subscribe(&self.service.backend);
        if self.needs_leader {
            // A node that has just started is given time to find one, and shows nothing meanwhile.
            let has_leader =
                access.wait_for(|it| it.as_ref().ok().is_none_or(|it| it.has_leader()));
            drop(timeout(LEADERLESS_TIME_MAX, has_leader).await.map_err(|_| Failure::NoLeader)?);
        }
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut leader_seen, mut progress_due) = (Instant::now(), Instant::now());
        // The charge for the request that is arriving. It is `None` once the client has closed its
        // side of the stream, after which it still receives events.
        let mut arriving = Some(self.replies.account.overdraw(0));
        loop {
            self.confirmations.start_if_due(&self.service);
            let (batch_permit, wanted) =
                (self.replies.batch_permit(), self.watchers.wanted_index());
            let work = async {
                let has_work = |limit: &WatchLimit| limit.position().index.0 >= wanted;
                access.wait_for(|access| access.as_ref().ok().is_none_or(has_work)).await.ok()?;
                Some(batch_permit.await)
            };
            tokio::select! {
                Some(request) = async { Some(requests.next(arriving.as_mut()?).await) }, if self.starting.is_none() => {
                    arriving = None;
                    if let Some(request) = request? {
                        arriving = Some(self.replies.account.overdraw(0));
                        self.handle(decode::small(request)?)?;
                    }
                }
                Some(start) = async { Some(self.starting.as_mut()?.start.as_mut().await) } => {
                    let starting = self.starting.take().expect("it was polled just now");
                    self.create(&starting.request, start?)?;
                }
                Some(batch_permit) = work => {
                    let limit = access.borrow().clone()?;
                    self.deliver(limit, batch_permit, &mut access).await?;
                }
                (due, revision) = self.confirmations.next() => {
                    if due.requested {
                        self.watchers.schedule_progress(revision);
                    }
                    if due.periodic {
                        self.watchers.schedule_periodic_progress(revision);
                    }
                }
                _ = ticks.tick() => {
                    self.header = header(&self.service.backend.status.latest());
                    let limit = access.borrow().clone()?;
                    self.past_limits = [self.past_limits[1], limit.position().index.0];
                    if limit.has_leader() {
                        leader_seen = Instant::now();
                    } else if self.needs_leader && leader_seen.elapsed() > LEADERLESS_TIME_MAX {
                        return Err(Failure::NoLeader);
                    }
                    if progress_due.elapsed() >= PROGRESS_INTERVAL {
                        progress_due = Instant::now();
                        let periodic = self.watchers.wants_periodic_progress();
                        self.confirmations.add(Due { periodic, requested: false });
                    }
                }
                () = self.replies.abandoned() => return Ok(()),
            }
        }
    }

    fn handle(&mut self, request: pb::WatchRequest) -> Result<(), Failure> {
        let shown = self.shown_revision();
        match request.request_union {
            Some(RequestUnion::CreateRequest(create)) => {
                self.starting =
                    Some(Starting::new(create, Arc::clone(&self.service), self.patience.clone()));
            }
            Some(RequestUnion::CancelRequest(cancel)) => {
                if let Some(reply) = self.watchers.cancel(cancel.watch_id, self.header_at(shown)) {
                    self.replies.send(&reply)?;
                }
            }
            Some(RequestUnion::ProgressRequest(_)) => {
                self.confirmations.add(Due { requested: true, periodic: false });
            }
            None => {}
        }
        Ok(())
    }

    /// A revision that no event so far is beyond. Events can be sent before the state has applied them.
    fn shown_revision(&self) -> u64 {
        let backend = &self.service.backend;
        let limit = backend.watch_limit.borrow().map_or(0, |limit| limit.position().index.0);
        limit.max(*backend.applied.borrow())
    }

    fn header_at(&self, revision: u64) -> pb::ResponseHeader {
        pb::ResponseHeader { revision: revision.cast_signed(), ..self.header }
    }

    fn create(&mut self, request: &pb::WatchCreateRequest, start: Start) -> Result<(), Failure> {
        let (header, compacted) = match start {
            Start::Now(now) => (self.header_at(now), 0),
            Start::Named { compacted } => (self.header_at(self.shown_revision()), compacted),
        };
        let charge = |bytes| self.replies.account.charge(bytes);
        let reply = self.watchers.create(request, header, charge)?;
        self.replies.send(&reply)?;
        let end = self.watchers.cancel_if_compacted(reply.watch_id, compacted, header);
        end.map_or(Ok(()), |end| self.replies.send(&end))
    }

    /// Reads on from the watchers' cursors up to `limit`, and sends one batch of events.
    async fn deliver(
        &mut self,
        limit: WatchLimit,
        batch_permit: BatchPermit,
        access: &mut watch::Receiver<Access>,
    ) -> Result<(), Failure> {
        if !self.replies.account.affords(BATCH_BYTES) {
            sleep(RETRY_PAUSE).await;
            return Ok(());
        }
        let (mut frames, mut old_bytes) = (Vec::new(), 0);
        if let Some(wanted) = self.advance(limit, None, &mut frames)?
            && frames.is_empty()
        {
            let read;
            (read, old_bytes) = tokio::select! {
                read = self.read_log(wanted.clone(), limit) => read?,
                why = until_refused(access) => return Err(why),
            };
            // Other streams may have taken the memory meanwhile.
            if self.replies.account.affords(BATCH_BYTES) {
                self.advance(limit, Some((wanted, read)), &mut frames)?;
            }
        }
        if !frames.is_empty() {
            self.replies.send_batch(Bytes::from(frames), batch_permit)?;
        }
        if old_bytes > 0 {
            self.service
                .backend
                .scheduler
                .take_async(Class::Watch, old_bytes, tokio::time::sleep)
                .await;
        }
        tokio::task::yield_now().await;
        Ok(())
    }

    /// Reads what is wanted from the log, if the connection can still afford a batch when its turn comes.
    /// Also returns how many of the bytes were far behind `limit`.
    fn read_log(
        &self,
        wanted: Wanted,
        limit: WatchLimit,
    ) -> impl Future<Output = Result<(Read, usize), Failure>> + use<'_> {
        let (Service { backend, feed, .. }, account) = (&*self.service, &self.replies.account);
        let (from, cached) = (wanted.from, wanted.clone());
        let instead = move || match feed.read_cached(&cached) {
            Read::Uncached if account.affords(BATCH_BYTES) => None,
            read => Some(Ok((read, 0))),
        };
        let (feed, log) = (Arc::clone(feed), backend.log.clone());
        let store = Arc::clone(&backend.store);
        let read = move || {
            let mut old_bytes = 0;
            Ok((feed.read(&log, || store.view(), &wanted, limit, &mut old_bytes)?, old_bytes))
        };
        let is_recent = from > self.past_limits[0];
        let reads = if is_recent { &self.service.recent_reads } else { &self.service.old_reads };
        async move { reads.run(instead, read).await? }
    }

    /// Takes a turn with what is in memory, which includes `fresh` and what it was read for.
    /// Returns what must be read from the log, if the turn has ended for that.
    fn advance(
        &mut self,
        limit: WatchLimit,
        mut fresh: Option<(Wanted, Read)>,
        frames: &mut Vec<u8>,
    ) -> Result<Option<Wanted>, Failure> {
        let mut uncached = None;
        let read = |wanted| {
            let fresh = fresh.take_if(|(it, _)| *it == wanted);
            let read =
                fresh.map_or_else(|| self.service.feed.read_cached(&wanted), |(_, read)| read);
            uncached = matches!(read, Read::Uncached).then_some(wanted);
            Ok(read)
        };
        self.watchers.advance(limit.position().index.0, self.header, read, frames)?;
        Ok(uncached)
    }
}

/// Waits until this node serves no watchers, and returns why.
async fn until_refused(access: &mut watch::Receiver<Access>) -> Failure {
    let refusal = access.wait_for(Result::is_err).await.ok();
    refusal.and_then(|it| it.clone().err()).unwrap_or_else(shutting_down)
}
