//! One call of the `Lock` or the `Election` service, which makes transactions for its client and waits for keys.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use http::request::Parts;
use prost::Message;
use tidemark_core::watch::watcher_bytes;
use tidemark_core::{Failure, LockError};
use tidemark_etcd::grpc;
use tidemark_etcd::pb::{self, TxnRequest, TxnResponse};
use tidemark_kv::lease::CheckOpen;
use tidemark_kv::{Command, Request};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use crate::api::backend::Backend;
use crate::api::budget::{Charge, Pool};
use crate::api::call::caller::{Terms, encoded, mismatched_reply};
use crate::api::call::decode;
use crate::api::call::pings::Pings;
use crate::api::call::requester::Requester;
use crate::api::call::{Replies, shutting_down};
use crate::api::service::Service;
use crate::api::services::handler::Handler;
use crate::api::services::kv::timeout_of;
use crate::api::services::leaderless;

/// What a call's task takes while it waits.
const SESSION_BYTES: usize = 3 << 10;
/// The keys of one queue differ in length by no more than this.
const LEASE_DIGITS_MAX: usize = 16;
/// The pause after an [`Undo`] that was not answered.
const UNDO_PAUSE: Duration = Duration::from_millis(500);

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
        let mut session = Session {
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
    stopping: watch::Receiver<bool>,
    deadline: Option<Instant>,
    undo: Option<Undo>,
    contending: Option<watch::Receiver<()>>,
    /// What the call is charged without a watcher.
    call_bytes: usize,
    /// The memory for its next reply. A reply without a value needs none, since it is no larger than the request.
    reserved: Charge,
}

/// A transaction that takes back what a call has written. It must be safe to make at any later time, and again.
pub(super) struct Undo {
    pub txn: TxnRequest,
    pub has_worked: fn(&TxnResponse) -> bool,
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

impl Session {
    /// Makes a request as the client, and returns the reply with its header.
    ///
    /// A read ends when the call does. A write is always awaited, so that it can be undone.
    pub async fn call<A: Message + Default>(
        &mut self,
        request: Request,
    ) -> Result<(A, pb::ResponseHeader), Failure> {
        let (backend, requester) = (Arc::clone(&self.service.backend), self.requester.clone());
        if !request.is_read_only() {
            return call_as(&backend, &requester, request, Terms::default()).await;
        }
        // It has a few copies of the names in the call's own request.
        let mut charge = self.replies.account.empty(Pool::Calls);
        charge.correct_to(request.encoded_len());
        let terms = Terms { _charge: Some(charge), ..Terms::default() };
        self.while_wanted(Box::pin(call_as(&backend, &requester, request, terms))).await?
    }

    /// Makes a write that is refused as overload if it is costly. Nothing could end its scan if its client left.
    pub async fn cheap_txn(&mut self, txn: TxnRequest) -> Result<TxnResponse, Failure> {
        let (request, terms) =
            (Request::Txn(txn), Terms { must_be_cheap: true, ..Terms::default() });
        let (reply, header) =
            call_as(&self.service.backend, &self.requester, request, terms).await?;
        Ok(TxnResponse { header: Some(header), ..reply })
    }

    pub async fn txn(&mut self, txn: TxnRequest) -> Result<TxnResponse, Failure> {
        let (reply, header) = self.call(Request::Txn(txn)).await?;
        Ok(TxnResponse { header: Some(header), ..reply })
    }

    /// Whether a lease has certainly not ended. Its key does not prove that: a large lease loses its keys after its end.
    pub async fn is_open(&mut self, id: i64) -> bool {
        let read = Command::CheckOpen(CheckOpen { id });
        self.call::<()>(Request::Command(read)).await.is_ok()
    }

    /// Waits until the node has had no leader for too long.
    pub fn until_leaderless(&self) -> impl Future<Output = Failure> + use<> {
        let status = Arc::clone(&self.service.backend.status);
        leaderless::until_too_long(move || status.has_leader())
    }

    /// Keeps a stopping node running until this call has ended and been undone. Fails if the node is stopping already.
    pub fn hold_up_stop(&mut self) -> Result<(), Failure> {
        self.contending = Some(self.service.contenders.subscribe());
        if *self.stopping.borrow() { Err(shutting_down()) } else { Ok(()) }
    }

    /// Sets what is done if the call fails from now on, or its reply comes too late.
    pub fn undo_on_failure(&mut self, undo: Undo) {
        self.undo = Some(undo);
    }

    /// Fails if the client has left, or its deadline has passed.
    pub fn check_wanted(&mut self) -> Result<(), Failure> {
        if self.replies.abandoned().now_or_never().is_some() {
            return Err(Failure::Abandoned);
        }
        if self.deadline.is_some_and(|it| it <= Instant::now()) {
            return Err(LockError::DeadlineExceeded.into());
        }
        Ok(())
    }

    /// Whether [`Self::prove_wanted`] can ask the client.
    pub fn can_ping(&self) -> bool {
        self.pings.is_some()
    }

    /// Fails unless the client still wanted this call at some time after now. Over a dead link, it waits until the call ends.
    ///
    /// A `Campaign` reaches a paused node, and its cancellation is lost. Its retry wins elsewhere with another value. The
    /// node resumes, and has no sign that its call is the older. Unless it asked, it would replace the winner's value.
    pub async fn prove_wanted(&mut self) -> Result<(), Failure> {
        let Some(pings) = self.pings.clone() else {
            let why = "this lease campaigns with another value already, and over JSON this call may be the older: \
                       give the same value, resign first, or use a new lease";
            return Err(Failure::Rejected(why.to_owned()));
        };
        self.while_wanted(pings.round_trip()).await?.map_err(|_| Failure::Abandoned)?;
        self.check_wanted()
    }

    /// Likewise, but a call that came as JSON passes.
    pub async fn prove_wanted_if_possible(&mut self) -> Result<(), Failure> {
        if self.can_ping() { self.prove_wanted().await } else { Ok(()) }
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
        let node = requester.as_principal(Backend::itself().principal().clone());
        let attempt =
            || call_as(&service.backend, &node, Request::Txn(undo.txn.clone()), Terms::default());
        let mut answer = attempt().await;
        if answer.as_ref().is_ok_and(|(reply, _)| (undo.has_worked)(reply)) {
            return replies.end(&outcome);
        }
        let _charge = std::mem::replace(&mut replies.charge, reserved);
        let why = "the wait failed, and its key may stay in the queue for as long as its lease";
        replies.end(&Err(Failure::OutcomeUnknown(why.to_owned())));
        while answer.is_err_and(|why| why == Failure::Overloaded || !*stopping.borrow()) {
            sleep(UNDO_PAUSE).await;
            answer = attempt().await;
        }
    }

    /// Waits for the first event of any of some watches, and returns its revision, or `None` if that is not known.
    ///
    /// The call keeps the memory of its first watchers, so that a contender never loses its place for lack of others.
    pub async fn first_event(
        &mut self,
        watches: &[pb::WatchCreateRequest],
    ) -> Result<Option<i64>, Failure> {
        self.reserved = self.reserved.another();
        let bytes = self.call_bytes + watches.iter().map(watcher_bytes).sum::<usize>();
        if self.replies.charge.bytes() < bytes {
            self.replies.charge.cover(Pool::Standing, bytes + LEASE_DIGITS_MAX)?;
        }
        let hub = Arc::clone(&self.service.watches);
        self.while_wanted(hub.first_event(watches)).await?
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
            _ = self.stopping.wait_for(|stopping| *stopping) => Err(shutting_down()),
            // A contender keeps its place.
            why = self.requester.expired(), if self.undo.is_none() => Err(why),
            () = late => Err(LockError::DeadlineExceeded.into()),
            outcome = awaited => Ok(outcome),
        }
    }
}
