//! etcd's `KV` service. Its calls go to the driver without a task of their own, and so do those of other
//! services that are one command each.

use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use http::request::Parts;
use http::{HeaderName, HeaderValue};
use tidemark_core::Failure;
use tidemark_etcd::method;
use tidemark_etcd::pb::LeaseGrantRequest;
use tidemark_kv::{Command, Record, Request, WriteMethod};

use crate::api::call::decode;
use crate::api::call::{Call, FRAME_BYTES_MAX, Responder};
use crate::api::service::Service;
use crate::api::services::watch::{Library, proxy};
use crate::gate::{Gate, Gates};

// `skip` is off by default, because etcd's clients expect a true count. With it, `etcdctl` got a
// page of ten keys among a million in 21 to 25 ms, against 326 to 347 ms. Send it with each page
// whose count is not needed. See journal/decisions/045-paging-without-a-count.md.
/// The metadata with which a caller says whether it needs a range's count.
const RANGE_COUNT_KEY: &str = "tidemark-range-count";

/// A transaction that is wide and larger than this is validated on another thread than the driver's.
const QUICK_TXN_BYTES_MAX: usize = 2 << 10;

type Decode = fn(Bytes) -> Result<Request, Failure>;

/// A method of the `KV` service.
pub(in crate::api) struct Kv {
    decode: Decode,
    write: Option<WriteMethod>,
    is_command: bool,
    may_be_proxy: bool,
    timeout: Option<Duration>,
}

pub(in crate::api) fn method(head: &Parts) -> Result<Option<Kv>, Failure> {
    let kv = match head.uri.path() {
        method::PUT => Kv::write(WriteMethod::Put),
        method::TXN => Kv::write(WriteMethod::Txn),
        method::RANGE => Kv {
            may_be_proxy: Library::of(&head.headers) == Library::BareGo,
            ..Kv::range(range_count(head)?)
        },
        method::DELETE_RANGE => Kv::write(WriteMethod::DeleteRange),
        method::ADD => Kv::write(WriteMethod::Add),
        path => {
            let Some(decode) = command(path) else { return Ok(None) };
            Kv { is_command: true, ..Kv::new(decode) }
        }
    };
    Ok(Some(kv.with_timeout(timeout_of(head))))
}

fn command(path: &str) -> Option<Decode> {
    Some(match path {
        method::COMPACT => |bytes| decode::flat(bytes).map(Command::Compact).map(Request::Command),
        crate::api::own::RELEASE_SPANS => {
            |bytes| decode::flat(bytes).map(Command::ReleaseSpans).map(Request::Command)
        }
        method::LEASE_GRANT => |bytes| decode::flat(bytes).map(grant).map(Request::Command),
        method::LEASE_TIME_TO_LIVE => {
            |bytes| decode::flat(bytes).map(Command::TimeToLive).map(Request::Command)
        }
        method::LEASE_LEASES => {
            |bytes| decode::flat(bytes).map(Command::ListLeases).map(Request::Command)
        }
        _ => return None,
    })
}

/// Gives a grant that has no id a positive one.
///
/// A process's ids rise from a random start, so that leases which end together have neighbouring rows. The
/// steps are random too, or a client that added one to its id would take the next client's.
pub(super) fn grant(mut request: LeaseGrantRequest) -> Command {
    static NEXT_ID: LazyLock<AtomicI64> = LazyLock::new(|| fastrand::i64(1 << 60..7 << 60).into());
    if request.id == 0 {
        request.id = NEXT_ID.fetch_add(fastrand::i64(1..1 << 10), Ordering::Relaxed);
    }
    Command::Grant(request)
}

/// Whether a `Range` with a limit counts the keys beyond it.
#[derive(Clone, Copy)]
pub(super) enum RangeCount {
    /// It counts every key in the range, as etcd does.
    Exact,
    /// It stops once the page is full, and gives a count of -1.
    Skip,
}

fn range_count(head: &Parts) -> Result<RangeCount, Failure> {
    match head
        .headers
        .get(const { HeaderName::from_static(RANGE_COUNT_KEY) })
        .map(HeaderValue::as_bytes)
    {
        None | Some(b"exact") => Ok(RangeCount::Exact),
        Some(b"skip") => Ok(RangeCount::Skip),
        Some(_) => Err(Failure::Invalid(format!("{RANGE_COUNT_KEY} must be `exact` or `skip`"))),
    }
}

/// The time that a call's client has given it.
pub(in crate::api) fn timeout_of(head: &Parts) -> Option<Duration> {
    head.headers.get(const { HeaderName::from_static("grpc-timeout") }).and_then(parse_timeout)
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
    fn new(decode: Decode) -> Self {
        Self { decode, write: None, is_command: false, may_be_proxy: false, timeout: None }
    }

    pub(super) fn range(count: RangeCount) -> Self {
        Self::new(match count {
            RangeCount::Exact => |bytes| decode::flat(bytes).map(Request::Range),
            RangeCount::Skip => |bytes| decode::flat(bytes).map(Request::Page),
        })
    }

    pub(super) fn write(method: WriteMethod) -> Self {
        let decode: Decode = match method {
            WriteMethod::Put => |bytes| decode::flat(bytes).map(Request::Put),
            WriteMethod::DeleteRange => |bytes| decode::flat(bytes).map(Request::DeleteRange),
            WriteMethod::Txn => |bytes| decode::txn(bytes).map(Request::Txn),
            WriteMethod::Add => |bytes| decode::flat(bytes).map(Request::Add),
        };
        Self { write: Some(method), ..Self::new(decode) }
    }

    pub(super) fn with_timeout(self, timeout: Option<Duration>) -> Self {
        Self { timeout, ..self }
    }

    fn writes(&self, request: &[u8]) -> bool {
        self.write.is_some_and(|it| !matches!(it, WriteMethod::Txn) || decode::txn_writes(request))
    }

    /// The gate that a request must pass, while the node sheds any calls. Commands are left to the core.
    fn gate_for<'a>(&self, request: &[u8], gates: &'a Gates) -> Option<&'a Gate> {
        if self.is_command || (gates.writes.is_open() && gates.reads.is_open()) {
            return None;
        }
        Some(if self.writes(request) { &gates.writes } else { &gates.reads })
    }

    /// Takes a call whose request has arrived, or has failed to.
    pub(in crate::api) fn serve(
        self,
        service: &Arc<Service>,
        call: Call,
        request: Result<Bytes, Failure>,
    ) {
        let (other_calls, call) = (call.other_calls(), call.into_responder());
        match request {
            Ok(message) => {
                self.serve_message(service, (call, other_calls), &message, || kept(&message));
            }
            Err(Failure::Overloaded) => {
                call.fail(&Failure::no_room(service.backend.status.has_leader()), &service.metrics);
            }
            Err(why) => call.fail(&why, &service.metrics),
        }
    }

    /// Takes one request, whose connection has so many other calls open. `keep` gives the message as it may be kept.
    pub(super) fn serve_message(
        self,
        service: &Arc<Service>,
        (call, other_calls): (Responder, usize),
        message: &[u8],
        keep: impl FnOnce() -> Bytes,
    ) {
        let status = &service.backend.status;
        let gate = self.gate_for(message, &status.gates);
        if gate.is_some_and(|gate| !gate.admits(other_calls)) {
            return call.fail(&Failure::Overloaded, &service.metrics);
        }
        if let Some(method) = self.write
            && service.backend.store.differing_rows() == 0
            && let Some((record, first_key)) =
                Record::of_message(call.requester.principal(), method, message, || status.version())
        {
            return service.submit_record(call, record, first_key, self.timeout);
        }
        let is_large = message.len() > QUICK_TXN_BYTES_MAX;
        match (self.decode)(keep()) {
            Ok(request @ Request::Txn(_)) if is_large && request.is_wide() => {
                let moved = Arc::clone(service);
                service.aside.spawn(async move { moved.submit(call, request, self.timeout) });
            }
            Ok(Request::Range(range))
                if self.may_be_proxy
                    && proxy::precedes_watch(&range)
                    && proxy::is_barred_by(&service.backend.store.policy()) =>
            {
                call.fail(&proxy::refusal(), &service.metrics);
            }
            Ok(request) => service.submit(call, request, self.timeout),
            Err(why) => call.fail(&why, &service.metrics),
        }
    }
}

/// A message that will not keep h2's read buffer alive, for which nothing is charged.
fn kept(message: &Bytes) -> Bytes {
    if message.len() > FRAME_BYTES_MAX { message.clone() } else { Bytes::copy_from_slice(message) }
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use tidemark_etcd::pb::DeleteRangeRequest;

    use super::*;

    #[test]
    fn a_request_that_the_core_keeps_as_it_is_holds_no_part_of_the_read_buffer() {
        let delete = DeleteRangeRequest { key: "a".into(), range_end: "b".into(), prev_kv: false };
        for path in [method::DELETE_RANGE, method::RANGE] {
            let head = http::Request::post(path).body(()).unwrap().into_parts().0;
            let buffer = Bytes::from(delete.encode_to_vec());
            let request = (method(&head).unwrap().unwrap().decode)(kept(&buffer)).unwrap();
            assert!(buffer.is_unique(), "{request:?}");
        }
    }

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
