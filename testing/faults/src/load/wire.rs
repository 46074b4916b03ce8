//! Sends a [`Request`] in the messages of etcd's API, and turns the reply into an [`Answer`].

use bytes::Bytes;
use tidemark_etcd::pb::compare::{CompareResult, CompareTarget, TargetUnion};
use tidemark_etcd::pb::request_op::Request as Step;
use tidemark_etcd::pb::response_op::Response as Reply;
use tidemark_etcd::{CallError, pb};

use super::route::Route;
use super::{Api, Sizes};
use crate::history::{Answer, Found, Key, Request, counter_of};

/// Sends the request once. If it writes, it writes the value named `id`. Returns the sum of its `Add` too, if it made one.
pub(super) async fn call(
    route: &Route,
    id: u32,
    request: &Request,
    (sizes, api): (Sizes, Api),
) -> Result<(Answer, Option<i64>), CallError> {
    let mut sum = None;
    let put = |key, prev_kv| pb::PutRequest {
        key: encode(key),
        value: sizes.value(id),
        prev_kv,
        ..Default::default()
    };
    let (header, wrote, found) = match *request {
        Request::Put(key) | Request::BlindPut(key) => {
            let reply = route.put(put(key, matches!(request, Request::Put(_)))).await?;
            (reply.header, true, Vec::from_iter(reply.prev_kv))
        }
        Request::Delete(key) => {
            let delete =
                pb::DeleteRangeRequest { key: encode(key), range_end: Bytes::new(), prev_kv: true };
            let reply = route.delete_range(delete).await?;
            (reply.header, reply.deleted > 0, reply.prev_kvs)
        }
        Request::Read(_) | Request::LocalRead(_) | Request::Watch(_) => {
            let reply = route.range(range(request)).await?;
            (reply.header, false, reply.kvs)
        }
        Request::Swap(..) | Request::PutPair(_) => {
            let step = |step| pb::RequestOp { request: Some(step) };
            let puts = request.keys().map(|key| step(Step::RequestPut(put(key, true))));
            let add =
                counter_of(request.keys().start).filter(|_| api == Api::Extended).map(add_one);
            let transaction = pb::TxnRequest {
                compare: Vec::from_iter(condition(request)),
                success: add.map(step).into_iter().chain(puts).collect(),
                failure: vec![step(Step::RequestRange(range(request)))],
            };
            let reply = route.txn(transaction).await?;
            if let Some(Some(Reply::ResponseAdd(add))) =
                reply.responses.first().map(|it| &it.response)
            {
                sum = Some(add.value);
            }
            let found = reply.responses.into_iter().flat_map(|reply| match reply.response {
                Some(Reply::ResponsePut(put)) => Vec::from_iter(put.prev_kv),
                Some(Reply::ResponseRange(range)) => range.kvs,
                _ => Vec::new(),
            });
            (reply.header, reply.succeeded, found.collect())
        }
    };
    let found = found.iter().map(|shown| self::found(shown, sizes));
    let revision = header.map_or(-1, |header| header.revision);
    Ok((Answer { revision, wrote, found: found.collect() }, sum))
}

/// The counters lie outside the keys that are read and watched.
fn add_one(counter: Key) -> Step {
    let key = format!("counter{counter}").into();
    Step::RequestAdd(pb::AddRequest { key, delta: 1, initial: Some(0), ..Default::default() })
}

pub(super) fn found(shown: &pb::KeyValue, sizes: Sizes) -> Found {
    Found {
        key: decode(&shown.key).unwrap_or(Key::MAX - 1),
        writer: sizes.writer(&shown.value),
        revision: shown.mod_revision,
        version: shown.version,
    }
}

fn condition(request: &Request) -> Option<pb::Compare> {
    let &Request::Swap(key, expected) = request else { return None };
    let (target, operand) = match expected {
        0 => (CompareTarget::Create, TargetUnion::CreateRevision(0)),
        _ => (CompareTarget::Mod, TargetUnion::ModRevision(expected)),
    };
    Some(pb::Compare {
        result: CompareResult::Equal.into(),
        target: target.into(),
        key: encode(key),
        target_union: Some(operand),
        range_end: Bytes::new(),
    })
}

fn range(request: &Request) -> pb::RangeRequest {
    let keys = request.keys();
    pb::RangeRequest {
        key: encode(keys.start),
        range_end: if keys.len() > 1 { encode(keys.end) } else { Bytes::new() },
        serializable: !request.is_linearizable(),
        ..Default::default()
    }
}

fn encode(key: Key) -> Bytes {
    format!("k{key:08x}").into()
}

fn decode(key: &[u8]) -> Option<Key> {
    Key::from_str_radix(str::from_utf8(key.strip_prefix(b"k")?).ok()?, 16).ok()
}
