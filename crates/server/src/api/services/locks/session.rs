//! One call of the `Lock` or the `Election` service, which makes transactions for its client and waits for keys.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use http::request::Parts;
use prost::Message;
use tidemark_core::locks::{self, Ledger, Withdrawal};
use tidemark_core::watch::watcher_bytes;
use tidemark_core::{Failure, LockError};
use tidemark_etcd::grpc;
use tidemark_etcd::pb::{self, TxnRequest, TxnResponse};
use tidemark_kv::lease::CheckOpen;
use tidemark_kv::{Command, Refusal, Request};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use crate::api::backend::Backend;
use crate::api::budget::{Charge, Pool};
use crate::api::call::caller::{Terms, encoded, mismatched_reply};
use crate::api::call::decode;
use crate::api::call::patience::Patience;
use crate::api::call::pings::Pings;
use crate::api::call::requester::Requester;
use crate::api::call::{Replies, shutting_down};
use crate::api::service::Service;
use crate::api::services::handler::Handler;
use crate::api::services::kv::{grant, timeout_of};
use crate::api::services::leaderless;

/// What a call's task takes while it waits.
const SESSION_BYTES: usize = 3 << 10;
/// The keys of one queue differ in length by no more than this.
const LEASE_DIGITS_MAX: usize = 16;
/// The pause after a [`Withdrawal`] that was not answered.
const UNDO_PAUSE: Duration = Duration::from_millis(500);
const OVERLOAD_PAUSE: Duration = Duration::from_millis(100);
/// As in etcd, a contender that names no lease gets one with this TTL, which nobody renews.
const DEFAULT_TTL_SECONDS: i64 = 60;
/// A client that cannot be asked counts as waiting for so long after its call has arrived.
const PRESUMED_PATIENCE: Duration = Duration::from_millis(250);

type Serve<Q, A> = for<'a> fn(&'a mut Session, Q) -> BoxFuture<'a, Result<A, Failure>>;

/// A method that has one request, and runs on the thread of the watches.
pub(super) fn handler<Q: Message + Default + 'static, A: Message + 'static>(
    head: &Parts,
    serve: Serve<Q, A>,
) -> Handler {
    let (timeout, pings) = (timeout_of(head), head.extensions.get().cloned());
    Handler::new(async move |service, mut call| {
        let deadline = timeout.and_then(|timeout| Instant::now().checked_add(timeout));
        let request = match call.request().await.and_then(decode::flat) {
            Ok(request) => request,
            Err(why) => return call.fail(&why, &service.metrics),
        };
        if let Err(why) = call.charge().grow(SESSION_BYTES) {
            return call.fail(&why, &service.metrics);
        }
        let requester = call.requester().clone();
        let Some((_, replies)) = call.into_stream() else { return };
        let (call_bytes, reserved) = (replies.charge.bytes(), replies.charge.another());
        let (thread, stopping) = (service.readers.clone(), service.stopping.subscribe());
        let arrival = (Instant::now(), service.header().revision);
        let mut session = Session {
            arrival,
            ends_at_stop: false,
            service,
            requester,
            replies,
            pings,
            stopping,
            deadline,
            undo: None,
            contending: None,
            call_bytes,
            reserved,
        };
        thread.spawn(async move {
            let outcome = match serve(&mut session, request).await {
                Ok(reply) => session.send(&reply).await,
                Err(why) => Err(why),
            };
            session.end(outcome).await;
        });
    })
    .for_anyone()
}

pub(super) struct Session {
    service: Arc<Service>,
    requester: Requester,
    replies: Replies,
    /// A call that came as JSON has none.
    pings: Option<Arc<Pings>>,
    /// When the call arrived, and a revision that had committed by then.
    arrival: (Instant, i64),
    stopping: watch::Receiver<bool>,
    /// Whether it ends when the node is told to stop. A call that waits for nobody is finished instead.
    ends_at_stop: bool,
    deadline: Option<Instant>,
    undo: Option<Withdrawal>,
    contending: Option<watch::Receiver<()>>,
    /// What the call is charged without a watcher.
    call_bytes: usize,
    /// The memory for its next reply. A reply without a value needs none, since it is no larger than the request.
    reserved: Charge,
}

/// The node when it acts in its own name, within the share of a client's connection.
struct Node<'a>(&'a Backend, Requester);

impl Ledger for Node<'_> {
    async fn txn(&mut self, txn: TxnRequest) -> Result<TxnResponse, Failure> {
        call_as(self.0, &self.1, Request::Txn(txn), Terms::default()).await.map(with_header)
    }
}

fn with_header((reply, header): (TxnResponse, pb::ResponseHeader)) -> TxnResponse {
    TxnResponse { header: Some(header), ..reply }
}

async fn call_as<A: Message + Default>(
    backend: &Backend,
    requester: &Requester,
    request: Request,
    terms: Terms,
) -> Result<(A, pb::ResponseHeader), Failure> {
    let reply = encoded(backend.call_on(terms, requester, request).await?)?;
    let body = A::decode(Bytes::from(reply.body.concat())).map_err(|_| mismatched_reply())?;
    Ok((body, backend.status.header(reply.revision)))
}

impl Ledger for Session {
    async fn txn(&mut self, txn: TxnRequest) -> Result<TxnResponse, Failure> {
        self.call(Request::Txn(txn), Terms::default()).await.map(with_header)
    }
}

impl locks::Session for Session {
    async fn cheap_txn(&mut self, txn: TxnRequest) -> Result<TxnResponse, Failure> {
        let terms = Terms { must_be_cheap: true, ..Terms::default() };
        self.call(Request::Txn(txn), terms).await.map(with_header)
    }

    async fn is_open(&mut self, id: i64) -> bool {
        let read = Command::CheckOpen(CheckOpen { id });
        self.call::<()>(Request::Command(read), Terms::default()).await.is_ok()
    }

    fn can_ask_client(&self) -> bool {
        self.pings.is_some()
    }

    async fn wanted_through(&mut self, seen_at: i64) -> Result<i64, Failure> {
        let (arrived_at, known_then) = self.arrival;
        let revision = match self.pings.clone() {
            Some(pings) => {
                self.while_wanted(pings.round_trip()).await?.map_err(|_| Failure::Abandoned)?;
                seen_at
            }
            None if arrived_at.elapsed() < PRESUMED_PATIENCE => seen_at,
            None => seen_at.min(known_then),
        };
        self.check_wanted().map(|()| revision)
    }

    /// The call keeps the memory of its first watchers, so that a contender never loses its place for lack of others.
    async fn first_event(
        &mut self,
        watches: Vec<pb::WatchCreateRequest>,
    ) -> Result<Option<i64>, Failure> {
        self.reserved = self.reserved.another();
        let bytes = self.call_bytes + watches.iter().map(watcher_bytes).sum::<usize>();
        if self.replies.charge.bytes() < bytes {
            self.replies.charge.cover(Pool::Standing, bytes + LEASE_DIGITS_MAX)?;
        }
        let hub = Arc::clone(&self.service.watches);
        self.while_wanted(hub.first_event(&watches)).await?
    }

    async fn pause(&mut self) {
        sleep(OVERLOAD_PAUSE).await;
    }

    fn undo_on_failure(&mut self, withdrawal: Withdrawal) {
        self.undo = Some(withdrawal);
    }
}

impl Session {
    /// Makes a request as the client, and returns the reply with its header.
    ///
    /// A read ends when the call does. A write is then cancelled, but its outcome is awaited, so that it can be undone.
    async fn call<A: Message + Default>(
        &mut self,
        request: Request,
        terms: Terms,
    ) -> Result<(A, pb::ResponseHeader), Failure> {
        let (backend, patience) = (Arc::clone(&self.service.backend), Patience::default());
        let requester = self.requester.with_patience(patience.clone());
        if request.is_read_only() {
            // It has a few copies of the names in the call's own request.
            let mut charge = self.replies.account.empty(Pool::Calls);
            charge.correct_to(request.encoded_len());
            let terms = Terms { _charge: Some(charge), ..terms };
            return self
                .while_wanted(Box::pin(call_as(&backend, &requester, request, terms)))
                .await?;
        }
        self.check_wanted()?;
        let mut write = Box::pin(call_as(&backend, &requester, request, terms));
        match self.while_wanted(&mut write).await {
            Ok(outcome) => outcome,
            Err(why) => {
                patience.end();
                let is_cancelled = |it: &Failure| *it == Refusal::Cancelled.into();
                write.await.map_err(|it| if is_cancelled(&it) { why } else { it })
            }
        }
    }

    /// Waits until the node has had no leader for too long.
    pub fn until_leaderless(&self) -> impl Future<Output = Failure> + use<> {
        let status = Arc::clone(&self.service.backend.status);
        leaderless::until_too_long(move || status.has_leader())
    }

    /// Ends the call once the node is told to stop.
    pub fn end_at_stop(&mut self) {
        self.ends_at_stop = true;
    }

    /// Keeps a stopping node running until this call has ended and been undone, and returns the lease that it contends with.
    pub async fn begin_contending(&mut self, lease: i64) -> Result<i64, Failure> {
        self.contending = Some(self.service.contenders.subscribe());
        self.end_at_stop();
        if *self.stopping.borrow() {
            return Err(shutting_down());
        }
        if lease != 0 {
            return Ok(lease);
        }
        let grant =
            Request::Command(grant(pb::LeaseGrantRequest { ttl: DEFAULT_TTL_SECONDS, id: 0 }));
        Ok(self.call::<pb::LeaseGrantResponse>(grant, Terms::default()).await?.0.id)
    }

    /// Fails if the client has left, or its deadline has passed.
    fn check_wanted(&mut self) -> Result<(), Failure> {
        if self.replies.abandoned().now_or_never().is_some() {
            return Err(Failure::Abandoned);
        }
        if self.deadline.is_some_and(|it| it <= Instant::now()) {
            return Err(LockError::DeadlineExceeded.into());
        }
        Ok(())
    }

    /// Sets memory aside for the next reply, if there is that much now.
    pub fn try_reserve(&mut self, pool: Pool, bytes: usize) -> Result<(), Failure> {
        self.reserved.cover(pool, bytes)
    }

    /// Waits until the client has read enough for another reply, and `bytes` have been set aside for that.
    pub async fn await_room(&mut self, bytes: usize) -> Result<(), Failure> {
        let (account, batch_permit) =
            (Arc::clone(&self.replies.account), self.replies.batch_permit());
        self.reserved = self.reserved.another();
        let room = async {
            drop(batch_permit.await);
            account.reserve(Pool::Batches, bytes).await
        };
        self.reserved = self.while_wanted(room).await?;
        Ok(())
    }

    /// Sends a reply once the client has read enough of the earlier ones.
    ///
    /// A client that has given up must not win, or nobody would release the lock until its lease ended.
    pub async fn send(&mut self, reply: &impl Message) -> Result<(), Failure> {
        let batch_permit = self.replies.batch_permit().await;
        if self.undo.is_some() {
            self.check_wanted()?;
        }
        let reserved =
            std::mem::replace(&mut self.reserved, self.replies.account.empty(Pool::Calls));
        self.replies.send_batch(grpc::encode(reply), reserved.into_call(), batch_permit)
    }

    /// Ends the call, and undoes one that has failed. The node does that in its own name, since the client may have lost
    /// its right. If it cannot at once, it says so and goes on trying.
    async fn end(self, outcome: Result<(), Failure>) {
        let Self {
            service,
            requester,
            mut replies,
            stopping,
            undo,
            contending: _contending,
            reserved,
            ..
        } = self;
        let Some(undo) = undo.filter(|_| outcome.is_err()) else { return replies.end(&outcome) };
        let itself = requester.as_principal(Backend::itself().principal().clone());
        let mut node = Node(&service.backend, itself);
        let mut answer = undo.carry_out(&mut node).await;
        if answer == Ok(locks::Key::Gone) {
            return replies.end(&outcome);
        }
        let _charge = std::mem::replace(&mut replies.charge, reserved);
        let why = "the wait failed, and its key may stay in the queue for as long as its lease";
        replies.end(&Err(Failure::OutcomeUnknown(why.to_owned())));
        while answer.is_err_and(|why| why == Failure::Overloaded || !*stopping.borrow()) {
            sleep(UNDO_PAUSE).await;
            answer = undo.carry_out(&mut node).await;
        }
    }

    /// Waits for something, unless the call ends first.
    async fn while_wanted<T>(&mut self, awaited: impl Future<Output = T>) -> Result<T, Failure> {
        let deadline = self.deadline;
        let late = async {
            let Some(deadline) = deadline else { return pending().await };
            sleep_until(deadline).await;
        };
        tokio::select! {
            biased;
            () = self.replies.abandoned() => Err(Failure::Abandoned),
            _ = self.stopping.wait_for(|stopping| *stopping), if self.ends_at_stop => Err(shutting_down()),
            // A contender keeps its place.
            why = self.requester.expired(), if self.undo.is_none() => Err(why),
            () = late => Err(LockError::DeadlineExceeded.into()),
            outcome = awaited => Ok(outcome),
        }
    }
}
