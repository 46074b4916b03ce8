//! etcd's Watch, served from the log.
//!
//! A watcher is only a cursor. Nothing is pushed to it and nothing queues for it: when its client
//! and the budget have room, its stream takes a turn. So a slow watcher costs a commit nothing and holds
//! two batches at most, and one that falls behind the retained log is told "compacted".
//!
//! The replica decides how far the log may be read, and whether this node serves watchers at all. What each stream
//! is sent is decided in `tidemark-core`, where the simulator runs it too, and `watch_hub` does the reading for that.
//! This module has the task of one stream. It sleeps unless its client asks for something, or has an event to get.
//!
//! Every stream runs on one thread, which bounds the CPU that watchers can take. That thread never
//! waits for the disk: see `log_reads`.

mod library;
mod progress;
pub(in crate::api) mod proxy;
mod requests;
mod rights;
mod sending;

use std::ops::ControlFlow;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_core::Failure;
use tidemark_core::watch::{Hub, StreamId};
use tidemark_etcd::pb::watch_request::RequestUnion;
use tidemark_etcd::{grpc, pb};
use tidemark_kv::auth::Policy;
use tokio::task::yield_now;
use tokio::time::{Sleep, sleep};

pub(in crate::api) use self::library::Library;
use self::progress::Confirmations;
use self::proxy::ProxySigns;
use self::requests::{Asked, Asking};
use self::rights::{FIRST_REVISION, Rights};
use self::sending::Reserving;
use crate::api::call::{Call, Replies, Requests, shutting_down};
use crate::api::service::Service;
use crate::api::services::leaderless;
use crate::api::watch_hub;

/// What a stream takes beside its call and its watchers.
const STREAM_BYTES: usize = 3 << 10;
/// How often a watcher that waits for room tries again.
const ROOM_PAUSE: Duration = Duration::from_millis(100);

/// Accepts a `Watch` call, and hands it to the thread that runs every stream.
pub(in crate::api) fn start(
    service: &Arc<Service>,
    mut call: Call,
    needs_leader: bool,
    library: Library,
) {
    let signs = ProxySigns::new(library, needs_leader);
    let rights = Rights::new(call.requester().clone(), signs);
    if let Err(refusal) =
        watch_hub::access(&service.backend).and_then(|_| call.charge().settle(STREAM_BYTES))
    {
        return call.fail(&rights.signs.ending(refusal), &service.metrics);
    }
    let Some((requests, replies)) = call.into_stream() else { return };
    let mut stopping = service.stopping.subscribe();
    let shared = Arc::clone(service);
    service.readers.spawn(async move {
        let (hub, id) = (&shared.watches, shared.watches.open());
        let mut stream = Stream { service: &shared, id, replies, rights, watcher_bytes: 0, reserving: None, waiting: None };
        let outcome = tokio::select! {
            biased;
            why = hub.failure(id) => Err(why),
            _ = stopping.wait_for(|stopping| *stopping) => Err(shutting_down()),
            why = leaderless::until_too_long(|| *hub.has_leader.borrow()), if needs_leader => Err(why),
            outcome = stream.run(requests, needs_leader) => outcome,
        };
        stream.replies.end(&outcome.map_err(|why| stream.rights.signs.ending(why)));
        hub.close(id).await;
    });
}

/// One call of `Watch`, which carries any number of watchers.
struct Stream<'a> {
    service: &'a Service,
    id: StreamId,
    replies: Replies,
    rights: Rights,
    /// How much of the call's charge is for its watchers.
    watcher_bytes: usize,
    reserving: Option<Reserving>,
    /// The proxy's next watcher, if the node is at its limit on watchers, and the pause before its next try.
    ///
    /// An error would silence all the proxy's watchers. The stream's cancellations are served meanwhile, and make room.
    waiting: Option<(Box<Asked>, Pin<Box<Sleep>>)>,
}

impl Stream<'_> {
    async fn run(&mut self, requests: Requests, needs_leader: bool) -> Result<(), Failure> {
        let (hub, id) = (&*self.service.watches, self.id);
        if needs_leader {
            // A node that has just started is given time to find one, and shows nothing meanwhile.
            _ = hub.has_leader.subscribe().wait_for(|it| *it).await;
        }
        let mut asking = Asking::new(requests, hub, &self.replies.account);
        let mut confirmations = Confirmations::new(hub);
        let mut policy_changes = hub.policy.changes.subscribe();
        loop {
            let removed_bytes = self.watcher_bytes - hub.with(|hub| hub.watcher_bytes(id));
            if removed_bytes > 0 {
                self.replies.charge.release(removed_bytes);
                self.watcher_bytes -= removed_bytes;
            }
            let batch_permit = self.replies.batch_permit();
            let turn = async {
                let Some(reserving) = &mut self.reserving else {
                    hub.turn_due(id).await;
                    return (batch_permit.await, None);
                };
                // The permit is free, since the turn that found no memory has sent nothing.
                let both = (batch_permit.await, Some(reserving.await));
                self.reserving = None;
                both
            };
            let asked = async {
                let Some((_, pause)) = &mut self.waiting else { return asking.next().await };
                tokio::select! {
                    asked = asking.next() => asked,
                    () = pause => Ok(*self.waiting.take().expect("it has been waiting").0),
                }
            };
            tokio::select! {
                asked = asked => {
                    if self.answer(asked?, &mut confirmations)?.is_break() {
                        return Ok(());
                    }
                    yield_now().await;
                }
                (batch_permit, reserved) = turn => self.take_turn(batch_permit, reserved).await?,
                (due, revision) = confirmations.next() => hub.with(|hub| {
                    if due.requested {
                        hub.schedule_progress(id, revision);
                    }
                    if due.periodic {
                        hub.schedule_periodic_progress(id, revision);
                    }
                }),
                _ = policy_changes.changed() => {
                    self.confirm_rights(&self.service.backend.store.policy())?;
                }
                () = self.replies.abandoned() => return Ok(()),
            }
        }
    }

    /// Answers requests in one piece, up to any that fails the stream. Breaks if the client needs a new stream.
    fn answer(
        &mut self,
        asked: Asked,
        confirmations: &mut Confirmations<'_>,
    ) -> Result<ControlFlow<()>, Failure> {
        let policy = self.service.backend.store.policy();
        self.confirm_rights(&policy)?;
        for (request, _) in &asked.requests {
            if let RequestUnion::CreateRequest(create) = request {
                self.rights.signs.note(create);
            }
        }
        let (hub, id, shown) = (&self.service.watches, self.id, self.shown_revision());
        let (mut frames, mut flow) = (Vec::new(), ControlFlow::Continue(()));
        let (may_wait, mut waiting) = (self.rights.signs.may_be_proxy(), self.waiting.take());
        let mut answer_one = |hub: &mut Hub, request| match request {
            RequestUnion::CreateRequest(create) => {
                self.rights.check_login()?;
                let present = asked.revisions.present.filter(|_| create.start_revision == 0);
                let header = self.header_at(present.unwrap_or(shown));
                let Some(why) = self.rights.objection(&policy, &create) else {
                    let charge = |bytes| {
                        self.replies.charge.grow(bytes).map(|()| self.watcher_bytes += bytes)
                    };
                    return Ok(vec![hub.create(id, &create, header, charge)?]);
                };
                // At these words etcd's clients log in again, or give up.
                let cancel_reason = format!("rpc error: code = {:?} desc = {why}", why.code());
                let log_base = self.service.backend.log.terms().base().index.0.cast_signed();
                let is_history_gone = (1..log_base).contains(&create.start_revision);
                if !self.rights.refuses_as_compacted(&why, is_history_gone) {
                    if self.rights.refusal_ends_stream(&why) {
                        return Err(why);
                    }
                    if self.rights.signs.library.stalls_after_denial_of(&create) {
                        flow = ControlFlow::Break(());
                    }
                    return Ok(vec![hub.deny(id, &create, header, &cancel_reason)]);
                }
                // It is gone again before it can take a turn.
                let created = hub.create(id, &create, header, |_| Ok(()))?;
                let compacted = hub.cancel(id, created.watch_id, header).map(|it| {
                    pb::WatchResponse { compact_revision: FIRST_REVISION, cancel_reason, ..it }
                });
                Ok([created].into_iter().chain(compacted).collect())
            }
            RequestUnion::CancelRequest(cancel) => {
                Ok(Vec::from_iter(hub.cancel(id, cancel.watch_id, self.header_at(shown))))
            }
            RequestUnion::ProgressRequest(_) => {
                confirmations.request();
                Ok(Vec::new())
            }
        };
        let outcome = hub.with(|hub| {
            hub.set_compacted(asked.revisions.compacted);
            for (request, charge) in asked.requests {
                let creates = matches!(request, RequestUnion::CreateRequest(_));
                // The proxy asks for one watcher at a time, and the answers must keep their order.
                if creates && waiting.is_some() {
                    return Err(Failure::Overloaded);
                }
                let kept = (creates && may_wait).then(|| request.clone());
                match (answer_one(hub, request), kept) {
                    (Err(Failure::Overloaded), Some(kept)) => {
                        let again = Asked { requests: vec![(kept, charge)], ..asked };
                        waiting = Some((Box::new(again), Box::pin(sleep(ROOM_PAUSE))));
                    }
                    (replies, _) => {
                        for reply in replies? {
                            grpc::encode_into(&mut frames, &reply, &[]);
                        }
                    }
                }
            }
            Ok(())
        });
        self.waiting = waiting;
        confirmations.set_periodic(hub.with(|hub| hub.wants_periodic_progress(id)));
        if !frames.is_empty() {
            self.replies.send_frames(Bytes::from(frames.into_boxed_slice()))?;
        }
        outcome.map(|()| flow)
    }

    fn confirm_rights(&mut self, policy: &Policy) -> Result<(), Failure> {
        self.service.watches.with(|hub| self.rights.confirm(policy, hub, self.id))
    }

    /// A revision that no event so far is beyond. Events can be sent before the state has applied them.
    fn shown_revision(&self) -> u64 {
        let backend = &self.service.backend;
        let limit = backend.watch_limit.borrow().map_or(0, |limit| limit.position().index.0);
        limit.max(*backend.applied.borrow())
    }

    fn header_at(&self, revision: u64) -> pb::ResponseHeader {
        self.service.backend.status.header(revision.cast_signed())
    }
}
