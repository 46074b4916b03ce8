//! One request: how it is put to the server, and what the answer says.

use std::fmt;

use bytes::Bytes;
use tidemark_etcd::pb::request_op::Request::{RequestDeleteRange, RequestPut, RequestRange};
use tidemark_etcd::pb::{self, compare, request_op, response_op};
use tidemark_etcd::{CallError, grpc, method};

use super::backend::{Answer, Operation};
use super::key::{Key, KeySpace};
use super::value::Write;
use crate::lean::{Client, decode};

#[derive(Clone, Copy, Debug)]
pub(super) enum Request {
    /// Take the slot if it is free, or else learn who holds it.
    Claim(Key, Write),
    Put(Key, Write),
    /// One transaction that puts so many new keys, from this one on.
    PutMany(Key, u8, Write),
    Delete(Key),
    Get(Key),
    /// Read up to so many keys from this one on.
    Scan(Key, u16),
}

impl Request {
    pub(super) fn key(self) -> Key {
        let (Self::Claim(key, _)
        | Self::Put(key, _)
        | Self::PutMany(key, ..)
        | Self::Delete(key)
        | Self::Get(key)
        | Self::Scan(key, _)) = self;
        key
    }

    pub(super) fn write(self) -> Option<Write> {
        match self {
            Self::Claim(_, write) | Self::Put(_, write) | Self::PutMany(.., write) => Some(write),
            Self::Delete(_) | Self::Get(_) | Self::Scan(..) => None,
        }
    }

    pub(super) fn is_write(self) -> bool {
        !matches!(self, Self::Get(_) | Self::Scan(..))
    }

    /// The keys that it sets if it writes.
    pub(super) fn written_keys(self, keys: &KeySpace) -> impl Iterator<Item = Key> {
        let count = if let Self::PutMany(_, count, _) = self { count.into() } else { 1 };
        std::iter::successors(Some(self.key()), |key| Some(keys.new_after(*key))).take(count)
    }

    pub(super) fn operation(self, keys: &KeySpace) -> Operation {
        let key = keys.name(self.key());
        match self {
            Self::Claim(slot, write) => {
                let released = keys.released_by(slot).map(|old| keys.name(old));
                Operation::Claim { value: write.value(&key), key, released }
            }
            Self::Put(_, write) => Operation::Put { value: write.value(&key), key },
            Self::PutMany(.., write) => {
                let names = self.written_keys(keys).map(|key| keys.name(key));
                Operation::PutMany(names.map(|key| (key.clone(), write.value(&key))).collect())
            }
            Self::Delete(_) => Operation::Delete(key),
            Self::Get(_) => Operation::Get(key),
            Self::Scan(first, limit) => {
                let end = keys.scan_end(first, limit.into());
                Operation::Scan { keys: key..end, limit: limit.into() }
            }
        }
    }

    fn encode(self, keys: &KeySpace) -> (&'static str, Bytes) {
        match self.operation(keys) {
            Operation::Claim { key, value, released } => {
                (method::TXN, grpc::encode(&claim(key, value, released)))
            }
            Operation::Put { key, value } => (method::PUT, grpc::encode(&put(key, value))),
            Operation::PutMany(pairs) => {
                let puts = pairs.into_iter().map(|(key, value)| op(RequestPut(put(key, value))));
                let txn = pb::TxnRequest { success: puts.collect(), ..Default::default() };
                (method::TXN, grpc::encode(&txn))
            }
            Operation::Delete(key) => (method::DELETE_RANGE, grpc::encode(&delete(key))),
            Operation::Get(key) => (method::RANGE, grpc::encode(&get(key))),
            Operation::Scan { keys, limit } => {
                let range = pb::RangeRequest { range_end: keys.end, limit, ..get(keys.start) };
                (method::RANGE, grpc::encode(&range))
            }
        }
    }

    pub(super) async fn send(self, client: &Client, keys: &KeySpace) -> Result<Answer, CallError> {
        let (path, request) = self.encode(keys);
        let answer = client.call_framed(path, request).await?;
        let (header, found) = match self {
            Self::Claim(..) | Self::PutMany(..) => {
                let mut answer: pb::TxnResponse = decode(answer)?;
                let holder = match answer.responses.pop().and_then(|op| op.response) {
                    Some(response_op::Response::ResponseRange(range)) => range.kvs,
                    _ => Vec::new(),
                };
                (answer.header, (!answer.succeeded).then_some(holder))
            }
            Self::Put(..) => (decode::<pb::PutResponse>(answer)?.header, None),
            Self::Delete(_) => {
                let answer: pb::DeleteRangeResponse = decode(answer)?;
                (answer.header, (answer.deleted == 0).then(Vec::new))
            }
            Self::Get(_) | Self::Scan(..) => {
                let answer: pb::RangeResponse = decode(answer)?;
                (answer.header, Some(answer.kvs))
            }
        };
        Ok(Answer { header: header.unwrap_or_default(), found })
    }
}

impl fmt::Display for Answer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "revision {} in term {}", self.header.revision, self.header.raft_term)?;
        self.found.iter().flatten().try_for_each(|pair| {
            let of = |is_thin| Write::of(&pair.key, &pair.value, is_thin);
            let write = of(false).or_else(|| of(true));
            write!(f, ", {:?} at {} holding {write:?}", pair.key, pair.mod_revision)
        })
    }
}

fn get(key: Bytes) -> pb::RangeRequest {
    pb::RangeRequest { key, ..Default::default() }
}

fn put(key: Bytes, value: Bytes) -> pb::PutRequest {
    pb::PutRequest { key, value, ..Default::default() }
}

fn delete(key: Bytes) -> pb::DeleteRangeRequest {
    pb::DeleteRangeRequest { key, ..Default::default() }
}

fn op(request: request_op::Request) -> pb::RequestOp {
    pb::RequestOp { request: Some(request) }
}

fn claim(slot: Bytes, value: Bytes, released: Option<Bytes>) -> pb::TxnRequest {
    let is_free = pb::Compare {
        target: compare::CompareTarget::Create.into(),
        key: slot.clone(),
        target_union: Some(compare::TargetUnion::CreateRevision(0)),
        ..Default::default()
    };
    let mut success = vec![op(RequestPut(put(slot.clone(), value)))];
    success.extend(released.map(|key| op(RequestDeleteRange(delete(key)))));
    pb::TxnRequest { compare: vec![is_free], success, failure: vec![op(RequestRange(get(slot)))] }
}
