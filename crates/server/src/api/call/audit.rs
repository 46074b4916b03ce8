//! Logs who has changed members, rights or many keys, and who was refused.
//!
//! The node that received the call writes the line. Each kind of line has a bound of its own, so that a flood
//! of refusals neither fills the disk nor hides a change.

use std::fmt::Display;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use prost::Message;
use tidemark_core::Failure;
use tidemark_etcd::pb::TxnRequest;
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_kv::{EncodedResponse, Refusal, Request, Span};
use tokio::runtime::Handle;

use crate::api::call::requester::Requester;
use crate::observe::log_limit::{LogLimit, LogLimits};

/// A write is logged if it puts and deletes at least so many keys.
const MANY_KEYS: i64 = 1000;

/// The target of these lines. They are written at every log level.
pub const AUDIT_TARGET: &str = "audit";

static CHANGES: LogLimit = LogLimit::new(10_000, Duration::from_millis(10));
/// Anybody can make a call whose outcome is unknown, so those have a bound of their own.
static UNKNOWN: LogLimit = LogLimit::new(1000, Duration::from_millis(100));
static WRITES: LogLimit = LogLimit::new(1000, Duration::from_millis(100));
/// Each address has a bound of its own, so that one client's flood does not hide the refusals of another.
static REFUSALS: LogLimits<Option<IpAddr>> = LogLimits::new(256, 100, Duration::from_secs(1));

fn admit_refusal(who: &Requester, now: Instant) -> Option<u64> {
    REFUSALS.admit(who.address(), now)
}

fn note(limit: &LogLimit, who: &Requester, what: impl Display, outcome: impl Display) {
    if let Some(skipped) = limit.admit(Instant::now()) {
        write_line(who, what, outcome, skipped);
    }
}

fn note_refusal(who: &Requester, what: impl Display, why: impl Display) {
    if let Some(skipped) = admit_refusal(who, Instant::now()) {
        write_line(who, what, format_args!("refused: {why}"), skipped);
    }
}

fn write_line(who: &Requester, what: impl Display, outcome: impl Display, skipped: u64) {
    let skipped = Some(skipped).filter(|it| *it > 0);
    tracing::info!(target: AUDIT_TARGET, %who, %what, %outcome, skipped, "audit");
}

/// Logs a change, unless it has certainly not happened. Whatever a client has chosen in `what` must be escaped.
pub(in crate::api) fn note_change<T>(
    who: &Requester,
    what: impl Display,
    outcome: &Result<T, Failure>,
) {
    note_in(&CHANGES, who, what, outcome.as_ref().map(|_| "done"));
}

/// Logs a request whose outcome this node cannot tell.
pub(in crate::api) fn note_request(who: &Requester, what: impl Display) {
    note(&UNKNOWN, who, what, "requested");
}

fn note_in(limit: &LogLimit, who: &Requester, what: impl Display, outcome: Result<&str, &Failure>) {
    match outcome {
        Ok(done) => note(limit, who, what, done),
        Err(Failure::OutcomeUnknown(_)) => note(&UNKNOWN, who, what, "unknown"),
        Err(_) => {}
    }
}

/// Logs the call that begins a backup, and each principal's first other call of one on its connection.
pub(in crate::api) fn note_backup(who: &Requester, is_beginning: bool) {
    let is_new_on_connection = who.joins_backups();
    if is_beginning || is_new_on_connection {
        note(&WRITES, who, "Backup", "begun");
    }
}

/// Logs a failure if it is for who has made the call.
pub(in crate::api) fn note_failure(who: &Requester, method: impl Display, why: &Failure) {
    // As in etcd, a certificate that names no user is told that the user was not found.
    let may_be_stranger = who.principal().is_application() && !who.principal().has_token();
    let is_denial =
        |it: Refusal| it.is_denial() || (may_be_stranger && it == Refusal::UserNotFound);
    if matches!(why, Failure::Refused(it) if is_denial(*it)) {
        note_refusal(who, method, why);
    }
}

/// A name that is no user's is not logged, since it may be a password that was typed in the wrong place.
pub(in crate::api) fn note_failed_login(who: &Requester, user: Option<&str>) {
    let user = user.map_or_else(|| "an unknown user".to_owned(), |name| format!("{name:?}"));
    note_refusal(who, format_args!("Authenticate as {user}"), Refusal::LoginFailed);
}

/// What is to be done with the outcome of a write that may change many keys.
pub(in crate::api) type Witness = Box<dyn FnOnce(Result<&EncodedResponse, &Failure>) + Send>;

/// The witness of a request, if it needs one. The reply can be large, so it is read on `thread`.
pub(in crate::api) fn witness(
    who: &Requester,
    request: &Request,
    thread: &Handle,
) -> Option<Witness> {
    let (what, count): (_, fn(&EncodedResponse) -> Option<i64>) = match request {
        Request::DeleteRange(it) if request.is_wide() => {
            (format!("DeleteRange {}", Span::new(&it.key, &it.range_end)), |it| {
                Some(it.decode_body::<Deleted>()?.keys)
            })
        }
        Request::Txn(txn) if request.is_wide() => {
            (format!("Txn that writes {}", widest_write(txn)?), |it| {
                it.decode_body::<Branch>()?.keys()
            })
        }
        _ => return None,
    };
    let (who, thread) = (who.clone(), thread.clone());
    Some(Box::new(move |outcome| match outcome.cloned() {
        Ok(reply) => drop(thread.spawn(async move {
            match count(&reply) {
                Some(keys) => note_keys(&who, what, keys),
                None => note(&WRITES, &who, what, "changed an unknown number of keys"),
            }
        })),
        Err(why) => note_in(&WRITES, &who, what, Err(why)),
    }))
}

/// Logs a write that may change many keys and cannot say how many, unless it has certainly not happened.
pub(in crate::api) fn note_uncounted(
    who: &Requester,
    what: impl Display,
    outcome: Result<&str, &Failure>,
) {
    note_in(&WRITES, who, what, outcome);
}

/// Logs a write if it has changed many keys.
pub(in crate::api) fn note_keys(who: &Requester, what: impl Display, keys: i64) {
    if keys >= MANY_KEYS {
        note(&WRITES, who, what, format_args!("changed {keys} keys"));
    }
}

/// A range that a transaction deletes, or else any key that it writes.
fn widest_write(txn: &TxnRequest) -> Option<Span<'_>> {
    let spans =
        txn.success.iter().chain(&txn.failure).filter_map(|op| match op.request.as_ref()? {
            Op::RequestRange(_) => None,
            Op::RequestPut(put) => Some(Span::Key(&put.key)),
            Op::RequestAdd(add) => Some(Span::Key(&add.key)),
            Op::RequestDeleteRange(delete) => Some(Span::new(&delete.key, &delete.range_end)),
            Op::RequestTxn(inner) => widest_write(inner),
        });
    spans.min_by_key(|span| matches!(span, Span::Key(_)))
}

/// A `DeleteRangeResponse` without its rows. Likewise, the next two are a `TxnResponse` and a `ResponseOp`.
#[derive(prost::Message)]
struct Deleted {
    #[prost(int64, tag = "2")]
    keys: i64,
}

#[derive(prost::Message)]
struct Branch {
    #[prost(message, repeated, tag = "3")]
    ops: Vec<Done>,
}

#[derive(prost::Message)]
struct Done {
    #[prost(message, tag = "2")]
    put: Option<()>,
    #[prost(message, tag = "3")]
    delete: Option<Deleted>,
    /// A [`Branch`]. It is decoded by itself, since the reply to the deepest transaction is too deep for one decoder.
    #[prost(bytes = "bytes", tag = "4")]
    txn: Bytes,
    #[prost(message, tag = "14")]
    add: Option<()>,
}

impl Branch {
    fn keys(&self) -> Option<i64> {
        let keys = |Done { put, delete, txn, add }: &Done| {
            let own = i64::from(put.or(*add).is_some()) + delete.as_ref().map_or(0, |it| it.keys);
            Some(own + Self::decode(txn.clone()).ok()?.keys()?)
        };
        self.ops.iter().map(keys).sum()
    }
}

#[cfg(test)]
mod tests {
    use tidemark_etcd::pb::response_op::Response;
    use tidemark_etcd::pb::{DeleteRangeResponse, ResponseHeader, ResponseOp, TxnResponse};
    use tidemark_kv::auth::Principal;

    use super::*;

    #[test]
    fn the_keys_of_the_deepest_transaction_are_counted() {
        let reply = |op| TxnResponse {
            responses: vec![ResponseOp { response: Some(op) }],
            ..Default::default()
        };
        let deleted = DeleteRangeResponse {
            deleted: 1200,
            header: Some(ResponseHeader::default()),
            ..Default::default()
        };
        let innermost = reply(Response::ResponseDeleteRange(deleted));
        let deepest = (0..49).fold(innermost, |inner, _| reply(Response::ResponseTxn(inner)));
        assert_eq!(Branch::decode(&deepest.encode_to_vec()[..]).unwrap().keys(), Some(1200));
    }

    #[test]
    fn a_flood_of_refusals_does_not_hide_its_neighbours() {
        let now = Instant::now();
        let is_logged = |host| {
            let who =
                Requester::new(Principal::anonymous(), 0, Some(([127, 0, 0, host], 9).into()));
            admit_refusal(&who, now).is_some()
        };
        assert_eq!((0..1000).filter(|_| is_logged(50)).count(), 100);
        assert!((51..=255).all(is_logged));
    }
}
