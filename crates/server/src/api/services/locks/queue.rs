//! The queue behind a lock or an election. Each contender has the key `NAME/LEASE`, and the oldest key wins.
//!
//! A call that gives up deletes its key. But calls with one lease share a key: a client times out at node A, asks
//! again at B, and gets the lock. If A then deleted the key, the next contender would get the lock too. So a call
//! deletes the key only if it was the last to write it, and has been the last to write it when it wins.

use std::time::Duration;

use bytes::Bytes;
use tidemark_core::{Failure, LockError};
use tidemark_etcd::Code;
use tidemark_etcd::election::LeaderKey;
use tidemark_etcd::pb::compare::{CompareTarget, TargetUnion};
use tidemark_etcd::pb::range_request::{SortOrder, SortTarget};
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::response_op::Response;
use tidemark_etcd::pb::watch_create_request::FilterType;
use tidemark_etcd::pb::{
    self, Compare, KeyValue, RangeRequest, RequestOp, ResponseHeader, TxnRequest, TxnResponse,
};
use tidemark_kv::Request;

use super::session::Session;
use crate::api::services::kv::grant;

/// As in etcd, a contender that names no lease gets one with this TTL, which nobody renews.
const DEFAULT_TTL_SECONDS: i64 = 60;
/// A contender that has waited for long should not lose its place to a moment of overload.
const ATTEMPTS_MAX: usize = 30;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Joins the queue of `name`, and waits until every earlier contender has left.
pub(super) async fn acquire(
    session: &mut Session,
    name: Bytes,
    mut lease: i64,
    value: Bytes,
) -> Result<(LeaderKey, Option<ResponseHeader>), Failure> {
    if lease == 0 {
        let request = grant(pb::LeaseGrantRequest { ttl: DEFAULT_TTL_SECONDS, id: 0 });
        lease = session.call::<pb::LeaseGrantResponse>(Request::Command(request)).await?.0.id;
    }
    let key = Bytes::from(
        [
            &name,
            format!("/{}{:x}", if lease < 0 { "-" } else { "" }, lease.unsigned_abs()).as_bytes(),
        ]
        .concat(),
    );
    let mut place = LeaderKey { name, key, rev: 0, lease };
    let join = vec![put(&place, Some(value)), get(&place), range(keys_only(oldest(&place.name)))];
    let joined = session.txn(TxnRequest { success: join, ..Default::default() }).await?;
    place.rev = row(&joined, 1).ok_or(LockError::SessionExpired)?.create_revision;
    if row(&joined, 2).is_some_and(|oldest| oldest.key == place.key) {
        return Ok((place, joined.header));
    }
    let written_at = revision(&joined);
    let why = match wait(session, &place, written_at).await {
        Ok(header) => return Ok((place, header)),
        Err(why) => why,
    };
    let is_ours = equals(&place.key, CompareTarget::Mod, TargetUnion::ModRevision(written_at));
    match insist(session, if_then(is_ours, vec![delete(place.key)])).await {
        // On `UNAUTHENTICATED` a client logs in and calls again, and so keeps its place.
        Err(_) if why.code() != Code::Unauthenticated => Err(Failure::OutcomeUnknown(
            "the wait failed, and its key may stay in the queue for as long as its lease"
                .to_owned(),
        )),
        _ => Err(why),
    }
}

/// Each contender watches only the one before it, so a release wakes one call.
async fn wait(
    session: &mut Session,
    place: &LeaderKey,
    written_at: i64,
) -> Result<Option<ResponseHeader>, Failure> {
    let previous = RangeRequest {
        sort_order: SortOrder::Descend.into(),
        max_create_revision: place.rev - 1,
        ..keys_only(oldest(&place.name))
    };
    let while_queued = |ops| if_then(is_queued(place), ops);
    loop {
        let seen = insist(session, while_queued(vec![get(place), range(previous.clone())])).await?;
        let own = row(&seen, 0).ok_or(LockError::SessionExpired)?;
        let Some(previous) = row(&seen, 1) else {
            if own.mod_revision == written_at {
                return Ok(seen.header);
            }
            let written = insist(session, while_queued(vec![put(place, None)])).await?;
            return if written.succeeded {
                Ok(written.header)
            } else {
                Err(LockError::SessionExpired.into())
            };
        };
        let deletion = pb::WatchCreateRequest {
            key: previous.key.clone(),
            start_revision: revision(&seen) + 1,
            filters: vec![FilterType::Noput.into()],
            ..Default::default()
        };
        session.first_event(deletion).await?;
    }
}

/// Makes a transaction, and again for a while if it is refused as overload.
async fn insist(session: &Session, txn: TxnRequest) -> Result<TxnResponse, Failure> {
    for _ in 1..ATTEMPTS_MAX {
        match session.txn(txn.clone()).await {
            Err(Failure::Overloaded) => tokio::time::sleep(RETRY_PAUSE).await,
            outcome => return outcome,
        }
    }
    session.txn(txn).await
}

/// Reads the key that holds the lock, or leads.
pub(super) fn oldest(name: &[u8]) -> RangeRequest {
    RangeRequest {
        key: [name, b"/"].concat().into(),
        range_end: [name, b"0"].concat().into(),
        limit: 1,
        sort_target: SortTarget::Create.into(),
        sort_order: SortOrder::Ascend.into(),
        ..Default::default()
    }
}

fn keys_only(range: RangeRequest) -> RangeRequest {
    RangeRequest { keys_only: true, ..range }
}

/// Whether a contender's key has existed ever since it joined.
pub(super) fn is_queued(place: &LeaderKey) -> Compare {
    equals(&place.key, CompareTarget::Create, TargetUnion::CreateRevision(place.rev))
}

fn equals(key: &Bytes, target: CompareTarget, value: TargetUnion) -> Compare {
    Compare {
        key: key.clone(),
        target: target.into(),
        target_union: Some(value),
        ..Default::default()
    }
}

pub(super) fn if_then(condition: Compare, success: Vec<RequestOp>) -> TxnRequest {
    TxnRequest { compare: vec![condition], success, failure: Vec::new() }
}

/// Without a value, the key keeps the one that it has.
pub(super) fn put(place: &LeaderKey, value: Option<Bytes>) -> RequestOp {
    let (key, lease, ignore_value) = (place.key.clone(), place.lease, value.is_none());
    let put = pb::PutRequest {
        key,
        lease,
        ignore_value,
        value: value.unwrap_or_default(),
        ..Default::default()
    };
    RequestOp { request: Some(Op::RequestPut(put)) }
}

pub(super) fn delete(key: Bytes) -> RequestOp {
    RequestOp {
        request: Some(Op::RequestDeleteRange(pb::DeleteRangeRequest { key, ..Default::default() })),
    }
}

fn get(place: &LeaderKey) -> RequestOp {
    range(keys_only(RangeRequest { key: place.key.clone(), ..Default::default() }))
}

pub(super) fn range(range: RangeRequest) -> RequestOp {
    RequestOp { request: Some(Op::RequestRange(range)) }
}

/// The first row that a transaction's operation with this number has read.
pub(super) fn row(reply: &TxnResponse, operation: usize) -> Option<&KeyValue> {
    match reply.responses.get(operation)?.response.as_ref()? {
        Response::ResponseRange(range) => range.kvs.first(),
        _ => None,
    }
}

pub(super) fn revision(reply: &TxnResponse) -> i64 {
    reply.header.unwrap_or_default().revision
}
