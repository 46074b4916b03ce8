//! Maps the path of a gRPC call to the method that answers it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::HeaderValue;
use http::request::Parts;
use prost::Message;
use tidemark_core::Failure;
use tidemark_etcd::method;
use tidemark_kv::Request;

use super::call::Call;
use super::service::{Service, not_served};
use super::{decode, own};
use crate::config::RangeCount;
use crate::observe::metrics::Metrics;

// `skip` is off by default, because etcd's clients expect a true count. With it, `etcdctl` got a
// page of ten keys among a million in 21 to 25 ms, against 326 to 347 ms. Send it with each page
// whose count is not needed. See journal/decisions/045-paging-without-a-count.md.
/// The metadata with which a caller overrides `--range-count`.
const RANGE_COUNT_KEY: &str = "tidemark-range-count";
// Off by default, as in etcd, because such a call fails during an election instead of waiting. It
// keeps a node that is cut off from serving old data to watches and serializable reads. That gain
// was not measured. Send it if the caller can try another node. See
// journal/bugs/require-leader-was-ignored.md.
/// The metadata with which a caller asks not to be served by a node that has no leader.
const REQUIRE_LEADER_KEY: &str = "hasleader";

/// A transaction that is wide and larger than this is validated on another thread than the driver's.
const QUICK_TXN_BYTES_MAX: usize = 2 << 10;

type Decode = fn(Bytes) -> Result<Request, Failure>;

/// The method that a call names, with the few request headers that it needs.
pub(super) enum Method {
    Kv(Kv),
    Other(Other),
}

/// A method of the `KV` service.
pub(super) struct Kv {
    decode: Decode,
    timeout: Option<Duration>,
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
    pub(super) fn of(head: &Parts, service: &Service) -> Self {
        let needs_leader =
            head.headers.get(REQUIRE_LEADER_KEY).is_some_and(|value| value == "true");
        // A watch has a check of its own, which goes on for as long as it is open.
        if needs_leader && head.uri.path() != method::WATCH && !service.backend.status.has_leader()
        {
            return Self::Other(Other::Refused(Failure::NoLeader));
        }
        let kv = |decode: Decode| {
            Self::Kv(Kv {
                decode,
                timeout: head.headers.get("grpc-timeout").and_then(parse_timeout),
            })
        };
        Self::Other(match head.uri.path() {
            method::PUT => return kv(|bytes| decode::flat(bytes).map(Request::Put)),
            method::TXN => return kv(|bytes| decode::txn(bytes).map(Request::Txn)),
            method::RANGE => match range_count(head, service.range_count) {
                Ok(RangeCount::Exact) => {
                    return kv(|bytes| decode::flat(bytes).map(Request::Range));
                }
                Ok(RangeCount::Skip) => return kv(|bytes| decode::flat(bytes).map(Request::Page)),
                Err(why) => Other::Refused(why),
            },
            method::DELETE_RANGE => {
                return kv(|bytes| decode::flat(bytes).map(Request::DeleteRange));
            }
            method::WATCH => Other::Watch { needs_leader },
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

/// Reads a `grpc-timeout` header: up to eight digits and a unit.
fn parse_timeout(header: &HeaderValue) -> Option<Duration> {
    let (unit, digits) = header.as_bytes().split_last().filter(|(_, digits)| digits.len() <= 8)?;
    let count: u64 = std::str::from_utf8(digits).ok()?.parse().ok()?;
    Some(match unit {
        b'H' => Duration::from_hours(count),
        b'M' => Duration::from_mins(count),
        b'S' => Duration::from_secs(count),
        b'm' => Duration::from_millis(count),
        b'u' => Duration::from_micros(count),
        b'n' => Duration::from_nanos(count),
        _ => return None,
    })
}

impl Kv {
    /// Takes a call whose request has arrived, or has failed to.
    pub(super) fn serve(
        self,
        service: &Arc<Service>,
        connection: u64,
        call: Call,
        request: Result<Bytes, Failure>,
    ) {
        let is_large = request.as_ref().is_ok_and(|bytes| bytes.len() > QUICK_TXN_BYTES_MAX);
        match request.and_then(self.decode) {
            Ok(request @ Request::Txn(_)) if is_large && request.is_wide() => {
                let moved = Arc::clone(service);
                service
                    .aside
                    .spawn(async move { moved.submit(call, request, connection, self.timeout) });
            }
            Ok(request) => service.submit(call, request, connection, self.timeout),
            Err(Failure::Overloaded) => {
                call.fail(&Failure::no_room(service.backend.status.has_leader()), &service.metrics);
            }
            Err(why) => call.fail(&why, &service.metrics),
        }
    }
}

impl Other {
    pub(super) fn is_for_operators(&self) -> bool {
        self.changes_cluster() || matches!(self, Self::Backup)
    }

    fn changes_cluster(&self) -> bool {
        match self {
            Self::Init
            | Self::MoveLeader
            | Self::MemberAdd
            | Self::MemberPromote
            | Self::MemberRemove => true,
            Self::Watch { .. }
            | Self::Backup
            | Self::Status
            | Self::OwnStatus
            | Self::Alarm
            | Self::MemberList
            | Self::Refused(_) => false,
        }
    }

    /// Serves the call on another thread than the driver's.
    pub(super) fn serve(self, service: &Arc<Service>, call: Call) {
        let moved = Arc::clone(service);
        service.aside.spawn(async move { serve_other(&moved, self, call).await });
    }
}

async fn serve_other(service: &Arc<Service>, method: Other, mut call: Call) {
    let metrics = &service.metrics;
    if method.changes_cluster() {
        call.note_may_take_effect();
    }
    match method {
        Other::Watch { needs_leader } => super::watch::start(service, call, needs_leader),
        Other::Backup => super::backup::start(service, call).await,
        Other::Status => unary(call, metrics, |own::Empty {}| async { Ok(service.status()) }).await,
        Other::OwnStatus => {
            unary(call, metrics, |own::Empty {}| async { Ok(service.own_status()) }).await;
        }
        Other::Init => unary(call, metrics, |request| service.init(request)).await,
        Other::Alarm => unary(call, metrics, |request| async move { service.alarm(request) }).await,
        Other::MoveLeader => unary(call, metrics, |request| service.move_leader(request)).await,
        Other::MemberList => unary(call, metrics, |request| service.member_list(request)).await,
        Other::MemberAdd => unary(call, metrics, |request| service.member_add(request)).await,
        Other::MemberPromote => {
            unary(call, metrics, |request| service.member_promote(request)).await;
        }
        Other::MemberRemove => unary(call, metrics, |request| service.member_remove(request)).await,
        Other::Refused(why) => call.fail(&why, metrics),
    }
}

/// Serves a method that has one small request and one reply.
async fn unary<Q: Message + Default, A: Message, F: Future<Output = Result<A, Failure>>>(
    mut call: Call,
    metrics: &Metrics,
    answer: impl FnOnce(Q) -> F,
) {
    let request = call.request().await.and_then(decode::small);
    match async { answer(request?).await }.await {
        Ok(reply) => call.answer(&reply),
        Err(why) => call.fail(&why, metrics),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_timeout_is_read_as_grpc_defines_it() {
        let parse = |text| parse_timeout(&HeaderValue::from_static(text));
        assert_eq!(parse("250m"), Some(Duration::from_millis(250)));
        assert_eq!(parse("99999999H"), Some(Duration::from_hours(99_999_999)));
        for malformed in ["", "S", "5", "5s", "-5S", "123456789S"] {
            assert_eq!(parse(malformed), None, "{malformed}");
        }
    }
}
