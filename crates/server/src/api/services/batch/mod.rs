//! `KV.Batch`, the *batched stream*, which carries many requests in a message.
//!
//! This module only finds the requests and numbers them. Each then takes the path of its single call, from
//! [`Kv::serve_message`] on, so rights, limits, overload and errors are the same. The stream runs in its connection's
//! turns, and a request has no task, future or channel.
//!
//! **Every request is either answered, or lies at or beyond the `refused_from` that the client is told.** The latter
//! have not been looked at. Only a broken connection leaves a client without either word.

mod split;

use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, LazyLock};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::Bytes;
use h2::RecvStream;
use tidemark_core::Failure;
use tidemark_etcd::method;
use tidemark_kv::WriteMethod;
use tokio::task::yield_now;

use self::split::{Broken, Envelope, Next, Splitter};
use super::kv::{Kv, RangeCount};
use crate::api::REQUEST_BYTES_MAX;
use crate::api::budget::{Charge, Pool};
use crate::api::call::outbox::Outbox;
use crate::api::call::requester::Requester;
use crate::api::call::{Call, Responder};
use crate::api::service::Service;
use crate::observe::calls::MethodId;

/// What a `Request` may have beside its operation.
const ENVELOPE_BYTES_MAX: usize = 32;
/// What an open stream takes beside a call's usual memory, with the longest token.
const STREAM_BYTES: usize = 4 << 10;
/// How long a stream takes requests before other connections get the thread. It looks at the clock after so many.
const TURN: Duration = Duration::from_micros(200);
const REQUESTS_PER_LOOK: u64 = 16;

/// An operation's field in a `Request` and in a `Reply`, and the method that it stands for.
type Operation = (u32, MethodId, Option<WriteMethod>);

static OPERATIONS: LazyLock<[Operation; 5]> = LazyLock::new(|| {
    [
        (1, method::RANGE, None),
        (2, method::PUT, Some(WriteMethod::Put)),
        (3, method::DELETE_RANGE, Some(WriteMethod::DeleteRange)),
        (4, method::TXN, Some(WriteMethod::Txn)),
        (14, method::ADD, Some(WriteMethod::Add)),
    ]
    .map(|(field, path, write)| (field, MethodId::of(path), write))
});

/// Serves a stream until it has ended. The connection must poll this after each of its turns.
///
/// `identify` says who makes a request now, since a token can expire. The stream winds down once it is `sent_away`.
pub(in crate::api) async fn serve(
    service: &Arc<Service>,
    (mut call, needs_leader): (Call, bool),
    identify: impl Fn() -> Requester,
    sent_away: impl Future<Output = Failure>,
) {
    if let Err(why) = call.charge().settle(STREAM_BYTES) {
        return call.fail(&why, &service.metrics);
    }
    let Some((body, outbox, standing)) = call.into_batch(&service.backend.status) else { return };
    let mut stream = Stream {
        body: Some(body),
        splitter: Splitter::new(REQUEST_BYTES_MAX + ENVELOPE_BYTES_MAX),
        buffered: standing.account().empty(Pool::Calls),
        unreleased_bytes: 0,
        outcome: None,
        intake: Intake { service, outbox, standing, needs_leader, taken: 0, answered: 0 },
    };
    let mut sent_away = pin!(sent_away);
    poll_fn(|cx| {
        if stream.outcome.is_none()
            && let Poll::Ready(why) = sent_away.as_mut().poll(cx)
        {
            stream.stop_taking(Err(why));
        }
        stream.poll(cx, &identify)
    })
    .await;
}

struct Stream<'a> {
    /// It is `None` once the client has sent all.
    body: Option<RecvStream>,
    splitter: Splitter,
    /// It covers the splitter.
    buffered: Charge,
    /// What has arrived and still counts against HTTP/2's window. That bounds the requests which wait for a turn.
    unreleased_bytes: usize,
    /// How the stream will end, once it takes no more requests.
    outcome: Option<Result<(), Failure>>,
    intake: Intake<'a>,
}

impl Stream<'_> {
    fn poll(&mut self, cx: &mut Context<'_>, identify: impl Fn() -> Requester) -> Poll<()> {
        if self.receive(cx).is_err() {
            return Poll::Ready(());
        }
        if self.outcome.is_none() {
            match self.take_requests(&identify()) {
                Ok(true) => drop(pin!(yield_now()).poll(cx)),
                Ok(false) if self.body.is_some() => self.release_window(),
                Ok(false) if self.splitter.is_at_boundary() => self.outcome = Some(Ok(())),
                Ok(false) => self.stop_taking(Err(Failure::Invalid(
                    "the last message was cut short".to_owned(),
                ))),
                Err(why) => self.stop_taking(Err(why)),
            }
        }
        if self.outcome.is_some() {
            self.release_window();
        }
        let Intake { outbox, taken, answered, .. } = &mut self.intake;
        let Some(count) = outbox.flush(cx) else { return Poll::Ready(()) };
        *answered = count;
        match &self.outcome {
            Some(outcome) if answered == taken => {
                outbox.end(*taken, outcome);
                Poll::Ready(())
            }
            _ => Poll::Pending,
        }
    }

    /// Takes all that has arrived out of h2, where nothing is charged for it.
    fn receive(&mut self, cx: &mut Context<'_>) -> Result<(), h2::Error> {
        while let Some(Poll::Ready(chunk)) = self.body.as_mut().map(|it| it.poll_data(cx)) {
            let Some(chunk) = chunk.transpose()? else {
                // The connection's other calls need the window back.
                self.release_window();
                self.body = None;
                break;
            };
            self.unreleased_bytes += chunk.len();
            if self.outcome.is_none() {
                self.splitter.push(&chunk);
            }
        }
        Ok(())
    }

    fn release_window(&mut self) {
        if let Some(body) = self.body.as_mut().filter(|_| self.unreleased_bytes > 0) {
            let _ =
                body.flow_control().release_capacity(std::mem::take(&mut self.unreleased_bytes));
        }
    }

    /// Passes on the requests that have arrived, for one turn. Returns whether any may be left.
    fn take_requests(&mut self, requester: &Requester) -> Result<bool, Failure> {
        let (ends, taken_before) = (Instant::now() + TURN, self.intake.taken);
        let has_more = loop {
            match self.splitter.next() {
                Ok(Next::Request(request)) => self.intake.take(requester, Ok(request))?,
                Ok(Next::TooLarge) => self.intake.take(requester, Err(Failure::TooLarge))?,
                Ok(Next::Incomplete) => break false,
                Err(Broken::Compressed) => {
                    return Err(Failure::NotServed(
                        "compressed messages are not supported".to_owned(),
                    ));
                }
                Err(Broken::Malformed) => {
                    return Err(Failure::Invalid("a message is no BatchRequest".to_owned()));
                }
            }
            if self.intake.taken.is_multiple_of(REQUESTS_PER_LOOK) && ends <= Instant::now() {
                break true;
            }
        };
        // Only a request that stays unfinished awaits the client.
        if self.intake.taken > taken_before {
            self.buffered.await_client(false);
        }

        let held_bytes = self.splitter.compact();
        if self.buffered.cover(Pool::Calls, held_bytes).is_err() {
            if has_more {
                return Err(self.intake.no_room());
            }
            if self.splitter.skip_next() {
                self.intake.take(requester, Err(Failure::Overloaded))?;
            }
        }
        self.buffered.correct_to(self.splitter.compact());
        self.buffered.await_client(!has_more);
        Ok(has_more)
    }

    fn stop_taking(&mut self, outcome: Result<(), Failure>) {
        self.intake.outbox.refuse_from(self.intake.taken);
        self.outcome = Some(outcome);
        self.splitter = Splitter::new(0);
        self.buffered.correct_to(0);
    }
}

/// Turns requests into calls.
struct Intake<'a> {
    service: &'a Arc<Service>,
    outbox: Outbox,
    /// The stream's own charge.
    standing: Charge,
    needs_leader: bool,
    /// How many requests have been taken, and how many of those were answered as of the last turn.
    taken: u64,
    answered: u64,
}

impl Intake<'_> {
    /// Takes the next request, or the reason why it was skipped. After an error, no further one may be taken.
    fn take(
        &mut self,
        requester: &Requester,
        request: Result<&[u8], Failure>,
    ) -> Result<(), Failure> {
        let (service, account) = (self.service, self.standing.account());
        let request = request.and_then(open);
        let (field, method, len) = match &request {
            Ok(((field, method, _), it)) => (*field, *method, it.message.len()),
            Err(_) => (0, MethodId::of(method::BATCH), 0),
        };
        let other_calls = account.calls() - 1 + (self.taken - self.answered) as usize;
        let slot = self.outbox.slot(self.taken, field);
        self.taken += 1;
        let mut call = Responder::in_batch(slot, method, requester.clone(), account);
        match call.charge_request(len).and(request) {
            Ok(_) if self.needs_leader && !service.backend.status.has_serving_leader() => {
                call.fail(&Failure::NoLeader, &service.metrics);
            }
            Ok(((.., write), Envelope { message, timeout_ms, skips_count, .. })) => {
                let count = if skips_count { RangeCount::Skip } else { RangeCount::Exact };
                let timeout = (timeout_ms > 0).then(|| Duration::from_millis(timeout_ms.into()));
                let kv = write.map_or_else(|| Kv::range(count), Kv::write).with_timeout(timeout);
                kv.serve_message(service, (call, other_calls), message, || {
                    Bytes::copy_from_slice(message)
                });
            }
            Err(Failure::Overloaded) => {
                service.backend.status.gates.note_full();
                call.fail(&self.no_room(), &service.metrics);
                // A refusal takes memory too, until the client reads it.
                if !account.keeps_up() {
                    return Err(self.no_room());
                }
            }
            Err(why) => call.fail(&why, &service.metrics),
        }
        Ok(())
    }

    fn no_room(&self) -> Failure {
        Failure::no_room(self.service.backend.status.has_leader())
    }
}

fn open(request: &[u8]) -> Result<(Operation, Envelope<'_>), Failure> {
    let known =
        |it: &Envelope<'_>| OPERATIONS.iter().find(|(field, ..)| *field == it.field).copied();
    match Envelope::parse(request).and_then(|it| Some((known(&it)?, it))) {
        Some((_, it)) if it.message.len() > REQUEST_BYTES_MAX => Err(Failure::TooLarge),
        Some(opened) => Ok(opened),
        None => {
            Err(Failure::Invalid("a request needs one operation, and no unknown field".to_owned()))
        }
    }
}
