//! Whoever waits for the answer to a call that the core has.

use std::task::{Context, Waker};
use std::time::Instant;

use tidemark_core::{Allowance, Answer, Client, Failure, Reply};
use tidemark_kv::{EncodedResponse, Refusal};
use tokio::sync::oneshot;

use crate::api::budget::{Charge, Pool};
use crate::api::call::Responder;
use crate::api::call::audit::Witness;
use crate::api::call::patience::GivenUp;
use crate::observe::calls::CallKind;
use crate::observe::metrics::Metrics;
use crate::observe::shared_status::SharedStatus;
use crate::observe::slow_log::{Answered, Subject};

pub(crate) enum Caller {
    /// A client of the `KV` service. The driver queues the answer on its connection.
    /// It is boxed, since a call passes through a dozen queues.
    Stream(Box<Stream>),
    /// A task of this node, which makes a call as a part of some other method.
    Task(oneshot::Sender<Answer>, Terms),
}

/// What a task attaches to its call.
#[derive(Default)]
pub(crate) struct Terms {
    /// It stands for the request, which the core may have for longer than the task waits.
    pub(in crate::api) _charge: Option<Charge>,
    /// Whether the call is refused as overload, and has no effect, if it turns out to be costly.
    pub(in crate::api) must_be_cheap: bool,
    /// What the first attempt may use. A task that raises this must itself bound the number of its calls.
    pub(in crate::api) allowance: Allowance,
    /// Whether it is one attempt at a standby's call, so that no further one is made here.
    pub(in crate::api) is_relayed: bool,
    /// Cancels the call, although the task waits on for its outcome.
    pub(in crate::api) given_up: Option<GivenUp>,
}

/// Takes over a call whose range has turned out to be too large for an ordinary reply.
pub(in crate::api) type Fallback = Box<dyn FnOnce(Responder) + Send>;

pub(crate) struct Stream {
    responder: Responder,
    connection: u64,
    is_write: bool,
    subject: Subject,
    began: Instant,
    /// The memory that is set aside for a large reply. Only a costly call has any.
    reserved: Option<Charge>,
    fallback: Option<Fallback>,
    witness: Option<Witness>,
}

impl Caller {
    pub(in crate::api) fn of(
        mut responder: Responder,
        connection: u64,
        (subject, is_write): (Subject, bool),
        fallback: Option<Fallback>,
        witness: Option<Witness>,
    ) -> Self {
        if is_write {
            responder.note_may_take_effect();
        }
        Self::Stream(Box::new(Stream {
            responder,
            connection,
            is_write,
            subject,
            began: Instant::now(),
            reserved: None,
            fallback,
            witness,
        }))
    }

    /// The number of the client's connection.
    pub(in crate::api) fn connection(&self) -> u64 {
        if let Self::Stream(stream) = self { stream.connection } else { 0 }
    }

    /// When the call arrived, if it is a client's.
    pub(in crate::api) fn began_at(&self) -> Option<Instant> {
        if let Self::Stream(stream) = self { Some(stream.began) } else { None }
    }

    /// Whether the call has probably waited in its socket.
    pub(in crate::api) fn is_late(&self) -> bool {
        matches!(self, Self::Stream(stream) if stream.responder.requester.is_behind())
    }

    /// When the call arrived, if it is a client's write.
    pub fn write_began_at(&self) -> Option<Instant> {
        let Self::Stream(stream) = self else { return None };
        stream.is_write.then_some(stream.began)
    }

    pub fn answer(self, answer: Answer, status: &SharedStatus, metrics: &Metrics, now: Instant) {
        let Stream { responder, is_write, subject, began, reserved, fallback, witness, .. } =
            match self {
                Self::Stream(stream) => *stream,
                Self::Task(sender, _) => return drop(sender.send(answer)),
            };
        let (method, took) = (responder.method, now.saturating_duration_since(began));
        let outcome = answer.and_then(encoded);
        if let Some(witness) = witness {
            witness(outcome.as_ref());
        }
        let fallback =
            fallback.filter(|_| matches!(outcome, Err(Failure::Refused(Refusal::RangeTooLarge))));
        // A range that goes on in pieces counts as answered now, since the rest is at its client's pace.
        let failure = outcome.as_ref().err().filter(|_| fallback.is_none());
        if failure.is_none() {
            metrics.calls.succeeded(
                method,
                if is_write { CallKind::Write } else { CallKind::Read },
                took,
            );
        }
        let answered = Answered {
            method,
            client: &responder.requester,
            subject: &subject,
            took,
            is_costly: reserved.is_some(),
            failure,
            reply_bytes: outcome.as_ref().ok().map(EncodedResponse::body_len),
        };
        metrics.slow_log.note(&answered, now);
        drop(reserved);
        match (outcome, fallback) {
            (Ok(reply), _) => {
                responder.answer_kv(&status.header(reply.revision), reply, metrics);
            }
            (Err(_), Some(fallback)) => fallback(responder),
            (Err(why), None) => responder.fail(&why, metrics),
        }
    }
}

impl Client for Caller {
    fn has_left(&mut self, waker: &Waker) -> bool {
        match self {
            Self::Stream(stream) => stream.responder.is_abandoned(waker),
            // A poll finds nothing while the driver's task has used up its budget with tokio.
            Self::Task(sender, terms) => {
                let context = &mut Context::from_waker(waker);
                sender.is_closed()
                    || sender.poll_closed(context).is_ready()
                    || terms
                        .given_up
                        .as_mut()
                        .is_some_and(|it| it.as_mut().poll(context).is_ready())
            }
        }
    }

    fn reserve_reply(&mut self, bytes: usize) -> bool {
        let stream = match self {
            Self::Stream(stream) => stream,
            Self::Task(_, terms) => return !terms.must_be_cheap,
        };
        stream.reserved = None;
        stream.reserved = stream.responder.charge.account().charge(Pool::Calls, bytes).ok();
        stream.reserved.is_some()
    }

    fn is_relay(&self) -> bool {
        matches!(self, Self::Task(_, terms) if terms.is_relayed)
    }

    fn keeps_up(&self) -> bool {
        let Self::Stream(stream) = self else { return true };
        stream.responder.charge.account().keeps_up()
    }
}

pub(in crate::api) fn encoded(reply: Reply) -> Result<EncodedResponse, Failure> {
    match reply {
        Reply::Encoded(reply, _) => Ok(reply),
        Reply::Drafted(..) | Reply::Members(_) | Reply::Passed(_) => Err(mismatched_reply()),
    }
}

/// The failure for a reply of the wrong kind, which only a faulty leader sends.
pub(in crate::api) fn mismatched_reply() -> Failure {
    Failure::OutcomeUnknown("the leader's answer was for another kind of request".to_owned())
}
