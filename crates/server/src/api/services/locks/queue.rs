//! The queue behind a lock or an election. Each contender has the key `NAME/LEASE`, and the oldest key wins.
//!
//! Calls with one lease share a key: a client times out at node A, asks again at B, and gets the lock. If A then
//! deleted the key, the next contender would get the lock too. Three rules prevent that:
//!
//! - A call wins only if it was the last to write the key. A client's own mutex writes it too: see [`contender_key`].
//! - A call that gives up deletes the key only if it was the last to write it: see [`withdrawal`].
//! - A call overwrites only a row that it has seen while its client was still there: see [`write`].

use std::time::Duration;

use bytes::Bytes;
use tidemark_core::{Failure, LockError};
use tidemark_etcd::election::LeaderKey;
use tidemark_etcd::pb::compare::{CompareResult, CompareTarget, TargetUnion};
use tidemark_etcd::pb::range_request::{SortOrder, SortTarget};
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::response_op::Response;
use tidemark_etcd::pb::watch_create_request::FilterType;
use tidemark_etcd::pb::{
    self, Compare, KeyValue, RangeRequest, RequestOp, ResponseHeader, TxnRequest, TxnResponse,
};
use tidemark_kv::{Command, Refusal, Request, contender_key};

use super::session::{Session, Undo};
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
    let mut place = LeaderKey { key: contender_key(&name, lease).into(), name, rev: 0, lease };
    let (mut seen_at, mut head) = (0, Some(range(keys_only(oldest(&place.name)))));
    let joined = loop {
        match write(session, &mut place, &value, seen_at, head.clone()).await {
            Ok(reply) if reply.succeeded => break reply,
            Ok(reply) => seen_at = row(&reply, 0).map_or(0, |own| own.mod_revision),
            // A write that reads a long queue conflicts with every other that joins it.
            Err(Failure::Refused(Refusal::Contended)) if head.is_some() => head = None,
            Err(why) => return Err(why),
        }
    };
    if row(&joined, 2).is_some_and(|oldest| oldest.key == place.key) {
        return Ok((place, joined.header));
    }
    match wait(session, &mut place, &value, revision(&joined)).await {
        Ok(header) => Ok((place, header)),
        Err(Failure::Refused(Refusal::LeaseNotFound)) => Err(LockError::SessionExpired.into()),
        Err(why) => Err(why),
    }
}

/// Puts the contender's key if its `mod_revision` is `seen_at`, and then reads it and makes any `other` read. Otherwise
/// this only reads the contender's key.
///
/// A `Campaign` is held up at node A, and its client calls B with another value. If A's put were not conditional, it
/// could land after B's, and the election would publish the value that was given up.
async fn write(
    session: &mut Session,
    place: &mut LeaderKey,
    value: &Bytes,
    seen_at: i64,
    other: Option<RequestOp>,
) -> Result<TxnResponse, Failure> {
    session.check_wanted()?;
    let txn = TxnRequest {
        compare: vec![is_written_at(place, seen_at)],
        success: [put(place, value.clone()), get(place)].into_iter().chain(other).collect(),
        failure: vec![get(place)],
    };
    let has_joined = place.rev != 0;
    let reply = if has_joined { insist(session, txn).await? } else { session.txn(txn).await? };
    if reply.succeeded {
        place.rev = row(&reply, 1).ok_or(LockError::SessionExpired)?.create_revision;
        session.undo_on_failure(withdrawal(place, revision(&reply)));
    }
    Ok(reply)
}

/// The transaction that takes a call out of the queue, unless another has written the key since.
///
/// A client holds a lock, asks for it again, and gives up. That call wrote the key last, but must not release the lock.
/// So only the call that created a key deletes it at the head of the queue.
fn withdrawal(place: &LeaderKey, written_at: i64) -> Undo {
    let is_ours = is_written_at(place, written_at);
    let delete_if_ours = if_then(is_ours.clone(), vec![delete(place.key.clone())]);
    if written_at == place.rev {
        return Undo { txn: delete_if_ours, has_worked: |_| true };
    }
    let RangeRequest { key, range_end, .. } = oldest(&place.name);
    let is_oldest = Compare {
        range_end,
        result: CompareResult::Greater.into(),
        ..equals(&key, CompareTarget::Create, TargetUnion::CreateRevision(place.rev - 1))
    };
    let txn = TxnRequest {
        compare: vec![is_ours, is_oldest],
        success: Vec::new(),
        failure: vec![RequestOp { request: Some(Op::RequestTxn(delete_if_ours)) }],
    };
    Undo { txn, has_worked: |reply| !reply.succeeded }
}

/// Each contender watches only the one before it, so a release wakes one call.
///
/// A win is a [`write`], which is refused if the lease has ended. It is left out if reads prove that it would change
/// nothing, because observers would be shown the winner twice.
async fn wait(
    session: &mut Session,
    place: &mut LeaderKey,
    value: &Bytes,
    written_at: i64,
) -> Result<Option<ResponseHeader>, Failure> {
    let previous = RangeRequest {
        sort_order: SortOrder::Descend.into(),
        max_create_revision: place.rev - 1,
        ..keys_only(oldest(&place.name))
    };
    loop {
        let look = if_then(is_queued(place), vec![get(place), range(previous.clone())]);
        let seen = insist(session, look).await?;
        let seen_at = row(&seen, 0).ok_or(LockError::SessionExpired)?.mod_revision;
        if let Some(previous) = row(&seen, 1) {
            let deletion = pb::WatchCreateRequest {
                key: previous.key.clone(),
                start_revision: revision(&seen) + 1,
                filters: vec![FilterType::Noput.into()],
                ..Default::default()
            };
            session.first_event(deletion).await?;
        } else if seen_at == written_at && has_time_left(session, place.lease).await {
            return Ok(seen.header);
        } else {
            let written = write(session, place, value, seen_at, None).await?;
            if written.succeeded {
                return Ok(written.header);
            }
        }
    }
}

/// Whether a lease has certainly not ended. Its key does not prove that: a large lease loses its keys after its end.
async fn has_time_left(session: &Session, id: i64) -> bool {
    let read = Command::TimeToLive(pb::LeaseTimeToLiveRequest { id, keys: false });
    let reply = session.call::<pb::LeaseTimeToLiveResponse>(Request::Command(read)).await;
    reply.is_ok_and(|(it, _)| it.ttl > 0)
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

fn is_written_at(place: &LeaderKey, revision: i64) -> Compare {
    equals(&place.key, CompareTarget::Mod, TargetUnion::ModRevision(revision))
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

pub(super) fn put(place: &LeaderKey, value: Bytes) -> RequestOp {
    let put =
        pb::PutRequest { key: place.key.clone(), lease: place.lease, value, ..Default::default() };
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
