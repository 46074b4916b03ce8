//! The parts of the transactions that locks and elections make.

use bytes::Bytes;
use tidemark_etcd::election::LeaderKey;
use tidemark_etcd::pb::compare::{CompareResult, CompareTarget, TargetUnion};
use tidemark_etcd::pb::range_request::{SortOrder, SortTarget};
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::response_op::Response;
use tidemark_etcd::pb::watch_create_request::FilterType;
use tidemark_etcd::pb::{
    self, Compare, KeyValue, RangeRequest, RequestOp, TxnRequest, TxnResponse,
};

pub(super) fn deletion_after(revision: i64, key: &Bytes) -> pb::WatchCreateRequest {
    pb::WatchCreateRequest {
        key: key.clone(),
        start_revision: revision + 1,
        filters: vec![FilterType::Noput.into()],
        ..Default::default()
    }
}

/// Reads the key that holds the lock, or leads.
pub fn oldest(name: &[u8]) -> RangeRequest {
    RangeRequest {
        key: [name, b"/"].concat().into(),
        range_end: [name, b"0"].concat().into(),
        limit: 1,
        sort_target: SortTarget::Create.into(),
        sort_order: SortOrder::Ascend.into(),
        ..Default::default()
    }
}

/// Reads the key that is next ahead of `place`.
pub(super) fn previous(place: &LeaderKey) -> RangeRequest {
    RangeRequest {
        sort_order: SortOrder::Descend.into(),
        max_create_revision: place.rev - 1,
        ..keys_only(oldest(&place.name))
    }
}

pub(super) fn keys_only(range: RangeRequest) -> RangeRequest {
    RangeRequest { keys_only: true, ..range }
}

/// Whether a contender's key has existed ever since it joined.
pub(super) fn is_queued(place: &LeaderKey) -> Compare {
    equals(&place.key, CompareTarget::Create, TargetUnion::CreateRevision(place.rev))
}

pub(super) fn lacks(place: &LeaderKey, value: Bytes) -> Compare {
    let has_it = equals(&place.key, CompareTarget::Value, TargetUnion::Value(value));
    Compare { result: CompareResult::NotEqual.into(), ..has_it }
}

pub(super) fn is_written_at(key: &Bytes, revision: i64) -> Compare {
    equals(key, CompareTarget::Mod, TargetUnion::ModRevision(revision))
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

pub(super) fn touch(place: &LeaderKey) -> RequestOp {
    let (key, lease) = (place.key.clone(), place.lease);
    let put = pb::PutRequest { key, lease, ignore_value: true, ..Default::default() };
    RequestOp { request: Some(Op::RequestPut(put)) }
}

pub(super) fn delete(key: Bytes) -> RequestOp {
    RequestOp {
        request: Some(Op::RequestDeleteRange(pb::DeleteRangeRequest { key, ..Default::default() })),
    }
}

/// Reads a row without its value.
pub(super) fn get(key: &Bytes) -> RequestOp {
    range(keys_only(RangeRequest { key: key.clone(), ..Default::default() }))
}

pub(super) fn get_whole(place: &LeaderKey) -> RequestOp {
    range(RangeRequest { key: place.key.clone(), ..Default::default() })
}

pub(super) fn reads(success: Vec<RequestOp>) -> TxnRequest {
    TxnRequest { success, ..Default::default() }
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
