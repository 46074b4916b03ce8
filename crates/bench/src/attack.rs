//! Legal requests that cost a server far more than they cost their sender, and the data that they
//! need.
//!
//! End-to-end tests check that a cluster survives each of them. The `hostile` benchmark measures
//! what they do to the latency of other clients.

use bytes::Bytes;
use tidemark_etcd::pb::compare::{CompareResult, CompareTarget, TargetUnion};
use tidemark_etcd::pb::range_request::{SortOrder, SortTarget};
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::{
    Compare, DeleteRangeRequest, PutRequest, RangeRequest, RequestOp, TxnRequest,
};
use tidemark_etcd::{CallError, Client};
use tokio::task::JoinSet;

/// How many large values [`put_large_values`] writes.
pub const LARGE_VALUES: usize = 15;
/// The size of each large value.
pub const LARGE_VALUE_BYTES: usize = 1_000_000;

const LARGE: (&str, &str) = ("attack/large/", "attack/large0");
const MANY: (&str, &str) = ("attack/many/", "attack/many0");
const OPS_IN_A_LIST: usize = 100;

/// Writes values that differ only in their last byte, so that comparing two reads all of both.
pub async fn put_large_values(client: &Client) -> Result<(), CallError> {
    for number in 0..LARGE_VALUES {
        let mut value = vec![7; LARGE_VALUE_BYTES];
        value[LARGE_VALUE_BYTES - 1] = (number * 7 % LARGE_VALUES) as u8;
        client.txn(&txn([put(format!("{}{number:02}", LARGE.0), value)])).await?;
    }
    Ok(())
}

/// Writes this many keys with empty values. The count is rounded down to a hundred.
pub async fn put_many_keys(client: &Client, count: usize) -> Result<(), CallError> {
    const WRITES_AT_ONCE: usize = 8;
    let mut writes = JoinSet::new();
    for first in (0..count / OPS_IN_A_LIST).map(|list| list * OPS_IN_A_LIST) {
        if writes.len() == WRITES_AT_ONCE {
            writes.join_next().await.expect("there is one").expect("a call does not panic")?;
        }
        let puts = (first..first + OPS_IN_A_LIST).map(|number| put(many_key(number), ""));
        let (client, request) = (client.clone(), txn(puts));
        writes.spawn(async move { client.txn(&request).await.map(drop) });
    }
    writes.join_all().await.into_iter().collect()
}

/// Deletes what [`put_many_keys`] wrote, which leaves as many tombstones. Returns how many.
pub async fn delete_many_keys(client: &Client, count: usize) -> Result<usize, CallError> {
    const KEYS_IN_A_DELETE: usize = 20_000;
    let mut deleted = 0;
    for first in (0..count).step_by(KEYS_IN_A_DELETE) {
        let (key, range_end) = (many_key(first), many_key(first + KEYS_IN_A_DELETE));
        let delete = DeleteRangeRequest { key, range_end, prev_kv: false };
        deleted += client.delete_range(&delete).await?.deleted as usize;
    }
    Ok(deleted)
}

/// A write that sorts the large values this many times, and returns next to nothing.
pub fn sort_large_values(times: usize) -> TxnRequest {
    let (sort_order, sort_target) = (SortOrder::Ascend.into(), SortTarget::Value.into());
    let sort = RangeRequest { limit: 1, keys_only: true, sort_order, sort_target, ..range(LARGE) };
    writing(repeated(&Op::RequestRange(sort), times))
}

/// A small write that returns all the large values.
pub fn return_large_values() -> TxnRequest {
    writing(txn([Op::RequestRange(range(LARGE))]))
}

/// A write that deletes the whole range of the many keys, this many times over.
pub fn delete_all_keys(times: usize) -> TxnRequest {
    let delete =
        DeleteRangeRequest { key: MANY.0.into(), range_end: MANY.1.into(), prev_kv: false };
    repeated(&Op::RequestDeleteRange(delete), times)
}

/// A read that counts the many keys this many times.
pub fn count_all_keys(times: usize) -> TxnRequest {
    repeated(&Op::RequestRange(RangeRequest { count_only: true, ..range(MANY) }), times)
}

/// A read that compares each of the many keys this many times. Every comparison holds, so none ends early.
pub fn compare_all_keys(times: usize) -> TxnRequest {
    let comparing = |count: usize| {
        let is_newer = |revision: i64| Compare {
            result: CompareResult::Greater.into(),
            target: CompareTarget::Mod.into(),
            key: MANY.0.into(),
            range_end: MANY.1.into(),
            target_union: Some(TargetUnion::ModRevision(-revision)),
        };
        TxnRequest { compare: (0..).take(count).map(is_newer).collect(), ..TxnRequest::default() }
    };
    let list = Op::RequestTxn(comparing(times.min(OPS_IN_A_LIST)));
    txn(vec![list; times.div_ceil(OPS_IN_A_LIST)])
}

/// A write that is as deeply nested as a request may be. Its reply is deeper than most protobuf
/// libraries accept.
pub fn deeply_nested() -> TxnRequest {
    (1..50).fold(txn([put("attack/nested", "")]), |inner, _| txn([Op::RequestTxn(inner)]))
}

/// A plain write of this many bytes.
pub fn plain_put(bytes: usize) -> TxnRequest {
    txn([put("attack/plain", vec![7; bytes])])
}

fn many_key(number: usize) -> Bytes {
    format!("{}{number:020}", MANY.0).into()
}

fn range((key, range_end): (&'static str, &'static str)) -> RangeRequest {
    RangeRequest { key: key.into(), range_end: range_end.into(), ..RangeRequest::default() }
}

fn put(key: impl Into<Bytes>, value: impl Into<Bytes>) -> Op {
    Op::RequestPut(PutRequest { key: key.into(), value: value.into(), ..PutRequest::default() })
}

fn txn(ops: impl IntoIterator<Item = Op>) -> TxnRequest {
    let success = ops.into_iter().map(|op| RequestOp { request: Some(op) }).collect();
    TxnRequest { success, ..TxnRequest::default() }
}

/// Repeats an operation, in nested transactions where etcd's limit on the length of a list requires
/// that. This allows up to 2,700 operations.
fn repeated(op: &Op, times: usize) -> TxnRequest {
    if times <= OPS_IN_A_LIST {
        return txn(vec![op.clone(); times]);
    }
    txn(vec![Op::RequestTxn(repeated(op, OPS_IN_A_LIST)); times / OPS_IN_A_LIST])
}

/// Adds a small put to a transaction.
pub fn writing(mut txn: TxnRequest) -> TxnRequest {
    txn.success.push(RequestOp { request: Some(put("attack/written", "")) });
    txn
}
