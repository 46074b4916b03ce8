//! Maps the path of a gRPC call to the method that answers it.

use std::sync::Arc;
use std::time::Duration;

use http::HeaderValue;
use http::request::Parts;
use prost::Message;
use tidemark_core::Failure;
use tidemark_etcd::method;
use tidemark_kv::Request;

use super::call::Call;
use super::service::{Service, not_served};
use super::session::{CallState, Session, parse_timeout};
use super::{decode, own};
use crate::config::RangeCount;

/// The metadata with which a caller overrides `--range-count`.
const RANGE_COUNT_KEY: &str = "tidemark-range-count";

type Decode = fn(bytes::Bytes) -> Result<Request, Failure>;

/// The method that a call names, with the few request headers that it needs.
pub(super) enum Method {
    Kv { decode: Decode, timeout: Option<Duration> },
    Other(Other),
}

/// The methods outside the `KV` service, which are rare enough that their speed does not matter.
pub(super) enum Other {
    Watch { needs_leader: bool },
    Backup,
    Status,
    OwnStatus,
    Init,
    Alarm,
    MoveLeader,
    MemberList,
    MemberAdd,
    MemberPromote,
    MemberRemove,
    Refused(Failure),
}

impl Method {
    pub(super) fn of(head: &Parts, default_count: RangeCount) -> Self {
        let kv = |decode: Decode| Self::Kv {
            decode,
            timeout: head.headers.get("grpc-timeout").and_then(parse_timeout),
        };
        Self::Other(match head.uri.path() {
            method::PUT => return kv(|bytes| decode::flat(bytes).map(Request::Put)),
            method::TXN => return kv(|bytes| decode::txn(bytes).map(Request::Txn)),
            method::RANGE => match range_count(head, default_count) {
                Ok(RangeCount::Exact) => {
                    return kv(|bytes| decode::flat(bytes).map(Request::Range));
                }
                Ok(RangeCount::Skip) => return kv(|bytes| decode::flat(bytes).map(Request::Page)),
                Err(why) => Other::Refused(why),
            },
            method::DELETE_RANGE => {
                return kv(|bytes| decode::flat(bytes).map(Request::DeleteRange));
            }
            method::WATCH => Other::Watch {
                needs_leader: head.headers.get("hasleader").is_some_and(|value| value == "true"),
            },
            own::BACKUP => Other::Backup,
            method::STATUS => Other::Status,
            own::STATUS => Other::OwnStatus,
            own::INIT => Other::Init,
            method::ALARM => Other::Alarm,
            method::MOVE_LEADER => Other::MoveLeader,
            method::MEMBER_LIST => Other::MemberList,
            method::MEMBER_ADD => Other::MemberAdd,
            method::MEMBER_PROMOTE => Other::MemberPromote,
            method::MEMBER_REMOVE => Other::MemberRemove,
            path => Other::Refused(not_served(path)),
        })
    }
}

fn range_count(head: &Parts, default: RangeCount) -> Result<RangeCount, Failure> {
    match head.headers.get(RANGE_COUNT_KEY).map(HeaderValue::as_bytes) {
        None => Ok(default),
        Some(b"exact") => Ok(RangeCount::Exact),
        Some(b"skip") => Ok(RangeCount::Skip),
        Some(_) => Err(Failure::Invalid(format!("{RANGE_COUNT_KEY} must be `exact` or `skip`"))),
    }
}

/// Receives a call's request, runs its method, and sends the reply.
pub(super) async fn route(
    service: &Arc<Service>,
    session: &Session,
    method: Method,
    mut call: Call<'_>,
) {
    let (decode, timeout) = match method {
        Method::Kv { decode, timeout } => (decode, timeout.unwrap_or(service.call_timeout)),
        // Boxed, so that the future of every put is not as large as the largest of these.
        Method::Other(other) => return Box::pin(route_other(service, other, call)).await,
    };
    let request = match call.request().await.and_then(decode) {
        Ok(request) => request,
        Err(why) => return call.fail(&why),
    };
    let is_write = !request.is_read_only();
    let state = CallState::default();
    let outcome = tokio::select! {
        biased;
        () = call.cancelled() => Err(Failure::Abandoned),
        outcome = service.kv(session, request, &state) => outcome,
        () = tokio::time::sleep(timeout) => Err(state.timed_out(is_write)),
    };
    match outcome {
        Ok(reply) => {
            call.answer_kv(&service.backend.status.header(reply.revision), reply, is_write);
        }
        Err(why) => call.fail(&why),
    }
}

async fn route_other(service: &Arc<Service>, method: Other, call: Call<'_>) {
    match method {
        Other::Watch { needs_leader } => super::watch::start(service, call, needs_leader),
        Other::Backup => super::backup::start(service, call).await,
        Other::Status => unary(call, |own::Empty {}| async { Ok(service.status()) }).await,
        Other::OwnStatus => unary(call, |own::Empty {}| async { Ok(service.own_status()) }).await,
        Other::Init => unary(call, |request| service.init(request)).await,
        Other::Alarm => unary(call, |request| async move { service.alarm(request) }).await,
        Other::MoveLeader => unary(call, |request| service.move_leader(request)).await,
        Other::MemberList => unary(call, |request| service.member_list(request)).await,
        Other::MemberAdd => unary(call, |request| service.member_add(request)).await,
        Other::MemberPromote => unary(call, |request| service.member_promote(request)).await,
        Other::MemberRemove => unary(call, |request| service.member_remove(request)).await,
        Other::Refused(why) => call.fail(&why),
    }
}

/// Serves a method that has one small request and one reply.
async fn unary<Q: Message + Default, A: Message, F: Future<Output = Result<A, Failure>>>(
    mut call: Call<'_>,
    answer: impl FnOnce(Q) -> F,
) {
    let request = call.request().await.and_then(decode::small);
    match async { answer(request?).await }.await {
        Ok(reply) => call.answer_write(&reply),
        Err(why) => call.fail(&why),
    }
}
