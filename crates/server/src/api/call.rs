//! One gRPC call on an HTTP/2 stream: its messages in, and its messages and status out.
//!
//! Every byte that a call holds, in either direction, is charged to its connection's account.
//!
//! A call that is dropped unanswered still gets a status: see [`Unanswered`].

pub(in crate::api) mod audit;
pub(crate) mod caller;
pub(in crate::api) mod decode;
pub(in crate::api) mod inbox;
pub(in crate::api) mod outbox;
pub(in crate::api) mod patience;
pub(in crate::api) mod pings;
pub(in crate::api) mod requester;
pub(in crate::api) mod shared_read;
pub(in crate::api) mod stopwatch;

use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, LazyLock};
use std::task::{Context, Waker};

use bytes::{Buf, BufMut, Bytes};
use h2::server::SendResponse;
use h2::{RecvStream, SendStream};
use http::header::CONTENT_TYPE;
use http::{HeaderMap, HeaderValue};
use prost::Message;
use tidemark_core::{Failure, PART_BYTES_MAX};
use tidemark_etcd::grpc::{self, Deframer};
use tidemark_etcd::pb::ResponseHeader;
use tidemark_etcd::{Code, Status};
use tidemark_kv::EncodedResponse;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::budget::{Account, Charge, Pool};
use crate::api::call::inbox::Inbox;
use crate::api::call::outbox::{Outbox, Slot};
use crate::api::call::patience::Patience;
use crate::api::call::requester::Requester;
use crate::api::call::stopwatch::Stopwatch;
use crate::observe::calls::MethodId;
use crate::observe::metrics::{Cause, Metrics};
use crate::observe::shared_status::SharedStatus;

/// What a call costs before its messages: its future, its HTTP/2 state and a small reply.
const CALL_BYTES: usize = 3 << 10;
/// A reply up to this size is covered by [`CALL_BYTES`].
const SMALL_REPLY_BYTES: usize = 512;
/// The largest frame that a client may send, which is HTTP/2's default.
pub(super) const FRAME_BYTES_MAX: usize = 16 << 10;
/// Two streams' responses with the same events differ only within so many bytes: in their lengths, headers and ids.
const OWN_PREFIX_BYTES: usize = 64;
/// A stream has one batch being sent and one waiting, and makes no more until the client reads.
pub(super) const BATCHES_UNSENT_MAX: usize = 2;

/// Framed messages on their way out. h2 drops this once it has written them, or given up.
pub(super) struct Outgoing {
    frames: Bytes,
    charge: Charge,
    _permit: Option<BatchPermit>,
}

impl Outgoing {
    pub(super) fn new(frames: Bytes, mut charge: Charge, permit: Option<BatchPermit>) -> Self {
        charge.await_client(true);
        Self { frames, charge: charge.into_frame(), _permit: permit }
    }
}

impl Buf for Outgoing {
    fn remaining(&self) -> usize {
        self.frames.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.frames
    }

    fn advance(&mut self, bytes: usize) {
        self.frames.advance(bytes);
        self.charge.note_sent(bytes);
    }
}

/// A call that has been accepted and not yet answered.
pub(super) struct Call {
    requests: Requests,
    /// The first message, until it is taken.
    first: Option<Bytes>,
    /// Whether `first` is the whole request.
    has_arrived: bool,
    /// Only a detached call has one.
    patience: Option<Box<Patience>>,
    responder: Responder,
}

/// The means to answer a call.
pub(super) struct Responder {
    respond: Unanswered,
    pub requester: Requester,
    pub charge: Charge,
    pub method: MethodId,
    /// Only a detached call has one.
    stopwatch: Option<Box<Stopwatch>>,
}

/// A call for which nothing has been sent yet. Dropping it fails the call.
///
/// A node stops while a put waits for its commit. Left to itself, h2 would reset the stream with
/// `CANCEL`. etcd's Go client sends even a write again after that, and so would apply the put twice.
struct Unanswered {
    sink: Sink,
    if_dropped: IfDropped,
}

/// Where a call's answer goes.
enum Sink {
    Stream(SendResponse<Outgoing>),
    /// The call is one request of a batched stream.
    Batch(Slot),
}

#[derive(Clone, Copy)]
enum IfDropped {
    /// The call has had no effect, so its client may try elsewhere.
    NotApplied,
    OutcomeUnknown,
    /// The answer has begun.
    Nothing,
}

impl Unanswered {
    /// Begins a successful answer. Returns `None` if the client has gone.
    fn begin_answer(&mut self) -> Option<SendStream<Outgoing>> {
        let Sink::Stream(stream) = &mut self.sink else {
            unreachable!("a request in a batch has one reply")
        };
        self.if_dropped = IfDropped::Nothing;
        stream.send_response(response_head(), false).ok()
    }

    /// Sends a status with no headers before it, the only form that gRPC's retry policies act on.
    fn fail(&mut self, why: &Failure) {
        self.if_dropped = IfDropped::Nothing;
        let stream = match &mut self.sink {
            Sink::Stream(stream) => stream,
            Sink::Batch(slot) => return slot.fail(why),
        };
        let mut response_head = http::Response::new(());
        if *why == Failure::NotGrpc {
            // A client of plain HTTP would take 200 for success.
            *response_head.status_mut() = http::StatusCode::UNSUPPORTED_MEDIA_TYPE;
        }
        *response_head.headers_mut() =
            if *why == Failure::Overloaded { OVERLOADED.clone() } else { failure_headers(why) };
        let _ = stream.send_response(response_head, true);
    }
}

impl Drop for Unanswered {
    fn drop(&mut self) {
        match self.if_dropped {
            IfDropped::NotApplied => self.fail(&shutting_down()),
            IfDropped::OutcomeUnknown => self.fail(&Failure::OutcomeUnknown(STOPPING.to_owned())),
            IfDropped::Nothing => {}
        }
    }
}

/// The headers of the one failure that a node may send faster than it sends answers. Their values are static,
/// or the threads would contend for their counts of references.
static OVERLOADED: LazyLock<HeaderMap> = LazyLock::new(|| {
    let mut headers = failure_headers(&Failure::Overloaded);
    for value in headers.values_mut() {
        let text = value.to_str().expect("a status is visible ASCII").to_owned();
        *value = HeaderValue::from_static(text.leak());
    }
    headers
});

fn failure_headers(why: &Failure) -> HeaderMap {
    let mut headers = response_head().into_parts().0.headers;
    write_status(&status(why), &mut headers);
    headers
}

const STOPPING: &str = "this node is shutting down";

/// The failure of a call that has had no effect, on a node that is stopping.
pub(super) fn shutting_down() -> Failure {
    Failure::Unavailable(STOPPING.to_owned())
}

impl Call {
    /// Accepts a call, or refuses it if its connection may have no more of its pool.
    pub(super) fn admit(
        method: MethodId,
        body: RecvStream,
        stream: SendResponse<Outgoing>,
        requester: Requester,
        (account, pool): (&Arc<Account>, Pool),
        refusal: impl FnOnce() -> Failure,
        metrics: &Metrics,
    ) -> Option<Self> {
        let mut respond =
            Unanswered { sink: Sink::Stream(stream), if_dropped: IfDropped::NotApplied };
        let Ok(charge) = account.open_call(pool, CALL_BYTES) else {
            let why = refusal();
            metrics.failure(Cause::of(&why));
            metrics.calls.failed(method, &why);
            respond.fail(&why);
            return None;
        };
        let deframer = Deframer::new(super::REQUEST_BYTES_MAX);
        let requests = Requests { body: Body::Direct(body), deframer };
        Some(Self {
            requests,
            first: None,
            has_arrived: false,
            patience: None,
            responder: Responder { respond, requester, charge, method, stopwatch: None },
        })
    }

    /// Prepares a call that nothing has read yet for another thread. Also returns the work that fills
    /// its [`Inbox`].
    pub(super) fn detach(
        mut self,
        pool: Pool,
        patience: Patience,
        metrics: &Arc<Metrics>,
    ) -> (Self, impl Future<Output = ()> + use<>) {
        self.patience = Some(patience.into());
        let Body::Direct(body) = self.requests.body else {
            unreachable!("a call is detached once")
        };
        let (inbox, fill) = Inbox::new(body, self.responder.charge.account().empty(pool));
        self.responder.stopwatch = Some(Stopwatch::start(metrics, self.responder.method).into());
        self.requests.body = Body::Detached(inbox);
        (self, fill)
    }

    pub(super) fn requester(&self) -> &Requester {
        &self.responder.requester
    }

    /// How many other calls its connection has open.
    pub(super) fn other_calls(&self) -> usize {
        self.responder.charge.account().calls().saturating_sub(1)
    }

    /// Receives the call's only request. No work is done until the client has finished sending it. It
    /// is safe to cancel this and call it again.
    ///
    /// Unless the call is detached, a request of up to [`FRAME_BYTES_MAX`] may be a part of h2's read buffer.
    pub(super) async fn request(&mut self) -> Result<Bytes, Failure> {
        self.await_request().await?;
        Ok(self.first.take().expect("a request is taken once"))
    }

    /// Waits until [`Self::request`] would not have to.
    pub(super) async fn await_request(&mut self) -> Result<(), Failure> {
        if self.has_arrived {
            return Ok(());
        }
        let charge = &mut self.responder.charge;
        if self.first.is_none() {
            self.first = self.requests.next(charge).await?;
        }
        if self.requests.next(charge).await?.is_some() || self.first.is_none() {
            return Err(Failure::Invalid("this method takes exactly one message".to_owned()));
        }
        self.has_arrived = true;
        Ok(())
    }

    /// Does the call's work as its client. The writes of that are cancelled when the client leaves or its deadline passes,
    /// but the work goes on, so that it logs whatever has happened.
    pub(super) async fn attend<F: Future>(
        &mut self,
        work: impl FnOnce(Requester) -> F,
    ) -> F::Output {
        let patience = *self.patience.clone().unwrap_or_default();
        let mut work = pin!(work(self.requester().with_patience(patience.clone())));
        poll_fn(|cx| {
            if self.responder.is_abandoned(cx.waker()) {
                patience.end();
            }
            work.as_mut().poll(cx)
        })
        .await
    }

    /// See [`Responder::note_may_take_effect`].
    pub(super) fn note_may_take_effect(&mut self) {
        self.responder.note_may_take_effect();
    }

    pub(super) fn charge(&mut self) -> &mut Charge {
        &mut self.responder.charge
    }

    pub(super) fn into_responder(self) -> Responder {
        self.responder
    }

    /// Answers a call, or refuses it if it has had no effect and there is no memory for its answer. The answer to a
    /// change is at most a list of the members.
    pub(super) fn answer(mut self, reply: &impl Message, metrics: &Metrics) {
        if let Err(why) = self.responder.charge_reply(reply.encoded_len()) {
            return self.fail(&why, metrics);
        }
        let Responder { mut respond, charge, stopwatch, requester, .. } = self.responder;
        if let Some(stopwatch) = stopwatch {
            stopwatch.stop(None, &requester);
        }
        let Some(mut stream) = respond.begin_answer() else { return };
        let _ = stream.send_data(Outgoing::new(grpc::encode(reply), charge, None), false);
        let _ = stream.send_trailers(trailers(&Status::OK));
    }

    pub(super) fn fail(self, why: &Failure, metrics: &Metrics) {
        self.responder.fail(why, metrics);
    }

    /// Begins a batched stream, of which nothing has been read. Also returns the stream's own charge.
    pub(super) fn into_batch(
        self,
        status: &Arc<SharedStatus>,
    ) -> Option<(RecvStream, Outbox, Charge)> {
        let Body::Direct(body) = self.requests.body else {
            unreachable!("it stays with its connection")
        };
        let Responder { mut respond, charge, .. } = self.responder;
        let replies = charge.account().empty(Pool::Calls);
        Some((body, Outbox::new(respond.begin_answer()?, replies, Arc::clone(status)), charge))
    }

    /// Begins an answer of many messages.
    pub(super) fn into_stream(self) -> Option<(Requests, Replies)> {
        let replies = self.responder.into_replies()?;
        Some((self.requests.up_to(crate::api::call::decode::SMALL_BYTES_MAX), replies))
    }
}

impl Responder {
    /// For one request of a batched stream, which has yet to be [charged](Self::charge_request).
    pub(super) fn in_batch(
        slot: Slot,
        method: MethodId,
        requester: Requester,
        account: &Arc<Account>,
    ) -> Self {
        let respond = Unanswered { sink: Sink::Batch(slot), if_dropped: IfDropped::NotApplied };
        Self { respond, requester, charge: account.empty(Pool::Calls), method, stopwatch: None }
    }

    /// Charges what a single call with a request of this size would take.
    pub(super) fn charge_request(&mut self, bytes: usize) -> Result<(), Failure> {
        self.charge.grow(CALL_BYTES + bytes)
    }

    /// Such a call cannot be answered in pieces, which would hold up the other replies.
    pub(super) fn is_in_batch(&self) -> bool {
        matches!(self.respond.sink, Sink::Batch(_))
    }

    /// Call this before anything is done that the call's client must not cause twice.
    pub(super) fn note_may_take_effect(&mut self) {
        self.respond.if_dropped = IfDropped::OutcomeUnknown;
    }

    /// Begins an answer that is sent in pieces.
    pub(super) fn into_replies(mut self) -> Option<Replies> {
        Some(Replies {
            stream: self.respond.begin_answer()?,
            batch_permits: Arc::new(Semaphore::new(BATCHES_UNSENT_MAX)),
            account: Arc::clone(self.charge.account()),
            charge: self.charge,
            stopwatch: self.stopwatch,
            requester: self.requester,
            method: self.method,
        })
    }

    /// Whether the client has cancelled the call, or closed its connection. If not, either wakes `waker`.
    pub(super) fn is_abandoned(&mut self, waker: &Waker) -> bool {
        match &mut self.respond.sink {
            Sink::Stream(stream) => stream.poll_reset(&mut Context::from_waker(waker)).is_ready(),
            Sink::Batch(slot) => slot.is_abandoned(waker),
        }
    }

    /// A read is refused if there is no memory for its reply. A write can no longer be. So a large reply was reserved
    /// before the write was made, and no write is made for a client that does not [keep up](Account::keeps_up).
    fn charge_reply(&mut self, bytes: usize) -> Result<(), Failure> {
        match self.respond.if_dropped {
            _ if bytes <= SMALL_REPLY_BYTES => {}
            IfDropped::OutcomeUnknown => self.charge.correct_to(self.charge.bytes() + bytes),
            IfDropped::NotApplied | IfDropped::Nothing => self.charge.grow(bytes)?,
        }
        Ok(())
    }

    /// Answers a call of the `KV` service.
    pub(super) fn answer_kv(
        mut self,
        header: &ResponseHeader,
        reply: EncodedResponse,
        metrics: &Metrics,
    ) {
        if let Err(why) = self.charge_reply(reply.body_len()) {
            return self.fail(&why, metrics);
        }
        if let Sink::Batch(slot) = &self.respond.sink {
            self.respond.if_dropped = IfDropped::Nothing;
            return slot.answer(header, reply, self.charge);
        }
        let Some(mut stream) = self.respond.begin_answer() else { return };
        let (mut frames, rest) = frame(header, reply);
        // The charge goes with the last piece, since one buffer may be behind them all.
        for next in rest {
            let frames = std::mem::replace(&mut frames, next);
            let _ = stream.send_data(Outgoing::new(frames, self.charge.another(), None), false);
        }
        let _ = stream.send_data(Outgoing::new(frames, self.charge, None), false);
        let _ = stream.send_trailers(trailers(&Status::OK));
    }

    pub(super) fn fail(mut self, why: &Failure, metrics: &Metrics) {
        metrics.failure(Cause::of(why));
        match self.stopwatch {
            Some(stopwatch) => stopwatch.stop(Some(why), &self.requester),
            None => metrics.calls.failed(self.method, why),
        }
        audit::note_failure(&self.requester, self.method, why);
        self.respond.fail(why);
    }
}

/// The messages that a client sends in one call.
pub(super) struct Requests {
    body: Body,
    deframer: Deframer,
}

enum Body {
    /// The connection's own task reads it after each turn.
    Direct(RecvStream),
    Detached(Inbox),
}

impl Requests {
    /// Sets the limit on the size of a message. Whatever has arrived and has not been taken is dropped.
    pub(super) fn up_to(self, message_bytes_max: usize) -> Self {
        Self { deframer: Deframer::new(message_bytes_max), ..self }
    }

    /// The next message, or `None` after the last. What arrives is added to `charge`. It is safe to
    /// cancel this and call it again.
    pub(super) async fn next(&mut self, charge: &mut Charge) -> Result<Option<Bytes>, Failure> {
        let next = self.receive(charge).await;
        charge.await_client(false);
        next
    }

    async fn receive(&mut self, charge: &mut Charge) -> Result<Option<Bytes>, Failure> {
        let cut_short = || Failure::Invalid("the request was cut short".to_owned());
        loop {
            match self.deframer.pop() {
                Ok(None) => {}
                Ok(message) => return Ok(message),
                Err(status) if status.code == Code::ResourceExhausted => {
                    return Err(Failure::TooLarge);
                }
                Err(status) => return Err(Failure::NotServed(status.message)),
            }
            let chunk = match &mut self.body {
                Body::Direct(body) => charge.receive(inbox::next_chunk(body)).await?,
                Body::Detached(inbox) => charge.receive(inbox.next_chunk()).await?,
            };
            let Some(chunk) = chunk else {
                return if self.deframer.is_empty() { Ok(None) } else { Err(cut_short()) };
            };
            charge.grow(chunk.len())?;
            // The deframer keeps a first chunk as it is, which would keep a whole read buffer alive.
            let is_last = matches!(&self.body, Body::Direct(body) if body.is_end_stream());
            let must_copy = self.deframer.is_empty() && !is_last;
            self.deframer.push(if must_copy { Bytes::copy_from_slice(&chunk) } else { chunk });
        }
    }
}

/// Permission to send one batch on a stream. It is released when the batch has been written.
pub(super) type BatchPermit = OwnedSemaphorePermit;

/// The sending side of a call that is answered with many messages.
pub(super) struct Replies {
    stream: SendStream<Outgoing>,
    requester: Requester,
    method: MethodId,
    batch_permits: Arc<Semaphore>,
    pub(super) account: Arc<Account>,
    /// It covers the call itself, and whatever else lasts as long.
    pub(super) charge: Charge,
    stopwatch: Option<Box<Stopwatch>>,
}

impl Replies {
    /// Waits until the client has read enough for another batch.
    pub(super) fn batch_permit(&self) -> impl Future<Output = BatchPermit> + use<> {
        let batch_permits = Arc::clone(&self.batch_permits);
        async { batch_permits.acquire_owned().await.expect("it is never closed") }
    }

    pub(super) fn try_batch_permit(&self) -> Option<BatchPermit> {
        Arc::clone(&self.batch_permits).try_acquire_owned().ok()
    }

    /// Waits for something, but no longer than the client does.
    pub(super) async fn unless_abandoned<T>(
        &mut self,
        awaited: impl Future<Output = T>,
    ) -> Result<T, Failure> {
        tokio::select! {
            biased;
            () = self.abandoned() => Err(Failure::Abandoned),
            outcome = awaited => Ok(outcome),
        }
    }

    /// Waits until the client has gone.
    pub(super) async fn abandoned(&mut self) {
        let _ = poll_fn(|cx| self.stream.poll_reset(cx)).await;
    }

    /// Queues the reply to one request, if there is memory for it.
    pub(super) fn send(&mut self, reply: &impl Message) -> Result<(), Failure> {
        self.send_frames(grpc::encode(reply))
    }

    /// Queues the framed replies to several requests, if there is memory for them.
    pub(super) fn send_frames(&mut self, frames: Bytes) -> Result<(), Failure> {
        let charge = self.account.charge(Pool::Calls, frames.len() + SMALL_REPLY_BYTES)?;
        self.queue(Outgoing::new(frames, charge, None))
    }

    /// Queues framed messages, with the memory that was reserved for them.
    pub(super) fn send_batch(
        &mut self,
        mut frames: Bytes,
        mut reserved: Charge,
        batch_permit: BatchPermit,
    ) -> Result<(), Failure> {
        reserved.correct_to(frames.len());
        if frames.len() > FRAME_BYTES_MAX && reserved.should_share() {
            let own = Bytes::copy_from_slice(&frames.split_to(OWN_PREFIX_BYTES));
            self.queue(Outgoing::new(own, reserved.another(), None))?;
            frames = reserved.share(frames);
        }
        self.queue(Outgoing::new(frames, reserved, Some(batch_permit)))
    }

    /// Likewise, if the call's own charge covers them.
    pub(super) fn send_covered(
        &mut self,
        frames: Bytes,
        batch_permit: BatchPermit,
    ) -> Result<(), Failure> {
        self.queue(Outgoing::new(frames, self.charge.another(), Some(batch_permit)))
    }

    fn queue(&mut self, outgoing: Outgoing) -> Result<(), Failure> {
        let sent = self.stream.send_data(outgoing, false);
        sent.map_err(|_| Failure::Unavailable("the client has gone".to_owned()))
    }

    pub(super) fn end(mut self, outcome: &Result<(), Failure>) {
        if let Err(why) = outcome {
            audit::note_failure(&self.requester, self.method, why);
        }
        let status = outcome.as_ref().map_or_else(status, |()| Status::OK);
        if let Some(stopwatch) = self.stopwatch {
            stopwatch.stop(outcome.as_ref().err(), &self.requester);
        }
        let _ = self.stream.send_trailers(trailers(&status));
    }
}

/// Frames a reply as one gRPC message, and returns its first piece and the rest. Only a small body
/// is copied.
fn frame(header: &ResponseHeader, mut reply: EncodedResponse) -> (Bytes, Vec<Bytes>) {
    const PREFIX_BYTES: usize = 5;
    /// The header's key and length.
    const HEADER_PREFIX_BYTES: usize = 2;
    let body_len = reply.body_len();
    let copied = if body_len <= PART_BYTES_MAX { body_len } else { 0 };
    // With room to spare, it would take another allocation to become `Bytes`.
    let mut first =
        Vec::with_capacity(PREFIX_BYTES + HEADER_PREFIX_BYTES + header.encoded_len() + copied);
    first.put_bytes(0, PREFIX_BYTES);
    EncodedResponse::encode_header(header, &mut first);
    let message_len = (first.len() - PREFIX_BYTES + body_len) as u32;
    first[1..PREFIX_BYTES].copy_from_slice(&message_len.to_be_bytes());
    if copied == body_len {
        for piece in reply.body.drain(..) {
            first.extend_from_slice(&piece);
        }
    }
    (first.into(), reply.body)
}

pub(super) fn status(failure: &Failure) -> Status {
    Status::new(failure.code(), tidemark_disk::with_names(&failure.to_string()))
}

/// A map would otherwise take room for six, which is 624 bytes.
fn one_header() -> HeaderMap {
    HeaderMap::with_capacity(1)
}

fn response_head() -> http::Response<()> {
    let mut response_head = http::Response::new(());
    let headers = response_head.headers_mut();
    *headers = one_header();
    headers.insert(CONTENT_TYPE, const { HeaderValue::from_static(grpc::CONTENT_TYPE) });
    response_head
}

fn trailers(status: &Status) -> HeaderMap {
    let mut trailers = one_header();
    write_status(status, &mut trailers);
    trailers
}

/// A compressed message is refused with `UNIMPLEMENTED`, and gRPC then asks for the encodings that are read.
fn write_status(status: &Status, headers: &mut HeaderMap) {
    status.write_to(headers);
    if status.code == Code::Unimplemented {
        headers.insert("grpc-accept-encoding", HeaderValue::from_static("identity"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::budget::Budget;

    fn anybody() -> Requester {
        Requester::new(tidemark_kv::auth::Principal::anonymous(), 0, None)
    }

    /// Gives a call to `end`, and returns the code that its client then gets.
    async fn code_after(end: impl FnOnce(Call)) -> Code {
        code_of(&Budget::new(0).open_account(), true, |call| end(call.unwrap())).await
    }

    async fn code_of(
        account: &Arc<Account>,
        has_leader: bool,
        end: impl FnOnce(Option<Call>),
    ) -> Code {
        let (near, far) = tokio::io::duplex(1 << 16);
        let (mut client, connection) = h2::client::handshake(near).await.unwrap();
        tokio::spawn(connection);
        let head = http::Request::post("http://node/").body(()).unwrap();
        let (response, _body) = client.send_request(head, true).unwrap();

        let mut server = h2::server::Builder::new().handshake(far).await.unwrap();
        let (request, respond) = server.accept().await.unwrap().unwrap();
        let metrics = Metrics::new(std::sync::Weak::new(), std::time::Duration::ZERO);
        end(Call::admit(
            MethodId::of("/"),
            request.into_body(),
            respond,
            anybody(),
            (account, Pool::Calls),
            || Failure::no_room(has_leader),
            &metrics,
        ));
        tokio::spawn(async move { server.accept().await.map(drop) });
        let response = response.await.expect("the stream is not reset");
        Code::from_number(response.headers()["grpc-status"].to_str().unwrap().parse().unwrap())
    }

    #[tokio::test]
    async fn a_reset_and_a_closed_connection_each_wake_whoever_has_asked_about_the_call() {
        struct Woken(tokio::sync::Notify);
        impl std::task::Wake for Woken {
            fn wake(self: Arc<Self>) {
                self.0.notify_one();
            }
        }
        for is_reset in [true, false] {
            let (near, far) = tokio::io::duplex(1 << 16);
            let (mut client, connection) = h2::client::handshake(near).await.unwrap();
            let connection = tokio::spawn(connection);
            let head = http::Request::post("http://node/").body(()).unwrap();
            let (_response, mut body) = client.send_request(head, true).unwrap();
            let mut server = h2::server::Builder::new().handshake(far).await.unwrap();
            let (_, stream) = server.accept().await.unwrap().unwrap();
            tokio::spawn(async move { server.accept().await.map(drop) });
            let respond =
                Unanswered { sink: Sink::Stream(stream), if_dropped: IfDropped::NotApplied };
            let charge = Budget::new(0).open_account().empty(Pool::Calls);
            let mut responder = Responder {
                respond,
                requester: anybody(),
                charge,
                method: MethodId::of("/"),
                stopwatch: None,
            };

            let woken = Arc::new(Woken(tokio::sync::Notify::new()));
            assert!(!responder.is_abandoned(&Arc::clone(&woken).into()));
            if is_reset {
                body.send_reset(h2::Reason::CANCEL);
            } else {
                connection.abort();
            }
            let patience = std::time::Duration::from_secs(30);
            tokio::time::timeout(patience, woken.0.notified()).await.expect("it is woken");
            assert!(responder.is_abandoned(Waker::noop()));
        }
    }

    #[tokio::test]
    async fn a_call_that_finds_no_memory_is_sent_elsewhere_if_there_is_no_leader() {
        let account = Budget::new(0).open_account();
        let _all = account.charge(Pool::Calls, 1 << 30).unwrap();
        assert_eq!(code_of(&account, true, drop).await, Code::ResourceExhausted);
        assert_eq!(code_of(&account, false, drop).await, Code::Unavailable);
    }

    #[tokio::test]
    async fn a_call_that_is_dropped_before_it_can_take_effect_is_not_applied() {
        assert_eq!(code_after(drop).await, Code::Unavailable);
    }

    #[tokio::test]
    async fn a_write_that_is_dropped_by_a_panic_has_an_unknown_outcome() {
        let panic_while_holding = |mut call: Call| {
            let holder = std::thread::spawn(move || {
                call.note_may_take_effect();
                panic!("the driver has a bug");
            });
            holder.join().unwrap_err();
        };
        assert_eq!(code_after(panic_while_holding).await, Code::Unknown);
    }
}
